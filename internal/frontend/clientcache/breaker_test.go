package clientcache

import (
	"cmp"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

const (
	testInode = 7
	allRights = Read | Write | Handle
)

// fixture is a server and a file system with one path and one connection. A handle's ID is also its node's.
type fixture struct {
	*Breaker
	processID uint64
	path      string

	stateMutex  sync.Mutex
	grants      []Grant
	outdated    []filesystem.HandleID
	isQueueFull bool
	revertCount int
	cacheEvents []any // "recorded", "durable" and the reasons of DetachCache
}

func runWithFixture(t *testing.T, check func(*testing.T, *fixture)) {
	processID, err := findNamespacedID(uint32(os.Getpid()))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		f, done := &fixture{processID: processID, path: "plan.dwg"}, make(chan struct{})
		f.Breaker = NewBreaker(f, f, slog.New(slog.DiscardHandler))
		var sweeps sync.WaitGroup
		sweeps.Go(func() { f.RunSweeps(done) })
		defer sweeps.Wait()
		defer close(done)
		check(t, f)
	})
}

func (f *fixture) runLocked(call func()) {
	f.stateMutex.Lock()
	defer f.stateMutex.Unlock()
	call()
}

func (f *fixture) AllowsCaching() bool                      { return true }
func (f *fixture) SetClientCaches(filesystem.ClientCaches)  {}
func (f *fixture) MarkHandlesLost(filesystem.ClientID)      {}
func (f *fixture) MarkCached(filesystem.HandleID)           {}
func (f *fixture) GetFoldedPath(filesystem.HandleID) string { return f.path }
func (f *fixture) ListOpenInodes() ([]uint64, error)        { return []uint64{testInode}, nil }

func (f *fixture) ListDeletingProcesses(uint64) ([]uint64, bool, error) { return nil, false, nil }

func (f *fixture) ChangeLeasePath(Grant, func(*LeasePath)) error { return nil }

func (f *fixture) ClearWriteTime(uint64, bool) (bool, error) { return true, nil }

func (f *fixture) IsOutdated(handle filesystem.HandleID) (isOutdated bool) {
	f.runLocked(func() { isOutdated = slices.Contains(f.outdated, handle) })
	return isOutdated
}

func (f *fixture) ListGrants(uint64) (grants []Grant, _ error) {
	f.runLocked(func() { grants = slices.Clone(f.grants) })
	return grants, nil
}

func (f *fixture) BreakGrant(_ Grant, state State) (err error) {
	f.runLocked(func() {
		if f.isQueueFull {
			err = syscall.EAGAIN
		} else if f.grants[0].TargetState &= state; f.grants[0].State == Read { // that break has no acknowledgement
			f.grants[0].State = f.grants[0].TargetState
		}
	})
	return err
}

func (f *fixture) RevertBreak(Grant) (state, targetState State, _ error) {
	f.runLocked(func() {
		state, targetState = cmp.Or(f.grants[0].State, Read), f.grants[0].TargetState
		f.grants[0].State, f.grants[0].TargetState = state, state
		f.revertCount++
	})
	return state, targetState, nil
}

func (f *fixture) openHandle(handle filesystem.HandleID) *File {
	return f.AddFile(Open{Client: 1, ThreadID: uint32(os.Getpid()), Handle: handle, Node: filesystem.NodeID(handle), Inode: testInode, IsWritable: true})
}

func (f *fixture) grantLease() {
	f.runLocked(func() {
		f.grants = []Grant{{Inode: testInode, ProcessID: f.processID, IsLease: true, State: allRights, TargetState: allRights}}
	})
}

func (f *fixture) outdateHandle(handle filesystem.HandleID) {
	f.runLocked(func() { f.outdated = append(f.outdated, handle) })
	f.Invalidate(filesystem.NodeID(handle))
	synctest.Wait()
}

// acknowledgeBreaks returns the rights that the client keeps.
func (f *fixture) acknowledgeBreaks() (state State) {
	synctest.Wait()
	f.runLocked(func() { f.grants[0].State, state = f.grants[0].TargetState, f.grants[0].TargetState })
	return state
}

func TestHandleCachingIsBrokenOnceTheOpenHasFinished(t *testing.T) {
	for name, finishOpen := range map[string]func(*File){"access": (*File).PrepareAccess, "delay": func(*File) { time.Sleep(firstCheckDelay) }} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				file := f.openHandle(2)
				f.grantLease()
				f.Invalidate(2)
				require.Equal(t, allRights, f.acknowledgeBreaks())
				finishOpen(file)
				require.Equal(t, Read|Write, f.acknowledgeBreaks())

				time.Sleep(2*sweepInterval + sweepInterval/2)
				f.ExpectGrant(2)
				f.grantLease()
				time.Sleep(firstCheckDelay)
				require.Equal(t, Read|Write, f.acknowledgeBreaks())
			})
		})
	}
}

func TestReadOnlyHandleLosesWriteCaching(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.AddFile(Open{Client: 1, ThreadID: uint32(os.Getpid()), Handle: 2, Node: 2, Inode: testInode})
		f.grantLease()
		file.PrepareAccess()
		require.Equal(t, Read, f.acknowledgeBreaks())
	})
}

