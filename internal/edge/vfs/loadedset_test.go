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
func runWithLoadedSet(t *testing.T, scenario func(f *testCluster, alice, otherUser user)) {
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
			runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
				handles := alice.openAll(loadedMembers...)
				f.replaceSlowly(otherUser, replaced)
				alice.saveAndClose("aaa", handles...)
				f.requireSetAndCopy(strings.NewReplacer(replaced, "bbb", "roads.shp", "old", "roads.shx", "old", "roads.dbf", "old").Replace(strings.Join(loadedMembers, " ")), "aaa aaa aaa")
			})
		})
	}
}

func TestSaveInProgressFollowsAReplacedMember(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		handles := alice.openAll(loadedMembers...)
		for _, handle := range handles {
			alice.writeHandle(handle, "aaa")
		}
		f.replaceSlowly(otherUser, "roads.dbf")
		for _, handle := range handles {
			alice.close(handle)
		}
		f.requireSetAndCopy("old old bbb", "aaa aaa aaa")
	})
}

func TestSaveAfterReopeningTheReplacedMemberGoesToTheOriginal(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(otherUser, "roads.dbf")
		alice.saveAndClose("aaa", alice.openAll("roads.dbf")[0], handles[0], handles[1])
		alice.close(handles[2])
		f.requireSetAndCopy("aaa aaa aaa", "old old bbb") // the older version was still open
	})
}

func TestOutdatedClientCannotChangeTheOriginalSet(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		outdated := alice.openAll("roads.dbf")[0]
		f.replaceSlowly(otherUser, "roads.shx", "roads.dbf")
		_, err := alice.tryOpen("roads.shp", filesystem.OpenFlags{Write: true, Truncate: true})
		require.ErrorAs(t, err, new(*filesystem.BusyError))
		handles := alice.openAll("roads.shp", "roads.shx")
		require.ErrorIs(t, alice.tryWriteAt(handles[1], "aaa", 0), filesystem.ErrStale)
		alice.close(handles[1])
		alice.saveAndClose("aaa", handles[0], outdated)
		f.requireSetAndCopy("old bbb bbb", "aaa old aaa")
	})
}

func TestOutdatedClientCannotWriteAMemberThatAnotherUserHasOpen(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		handles, shared := alice.openAll("roads.shp", "roads.dbf"), otherUser.openAll("roads.shp")
		f.replaceSlowly(otherUser, "roads.dbf")
		alice.saveAndClose("aaa", handles[1])
		require.ErrorIs(t, alice.tryWriteAt(handles[0], "aaa", 0), filesystem.ErrStale)
		alice.close(handles[0])
		otherUser.saveAndClose("bbb", shared...)
		f.requireSetAndCopy("bbb old bbb", "old old aaa")
	})
}

func TestCopyOfAReplacedSetHasTheSavesOfReloadedMembers(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		outdated := alice.openAll("roads.dbf")
		f.replaceSlowly(otherUser, "roads.shp", "roads.shx")
		alice.saveAndClose("aa1", alice.openAll("roads.shp")...)
		f.replaceSlowly(otherUser, "roads.dbf")
		alice.saveAndClose("aa2", outdated...)
		f.requireSetAndCopy("aa1 bbb bbb", "aa1 old aa2")
	})
}

func TestSaveFollowsAMemberThatAnotherUserHasRenamedAndReplaced(t *testing.T) {
	t.Parallel()
	for name, keepsBackup := range map[string]bool{"kept backup": true, "deleted backup": false} {
		t.Run(name, func(t *testing.T) {
			runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
				handles := alice.openAll(loadedMembers...)
				otherUser.read("roads.dbf")
				otherUser.rename("roads.dbf", "roads.dbf.old")
				if otherUser.write("roads.dbf", "bbb"); !keepsBackup {
					otherUser.unlink("roads.dbf.old")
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
		handles, otherUser := alice.openAll("Site.gdb/table"), f.leeds.as(3)
		for _, member := range geodatabaseTree {
			if member != "table" {
				f.replaceSlowly(otherUser, "Site.gdb/"+member)
			}
		}
		f.replaceSlowly(otherUser, "Site.gdb/table")
		alice.saveAndClose("aaa", handles...)
		f.requireSets(addTree(addTree(map[string]string{}, "Site.gdb", fillTree("bbb")), "Site~1.gdb", map[string]string{"table": "aaa"}))
	})
}

func TestCachedNameDoesNotOpenAMemberThatHasMovedToTheCopy(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(otherUser, "roads.dbf")
		cached := otherUser.stat("roads.shp").Node
		alice.saveAndSync("aaa", handles...)
		_, err := otherUser.fs.Open(otherUser.caller, cached, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrStale)
		require.Equal(t, "old", otherUser.read("roads.shp"))
	})
}

func TestCachedNameDoesNotChangeAMemberThatHasMovedToTheCopy(t *testing.T) {
	runWithLoadedSet(t, func(f *testCluster, alice, otherUser user) {
		handles := alice.openAll(loadedMembers...)
		f.replaceSlowly(otherUser, "roads.dbf")
		cached := otherUser.stat("roads.shp").Node
		alice.saveAndSync("aaa", handles...)
		require.ErrorIs(t, otherUser.fs.SetXattr(otherUser.caller, cached, "user.note", nil, filesystem.XattrCreate), filesystem.ErrStale)
		require.NoError(t, alice.fs.SetXattr(alice.caller, cached, "user.note", nil, filesystem.XattrCreate))
	})
}
