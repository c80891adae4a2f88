package feed

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/testing/sim/simsched"
)

const (
	testShardCount = 16
	testPosition   = 5 // each page of a feed advances its cursor by one
	testRoundTrip  = 100 * time.Millisecond
)

// slowOffice is behind a link that carries one page in each pageTime, also after its call has timed out.
type slowOffice struct {
	world     *simsched.World
	mutex     sync.Mutex
	pageTime  time.Duration
	idleTime  time.Duration
	pageCount int
}

func (*slowOffice) IsConnected(uint32) bool                 { return true }
func (*slowOffice) StoreChanges(uint32, *api.WatchResponse) {}
func (*slowOffice) SyncCatalog()                            {}

func (o *slowOffice) receivePages(count int, timeout time.Duration) error {
	o.pageCount += count
	o.idleTime = max(o.idleTime, o.world.Now()) + time.Duration(count)*o.pageTime
	delay := o.idleTime - o.world.Now() + testRoundTrip
	sched.RunUnlocked(&o.mutex, func() { o.world.Sleep(min(delay, timeout)) })
	if delay > timeout {
		return errors.New("timeout")
	}
	return nil
}

func (o *slowOffice) Watch(request *api.WatchRequest, timeout time.Duration) (*api.WatchResponse, error) {
	cursor := min(request.GetCursor()+1, testPosition)
	return &api.WatchResponse{Cursor: cursor}, o.receivePages(int(cursor-request.GetCursor()), timeout)
}

func (o *slowOffice) Follow(request *api.FollowRequest, timeout time.Duration) (*api.FollowResponse, error) {
	response := &api.FollowResponse{}
	for shard, cursor := range request.GetCursors() {
		if cursor != 0 && cursor < testPosition {
			response.LaggingShards = append(response.LaggingShards, uint32(shard))
		}
	}
	return response, o.receivePages(0, timeout)
}

func TestCatchUpOnASlowLinkDoesNotMultiplyItsRequests(t *testing.T) {
	for _, pageTime := range []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(pageTime.String(), func(t *testing.T) {
			o := &slowOffice{world: simsched.NewWorld(1), pageTime: pageTime}
			defer o.world.Close()
			progress := make([]*Progress, testShardCount)
			for shard := range progress {
				progress[shard] = &Progress{Cursor: 1}
			}
			f := New(o, o.world.Root(), &o.mutex, progress)
			const missingPageCount = testShardCount * (testPosition - 1)
			o.world.Run(func() {
				for o.world.Now() < 3*missingPageCount*pageTime {
					o.mutex.Lock()
					for shard := range uint32(testShardCount) {
						f.NoteRenewal(&api.ShardRenewal{Shard: shard, FeedPosition: testPosition}, o.world.Root().Now())
					}
					o.mutex.Unlock()
					o.world.Sleep(time.Second)
				}
			})
			t.Logf("%d pages for %d", o.pageCount, missingPageCount)
			for shard := range uint32(testShardCount) {
				require.EqualValues(t, testPosition, progress[shard].Cursor)
			}
			require.LessOrEqual(t, o.pageCount, 2*missingPageCount)
		})
	}
}
