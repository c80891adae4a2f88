package filestore

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// pushDraft copies draft to the standby's memory as the pair does, and reports whether the standby then has all its bytes.
func pushDraft(t *testing.T, primary, standby *machine, draft *api.Draft) (isComplete bool) {
	writes, err := primary.Push(draft)
	require.NoError(t, err)
	standby.Retain(draft)
	isComplete, err = standby.Receive(draft, writes)
	require.NoError(t, err)
	return isComplete
}

func TestEachPushedStateCanBeSyncedWithoutThePrimary(t *testing.T) {
	t.Parallel()
	sizes := []int{1, 4092, 4096, 70_000, 260_000, 300_000, 1<<20 - 4096, 1 << 20, 3 << 20}
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			primary, standby := newLoggingPair(t, newFakeHub())
			target, random := primary.Open(nil), rand.New(rand.NewPCG(seed, 0))
			var expected []byte
			var draft *api.Draft
			for index := range 1 + seed {
				data, offset := generateBytes(index, sizes[random.IntN(len(sizes))]), len(expected)>>random.IntN(2)
				writeAt(t, target, data, offset)
				expected = append(expected, make([]byte, max(offset+len(data)-len(expected), 0))...)
				copy(expected[offset:], data)
				draft = target.Snapshot()
				require.True(t, pushDraft(t, primary, standby, draft))
				if random.IntN(4) == 0 {
					saveDraft(t, primary, standby, draft)
				}
			}
			primary.isReachable.Store(false)
			require.NoError(t, standby.Sync(draft))
			standby.losePower(t, draft)
			requireDraft(t, standby, draft, expected)
			target.Close()
		})
	}
}

func TestSmallSaveThatWasPushedWritesNoSegmentFile(t *testing.T) {
	t.Parallel()
	primary, standby := newLoggingPair(t, newFakeHub())
	data, target := generateBytes(1, 100_000), primary.Open(nil)
	defer target.Close()
	for offset := 0; offset < len(data); offset += 10_000 {
		writeAt(t, target, data[offset:][:10_000], offset)
		require.True(t, pushDraft(t, primary, standby, target.Snapshot()))
	}
	draft := target.Snapshot()
	require.True(t, saveDraft(t, primary, standby, draft))
	require.NoError(t, standby.Sync(draft))
	require.Zero(t, primary.disk.writtenBytes.Load()+standby.disk.writtenBytes.Load())
	standby.losePower(t, draft)
	requireDraft(t, standby, draft, data)
}

func TestStandbyReportsPushedBlocksThatItHasLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		primary, standby := newLoggingPair(t, newFakeHub())
		data, target := generateBytes(1, 20_000), primary.Open(nil)
		defer target.Close()
		writeAt(t, target, data[:10_000], 0)
		require.True(t, pushDraft(t, primary, standby, target.Snapshot()))
		standby.crash(t, 0)
		standby.SetRole(content.RoleStandby)
		writeAt(t, target, data[10_000:], 10_000)
		draft := target.Snapshot()
		require.False(t, pushDraft(t, primary, standby, draft))
		require.NoError(t, primary.Replicate(draft))
		require.True(t, pushDraft(t, primary, standby, draft))
		requireDraft(t, standby, draft, data)
	})
}

func TestStandbyWhoseDiskFailsStopsTakingBlocks(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	standby.disk.rejectsWrites.Store(true)
	data, target := generateBytes(1, 1<<20), primary.Open(nil)
	defer target.Close()
	var err error
	for offset := 0; offset < 80<<20 && err == nil; offset += len(data) {
		writeAt(t, target, data, offset)
		var writes []*api.SegmentWrite
		draft := target.Snapshot()
		if writes, err = primary.Push(draft); err == nil {
			_, err = standby.Receive(draft, writes)
		}
	}
	require.ErrorIs(t, err, content.ErrNoSpace, "the standby's memory must be bounded")
}
