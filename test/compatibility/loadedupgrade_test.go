package compatibility

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/test/harness"
)

func listShapefile(stem string) []string {
	return []string{stem + ".shp", stem + ".shx", stem + ".dbf"}
}

func listGeodatabase(stem string) []string {
	return []string{stem + ".gdb/a1.gdbtable", stem + ".gdb/a1.gdbtablx", stem + ".gdb/index/a1.spx"}
}

func writeFiles(t *testing.T, c *harness.Cluster, office int, names []string, text string) {
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(c.Path(office, name)), 0o755))
		require.NoError(t, os.WriteFile(c.Path(office, name), []byte(text), 0o644))
	}
}

// readTree returns the contents of the files beneath directory, by relative path.
func readTree(t *testing.T, directory string) map[string]string {
	tree, err := tryReadTree(directory)
	require.NoError(t, err)
	return tree
}

func tryReadTree(directory string) (map[string]string, error) {
	tree := map[string]string{}
	return tree, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(directory, name))
		tree[name] = string(data)
		return err
	})
}

type conflictCopy struct {
	OriginalPath, CopyPath, SetID, Text string
	IsListed                            bool
}

// listConflicts returns the unresolved and the listed copies beneath directory.
func listConflicts(t *testing.T, c *harness.Cluster, directory string) (copies []conflictCopy) {
	var response admin.ConflictsResponse
	harness.RunJSON(t, &response, "conflicts", "list", "--all", c.Path(0, directory))
	for _, conflict := range response.Conflicts {
		if conflict.IsListed || !conflict.IsApplied && !conflict.IsResolved {
			data, err := os.ReadFile(c.Path(0, conflict.CopyPath))
			require.NoError(t, err)
			copies = append(copies, conflictCopy{conflict.OriginalPath, conflict.CopyPath, conflict.SetID, string(data), conflict.IsListed})
		}
	}
	return copies
}

func listVersions(t *testing.T, c *harness.Cluster, name string) []admin.Version {
	var history admin.HistoryResponse
	harness.RunJSON(t, &history, "history", c.Path(0, name))
	return history.Versions
}

func cutOffice(t *testing.T, c *harness.Cluster, office int) {
	c.Cut(office)
	harness.WaitUntil(t, "the office notices the cut", func() bool { return !c.Office(office).IsConnected })
}

// createArchive fills the directory "archive" with a history, a listed copy, and visible copies of a file and of a shapefile.
func createArchive(t *testing.T, c *harness.Cluster) {
	writeFiles(t, c, 0, []string{"archive/plot.pdf", "archive/deleted.txt"}, "first")
	writeFiles(t, c, 0, []string{"archive/model.rvt"}, string(generateLarge(1)))
	c.WaitCommitted()
	writeFiles(t, c, 1, []string{"archive/plot.pdf"}, "second")
	require.NoError(t, os.Remove(c.Path(0, "archive/deleted.txt")))
	c.WaitCommitted()
	cutOffice(t, c, 1)
	contested := append(listShapefile("archive/roads"), "archive/plan.dwg")
	writeFiles(t, c, 1, contested, "office1")
	writeFiles(t, c, 0, contested, "office0")
	c.WaitCommitted()
	c.Heal(1)
	c.WaitCommitted()
}

// saveInOutage cuts office off and changes its directory. It returns the expected contents of that directory.
func saveInOutage(t *testing.T, c *harness.Cluster, office int) map[string]string {
	directory := devcluster.FormatOfficeName(office)
	sets := append(listShapefile(directory+"/roads"), listGeodatabase(directory+"/site")...)
	writeFiles(t, c, office, append(sets, directory+"/old.txt", directory+"/deleted.txt"), "committed")
	c.WaitCommitted()
	cutOffice(t, c, office)
	writeFiles(t, c, office, slices.Concat(sets, listGeodatabase(directory+"/new")), "uncommitted")
	writeFiles(t, c, office, []string{directory + "/drafts/model.rvt"}, string(generateLarge(byte(office))))
	writeFiles(t, c, office, listShapefile("contested/parcels"), directory)
	require.NoError(t, os.Rename(c.Path(office, directory, "old.txt"), c.Path(office, directory, "drafts/new.txt")))
	require.NoError(t, os.Remove(c.Path(office, directory, "deleted.txt")))
	return readTree(t, c.Path(office, directory))
}

