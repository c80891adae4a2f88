package vfs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/testing/edgetest"
)

// getStoredEntry bypasses the file system, which would wait.
func (o *office) getStoredEntry(path string) (entry *api.Entry) {
	stored, directoryID := catalog.New(o, o.countShards()), namespace.RootID
	for name := range strings.SplitSeq(path, "/") {
		entry = stored.Get(namespace.NewKey(directoryID, name))
		directoryID = entry.GetInode().GetFileId()
	}
	return entry
}

func (o *office) countShards() uint32 {
	return uint32(len(edgetest.Find[hubsession.Sessions](o.Office).Shards()))
}

func TestReaderGetsNoPartOfALargeSave(t *testing.T) {
	t.Parallel()
	const tableCount = namespace.MaxDocumentMutations + 10
	runWithFiles(t, []string{"Site.gdb/t0", "plan.dwg"}, func(f *testCluster, alice, bob user) {
		directory, member := bob.stat("Site.gdb"), bob.stat("Site.gdb/t0")
		reader, err := bob.tryOpen("Site.gdb/t0", filesystem.OpenFlags{})
		require.NoError(t, err)
		requireRefusals := func(expected error) {
			_, err := bob.lookup("Site.gdb/t1")
			require.ErrorIs(t, err, expected)
			_, err = bob.fs.ReadDirectory(bob.caller, directory.Node)
			require.ErrorIs(t, err, expected)
			_, err = bob.fs.Open(bob.caller, member.Node, filesystem.OpenFlags{})
			require.ErrorIs(t, err, expected)
			require.Equal(t, "old", bob.read("plan.dwg"))
		}
		isStalled := true
		hasFirstPart := func() bool { return f.perth.getStoredEntry("Site.gdb/t1").GetInode() != nil }
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			for (request.GetFollow() != nil || request.GetWatch() != nil) && isStalled && hasFirstPart() {
				f.world.Sleep(time.Second)
			}
			return 0
		}
		for index := range tableCount {
			alice.write(fmt.Sprint("Site.gdb/t", index), "new")
		}
		f.world.Sleep(time.Minute)
		require.True(t, hasFirstPart())
		require.Nil(t, f.perth.getStoredEntry(fmt.Sprint("Site.gdb/t", tableCount-1)).GetInode())
		requireRefusals(filesystem.ErrPending)
		require.Equal(t, "old", bob.readHandle(reader))

		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		requireRefusals(filesystem.ErrUnavailable)

		f.perth.IsCut = false
		f.world.Sleep(10 * time.Second)
		isStalled = false
		require.Len(t, bob.listFiles("Site.gdb/", directory.Node), tableCount)
	})
}

func TestReaderGetsNoDirectoryOfASaveBeforeTheOthers(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"Site.gdb/t"}, func(f *testCluster, alice, bob user) {
		selectShard := func(path string) uint32 {
			f.waitUntilConverged()
			return namespace.SelectShard(f.leeds.getStoredEntry(path).GetInode().GetFileId(), f.leeds.countShards())
		}
		other := "Site.gdb"
		for index := 0; selectShard(other) == selectShard("Site.gdb"); index++ {
			other = fmt.Sprint("Site.gdb/d", index)
			alice.mkdir(other)
		}
		paths, laggingShard := []string{"Site.gdb/t", other + "/t"}, selectShard(other)
		alice.rewrite("old", paths[1])
		f.waitUntilConverged()
		previous, unchanged := f.perth.getStoredEntry(paths[0]).GetVersionId(), f.perth.getStoredEntry(paths[1]).GetVersionId()

		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.saveAndClose("new", alice.openAll(paths...)...)
		f.waitForSetSaves()
		f.world.Sleep(10 * time.Second)
		f.perth.DelayResponse = func(request *api.HubRequest) time.Duration {
			if watch := request.GetWatch(); watch != nil && watch.GetShard() == laggingShard {
				return 30 * time.Second
			}
			return 0
		}
		f.perth.IsCut = false
		f.world.Sleep(10 * time.Second)
		require.NotEqual(t, previous, f.perth.getStoredEntry("Site.gdb/t").GetVersionId())

		f.perth.IsCut = true
		f.perth.restart()
		f.world.Sleep(10 * time.Second)
		require.Equal(t, unchanged, f.perth.getStoredEntry(paths[1]).GetVersionId())
		_, err := bob.lookup(paths[0])
		require.ErrorIs(t, err, filesystem.ErrUnavailable)

		f.perth.DelayResponse, f.perth.IsCut = nil, false
		f.world.Sleep(10 * time.Second)
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		require.Equal(t, []string{"new", "new"}, []string{bob.read(paths[0]), bob.read(paths[1])})
	})
}
