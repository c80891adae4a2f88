package filestore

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

// contentKey identifies a manifest by the chunk locations in its root.
type contentKey = [sha256.Size]byte

// getContentKey is equal for manifests with equal roots.
func getContentKey(root *api.Content) contentKey {
	digest := sha256.New()
	for _, ref := range root.GetChunks() {
		digest.Write(ref.GetHash())
		digest.Write([]byte(ref.GetPackId()))
	}
	return contentKey(digest.Sum(nil))
}

// visitLocalManifest visits the index and data chunks of root, except those beneath an uncached index chunk.
func (f *fetcher) visitLocalManifest(root *api.Content, visit func(*api.ChunkRef)) {
	// An invalid manifest is reported to its reader.
	_ = chunk.Walk(root, 0, root.GetSize(), func(parent *api.Content, index int) (*api.Content, error) {
		visit(parent.Chunks[index])
		return f.getLocalNode(parent.Chunks[index], cache.NoReader), nil
	}, func(_ uint64, ref *api.ChunkRef) error {
		if !chunk.IsHole(ref) {
			visit(ref)
		}
		return nil
	})
}

// ListChunks implements content.ChunkLister.
func (f *fetcher) ListChunks(root *api.Content) (refs []*api.ChunkRef, err error) {
	source := newContentSource(f.newReader(), (&baseRead{}).getPriority)
	defer f.endContentSource(source)
	f.startIndex(root, source)
	err = f.walk(root, 0, root.GetSize(), source, func(_ uint64, ref *api.ChunkRef) error {
		refs = append(refs, ref)
		return nil
	})
	return refs, err
}

// walk is chunk.Walk with index chunks fetched as necessary.
func (f *fetcher) walk(root *api.Content, start, end uint64, source *contentSource, visit func(uint64, *api.ChunkRef) error) error {
	err := chunk.Walk(root, start, end, func(parent *api.Content, index int) (*api.Content, error) {
		return f.loadNode(parent, index, source)
	}, visit)
	if errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, content.ErrCorrupt) {
		return fmt.Errorf("%w: %w", content.ErrCorrupt, err)
	}
	return err
}

// startIndex requests the index chunks of root in one round trip for each level. A later walk reports any error.
func (f *fetcher) startIndex(root *api.Content, owner *contentSource) {
	source := &contentSource{reader: owner.reader, demand: owner.demand} // another goroutine may use owner
	_ = chunk.Walk(root, 0, maxIndexedSize, func(parent *api.Content, index int) (*api.Content, error) {
		if parent.Depth > 1 {
			return f.loadNode(parent, index, source)
		}
		if index == slices.IndexFunc(parent.Chunks, func(ref *api.ChunkRef) bool { return !chunk.IsHole(ref) }) {
			f.start(f.selectMissing(parent.Chunks), source.demand, true, nil)
		}
		return nil, nil
	}, func(uint64, *api.ChunkRef) error { return nil })
}

// loadNode returns the index chunk parent.Chunks[index].
func (f *fetcher) loadNode(parent *api.Content, index int, source *contentSource) (node *api.Content, err error) {
	ref := parent.Chunks[index]
	if node = f.getLocalNode(ref, source.reader); node != nil {
		return node, nil
	}
	f.start(f.selectMissing(parent.Chunks[index:]), source.demand, true, nil) // the siblings share the round trip
	err = f.fetch([]*api.ChunkRef{ref}, source, func(_ int, data []byte) (err error) {
		node, err = chunk.DecodeNode(data)
		return err
	})
	return node, err
}

// getLocalNode returns the decoded index chunk ref, or nil.
func (f *fetcher) getLocalNode(ref *api.ChunkRef, reader cache.Reader) *api.Content {
	node, isDecoded := f.nodes.Get(chunk.Hash(ref.Hash))
	if isDecoded {
		f.markUsed(ref, reader)
		return node
	}
	data := f.getLocal(ref, reader, nil)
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
