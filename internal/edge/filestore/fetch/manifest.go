package fetch

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

// ContentKey identifies a manifest by the chunk locations in its root.
type ContentKey = [sha256.Size]byte

// GetContentKey is equal for manifests with equal roots.
func GetContentKey(root *api.Content) ContentKey {
	digest := sha256.New()
	for _, ref := range root.GetChunks() {
		digest.Write(ref.GetHash())
		digest.Write([]byte(ref.GetPackId()))
	}
	return ContentKey(digest.Sum(nil))
}

// VisitLocalManifest visits the index and data chunks of root, except those beneath an uncached index chunk.
func (f *Fetcher) VisitLocalManifest(root *api.Content, visit func(*api.ChunkRef)) {
	// An invalid manifest is reported to its reader.
	_ = chunk.Walk(root, 0, root.GetSize(), func(parent *api.Content, index int) (*api.Content, error) {
		visit(parent.Chunks[index])
		return f.GetLocalNode(parent.Chunks[index], cache.NoReader), nil
	}, func(_ uint64, ref *api.ChunkRef) error {
		if !chunk.IsHole(ref) {
			visit(ref)
		}
		return nil
	})
}

// SeemsCached reports whether this machine has the first, the middle and the last byte of root. It downloads nothing.
func (f *Fetcher) SeemsCached(root *api.Content) bool {
	size, isCached := root.GetSize(), true
	for _, offset := range [...]uint64{size / 2, 0, size - 1} {
		if size == 0 || !isCached {
			break
		}
		_ = chunk.Walk(root, offset, offset+1, func(parent *api.Content, index int) (*api.Content, error) { // an invalid manifest is reported to its reader
			node := f.GetLocalNode(parent.Chunks[index], cache.NoReader)
			isCached = node != nil
			return node, nil
		}, func(_ uint64, ref *api.ChunkRef) error {
			isCached = f.IsLocal(ref)
			return nil
		})
	}
	return isCached
}

// ListChunks implements content.ChunkLister.
func (f *Fetcher) ListChunks(root *api.Content) (refs []*api.ChunkRef, err error) {
	consumer := NewConsumer(f.NewReader(), (&Read{}).getPriority)
	defer f.EndConsumer(consumer)
	f.StartIndex(root, consumer)
	err = f.Walk(root, 0, root.GetSize(), consumer, func(_ uint64, ref *api.ChunkRef) error {
		refs = append(refs, ref)
		return nil
	})
	return refs, err
}

// Walk is chunk.Walk with index chunks fetched as necessary.
func (f *Fetcher) Walk(root *api.Content, start, end uint64, consumer *Consumer, visit func(uint64, *api.ChunkRef) error) error {
	err := chunk.Walk(root, start, end, func(parent *api.Content, index int) (*api.Content, error) {
		return f.loadNode(parent, index, consumer)
	}, visit)
	if errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, content.ErrCorrupt) {
		return fmt.Errorf("%w: %w", content.ErrCorrupt, err)
	}
	return err
}

// StartIndex requests the index chunks of root in one round trip for each level. A later walk reports any error.
func (f *Fetcher) StartIndex(root *api.Content, owner *Consumer) {
	consumer := &Consumer{reader: owner.reader, demand: owner.demand} // another goroutine may use owner
	_ = chunk.Walk(root, 0, maxIndexedSize, func(parent *api.Content, index int) (*api.Content, error) {
		if parent.Depth > 1 {
			return f.loadNode(parent, index, consumer)
		}
		if index == slices.IndexFunc(parent.Chunks, func(ref *api.ChunkRef) bool { return !chunk.IsHole(ref) }) {
			f.start(f.selectMissing(parent.Chunks), consumer.demand, true, nil)
		}
		return nil, nil
	}, func(uint64, *api.ChunkRef) error { return nil })
}

// loadNode returns the index chunk parent.Chunks[index].
func (f *Fetcher) loadNode(parent *api.Content, index int, consumer *Consumer) (node *api.Content, err error) {
	ref := parent.Chunks[index]
	if node = f.GetLocalNode(ref, consumer.reader); node != nil {
		return node, nil
	}
	f.start(f.selectMissing(parent.Chunks[index:]), consumer.demand, true, nil) // the siblings share the round trip
	err = f.fetch([]*api.ChunkRef{ref}, consumer, func(_ int, data []byte) (err error) {
		node, err = chunk.DecodeNode(data)
		return err
	})
	return node, err
}

// GetLocalNode returns the decoded index chunk ref, or nil.
func (f *Fetcher) GetLocalNode(ref *api.ChunkRef, reader cache.Reader) *api.Content {
	node, isDecoded := f.nodes.Get(chunk.Hash(ref.Hash))
	if isDecoded {
		f.markUsed(ref, reader)
		return node
	}
	data := f.GetLocal(ref, reader, nil)
	if data == nil {
		return nil
	}
	node, err := chunk.DecodeNode(data)
	if err != nil {
		return nil // fetch reports the error
	}
	f.nodes.Add(chunk.Hash(ref.Hash), node)
	return node
}
