package filestore

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/limiter"
	"leasefs/internal/edge/filestore/upload"
)

const roundTripTime = 250 * time.Millisecond

// delay makes each call take one round trip, of virtual time inside synctest.
func (h *fakeHub) delay() {
	h.intercept(func(context.Context, packstore.PriorityFunc) error {
		time.Sleep(roundTripTime)
		return nil
	})
}

// stageWhileCut returns a draft of which nothing has been uploaded.
func stageWhileCut(t *testing.T, hub *fakeHub, store content.Store, data []byte) *api.Draft {
	hub.cut()
	defer hub.heal()
	defer synctest.Wait()
	return stageBytes(t, store, data)
}

func runInVirtualTime(t *testing.T, test func(t *testing.T, hub *fakeHub)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFakeHub()) })
}

func TestUploadChunksOnlyAroundChanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data := generateBytes(1, 6<<20)
		root := uploadBytes(t, newMachine(t, hub, 0), data)
		editor := newMachine(t, hub, 0)
		target := editor.Open(content.NewDraft(root))
		for _, offset := range []int{2 << 20, 5 << 20} {
			hub.bytesUp.Store(0)
			hub.bytesDown.Store(0)
			writeAt(t, target, []byte("change"), offset)
			copy(data[offset:], "change")
			root = uploadDraft(t, editor, target.Snapshot())
			require.Less(t, hub.bytesUp.Load(), int64(chunk.MaxSize+20_000))
			require.Less(t, hub.bytesDown.Load(), int64(chunk.MaxSize+20_000), "only the changed chunk is read")
		}
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
	})
}

func TestUploadReusesKnownChunksAfterARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 3<<20)
		uploadBytes(t, m, data)
		m.crash(t, 100)
		hub.bytesUp.Store(0)
		shifted := slices.Concat([]byte("inserted"), data)
		root := uploadBytes(t, m, shifted)
		require.Less(t, hub.bytesUp.Load(), int64(2*chunk.MaxSize))
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), shifted)
	})
}

func TestUploadResumesAFileLargerThanTheCache(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, cache.MinLimit), generateBytes(1, 10<<20)
		draft := stageWhileCut(t, hub, m, data)
		for _, ignoreStored := range []bool{false, true} {
			hub.refusedBytes.Store(new(data[7<<20:]))
			_, err := m.Upload(draft, &content.Transfer{IgnoreStored: ignoreStored})
			require.ErrorIs(t, err, content.ErrUnavailable)
			time.Sleep(time.Minute)
			hub.refusedBytes.Store(nil)
			root := must(m.Upload(draft, &content.Transfer{IgnoreStored: ignoreStored}))
			require.Less(t, hub.bytesUp.Swap(0), int64(len(data)+3<<20), "starting again would send 7 MiB twice")
			requireDraft(t, newMachine(t, hub, cache.MinLimit), content.NewDraft(root), data)
			hub.loseAllPacks()
		}
	})
}

func TestConcurrentUploadsOfTheSameBytesSendThemOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 3<<20)
		hub.delay()
		var uploads sync.WaitGroup
		for range 4 {
			uploads.Go(func() { requireDraft(t, m, content.NewDraft(uploadBytes(t, m, data)), data) })
		}
		uploads.Wait()
		require.Less(t, hub.bytesUp.Load(), int64(len(data)+50_000))
	})
}

func TestTinyFilesSharePacks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, roots := newMachine(t, hub, 0), make([]*api.Content, 1000)
		hub.delay()
		var uploads sync.WaitGroup
		for index := range roots {
			uploads.Go(func() { roots[index] = uploadBytes(t, m, generateBytes(uint64(index), 1000)) })
			time.Sleep(100 * time.Microsecond)
		}
		uploads.Wait()
		require.Less(t, hub.putCount.Load(), int64(30))
		reader := newMachine(t, hub, 0)
		for index, root := range roots {
			requireDraft(t, reader, content.NewDraft(root), generateBytes(uint64(index), 1000))
		}
	})
}

