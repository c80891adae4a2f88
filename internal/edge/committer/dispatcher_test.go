package committer_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica/replicatest"
)

// office commits nothing by itself, and counts the dispatcher's questions.
type office struct {
	uploadWindow uint64
	store        replicatest.Store
	log          *oplog.Log
	dispatcher   *committer.Dispatcher
	now          time.Duration

	isCut        bool
	isFeedBehind bool
	activity     committer.SetActivity
	deferredName string
	started      []*oplog.Group
	queryCount   int
}

func newOffice() *office {
	created := &office{}
	created.restart()
	return created
}

func (o *office) restart() {
	o.log, o.started = oplog.Load(&o.store, o.now), nil
	o.dispatcher = committer.NewDispatcher(o.log, 1)
}

func (o *office) IsShardReady(uint32) bool {
	o.queryCount++
	return !o.isCut
}

func (o *office) IsDeferred(record *oplog.Record) bool { return record.Key().Name == o.deferredName }
func (*office) IsBeingReplaced(*oplog.Record) bool     { return false }

func (o *office) EstimateUploadWindow(time.Duration) uint64 { return o.uploadWindow }

func (o *office) IsFeedBehind(namespace.Key) bool { return o.isFeedBehind }

func (*office) CanDelayCommit(uint64) bool { return true }

func (*office) MaySaveContinue(*oplog.Record) bool { return false }

func (*office) AwaitsRepeatedSave(*oplog.Record) bool { return false }
func (*office) StartUpload(*oplog.Record)             {}

func (*office) IsBehindEarlierSaves(*oplog.Record) bool { return false }
func (*office) HasSharedWriter(*oplog.Record) bool      { return false }

func (*office) IsOpen(*oplog.Record) bool { return false }

func (o *office) GetSetActivity(*oplog.Record) committer.SetActivity { return o.activity }
func (o *office) StartCommit(groups []*oplog.Group)                  { o.started = append(o.started, groups...) }
func (*office) FindSaveKey(*oplog.Group) (namespace.Key, bool)       { return namespace.Key{}, false }

func (o *office) saveFiles(names ...string) {
	for _, name := range names {
		id := fmt.Sprint(o.log.GetNextSequence())
		o.log.Append([]*oplog.Record{{AppendTime: o.now, Mutation: &api.Mutation{
			Key: &api.Key{DirectoryId: namespace.RootID, Name: name}, VersionId: id, EditSessionId: id, Inode: &api.Inode{Kind: api.Kind_KIND_FILE},
		}}}, false)
	}
}

// advanceTime returns the names in each group that is in flight afterwards.
func (o *office) advanceTime(duration time.Duration) (groups [][]string) {
	for end := o.now + duration; o.now < end; {
		o.now += o.dispatcher.Dispatch(o, o.now, end-o.now)
	}
	for _, group := range o.started {
		var names []string
		for _, record := range group.Records {
			names = append(names, record.Key().Name)
		}
		groups = append(groups, names)
	}
	return groups
}

func (o *office) finishOldestCommit() {
	o.log.Remove(o.started[0])
	o.dispatcher.Finish(o.started[0])
	o.started = o.started[1:]
}

func TestWorkIsLinearInTheBacklog(t *testing.T) {
	const saveCount = 5000
	for _, format := range []string{"part%s.dwg", "scan.%s", "plan.dwg%.0s"} {
		o := newOffice()
		o.isCut = true
		for index := range saveCount {
			o.saveFiles(fmt.Sprintf(format, strconv.Itoa(index)))
			require.Empty(t, o.advanceTime(time.Millisecond))
		}
		o.restart()
		for o.isCut = false; len(o.advanceTime(time.Second)) > 0; {
			require.LessOrEqual(t, len(o.started), 96)
			o.finishOldestCommit()
		}
		require.Zero(t, o.log.Len())
		require.Zero(t, o.store.Len())
		require.Less(t, o.queryCount, 6*saveCount, format)
	}
}

func TestMembersCommitTogetherAndInOrder(t *testing.T) {
	o := newOffice()
	o.saveFiles("roads.shp", "notes.txt")
	require.Equal(t, [][]string{{"notes.txt"}}, o.advanceTime(100*time.Millisecond))
	o.finishOldestCommit()
	o.activity = committer.SetWritten
	require.Empty(t, o.advanceTime(10*time.Second))
	o.activity = committer.SetIdle
	o.saveFiles("roads.dbf")
	require.Equal(t, [][]string{{"roads.shp", "roads.dbf"}}, o.advanceTime(time.Second))

	o.saveFiles("roads.prj")
	o.restart()
	require.Equal(t, [][]string{{"roads.shp", "roads.dbf"}}, o.advanceTime(time.Second))
	o.finishOldestCommit()
	require.Equal(t, [][]string{{"roads.prj"}}, o.advanceTime(time.Second))
}

func TestBusyMemberDelaysTheOthersOnlyForABoundedTime(t *testing.T) {
	o := newOffice()
	o.activity, o.deferredName = committer.SetWritten, "job.tmp"
	o.saveFiles("job.tmp", "job.out", "plan.pdf")
	require.Empty(t, o.advanceTime(time.Second))
	o.dispatcher.Prioritize(o.log.GetLast(namespace.NewKey(namespace.RootID, "plan.pdf")).Group())
	require.Equal(t, [][]string{{"plan.pdf"}}, o.advanceTime(time.Millisecond))
	require.Equal(t, [][]string{{"plan.pdf"}, {"job.out"}}, o.advanceTime(time.Minute))
}

func TestDatabaseTakesItsDeferredJournalWithIt(t *testing.T) {
	o := newOffice()
	o.deferredName = "roads.gpkg-journal"
	o.saveFiles("roads.gpkg-journal", "roads.gpkg")
	require.Equal(t, [][]string{{"roads.gpkg-journal", "roads.gpkg"}}, o.advanceTime(time.Second))
}

func TestMoreSmallFilesThanDocumentsAreInFlight(t *testing.T) {
	for size, expectedCount := range map[uint64]int{4000: 768, 4_000_000: 96} {
		o := newOffice()
		for index := range 1000 {
			o.saveFiles(fmt.Sprint(index, ".txt"))
		}
		for record := range o.log.Records {
			record.Draft = &api.Draft{Size: size}
		}
		require.Len(t, o.advanceTime(time.Second), expectedCount)
		resume := o.dispatcher.Pause(o.started[0])
		require.Len(t, o.advanceTime(time.Second), expectedCount+1)
		resume()
		o.finishOldestCommit()
		require.Len(t, o.advanceTime(time.Second), expectedCount)
	}
}

func TestCommitsInFlightFollowTheLinkRate(t *testing.T) {
	o := newOffice()
	for index := range 2000 {
		o.saveFiles(fmt.Sprintf("part%d.dwg", index))
	}
	require.Len(t, o.advanceTime(time.Second), 96)
	o.uploadWindow = 20 << 20
	require.Len(t, o.advanceTime(time.Second), 320)
	o.uploadWindow = 1 << 30
	require.Len(t, o.advanceTime(time.Second), 1536)
}
