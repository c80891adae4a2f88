package cli

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

const shortLeaseTerm = 6 * time.Second

// makeConflicts gives each name the text "original" and a conflict copy with the text "copy". It returns the copies' paths by name.
func makeConflicts(s shell, c *harness.Cluster, names ...string) map[string]string {
	var files []*os.File
	for _, name := range names {
		files = append(files, createOpenFile(s.t, c.Path(0, name), "base"))
	}
	c.WaitCommitted()
	c.Cut(0)
	for index, name := range names {
		editFile(s.t, c.Path(1, name), "original")
		saveText(s.t, files[index], "copy")
	}
	for _, file := range files {
		require.NoError(s.t, file.Close())
	}
	c.WaitCommitted()
	c.Heal(0)
	c.WaitCommitted()
	copyPaths := map[string]string{}
	for _, conflict := range listConflicts(s, c.Path(1)) {
		copyPaths[conflict.OriginalPath] = conflict.CopyPath
	}
	require.Len(s.t, copyPaths, len(names))
	return copyPaths
}

func listConflicts(s shell, arguments ...string) []admin.Conflict {
	s.t.Helper()
	return runJSON[admin.ConflictsResponse](s, append([]string{"conflicts", "list"}, arguments...)...).Conflicts
}

func TestResolutionIsAllOrNothing(t *testing.T) {
	c, s := startCluster(t, shortLeaseTerm)
	races := map[string][2]string{
		"race1": {admin.KeepCopy, admin.KeepOriginal}, "race2": {admin.KeepBoth, admin.KeepCopy},
		"race3": {admin.KeepOriginal, admin.KeepBoth}, "race4": {admin.KeepOriginal, admin.KeepCopy},
	}
	copyPaths := makeConflicts(s, c, "busy", "race1", "race2", "race3", "race4")

	openCopy := openForWriting(t, c.Path(0, copyPaths["busy"]))
	s.requireFailure("nothing was done", "conflicts", "resolve", c.Path(1, "busy"), "--keep", "copy")
	require.NoError(t, openCopy.Close())
	c.WaitCommitted()
	require.Equal(t, "original", readFile(t, c.Path(1, "busy")))
	require.Equal(t, "copy", readFile(t, c.Path(1, copyPaths["busy"])))

	openForWriting(t, c.Path(0, "busy"))
	waitForLock(s, c.Path(1, "busy"), func(lock admin.Lock) bool { return lock.IsInUse })
	s.requireFailure("nothing was done", "conflicts", "resolve", c.Path(1, "busy"), "--keep", "copy")
	s.run("conflicts", "resolve", c.Path(1, "busy"), "--keep", "original")

	for name, sides := range races {
		var administrators sync.WaitGroup
		var errs [2]error
		for index, keep := range sides {
			office := index
			if name == "race4" {
				office = 0
			}
			administrators.Go(func() { _, _, errs[index] = s.tryRun("conflicts", "resolve", c.Path(office, name), "--keep", keep) })
		}
		administrators.Wait()
		require.NotEqual(t, errs[0] == nil, errs[1] == nil, "%s: %v", name, errs)
		kept := sides[0]
		if errs[0] != nil {
			kept = sides[1]
		}
		c.WaitCommitted()
		require.Equal(t, kept == admin.KeepCopy, readFile(t, c.Path(1, name)) == "copy", name)
		_, err := os.Stat(c.Path(1, copyPaths[name]))
		require.Equal(t, kept == admin.KeepBoth, err == nil, name)
	}
	require.Empty(t, listConflicts(s, c.Path(0)))
}

func TestResolutionIsRefusedAfterAChange(t *testing.T) {
	c, s := startCluster(t, shortLeaseTerm)
	copyPaths := makeConflicts(s, c, "edited", "merged", "deleted")
	revision := listConflicts(s, c.Path(1, "edited"))[0].Revision
	require.Contains(t, s.run("conflicts", "list", c.Path(1)), "lease-lost: The save reached the hub after its office had lost the lock.\n")
	first := runJSON[admin.ConflictsResponse](s, "conflicts", "list", c.Path(1), "--limit", "2")
	require.Equal(t, listConflicts(s, c.Path(1)), append(first.Conflicts, listConflicts(s, c.Path(1), "--after", first.Next)...))
	require.Len(t, listConflicts(s, c.Path(1), "--filter", "MERGED"), 1)

	editFile(t, c.Path(0, "edited"), "newer")
	editFile(t, c.Path(0, copyPaths["merged"]), "newer")
	c.WaitCommitted()
	for _, keep := range []string{admin.KeepCopy, admin.KeepOriginal, admin.KeepBoth} {
		s.requireFailure("changed since it was shown", "conflicts", "resolve", c.Path(1, copyPaths["edited"]), "--keep", keep)
		s.requireFailure("changed since it was shown", "conflicts", "resolve", c.Path(1, copyPaths["merged"]), "--keep", keep)
	}
	listConflicts(s, c.Path(1))
	s.requireFailure("changed since it was shown", "conflicts", "resolve", c.Path(1, copyPaths["edited"]), "--keep", "copy", "--revision", revision)
	require.Equal(t, "newer", readFile(t, c.Path(1, "edited")))
	s.run("conflicts", "resolve", c.Path(1, copyPaths["merged"]), "--keep", "copy")
	require.Equal(t, "newer", readFile(t, c.Path(1, "merged")))

	// The deletion is not committed yet when the other office resolves.
	require.NoError(t, os.Remove(c.Path(0, "deleted")))
	s.requireFailure("nothing was done", "conflicts", "resolve", c.Path(1, copyPaths["deleted"]), "--keep", "original")
	c.WaitCommitted()
	listConflicts(s, c.Path(1))
	s.requireFailure("the copy is the only file", "conflicts", "resolve", c.Path(1, "deleted"), "--keep", "original")
	s.run("conflicts", "resolve", c.Path(1, "deleted"), "--keep", "copy")
	require.Equal(t, "copy", readFile(t, c.Path(1, "deleted")))
}
