package vfs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

var saveInterruptions = map[string]func(user, filesystem.HandleID){
	"disconnect": func(u user, handle filesystem.HandleID) {
		u.fs.Abandon(handle)
		u.close(handle)
	},
	"disconnect recognized after the flush": func(u user, handle filesystem.HandleID) {
		require.NoError(u.testCluster, u.fs.Flush(handle))
		u.fs.Abandon(handle)
		u.fs.Release(handle)
	},
	"failover": func(u user, _ filesystem.HandleID) { u.restart() },
	"disconnect, failover and a long pause": func(u user, handle filesystem.HandleID) {
		u.fs.Abandon(handle)
		u.close(handle)
		u.restart()
		u.testCluster.world.Sleep(3 * leaseTerm)
	},
}

func TestResumedSaveNeverLandsOnAnotherVersion(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		for _, path := range []string{"plan.dwg", "new.dwg", "sav1.tmp"} {
			for _, isRemote := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,%s,isRemote=%t", name, path, isRemote), func(t *testing.T) {
					runFailedSave(t, func(f *testCluster, author user) {
						author.caller.IsRemote = isRemote
						handle := author.openWithFlags(path, forOverwriting)
						require.NoError(t, f.leeds.fs.Flush(handle))
						author.writeHandle(handle, "ne")
						interrupt(author, handle)
						f.waitUntilConverged()
						for _, offset := range []int64{2, 2, 0} {
							handle, err := author.tryOpen(path, forWriting)
							if err == nil {
								err = errors.Join(author.tryWriteAt(handle, "x", offset), author.tryWriteAt(handle, "t", 3), author.tryClose(handle))
							}
							require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
						}
						f.waitUntilConverged()
						require.Equal(t, "base", f.perth.as(2).read("plan.dwg"))
						for _, absent := range []string{"new.dwg", "sav1.tmp"} {
							_, err := f.perth.as(2).lookup(absent)
							require.ErrorIs(t, err, filesystem.ErrNotFound)
						}
					})
				})
			}
		}
	}
}

func TestInterruptedSaveCanBeRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	for name, interrupt := range saveInterruptions {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.caller.IsRemote = true
				handle, _ := author.edit("plan.dwg")
				author.writeHandle(handle, "ne")
				interrupt(author, handle)
				f.waitUntilConverged()
				handle = author.openWithFlags("plan.dwg", forWriting)
				_, err := f.leeds.fs.SetAttributes(author.caller, author.stat("plan.dwg").Node, handle, filesystem.Change{Size: new(uint64(0))})
				require.NoError(t, err)
				author.writeHandle(handle, "next")
				author.close(handle)
				f.leeds.restart()
				f.waitUntilConverged()
				_, text := author.edit("plan.dwg")
				require.Equal(t, "next", text)
			})
		})
	}
}

func TestReloadedDocumentCanBeEditedInPlaceAfterOneError(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		f.leeds.restart()
		f.waitUntilConverged()
		_, err := author.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
		handle, _ = author.edit("plan.dwg")
		require.NoError(t, author.tryWriteAt(handle, "k", 2))
		author.close(handle)
		f.requireTree(map[string]string{"plan.dwg": "bake"})
	})
}

func TestReconnectBeforeTheCleanupContinuesTheWorkingCopy(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("plan.dwg", forOverwriting)
		author.writeHandle(handle, "ne")
		reopened := author.openWithFlags("plan.dwg", forWriting)
		saveInterruptions["disconnect"](author, handle)
		require.NoError(t, author.tryWriteAt(reopened, "xt", 2))
		author.close(reopened)
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}

func TestRemoteWriteFailsIfAFailoverCouldHideItsLoss(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		handle, _ := author.edit("plan.dwg")
		f.leeds.DurableErr = replica.ErrNoQuorum
		require.ErrorIs(t, author.tryWriteAt(handle, "ne", 0), replica.ErrNoQuorum)
		_, err := f.leeds.fs.SetAttributes(author.caller, author.stat("plan.dwg").Node, handle, filesystem.Change{Size: new(uint64(0))})
		require.ErrorIs(t, err, replica.ErrNoQuorum)
	})
}

// staleReplica has taken over without its partner's latest records.
type staleReplica struct{ *office }

func (staleReplica) LeaseSessionID() string { return "stale" }

func TestResumedSaveFailsAfterATakeoverWithoutTheMarkers(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		author.caller.IsRemote = true
		f.leeds.PairState.Epoch++
		f.leeds.PairState.Mode = replica.ModeWriteThrough
		f.leeds.restartWith(staleReplica{f.leeds})
		f.world.Sleep(regrantWait)
		handle := author.openWithFlags("plan.dwg", forWriting)
		require.ErrorIs(t, author.tryWriteAt(handle, "xt", 2), filesystem.ErrSaveInterrupted)
	})
}

func TestResumedSaveOfAReplacedFileFails(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"disconnect", "failover"} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				handle, _ := author.edit("plan.dwg")
				author.write("sav1.tmp", "other")
				author.rename("sav1.tmp", "plan.dwg")
				author.writeHandle(handle, "ne")
				author.write("plan.dwg", "again")
				saveInterruptions[name](author, handle)
				f.waitUntilConverged()
				_, err := author.tryOpen("plan.dwg", forWriting)
				require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
			})
		})
	}
}

func TestDeletedScratchFileDoesNotBlockItsName(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle := author.openWithFlags("sav1.tmp", forWriting)
		author.writeHandle(handle, "scratch")
		author.unlink("sav1.tmp")
		author.write("sav1.tmp", "next")
		author.close(handle)
		author.rename("sav1.tmp", "plan.dwg")
		f.requireTree(map[string]string{"plan.dwg": "next"})
	})
}

func TestResumedSaveFailsAfterAnotherClientReceivedTheError(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		f.leeds.restart()
		f.waitUntilConverged()
		_, err := author.tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrSaveInterrupted)
		f.leeds.restart() // does not repeat the error of the open
		f.world.Sleep(5 * time.Minute)
		handle = author.openWithFlags("plan.dwg", forWriting)
		require.ErrorIs(t, f.leeds.fs.Fsync(handle), filesystem.ErrSaveInterrupted)
		f.world.Sleep(5 * time.Minute)
		require.ErrorIs(t, author.tryWriteAt(handle, "xt", 2), filesystem.ErrSaveInterrupted)
		for _, offset := range []int64{2, 4} {
			require.ErrorIs(t, author.tryWriteAt(author.openWithFlags("plan.dwg", forWriting), "xt", offset), filesystem.ErrSaveInterrupted)
		}
		author.read("plan.dwg")
		require.NoError(t, author.tryWriteAt(author.openWithFlags("plan.dwg", forWriting), "appended", 4))
	})
}

func TestCloseOfAnIdleHandleDoesNotSaveAnotherClientsHalf(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, author user) {
		scanner := author
		scanner.caller.Client += 1000
		handle, _ := author.edit("plan.dwg")
		author.writeHandle(handle, "ne")
		scanner.close(scanner.openWithFlags("plan.dwg", forWriting))
		f.leeds.restart()
		f.requireTree(map[string]string{"plan.dwg": "base"})
	})
}
