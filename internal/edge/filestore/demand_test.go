package filestore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/fetch"
)

const linkBytesPerSecond = 50_000_000 / 8

func computeLinkTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / linkBytesPerSecond
}

// priorityLink is a downlink that sends one chunk at a time, of the call that is then the most urgent.
type priorityLink struct {
	*fakeHub
	mutex     sync.Mutex
	calls     []*linkCall
	isSending bool
	sentBytes int
}

type linkCall struct {
	ctx         context.Context
	getPriority packstore.PriorityFunc
	unsent      []*api.ChunkRequest
	arrivals    chan time.Time
}

// newLinkedMachine returns a machine that downloads from hub through a priorityLink.
func newLinkedMachine(t *testing.T, hub *fakeHub) (*machine, *priorityLink) {
	m, link := newMachine(t, hub, 0), &priorityLink{fakeHub: hub}
	m.config.Packs = link
	m.crash(t, 0)
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return m, link
}

func (l *priorityLink) ReadChunks(ctx context.Context, requests []*api.ChunkRequest, getPriority packstore.PriorityFunc, deliver func(int, *api.EncodedChunk) error) error {
	call := &linkCall{ctx, getPriority, requests, make(chan time.Time, len(requests))}
	l.mutex.Lock()
	if l.calls = append(l.calls, call); !l.isSending {
		l.isSending = true
		time.AfterFunc(time.Microsecond, l.sendChunk)
	}
	l.mutex.Unlock()
	return l.fakeHub.ReadChunks(ctx, requests, getPriority, func(index int, encoded *api.EncodedChunk) error {
		select {
		case arrivalTime := <-call.arrivals:
			time.Sleep(time.Until(arrivalTime))
			return deliver(index, encoded)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (l *priorityLink) sendChunk() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.calls = slices.DeleteFunc(l.calls, func(call *linkCall) bool { return len(call.unsent) == 0 || call.ctx.Err() != nil })
	if l.isSending = len(l.calls) > 0; !l.isSending {
		return
	}
	best := l.calls[0]
	for _, call := range l.calls {
		if call.getPriority().IsBefore(best.getPriority()) {
			best = call
		}
	}
	size := int(fetch.EstimateSize(best.unsent[0].Chunk))
	best.unsent, l.sentBytes = best.unsent[1:], l.sentBytes+size
	best.arrivals <- time.Now().Add(computeLinkTime(size) + roundTripTime)
	time.AfterFunc(computeLinkTime(size), l.sendChunk)
}

func (l *priorityLink) getSentBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sentBytes
}

// measureWait reads root after delay, and returns the time that this took beyond the link time of expected.
func measureWait(t *testing.T, reader *machine, root *api.Content, expected []byte, delay time.Duration) time.Duration {
	time.Sleep(delay)
	startTime := time.Now()
	requireDraft(t, reader, content.NewDraft(root), expected)
	return time.Since(startTime) - computeLinkTime(len(expected))
}

const waitTolerance = 60 * time.Millisecond // a chunk in transmission, and the index chunks

func TestUncachedReadTakesOneRoundTripAndItsLinkTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer := newMachine(t, hub, 0)
		reader, _ := newLinkedMachine(t, hub)
		for _, size := range []int{50_000, 1_400_000, 3_000_000, 24_000_000} {
			data := generateBytes(uint64(size), size)
			require.Less(t, measureWait(t, reader, uploadBytes(t, writer, data), data, 0), roundTripTime+waitTolerance, "size %d", size)
		}
	})
}

func TestDownlinkServesTheShortestRemainderFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, long, short := newMachine(t, hub, 0), generateBytes(1, 24_000_000), generateBytes(2, 6_000_000)
		longRoot, shortRoot := uploadBytes(t, writer, long), uploadBytes(t, writer, short)
		for _, remainingBytes := range []int{16_000_000, 3_000_000} { // of the long file, when the short one is opened
			reader, _ := newLinkedMachine(t, hub)
			longWaits := make(chan time.Duration)
			go func() { longWaits <- measureWait(t, reader, longRoot, long, 0) }()
			shortWait, longWait := measureWait(t, reader, shortRoot, short, computeLinkTime(len(long)-remainingBytes)), <-longWaits
			if remainingBytes > len(short) {
				require.Less(t, shortWait, roundTripTime+waitTolerance)
			} else {
				require.Less(t, longWait, roundTripTime+waitTolerance)
			}
		}
	})
}

