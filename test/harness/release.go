package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// BuildRelease returns the path of the leasefs program of an earlier commit. It skips the test in a checkout
// whose history lacks that commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	path := getToolPath(filepath.Join(commit, "leasefs"))
	// Concurrent builds would each compile the same packages.
	require.NoError(t, os.MkdirAll(getToolPath(""), 0o755))
	lock := flock.New(getToolPath(commit + ".lock"))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	if _, err := os.Stat(path); err == nil {
		return path
	}
	sourceDirectory := t.TempDir()
	if output, err := exec.Command("git", "-C", FindModuleRoot(), "archive", "--output", filepath.Join(sourceDirectory, "source.tar"), commit).CombinedOutput(); err != nil {
		t.Skipf("cannot read commit %s: %v: %s", commit, err, output)
	}
	for _, command := range []*exec.Cmd{exec.Command("tar", "-xf", "source.tar"), exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/leasefs")} {
		command.Dir = sourceDirectory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return path
}

// SetExecutable selects the program that a node runs from its next start. An empty path selects the cluster's own.
func (c *Cluster) SetExecutable(node, path string) {
	c.t.Helper()
	linkPath := filepath.Join(c.Directory, "nodes", node, "leasefs")
	require.NoError(c.t, os.MkdirAll(filepath.Dir(linkPath), 0o755))
	require.NoError(c.t, os.RemoveAll(linkPath))
	if path != "" {
		require.NoError(c.t, os.Symlink(path, linkPath))
	}
}
