package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

// commitText saves text under name in office0, as a version of its own.
func commitText(t *testing.T, c *harness.Cluster, name, text string) {
	t.Helper()
	writeFile(t, c.Path(0, name), text)
	c.WaitCommitted()
}

func commitRename(t *testing.T, c *harness.Cluster, name, newName string) {
	t.Helper()
	harness.WaitUntil(t, name+" is renamed", func() bool { return os.Rename(c.Path(0, name), c.Path(0, newName)) == nil })
	c.WaitCommitted()
}

// readHistory returns "PATH=TEXT" for each version of a file, newest first.
func readHistory(s shell, path string) (versions []string) {
	s.t.Helper()
	for _, version := range runJSON[admin.HistoryResponse](s, "history", path).Versions {
		if version.Kind == "file" {
			versions = append(versions, version.Path+"="+s.run("download", path, "--version-id", version.VersionID))
		}
	}
	return versions
}

// browseDirectory returns the state of each name.
func browseDirectory(s shell, arguments ...string) map[string]string {
	s.t.Helper()
	states := map[string]string{}
	for _, name := range runJSON[admin.BrowseResponse](s, append([]string{"browse"}, arguments...)...).Names {
		if states[name.Name] = name.Kind; name.Deletion != nil {
			states[name.Name] = "-> " + name.Deletion.RenamedTo
		}
	}
	return states
}

func TestHistoryFollowsRenamesAndMoves(t *testing.T) {
	c, s := startCluster(t, 0)
	require.NoError(t, os.Mkdir(c.Path(0, "Issued"), 0o755))
	commitText(t, c, "work/Draft.dwg", "one")
	restoreTime := time.Now().Format(time.RFC3339Nano)
	commitText(t, c, "work/Draft.dwg", "two")
	commitRename(t, c, "work/Draft.dwg", "work/Plan.dwg")
	commitText(t, c, "work/Draft.dwg", "another file")
	commitText(t, c, "work/Plan.dwg", "three")
	commitRename(t, c, "work/Plan.dwg", "Issued/Final.dwg")
	commitRename(t, c, "work", "old")

	final := c.Path(1, "Issued/Final.dwg")
	require.Equal(t, []string{"Issued/Final.dwg=three", "old/Plan.dwg=three", "old/Plan.dwg=two", "old/Draft.dwg=two", "old/Draft.dwg=one"}, readHistory(s, final))
	require.Regexp(t, `(?s)\n5 .*\n4 .*as /old/Plan.dwg\n.*\n1 .*as /old/Draft.dwg\n$`, s.run("history", final))
	require.Contains(t, s.run("history", c.Path(1, "old/plan.dwg")), "renamed to /Issued/Final.dwg")
	require.Equal(t, map[string]string{"Draft.dwg": "file", "Plan.dwg": "-> Issued/Final.dwg"}, browseDirectory(s, c.Path(1, "old")))
	first := runJSON[admin.HistoryResponse](s, "history", final, "--limit", "2")
	rest := runJSON[admin.HistoryResponse](s, "history", final, "--after", first.Next)
	require.Equal(t, runJSON[admin.HistoryResponse](s, "history", final).Versions, append(first.Versions, rest.Versions...))
	require.Len(t, runJSON[admin.HistoryResponse](s, "history", final, "--filter", "draft").Versions, 2)

	s.run("restore", final, "--version", "2")
	require.Equal(t, "two", readFile(t, final))
	s.run("restore", final, "--at", restoreTime)
	require.Equal(t, "one", readFile(t, final))
}

func TestDeletedFileIsFoundAfterItsDirectoryIsRecreated(t *testing.T) {
	c, s := startCluster(t, 0)
	writeFile(t, c.Path(0, "Job/Site/Survey.DWG"), "survey")
	commitText(t, c, "Job/Notes.txt", "old notes")
	require.NoError(t, os.RemoveAll(c.Path(0, "Job")))
	commitText(t, c, "Job/Notes.txt", "new notes")

	require.Equal(t, map[string]string{"Notes.txt": "file", "Site": "-> "}, browseDirectory(s, c.Path(1, "job")))
	require.Equal(t, map[string]string{"Site": "-> "}, browseDirectory(s, c.Path(1, "job"), "--after", "notes.txt"))
	require.Regexp(t, `deleted +Survey.DWG\n$`, s.run("browse", c.Path(1, "job/site"), "--deleted", "--filter", "dwg"))
	require.Equal(t, []string{"Job/Notes.txt=new notes", "Job/Notes.txt=old notes"}, readHistory(s, c.Path(1, "job/notes.txt")))
	require.Contains(t, s.run("history", c.Path(1, "job/notes.txt")), "--version-id ")
	require.Equal(t, []string{"Job/Site/Survey.DWG=survey"}, readHistory(s, c.Path(1, "job/site/survey.dwg")))

	outputPath := filepath.Join(t.TempDir(), "survey")
	s.run("download", c.Path(1, "job/site/survey.dwg"), "--output", outputPath)
	s.requireFailure("file exists", "download", c.Path(1, "job/notes.txt"), "--output", outputPath)
	require.Equal(t, "survey", readFile(t, outputPath))
	require.NoDirExists(t, c.Path(1, "Job/Site"))

	s.run("restore", c.Path(1, "job/site/survey.dwg"), "--version", "1")
	require.Equal(t, "Job/Site/Survey.DWG", runJSON[admin.FileStatus](s, "stat", c.Path(1, "job/site/survey.dwg")).Path)
	require.Equal(t, "survey", readFile(t, c.Path(1, "Job/Site/Survey.DWG")))
}

