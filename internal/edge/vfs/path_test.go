package vfs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

func TestRetryOfARenameBeneathMovedDirectoriesIsNeverStale(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.leeds.as(1), f.perth.as(2)
		for _, path := range []string{"outer", "outer/inner", "outer/inner/site"} {
			second.mkdir(path)
		}
		f.requireTree(map[string]string{})
		outer, inner := first.stat("outer").Node, first.stat("outer/inner").Node
		// renameDuringMove makes one attempt just after a directory that the kernel has cached has been moved.
		renameDuringMove := func(parent filesystem.NodeID, name, path, newPath string) error {
			isMoved := false
			f.world.Root().Go(func() {
				second.rename(path, newPath)
				isMoved = true
			})
			for ; !isMoved; f.world.Sleep(10 * time.Millisecond) {
				_, _ = first.fs.Lookup(f.leeds.as(3).caller, parent, name)
			}
			return first.fs.Rename(first.caller, inner, "site", inner, "works", false)
		}
		require.ErrorIs(t, renameDuringMove(filesystem.RootNode, "outer", "outer", "moved"), filesystem.ErrStale)
		f.leeds.as(3).stat("moved")
		f.requireRefusal(renameDuringMove(outer, "inner", "moved/inner", "moved/other"), "perth")
	})
}

func TestRetryOfAnOpenOfAContendedLockFileIsNeverStale(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, otherUser := f.leeds.as(1), f.leeds.as(3)
		otherUser.write("lock", "one")
		node := first.stat("lock").Node
		otherUser.unlink("lock")
		_, err := first.fs.Open(first.caller, node, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		otherUser.write("lock", "two") // after the lookup of the second attempt
		_, _, err = first.fs.Create(first.caller, filesystem.RootNode, "lock", 0o644, forWriting)
		f.requireRefusal(err, "leeds")
	})
}

func TestOwnFileInAnUnsentDirectoryDoesNotHideItsMove(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		first, second := f.startOutage(), f.perth.as(2)
		first.mkdir("current")
		first.write("current/own", "own")
		node := first.stat("current/own").Node
		second.mkdir("current")
		second.rename("current", "issued")
		f.waitUntilConverged()
		f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
			if request.GetAcquire() != nil {
				return 4 * time.Second
			}
			return 0
		}
		f.leeds.IsCut = false
		f.world.Sleep(3 * time.Second)
		_, err := first.fs.Open(first.caller, node, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
	})
}

func TestFileMayBeStaleWhileAShardOnItsPathIsUnreachable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		rootShard, directory := namespace.SelectShard(namespace.RootID, 4), "d"
		for namespace.SelectShard(namespace.DeriveDirectoryID(namespace.NewKey(namespace.RootID, directory), 0), 4) == rootShard {
			directory += "d"
		}
		f.perth.as(2).mkdir(directory)
		f.perth.as(2).write(directory+"/plan", "base")
		f.waitUntilConverged()
		node := f.leeds.as(1).stat(directory + "/plan").Node
		for _, expected := range []bool{false, true} {
			label, err := f.leeds.fs.GetLabel(node)
			require.NoError(t, err)
			require.Equal(t, expected, label.MayBeStale)
			f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
				if heartbeat := request.GetHeartbeat(); heartbeat != nil {
					heartbeat.Shards = slices.DeleteFunc(heartbeat.Shards, func(shard *api.ShardHeartbeat) bool { return shard.GetShard() == rootShard })
				}
				return 0
			}
			f.world.Sleep(10 * time.Second)
		}
	})
}

func TestCatalogOfWaitCurrentSurvivesAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		pair := &laggingPair{office: f.leeds, prefix: replica.PrefixCache}
		f.leeds.restartWith(pair)
		f.requireTree(map[string]string{})
		f.perth.as(2).write("plan", "base")
		require.NoError(t, f.perth.fs.WaitCommitted(time.Minute))
		require.NoError(t, f.leeds.fs.WaitCurrent(time.Minute))
		f.leeds.IsCut = true
		pair.failOver()
		require.Equal(t, "base", f.leeds.as(1).read("plan"))
	})
}

func TestCreationWhoseSecondAttemptMeetsARemovedDirectoryFindsNoPath(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		alice.mkdir("a")
		alice.mkdir("a/b")
		f.world.Sleep(10 * time.Second)
		outer, inner := bob.stat("a").Node, bob.stat("a/b").Node
		require.NoError(t, alice.getClient().RemoveDirectory("a/b"))
		require.NoError(t, alice.getClient().RemoveDirectory("a"))
		f.waitUntilConverged()
		_, _, err := bob.fs.Create(bob.caller, inner, "new", 0o644, forWriting)
		require.ErrorIs(t, err, filesystem.ErrStale)
		_, _, err = bob.fs.Create(bob.caller, outer, "new", 0o644, forWriting)
		require.ErrorIs(t, err, filesystem.ErrNotFound)
	})
}
