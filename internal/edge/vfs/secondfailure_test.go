package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// takeOverWithoutMarkers starts a new lease session without a partner, and returns the write markers that it lacks.
func (f *testCluster) takeOverWithoutMarkers() (markers []replica.Record) {
	replica.ScanPrefix(f.leeds, replica.PrefixWriteMarker, func(record replica.Record) { markers = append(markers, record) })
	for _, marker := range markers {
		f.leeds.Apply(replica.NewDeletion(marker.Key))
	}
	f.leeds.PairState.Epoch++
	f.leeds.PairState.Mode = replica.ModeWriteThrough
	f.leeds.restartWith(staleReplica{f.leeds})
	f.world.Sleep(time.Hour)
	return markers
}

func TestWriteGuardLastsUntilThePartnerReturns(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		f.takeOverWithoutMarkers()
		require.ErrorIs(t, author.tryWriteAt(author.openPlan(forWriting), "xt", 2), filesystem.ErrSaveInterrupted)
		f.world.Sleep(5 * time.Minute)
		require.NoError(t, author.tryWriteAt(author.openPlan(forWriting), "appended", 4), "the user has received the error")
		author.write("log.txt", "one")
		require.NoError(t, author.tryWriteAt(author.openWithFlags("log.txt", forWriting), "two", 3), "the user has saved the file")
	})
}

func TestPartnersMarkersReplaceTheWriteGuard(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		author.write("log.txt", "one")
		author.writeHandle(author.openPlan(forOverwriting), "ne")
		f.waitUntilConverged()
		f.leeds.Apply(f.takeOverWithoutMarkers()...)
		f.leeds.PairState.Mode = replica.ModePaired
		f.world.Sleep(time.Hour)
		require.NoError(t, author.tryWriteAt(author.openWithFlags("log.txt", forWriting), "two", 3))
		require.ErrorIs(t, author.tryWriteAt(author.openPlan(forWriting), "xt", 2), filesystem.ErrSaveInterrupted)
	})
}

func TestSecondFailoverAdmitsToABranchOnlyAfterAReopen(t *testing.T) {
	t.Parallel()
	for _, isReopened := range []bool{false, true} {
		runFailedSave(t, func(f *testCluster, author user) {
			author.edit("plan.dwg")
			f.cutUntilRegrant()
			f.perth.as(2).write("plan.dwg", "theirs")
			f.healAndCommit()
			f.leeds.IsCut = true
			f.leeds.restart()
			f.world.Sleep(10 * time.Second)
			if isReopened {
				author.openPlan(forWriting)
			}
			f.leeds.restart()
			f.world.Sleep(10 * time.Second)
			_, err := author.tryOpen("plan.dwg", forWriting)
			require.Equal(t, isReopened, err == nil, err)
		})
	}
}
