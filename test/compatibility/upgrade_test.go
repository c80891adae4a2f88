package compatibility

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/test/harness"
)

// release is an earlier version that a deployment may run.
type release struct {
	commit          string
	executablePath  string
	canCloseOffices bool
}

var hubNames = []string{"hub0", "hub1", "hub2"}

var releases = []release{
	{commit: "fd041ae"}, {commit: "a0a6348"}, {commit: "2f11672"},
	{commit: "ca78e8e", canCloseOffices: true}, {commit: "c2f7336e", canCloseOffices: true},
	{commit: "c23f99d5", canCloseOffices: true},
}

// runWithEachRelease calls check with a cluster whose nodes all run that release.
func runWithEachRelease(t *testing.T, check func(*testing.T, *harness.Cluster, release)) {
	t.Parallel()
	for _, earlier := range releases {
		t.Run(earlier.commit, func(t *testing.T) {
			t.Parallel()
			earlier.executablePath = harness.BuildRelease(t, earlier.commit)
			check(t, startRelease(t, earlier.executablePath), earlier)
		})
	}
}

// startRelease returns a cluster of two offices whose nodes all run executablePath.
func startRelease(t *testing.T, executablePath string) *harness.Cluster {
	return startOffices(t, executablePath, 2)
}

func startOffices(t *testing.T, executablePath string, officeCount int) *harness.Cluster {
	executables := map[string]string{}
	for _, hub := range hubNames {
		executables[hub] = executablePath
	}
	for office := range officeCount {
		for _, suffix := range []string{"-a", "-b"} {
			executables[devcluster.FormatOfficeName(office)+suffix] = executablePath
		}
	}
	return harness.Start(t, harness.Options{Offices: officeCount, Executables: executables})
}

func restartNodes(c *harness.Cluster, executable string, nodes ...string) {
	for _, node := range nodes {
		c.Kill(node)
		c.SetExecutable(node, executable)
		c.StartNode(node)
	}
}

func upgradePair(c *harness.Cluster, office int) {
	status := c.Office(office)
	for _, node := range []string{status.Standby, status.Primary} {
		restartNodes(c, "", node)
		c.WaitPaired(office)
	}
	c.WaitServing(office)
}

