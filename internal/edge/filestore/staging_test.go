package filestore

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/segment"
)

func (m *machine) getStagedSize() (size uint64) {
	for _, path := range m.listFiles("segments") {
		if info, err := m.disk.Stat(path); err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

func TestSweepKeepsOnlyRetainedSegments(t *testing.T) {
	t.Parallel()
	m, data := newMachine(t, newFakeHub(), 0), generateBytes(1, 300_000)
	retained, orphan := stageBytes(t, m, data), stageBytes(t, m, data)
	require.NoError(t, m.Sync(retained))
	require.NoError(t, m.Sync(orphan))
	m.crash(t, 0, retained)
	waitUntil(t, func() bool { return len(m.listFiles("segments")) == 1 })
	requireDraft(t, m, retained, data)
	require.ErrorIs(t, m.Sync(orphan), content.ErrCorrupt)
}

func TestTornTailLeavesTheSyncedDraftIntact(t *testing.T) {
	t.Parallel()
	m, data := newMachine(t, newFakeHub(), 0), generateBytes(1, 1_000_000)
	target := m.Open(nil)
	writeAt(t, target, data[:5000], 0)
	synced := target.Snapshot()
	require.NoError(t, m.Sync(synced))
	m.disk.failingSyncCount.Store(math.MaxInt64) // or the background writeback could make the whole tail durable
	writeAt(t, target, data[5000:], 5000)
	torn := target.Snapshot()
	m.crash(t, 50, synced, torn)

	requireDraft(t, m, synced, data[:5000])
	_, err := readDraft(m, torn)
	require.ErrorIs(t, err, content.ErrCorrupt)
	require.ErrorIs(t, m.Sync(torn), content.ErrCorrupt)
	_, err = m.Upload(torn, nil)
	require.ErrorIs(t, err, content.ErrCorrupt)
}

func TestBytesStreamToTheStandbyDuringTheWrite(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	target := primary.Open(nil)
	writeAt(t, target, generateBytes(1, 3<<20), 0)
	waitUntil(t, func() bool { return standby.getStagedSize() >= 3<<20-256<<10 })
	target.Close()
	waitUntil(t, func() bool { return standby.getStagedSize() == 0 })
}

func TestReplicateResumesAfterTheStandbyCrashes(t *testing.T) {
	t.Parallel()
	for _, unsyncedPercent := range []int{0, 50, 100} {
		primary, standby := newPair(t, newFakeHub())
		data, target := generateBytes(1, 6<<20), primary.Open(nil)
		writeAt(t, target, data[:3<<20], 0)
		first := target.Snapshot()
		require.NoError(t, primary.Replicate(first))
		writeAt(t, target, data[3<<20:], 3<<20)
		second := target.Snapshot()
		waitUntil(t, func() bool { return standby.getStagedSize() > 5<<20 })
		standby.crash(t, unsyncedPercent, first)

		require.NoError(t, primary.Replicate(second))
		require.Less(t, standby.disk.writtenBytes.Load(), int64(3<<20+100_000))
		require.EqualValues(t, 1, standby.firstBlockCount.Load())
		primary.isReachable.Store(false)
		standby.crash(t, 0, second)
		requireDraft(t, standby, second, data)
	}
}

func TestReplicateFillsAStandbyThatLostItsCopy(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	data := generateBytes(1, 100_000)
	draft := stageBytes(t, primary, data)
	require.NoError(t, primary.Replicate(draft))
	standby.crash(t, 0)
	waitUntil(t, func() bool { return standby.getStagedSize() == 0 })
	standby.isReachable.Store(false)
	require.Error(t, primary.Replicate(draft))
	standby.isReachable.Store(true)
	require.NoError(t, primary.Replicate(draft))
	primary.isReachable.Store(false)
	requireDraft(t, standby, draft, data)
}

func TestFailedFsyncIsReportedAndThePagesAreWrittenAgain(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	data := generateBytes(1, 100_000)
	draft := stageBytes(t, primary, data)
	for m, makeDurable := range map[*machine]func(*api.Draft) error{primary: primary.Sync, standby: primary.Replicate} {
		m.disk.failingSyncCount.Store(1)
		require.Error(t, makeDurable(draft))
		writtenBytes := m.disk.writtenBytes.Load()
		require.NoError(t, makeDurable(draft))
		require.GreaterOrEqual(t, m.disk.writtenBytes.Load()-writtenBytes, int64(len(data)))
	}
}

func TestPagesLostByAFailedFsyncAreNeverReportedDurable(t *testing.T) {
	t.Parallel()
	m := newMachine(t, newFakeHub(), 0)
	draft := stageBytes(t, m, generateBytes(1, 100_000))
	m.disk.failingSyncCount.Store(1)
	require.Error(t, m.Sync(draft))
	m.disk.flipBit(m.listFiles("segments")[0], 50_000)
	require.ErrorIs(t, m.Sync(draft), content.ErrCorrupt)
}

func TestFlippedBitInASegment(t *testing.T) {
	t.Parallel()
	data := generateBytes(1, 500_000)
	setUp := func(t *testing.T) (hub *fakeHub, primary, standby *machine, draft *api.Draft) {
		hub = newFakeHub()
		primary, standby = newPair(t, hub)
		draft = stageBytes(t, primary, data)
		require.NoError(t, primary.Sync(draft))
		require.NoError(t, primary.Replicate(draft))
		return hub, primary, standby, draft
	}
	t.Run("each machine repairs the other", func(t *testing.T) {
		_, primary, standby, draft := setUp(t)
		primary.disk.flipBit(primary.listFiles("segments")[0], 10_000)
		standby.disk.flipBit(standby.listFiles("segments")[0], 20_000)
		requireDraft(t, primary, draft, data)
		requireDraft(t, standby, draft, data)
		primary.crash(t, 0, draft)
		standby.isReachable.Store(false)
		requireDraft(t, primary, draft, data)
	})
	t.Run("damage on both machines reaches neither a reader nor the hub", func(t *testing.T) {
		hub, primary, standby, draft := setUp(t)
		primary.disk.flipBit(primary.listFiles("segments")[0], 10_000)
		standby.disk.flipBit(standby.listFiles("segments")[0], 10_001)
		_, err := readDraft(primary, draft)
		require.ErrorIs(t, err, content.ErrCorrupt)
		_, err = primary.Upload(draft, nil)
		require.ErrorIs(t, err, content.ErrCorrupt)
		require.Zero(t, hub.putCount.Load())
	})
	t.Run("uploaded bytes replace both", func(t *testing.T) {
		_, primary, standby, draft := setUp(t)
		uploadDraft(t, primary, draft)
		primary.disk.flipBit(primary.listFiles("segments")[0], 10_000)
		standby.isReachable.Store(false)
		requireDraft(t, primary, draft, data)
	})
}

func TestFullDiskRefusesWritesAndStillDrains(t *testing.T) {
	t.Parallel()
	hub := newFakeHub()
	m := newMachine(t, hub, 0)
	m.disk.capacity.Store(16 << 20)
	uploadBytes(t, m, generateBytes(2, 3<<20))
	waitUntil(t, func() bool { return m.getStagedSize() == 0 }) // segments are deleted in the background
	hub.cut()
	data, target := generateBytes(1, 20<<20), m.Open(nil)
	writtenCount, err := target.WriteAt(data, 0)
	require.ErrorIs(t, err, content.ErrNoSpace)
	require.GreaterOrEqual(t, writtenCount, 12<<20, "staged bytes displace the cache")
	draft := target.Snapshot()
	target.Close()
	require.NoError(t, m.Sync(draft))

	hub.heal()
	root := uploadDraft(t, m, draft)
	requireDraft(t, m, content.NewDraft(root), data[:writtenCount])
	require.Less(t, hub.bytesDown.Load(), int64(writtenCount*3/2), "read-ahead fits in the space that is left")
	m.Release(draft)
	waitUntil(t, func() bool { return m.getStagedSize() == 0 })
	requireDraft(t, m, stageBytes(t, m, data[:10<<20]), data[:10<<20])
}

func TestWriteThatTheDiskRejectsChangesNothing(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	data, target := generateBytes(1, 10_000), primary.Open(nil)
	writeAt(t, target, data, 0)
	primary.disk.rejectsWrites.Store(true)
	standby.disk.rejectsWrites.Store(true)
	_, err := target.WriteAt(generateBytes(2, 1<<20), 0)
	require.ErrorIs(t, err, content.ErrNoSpace)
	draft := target.Snapshot()
	require.ErrorIs(t, primary.Sync(draft), content.ErrNoSpace)
	requireDraft(t, primary, content.NewDraft(uploadDraft(t, primary, draft)), data)

	primary.disk.rejectsWrites.Store(false)
	require.NoError(t, primary.Sync(draft))
	require.ErrorIs(t, primary.Replicate(draft), content.ErrNoSpace)
	primary.crash(t, 0, draft)
	requireDraft(t, primary, draft, data)
}

// The standby may have received the blocks of the rejected write.
func TestWriteThatOnlyThePrimaryRejectsChangesNothingOnTheStandby(t *testing.T) {
	t.Parallel()
	primary, standby := newPair(t, newFakeHub())
	data, target := generateBytes(1, 2<<20), primary.Open(nil)
	defer target.Close()
	writeAt(t, target, data[:10_000], 0)
	primary.disk.rejectsWrites.Store(true)
	_, err := target.WriteAt(generateBytes(2, 1<<20), 0)
	require.ErrorIs(t, err, content.ErrNoSpace)

	primary.disk.rejectsWrites.Store(false)
	var drafts []*api.Draft
	for _, end := range []int{10_000, len(data)} {
		writeAt(t, target, data[10_000:end], 10_000)
		draft := target.Snapshot()
		require.NoError(t, primary.Sync(draft))
		require.NoError(t, primary.Replicate(draft))
		drafts = append(drafts, draft)
	}
	standby.crash(t, 0, drafts...)
	requireDraft(t, standby, drafts[0], data[:10_000])
	requireDraft(t, standby, drafts[1], data)
}

func TestRandomWritesKeepDraftsAndSegmentsSmall(t *testing.T) {
	t.Parallel()
	const size, pageSize, writeCount = 4 << 20, 4096, 20_000
	hub := newFakeHub()
	m, random := newMachine(t, hub, 0), rand.New(rand.NewPCG(1, 1))
	expected, pages, target := make([]byte, size), generateBytes(1, 1<<20), m.Open(nil)
	target.Truncate(size)
	var draft *api.Draft
	for index := range writeCount {
		// The upper half is written rarely, so no segment becomes free without compaction.
		offset, page := random.IntN(size/2/pageSize)*pageSize, pages[random.IntN(len(pages)-pageSize):][:pageSize]
		if index%64 == 0 {
			offset += size / 2
		}
		writeAt(t, target, page, offset)
		copy(expected[offset:], page)
		if index%100 == 99 {
			m.Release(draft)
			draft = target.Snapshot()
			require.Less(t, proto.Size(draft), 1500)
			require.LessOrEqual(t, len(draft.Segments), 2)
		}
	}
	require.NoError(t, m.Sync(draft))
	require.Less(t, m.disk.writtenBytes.Load(), int64(writeCount*pageSize*5/4))
	m.crash(t, 0, draft)
	requireDraft(t, m, draft, expected)
	requireDraft(t, newMachine(t, hub, 0), content.NewDraft(uploadDraft(t, m, draft)), expected)
}

func TestFrequentSavesOfAGrowingFileCostOnlyTheirBytes(t *testing.T) {
	t.Parallel()
	const lineCount, lineSize = 400, 100
	for _, reopens := range []bool{false, true} {
		m, data := newMachine(t, newFakeHub(), 0), generateBytes(1, lineCount*lineSize)
		target := m.Open(nil)
		var draft *api.Draft
		for offset := 0; offset < len(data); offset += lineSize {
			writeAt(t, target, data[offset:offset+lineSize], offset)
			previous := draft
			draft = target.Snapshot()
			m.Release(previous)
			if reopens {
				target.Close()
				target = m.Open(draft)
			}
		}
		require.NoError(t, m.Sync(draft))
		require.Len(t, draft.Segments, 1)
		require.Less(t, proto.Size(draft), 1000)
		require.LessOrEqual(t, m.getStagedSize(), uint64(lineCount*segment.BlockSize))
		requireDraft(t, m, draft, data)
	}
}

func TestSparseFileOfOnePetabyte(t *testing.T) {
	t.Parallel()
	const size, offset = 1 << 50, 5<<30 + 1
	hub, data := newFakeHub(), generateBytes(1, 100_000)
	m := newMachine(t, hub, 0)
	target := m.Open(nil)
	target.Truncate(size)
	writeAt(t, target, data, offset)
	root := uploadDraft(t, m, target.Snapshot())
	require.Less(t, hub.bytesUp.Load(), int64(101_000))

	source, actual := newMachine(t, hub, cache.MinLimit).Open(content.NewDraft(root)), bytes.Repeat([]byte{1}, len(data)+2)
	require.EqualValues(t, size, source.Size())
	_, err := source.ReadAt(actual, offset-1)
	require.NoError(t, err)
	requireBytes(t, append(append([]byte{0}, data...), 0), actual)
}

func TestConcurrentWritersReadersAndSnapshots(t *testing.T) {
	t.Parallel()
	const writerCount, regionSize = 4, 70_000
	primary, standby := newPair(t, newFakeHub())
	target := primary.Open(nil)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for round := range 8 {
				data, actual := generateBytes(uint64(writer*100+round), regionSize), make([]byte, regionSize)
				writeAt(t, target, data, writer*regionSize)
				must(target.ReadAt(actual, int64(writer*regionSize)))
				requireBytes(t, data, actual)
				draft := target.Snapshot()
				require.NoError(t, primary.Sync(draft))
				require.NoError(t, primary.Replicate(draft))
				requireBytes(t, data, must(readDraft(standby, draft))[writer*regionSize:][:regionSize])
				uploaded := content.NewDraft(uploadDraft(t, primary, draft))
				requireBytes(t, data, must(readDraft(primary, uploaded))[writer*regionSize:][:regionSize])
				primary.Release(draft)
			}
		})
	}
	writers.Wait()
}

