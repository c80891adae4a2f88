package filestore

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
)

// fakeHub implements packstore.Client in memory, with the checks of the blob service.
type fakeHub struct {
	// beforeCall, if set, can delay or fail a call.
	beforeCall                   atomic.Pointer[func(ctx context.Context, getPriority packstore.PriorityFunc) error]
	refusedBytes                 atomic.Pointer[[]byte] // a pack whose first chunk is among them fails after 4 s, whatever the order of the calls
	corruptReplyCount            atomic.Int64
	bytesUp, bytesDown, putCount atomic.Int64
	mutex                        sync.Mutex
	packs                        map[string]map[chunk.Hash][]byte
}

func newFakeHub() *fakeHub { return &fakeHub{packs: map[string]map[chunk.Hash][]byte{}} }

func (h *fakeHub) intercept(hook func(context.Context, packstore.PriorityFunc) error) {
	h.beforeCall.Store(&hook)
}

func (h *fakeHub) cut() {
	h.intercept(func(context.Context, packstore.PriorityFunc) error { return packstore.ErrUnavailable })
}

func (h *fakeHub) heal() { h.beforeCall.Store(nil) }

func (h *fakeHub) runHook(ctx context.Context, getPriority packstore.PriorityFunc) error {
	getPriority()
	if hook := h.beforeCall.Load(); hook != nil {
		return (*hook)(ctx, getPriority)
	}
	return nil
}

func (h *fakeHub) loseAllPacks() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	clear(h.packs)
}

func (h *fakeHub) loadChunks(refs ...*api.ChunkRef) (chunks [][]byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, ref := range refs {
		data := h.packs[ref.PackId][chunk.Hash(ref.Hash)]
		if data == nil {
			return nil, packstore.ErrNotFound
		}
		chunks = append(chunks, data)
	}
	return chunks, nil
}

func (h *fakeHub) PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk, getPriority packstore.PriorityFunc) error {
	if err := h.runHook(ctx, getPriority); err != nil {
		return err
	}
	if refused := h.refusedBytes.Load(); refused != nil && bytes.Contains(*refused, chunks[0].GetData()) {
		time.Sleep(4 * time.Second)
		return packstore.ErrUnavailable
	}
	stored, size := map[chunk.Hash][]byte{}, 0
	for _, encoded := range chunks {
		h.bytesUp.Add(int64(proto.Size(encoded)))
		baseData, err := h.loadChunks(encoded.Bases...)
		if err != nil {
			return err
		}
		stored[chunk.Hash(encoded.Hash)] = must(chunk.Decode(encoded, baseData))
		size += int(encoded.Length)
	}
	if len(chunks) == 0 || len(chunks) > chunk.MaxPackChunkCount || size > chunk.MaxPackSize {
		panic(fmt.Sprintf("pack of %d chunks and %d bytes", len(chunks), size))
	}
	h.putCount.Add(1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.packs[packID] = stored
	return nil
}

func (h *fakeHub) ReadChunks(ctx context.Context, requests []*api.ChunkRequest, getPriority packstore.PriorityFunc, deliver func(int, *api.EncodedChunk) error) error {
	if err := h.runHook(ctx, getPriority); err != nil {
		return err
	}
	for index, request := range requests {
		data, err := h.loadChunks(request.Chunk)
		if err != nil {
			return err
		}
		baseData, _ := h.loadChunks(request.Bases...)
		encoded := chunk.EncodeDelta(chunk.Hash(request.Chunk.Hash), data[0], request.Bases, baseData)
		if h.corruptReplyCount.Load() > 0 {
			h.corruptReplyCount.Add(-1)
			encoded.Data[len(encoded.Data)/2] ^= 1
		}
		h.bytesDown.Add(int64(proto.Size(encoded)))
		if err := deliver(index, encoded); err != nil {
			return err
		}
	}
	return nil
}

// machine is a store on a faultyDisk that can crash and restart.
type machine struct {
	*Store
	config          Config
	disk            *faultyDisk
	isReachable     atomic.Bool
	firstBlockCount atomic.Int64 // how often it was sent the start of a segment
	serving         atomic.Pointer[Store]
}

type testingT interface {
	require.TestingT
	Cleanup(func())
}

func newMachine(t testingT, hub *fakeHub, cacheSize uint64) *machine {
	m := &machine{config: Config{Directory: "/data/files", CacheSize: cacheSize, Packs: hub, Logger: slog.New(slog.DiscardHandler)}}
	m.start(t, vfs.NewCrashableMem())
	m.Sweep()
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	return m
}

func newPair(t testingT, hub *fakeHub) (primary, standby *machine) {
	primary, standby = newMachine(t, hub, 0), newMachine(t, hub, 0)
	primary.config.Peer, standby.config.Peer = partnerLink{standby}, partnerLink{primary}
	primary.crash(t, 0)
	standby.crash(t, 0)
	primary.SetRole(content.RolePrimary)
	standby.SetRole(content.RoleStandby)
	return primary, standby
}

func (m *machine) start(t testingT, memory *vfs.MemFS) {
	m.disk = &faultyDisk{MemFS: memory}
	m.config.FS = m.disk
	var err error
	m.Store, err = Open(m.config)
	require.NoError(t, err)
	m.serving.Store(m.Store)
	m.isReachable.Store(true)
}

// crash restarts the machine with unsyncedPercent of its unsynced blocks, and retains drafts.
func (m *machine) crash(t testingT, unsyncedPercent int, drafts ...*api.Draft) {
	m.isReachable.Store(false)
	survivor := m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))})
	require.NoError(t, m.Close())
	m.start(t, survivor)
	for _, draft := range drafts {
		m.Retain(draft)
	}
	m.Sweep()
}