// Offices 0 and 1 keep working. Office 2 delivers its backlog with the release, and office 3 is upgraded before it can.
func TestUpgradeUnderLoadKeepsSavesCopiesAndBackups(t *testing.T) {
	t.Parallel()
	const officeCount = 4
	releasePath, repository := harness.BuildRelease(t, "c2f7336e"), harness.CreateMemoryDirectory(t)
	c := startOffices(t, releasePath, officeCount)
	createArchive(t, c)
	archive, conflicts, versions := readTree(t, c.Path(0, "archive")), listConflicts(t, c, "archive"), listVersions(t, c, "archive/plot.pdf")
	require.Len(t, conflicts, 5)
	output, err := exec.CommandContext(t.Context(), releasePath, "backup", "create", repository, getConfigFlag(c, "hub0")).Output()
	require.NoError(t, err)
	releaseBackup := strings.Fields(string(output))[0]
	require.NoError(t, os.Mkdir(c.Path(0, "contested"), 0o755))
	backlogs := map[string]map[string]string{"office2": saveInOutage(t, c, 2), "office3": saveInOutage(t, c, 3)}

	load := startEditingLoad(t, c)
	for _, hub := range hubNames {
		load.waitForSaves(t)
		restartNodes(c, "", hub)
	}
	for _, office := range []int{0, 3, 1, 2} {
		load.waitForSaves(t)
		upgradePair(c, office)
		if office == 3 {
			require.Equal(t, backlogs["office3"], readTree(t, c.Path(3, "office3")))
			c.Heal(2)
			c.Heal(3)
		}
	}
	load.waitForSaves(t)
	load.stop()
	c.WaitCommitted()

	load.requireAcknowledgedSaves(t, c)
	tree := readTree(t, c.Path(0))
	for office := 1; office < officeCount; office++ {
		require.True(t, maps.Equal(tree, readTree(t, c.Path(office))), "office%d differs from office0", office)
	}
	for directory, expected := range backlogs {
		require.Equal(t, expected, readTree(t, c.Path(0, directory)))
	}
	contested := slices.Sorted(maps.Values(readTree(t, c.Path(0, "contested"))))
	require.Equal(t, []string{"office2", "office2", "office2", "office3", "office3", "office3"}, contested)
	require.Equal(t, archive, readTree(t, c.Path(0, "archive")))
	require.Equal(t, conflicts, listConflicts(t, c, "archive"))
	require.Equal(t, versions, listVersions(t, c, "archive/plot.pdf"))

	for _, arguments := range [][]string{
		{"conflicts", "resolve", "--keep", "copy", c.Path(0, "archive/roads.shp")},
		{"restore", "--version", "1", c.Path(0, "archive/deleted.txt")},
		{"backup", "create", repository, getConfigFlag(c, "hub0")},
	} {
		_, err := harness.Run(t, arguments...)
		require.NoError(t, err)
	}
	for _, name := range listShapefile("archive/roads") {
		requireText(t, c.Path(1, name), "office1")
	}
	requireText(t, c.Path(1, "archive/deleted.txt"), "first")
	runFsck(t, c)

	c.WaitCommitted()
	replaced := readTree(t, c.Path(0, "archive"))
	restoreBackup(t, c, repository, releaseBackup)
	// An office resynchronizes with each shard separately.
	harness.WaitUntil(t, "office0 shows exactly the files of the backup", func() bool {
		_, statErr := os.Stat(c.Path(0, "load"))
		restored, err := tryReadTree(c.Path(0, "archive"))
		for name, text := range restored {
			require.True(t, err != nil || text == archive[name] || text == replaced[name], "%s has neither the backup's contents nor the replaced ones", name)
		}
		return errors.Is(statErr, fs.ErrNotExist) && err == nil && maps.Equal(archive, restored)
	})
	require.Equal(t, conflicts, listConflicts(t, c, "archive"))
	runFsck(t, c)
}

// restoreBackup erases the hub nodes' disks and the object store first.
func restoreBackup(t *testing.T, c *harness.Cluster, repository, id string) {
	for _, hub := range hubNames {
		c.Wipe(hub)
	}
	objects := filepath.Join(c.Directory, "objects")
	require.NoError(t, os.RemoveAll(objects))
	key, err := os.ReadFile(filepath.Join(c.Directory, "authority", "bucket.key"))
	require.NoError(t, err)
	_, err = harness.RunWithInput(t, key, "backup", "restore", repository, id, "--object-store", objects)
	require.NoError(t, err)
	for _, hub := range hubNames {
		c.Send(devcluster.Request{Action: devcluster.ActionStart, Target: hub, NoWait: true})
	}
}
