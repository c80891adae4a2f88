package compatibility

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

func requireText(t *testing.T, path, expected string) {
	t.Helper()
	harness.WaitUntil(t, path+" has "+expected, func() bool {
		actual, _ := os.ReadFile(path)
		return string(actual) == expected
	})
}

// Format 5 stored a name with MICRO SIGN under the key of GREEK SMALL LETTER MU.
func TestUpgradeMigratesTheKeysOfFormat5(t *testing.T) {
	t.Parallel()
	const micro, mu = "5\u00b5m", "5\u03bcm"
	c := startRelease(t, harness.BuildRelease(t, "c2f7336e"))
	require.NoError(t, os.Mkdir(c.Path(0, micro), 0o755))
	for _, name := range []string{micro + ".txt", micro + " deleted.txt", micro + " outage.txt", mu + " greek.txt", micro + "/ſet.txt"} {
		for _, text := range []string{"first", " second"} {
			appendText(t, c.Path(0, name), text)
			c.WaitCommitted()
		}
	}
	require.NoError(t, os.Remove(c.Path(0, micro+" deleted.txt")))
	requireText(t, c.Path(1, micro+" outage.txt"), "first second")
	appendText(t, c.Path(1, micro+" outage.txt"), " third")
	require.NoError(t, os.WriteFile(c.Path(0, micro+" listed.txt"), []byte("unseen"), 0o644))
	c.WaitCommitted()
	require.NoError(t, os.WriteFile(c.Path(1, micro+" listed.txt"), []byte("plotted"), 0o644))
	c.WaitCommitted()

	c.Cut(1)
	appendText(t, c.Path(1, micro+" outage.txt"), " cut off")
	appendText(t, c.Path(1, micro+" new.txt"), "created")
	restartNodes(c, "", "hub0", "hub1", "hub2")
	upgradePair(c, 0)
	requireText(t, c.Path(0, micro+".txt"), "first second")
	_, err := os.OpenFile(c.Path(0, micro+" outage.txt"), os.O_WRONLY, 0)
	require.Error(t, err, "the unreachable office must keep its lease")
	c.Heal(1)
	c.WaitCommitted()
	upgradePair(c, 1)

	require.NoError(t, os.Mkdir(c.Path(1, mu), 0o755))
	appendText(t, c.Path(1, mu+".txt"), "other")
	appendText(t, c.Path(1, micro+".txt"), " upgraded")
	_, err = harness.Run(t, "restore", c.Path(0, micro+" deleted.txt"), "--version", "2")
	require.NoError(t, err)
	c.WaitCommitted()
	for office := range 2 {
		for name, text := range map[string]string{
			micro + ".txt": "first second upgraded", mu + ".txt": "other", micro + " deleted.txt": "first second", mu + " greek.txt": "first second",
			micro + "/ſet.txt": "first second", micro + " new.txt": "created", micro + " listed.txt": "plotted",
		} {
			requireText(t, c.Path(office, name), text)
		}
		entries, err := os.ReadDir(c.Path(office, mu))
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	var history admin.HistoryResponse
	harness.RunJSON(t, &history, "history", c.Path(0, micro+".txt"))
	require.Len(t, history.Versions, 3)
	var conflicts admin.ConflictsResponse
	harness.RunJSON(t, &conflicts, "conflicts", "list", "--all", c.Path(0))
	copies := map[string]string{}
	for _, conflict := range conflicts.Conflicts {
		text, err := os.ReadFile(filepath.Join(c.Path(0), conflict.CopyPath))
		require.NoError(t, err)
		copies[conflict.OriginalPath] = string(text)
	}
	require.Equal(t, map[string]string{micro + " listed.txt": "unseen", micro + " outage.txt": "first second third cut off"}, copies)
	runFsck(t, c)
}