func FuzzCallSegment(f *testing.F) {
	m, data := newMachine(f, newFakeHub(), 0), generateBytes(1, 10_000)
	draft := stageBytes(f, m, data)
	id := draft.Segments[0].Id
	for _, request := range []*api.SegmentRequest{
		{DroppedSegmentIds: []string{id}},
		{Operation: &api.SegmentRequest_Write{Write: &api.SegmentWrite{SegmentId: id, Blocks: make([]byte, segment.BlockSize), Sync: true}}},
		{Operation: &api.SegmentRequest_Write{Write: &api.SegmentWrite{SegmentId: "../cache"}}},
		{Operation: &api.SegmentRequest_Read{Read: &api.SegmentRead{SegmentId: id, BlockCount: 1 << 60}}},
		{Operation: &api.SegmentRequest_CacheRead{CacheRead: &api.CacheRead{Chunks: []*api.ChunkRef{{Hash: []byte{1}}}}}},
		{Operation: &api.SegmentRequest_Warm{Warm: &api.Content{Size: 1, Chunks: []*api.ChunkRef{{Hash: []byte{1}, Length: 1}}}}},
	} {
		f.Add(must(proto.Marshal(request)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request := (&api.SegmentRequest{}); proto.Unmarshal(encoded, request) == nil {
			_, _ = m.CallSegment(context.Background(), request)
			requireDraft(t, m, draft, data)
		}
	})
}

func TestStandbyCountsOnlyBlocksWithoutAGap(t *testing.T) {
	t.Parallel()
	primary, standby := newMachine(t, newFakeHub(), 0), newMachine(t, newFakeHub(), 0)
	data := generateBytes(1, 4*segment.PayloadSize)
	draft := stageBytes(t, primary, data)
	require.NoError(t, primary.Sync(draft))
	sendBlock := func(index uint64) (uint64, error) {
		read := &api.SegmentRead{SegmentId: draft.Segments[0].Id, FirstBlock: index, BlockCount: 1}
		blocks := must(primary.CallSegment(t.Context(), &api.SegmentRequest{Operation: &api.SegmentRequest_Read{Read: read}})).Blocks
		write := &api.SegmentWrite{SegmentId: read.SegmentId, FirstBlock: index, Blocks: blocks, Sync: true}
		response, err := standby.CallSegment(t.Context(), &api.SegmentRequest{Operation: &api.SegmentRequest_Write{Write: write}})
		return response.GetBlockCount(), err
	}
	require.EqualValues(t, 0, must(sendBlock(1)))
	require.EqualValues(t, 0, must(sendBlock(3)))
	standby.disk.failingSyncCount.Store(1)
	_, err := sendBlock(0)
	require.Error(t, err)
	require.EqualValues(t, 2, must(sendBlock(0)))
	require.EqualValues(t, 3, must(sendBlock(2)), "the failed fsync may have lost block 3")
	require.EqualValues(t, 4, must(sendBlock(3)))
	standby.crash(t, 0, draft)
	requireDraft(t, standby, draft, data)
}
