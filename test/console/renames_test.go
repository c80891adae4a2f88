package console

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestRenamedDirectoryIsNotShownAsDeleted(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	for _, name := range []string{"job/renamed", "job/moved", "job/removed", "archive"} {
		require.NoError(t, os.MkdirAll(cluster.Path(0, name), 0o755))
	}
	require.NoError(t, os.WriteFile(cluster.Path(0, "job/renamed/plan.dwg"), []byte("plan"), 0o644))
	cluster.WaitCommitted()
	require.NoError(t, os.Rename(cluster.Path(0, "job/renamed"), cluster.Path(0, "job/Final")))
	require.NoError(t, os.Rename(cluster.Path(0, "job/moved"), cluster.Path(0, "archive/moved")))
	require.NoError(t, os.Remove(cluster.Path(0, "job/removed")))
	cluster.WaitCommitted()
	text := b.openPage("/files?path=job")
	require.Regexp(t, `renamed/\s+renamed to /job/Final`, text)
	require.Regexp(t, `moved/\s+renamed to /archive/moved`, text)
	require.Regexp(t, `removed/\s+deleted`, text)
	require.Contains(t, b.clickElement(`small a[href$="Final"]`), "plan.dwg")
	require.Contains(t, b.openPage("/files?path=job/renamed"), "This directory was renamed to /job/Final")
	require.NotContains(t, b.openPage("/files?path=job/removed"), "was renamed to")

	output, err := harness.Run(t, "history", cluster.Path(1, "job/renamed"))
	require.NoError(t, err, output)
	require.Contains(t, output, "renamed to /job/Final")
}

func TestConflictFollowsItsRenamedOriginal(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	makeConflict(t, cluster, "plan.dwg")
	require.NoError(t, os.Mkdir(cluster.Path(1, "archive"), 0o755))
	for _, names := range [][2]string{{"plan.dwg", "step.dwg"}, {"step.dwg", "archive/Final.dwg"}} {
		require.NoError(t, os.Rename(cluster.Path(1, names[0]), cluster.Path(1, names[1])))
		cluster.WaitCommitted()
	}
	require.NoError(t, os.WriteFile(cluster.Path(1, "step.dwg"), []byte("unrelated"), 0o644))
	cluster.WaitCommitted()
	text := b.openPage("/conflicts")
	require.Contains(t, text, "/archive/Final.dwg")
	require.NotContains(t, text, "does not exist")
	require.Equal(t, "from office1", logInWithoutBrowser(t, cluster)(evaluateScript[string](b, `document.querySelector('a[href^="/download"]').getAttribute("href")`)))

	require.Contains(t, b.clickElement(`button[value="copy"]`), "/archive/Final.dwg now has the content of the copy")
	cluster.WaitCommitted()
	requireText(t, "from office0", cluster.Path(1, "archive/Final.dwg"))
	requireText(t, "unrelated", cluster.Path(1, "step.dwg"))
	require.NoFileExists(t, cluster.Path(1, "plan.dwg"))
	require.Contains(t, b.openPage("/conflicts"), "no unresolved conflicts")
}

func TestCommandResolvesByThePresentNameOfTheOriginal(t *testing.T) {
	cluster, b := startLoggedIn(t, harness.Options{})
	for name, newName := range map[string]string{"plan.dwg": "final.dwg", "site.dwg": "site.orig", "gone.dwg": "deleted.dwg"} {
		makeConflict(t, cluster, name)
		require.NoError(t, os.Rename(cluster.Path(1, name), cluster.Path(1, newName)))
		cluster.WaitCommitted()
	}
	require.NoError(t, os.Remove(cluster.Path(1, "deleted.dwg")))
	cluster.WaitCommitted()
	require.Contains(t, b.openPage("/conflicts?filter=gone"), "does not exist")
	require.Contains(t, b.openPage("/conflicts?filter=site"), "renamed to /site.orig")

	output, err := harness.Run(t, "conflicts", "list", cluster.Path(0))
	require.NoError(t, err, output)
	require.Contains(t, output, "/final.dwg")
	require.Contains(t, output, "/site.dwg has been renamed to /site.orig")
	output, err = harness.Run(t, "conflicts", "resolve", cluster.Path(0, "final.dwg"), "--keep", "original")
	require.NoError(t, err, output)
	cluster.WaitCommitted()
	requireText(t, "from office1", cluster.Path(0, "final.dwg"))
	require.Contains(t, b.openPage("/conflicts?filter=plan"), "No further conflict matches")
}
