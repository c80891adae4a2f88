package filestore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/chunk"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
)

const (
	maxCacheReadSize    = 2<<20 - chunk.MaxSize
	partnerCacheTimeout = time.Second // adds to the time that an unavailable read takes
	maxWarmQueueLength  = 4096        // more are ignored
	warmPauseFactor     = 3           // copying takes at most a quarter of the time, so that saves keep the LAN and disk
)

// CallSegment implements content.Peer for the partner.
func (s *Store) CallSegment(_ context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error) {
	if read := request.GetCacheRead(); read != nil {
		return s.serveCacheRead(read.Chunks)
	}
	if root := request.GetWarm(); root != nil {
		enqueue(s.warmer.copyQueue, root)
	}
	return s.segments.Serve(request)
}

func (s *Store) serveCacheRead(refs []*api.ChunkRef) (*api.SegmentResponse, error) {
	if len(refs) > maxBatchChunkCount || slices.ContainsFunc(refs, func(ref *api.ChunkRef) bool { return len(ref.GetHash()) != sha256.Size }) {
		return nil, fmt.Errorf("cache read of %d chunks exceeds the limit of %d or has an invalid hash", len(refs), maxBatchChunkCount)
	}
	response, size := &api.SegmentResponse{}, 0
	for _, ref := range refs {
		data := s.fetcher.getLocal(ref, cache.NoReader, nil)
		response.Chunks = append(response.Chunks, data)
		if size += len(data); size > maxCacheReadSize {
			break
		}
	}
	return response, nil
}

// readFromPartner returns the verified bytes of each of refs, or nil where the partner has none.
func (s *Store) readFromPartner(refs []*api.ChunkRef) [][]byte {
	chunks := make([][]byte, len(refs))
	if s.config.Peer == nil {
		return chunks
	}
	ctx, cancel := context.WithTimeout(s.tasks.Context(), partnerCacheTimeout)
	defer cancel()
	response, err := s.config.Peer.CallSegment(ctx, &api.SegmentRequest{Operation: &api.SegmentRequest_CacheRead{CacheRead: &api.CacheRead{Chunks: refs}}})
	if err != nil {
		s.config.Logger.Debug("cannot read the partner's cache", "error", err)
		return chunks
	}
	for index, data := range response.Chunks[:min(len(refs), len(response.Chunks))] {
		if sha256.Sum256(data) == chunk.Hash(refs[index].Hash) {
			chunks[index] = data
		}
	}
	return chunks
}

// warmer keeps the standby's cache close to the primary's, without using the office's link, so that files
// stay readable after a failover during an outage. The primary announces each manifest that it uploaded or
// read, and the standby copies the chunks that it lacks. Anything may be skipped.
type warmer struct {
	store                    *Store
	announceQueue, copyQueue chan *api.Content
}

func newWarmer(store *Store) *warmer {
	w := &warmer{store, make(chan *api.Content, maxWarmQueueLength), make(chan *api.Content, maxWarmQueueLength)}
	store.tasks.Go(func() { w.drain(w.announceQueue, w.sendAnnouncement) })
	store.tasks.Go(func() {
		w.drain(w.copyQueue, func(root *api.Content) {
			if root.Size <= store.estimateCacheCapacity()/2 {
				w.copyContent(root)
			}
		})
	})
	return w
}

func enqueue(queue chan<- *api.Content, root *api.Content) {
	select {
	case queue <- root:
	default:
	}
}

func (w *warmer) drain(queue <-chan *api.Content, handle func(*api.Content)) {
	for {
		select {
		case root := <-queue:
			handle(root)
		case <-w.store.tasks.Context().Done():
			return
		}
	}
}

func (w *warmer) announce(root *api.Content) {
	if root.GetSize() > 0 && w.store.segments.GetRole() == content.RolePrimary {
		enqueue(w.announceQueue, root)
	}
}

func (w *warmer) sendAnnouncement(root *api.Content) {
	if _, err := w.store.segments.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Warm{Warm: root}}); err != nil {
		w.store.config.Logger.Debug("cannot announce content to the standby", "error", err)
	}
}

// copyContent makes one pass per level of the manifest, because each reveals the next.
func (w *warmer) copyContent(root *api.Content) {
	for range min(root.Depth, chunk.MaxDepth) + 1 {
		var batch []*api.ChunkRef
		var batchSize uint64
		isPartnerUseful := true
		w.store.visitLocalManifest(root, func(ref *api.ChunkRef) {
			if !isPartnerUseful || w.store.fetcher.isLocal(ref) {
				return
			}
			if batch, batchSize = append(batch, ref), batchSize+estimateSize(ref); batchSize >= maxBatchSize || len(batch) == maxBatchChunkCount {
				isPartnerUseful = w.copyChunks(batch)
				batch, batchSize = nil, 0
			}
		})
		if len(batch) > 0 {
			w.copyChunks(batch)
		}
	}
}

func (w *warmer) copyChunks(refs []*api.ChunkRef) (hasCopied bool) {
	startTime := time.Now()
	for index, data := range w.store.readFromPartner(refs) {
		if data != nil {
			w.store.fetcher.putLocal(refs[index], data, chunk.ComputeSketch(data), cache.NoReader)
			hasCopied = true
		}
	}
	return w.store.tasks.Sleep(warmPauseFactor*time.Since(startTime)) && hasCopied
}
