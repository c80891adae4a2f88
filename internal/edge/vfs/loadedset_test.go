package vfs_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

var loadedMembers = []string{"roads.shp", "roads.shx", "roads.dbf"}

// runWithLoadedSet gives scenario two clients of one office.
func runWithLoadedSet(t *testing.T, scenario func(f *testCluster, alice, colleague user)) {
	t.Helper()
	t.Parallel()
	runWithFiles(t, loadedMembers, func(f *testCluster, alice, _ user) {
		scenario(f, alice.startClient(11), f.leeds.as(3).startClient(12))
	})
}

func (f *testCluster) replaceSlowly(author user, paths ...string) {
	for _, path := range paths {
		author.read(path)
		author.unlink(path)
		author.write(path, "bbb")
		f.world.Sleep(5 * time.Second)
	}
}

// requireSetAndCopy takes the contents of loadedMembers, separated by spaces.
func (f *testCluster) requireSetAndCopy(original, copied string) {
	expected := map[string]string{}
	for index, text := range strings.Fields(original) {
		expected[loadedMembers[index]] = text
	}
	for index, text := range strings.Fields(copied) {
		expected[strings.Replace(loadedMembers[index], ".", "~1.", 1)] = text
	}
	f.requireSets(expected)
}

func TestSaveOfAPartlyReplacedSetGoesToTheCopyInAnyOrder(t *testing.T) {
	t.Parallel()
	for _, replaced := range loadedMembers {
		t.Run(replaced, func(t *testing.T) {
			runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
				handles := alice.openAll(loadedMembers...)
				f.replaceSlowly(colleague, replaced)
				alice.saveAndClose("aaa", handles...)
				f.requireSetAndCopy(strings.NewReplacer(replaced, "bbb", "roads.shp", "old", "roads.shx", "old", "roads.dbf", "old").Replace(strings.Join(loadedMembers, " ")), "aaa aaa aaa")
			})
		})
	}
}

func TestSaveInProgressFollowsAReplacedMember(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		handles := alice.openAll(loadedMembers...)
		for _, handle := range handles {
			alice.writeHandle(handle, "aaa")
		}
		f.replaceSlowly(colleague, "roads.dbf")
		for _, handle := range handles {
			alice.close(handle)
		}
		f.requireSetAndCopy("old old bbb", "aaa aaa aaa")
	})
}

func TestSaveAfterReopeningTheReplacedMemberGoesToTheOriginal(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(colleague, "roads.dbf")
		alice.saveAndClose("aaa", alice.openAll("roads.dbf")[0], handles[0], handles[1])
		alice.close(handles[2])
		f.requireSetAndCopy("aaa aaa aaa", "old old bbb") // the older version was still open
	})
}

func TestOutdatedClientCannotChangeTheOriginalSet(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		outdated := alice.openAll("roads.dbf")[0]
		f.replaceSlowly(colleague, "roads.shx", "roads.dbf")
		_, err := alice.tryOpen("roads.shp", filesystem.OpenFlags{Write: true, Truncate: true})
		require.ErrorAs(t, err, new(*filesystem.BusyError))
		handles := alice.openAll("roads.shp", "roads.shx")
		require.ErrorIs(t, alice.tryWriteAt(handles[1], "aaa", 0), filesystem.ErrStale)
		alice.close(handles[1])
		alice.saveAndClose("aaa", handles[0], outdated)
		f.requireSetAndCopy("old bbb bbb", "aaa old aaa")
	})
}

func TestOutdatedClientCannotWriteAMemberThatAColleagueHasOpen(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		handles, shared := alice.openAll("roads.shp", "roads.dbf"), colleague.openAll("roads.shp")
		f.replaceSlowly(colleague, "roads.dbf")
		alice.saveAndClose("aaa", handles[1])
		require.ErrorIs(t, alice.tryWriteAt(handles[0], "aaa", 0), filesystem.ErrStale)
		alice.close(handles[0])
		colleague.saveAndClose("bbb", shared...)
		f.requireSetAndCopy("bbb old bbb", "old old aaa")
	})
}

func TestCopyOfAReplacedSetHasTheSavesOfReloadedMembers(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		outdated := alice.openAll("roads.dbf")
		f.replaceSlowly(colleague, "roads.shp", "roads.shx")
		alice.saveAndClose("aa1", alice.openAll("roads.shp")...)
		f.replaceSlowly(colleague, "roads.dbf")
		alice.saveAndClose("aa2", outdated...)
		f.requireSetAndCopy("aa1 bbb bbb", "aa1 old aa2")
	})
}

func TestSaveFollowsAMemberThatAColleagueHasRenamedAndReplaced(t *testing.T) {
	t.Parallel()
	for name, keepsBackup := range map[string]bool{"kept backup": true, "deleted backup": false} {
		t.Run(name, func(t *testing.T) {
			runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
				handles := alice.openAll(loadedMembers...)
				colleague.read("roads.dbf")
				colleague.rename("roads.dbf", "roads.dbf.old")
				if colleague.write("roads.dbf", "bbb"); !keepsBackup {
					colleague.unlink("roads.dbf.old")
				}
				f.world.Sleep(5 * time.Second)
				if alice.saveAndClose("aaa", handles...); keepsBackup {
					alice.unlink("roads.dbf.old")
				}
				f.requireSetAndCopy("old old bbb", "aaa aaa aaa")
			})
		})
	}
}

func TestCopyOfASlowlyReplacedTreeHasTheLoadedVersions(t *testing.T) {
	t.Parallel()
	runWithTree(t, func(f *testCluster, alice, _ user) {
		alice = alice.startClient(11)
		handles, colleague := alice.openAll("Site.gdb/table"), f.leeds.as(3)
		for _, member := range geodatabaseTree {
			if member != "table" {
				f.replaceSlowly(colleague, "Site.gdb/"+member)
			}
		}
		f.replaceSlowly(colleague, "Site.gdb/table")
		alice.saveAndClose("aaa", handles...)
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", fillTree("bbb")), "Site~1.gdb", map[string]string{"table": "aaa"}))
	})
}

func TestCachedNameDoesNotOpenAMemberThatHasMovedToTheCopy(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(colleague, "roads.dbf")
		cached := colleague.stat("roads.shp").Node
		alice.saveAndSync("aaa", handles...)
		_, err := colleague.fs.Open(colleague.caller, cached, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrStale)
		require.Equal(t, "old", colleague.read("roads.shp"))
	})
}

func TestCachedNameDoesNotChangeAMemberThatHasMovedToTheCopy(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, colleague user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(colleague, "roads.dbf")
		cached := colleague.stat("roads.shp").Node
		alice.saveAndSync("aaa", handles...)
		require.ErrorIs(t, colleague.fs.SetXattr(colleague.caller, cached, "user.note", nil, filesystem.XattrCreate), filesystem.ErrStale)
		require.NoError(t, alice.fs.SetXattr(alice.caller, cached, "user.note", nil, filesystem.XattrCreate))
	})
}
