package overlay

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// slowHub answers each request after a second, from the histories of some names.
type slowHub struct {
	histories                  map[namespace.Key][]*api.Entry
	requestCount, runningCount atomic.Int32
}

func (h *slowHub) Call(request *api.HubRequest, _ time.Duration) (*api.HubResponse, error) {
	h.requestCount.Add(1)
	h.runningCount.Add(1)
	defer h.runningCount.Add(-1)
	time.Sleep(time.Second)
	return &api.HubResponse{History: &api.HistoryResponse{Versions: h.histories[namespace.DecodeKey(request.GetHistory().GetKey())]}}, nil
}

func TestEqualQueriesAreJoinedAndOthersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := &slowHub{}
		cached := newHistory(hub)
		var readers sync.WaitGroup
		for index := range 128 {
			readers.Go(func() {
				if _, err := cached.listVersions(strconv.Itoa(index%16), 1); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		require.EqualValues(t, maxConcurrentRequests, hub.runningCount.Load())
		readers.Wait()
		require.EqualValues(t, 16, hub.requestCount.Load())
	})
}

func TestQueuedQueryWaitsWhileTheHubAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cached := newHistory(&slowHub{})
		var readers sync.WaitGroup
		for index := range 16 * maxConcurrentRequests {
			readers.Go(func() {
				if _, err := cached.listVersions(strconv.Itoa(index), 1); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
	})
}

func TestPathThatLedToAnotherDirectoryIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newDirectory := func(name, id string) *api.Inode {
			return &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: name, FileId: id}
		}
		cached := newHistory(&slowHub{histories: map[namespace.Key][]*api.Entry{
			namespace.NewKey(namespace.RootID, "current"): {{Inode: newDirectory("current", "draft"), CommitTime: 5e9}, {Inode: newDirectory("current", "issued"), CommitTime: 1e9}},
			namespace.NewKey("issued", "sheets"):          {{Inode: newDirectory("sheets", "issued sheets"), CommitTime: 1e9}},
		}})
		for _, step := range []struct {
			path    []*api.Inode
			second  int64
			isOther bool
		}{
			{[]*api.Inode{newDirectory("current", "draft")}, 2, true},
			{[]*api.Inode{newDirectory("current", "draft"), newDirectory("sheets", "draft sheets")}, 2, true},
			{[]*api.Inode{newDirectory("current", "draft")}, 6, false},
			{[]*api.Inode{newDirectory("renamed", "issued")}, 2, false},
		} {
			isOther, err := cached.hasOtherDirectoryAt(step.path, step.second)
			require.NoError(t, err)
			require.Equal(t, step.isOther, isOther, "%v", step)
		}
	})
}
