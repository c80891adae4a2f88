package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/hub/admission"
	"leasefs/internal/storage/objectstore"
)

var testPackID = strings.Repeat("a", 26)

func newChunks(texts ...string) (chunks []*api.EncodedChunk) {
	for _, text := range texts {
		data := bytes.Repeat([]byte(text), 1000)
		chunks = append(chunks, chunk.Encode(sha256.Sum256(data), data))
	}
	return chunks
}

func newStore(t testing.TB) objectstore.Store {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	return store
}

func newTestReservation() *admission.Reservation {
	return admission.NewBudget(budgetBytes).NewReservation("leeds")
}

func putChunks(t *testing.T, r *packRepository, chunks []*api.EncodedChunk) error {
	return r.put(t.Context(), testPackID, slices.Clone(chunks), newTestReservation())
}

func readChunks(t *testing.T, r *packRepository, expected []*api.EncodedChunk) error {
	var requests []*api.ChunkRequest
	for _, encoded := range expected {
		requests = append(requests, &api.ChunkRequest{Chunk: &api.ChunkRef{PackId: testPackID, Hash: encoded.Hash}})
	}
	actual, err := r.read(t.Context(), requests, newTestReservation())
	if err == nil {
		var list api.ChunkList
		require.NoError(t, proto.Unmarshal(actual, &list))
		require.True(t, proto.Equal(&api.ChunkList{Chunks: expected}, &list))
	}
	return err
}

func TestDamagedPackIsNeverServedAndIsRepaired(t *testing.T) {
	store, chunks := newStore(t), newChunks("one", "two")
	pack, err := chunk.EncodePack(chunks)
	require.NoError(t, err)
	flipBit := func(index int) []byte {
		damaged := bytes.Clone(pack)
		damaged[index] ^= 1
		return damaged
	}
	for _, damaged := range [][]byte{flipBit(20), flipBit(len(pack) - 8), pack[:len(pack)-1], nil} {
		require.NoError(t, store.Put(t.Context(), GetPackKey(testPackID), damaged))
		reader := newPackRepository(store)
		require.ErrorIs(t, readChunks(t, reader, chunks), errMissingChunk)
		require.NoError(t, putChunks(t, newPackRepository(store), chunks))
		require.NoError(t, readChunks(t, reader, chunks))
	}
}

func TestPackIDCannotBeReusedForOtherChunks(t *testing.T) {
	store, chunks := newStore(t), newChunks("one", "two")
	require.NoError(t, putChunks(t, newPackRepository(store), chunks))
	require.ErrorIs(t, putChunks(t, newPackRepository(store), newChunks("one", "other")), errInvalidRequest)
	require.NoError(t, readChunks(t, newPackRepository(store), chunks))
}

func TestReadFollowsARewrittenPack(t *testing.T) {
	store, chunks := newStore(t), newChunks("one", "two", "three")
	require.NoError(t, putChunks(t, newPackRepository(store), chunks))
	reader := newPackRepository(store)
	require.NoError(t, readChunks(t, reader, chunks[:1]))
	compacted, err := chunk.EncodePack(chunks[2:])
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), GetPackKey(testPackID), compacted))
	require.NoError(t, readChunks(t, reader, chunks[2:]))
	require.ErrorIs(t, readChunks(t, reader, chunks[1:2]), errMissingChunk)
}

func TestOnlyAwaitedReadsLoadChunksWithTheIndex(t *testing.T) {
	store, data := newStore(t), make([]byte, chunk.MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	require.NoError(t, putChunks(t, newPackRepository(store), []*api.EncodedChunk{chunk.Encode(sha256.Sum256(data), data)}))
	for _, isBackground := range []bool{false, true} {
		origin := &caller{}
		origin.isBackground.Store(isBackground)
		_, prefix, err := newPackRepository(store).loadIndex(context.WithValue(t.Context(), callerKey{}, origin), testPackID, len(data))
		require.NoError(t, err)
		require.Equal(t, !isBackground, bytes.Contains(prefix, data))
	}
}

func TestInvalidReadsAreRefused(t *testing.T) {
	valid := &api.ChunkRequest{Chunk: &api.ChunkRef{PackId: testPackID, Hash: make([]byte, sha256.Size), Length: chunk.MaxSize}}
	for _, requests := range [][]*api.ChunkRequest{
		nil, {{}},
		{{Chunk: &api.ChunkRef{PackId: "../" + testPackID[3:], Hash: valid.Chunk.Hash}}},
		{{Chunk: &api.ChunkRef{PackId: testPackID, Hash: []byte("short")}}},
		slices.Repeat([]*api.ChunkRequest{valid}, chunk.MaxPackSize/chunk.MaxSize+1),
	} {
		_, err := newPackRepository(newStore(t)).read(t.Context(), requests, newTestReservation())
		require.ErrorIs(t, err, errInvalidRequest)
	}
}

func TestCacheEvictsByBytes(t *testing.T) {
	var released []int
	c := newCache[string](1000+2*entryOverheadBytes, func(size int) int { return size }, func(size int) { released = append(released, size) })
	c.put("old", 500)
	c.put("used", 500)
	c.put("used", 500)
	require.Equal(t, []string{"old", "used"}, c.entries.Keys())
	c.put("new", 1)
	require.Equal(t, []string{"used", "new"}, c.entries.Keys())
	c.put("oversized", 10_000)
	require.Zero(t, c.entries.Len())
	require.Equal(t, []int{500, 500, 500, 1, 10_000}, released)
}

func FuzzPutPack(f *testing.F) {
	valid, err := proto.Marshal(&api.ChunkList{Chunks: newChunks("one")})
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, message []byte) {
		store := newStore(t)
		chunks, err := decodeChunkList(message)
		if err != nil || putChunks(t, newPackRepository(store), chunks) != nil {
			return
		}
		for _, encoded := range chunks {
			_, err := newPackRepository(store).loadBases(t.Context(), []*api.ChunkRef{{PackId: testPackID, Hash: encoded.Hash}})
			require.NoError(t, err)
		}
	})
}

// stalledStore ignores the context of a read, as a disk does.
type stalledStore struct {
	objectstore.Store
	resumed chan struct{}
}

func (s stalledStore) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	<-s.resumed
	return s.Store.Get(context.Background(), key, offset, length)
}

func TestLoadChunksEndsAtItsTimeout(t *testing.T) {
	store, chunks := stalledStore{newStore(t), make(chan struct{})}, newChunks("a")
	require.NoError(t, putChunks(t, newPackRepository(store.Store), chunks))
	server := NewServer(Options{Store: store})
	refs := []*api.ChunkRef{{Hash: chunks[0].Hash, Length: uint64(chunks[0].Length), PackId: testPackID}}
	_, err := server.LoadChunks(refs, time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	close(store.resumed)
	loaded, err := server.LoadChunks(refs, time.Minute)
	require.NoError(t, err)
	require.Equal(t, chunks[0].Hash, loaded[0].Hash)
}