// appendText repeats an open that is refused while a node restarts.
func appendText(t *testing.T, path, text string) {
	var file *os.File
	harness.WaitUntil(t, path+" opens", func() bool {
		file, _ = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		return file != nil
	})
	_, err := file.WriteString(text)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func requireFiles(t *testing.T, c *harness.Cluster, expected map[string]string) {
	c.WaitCommitted()
	for office := range 2 {
		entries, err := os.ReadDir(c.Path(office, "project"))
		require.NoError(t, err)
		require.Len(t, entries, len(expected))
		for name, text := range expected {
			actual, err := os.ReadFile(c.Path(office, "project", name))
			require.NoError(t, err)
			require.True(t, text == string(actual), "%s in office %d starts with %.40q", name, office, actual)
		}
	}
	var conflicts admin.ConflictsResponse
	harness.RunJSON(t, &conflicts, "conflicts", "list", c.Path(0))
	require.Empty(t, conflicts.Conflicts)
	runFsck(t, c)
}

func TestUpgradeOneMachineAtATimeKeepsUncommittedSaves(t *testing.T) {
	runWithEachRelease(t, testUpgradeOneMachineAtATimeKeepsUncommittedSaves)
}

func testUpgradeOneMachineAtATimeKeepsUncommittedSaves(t *testing.T, c *harness.Cluster, _ release) {
	require.NoError(t, os.Mkdir(c.Path(0, "project"), 0o755))
	for index, hub := range hubNames {
		appendText(t, c.Path(index%2, "project", "log.txt"), hub)
		c.WaitCommitted()
		restartNodes(c, "", hub)
	}
	appendText(t, c.Path(0, "project", "old.txt"), "renamed")
	c.WaitCommitted()

	c.Cut(0)
	appendText(t, c.Path(0, "project", "log.txt"), " cut off")
	appendText(t, c.Path(0, "project", "model.rvt"), string(generateLarge(1)))
	require.NoError(t, os.Rename(c.Path(0, "project", "old.txt"), c.Path(0, "project", "new.txt")))
	upgradePair(c, 0)
	c.Heal(0)
	appendText(t, c.Path(1, "project", "log.txt"), " old filer")
	appendText(t, c.Path(0, "project", "log.txt"), " new filer")
	upgradePair(c, 1)
	requireFiles(t, c, map[string]string{
		"log.txt": "hub0hub1hub2 cut off old filer new filer", "model.rvt": string(generateLarge(1)), "new.txt": "renamed",
	})
}

func TestHubRollsBackBeforeAnyFilerIsUpgraded(t *testing.T) {
	runWithEachRelease(t, testHubRollsBackBeforeAnyFilerIsUpgraded)
}

func testHubRollsBackBeforeAnyFilerIsUpgraded(t *testing.T, c *harness.Cluster, earlier release) {
	require.NoError(t, os.Mkdir(c.Path(0, "project"), 0o755))
	for _, executable := range []string{"", earlier.executablePath} {
		for index, hub := range hubNames {
			restartNodes(c, executable, hub)
			appendText(t, c.Path(index%2, "project", "log.txt"), hub)
			c.WaitCommitted()
			if executable == "" { // an entry that the release cannot apply would stop the nodes that still run it
				runHubCommands(t, c, hub+".txt")
			}
			if executable == "" && hub != "hub2" && !earlier.canCloseOffices {
				_, err := harness.Run(t, "office", "close", "office0", "--force", getConfigFlag(c, hub))
				require.ErrorContains(t, err, "hub2; upgrade or start them first")
			}
		}
	}
	imported := string(generateLarge(1))
	requireFiles(t, c, map[string]string{"log.txt": "hub0hub1hub2hub0hub1hub2", "hub0.txt": imported, "hub1.txt": imported, "hub2.txt": imported})
}

func getConfigFlag(c *harness.Cluster, node string) string {
	return "--config=" + filepath.Join(c.Directory, "nodes", node, "leasefs.toml")
}

func runHubCommands(t *testing.T, c *harness.Cluster, importedName string) {
	source := harness.CreateMemoryDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(source, importedName), generateLarge(1), 0o644))
	for _, arguments := range [][]string{
		{"import", source, "--into", "/project"},
		{"export", harness.CreateMemoryDirectory(t)},
		{"backup", "create", harness.CreateMemoryDirectory(t)},
		{"fsck"},
		{"token", "create", "spare", "--office", "spare"},
		{"revoke", "spare", "--office", "spare"},
	} {
		_, err := harness.Run(t, append(arguments, getConfigFlag(c, "hub0"))...)
		require.NoError(t, err)
	}
}

func TestDrainedPairRollsBackWithEmptyDataDirectories(t *testing.T) {
	runWithEachRelease(t, testDrainedPairRollsBackWithEmptyDataDirectories)
}

func testDrainedPairRollsBackWithEmptyDataDirectories(t *testing.T, c *harness.Cluster, earlier release) {
	require.NoError(t, os.Mkdir(c.Path(0, "project"), 0o755))
	restartNodes(c, "", "hub0", "hub1", "hub2")
	upgradePair(c, 0)
	appendText(t, c.Path(0, "project", "log.txt"), "new")
	appendText(t, c.Path(0, "project", "model.rvt"), string(generateLarge(1)))
	_, err := harness.Run(t, "drain", getConfigFlag(c, c.Office(0).Primary))
	require.NoError(t, err)
	filers := []string{"office0-a", "office0-b"}
	for _, node := range filers {
		c.Kill(node)
		require.NoError(t, os.Remove(filepath.Join(c.Directory, "mounts", node)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		output, err := exec.CommandContext(ctx, earlier.executablePath, "edge", getConfigFlag(c, node)).CombinedOutput()
		cancel()
		require.Error(t, err)
		require.Contains(t, string(output), "format version", "the release must refuse the newer data directory")
		c.Wipe(node)
		c.SetExecutable(node, earlier.executablePath)
	}
	for _, node := range filers {
		c.Send(devcluster.Request{Action: devcluster.ActionStart, Target: node, NoWait: true})
	}
	c.WaitPaired(0)
	c.WaitServing(0)
	appendText(t, c.Path(0, "project", "log.txt"), " old")
	requireFiles(t, c, map[string]string{"log.txt": "new old", "model.rvt": string(generateLarge(1))})
}
