// Package filestore holds the file bytes of one edge machine: staged writes, cached chunks, and the
// transfers between them, the partner and the hub. It implements content.Store, content.Staging and content.Peer.
// A Store assembles the subpackages, and owns only the working copies and the accounting of disk space.
//
// Invariants: the staged bytes of a retained draft or an open file are never deleted. Bytes that fail
// verification reach neither a reader nor the hub. A manifest is returned only when all of its chunks are
// durable at the hub. Memory use is bounded whatever the number of concurrent uploads, and for a file it
// grows with the number of extents, not with the size.
package filestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/checkpoint"
	"leasefs/internal/edge/filestore/extentreader"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/retention"
	"leasefs/internal/edge/filestore/segment"
	"leasefs/internal/edge/filestore/task"
	"leasefs/internal/edge/filestore/upload"
	"leasefs/internal/edge/filestore/warmer"
	"leasefs/internal/storage/kv"
)

// DefaultCacheSize applies when Config.CacheSize is 0.
const DefaultCacheSize = 10 << 30

// Config holds the settings and dependencies of a Store.
type Config struct {
	Directory    string // created if absent; used by no other Store
	CacheSize    uint64
	Packs        packstore.Client
	EstimateLink func() packstore.LinkEstimate // nil: 10 MiB/s at 250 ms
	Peer         content.Peer                  // nil without a partner
	// Records is the store of the pair, in which the bytes of small drafts share the fsyncs of their records. It may be nil.
	Records kv.Store
	Logger  *slog.Logger // nil: slog.Default
	FS      vfs.FS       // nil: the operating system's
}

// Store is safe for concurrent use.
type Store struct {
	config     Config
	tasks      *task.Group
	segments   *segment.Store
	cache      *cache.Cache
	fetcher    *fetch.Fetcher
	prefetcher *fetch.Prefetcher
	reader     *extentreader.Reader
	uploader   *upload.Uploader
	warmer     *warmer.Warmer
	retention  *retention.Table

	lastAvailableSpace atomic.Uint64
}

var (
	_ content.Store   = (*Store)(nil)
	_ content.Staging = (*Store)(nil)
	_ content.Peer    = (*Store)(nil)
)

