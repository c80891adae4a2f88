package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/content"
)

// openingFetchStore records the fetches of write-opens.
type openingFetchStore struct {
	blobStore
	fetches *[]*recordedFetch
}

type recordedFetch struct {
	content.FinishedFetch
	isCanceled bool
}

func (f *recordedFetch) Cancel() { f.isCanceled = true }

func (s openingFetchStore) Prefetch(_ *api.Content, urgency content.Urgency) content.Fetch {
	started := &recordedFetch{}
	if urgency >= content.UrgencyOpening {
		*s.fetches = append(*s.fetches, started)
	}
	return started
}

func TestWriteOpenFetchesOnlyWhileSomebodyWaitsForItsLease(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		var fetches []*recordedFetch
		f.perth.Content = openingFetchStore{f.Blobs, &fetches}
		f.perth.restart()
		holder, opener := f.leeds.as(1), f.perth.as(2)
		holder.write("plan.dwg", "one")
		f.waitUntilConverged()
		handle, _ := holder.edit("plan.dwg")

		_, err := opener.tryOpen("plan.dwg", filesystem.OpenFlags{Write: true, Truncate: true})
		f.requireRefusal(err, "leeds")
		require.Empty(t, fetches)
		_, err = opener.tryOpen("plan.dwg", forWriting)
		f.requireRefusal(err, "leeds")
		require.Equal(t, []*recordedFetch{{isCanceled: true}}, fetches)

		holder.close(handle)
		f.waitUntilConverged()
		fetches, opener.caller.MaxWait = nil, time.Millisecond
		f.perth.DelayResponse = func(*api.HubRequest) time.Duration { return 200 * time.Millisecond }
		_, err = opener.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrPending)
		f.world.Sleep(time.Second) // Samba retries now
		require.Equal(t, []*recordedFetch{{}, {}}, fetches, "of the cached head and of the granted one")
		f.world.Sleep(5 * time.Second)
		require.NotContains(t, fetches, &recordedFetch{})
	})
}
