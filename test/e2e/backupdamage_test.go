package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func listFiles(t *testing.T, elements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(elements...))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func (f *fixture) requireRestorable(repository, id string) {
	f.t.Helper()
	restored := harness.CreateMemoryDirectory(f.t)
	output, err := f.runWithKey("backup", "restore", repository, id, "--object-store", restored)
	require.NoError(f.t, err, output)
	output, err = f.runWithKey("fsck", "--object-store", restored)
	require.NoError(f.t, err, output)
}

func TestBackupRecoversOrNamesLostPacks(t *testing.T) {
	f := startCluster(t, harness.Options{Offices: 1})
	repository := harness.CreateMemoryDirectory(t)
	removePacks := func() {
		f.WaitCommitted()
		for _, path := range listFiles(t, f.Directory, "objects/packs/*/*") {
			require.NoError(t, os.Remove(path))
		}
	}
	f.writeFile(0, "old.rvt", 40<<20) // its manifest has index chunks
	f.WaitCommitted()
	f.createBackup(repository)
	removePacks()
	output, err := harness.Run(t, "backup", "create", repository, f.getHubConfigFlag())
	require.ErrorContains(t, err, "which this backup has from earlier ones")
	f.requireRestorable(repository, strings.Fields(output)[0])

	require.NoError(t, os.WriteFile(f.Path(0, "new.dwg"), generateContent(100_000), 0o644)) // a chmod could commit as a second version
	removePacks()
	output, err = harness.Run(t, "backup", "create", repository, f.getHubConfigFlag())
	require.ErrorContains(t, err, "lacks the contents of 1 versions")
	require.Contains(t, output, "/new.dwg")
	output, err = f.runWithKey("backup", "restore", repository, strings.Fields(output)[0], "--object-store", harness.CreateMemoryDirectory(t))
	require.ErrorContains(t, err, "lacks the contents of 1 versions")
	require.Contains(t, output, "/new.dwg")
}

func TestBackupReplacesFlippedObjectsOfTheRepository(t *testing.T) {
	f := startCluster(t, harness.Options{Offices: 1})
	repository := harness.CreateMemoryDirectory(t)
	f.writeFile(0, "plan.dwg", 100_000)
	f.WaitCommitted()
	firstID := f.createBackup(repository)
	for _, pattern := range []string{"objects/packs/*/*", "objects/archive/0000/*/*"} {
		for _, path := range listFiles(t, repository, pattern) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)/2] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	f.requireRestorable(repository, f.createBackup(repository))
	f.requireRestorable(repository, firstID)
}
