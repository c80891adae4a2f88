package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
)

func (u user) setMode(node filesystem.NodeID, mode uint32) error {
	_, err := u.fs.SetAttributes(u.caller, node, 0, filesystem.Change{Mode: &mode})
	return err
}

// nodeCalls are the calls that take the lease of a node.
var nodeCalls = map[string]func(user, filesystem.NodeID) error{
	"open": func(u user, node filesystem.NodeID) error {
		_, err := u.fs.Open(u.caller, node, forWriting)
		return err
	},
	"truncating open": func(u user, node filesystem.NodeID) error {
		_, err := u.fs.Open(u.caller, node, filesystem.OpenFlags{Write: true, Truncate: true})
		return err
	},
	"truncate": func(u user, node filesystem.NodeID) error {
		_, err := u.fs.SetAttributes(u.caller, node, 0, filesystem.Change{Size: new(uint64(2))})
		return err
	},
	"chmod": func(u user, node filesystem.NodeID) error { return u.setMode(node, 0o666) },
	"setxattr": func(u user, node filesystem.NodeID) error {
		return u.fs.SetXattr(u.caller, node, "user.note", []byte("text"), filesystem.XattrSet)
	},
}

// foreignChanges change the file "plan".
var foreignChanges = map[string]func(user){
	"contents": func(u user) { u.revise("plan", "next") },
	"mode":     func(u user) { require.NoError(u.testCluster, u.setMode(u.stat("plan").Node, 0o600)) },
	"ACL": func(u user) {
		acl := ntacl.ConvertMode(0o600, ntacl.MakeUnixUserSID(2), 2)
		require.NoError(u.testCluster, u.fs.SetXattr(u.caller, u.stat("plan").Node, ntacl.XattrName, acl, filesystem.XattrSet))
	},
}

func TestCallThatMeetsAForeignChangeStartsAgain(t *testing.T) {
	t.Parallel()
	for changeName, change := range foreignChanges {
		for callName, call := range nodeCalls {
			t.Run(changeName+"/"+callName, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					alice, bob := f.leeds.as(1), f.perth.as(2)
					bob.write("plan", "base")
					f.waitUntilConverged()
					checked := alice.stat("plan")
					change(bob)
					require.ErrorIs(t, call(alice, checked.Node), filesystem.ErrStale)
					current := alice.stat("plan")
					require.NotEqual(t, checked.Revision, current.Revision)
					require.NoError(t, call(alice, current.Node))
				})
			})
		}
	}
}

func TestEveryCallerOfAFormerRevisionStartsAgain(t *testing.T) {
	t.Parallel()
	for name, change := range foreignChanges {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				bob.write("plan", "base")
				f.waitUntilConverged()
				checked := alice.stat("plan")
				change(bob)
				alice.edit("plan")
				for uid, flags := range map[uint32]filesystem.OpenFlags{3: {}, 4: forWriting} {
					remote := filesystem.Caller{UID: uid, IsRemote: true, IsChecked: func(revision filesystem.Revision) bool { return revision == checked.Revision }}
					_, err := alice.fs.Open(remote, checked.Node, flags)
					require.ErrorIs(t, err, filesystem.ErrStale)
				}
			})
		})
	}
}

func TestRemovalOfAnUncheckedRevisionIsRefused(t *testing.T) {
	t.Parallel()
	for name, change := range foreignChanges {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				bob.write("plan", "base")
				alice.write("draft", "draft")
				f.waitUntilConverged()
				plan, draft := alice.stat("plan"), alice.stat("draft")
				change(bob)
				alice.caller.IsChecked = func(revision filesystem.Revision) bool {
					return revision == plan.Revision || revision == draft.Revision
				}
				require.ErrorIs(t, alice.fs.Unlink(alice.caller, filesystem.RootNode, "plan"), filesystem.ErrStale)
				require.Error(t, alice.tryRename("draft", "plan"))
				require.Error(t, alice.tryRename("plan", "moved"))
				require.Equal(t, map[string]string{"draft": "draft", "plan": bob.read("plan")}, f.leeds.as(3).readTree(""))
			})
		})
	}
}

func TestReadOpenSkipsASupersededNodeThatIsOpen(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("counter", "1")
		f.waitUntilConverged()
		cached := alice.stat("counter").Node
		_, err := alice.fs.Open(alice.caller, cached, filesystem.OpenFlags{})
		require.NoError(t, err)
		bob.revise("counter", "2")
		_, err = alice.fs.Open(alice.caller, cached, filesystem.OpenFlags{Write: true, LockOnly: true})
		require.NoError(t, err)
		_, err = alice.fs.Open(alice.caller, cached, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrStale)
		require.Equal(t, "2", alice.read("counter"))
	})
}

func TestSecondReadOpenGetsTheVersionThatItHasFound(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.write("plan", "one")
		f.waitUntilConverged()
		first := alice.stat("plan").Node
		bob.revise("plan", "two")
		f.waitUntilConverged()
		_, err := alice.fs.Open(alice.caller, first, filesystem.OpenFlags{})
		require.ErrorIs(t, err, filesystem.ErrStale)
		second := alice.stat("plan").Node
		bob.revise("plan", "six")
		f.leeds.as(3).edit("plan")
		opened, err := alice.fs.Open(alice.caller, second, filesystem.OpenFlags{})
		require.NoError(t, err)
		require.Equal(t, "two", alice.readHandle(opened.Handle))
	})
}

func TestSecondReadOpenGetsAReplacedUncommittedVersion(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, carol := f.leeds.as(1), f.leeds.as(3)
		carol.write("plan", "one")
		openAfterReplacement := func(contents string) (filesystem.OpenResult, error) {
			node := alice.stat("plan").Node
			carol.write("next", contents)
			carol.rename("next", "plan")
			return alice.fs.Open(alice.caller, node, filesystem.OpenFlags{})
		}
		_, err := openAfterReplacement("two")
		require.ErrorIs(t, err, filesystem.ErrStale)
		opened, err := openAfterReplacement("six")
		require.NoError(t, err)
		require.Equal(t, "two", alice.readHandle(opened.Handle))
	})
}

func TestRestoredDirectoryGetsANewNode(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		alice.mkdir("site")
		f.waitUntilConverged()
		removed := alice.stat("site").Node
		require.Empty(t, alice.readTree("site"))
		f.world.Sleep(10 * time.Second)
		require.Empty(t, bob.readTree("site"))
		f.perth.IsCut = true
		bob.write("site/plan", "plan")
		f.world.Sleep(regrantWait)
		require.NoError(t, alice.fs.RemoveDirectory(alice.caller, filesystem.RootNode, "site"))
		f.perth.IsCut = false
		f.waitUntilConverged()
		require.NotEqual(t, removed, alice.stat("site").Node)
		require.Equal(t, "plan", alice.read("site/plan"))
	})
}

func TestDirectoryBeneathItsFormerChildGetsANewNode(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, bob := f.leeds.as(1), f.perth.as(2)
		bob.mkdir("year")
		bob.mkdir("year/site")
		f.waitUntilConverged()
		year, site := alice.stat("year").Node, alice.stat("year/site").Node
		bob.rename("year/site", "site")
		bob.rename("year", "site/year")
		f.waitUntilConverged()
		found, err := alice.fs.Lookup(alice.caller, site, "year")
		require.NoError(t, err)
		require.NotEqual(t, year, found.Node)
	})
}