// Open recovers the store in config.Directory. It deletes no staged bytes before Sweep.
func Open(config Config) (*Store, error) {
	config.CacheSize = cmp.Or(config.CacheSize, DefaultCacheSize)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.FS = cmp.Or(config.FS, vfs.Default)
	if config.EstimateLink == nil {
		config.EstimateLink = func() packstore.LinkEstimate {
			return packstore.LinkEstimate{UploadRate: 10 << 20, DownloadRate: 10 << 20, RoundTrip: 250 * time.Millisecond}
		}
	}
	segmentDirectory, cacheDirectory := config.FS.PathJoin(config.Directory, "segments"), config.FS.PathJoin(config.Directory, "cache")
	if err := errors.Join(makeDurableDirectory(config.FS, segmentDirectory), makeDurableDirectory(config.FS, cacheDirectory)); err != nil {
		return nil, fmt.Errorf("create the file store in %s: %w", config.Directory, err)
	}
	store := &Store{config: config, tasks: task.NewGroup()}
	var err error
	store.cache, err = cache.Open(cache.Config{
		FS: config.FS, Directory: cacheDirectory, Limit: config.CacheSize, Logger: config.Logger,
		HasSpace:        store.hasSpace,
		IsStandby:       func() bool { return store.segments.GetRole() == content.RoleStandby },
		GetLastSaveTime: func() time.Time { return store.segments.GetLastUseTime() },
		GetRetention:    func() cache.Retention { return store.retention.GetRetention() },
	})
	if err != nil {
		return nil, err
	}
	store.segments, err = segment.Open(segment.Config{
		FS: config.FS, Directory: segmentDirectory, Peer: config.Peer, Log: config.Records,
		ReserveSpace: store.reserveSpace, Tasks: store.tasks, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	store.getAvailableSpace()
	if err := store.startTransfers(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.tasks.Go(store.maintainReserve)
	return store, nil
}

// startTransfers creates the components that move bytes between the segments, the cache, the partner and the hub.
func (s *Store) startTransfers() error {
	checkpoints, err := checkpoint.NewTable()
	if err != nil {
		return err
	}
	s.fetcher, err = fetch.New(fetch.Config{
		Cache: s.cache, Packs: s.config.Packs, Peer: s.config.Peer, EstimateCacheCapacity: s.estimateCacheCapacity, Tasks: s.tasks, Logger: s.config.Logger,
		EstimateLink: s.config.EstimateLink,
	})
	if err != nil {
		return err
	}
	s.reader = extentreader.New(s.segments, s.fetcher, checkpoints)
	s.uploader, err = upload.New(upload.Config{
		Cache: s.cache, Packs: s.config.Packs, Fetcher: s.fetcher, Reader: s.reader, Checkpoints: checkpoints, Tasks: s.tasks,
		EstimateLink: s.config.EstimateLink,
	})
	if err != nil {
		return err
	}
	s.warmer = warmer.New(warmer.Config{
		Cache: s.cache, Segments: s.segments, Fetcher: s.fetcher, EstimateCacheCapacity: s.estimateCacheCapacity, Tasks: s.tasks, Logger: s.config.Logger,
	})
	s.prefetcher = fetch.NewPrefetcher(s.fetcher, s.warmer.Announce)
	s.retention = retention.NewTable(retention.Config{
		PinLimit: s.GetPinLimit(), Cache: s.cache, Segments: s.segments, Fetcher: s.fetcher, Prefetcher: s.prefetcher, Warmer: s.warmer,
		EstimateCacheCapacity: s.estimateCacheCapacity, GetAvailableSpace: s.getAvailableSpace, Tasks: s.tasks,
	})
	return nil
}

// makeDurableDirectory creates path and syncs the entry of each directory that it creates.
func makeDurableDirectory(fs vfs.FS, path string) error {
	parentPath := fs.PathDir(path)
	if _, err := fs.Stat(parentPath); err != nil && parentPath != path {
		if err := makeDurableDirectory(fs, parentPath); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := fs.OpenDir(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Close stops all transfers. Calls in progress fail. It first writes the chunks that wait for the disk,
// because a committed save may have no other local copy.
func (s *Store) Close() error {
	s.fetcher.FlushCache()
	s.tasks.Close()
	s.cache.Close()
	return s.segments.Close()
}

// Retain implements content.Store.
func (s *Store) Retain(draft *api.Draft) {
	for _, ref := range draft.GetSegments() {
		s.segments.Acquire(ref.Id)
	}
	s.retention.CountDraft(draft, 1)
}

// Release implements content.Store.
func (s *Store) Release(draft *api.Draft) {
	for _, ref := range draft.GetSegments() {
		s.segments.Release(ref.Id)
	}
	s.retention.CountDraft(draft, -1)
}

// Upload implements content.Store.
func (s *Store) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	return s.UploadPipelined(draft, transfer, nil)
}

// UploadPipelined implements content.PipelinedUploader.
func (s *Store) UploadPipelined(draft *api.Draft, transfer *content.Transfer, onSent content.SentFunc) (*api.Content, error) {
	if transfer == nil {
		transfer = &content.Transfer{}
	}
	if draft.GetSize() == 0 {
		return &api.Content{}, nil
	}
	if draft.Size == draft.Base.GetSize() && len(draft.Extents) == 0 && draft.ExtentLog == nil && !transfer.IgnoreStored {
		return draft.Base, nil
	}
	s.Retain(draft)
	defer s.Release(draft)
	root, err := s.uploader.UploadDraft(draft, transfer, onSent)
	if err == nil {
		s.warmer.Announce(root)
	}
	return root, err
}

// Prefetch implements content.Store.
func (s *Store) Prefetch(root *api.Content, urgency content.Urgency) content.Fetch {
	return s.prefetcher.Prefetch(root, urgency)
}

// ListChunks implements content.ChunkLister.
func (s *Store) ListChunks(root *api.Content) ([]*api.ChunkRef, error) {
	return s.fetcher.ListChunks(root)
}

// AddChunks implements content.ChunkReceiver.
func (s *Store) AddChunks(root *api.Content, chunks []*api.EncodedChunk) {
	s.fetcher.AddChunks(root, chunks)
}

// SeemsCached is fetch.Fetcher.SeemsCached.
func (s *Store) SeemsCached(root *api.Content) bool { return s.fetcher.SeemsCached(root) }

// CountReads is fetch.Fetcher.CountReads.
func (s *Store) CountReads() (readBytes, missedBytes uint64) { return s.fetcher.CountReads() }

// GetPinProgress implements content.Store.
func (s *Store) GetPinProgress(base *api.Content) (cachedBytes uint64, isOverLimit bool) {
	return s.retention.GetPinProgress(base)
}

// ListUsedBases returns the committed contents that open files and retained drafts read from.
func (s *Store) ListUsedBases() []*api.Content { return s.retention.ListUsedBases() }
