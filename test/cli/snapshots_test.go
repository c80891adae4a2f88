package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func TestSnapshotOutlastsRetention(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Flags: []string{"--history-retention=1s", "--history-min-versions=0", "--collection-interval=1s"}})
	s := shell{t: t, workingDirectory: "/"}
	require.NoError(t, os.MkdirAll(c.Path(0, "Job", "models"), 0o755))
	for _, name := range []string{"Job/plan.txt", "Job/models/deck.txt", "outside.txt"} {
		writeFile(t, c.Path(0, name), "issued")
	}
	created := runJSON[admin.SnapshotChange](s, "snapshot", "create", c.Path(0, "job"), "Tender A") // it waits for the commits
	require.Equal(t, "Job", created.Path)
	writeFile(t, c.Path(0, "outside.txt"), "later")
	for _, text := range []string{"later", "latest"} {
		writeFile(t, c.Path(0, "Job/plan.txt"), text)
		c.WaitCommitted()
	}
	require.NoError(t, os.Rename(c.Path(0, "Job/models"), c.Path(0, "moved")))
	require.NoError(t, os.RemoveAll(c.Path(0, "moved")))
	c.WaitCommitted()
	waitForHistoricalBytes := func(expected int) {
		harness.WaitUntil(t, "retention has removed the other versions", func() bool {
			return runJSON[admin.UsageResponse](s, "usage", c.Path(0)).Total.HistoricalBytes <= uint64(expected)
		})
	}
	waitForHistoricalBytes(2 * len("issued"))

	snapshotName := created.Time.UTC().Format("@GMT-2006.01.02-15.04.05")
	for _, directory := range []string{"", "Job"} {
		entries, err := os.ReadDir(c.Path(1, directory, ".snapshots"))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == snapshotName }), "%v", entries)
	}
	for _, name := range []string{"plan.txt", "models/deck.txt"} {
		require.Equal(t, "issued", readFile(t, c.Path(1, "Job", ".snapshots", snapshotName, name)))
	}
	s.run("restore", c.Path(0, "Job"), "--at", created.Time.Format(time.RFC3339))
	require.Equal(t, "issued", readFile(t, c.Path(0, "Job/models/deck.txt")))
	require.Equal(t, "issued", readFile(t, c.Path(0, "Job/plan.txt")))

	require.Contains(t, s.run("snapshot", "list", c.Path(1, "job/models")), "Tender A  /Job")
	require.Contains(t, s.run("snapshot", "delete", c.Path(1, "job"), "tender a"), "Deleted")
	require.Equal(t, "No snapshots.\n", s.run("snapshot", "list", c.Path(0)))
	waitForHistoricalBytes(len("latest")) // the listed copy that the restore has made
}

func TestSnapshotErrorsNameTheCause(t *testing.T) {
	c, s := startWithJob(t)
	s.workingDirectory = c.Path(0)
	writeFile(t, c.Path(0, "job/file"), "text")
	s.run("snapshot", "create", "job", "hold")
	s.requireFailure(`"/job" already has the snapshot "hold"`, "snapshot", "create", "JOB", "Hold")
	s.requireFailure(`"/missing"`, "snapshot", "create", "missing", "hold")
	s.requireFailure(`"/job/file": not a directory`, "snapshot", "create", "job/file", "hold")
	for _, name := range []string{"", " hold", "a\nb", strings.Repeat("n", 101)} {
		s.requireFailure(fmt.Sprintf("snapshot name %q is invalid", name), "snapshot", "create", "job", name)
	}
	s.requireFailure(`"/" has no snapshot named "hold"`, "snapshot", "delete", ".", "hold")
	for _, arguments := range [][]string{{"create", c.Path(0, "job"), "own"}, {"delete", c.Path(0, "job"), "hold"}, {"list", c.Path(0)}} {
		s.asUser(aliceUID).requireFailure("needs root", append([]string{"snapshot"}, arguments...)...)
	}
	require.Len(t, runJSON[admin.SnapshotsResponse](s, "snapshot", "list").Snapshots, 1)
	require.Empty(t, runJSON[admin.SnapshotsResponse](s, "snapshot", "list", "other").Snapshots)
}
