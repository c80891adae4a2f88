package committer_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

const uploadRoundTrip = time.Second

// remoteStore takes uploadRoundTrip for each upload, and records when it began.
type remoteStore struct {
	content.Store
	startTimes sync.Map // by *api.Draft
}

func (s *remoteStore) Upload(draft *api.Draft, _ *content.Transfer) (*api.Content, error) {
	s.startTimes.Store(draft, time.Now())
	time.Sleep(uploadRoundTrip)
	return &api.Content{Size: draft.GetSize()}, nil
}

func TestLaterVersionsShareRoundTripsAfterTheFirst(t *testing.T) {
	const versionCount = 31
	for size, expectedRoundCount := range map[uint64]int{400_000: 2, 3_000_000: 7, 20_000_000: versionCount} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, err := sched.NewSystem()
			require.NoError(t, err)
			var records []*oplog.Record
			var mutations []*api.Mutation
			for index := range uint64(versionCount) {
				save := &api.Mutation{Inode: &api.Inode{Kind: api.Kind_KIND_FILE}}
				records, mutations = append(records, &oplog.Record{Mutation: save, Draft: &api.Draft{LineageId: "log", Size: size + index}}), append(mutations, save)
			}
			store, startTime := &remoteStore{}, time.Now()
			require.NoError(t, committer.UploadDrafts(committer.Config{Scheduler: scheduler, Content: store}, records, mutations, &content.Transfer{}, nil))
			require.EqualValues(t, expectedRoundCount, time.Since(startTime)/uploadRoundTrip, "size %d", size)
			for index, record := range records {
				require.Equal(t, record.Draft.GetSize(), mutations[index].GetInode().GetContent().GetSize())
				uploadTime, _ := store.startTimes.Load(record.Draft)
				require.Equal(t, index > 0, uploadTime.(time.Time).After(startTime), "version %d of size %d", index, size)
			}
		})
	}
}

func TestSmallChangesOfALargeFileShareRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, err := sched.NewSystem()
		require.NoError(t, err)
		var records []*oplog.Record
		var mutations []*api.Mutation
		for index := range uint64(101) {
			save := &api.Mutation{Inode: &api.Inode{Kind: api.Kind_KIND_FILE}}
			draft := &api.Draft{LineageId: "log", Size: 200 << 20, Segments: []*api.SegmentRef{{Id: "first", BlockCount: 50_000}, {Id: "second", BlockCount: 2 * index}}}
			records, mutations = append(records, &oplog.Record{Mutation: save, Draft: draft}), append(mutations, save)
		}
		startTime := time.Now()
		require.NoError(t, committer.UploadDrafts(committer.Config{Scheduler: scheduler, Content: &remoteStore{}}, records, mutations, &content.Transfer{}, nil))
		require.Equal(t, 3*uploadRoundTrip, time.Since(startTime))
	})
}

// reportingStore reports each draft as unsent, and then whether it is awaited after uploadRoundTrip.
type reportingStore struct {
	content.Store
	awaitedCount atomic.Int32
}

func (s *reportingStore) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	transfer.SetRemainingBytes(draft.GetSize())
	if time.Sleep(uploadRoundTrip); transfer.HasWaiter() {
		s.awaitedCount.Add(1)
	}
	transfer.AddRemainingBytes(-int64(draft.GetSize()))
	return &api.Content{Size: draft.GetSize()}, nil
}

func TestConcurrentUploadsShareThePriorityAndProgressOfTheirGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, err := sched.NewSystem()
		require.NoError(t, err)
		var records []*oplog.Record
		var mutations []*api.Mutation
		for _, lineageID := range []string{"shp", "shx", "dbf"} {
			save := &api.Mutation{Inode: &api.Inode{Kind: api.Kind_KIND_FILE}}
			records, mutations = append(records, &oplog.Record{Mutation: save, Draft: &api.Draft{LineageId: lineageID, Size: 100_000}}), append(mutations, save)
		}
		store, transfer := &reportingStore{}, &content.Transfer{}
		var remainingBytes atomic.Uint64
		time.AfterFunc(uploadRoundTrip/2, func() {
			remainingBytes.Store(transfer.RemainingBytes.Load())
			transfer.IsAwaited.Store(true)
		})
		require.NoError(t, committer.UploadDrafts(committer.Config{Scheduler: scheduler, Content: store}, records, mutations, transfer, nil))
		require.EqualValues(t, 3, store.awaitedCount.Load())
		require.EqualValues(t, 300_000, remainingBytes.Load())
		require.Zero(t, transfer.RemainingBytes.Load())
	})
}
