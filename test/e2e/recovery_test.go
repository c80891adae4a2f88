package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/internal/admin/fsck"
	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/test/harness"
)

func (f *fixture) getHubConfigFlag() string {
	return "--config=" + filepath.Join(filepath.Dir(f.Node("hub0").DataDirectory), "leasefs.toml")
}

// checkBucket also waits until the archive is current.
func (f *fixture) checkBucket() (report fsck.Report) {
	f.t.Helper()
	output, err := harness.Run(f.t, "fsck", "--json", f.getHubConfigFlag())
	require.NoError(f.t, json.Unmarshal([]byte(output), &report), "%v", err)
	require.Equal(f.t, len(report.Problems) > 0, err != nil, "%v", err)
	return report
}

// freezeArchive makes the archive's writes fail while packs are still stored. The result empties every hub
// node's disk, and leaves the archive as it was.
func (f *fixture) freezeArchive() (destroyHub func()) {
	f.t.Helper()
	require.Empty(f.t, f.checkBucket().Problems)
	path, frozenPath := filepath.Join(f.Directory, "objects", "archive"), filepath.Join(f.Directory, "frozen")
	for _, name := range hubNames {
		f.Pause(name)
	}
	require.NoError(f.t, os.Rename(path, frozenPath))
	require.NoError(f.t, os.WriteFile(path, nil, 0o600))
	for _, name := range hubNames {
		f.Send(devcluster.Request{Action: devcluster.ActionResume, Target: name, NoWait: true})
	}
	return func() {
		for _, name := range hubNames {
			f.Wipe(name)
		}
		require.NoError(f.t, os.Remove(path))
		require.NoError(f.t, os.Rename(frozenPath, path))
	}
}

func hashTree(t *testing.T, root string) map[string]string {
	hashes := map[string]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		hashes[strings.TrimPrefix(path, root)] = fmt.Sprintf("%x", sha256.Sum256(data))
		return err
	}))
	return hashes
}

func (f *fixture) hashExport(sharePath string) map[string]string {
	f.t.Helper()
	directory := harness.CreateMemoryDirectory(f.t)
	_, err := harness.Run(f.t, "export", "--from", sharePath, directory, f.getHubConfigFlag())
	require.NoError(f.t, err)
	return hashTree(f.t, directory)
}

func (f *fixture) getFence(office int, name string) uint64 {
	f.t.Helper()
	var history admin.HistoryResponse
	harness.RunJSON(f.t, &history, "history", f.Path(office, name))
	return history.Versions[0].Fence
}

func TestDestroyedHubIsRestoredWithEveryCommitAndTheSavesOfAStoreOutage(t *testing.T) {
	f := startCluster(t, harness.Options{})
	for _, directory := range []string{"tree", "tree/a", "tree/a/moved", "tree/b", "tree/removed"} {
		f.makeDirectory(0, directory)
	}
	for index := range 20 {
		f.writeFile(0, fmt.Sprintf("tree/%s/%d.dwg", []string{"a", "a/moved", "b"}[index%3], index), 1000*index)
	}
	f.writeFile(0, "tree/large.rvt", 6<<20)
	plan := f.createDocument("tree/plan.dwg")
	require.NoError(t, os.Rename(f.Path(0, "tree/a/moved"), f.Path(0, "tree/b/moved")))
	require.NoError(t, os.Remove(f.Path(0, "tree/removed")))
	f.WaitCommitted()

	for _, office := range []int{1, 0, 1, 0} {
		plan = f.edit(office, "tree/plan.dwg", alice, plan)
	}
	f.makeDirectory(1, "tree/new")
	f.writeFile(1, "tree/new/lost.dwg", 100_000)
	require.NoError(t, os.Remove(f.Path(1, "tree/a/0.dwg")))
	require.NoError(t, os.Rename(f.Path(1, "tree/a/3.dwg"), f.Path(1, "tree/a/renamed.dwg")))
	f.WaitCommitted()
	lostFence, expected := f.getFence(0, "tree/plan.dwg"), f.hashExport("/tree")
	destroyHub := f.freezeArchive()
	expected["/new/lost.dwg"] = fmt.Sprintf("%x", sha256.Sum256(f.writeFile(1, "tree/new/lost.dwg", 70_000)))
	destroyHub()
	expected["/large.rvt"] = fmt.Sprintf("%x", sha256.Sum256(f.writeFile(0, "tree/large.rvt", 50_000)))

	f.startNodes(hubNames...)
	f.WaitCommitted()
	harness.WaitUntil(t, "the hub has the whole tree", func() bool { return maps.Equal(expected, f.hashExport("/tree")) })
	for office := range 2 {
		harness.WaitUntil(t, "the office has the whole tree", func() bool { return maps.Equal(expected, hashTree(t, f.Path(office, "tree"))) })
	}
	f.requireConverged("tree/plan.dwg", f.edit(1, "tree/plan.dwg", bob, plan))
	require.Greater(t, f.getFence(1, "tree/plan.dwg"), lostFence)
	require.Empty(t, f.checkBucket().Problems)

	// A pair fails over under an epoch that the lost hub never assigned, and a second restore works like the first.
	f.Kill(f.Office(0).Primary)
	f.waitForMode(0, "write-through")
	f.WaitServing(0)
	require.Greater(t, f.getEdgeStatus(0).Epoch, uint64(1<<32))
	last := f.writeFile(0, "tree/last.dwg", 1000)
	f.WaitCommitted()
	f.freezeArchive()()
	f.startNodes(hubNames...)
	harness.WaitUntil(t, "the hub has the commit", func() bool { return f.hashExport("/tree")["/last.dwg"] != "" })
	f.waitForContent(1, "tree/last.dwg", last)
	f.requireNoConflict()
}

