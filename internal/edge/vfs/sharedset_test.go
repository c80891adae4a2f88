package vfs_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/vfs/sharing"
	"leasefs/internal/testing/edgetest"
)

const (
	modelPath, logPath, ownersPath, usersPath = "Tower.rvt", "Tower_backup/Tower.slog", "Tower_backup/eperms.dat", "Tower_backup/users.dat"
)

// participant is a user with the log of the model open.
type participant struct {
	user
	log filesystem.HandleID
}

func (u user) joinModel() participant {
	log, err := u.tryOpen(logPath, forWriting)
	require.NoError(u.testCluster, err)
	return participant{u, log}
}

// tryLog writes line at the end of the version that the office knows before it has the lease.
func (p participant) tryLog(line string) error {
	_, err := p.fs.Write(p.log, []byte(line), int64(p.stat(logPath).Size))
	return err
}

func (p participant) appendText(path, text string) {
	p.testCluster.Helper()
	handle, existing := p.edit(path)
	p.writeHandle(handle, existing+text)
	p.close(handle)
}

func runWithModel(t *testing.T, scenario func(f *testCluster, alice, bob participant)) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		alice.mkdir("Tower_backup")
		for _, path := range []string{modelPath, logPath, ownersPath, usersPath} {
			alice.write(path, "old")
		}
		f.waitUntilConverged()
		f.world.Sleep(10 * time.Second) // the directory lease is returned
		scenario(f, alice.joinModel(), bob.joinModel())
	})
}

// newModel returns changed, with "old" in each member that it lacks.
func newModel(changed map[string]string) map[string]string {
	model := map[string]string{modelPath: "old", logPath: "old", ownersPath: "old", usersPath: "old"}
	maps.Copy(model, changed)
	return model
}

func (f *testCluster) requireModel(changed map[string]string) {
	f.Helper()
	f.requireTree(newModel(changed))
}

// startTask runs task concurrently, and returns a function that waits for it.
func (f *testCluster) startTask(task func()) (wait func()) {
	isDone := false
	f.world.Root().Go(func() {
		defer func() { isDone = true }()
		task()
	})
	return func() {
		for !isDone {
			f.world.Sleep(10 * time.Millisecond)
		}
	}
}

func TestLogWritesOfTwoOfficesFollowEachOther(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		carol := f.leeds.as(3).joinModel()
		for index, writer := range []participant{alice, bob, carol, bob, bob, alice} {
			require.NoError(t, writer.tryLog(fmt.Sprint(index)))
			require.Equal(t, "old012345"[:4+index], writer.readHandle(writer.log))
		}
		f.requireModel(map[string]string{logPath: "old012345"})
		require.Empty(t, f.ListConflicts())

		callCount := f.perth.fs.GetSummary().BlockingCallCount
		require.Equal(t, "old012345", bob.readHandle(bob.log))
		require.Equal(t, callCount, f.perth.fs.GetSummary().BlockingCallCount, "a read of the log moves no lease")
	})
}

func TestLogIsWrittenInPlaceOnlyWhileOneOfficeHasWrittenAllOfIt(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		resize := func(p participant, size uint64) error {
			_, err := p.fs.SetAttributes(p.caller, p.stat(logPath).Node, p.log, filesystem.Change{Size: &size})
			return err
		}
		require.NoError(t, resize(alice, 2))
		carol := f.leeds.as(3).joinModel()
		carol.writeHandle(carol.log, "O")
		require.ErrorIs(t, resize(bob, 1), filesystem.ErrInvalid)
		bob.writeHandle(bob.log, "b")
		bob.writeHandle(bob.log, "c")
		require.Equal(t, "Olbc", bob.readHandle(bob.log))

		require.NoError(t, resize(bob, 0))
		require.NoError(t, resize(bob, 6))
		_, err := bob.fs.Write(bob.log, []byte("def"), 3)
		require.NoError(t, err)
		bob.writeHandle(bob.log, "abc")
		alice.writeHandle(alice.log, "g")
		bob.writeHandle(bob.log, "h")
		f.requireModel(map[string]string{logPath: "abcdefgh"})
	})
}

