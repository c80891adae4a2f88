package bulk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/hub/blob"
)

var slowLink = wanem.Conditions{RTT: 10 * time.Millisecond, BitsPerSecond: 20_000_000}

func TestReadSpansPacksAndStreams(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		first, second := newTestPack(1), newTestPack(40)
		for _, p := range []*testPack{first, second, second} {
			require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
		}
		requests := slices.Repeat(slices.Concat(second.requests, first.requests), 7)
		require.Greater(t, len(requests)*testChunkBytes, chunk.MaxPackSize)
		require.NoError(t, f.verifyRead(t.Context(), requests, ordinaryPriority, nil))
	})
}

func TestDeltasTravelInBothDirections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		base, edited := newTestPack(1), newTestPack(0)
		data := slices.Insert(bytes.Clone(base.data[0]), 1000, []byte("inserted")...)
		bases := []*api.ChunkRef{base.requests[0].Chunk}
		edited.addChunk(data, chunk.EncodeDelta(sha256.Sum256(data), data, bases, base.data))

		require.ErrorIs(t, f.PutPack(t.Context(), edited.id, edited.chunks, ordinaryPriority), packstore.ErrNotFound)
		require.NoError(t, f.PutPack(t.Context(), base.id, base.chunks, ordinaryPriority))
		require.NoError(t, f.PutPack(t.Context(), edited.id, edited.chunks, ordinaryPriority))
		require.NoError(t, f.verifyRead(t.Context(), edited.requests, ordinaryPriority, nil))

		edited.requests[0].Bases = bases
		require.NoError(t, f.ReadChunks(t.Context(), edited.requests, ordinaryPriority, func(_ int, encoded *api.EncodedChunk) error {
			require.Less(t, len(encoded.Data), 1000)
			_, err := chunk.Decode(encoded, base.data)
			return err
		}))
		edited.requests[0].Bases = []*api.ChunkRef{newTestPack(1).requests[0].Chunk}
		require.NoError(t, f.verifyRead(t.Context(), edited.requests, ordinaryPriority, nil), "a missing base yields the whole chunk")
	})
}

func TestPermanentErrors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		p := newTestPack(2)
		require.ErrorIs(t, f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil), packstore.ErrNotFound)
		p.chunks[1].Data[5] ^= 1
		err := f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority)
		require.ErrorContains(t, err, "corrupt")
		require.NotErrorIs(t, err, packstore.ErrUnavailable)
		stored, err := f.store.List(t.Context(), blob.PackKeyPrefix, "", 1)
		require.NoError(t, err)
		require.Empty(t, stored)

		require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks[:1], ordinaryPriority))
		require.ErrorIs(t, f.ReadChunks(t.Context(), p.requests[:1], ordinaryPriority,
			func(int, *api.EncodedChunk) error { return syscall.ENOSPC }), syscall.ENOSPC)
		f.Close()
		require.ErrorIs(t, f.verifyRead(t.Context(), p.requests[:1], ordinaryPriority, nil), packstore.ErrUnavailable)
	})
}

func TestTransfersSurviveBrokenConnections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, slowLink)
		p := newTestPack(16)
		f.store.setHook(sync.OnceValue(func() error { f.closeConnections(); return nil }))
		require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
		require.NoError(t, f.verifyRead(t.Context(), p.requests, ordinaryPriority, func(index int) {
			switch index {
			case 2:
				f.servers[0].Close()
			case 8:
				f.closeConnections()
			}
		}))
	})
}

func TestCutFailsQueuedCallsAndHealResumes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, slowLink)
		p := newTestPack(16)
		require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
		f.setCut(true)
		errs := make(chan error)
		const callCount = 20
		for range callCount / 2 {
			go func() { errs <- f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority) }()
			go func() { errs <- f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil) }()
		}
		for range callCount {
			require.ErrorIs(t, <-errs, packstore.ErrUnavailable)
		}
		f.setCut(false)
		require.Eventually(t, func() bool { return f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil) == nil }, time.Minute, time.Millisecond)
	})
}

func TestSlowStoreIsNotAStall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		f.store.setHook(func() error { time.Sleep(stallTimeout + time.Second); return nil })
		p := newTestPack(1)
		require.NoError(t, f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority))
	})
}

func TestFailingStoreIsUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		f.store.setHook(func() error { return errors.New("disk failure") })
		p := newTestPack(1)
		err := f.PutPack(t.Context(), p.id, p.chunks, ordinaryPriority)
		require.ErrorIs(t, err, packstore.ErrUnavailable)
		require.ErrorContains(t, err, "disk failure")
		f.store.setHook(func() error { return nil })
		require.ErrorIs(t, f.verifyRead(t.Context(), p.requests, ordinaryPriority, nil), packstore.ErrNotFound, "only durable chunks are served")
	})
}

func TestCancellationEndsACall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, wanem.Conditions{})
		ctx, cancel := context.WithCancel(t.Context())
		f.store.setHook(func() error { cancel(); <-t.Context().Done(); return ctx.Err() })
		p := newTestPack(1)
		require.ErrorIs(t, f.PutPack(ctx, p.id, p.chunks, ordinaryPriority), context.Canceled)
	})
}

func FuzzDeliverChunks(f *testing.F) {
	f.Add([]byte{0x0a, 0x02, 0x10, 0x01, 0x0a, 0x05})
	f.Fuzz(func(t *testing.T, message []byte) {
		d := &download{requests: make([]*api.ChunkRequest, 2), deliver: func(index int, _ *api.EncodedChunk) error {
			require.Less(t, index, 2)
			return nil
		}}
		rest, _ := d.deliverChunks(message)
		require.True(t, bytes.HasSuffix(message, rest))
	})
}

func TestKnownOutageFailsDownloadsWithoutWaiting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, slowLink)
		control := f.dial(0, false)
		require.NoError(t, control.WaitConnected(t.Context()))
		require.Zero(t, control.MeasureOutage())
		f.measureOutage = control.MeasureOutage
		for _, server := range f.servers {
			server.Close()
		}
		require.Eventually(t, func() bool { return control.MeasureOutage() >= stallTimeout }, time.Minute, 10*time.Millisecond)
		// A call that waited for anything would return the context's error.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, f.verifyRead(ctx, newTestPack(1).requests, ordinaryPriority, nil), packstore.ErrUnavailable)
	})
}

func TestReadOutlastsSilenceWhileTheControlConnectionWorks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, pack := newFixture(t, wanem.Conditions{RTT: 100 * time.Millisecond}), newTestPack(2)
		require.NoError(t, f.PutPack(t.Context(), pack.id, pack.chunks, ordinaryPriority))
		f.measureOutage = func() time.Duration { return 0 }
		f.setCut(true)
		time.AfterFunc(overloadTimeout/2, func() { f.setCut(false) })
		require.NoError(t, f.verifyRead(t.Context(), pack.requests, ordinaryPriority, nil))

		f.setCut(true)
		startTime := time.Now()
		require.ErrorIs(t, f.verifyRead(t.Context(), pack.requests, ordinaryPriority, nil), packstore.ErrUnavailable)
		require.InDelta(t, overloadTimeout, time.Since(startTime), float64(time.Second))
	})
}
