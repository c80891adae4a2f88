package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// requireNoQuorum makes call wait in vain for the second party, for long enough that a commit could start.
func (o *office) requireNoQuorum(call func() error) {
	o.testCluster.Helper()
	o.DurableErr, o.DurableDelay = replica.ErrNoQuorum, 5*time.Second
	require.ErrorIs(o.testCluster, call(), replica.ErrNoQuorum)
	o.DurableErr = nil
}

func TestFailedRenameHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, destination := range []string{"plan.dwg", "free.dwg", "Site.gdb/plan.dwg"} {
		for _, isCommitted := range []bool{false, true} {
			for _, failsOver := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s,isCommitted=%t,failsOver=%t", destination, isCommitted, failsOver), func(t *testing.T) {
					runWithFiles(t, []string{"plan.dwg"}, func(f *testCluster, alice, _ user) {
						f.leeds.IsCut = !isCommitted
						f.world.Sleep(10 * time.Second)
						alice.revise("plan.dwg", "aa1")
						alice.write("new.part", "aa2")
						f.world.Sleep(2 * time.Second)
						f.leeds.requireNoQuorum(func() error { return alice.tryRename("new.part", destination) })
						if failsOver {
							f.leeds.restart()
						}
						f.healAndCommit()
						f.requireTree(map[string]string{"plan.dwg": "aa1", "new.part": "aa2"})
						alice.rename("new.part", "plan.dwg")
						f.requireTree(map[string]string{"plan.dwg": "aa2"})
					})
				})
			}
		}
	}
}

func TestHandlesKeepTheirNamesAfterAFailedRename(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"source", "destination"}, func(f *testCluster, alice, _ user) {
		handles := alice.openAll("source", "destination")
		f.leeds.requireNoQuorum(func() error { return alice.tryRename("source", "destination") })
		alice.saveAndClose("aa1", handles[0])
		alice.saveAndClose("aa2", handles[1])
		f.requireTree(map[string]string{"source": "aa1", "destination": "aa2"})
	})
}

func TestDocumentThatPassesThroughATemporaryNameKeepsItsPermissions(t *testing.T) {
	t.Parallel()
	for _, moverUID := range []uint32{3, 1} {
		runCluster(t, func(f *testCluster) {
			alice, mover := f.leeds.as(1), f.leeds.as(moverUID)
			alice.write("salary.xlsx", "secret")
			_, err := alice.fs.SetAttributes(alice.caller, alice.stat("salary.xlsx").Node, 0, filesystem.Change{Mode: new(uint32(0o600))})
			require.NoError(t, err)
			f.leeds.restart() // a mode that was set through the same node is explicit
			mover.write("mine.txt", "public")
			f.world.Sleep(10 * time.Second)
			f.waitUntilConverged()
			mover.write("x.tmp", "x")
			mover.rename("salary.xlsx", "x.tmp")
			mover.rename("x.tmp", "mine.txt")
			f.waitUntilConverged()
			moved := f.perth.as(2).stat("mine.txt").Inode
			require.Equal(t, []uint32{1, 0o600}, []uint32{moved.GetUid(), moved.GetMode()})
		})
	}
}

func TestTemporaryFileOfAnotherUserKeepsItsOwner(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.leeds.as(3)
		bob.write("mine.txt", "public")
		alice.write("x.tmp", "secret")
		bob.rename("x.tmp", "mine.txt")
		require.EqualValues(t, 1, bob.stat("mine.txt").Inode.GetUid())
	})
}

func TestHandleOnAFormerFileDoesNotHoldUpOtherNames(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"a colleague has replaced it", "its user has replaced it", "failover"} {
		t.Run(cause, func(t *testing.T) {
			runWithFiles(t, []string{"plan.txt"}, func(f *testCluster, alice, bob user) {
				alice.edit("plan.txt")
				renamer := alice.startClient(1)
				if cause == "a colleague has replaced it" {
					renamer = f.leeds.as(3)
				}
				if cause == "failover" {
					f.leeds.restart()
				} else {
					renamer.read("plan.txt")
					renamer.write("other", "aa1")
					renamer.rename("other", "plan.txt")
				}
				f.world.Sleep(5 * time.Second)
				renamer.rename("plan.txt", "final.txt")
				renamer.revise("final.txt", "aa2")
				f.world.Sleep(5 * time.Second)
				require.Equal(t, map[string]string{"final.txt": "aa2"}, bob.readTree(""))
				bob.caller.MaxWait = 5 * time.Second
				bob.edit("final.txt")
			})
		})
	}
}

func TestAwaitedNameCommitsAlthoughARenamedFileOfItsGroupIsOpen(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.txt", "draft.txt"}, func(_ *testCluster, alice, bob user) {
		alice.edit("plan.txt")
		alice.rename("plan.txt", "final.txt")
		alice.rename("draft.txt", "plan.txt")
		alice.rename("plan.txt", "other.txt")
		bob.caller.MaxWait = 10 * time.Second
		_, text := bob.edit("other.txt")
		require.Equal(t, "old", text)
	})
}

func TestFailedCreationsAndDeletionsHaveNoEffect(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"plan.dwg", "open.dwg"}, func(f *testCluster, alice, _ user) {
		alice.edit("open.dwg")
		alice.write("x.tmp", "aa1")
		for _, name := range []string{"x.tmp", "plan.dwg"} {
			f.leeds.requireNoQuorum(func() error { return alice.fs.Unlink(alice.caller, filesystem.RootNode, name) })
		}
		f.leeds.requireNoQuorum(func() error {
			_, err := alice.fs.MakeDirectory(alice.caller, filesystem.RootNode, "new", 0o755)
			return err
		})
		f.leeds.requireNoQuorum(func() error {
			_, err := alice.fs.MakeSymlink(alice.caller, filesystem.RootNode, "link", "plan.dwg")
			return err
		})
		require.Equal(t, "old", alice.read("plan.dwg"))
		f.requireTree(map[string]string{"plan.dwg": "old", "x.tmp": "aa1", "open.dwg": "old"})
		_, err := alice.lookup("new")
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}

func TestRenameOfAnOpenFileCommitsWithoutItsClose(t *testing.T) {
	t.Parallel()
	for _, hasFailover := range []bool{false, true} {
		runClusterWithTerm(t, time.Hour, func(f *testCluster) {
			alice := f.leeds.as(1)
			alice.write("app.log", "old")
			f.waitUntilConverged()
			alice.edit("app.log")
			if alice.rename("app.log", "final.txt"); hasFailover {
				f.leeds.restart()
			}
			f.world.Sleep(3 * time.Minute)
			require.Equal(t, map[string]string{"final.txt": "old"}, f.perth.as(2).readTree(""))
		})
	}
}

func TestFailoverDoesNotUndoARenameWhoseBackupHasMovedOn(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"log"}, func(f *testCluster, alice, _ user) {
		handle, _ := alice.edit("log")
		alice.rename("log", "log.1")
		alice.rename("log.1", "Site.gdb/archive")
		alice.close(handle)
		f.leeds.restart()
		f.world.Sleep(3 * time.Minute)
		f.requireTree(map[string]string{"Site.gdb/archive": "old"})
	})
}

func TestFileWithTheNameOfABackupSurvivesAConflictOnAnotherName(t *testing.T) {
	t.Parallel()
	requireNameScenario(t, nameScenario{isExpired: true, isContested: true},
		"0:write b.dwg; 0:write log; 0:open b.dwg; 1:rename log b.bak; 1:write b.bak; 3:write log")
}