func TestChangesOfALargeCachedFileOvertakeAShorterFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, large, other := newMachine(t, hub, 0), generateBytes(1, 24_000_000), generateBytes(2, 12_000_000)
		reader, _ := newLinkedMachine(t, hub)
		measureWait(t, reader, uploadBytes(t, writer, large), large, 0)
		large = editBytes(large, 3, 4, 1000)
		largeRoot, otherRoot := uploadBytes(t, writer, large), uploadBytes(t, writer, other)
		go measureWait(t, reader, otherRoot, other, 0)
		require.Less(t, measureWait(t, reader, largeRoot, large, roundTripTime)+computeLinkTime(len(large)), 2*roundTripTime)
	})
}

func TestTwoReadersOfOneOpenFileBothKeepTheirReadAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const readSize = 128 << 10
		data := generateBytes(1, 16<<20)
		reader, _ := newLinkedMachine(t, hub)
		source := reader.Open(content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data)))
		defer source.Close()
		actual, startTime := make([]byte, len(data)), time.Now()
		for offset := 0; offset < len(data)/2; offset += readSize {
			for _, start := range []int{offset, offset + len(data)/2} {
				must(source.ReadAt(actual[start:start+readSize], int64(start)))
			}
		}
		requireBytes(t, data, actual)
		require.Less(t, time.Since(startTime), computeLinkTime(len(data))+4*roundTripTime)
	})
}

func TestSpeculativeDownloadsAreBoundedDemotedAndCanceled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, long := newMachine(t, hub, 0), generateBytes(2, 24_000_000)
		// Without an early upload, the shortcuts are always the first chunks.
		root, longRoot := uploadDraft(t, writer, stageWhileCut(t, hub, writer, generateBytes(1, 16_000_000))), uploadBytes(t, writer, long)

		reader, link := newLinkedMachine(t, hub)
		requestedBytes, err := reader.Prefetch(root, content.UrgencyOpening).Wait()
		require.NoError(t, err)
		require.EqualValues(t, link.getSentBytes(), requestedBytes)
		require.InDelta(t, fetch.OpeningWindowSize, requestedBytes, fetch.MaxBatchSize)

		reader, link = newLinkedMachine(t, hub)
		first, second := reader.Prefetch(root, content.UrgencyAwaited), reader.Prefetch(root, content.UrgencyAwaited)
		first.Cancel()
		first.Cancel()
		time.Sleep(time.Second)
		second.Cancel()
		_, err = second.Wait()
		require.ErrorIs(t, err, fetch.ErrCanceled)
		time.Sleep(time.Minute)
		require.InDelta(t, time.Second+fetch.OrphanTimeout, computeLinkTime(link.getSentBytes()), float64(waitTolerance))

		for _, isClosed := range []bool{false, true} {
			reader, link = newLinkedMachine(t, hub)
			source := reader.Open(content.NewDraft(root))
			must(source.ReadAt(make([]byte, 1<<20), 0))
			if isClosed {
				source.Close()
			}
			require.Less(t, measureWait(t, reader, longRoot, long, fetch.ReaderIdleTime), roundTripTime+waitTolerance)
			time.Sleep(time.Minute)
			require.Equal(t, isClosed, link.getSentBytes()-len(long) < 5_000_000, "%d bytes sent", link.getSentBytes())
			source.Close()
		}
	})
}

func TestOnlyTheFirstReadOvertakesShorterFiles(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, short := newMachine(t, hub, 0), generateBytes(1, 20_000_000)
		shortRoot, longRoot := uploadBytes(t, writer, short), uploadBytes(t, writer, generateBytes(2, 24_000_000))
		reader, _ := newLinkedMachine(t, hub)
		go measureWait(t, reader, shortRoot, short, 0)
		time.Sleep(roundTripTime)
		source, startTime := reader.Open(content.NewDraft(longRoot)), time.Now()
		defer source.Close()
		must(source.ReadAt(make([]byte, 4096), 0))
		require.Less(t, time.Since(startTime), fetch.MaxFirstReadDelay+roundTripTime+waitTolerance)
		must(source.ReadAt(make([]byte, 4<<20), 4096))
		require.Greater(t, time.Since(startTime), computeLinkTime(len(short)))
	})
}

func TestUploadPipelinesTheBaseChunksOfScatteredWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data := generateBytes(1, 24_000_000)
		editor, link := newLinkedMachine(t, hub)
		target := editor.Open(content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data)))
		defer target.Close()
		for offset := 1000; offset < len(data); offset += 300_000 {
			data[offset]++
			writeAt(t, target, data[offset:offset+1], offset)
		}
		startTime := time.Now()
		root := uploadDraft(t, editor, target.Snapshot())
		require.Less(t, link.getSentBytes(), len(data)/2)
		require.Less(t, time.Since(startTime), computeLinkTime(link.getSentBytes())+2*roundTripTime+waitTolerance)
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
	})
}

// blockedDisk holds back the creation of files until unblocked is closed.
type blockedDisk struct {
	vfs.FS
	unblocked chan struct{}
}

