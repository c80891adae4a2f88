package filestore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
)

// editBytes changes editCount ranges of editSize bytes. Every second edit is an insertion.
func editBytes(data []byte, seed uint64, editCount, editSize int) []byte {
	var parts [][]byte
	for index, stride := 0, len(data)/editCount; index < editCount; index++ {
		part := data[index*stride : (index+1)*stride]
		if index == editCount-1 {
			part = data[index*stride:]
		}
		offset := (stride - editSize) / 4 * (1 + index%3)
		parts = append(parts, part[:offset], generateBytes(seed<<8+uint64(index), editSize), part[offset+index%2*editSize:])
	}
	return slices.Concat(parts...)
}

func TestChangedChunksTravelAsDeltas(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		const editCount, editSize = 20, 50_000
		writer, reader, data := newMachine(t, hub, 0), newMachine(t, hub, 0), generateBytes(1, 10<<20)
		requireDraft(t, reader, content.NewDraft(uploadBytes(t, writer, data)), data)
		hub.bytesUp.Store(0)
		hub.bytesDown.Store(0)
		data = editBytes(data, 2, editCount, editSize)
		draft := content.NewDraft(uploadBytes(t, writer, data))
		requireDraft(t, reader, draft, data)
		require.Less(t, hub.bytesUp.Load(), int64(editCount*editSize*5/4))
		require.Less(t, hub.bytesDown.Load(), int64(editCount*editSize*5/4))
		requireDraft(t, newMachine(t, hub, 0), draft, data)
	})
}

func TestDeltaWithALostBaseIsSentWhole(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 10_000)
		uploadBytes(t, m, data)
		hub.loseAllPacks()
		data[5000]++
		root := uploadBytes(t, m, data)
		require.NotEmpty(t, root.Chunks[0].Similar)
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
	})
}

func TestUploadStartsDuringTheWrite(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 12<<20)
		target := m.Open(nil)
		for offset := 0; offset < len(data); offset += 1 << 20 {
			writeAt(t, target, data[offset:offset+1<<20], offset)
			synctest.Wait()
		}
		require.Greater(t, hub.bytesUp.Load(), int64(len(data)-earlyUploadThreshold))
		writeAt(t, target, []byte("header"), 0)
		copy(data, "header")
		root := uploadDraft(t, m, target.Snapshot())
		require.Less(t, hub.bytesUp.Load(), int64(len(data)+len(data)/100))
		requireDraft(t, newMachine(t, hub, 0), content.NewDraft(root), data)
	})
}

func TestWriterWithoutAStandbyWaitsForTheLinkUnlessItIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		m, data := newMachine(t, hub, 0), generateBytes(1, 24<<20)
		hub.delay()
		stageBytes(t, m, data)
		require.Greater(t, hub.bytesUp.Load(), int64(len(data)-18<<20))

		hub.intercept(func(context.Context, packstore.PriorityFunc) error {
			time.Sleep(4 * time.Second)
			return packstore.ErrUnavailable
		})
		startTime := time.Now()
		stageBytes(t, m, generateBytes(2, len(data)))
		require.Less(t, time.Since(startTime), 9*time.Second, "the writer waits for at most two failed uploads")
	})
}

func TestWaitingOfficeDownloadsDuringTheUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		holder, waiter, data := newMachine(t, hub, 0), newMachine(t, hub, 0), generateBytes(1, 12<<20)
		var mutex sync.Mutex
		var linkFreeTime time.Time
		hub.intercept(func(_ context.Context, getPriority packstore.PriorityFunc) error {
			if getPriority().Class != packstore.ClassAwaited { // the holder's link takes one pack a second
				mutex.Lock()
				linkFreeTime = time.Now().Add(max(time.Until(linkFreeTime), 0) + time.Second)
				delay := time.Until(linkFreeTime)
				mutex.Unlock()
				time.Sleep(delay)
			}
			return nil
		})
		draft, transfer, roots := stageBytes(t, holder, data), &content.Transfer{}, make(chan *api.Content, 1)
		go func() { roots <- must(holder.Upload(draft, transfer)) }()
		for len(roots) == 0 {
			waiter.Prefetch(transfer.Partial.Load(), content.UrgencyAwaited)
			time.Sleep(100 * time.Millisecond)
		}
		require.Greater(t, hub.bytesDown.Load(), int64(len(data)*3/4))
		requireDraft(t, waiter, content.NewDraft(<-roots), data)
		require.Less(t, hub.bytesDown.Load(), int64(len(data)+len(data)/100))
	})
}

func TestStandbyCopiesWhatThePrimaryUploadsOrReads(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		primary, standby := newPair(t, hub)
		saved, read := generateBytes(1, 3<<20), generateBytes(2, 3<<20)
		savedDraft := content.NewDraft(uploadBytes(t, primary, saved))
		readDraft := content.NewDraft(uploadBytes(t, newMachine(t, hub, 0), read))
		requireDraft(t, primary, readDraft, read)
		hub.cut()
		time.Sleep(time.Minute)
		primary.isReachable.Store(false)
		requireDraft(t, standby, savedDraft, saved)
		requireDraft(t, standby, readDraft, read)
	})
}

func TestJoiningStandbyCopiesThePrimarysCache(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		primary, standby := newPair(t, hub)
		standby.isReachable.Store(false)
		data := generateBytes(1, 3<<20)
		draft := content.NewDraft(uploadBytes(t, primary, data))
		time.Sleep(time.Minute)
		standby.crash(t, 0)
		hub.cut()
		standby.SetRole(content.RoleStandby)
		time.Sleep(time.Minute)
		primary.isReachable.Store(false)
		requireDraft(t, standby, draft, data)
	})
}

func TestShortFilesArePrefetchedInTheOrderOfTheRequests(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, hub *fakeHub) {
		writer, reader := newMachine(t, hub, 0), newMachine(t, hub, 0)
		var roots []*api.Content
		for index, size := range []int{9000, 100, 5000} {
			roots = append(roots, uploadBytes(t, writer, generateBytes(uint64(index), size)))
		}
		priorities := make(chan uint64, len(roots))
		hub.intercept(func(ctx context.Context, getPriority packstore.PriorityFunc) error {
			priorities <- getPriority().RemainingBytes
			<-ctx.Done()
			return ctx.Err()
		})
		var actual []uint64
		for _, root := range roots {
			reader.Prefetch(root, content.UrgencyIdle)
			actual = append(actual, <-priorities)
		}
		require.IsIncreasing(t, actual)
	})
}