func TestOldVersionsObeyLaterRestrictions(t *testing.T) {
	c, root := startCluster(t, 0)
	bob := root.asUser(61002)
	for _, name := range []string{"open", "deleted", "renamed", "moved", "tree/file", "../private/published"} {
		writeFile(t, c.Path(0, "public", name), "secret")
	}
	require.NoError(t, os.Chmod(c.Path(0, "public"), 0o777))
	require.NoError(t, os.Chmod(c.Path(0, "public/tree"), 0o777))
	require.NoError(t, os.Chmod(c.Path(0, "private"), 0o700))
	c.WaitCommitted()
	restoreTime := time.Now().Format(time.RFC3339Nano)
	commitRename(t, c, "public/renamed", "public/restricted")
	for _, name := range []string{"public/deleted", "public/restricted"} {
		require.NoError(t, os.Chmod(c.Path(0, name), 0o600))
	}
	commitText(t, c, "private/published", "redacted")
	for _, name := range []string{"public/deleted", "public/open"} {
		require.NoError(t, os.Remove(c.Path(0, name)))
	}
	commitRename(t, c, "public/moved", "private/moved")
	commitRename(t, c, "public/tree", "private/tree")
	commitRename(t, c, "private/published", "public/published")

	for _, name := range []string{"deleted", "renamed", "restricted", "moved", "tree/file"} {
		path := c.Path(1, "public", name)
		versions := runJSON[admin.HistoryResponse](root, "history", path).Versions
		number := strconv.FormatUint(versions[len(versions)-1].Version, 10)
		bob.requireFailure("permission denied", "download", path, "--version", number)
		bob.requireFailure("permission denied", "restore", path, "--version", number)
		bob.requireFailure("permission denied", "restore", path, "--at", restoreTime)
		require.Equal(t, "secret", root.run("download", path, "--version", number))
	}
	require.Equal(t, []string{"public/published=redacted"}, readHistory(bob, c.Path(1, "public/published")))
	require.NotContains(t, bob.run("browse", c.Path(1, "public")), "private")
	require.Contains(t, bob.requireFailure("not restored", "restore", c.Path(1, "public"), "--at", restoreTime), "1 restored, 0 unchanged, 4 failed.")
	root.run("restore", c.Path(1, "public/deleted"), "--at", restoreTime)
	require.Equal(t, "0600", runJSON[admin.FileStatus](root, "stat", c.Path(1, "public/deleted")).Mode)
}

func TestSnapshotsOfADirectoryCoverItsSubtree(t *testing.T) {
	c, _ := startCluster(t, 0)
	const name = "drawings/deck/plan.dwg"
	for _, text := range []string{"one", "two", "three"} {
		commitText(t, c, "project/"+name, text)
		harness.WaitForNextSecond()
	}
	require.NoError(t, os.RemoveAll(c.Path(0, "project/drawings/deck")))
	c.WaitCommitted()
	snapshots, err := os.ReadDir(c.Path(1, "project/.snapshots"))
	require.NoError(t, err)
	var texts []string
	for _, snapshot := range snapshots {
		if text, err := os.ReadFile(c.Path(1, "project/.snapshots", snapshot.Name(), name)); err == nil {
			texts = append(texts, string(text))
		}
	}
	require.Equal(t, []string{"one", "two", "three"}, slices.Compact(texts))
}

func TestSavesByRenameAreOneHistory(t *testing.T) {
	c, s := startCluster(t, 0)
	commitText(t, c, "plan", "one")
	for _, text := range []string{"two", "three"} {
		commitText(t, c, "scratch", text)
		commitRename(t, c, "scratch", "plan")
	}
	require.Equal(t, []string{"plan=three", "plan=two", "plan=one"}, readHistory(s, c.Path(1, "plan")))
}
