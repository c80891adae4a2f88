// Package compatibility opens the data that earlier versions wrote.
//
// Each archive in testdata holds the disks of a hub node and a pair of filers, the bucket and its key. It holds no
// certificates, because those expire; the local cluster issues new ones. Never regenerate a committed file.
// When a format changes, add one:
//
//	go test ./test/compatibility -run TestCreateFixture -create NAME
//
// TestOpenFixtures expects a lapsed term, so a new fixture passes only after one term or under another boot ID.
package compatibility

import (
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

var (
	fixtureName = flag.String("create", "", "write testdata/NAME.tar.gz")
	options     = harness.Options{Offices: 1, Hubs: 1, Shards: 2, CacheSize: "16MiB"}
	dataPaths   = []string{"authority/bucket.key", "objects", "nodes/hub0/data", "nodes/office0-a/data", "nodes/office0-b/data"}
)

// generateLarge returns a compressible file whose manifest has index chunks.
func generateLarge(seed byte) []byte {
	data, random := make([]byte, 4<<20), rand.NewChaCha8([32]byte{seed})
	for block := range slices.Chunk(data, 4096) {
		_, _ = random.Read(block[:16])
	}
	return data
}

// generateEdited returns the large file after an edit that the fixture's filers have not committed.
func generateEdited() []byte {
	data := generateLarge(1)
	copy(data[1<<20:], "edited while cut off")
	return data
}

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func runFsck(t *testing.T, c *harness.Cluster) {
	output, err := harness.Run(t, "fsck", "--config", filepath.Join(c.Directory, "nodes", "hub0", "leasefs.toml"))
	require.NoError(t, err, output)
}

func TestCreateFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("needs -create")
	}
	path := filepath.Join("testdata", *fixtureName+".tar.gz")
	require.NoFileExists(t, path)
	c := harness.Start(t, options)
	require.NoError(t, os.MkdirAll(c.Path(0, "Brücke", "draft"), 0o755))
	require.NoError(t, os.WriteFile(c.Path(0, "Brücke", "model.rvt"), generateLarge(1), 0o644))
	require.NoError(t, os.Symlink("Brücke/model.rvt", c.Path(0, "link")))
	for _, text := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(c.Path(0, "Brücke", "draft", "Plan.dwg"), []byte(text), 0o644))
		c.WaitCommitted()
	}
	require.NoError(t, unix.Setxattr(c.Path(0, "Brücke", "draft", "Plan.dwg"), "user.state", []byte("approved"), 0))
	c.WaitCommitted()
	require.NoError(t, os.Rename(c.Path(0, "Brücke", "draft"), c.Path(0, "final")))
	runFsck(t, c)

	c.Cut(0)
	file, err := os.OpenFile(c.Path(0, "Brücke", "model.rvt"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("edited while cut off"), 1<<20)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	require.NoError(t, os.WriteFile(c.Path(0, "final", "new.txt"), []byte("uncommitted"), 0o644))
	c.Down()
	runTar(t, append([]string{"-czf", path, "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-C", c.Directory}, dataPaths...)...)
}

func TestOpenFixtures(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join("testdata", "*.tar.gz"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		// Without the hub's disk, the archive is opened instead. Without the filers' disks, every byte comes from the packs.
		for _, lost := range []string{"nothing", "hub0", "office0-*"} {
			t.Run(filepath.Base(path)+" without "+lost, func(t *testing.T) {
				t.Parallel()
				c := harness.Start(t, options)
				c.Down()
				for _, dataPath := range dataPaths {
					require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, dataPath)))
				}
				for _, filer := range []string{"office0-a", "office0-b"} { // it may have learned the ID of the temporary deployment
					require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "nodes", filer, "credentials", "deployment-id")))
				}
				runTar(t, "-xzf", path, "--no-same-owner", "--exclude=nodes/"+lost, "-C", c.Directory)
				c.Up()
				c.WaitCommitted()
				checkTree(t, c, lost)
			})
		}
	}
}

func checkTree(t *testing.T, c *harness.Cluster, lost string) {
	expected := map[string][]byte{"link": generateLarge(1), "final/Plan.dwg": []byte("second")}
	if lost != "office0-*" {
		expected["link"], expected["final/new.txt"] = generateEdited(), []byte("uncommitted")
	} else {
		require.NoFileExists(t, c.Path(0, "final", "new.txt"))
	}
	for name, data := range expected {
		actual, err := os.ReadFile(c.Path(0, name))
		require.NoError(t, err)
		require.True(t, slices.Equal(data, actual), name)
	}
	value := make([]byte, 8)
	_, err := unix.Getxattr(c.Path(0, "final", "Plan.dwg"), "user.state", value)
	require.NoError(t, err)
	require.Equal(t, "approved", string(value))
	var history admin.HistoryResponse
	harness.RunJSON(t, &history, "history", c.Path(0, "final", "Plan.dwg"))
	require.Len(t, history.Versions, 3)
	var usage admin.UsageResponse
	harness.RunJSON(t, &usage, "usage", c.Path(0, "final"))
	require.EqualValues(t, len("second")+len(expected["final/new.txt"]), usage.Total.CurrentBytes)
	if lost != "hub0" { // there the applied copy of new.txt counts too
		require.EqualValues(t, len("first"), usage.Total.HistoricalBytes)
	}
	var conflicts admin.ConflictsResponse
	harness.RunJSON(t, &conflicts, "conflicts", "list", "--all", c.Path(0))
	var expectedPaths, appliedPaths []string
	if lost == "hub0" { // a rebuilt hub cannot know that the leases of the uncommitted saves have not expired
		expectedPaths = []string{"Brücke/model.rvt", "final/new.txt"}
	}
	for _, conflict := range conflicts.Conflicts {
		require.True(t, conflict.IsApplied && !conflict.IsListed, conflict.CopyPath)
		appliedPaths = append(appliedPaths, conflict.OriginalPath)
	}
	require.ElementsMatch(t, expectedPaths, appliedPaths)
	runFsck(t, c)
}
