package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
)

// openAsCoauthor returns a write handle that has saved the first byte of "base" again.
func (u user) openAsCoauthor(name string) filesystem.HandleID {
	handle := u.openWithFlags(name, forWriting)
	u.writeHandle(handle, "b")
	require.NoError(u.testCluster, u.fs.Fsync(handle))
	return handle
}

func TestFsyncSavesTheWritesOfAnotherUserOfASharedFile(t *testing.T) {
	t.Parallel()
	openIdle := func(u user, name string) filesystem.HandleID { return u.openWithFlags(name, forWriting) }
	openReader := func(u user, name string) filesystem.HandleID { return u.openWithFlags(name, filesystem.OpenFlags{}) }
	for name, test := range map[string]struct {
		fileName    string
		authorFlags filesystem.OpenFlags
		openSyncer  func(user, string) filesystem.HandleID
		expected    string
	}{
		"coauthor":           {"table.dat", forWriting, user.openAsCoauthor, "nese"},
		"idle write handle":  {"table.dat", forWriting, openIdle, "base"},
		"rewritten document": {"table.dat", forOverwriting, user.openAsCoauthor, "base"},
		"journal":            {"table.dat-wal", forOverwriting, openIdle, "ne"},
		"journal's reader":   {"table.dat-wal", forOverwriting, openReader, "ne"},
	} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				author.write(test.fileName, "base")
				syncer := test.openSyncer(f.leeds.as(3), test.fileName)
				f.waitUntilConverged()
				author.writeHandle(author.openWithFlags(test.fileName, test.authorFlags), "ne")
				require.NoError(t, f.leeds.fs.Fsync(syncer))
				f.leeds.restart()
				f.waitUntilConverged()
				require.Equal(t, test.expected, f.perth.as(2).read(test.fileName))
			})
		})
	}
}

func TestOpenersCloseAfterAChildsSurvivesAFailoverBeforeItsRelease(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 2 * time.Second} {
		runFailedSave(t, func(f *testCluster, author user) {
			handle := author.openWithFlags("plan.dwg", forOverwriting)
			author.writeHandle(handle, "next")
			require.NoError(t, author.fs.FlushInherited(handle, func() bool { return false }))
			f.world.Sleep(pause)
			require.NoError(t, author.fs.Flush(handle))
			require.NoError(t, author.fs.FinishClose(handle, func() bool { return true }))
			f.world.Sleep(2 * time.Second)
			f.leeds.restart()
			f.requireTree(map[string]string{"plan.dwg": "next"})
		})
	}
}

func TestInterruptedSaveThatAnotherUserHasPublishedKeepsThePreviousVersion(t *testing.T) {
	t.Parallel()
	publications := map[string]func(user, filesystem.HandleID){
		"fsync": func(u user, handle filesystem.HandleID) {
			require.NoError(u.testCluster, u.fs.Fsync(handle))
			u.close(handle)
		},
		"write and close": func(u user, handle filesystem.HandleID) {
			u.writeHandle(handle, "n")
			u.close(handle)
		},
	}
	for endName, test := range map[string]struct {
		end      func(user, filesystem.HandleID)
		expected []string
	}{
		"disconnect": {saveInterruptions["disconnect"], []string{"nese", "base"}},
		"failover":   {func(user, filesystem.HandleID) {}, []string{"nese", "base"}},
		"close":      {user.close, []string{"nese"}},
		"fsync":      {func(u user, handle filesystem.HandleID) { require.NoError(u.testCluster, u.fs.Fsync(handle)) }, []string{"nese"}},
	} {
		for name, publish := range publications {
			t.Run(name+"/"+endName, func(t *testing.T) {
				runFailedSave(t, func(f *testCluster, author user) {
					author.caller.IsRemote = true
					shared := f.leeds.as(3).openAsCoauthor("plan.dwg")
					handle, _ := author.edit("plan.dwg")
					author.writeHandle(handle, "ne")
					publish(f.leeds.as(3), shared)
					test.end(author, handle)
					f.leeds.restart()
					f.waitUntilConverged()
					require.ElementsMatch(t, test.expected, f.perth.as(2).readRootFiles())
				})
			})
		}
	}
}
