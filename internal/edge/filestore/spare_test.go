package filestore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

func saveOnBoth(t *testing.T, primary *Store, data []byte) *api.Draft {
	draft := stageBytes(t, primary, data)
	require.NoError(t, primary.Sync(draft))
	require.NoError(t, primary.Replicate(draft))
	return draft
}

// newPairWithSpares returns machines that each have a spare file of 2 MB. It must run in a synctest bubble.
func newPairWithSpares(t *testing.T) (primary, standby *machine) {
	primary, standby = newPair(t, newFakeHub())
	primary.Release(saveOnBoth(t, primary.Store, generateBytes(1, 2_000_000)))
	waitForDeletions()
	return primary, standby
}

func waitForDeletions() {
	time.Sleep(time.Second)
	synctest.Wait()
}

func TestSaveInAReusedFileSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, size := range []int{500_000, 3_000_000} {
		synctest.Test(t, func(t *testing.T) {
			primary, standby := newPairWithSpares(t)
			data := generateBytes(2, size)
			draft := saveOnBoth(t, primary.Store, data)
			for _, m := range []*machine{primary, standby} {
				require.Len(t, m.listAllFiles("segments"), 1)
				m.config.Peer = nil
				m.crash(t, 0, draft)
				requireDraft(t, m, draft, data)
			}
		})
	}
}

func TestFormerBlocksOfAReusedFileAreNeverValid(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		primary, standby := newPairWithSpares(t)
		data, target := generateBytes(2, 400_000), primary.Open(nil)
		writeAt(t, target, data[:100_000], 0)
		synced := target.Snapshot()
		require.NoError(t, errors.Join(primary.Sync(synced), primary.Replicate(synced)))
		writeAt(t, target, data[100_000:], 100_000)
		unsynced := target.Snapshot()
		synctest.Wait()

		standby.crash(t, 0, synced, unsynced)
		require.NoError(t, primary.Replicate(unsynced))
		primary.config.Peer, standby.config.Peer = nil, nil
		standby.crash(t, 0, unsynced)
		requireDraft(t, standby, unsynced, data)

		primary.crash(t, 0, synced, unsynced)
		requireDraft(t, primary, synced, data[:100_000])
		_, err := readDraft(primary, unsynced)
		require.ErrorIs(t, err, content.ErrCorrupt)
	})
}

func TestSpareFilesAreBoundedAndDeletedAtTheStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		primary, standby := newPair(t, newFakeHub())
		var drafts []*api.Draft
		for seed := range uint64(10) {
			drafts = append(drafts, saveOnBoth(t, primary.Store, generateBytes(seed, 300_000)))
		}
		for _, draft := range drafts {
			primary.Release(draft)
		}
		waitForDeletions()
		for _, m := range []*machine{primary, standby} {
			require.Len(t, m.listAllFiles("segments"), 4)
			m.crash(t, 100)
			waitForDeletions()
			require.Empty(t, m.listAllFiles("segments"))
		}
	})
}

// The file system in memory has no page cache to bypass.
func TestStandbyReadsWhatItHasWrittenPastThePageCache(t *testing.T) {
	t.Parallel()
	hub := newFakeHub()
	standby := openOnDisk(t, hub, nil)
	primary := openOnDisk(t, hub, standby)
	data, target := generateBytes(1, 3_000_000), primary.Open(nil)
	defer target.Close()
	for end := 600_000; end <= len(data); end += 600_000 {
		writeAt(t, target, data[end-600_000:end], end-600_000)
		draft := target.Snapshot()
		require.NoError(t, primary.Replicate(draft))
		requireDraft(t, standby, draft, data[:end])
	}
}

// The file system in memory cannot truncate.
func TestSmallSavesReturnTheSpaceOfAdoptedFiles(t *testing.T) {
	t.Parallel()
	store := openOnDisk(t, newFakeHub(), nil)
	listFiles := func(pattern string) []string {
		return must(filepath.Glob(filepath.Join(store.config.Directory, "segments", pattern)))
	}
	countLargeFiles := func() (fileCount int) {
		for _, path := range listFiles("*") {
			if info, err := os.Stat(path); err == nil && info.Size() > 1_000_000 {
				fileCount++
			}
		}
		return fileCount
	}
	data := generateBytes(1, 2_000_000)
	var smallDrafts []*api.Draft
	for range 7 {
		large := stageBytes(t, store, data)
		require.NoError(t, store.Sync(large))
		store.Release(large)
		waitUntil(t, func() bool { return len(listFiles("*.spare")) > 0 })
		smallDrafts = append(smallDrafts, stageBytes(t, store, data[:300_000]))
		require.NoError(t, store.Sync(smallDrafts[len(smallDrafts)-1]))
	}
	waitUntil(t, func() bool { return countLargeFiles() <= 4 })
	require.False(t, store.hasSpace(1<<62))
	waitUntil(t, func() bool { return countLargeFiles() == 0 })
	for _, draft := range smallDrafts {
		requireDraft(t, store, draft, data[:300_000])
	}
}