func TestTimesOfALogOfSeveralOfficesMoveNoLease(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		require.NoError(t, bob.tryLog("b"))
		require.NoError(t, alice.tryLog("a"))
		f.waitUntilConverged()
		f.perth.IsCut = true
		before := bob.stat(logPath)
		after, err := bob.fs.SetAttributes(bob.caller, before.Node, 0, filesystem.Change{ModifyTime: new(time.Unix(1, 0))})
		require.NoError(t, err)
		require.Equal(t, before.Inode.GetModifyTime(), after.Inode.GetModifyTime())
		f.perth.IsCut = false
	})
}

func TestLogThatAnotherOfficeHasEmptiedGetsNoGap(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		_, err := bob.fs.SetAttributes(bob.caller, bob.stat(logPath).Node, bob.log, filesystem.Change{Size: new(uint64(0))})
		require.NoError(t, err)
		_, err = alice.fs.Write(alice.log, []byte("a"), int64(len("old")))
		require.NoError(t, err)
		f.requireModel(map[string]string{logPath: "a"})
	})
}

func TestParticipantsTakeTurnsWithoutRefusalsOrVisibleCopies(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		for range 3 {
			alice.appendText(ownersPath, "a")
			require.True(t, strings.HasSuffix(bob.read(ownersPath), "a"), "a participant reads the latest version")
			bob.appendText(ownersPath, "b")
		}
		callCount := f.perth.fs.GetSummary().BlockingCallCount
		bob.appendText(usersPath, "b")
		require.NoError(t, bob.tryLog("b"))
		require.Equal(t, callCount, f.perth.fs.GetSummary().BlockingCallCount, "the office with the lease needs no round trip")
		f.requireModel(map[string]string{ownersPath: "oldababab", usersPath: "oldb", logPath: "oldb"})
	})
}

func TestParticipantKeepsACopyOnlyOfAVersionOutsideTheProtocol(t *testing.T) {
	synchronize := func(p participant, text string) {
		model, _ := p.edit(modelPath)
		p.writeHandle(model, text)
		p.write(usersPath, text)
		p.close(model)
	}
	for name, test := range map[string]struct {
		change    func(alice, bob participant)
		copyCount int
	}{
		"after a participant": {func(alice, bob participant) { synchronize(bob, "bob"); synchronize(alice, "new") }, 0},
		"after another user": {func(alice, bob participant) {
			bob.testCluster.perth.as(7).revise(modelPath, "bob")
			synchronize(alice, "new")
		}, 1},
		"without a read": {func(alice, bob participant) { synchronize(bob, "bob"); alice.write(modelPath, "new") }, 1},
		"after the read's hold": {func(alice, bob participant) {
			alice.read(ownersPath)
			synchronize(bob, "bob")
			alice.write(modelPath, "new")
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithModel(t, func(f *testCluster, alice, bob participant) {
				synchronize(bob, "one")
				synchronize(alice, "two")
				f.waitUntilConverged()
				earlierCount := len(f.ListConflicts())
				test.change(alice, bob)
				f.waitUntilConverged()
				require.Len(t, f.ListConflicts(), earlierCount+test.copyCount)
			})
		})
	}
}

func TestEachHoldKeepsTheLeaseUntilItEnds(t *testing.T) {
	for name, beginHold := range map[string]func(alice participant) (end func()){
		"reader": func(alice participant) func() {
			handle, err := alice.tryOpen(usersPath, filesystem.OpenFlags{})
			require.NoError(t, err)
			return func() { alice.close(handle) }
		},
		"writer": func(alice participant) func() {
			handle, _ := alice.edit(modelPath)
			return func() { alice.close(handle) }
		},
		"log lock": func(alice participant) func() {
			lock, err := alice.fs.LockRange(alice.caller, alice.log)
			require.NoError(t, err)
			return lock.Release
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithModel(t, func(f *testCluster, alice, bob participant) {
				endHold := beginHold(alice)
				wait := f.startTask(func() { bob.appendText(ownersPath, "b") })
				f.world.Sleep(10 * time.Second)
				alice.appendText(ownersPath, "a") // a client with a hold does not yield
				require.Equal(t, "old", f.perth.as(7).read(modelPath), "a viewer does not wait")
				endHold()
				wait()

				endHold = beginHold(alice)
				f.world.Sleep(participants.MaxHoldWait)
				_, err := bob.tryOpen(ownersPath, filesystem.OpenFlags{})
				f.requireRefusal(err, "leeds")
				endHold()
				f.requireModel(map[string]string{ownersPath: "oldab"})
			})
		})
	}
}