func TestRestoredHubGrantsNothingWhileAnOfficeMayHoldALostLease(t *testing.T) {
	f := startCluster(t, harness.Options{LeaseTerm: 2 * shortTerm})
	original := f.createDocument("plan.dwg")
	archived := f.edit(1, "plan.dwg", bob, original)
	f.WaitCommitted()
	destroyHub := f.freezeArchive()
	document := f.open(0, "plan.dwg", editor.InPlace, alice)
	f.save(document)
	f.Cut(0)
	destroyHub()
	uncommitted := f.save(document)

	restoreTime := time.Now()
	f.startNodes(hubNames...)
	// The archive says that office1 holds the lease.
	other := f.open(1, "plan.dwg", editor.InPlace, bob)
	require.Greater(t, time.Since(restoreTime).Seconds(), f.Status().RegrantWaitSeconds)
	f.requireContent(1, "plan.dwg", archived)
	head := f.save(other)
	require.NoError(t, other.Close())
	require.NoError(t, document.Close())
	f.WaitCommitted()

	f.Heal(0)
	f.WaitCommitted()
	f.requireContent(1, "plan.dwg", head)
	harness.WaitUntil(t, "the conflict copy appears", func() bool { return len(f.listCopies(1, ".")) == 1 })
	copyName := f.listCopies(1, ".")[0]
	f.waitForContent(1, copyName, uncommitted)
}

func TestFsckNamesTheDamagedVersions(t *testing.T) {
	f := startCluster(t, harness.Options{})
	packDirectory := filepath.Join(f.Directory, "objects", "packs")
	f.makeDirectory(0, "bridge")
	saveInNewPacks := func(name string) (paths []string) {
		before, _ := filepath.Glob(filepath.Join(packDirectory, "*", "*"))
		require.NoError(t, saveFile(f.Path(0, name), generateContent(100_000)))
		f.WaitCommitted()
		after, _ := filepath.Glob(filepath.Join(packDirectory, "*", "*"))
		return slices.DeleteFunc(after, func(path string) bool { return slices.Contains(before, path) })
	}
	oldPacks := saveInNewPacks("bridge/plan.dwg")
	saveInNewPacks("bridge/plan.dwg")
	deckPacks := saveInNewPacks("bridge/deck.dwg")
	report := f.checkBucket()
	require.Empty(t, report.Problems)
	require.Equal(t, 2, report.FileCount)
	require.EqualValues(t, 300_000, report.ChunkBytes)

	require.NoError(t, os.Remove(oldPacks[0]))
	require.NoError(t, os.Truncate(deckPacks[0], 90_000))
	problems := f.checkBucket().Problems
	require.Len(t, problems, 2)
	for index, path := range []string{"/bridge/deck.dwg", "/bridge/plan.dwg"} {
		require.Equal(t, path, problems[index].Path)
		require.Equal(t, index == 0, problems[index].IsHead)
		require.Contains(t, problems[index].Reason, filepath.Base([]string{deckPacks[0], oldPacks[0]}[index]))
	}

	// A damaged object of the archive is replaced once it is deleted.
	parts, _ := filepath.Glob(filepath.Join(f.Directory, "objects", "archive", "0004", "*", "part-*"))
	require.NoError(t, os.Truncate(parts[0], 5))
	require.Contains(t, f.checkBucket().Problems[0].Reason, filepath.Base(parts[0]))
	require.NoError(t, os.Remove(parts[0]))
	f.Down()
	f.Up()
	harness.WaitUntil(t, "the archive is repaired", func() bool { return len(f.checkBucket().Problems) == 2 })
}

func TestHubIsRestoredFromS3(t *testing.T) {
	location, _ := harness.StartMinIO(t)
	f := startCluster(t, harness.Options{ObjectStore: location})
	original := f.createDocument("bridge/plan.dwg")
	for _, name := range hubNames {
		f.Wipe(name)
	}
	f.startNodes(hubNames...)
	f.requireConverged("bridge/plan.dwg", f.edit(1, "bridge/plan.dwg", bob, original))
	require.Empty(t, f.checkBucket().Problems)
}