func (d blockedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	<-d.unblocked
	return d.FS.Create(path, category)
}

func TestReaderDoesNotWaitForCacheWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data, disk := generateBytes(1, 3<<20), blockedDisk{&faultyDisk{MemFS: vfs.NewMem()}, make(chan struct{})}
		draft := content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), data))
		reader := must(Open(Config{Directory: "/data", Packs: hub, FS: disk}))
		defer reader.Close()
		requireDraft(t, reader, draft, data)
		hub.cut()
		requireDraft(t, reader, draft, data)
		require.Zero(t, reader.cache.GetSize())
		close(disk.unblocked)
		synctest.Wait()
		require.Greater(t, reader.cache.GetSize(), uint64(len(data)))
	})
}

func TestSaveIsReadableInAnOutageAfterARestartWithPendingCacheWrites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		data, disk := generateBytes(1, 3<<20), blockedDisk{&faultyDisk{MemFS: vfs.NewMem()}, make(chan struct{})}
		config := Config{Directory: "/data", Packs: hub, FS: disk}
		store := must(Open(config))
		root := must(store.Upload(stageBytes(t, store, data), nil))
		time.AfterFunc(time.Second, func() { close(disk.unblocked) })
		require.NoError(t, store.Close())
		hub.cut()
		store = must(Open(config))
		defer store.Close()
		requireDraft(t, store, content.NewDraft(root), data)
	})
}

func TestCanceledBatchStopsWaitingForTheDisk(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		root := uploadBytes(t, newMachine(t, hub, 0), generateBytes(1, 40<<20))
		disk := blockedDisk{&faultyDisk{MemFS: vfs.NewMem()}, make(chan struct{})}
		store := must(Open(Config{Directory: "/data", Packs: hub, FS: disk}))
		defer store.Close()
		var callCount atomic.Int64
		hub.intercept(func(ctx context.Context, _ packstore.PriorityFunc) error {
			callCount.Add(1)
			return ctx.Err()
		})
		request := store.Prefetch(root, content.UrgencyIdle)
		time.Sleep(time.Minute)
		request.Cancel()
		time.Sleep(2 * fetch.OrphanTimeout)
		callCount.Store(0)
		close(disk.unblocked)
		time.Sleep(time.Minute)
		require.Zero(t, callCount.Load(), "batches that were still waiting for memory")
	})
}

// countingLink counts the downloads in progress.
type countingLink struct {
	*fakeHub
	downloadCount atomic.Int64
}

func (l *countingLink) ReadChunks(ctx context.Context, requests []*api.ChunkRequest, getPriority packstore.PriorityFunc, deliver func(int, *api.EncodedChunk) error) error {
	l.downloadCount.Add(1)
	defer l.downloadCount.Add(-1)
	return l.fakeHub.ReadChunks(ctx, requests, getPriority, deliver)
}

func TestHandOffDoesNotWaitForTheCacheWritesOfOtherTransfers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		other, data, disk := newMachine(t, hub, 0), generateBytes(1, 3<<20), blockedDisk{&faultyDisk{MemFS: vfs.NewMem()}, make(chan struct{})}
		largeRoot, root := uploadBytes(t, other, generateBytes(2, 40<<20)), uploadBytes(t, other, data)
		link := &countingLink{fakeHub: hub}
		store := must(Open(Config{Directory: "/data", Packs: link, FS: disk}))
		defer store.Close()
		defer close(disk.unblocked)
		store.Prefetch(largeRoot, content.UrgencyIdle)
		time.Sleep(time.Minute)
		require.Less(t, hub.bytesDown.Load(), int64(largeRoot.Size), "the prefetch waits for the disk")
		require.Zero(t, link.downloadCount.Load(), "a download in progress would occupy the link's window")

		requireDraft(t, store, content.NewDraft(root), data)
		for round := range 2 { // the bases of the deltas are downloaded chunks, then uploaded ones
			for offset := round; offset < len(data)/2; offset += 8 << 10 {
				data[offset]++
			}
			hub.bytesUp.Store(0)
			root = must(store.Upload(stageBytes(t, store, data), nil))
			require.Less(t, hub.bytesUp.Load(), int64(len(data)/10), "round %d", round)
		}
		requireDraft(t, other, content.NewDraft(root), data)
		hub.cut()
		requireDraft(t, store, content.NewDraft(root), data)
	})
}