func TestBusyOfficeDoesNotStarveOthers(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		third := f.newOffice("quito")
		dave, isStopped := third.as(4).joinModel(), false
		var waits []func()
		for _, busy := range []participant{alice, f.leeds.as(3).joinModel()} { // their handles always overlap
			waits = append(waits, f.startTask(func() {
				for deadline := f.world.Now() + 30*time.Second; !isStopped && f.world.Now() < deadline; {
					handle, _ := busy.edit(usersPath)
					f.world.Sleep(400 * time.Millisecond)
					busy.close(handle)
				}
			}))
			f.world.Sleep(200 * time.Millisecond)
		}
		waitForBob := f.startTask(func() { bob.appendText(ownersPath, "b") })
		f.world.Sleep(300 * time.Millisecond)
		require.Less(t, f.measure(func() { dave.appendText(ownersPath, "d") }), 6*time.Second)
		isStopped = true
		for _, wait := range append(waits, waitForBob) {
			wait()
		}
		f.requireModel(map[string]string{ownersPath: "oldbd"})
	})
}

func TestHolderOfASharedSetContinuesUntilItsLeaseExpires(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		require.NoError(t, bob.tryLog("b"))
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		bob.appendText(ownersPath, "b")
		require.NoError(t, bob.tryLog("b"))
		require.True(t, f.requireRefusal(alice.tryLog("a"), "perth").GetUnreachable())
		f.perth.IsCut = false
		f.world.Sleep(8 * time.Second)
		require.NoError(t, alice.tryLog("a"))

		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		require.ErrorIs(t, bob.tryLog("x"), filesystem.ErrCutOff)
		_, err := bob.tryOpen(ownersPath, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrCutOff)
		require.Equal(t, "oldb", f.perth.as(7).read(ownersPath))
		f.perth.IsCut = false
		f.world.Sleep(8 * time.Second)
		require.NoError(t, bob.tryLog("b"))
		f.requireModel(map[string]string{ownersPath: "oldb", logPath: "oldbbab"})
	})
}

func TestParticipantsFailAfterALostLeaseUntilTheyReopen(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		carol := f.leeds.as(3).joinModel()
		alice.appendText(usersPath, "a")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		alice.appendText(ownersPath, "a")
		handle, _ := alice.edit(modelPath)
		f.world.Sleep(regrantWait)
		_, err := alice.fs.Write(handle, []byte("new"), 0)
		require.ErrorIs(t, err, sharing.ErrLeaseLost)
		alice.fs.Release(handle)
		require.ErrorIs(t, alice.tryLog("a"), sharing.ErrLeaseLost)
		require.ErrorIs(t, carol.tryLog("c"), filesystem.ErrCutOff)

		bob.appendText(ownersPath, "b")
		f.healAndCommit()
		require.ErrorIs(t, carol.tryLog("c"), sharing.ErrLeaseLost)
		_, err = carol.tryOpen(ownersPath, filesystem.OpenFlags{})
		require.ErrorIs(t, err, sharing.ErrLeaseLost)
		require.ErrorIs(t, carol.tryRename(usersPath, ownersPath), sharing.ErrLeaseLost)
		require.ErrorIs(t, carol.getClient().Unlink(ownersPath), sharing.ErrLeaseLost)
		alice.fs.Release(alice.log)
		require.Equal(t, "oldb", alice.joinModel().read(ownersPath))
	})
}

