package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
	"leasefs/test/harness"
)

func (f *fixture) createBackup(repository string) (id string) {
	f.t.Helper()
	output, err := harness.Run(f.t, "backup", "create", repository, f.getHubConfigFlag())
	require.NoError(f.t, err)
	return strings.Fields(output)[0]
}

func (f *fixture) runWithKey(arguments ...string) (string, error) {
	f.t.Helper()
	hubConfig, err := config.LoadHub(strings.TrimPrefix(f.getHubConfigFlag(), "--config="))
	require.NoError(f.t, err)
	key, err := os.ReadFile(bucket.GetKeyPath(hubConfig.CredentialsDirectory))
	require.NoError(f.t, err)
	return harness.RunWithInput(f.t, key, arguments...)
}

// restoreBackup erases the hub nodes' disks and the object store first.
func (f *fixture) restoreBackup(repository, id string) {
	f.t.Helper()
	for _, name := range hubNames {
		f.Wipe(name)
	}
	objects := filepath.Join(f.Directory, "objects")
	require.NoError(f.t, os.RemoveAll(objects))
	_, err := f.runWithKey("backup", "restore", repository, id, "--object-store", objects)
	require.NoError(f.t, err)
	f.startNodes(hubNames...)
}

func TestBackupIsRestoredUnderFilersThatAreNewer(t *testing.T) {
	repository, _ := harness.StartMinIO(t)
	f := startCluster(t, harness.Options{})
	original := f.createDocument("bridge/plan.dwg")
	id := f.createBackup(repository)

	f.edit(1, "bridge/plan.dwg", bob, original)
	f.makeDirectory(1, "tunnel")
	patched, cached := f.writeFile(1, "tunnel/patched.rvt", 3<<20), f.writeFile(0, "bridge/lost.rvt", 3<<20)
	f.WaitCommitted()
	f.Cut(1)
	writer, err := os.OpenFile(f.Path(1, "tunnel/patched.rvt"), os.O_WRONLY, 0)
	require.NoError(t, err)
	copy(patched[1<<20:], "an uncommitted patch")
	_, err = writer.WriteAt(patched[1<<20:][:100], 1<<20)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	lastFence := f.getFence(0, "bridge/plan.dwg")

	f.restoreBackup(repository, id)
	f.Heal(1)
	var copies []string
	harness.WaitUntil(t, "the uncommitted save is a conflict copy", func() bool {
		copies, _ = filepath.Glob(f.Path(0, "recovered*/*/patched.rvt"))
		return len(copies) == 1
	})
	f.waitForContent(0, strings.TrimPrefix(copies[0], f.Path(0, "")+"/"), patched)
	require.Equal(t, "restored-backup", f.listConflicts()[0].Cause)
	_, err = harness.Run(t, "conflicts", "resolve", "--keep", "both", f.Path(0, f.listConflicts()[0].CopyPath))
	require.NoError(t, err)
	for isSecond := range 2 {
		if isSecond == 1 {
			f.restoreBackup(repository, id)
		}
		f.waitForContent(0, "bridge/plan.dwg", original)
		f.waitForContent(1, "bridge/plan.dwg", original)
		f.requireConverged("bridge/plan.dwg", f.edit(0, "bridge/plan.dwg", alice, f.edit(1, "bridge/plan.dwg", bob, original)))
		require.Greater(t, f.getFence(0, "bridge/plan.dwg"), lastFence)
		lastFence = f.getFence(0, "bridge/plan.dwg")
		require.NoError(t, saveFile(f.Path(0, "bridge/again.rvt"), cached))
		f.waitForContent(1, "bridge/again.rvt", cached)
		require.NoFileExists(t, f.Path(0, "bridge/lost.rvt"))
		require.Empty(t, f.checkBucket().Problems)
	}
}

func TestBackupsDuringMovesAndCollectionAreConsistentAndImmutable(t *testing.T) {
	f := startCluster(t, harness.Options{Offices: 1, Flags: []string{"--history-retention", "1s", "--history-min-versions", "0", "--collection-interval", "1s"}})
	repository, objects := harness.CreateMemoryDirectory(t), filepath.Join(f.Directory, "objects")
	const directoryCount = 8
	for index := range directoryCount {
		f.makeDirectory(0, fmt.Sprint(index))
	}
	f.makeDirectory(0, "0/moved")
	f.writeFile(0, "0/moved/plan.dwg", 100_000)
	f.writeFile(0, "collected.dwg", 2_000_000)
	f.WaitCommitted()
	ids := []string{f.createBackup(repository)}
	firstObjects := hashTree(t, repository)
	require.NoError(t, os.Remove(f.Path(0, "collected.dwg")))
	ctx, stopMoves := context.WithCancel(t.Context())
	var moves errgroup.Group
	moves.Go(func() (err error) {
		for index := 0; err == nil && ctx.Err() == nil; index++ {
			err = os.Rename(f.Path(0, fmt.Sprint(index%directoryCount), "moved"), f.Path(0, fmt.Sprint((index+1)%directoryCount), "moved"))
			time.Sleep(50 * time.Millisecond)
		}
		return err
	})
	for range 5 {
		ids = append(ids, f.createBackup(repository))
	}
	stopMoves()
	require.NoError(t, moves.Wait())
	f.waitForPackBytes(1_000_000)
	ids = append(ids, f.createBackup(repository))

	require.Subset(t, hashTree(t, repository), firstObjects)
	listed, err := f.runWithKey("backup", "list", repository)
	require.NoError(t, err)
	for _, id := range ids {
		require.Contains(t, listed, id)
		restored := harness.CreateMemoryDirectory(t)
		_, err := f.runWithKey("backup", "restore", repository, id, "--object-store", restored)
		require.NoError(t, err)
		output, err := f.runWithKey("fsck", "--object-store", restored)
		require.NoError(t, err, output)
		if id == ids[0] {
			require.Contains(t, output, "Checked 2 files")
		}
	}

	for message, arguments := range map[string][]string{
		"is not empty":                        {"restore", repository, ids[0], "--object-store", objects},
		`no backup "yesterday"`:               {"restore", repository, "yesterday", "--object-store", objects},
		"is the object store of a deployment": {"create", objects, f.getHubConfigFlag()},
	} {
		_, err = f.runWithKey(append([]string{"backup"}, arguments...)...)
		require.ErrorContains(t, err, message)
	}
	packs, _ := filepath.Glob(filepath.Join(repository, "objects", "packs", "*", "*"))
	for _, path := range packs {
		require.NoError(t, os.Truncate(path, 50))
	}
	_, err = f.runWithKey("backup", "restore", repository, ids[0], "--object-store", harness.CreateMemoryDirectory(t))
	require.ErrorContains(t, err, "damaged packs were left out")
}