func TestReorderedReadsOfAnSMBClientAreOnePass(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const requestCount, requestSize = 8, 1 << 20
		writer, long, short := newMachine(t, hub, 0), generateBytes(1, 32<<20), generateBytes(2, 8_000_000)
		longRoot, shortRoot := uploadBytes(t, writer, long), uploadBytes(t, writer, short)
		for _, readSize := range []int{128 << 10, requestSize} { // through the page cache, and direct
			reader, _ := newLinkedMachine(t, hub)
			source, actual, startTime := reader.Open(content.NewDraft(longRoot)), make([]byte, len(long)), time.Now()
			var requests sync.WaitGroup
			for order, index := range [requestCount]int{2, 3, 1, 0, 4, 6, 5, 7} {
				requests.Go(func() {
					time.Sleep(time.Duration(order) * time.Millisecond)
					for start := index * requestSize; start < len(long); start += requestCount * requestSize {
						for offset := start; offset < start+requestSize; offset += readSize {
							must(source.ReadAt(actual[offset:offset+readSize], int64(offset)))
						}
					}
				})
			}
			// The short file has left the hub before MaxFirstReadDelay, when the long file's first read may overtake it.
			shortWait := measureWait(t, reader, shortRoot, short, 2*roundTripTime)
			requests.Wait()
			source.Close()
			requireBytes(t, long, actual)
			require.Less(t, shortWait, roundTripTime+waitTolerance, "read size %d", readSize)
			require.Less(t, time.Since(startTime)-computeLinkTime(len(long)+len(short)), roundTripTime+waitTolerance, "read size %d", readSize)
		}
	})
}

func TestReadThatOvertookItsPredecessorTakesThePriorityOfItsPass(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const readSize = 1 << 20
		writer, short := newMachine(t, hub, 0), generateBytes(1, 3_000_000)
		shortRoot, longRoot := uploadBytes(t, writer, short), uploadBytes(t, writer, generateBytes(2, 24_000_000))
		reader, _ := newLinkedMachine(t, hub)
		source := reader.Open(content.NewDraft(longRoot))
		defer source.Close()
		require.NoError(t, reader.fetcher.Walk(longRoot, 0, longRoot.Size, fetch.NewConsumer(cache.NoReader, func() packstore.Priority { return packstore.Priority{Class: packstore.ClassAwaited} }),
			func(uint64, *api.ChunkRef) error { return nil }))
		var reads sync.WaitGroup
		for _, offset := range []int64{readSize, 0} {
			reads.Go(func() { must(source.ReadAt(make([]byte, readSize), offset)) })
			synctest.Wait()
		}
		shortWait := measureWait(t, reader, shortRoot, short, 0)
		reads.Wait()
		require.Less(t, shortWait, roundTripTime+waitTolerance)
	})
}

func TestLargeFirstReadDoesNotOvertakeAShorterFile(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, short := newMachine(t, hub, 0), generateBytes(1, 20_000_000)
		shortRoot, longRoot := uploadBytes(t, writer, short), uploadBytes(t, writer, generateBytes(2, 24_000_000))
		reader, _ := newLinkedMachine(t, hub)
		source := reader.Open(content.NewDraft(longRoot))
		defer source.Close()
		var read sync.WaitGroup
		defer read.Wait()
		read.Go(func() {
			time.Sleep(roundTripTime)
			must(source.ReadAt(make([]byte, 2*fetch.MaxPreviewSize), 0))
		})
		require.Less(t, measureWait(t, reader, shortRoot, short, 0), roundTripTime+waitTolerance)
	})
}

func TestDownloadOfAnOpenKeepsItsPriorityUntilTheFirstRead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		root, reader := uploadBytes(t, newMachine(t, hub, 0), generateBytes(1, 1000)), newMachine(t, hub, 0)
		calls := make(chan packstore.PriorityFunc, 1)
		hub.intercept(func(ctx context.Context, getPriority packstore.PriorityFunc) error {
			calls <- getPriority
			<-ctx.Done()
			return ctx.Err()
		})
		request := reader.Prefetch(root, content.UrgencyOpening)
		getPriority := <-calls
		request.Cancel()
		for _, expected := range []packstore.Class{packstore.ClassAwaited, packstore.ClassPrefetch} {
			time.Sleep(fetch.FirstReadDelay * 2 / 3)
			require.Equal(t, expected, getPriority().Class)
		}
	})
}

func TestOneSmallReadFetchesWhatTheLinkCarriesUntilTheNext(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		root := uploadBytes(t, newMachine(t, hub, 0), generateBytes(1, 16<<20))
		root.Shortcuts = nil
		reader, link := newLinkedMachine(t, hub)
		source := reader.Open(content.NewDraft(root))
		defer source.Close()
		must(source.ReadAt(make([]byte, 1<<20), 0))
		time.Sleep(time.Minute)
		require.Less(t, link.getSentBytes(), 1<<20+fetch.OpeningWindowSize+2*fetch.MaxBatchSize)
	})
}
