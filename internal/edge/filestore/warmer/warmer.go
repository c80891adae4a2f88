// Package warmer copies the primary's cache to the standby, and serves the partner's reads of the cache.
//
// Invariant: it never uses the office's link, and caches no chunk without verification.
package warmer

import (
	"crypto/sha256"
	"log/slog"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/segment"
	"leasefs/internal/edge/filestore/task"
)

const (
	maxWarmQueueLength = 4096        // more are ignored
	warmPauseFactor    = 3           // copying takes at most a quarter of the time, so that saves keep the LAN and disk
	joinDelay          = time.Second // the pair's catch-up goes first
)

// Config holds the dependencies of a Warmer.
type Config struct {
	Cache    *cache.Cache
	Segments *segment.Store // knows the role, and calls the partner
	Fetcher  *fetch.Fetcher
	// EstimateCacheCapacity returns, without I/O, what the cache can hold now.
	EstimateCacheCapacity func() uint64
	Tasks                 *task.Group
	Logger                *slog.Logger
}

// Warmer keeps the standby's cache close to the primary's, without using the office's link, so that files
// stay readable after a failover during an outage. The primary announces each manifest that it uploaded or
// read, and the standby copies the chunks that it lacks. Anything may be skipped.
type Warmer struct {
	config                   Config
	announceQueue, copyQueue chan *api.Content
	joinSignal               chan struct{}
}

// New starts the tasks of both roles.
func New(config Config) *Warmer {
	w := &Warmer{config, make(chan *api.Content, maxWarmQueueLength), make(chan *api.Content, maxWarmQueueLength), make(chan struct{}, 1)}
	config.Tasks.Go(w.copyCacheOnJoin)
	config.Tasks.Go(func() { task.DrainQueue(config.Tasks, w.announceQueue, w.sendAnnouncement) })
	config.Tasks.Go(func() {
		task.DrainQueue(config.Tasks, w.copyQueue, func(root *api.Content) {
			if root.Size <= config.EstimateCacheCapacity()/2 {
				w.CopyContent(root)
				reader := config.Fetcher.NewReader() // so that both caches protect the same files
				config.Fetcher.VisitLocalManifest(root, func(ref *api.ChunkRef) { config.Cache.MarkUsed(chunk.GetPrefix(ref.Hash), reader) })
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

// StartCacheCopy follows the start of a stream on the standby. It does not block.
func (w *Warmer) StartCacheCopy() { channel.Notify(w.joinSignal) }

// Announce does nothing except on a primary with a standby. It does not block.
func (w *Warmer) Announce(root *api.Content) {
	if root.GetSize() > 0 && w.config.Segments.GetRole() == content.RolePrimary {
		enqueue(w.announceQueue, root)
	}
}

func (w *Warmer) sendAnnouncement(root *api.Content) {
	if _, err := w.config.Segments.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_Warm{Warm: root}}); err != nil {
		w.config.Logger.Debug("cannot announce content to the standby", "error", err)
	}
}

// CopyContent makes one pass per level of the manifest, because each reveals the next.
func (w *Warmer) CopyContent(root *api.Content) {
	for range min(root.Depth, chunk.MaxDepth) + 1 {
		var batch []*api.ChunkRef
		var batchSize uint64
		isPartnerUseful := true
		w.config.Fetcher.VisitLocalManifest(root, func(ref *api.ChunkRef) {
			if !isPartnerUseful || w.config.Fetcher.IsLocal(ref) {
				return
			}
			if batch, batchSize = append(batch, ref), batchSize+fetch.EstimateSize(ref); batchSize >= fetch.MaxBatchSize || len(batch) == fetch.MaxBatchChunkCount {
				isPartnerUseful = w.copyChunks(batch)
				batch, batchSize = nil, 0
			}
		})
		if len(batch) > 0 {
			w.copyChunks(batch)
		}
	}
}

func (w *Warmer) copyChunks(refs []*api.ChunkRef) (hasCopied bool) {
	startTime := time.Now()
	for index, data := range w.config.Fetcher.ReadFromPartner(refs) {
		if data != nil {
			w.config.Fetcher.PutLocal(refs[index], data, chunk.ComputeSketch(data))
			bufferpool.Put(data)
			hasCopied = true
		}
	}
	return w.config.Tasks.Sleep(warmPauseFactor*time.Since(startTime)) && hasCopied
}

// copyCacheOnJoin fills the cache of a machine that is new or was away, in the primary's order of age.
func (w *Warmer) copyCacheOnJoin() {
	for w.config.Tasks.Wait(w.joinSignal) == nil && w.config.Tasks.Sleep(joinDelay) {
		for list := (&api.CacheList{}); w.config.Segments.GetRole() == content.RoleStandby; {
			response, err := w.config.Segments.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_CacheList{CacheList: list}})
			if err != nil || response.NextSlab == 0 || !w.copyByPrefix(slices.DeleteFunc(response.Prefixes, w.config.Cache.Contains)) {
				break
			}
			list = &api.CacheList{FirstSlab: response.NextSlab}
		}
	}
}

func (w *Warmer) copyByPrefix(prefixes []uint64) (shouldContinue bool) {
	for len(prefixes) > 0 {
		startTime, read := time.Now(), &api.CacheRead{Prefixes: prefixes[:min(len(prefixes), fetch.MaxBatchChunkCount)]}
		response, err := w.config.Segments.CallPeer(&api.SegmentRequest{Operation: &api.SegmentRequest_CacheRead{CacheRead: read}})
		count := len(response.GetChunks())
		if err != nil || count == 0 || count > len(prefixes) || count != len(response.Refs) {
			return false
		}
		for index, data := range response.Chunks {
			if hash := sha256.Sum256(data); len(data) <= chunk.MaxSize && slices.Equal(hash[:], response.Refs[index].GetHash()) {
				w.config.Fetcher.PutLocal(response.Refs[index], data, chunk.ComputeSketch(data))
			}
			bufferpool.Put(data)
		}
		if prefixes = prefixes[count:]; !w.config.Tasks.Sleep(warmPauseFactor * time.Since(startTime)) {
			return false
		}
	}
	return true
}
