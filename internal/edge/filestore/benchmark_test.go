package filestore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
)

const benchmarkFileSize = 256 << 20

// discardingHub accepts every pack at once, or none.
type discardingHub struct {
	packstore.Client
	err error
}

func (h *discardingHub) PutPack(context.Context, string, []*api.EncodedChunk, packstore.PriorityFunc) error {
	return h.err
}

func openOnDisk(b testing.TB, packs packstore.Client, peer content.Peer) *Store {
	store := must(Open(Config{Directory: b.TempDir(), CacheSize: 1 << 30, Packs: packs, Peer: peer}))
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	store.Sweep()
	return store
}

func BenchmarkSaveOnBothMachines(b *testing.B) {
	for _, size := range []int{50_000, 1 << 20, 10 << 20, benchmarkFileSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			hub, data := &discardingHub{err: packstore.ErrUnavailable}, generateBytes(1, size)
			primary := openOnDisk(b, hub, openOnDisk(b, hub, nil))
			primary.SetRole(content.RolePrimary)
			b.SetBytes(int64(size))
			for b.Loop() {
				draft := stageBytes(b, primary, data)
				var copies errgroup.Group
				copies.Go(func() error { return primary.Sync(draft) })
				copies.Go(func() error { return primary.Replicate(draft) })
				require.NoError(b, copies.Wait())
				primary.Release(draft)
			}
		})
	}
}

func BenchmarkWriteAndUpload(b *testing.B) {
	for _, name := range []string{"new", "known", "delta"} {
		b.Run(name, func(b *testing.B) {
			store, data := openOnDisk(b, &discardingHub{}, nil), generateBytes(0, benchmarkFileSize)
			uploadBytes(b, store, data)
			b.SetBytes(benchmarkFileSize)
			for seed := uint64(1); b.Loop(); seed++ {
				b.StopTimer()
				if name == "new" {
					data = generateBytes(seed, benchmarkFileSize)
				}
				for offset := 0; name == "delta" && offset < len(data); offset += 32 << 10 {
					data[offset]++
				}
				b.StartTimer()
				uploadBytes(b, store, data)
			}
		})
	}
}

func BenchmarkReadCached(b *testing.B) {
	store, data := openOnDisk(b, &discardingHub{}, nil), generateBytes(0, benchmarkFileSize)
	draft := content.NewDraft(uploadBytes(b, store, data))
	b.SetBytes(benchmarkFileSize)
	for b.Loop() {
		source := store.Open(draft)
		for offset := int64(0); offset < benchmarkFileSize; offset += 128 << 10 {
			must(source.ReadAt(data[:128<<10], offset))
		}
		source.Close()
	}
}

func BenchmarkRandomWrite(b *testing.B) {
	target, page := openOnDisk(b, &discardingHub{}, nil).Open(nil), generateBytes(1, 4096)
	defer target.Close()
	b.SetBytes(int64(len(page)))
	for b.Loop() {
		must(target.WriteAt(page, rand.Int64N(benchmarkFileSize)&^4095))
	}
}