func TestSharedSetCommitsOnlyWithoutWriters(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, _ participant) {
		handle, _ := alice.edit(modelPath)
		alice.appendText(ownersPath, "a")
		require.NoError(t, alice.tryLog("a"))
		f.world.Sleep(35 * time.Second)
		require.Equal(t, "old", f.perth.as(7).read(ownersPath))

		var commitSizes []int
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetCommit() != nil {
				commitSizes = append(commitSizes, len(request.GetCommit().GetMutations()))
			}
			return 0
		}
		alice.writeHandle(handle, "new")
		alice.close(handle)
		f.requireModel(map[string]string{modelPath: "new", ownersPath: "olda", logPath: "olda"})
		require.Equal(t, []int{3}, commitSizes)
	})
}

func TestSharedSetCommitsBesideAnIdleWriter(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, _ participant) {
		handle, _ := alice.edit(modelPath)
		alice.writeHandle(handle, "new")
		require.NoError(t, alice.fs.Fsync(handle))
		f.world.Sleep(participants.MaxWriterIdleTime - time.Second)
		require.Equal(t, "old", f.perth.as(7).read(modelPath))
		f.world.Sleep(5 * time.Second)
		require.Equal(t, "new", f.perth.as(7).read(modelPath))
	})
}

func TestHolderOfASharedSetFinishesItsSynchronizationInAnOutage(t *testing.T) {
	for pauseIndex := range 24 {
		pause := time.Duration(pauseIndex) * 150 * time.Millisecond
		t.Run(pause.String(), func(t *testing.T) {
			runWithModel(t, func(f *testCluster, alice, bob participant) {
				synchronize := func(p participant, number int, atMidpoint func()) {
					model, existing := p.edit(modelPath)
					p.read(usersPath)
					f.world.Sleep(pause)
					p.writeHandle(model, existing+"s")
					require.NoError(t, p.fs.Fsync(model))
					atMidpoint()
					p.write(fmt.Sprintf("Tower_backup/%d.rws", number), "s")
					p.appendText(usersPath, "s")
					p.close(model)
					require.NoError(t, p.tryLog("s"))
				}
				for number, p := range []participant{alice, bob, alice, bob} {
					synchronize(p, number, func() {})
				}
				alice.read(ownersPath)
				f.world.Sleep(pause)
				wait := func() {}
				synchronize(alice, 4, func() {
					wait = f.startTask(func() { _ = bob.tryLog("") }) // it may be refused
					f.world.Sleep(pause / 10)
					f.leeds.IsCut = true
					f.world.Sleep(5 * time.Second)
				})
				alice.appendText(ownersPath, "a")
				f.healAndCommit()
				wait()
				require.Equal(t, "oldsssss olda", bob.read(modelPath)+" "+bob.read(ownersPath))
			})
		})
	}
}

func TestLeaseOfASharedSetMovesWithOneCommitAndOneRequest(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		borrow := func(p participant) {
			p.appendText(ownersPath, "x")
			f.world.Sleep(idletime.HandOffDelay / 2)
			require.NoError(t, p.tryLog("x"))
		}
		borrow(bob)
		borrow(alice)
		commitCount, acquireCount := 0, 0
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			commitCount += min(len(request.GetCommit().GetMutations()), 1)
			return 0
		}
		f.perth.DelayRequest = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				acquireCount++
			}
			return 0
		}
		// The burst ends, and the commit, the release and the grant follow.
		elapsed := f.measure(func() { bob.appendText(ownersPath, "x") })
		require.Less(t, elapsed, idletime.HandOffDelay+2*edgetest.RoundTrip+edgetest.RoundTrip/2)
		bob.write("Tower_backup/1.rws", "x")
		require.Equal(t, []int{1, 1}, []int{commitCount, acquireCount})
	})
}

func TestCreatorOfAModelAddsMembersWithoutARoundTripEach(t *testing.T) {
	runWithModel(t, func(f *testCluster, alice, bob participant) {
		require.Less(t, f.measure(func() {
			for index := range 50 {
				alice.write(fmt.Sprintf("Tower_backup/m%d.rws", index), "new")
			}
		}), 3*edgetest.RoundTrip)
		bob.edit(modelPath)
		require.Equal(t, "new", bob.read("Tower_backup/m49.rws"))
	})
}
