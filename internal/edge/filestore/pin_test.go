package filestore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

func uploadPinned(t *testing.T, hub *fakeHub, data []byte) *api.Draft {
	draft := content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data))
	draft.IsPinned = true
	return draft
}

func requirePinProgress(t *testing.T, m *machine, draft *api.Draft, expectedBytes uint64, expectsOverLimit bool) {
	time.Sleep(time.Minute)
	cachedBytes, isOverLimit := m.GetPinProgress(draft.Base)
	require.Equal(t, expectedBytes, cachedBytes)
	require.Equal(t, expectsOverLimit, isOverLimit)
}

func TestPinnedFileSurvivesARestartAScanAndAFullDisk(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const cacheSize = 6 << 20
		m, data := newMachine(t, hub, cacheSize), generateBytes(1, cacheSize/2)
		pinned := uploadPinned(t, hub, data)
		hub.cut()
		m.Retain(pinned)
		requirePinProgress(t, m, pinned, 0, false)
		hub.heal()
		requirePinProgress(t, m, pinned, pinned.Size, false)

		m.crash(t, 100, pinned)
		hub.bytesDown.Store(0)
		// After an early upload, the final one would download the index chunks of its checkpoint that it has evicted itself.
		scanned := stageWhileCut(t, hub, m, generateBytes(2, 2*cacheSize))
		uploadDraft(t, m, scanned)
		m.Release(scanned)
		require.LessOrEqual(t, m.disk.sumFileSizes(m.config.Directory+"/cache"), uint64(cacheSize))
		hub.cut()
		m.disk.capacity.Store(8 << 20)
		_, err := m.Open(nil).WriteAt(make([]byte, 8<<20), 0)
		require.ErrorIs(t, err, content.ErrNoSpace)
		requireDraft(t, m, content.NewDraft(pinned.Base), data)
		require.Zero(t, hub.bytesDown.Load())
	})
}

func TestPinBeyondTheLimitWaitsForRoom(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m := newMachine(t, hub, 4<<20)
		first, second := uploadPinned(t, hub, generateBytes(1, 2<<20)), uploadPinned(t, hub, generateBytes(2, 2<<20))
		m.Retain(first)
		m.Retain(second)
		requirePinProgress(t, m, second, 0, true)
		m.Release(first)
		requirePinProgress(t, m, second, second.Size, false)

		uploadBytes(t, m, generateBytes(3, 6<<20))
		hub.cut()
		requireDraft(t, m, content.NewDraft(second.Base), generateBytes(2, 2<<20))
		_, err := readDraft(m, content.NewDraft(first.Base))
		require.ErrorIs(t, err, content.ErrUnavailable)
	})
}

func TestStandbyGetsPinnedFilesFromThePrimary(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		primary, standby := newPair(t, hub)
		data := generateBytes(1, 3<<20)
		pinned, lost := uploadPinned(t, hub, data), uploadPinned(t, newFakeHub(), generateBytes(2, 1000))
		for _, draft := range []*api.Draft{lost, pinned} {
			standby.Retain(draft)
			primary.Retain(draft)
		}
		requirePinProgress(t, standby, pinned, pinned.Size, false)
		require.Less(t, hub.bytesDown.Load(), int64(len(data)+len(data)/100))
		hub.cut()
		primary.isReachable.Store(false)
		requireDraft(t, standby, content.NewDraft(pinned.Base), data)
	})
}

func TestCompletePinSurvivesAPowerLoss(t *testing.T) {
	for _, scannedBytes := range []int{0, 12 << 20} {
		synctest.Test(t, func(t *testing.T) {
			hub := newFakeHub()
			m, data := newMachine(t, hub, 6<<20), generateBytes(1, 100_000)
			pinned := uploadPinned(t, hub, data)
			m.Retain(pinned)
			requirePinProgress(t, m, pinned, pinned.Size, false)
			uploadBytes(t, m, generateBytes(2, 1+scannedBytes))
			hub.cut()
			m.crash(t, 0, pinned)
			requireDraft(t, m, content.NewDraft(pinned.Base), data)
		})
	}
}