// listFiles omits spare segment files.
func (m *machine) listFiles(directory string) []string {
	return slices.DeleteFunc(m.listAllFiles(directory), func(path string) bool { return strings.HasSuffix(path, ".spare") })
}

func (m *machine) listAllFiles(directory string) []string {
	var paths []string
	for _, name := range must(m.disk.List(m.config.Directory + "/" + directory)) {
		paths = append(paths, m.config.Directory+"/"+directory+"/"+name)
	}
	return paths
}

type partnerLink struct{ partner *machine }

func (l partnerLink) CallSegment(ctx context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
	if !l.partner.isReachable.Load() {
		return nil, io.ErrClosedPipe
	}
	if write := request.GetWrite(); len(write.GetBlocks()) > 0 && write.FirstBlock == 0 {
		l.partner.firstBlockCount.Add(1)
	}
	return l.partner.serving.Load().CallSegment(ctx, request)
}

func generateBytes(seed uint64, length int) []byte {
	data := make([]byte, length)
	key := binary.LittleEndian.AppendUint64(make([]byte, 8), seed)
	cipher.NewCTR(must(aes.NewCipher(key)), key).XORKeyStream(data, data) // fast under the race detector
	return data
}

func writeAt(t require.TestingT, target content.File, data []byte, offset int) {
	count, err := target.WriteAt(data, int64(offset))
	require.NoError(t, err)
	require.Equal(t, len(data), count)
}

// stageBytes returns a retained draft of a new file.
func stageBytes(t require.TestingT, store content.Store, data []byte) *api.Draft {
	target := store.Open(nil)
	defer target.Close()
	writeAt(t, target, data, 0)
	return target.Snapshot()
}

func uploadDraft(t require.TestingT, store content.Store, draft *api.Draft) *api.Content {
	transfer := &content.Transfer{}
	root, err := store.Upload(draft, transfer)
	require.NoError(t, err)
	require.Zero(t, transfer.RemainingBytes.Load())
	require.Less(t, proto.Size(root), 2200)
	if m, isMachine := store.(*machine); isMachine {
		m.fetcher.FlushCache()
	}
	return root
}

func uploadBytes(t require.TestingT, store content.Store, data []byte) *api.Content {
	draft := stageBytes(t, store, data)
	defer store.Release(draft)
	return uploadDraft(t, store, draft)
}

// readDraft reads in the sizes that the kernel uses.
func readDraft(store content.Store, draft *api.Draft) ([]byte, error) {
	source := store.Open(draft)
	defer source.Close()
	data := make([]byte, source.Size())
	for offset := 0; offset < len(data); offset += 128 << 10 {
		if _, err := source.ReadAt(data[offset:min(offset+128<<10, len(data))], int64(offset)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func requireBytes(t require.TestingT, expected, actual []byte) {
	require.Equal(t, len(expected), len(actual))
	require.True(t, string(expected) == string(actual), "the bytes differ")
}

func requireDraft(t require.TestingT, store content.Store, draft *api.Draft, expected []byte) {
	actual, err := readDraft(store, draft)
	require.NoError(t, err)
	requireBytes(t, expected, actual)
}

func waitUntil(t require.TestingT, condition func() bool) {
	require.Eventually(t, condition, time.Minute, 2*time.Millisecond)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