func TestSmallAndAwaitedUploadsOvertakeLargeOnes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m := newMachine(t, hub, 0)
		var drafts []*api.Draft
		for seed := range uint64(5) {
			drafts = append(drafts, stageWhileCut(t, hub, m, generateBytes(seed, 5<<20)))
		}
		var blockedCount atomic.Int64
		hub.intercept(func(ctx context.Context, getPriority packstore.PriorityFunc) error {
			blockedCount.Add(1)
			defer blockedCount.Add(-1)
			for getPriority().Class != packstore.ClassAwaited && getPriority().RemainingBytes > limiter.SmallTransferSize && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			return ctx.Err()
		})
		transfers, roots := make([]content.Transfer, len(drafts)), make(chan *api.Content, len(drafts))
		for index, draft := range drafts {
			go func() {
				root, _ := m.Upload(draft, &transfers[index])
				roots <- root
			}()
			synctest.Wait()
		}
		require.LessOrEqual(t, blockedCount.Load(), int64(limiter.MinPoolSize/(upload.MinStepSize-chunk.MaxSize)))

		uploadBytes(t, m, generateBytes(100, 1<<20))
		transfers[len(drafts)-1].IsAwaited.Store(true)
		root := <-roots
		hub.heal()
		requireDraft(t, m, content.NewDraft(root), generateBytes(uint64(len(drafts)-1), 5<<20))
		require.NoError(t, m.Close())
		m.start(t, m.disk.MemFS)
		time.Sleep(time.Second)
	})
}

func TestIgnoreStoredUploadsEveryChunkAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 3<<20)
		target := m.Open(content.NewDraft(uploadBytes(t, m, data)))
		writeAt(t, target, data[:10], 0)
		draft := target.Snapshot()
		uploadDraft(t, m, draft)
		hub.loseAllPacks()
		root, err := m.Upload(draft, &content.Transfer{IgnoreStored: true})
		require.NoError(t, err)
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(uploadBytes(t, m, data)), data)
	})
}

func TestRoundTripsOfAnUncachedRead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer := newMachine(t, hub, 0)
		for size, roundTripCount := range map[int]time.Duration{50_000: 1, 1 << 20: 1, 4 << 20: 2, 16 << 20: 3} {
			data := generateBytes(1, size)
			draft := content.NewDraft(uploadBytes(t, writer, data))
			hub.delay()
			hub.bytesDown.Store(0)
			startTime := time.Now()
			requireDraft(t, newMachine(t, hub, 0), draft, data)
			require.LessOrEqual(t, time.Since(startTime), roundTripCount*roundTripTime, "size %d", size)
			require.Less(t, hub.bytesDown.Load(), int64(size+size/100+200))
		}
	})
}

func TestFirstRoundTripBringsDataWithTheIndex(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, reader, data := newMachine(t, hub, 0), newMachine(t, hub, 0), generateBytes(1, 9<<20)
		root := uploadBytes(t, writer, data)
		hub.delay()
		reader.Prefetch(root, content.UrgencyAwaited)
		time.Sleep(roundTripTime * 3 / 2)
		require.Greater(t, hub.bytesDown.Load(), int64(1_500_000), "fills 50 Mbit/s")
		requireDraft(t, reader, content.NewDraft(root), data)

		data = editBytes(data, 2, 5, 1000)
		root = uploadBytes(t, writer, data)
		startTime := time.Now()
		requireDraft(t, reader, content.NewDraft(root), data)
		require.Equal(t, roundTripTime, time.Since(startTime))
	})
}

func TestReaderThatJoinsADownloadFromACollectedPackUsesItsOwn(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 3<<20)
		collected := uploadBytes(t, newMachine(t, hub, 0), data)
		hub.loseAllPacks()
		current := uploadBytes(t, newMachine(t, hub, 0), data)
		hub.delay()
		m.Prefetch(collected, content.UrgencyIdle)
		synctest.Wait()
		requireDraft(t, m, content.NewDraft(current), data)
		time.Sleep(time.Minute)
	})
}

func TestReadDuringAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data := generateBytes(1, 3<<20)
		draft := content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data))
		primary, standby := newPair(t, hub)
		hub.cut()
		_, err := readDraft(primary, draft)
		require.ErrorIs(t, err, content.ErrUnavailable)
		synctest.Wait()
		hub.heal()
		standby.Prefetch(draft.Base, content.UrgencyIdle)
		synctest.Wait()
		hub.cut()
		requireDraft(t, standby, draft, data)
		requireDraft(t, primary, draft, data)
	})
}

func TestDamagedRepliesAndCacheFilesAreFetchedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data := generateBytes(1, 3<<20)
		draft, m := content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data)), newMachine(t, hub, 0)
		hub.corruptReplyCount.Store(2)
		requireDraft(t, m, draft, data)
		synctest.Wait() // for the cache writes
		for _, path := range m.listFiles("cache") {
			for _, offset := range []int64{2, 60, 1000} {
				m.disk.flipBit(path, offset)
			}
			if strings.Contains(path, "slab") {
				m.disk.flipBit(path, 1<<20)
			}
		}
		m.crash(t, 100)
		requireDraft(t, m, draft, data)
		m.crash(t, 50)
		requireDraft(t, m, draft, data)

		hub.corruptReplyCount.Store(1 << 30)
		_, err := readDraft(newMachine(t, hub, 0), draft)
		require.ErrorIs(t, err, content.ErrCorrupt)
		hub.loseAllPacks()
		_, err = readDraft(newMachine(t, hub, 0), draft)
		require.ErrorIs(t, err, content.ErrCorrupt)
	})
}

func TestScanEvictsNeitherUsedNorOpenFiles(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const cacheSize = 12 << 20
		writer, m := newMachine(t, hub, 0), newMachine(t, hub, cacheSize)
		var drafts []*api.Draft
		var files [][]byte
		for seed, size := range []int{2 << 20, 2 << 20, 2 << 20, 2 * cacheSize} {
			files = append(files, generateBytes(uint64(seed), size))
			drafts = append(drafts, content.NewDraft(uploadBytes(t, writer, files[seed])))
		}
		const used, open, readOnce, scanned = 0, 1, 2, 3
		defer m.Open(drafts[open]).Close()
		for _, index := range []int{used, used, open, readOnce, scanned} {
			requireDraft(t, m, drafts[index], files[index])
		}
		synctest.Wait() // for the cache writes
		require.LessOrEqual(t, m.disk.sumFileSizes(m.config.Directory), uint64(cacheSize))
		require.Less(t, hub.bytesDown.Load(), int64(31<<20), "read-ahead is not evicted before it is read")
		hub.cut()
		requireDraft(t, m, drafts[used], files[used])
		requireDraft(t, m, drafts[open], files[open])
		_, err := readDraft(m, drafts[readOnce])
		require.ErrorIs(t, err, content.ErrUnavailable)
	})
}

func TestInvalidManifestIsAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m := newMachine(t, hub, 0)
		valid := uploadBytes(t, m, generateBytes(1, 1000)).Chunks[0]
		for _, root := range []*api.Content{
			{Size: 1000},
			{Size: 1000, Chunks: []*api.ChunkRef{valid}, Shortcuts: []*api.ChunkRef{{}}},
			{Size: 1000, Chunks: []*api.ChunkRef{{Hash: []byte{1}, Length: 1000}}},
			{Size: 1000, Depth: 1, Chunks: []*api.ChunkRef{valid}},
			{Size: 2000, Chunks: []*api.ChunkRef{{Hash: valid.Hash, Length: 2000, PackId: valid.PackId}}},
		} {
			m.Prefetch(root, content.UrgencyAwaited)
			_, err := readDraft(m, content.NewDraft(root))
			require.ErrorIs(t, err, content.ErrCorrupt)
		}
	})
}