func TestBreakFollowsTheAcknowledgmentOfTheEarlierOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.openHandle(2)
		f.grantLease()
		file.PrepareAccess()
		f.outdateHandle(2)
		time.Sleep(2*sweepInterval + sweepInterval/2)
		require.Equal(t, Read|Write, f.acknowledgeBreaks())
		time.Sleep(retryInterval)
		require.Zero(t, f.acknowledgeBreaks())
	})
}

func TestBreakThatLinuxMayHaveIgnoredIsRepeatedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		cache               filesystem.CacheID
		state, targetState  State // after the client's acknowledgement
		expectedRevertCount int
	}{
		"acknowledged":        {"linux", Read | Write, Read | Write, 0},
		"continued to none":   {"linux", 0, 0, 1},
		"continued to read":   {"linux", Read | Write, Read, 1},
		"from another client": {"", 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				file := f.openHandle(2)
				f.grantLease()
				f.runLocked(func() { f.grants[0].RetainedCache = test.cache })
				file.PrepareAccess()
				f.runLocked(func() { f.grants[0].State, f.grants[0].TargetState, f.isQueueFull = test.state, test.targetState, true })
				time.Sleep(retryInterval)
				synctest.Wait()
				f.runLocked(func() { require.Equal(t, test.expectedRevertCount, f.revertCount); f.isQueueFull = false })
				for range 2 {
					time.Sleep(sweepInterval)
					require.Equal(t, test.targetState, f.acknowledgeBreaks())
				}
				f.runLocked(func() { require.Equal(t, test.expectedRevertCount, f.revertCount) })
			})
		})
	}
}

func TestIdleHandleLosesItsLease(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.openHandle(2)
		f.grantLease()
		for range 4 {
			time.Sleep(idleTimeout / 2)
			file.PrepareAccess()
		}
		require.Equal(t, Read|Write, f.acknowledgeBreaks())
		time.Sleep(idleTimeout + sweepInterval)
		require.Zero(t, f.acknowledgeBreaks())
	})
}

func TestGrantAfterTheInvalidationIsBroken(t *testing.T) {
	for _, grantDelay := range []time.Duration{0, 100 * time.Millisecond, time.Minute} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.openHandle(2)
			f.outdateHandle(2)
			require.ErrorIs(t, f.WaitInvalidated(grantDelay), filesystem.ErrUnavailable)
			f.grantLease()
			time.Sleep(sweepInterval)
			require.Zero(t, f.acknowledgeBreaks())
			require.NoError(t, f.WaitInvalidated(0))
		})
	}
}

func TestOpenIsRepeatedUntilTheBreakIsAcknowledged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openHandle(2)
		f.grantLease()
		f.outdateHandle(2)
		time.Sleep(sweepInterval)
		second := f.openHandle(3)
		require.ErrorIs(t, second.CheckOpen(), filesystem.ErrStale)
		second.Remove()
		require.Zero(t, f.acknowledgeBreaks())
		require.NoError(t, f.openHandle(4).CheckOpen())
	})
}

func TestLeaseWithoutAHandleIsBrokenWhenTheQueueHasRoom(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := f.openHandle(2)
		f.grantLease()
		f.runLocked(func() { f.isQueueFull = true })
		file.Remove()
		require.Equal(t, allRights, f.acknowledgeBreaks())
		f.runLocked(func() { f.isQueueFull = false })
		time.Sleep(retryInterval)
		require.Zero(t, f.acknowledgeBreaks())
	})
}

func TestLocalProgramWaitsForTheEndOfWriteCaching(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.openHandle(2)
		f.grantLease()
		require.NoError(t, f.EndWriteCaching(3, nil))
		require.ErrorIs(t, f.EndWriteCaching(2, func() bool { return true }), filesystem.ErrInterrupted)
		require.ErrorIs(t, f.EndWriteCaching(2, func() bool { return false }), filesystem.ErrUnavailable)
		f.acknowledgeBreaks()
		require.NoError(t, f.EndWriteCaching(2, nil))
	})
}

func TestSharedMemoryKeepsItsModifyTimeUntilTheLastWritableHandleCloses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		file := filesystem.Attributes{Node: 2, Inode: &api.Inode{Name: "parts.db-shm"}}
		openAndModify := func(isWritable bool) *File {
			opened := f.AddFile(Open{Client: 1, ThreadID: uint32(os.Getpid()), Node: file.Node, Inode: testInode, ModifyTime: f.GetReportedModifyTime(file), IsWritable: isWritable})
			file.Inode.ModifyTime++
			return opened
		}
		f.path = file.Inode.GetName()
		openAndModify(false)
		require.EqualValues(t, 1, f.GetReportedModifyTime(file))
		first, second := openAndModify(true), openAndModify(true)
		first.Remove()
		require.EqualValues(t, 1, f.GetReportedModifyTime(file))
		f.RecordModifyTime(file)
		file.Inode.ModifyTime++
		require.EqualValues(t, 3, f.GetReportedModifyTime(file))
		second.Remove()
		require.EqualValues(t, 4, f.GetReportedModifyTime(file))
	})
}
