package segment

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/task"
	"leasefs/internal/storage/kv"
)

const maxParallelSegments = 8 // per Sync or Replicate

var validID = regexp.MustCompile(`^[0-9a-z]{26}$`)

// Config holds the dependencies of a Store.
type Config struct {
	FS        vfs.FS
	Directory string       // exists
	Peer      content.Peer // nil without a partner
	Log       kv.Store     // takes small segments; if nil, every segment is a file
	// ReserveSpace returns content.ErrNoSpace unless length more bytes may be written.
	ReserveSpace func(length uint64) error
	Tasks        *task.Group
	Logger       *slog.Logger
}

// Store holds one machine's segments and deletes those without references.
type Store struct {
	config        Config
	directory     vfs.File
	deleteSignal  chan struct{}
	dropSignal    chan struct{}
	pushSlots     chan struct{} // one value for each call of a round with several
	spares        spareList
	bufferedCount atomic.Int64 // of segments with isBuffered
	queuedBytes   atomic.Int64 // of all segments
	syncCount     atomic.Int64 // of the fsyncs in progress
	lastUseTime   atomic.Pointer[time.Time]

	mutex        sync.Mutex
	segments     map[string]*Segment
	unreferenced map[*Segment]struct{}
	isSwept      bool
	role         content.Role
	peerContext  context.Context // canceled when the partner is lost
	cancelPeer   context.CancelFunc
	droppedIDs   []string // deleted here and not yet reported to the partner
}

// Open lists the segments in config.Directory. It deletes none before Sweep.
func Open(config Config) (*Store, error) {
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("list segments: %w", err)
	}
	directory, err := config.FS.OpenDir(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open the segment directory: %w", err)
	}
	store := &Store{
		config: config, directory: directory,
		deleteSignal: make(chan struct{}, 1), dropSignal: make(chan struct{}, 1),
		pushSlots: make(chan struct{}, maxPushCount),
		segments:  map[string]*Segment{}, unreferenced: map[*Segment]struct{}{},
	}
	store.peerContext, store.cancelPeer = context.WithCancel(config.Tasks.Context())
	for _, name := range names {
		if validID.MatchString(name) {
			store.Acquire(name).Release()
		} else if strings.HasSuffix(name, spareSuffix) {
			store.removeFile(config.FS.PathJoin(config.Directory, name))
		}
	}
	if config.Log != nil {
		store.listPayloads()
	}
	config.Tasks.Go(store.deleteUnreferenced)
	config.Tasks.Go(store.reportDropped)
	return store, nil
}

// Close releases the directory. Call it after closing Config.Tasks.
func (s *Store) Close() error { return s.directory.Close() }

func (s *Store) getPath(id string) string {
	if !validID.MatchString(id) {
		id = "invalid" // no such file, so the segment is absent
	}
	return s.config.FS.PathJoin(s.config.Directory, id)
}

func (s *Store) recordUse() { s.lastUseTime.Store(new(time.Now())) }

// GetLastUseTime returns when bytes were last appended, received or fsynced. That is now during an fsync.
func (s *Store) GetLastUseTime() time.Time {
	if s.syncCount.Load() > 0 {
		return time.Now()
	}
	return *cmp.Or(s.lastUseTime.Load(), &time.Time{})
}

// Create returns a reference to a new segment to which this process can append. It performs no I/O.
func (s *Store) Create(id string) *Segment {
	segment := s.Acquire(id)
	segment.updateState(func() { segment.state.isAppendable, segment.state.isScanned = true, true })
	return segment
}

// Acquire returns a reference to the segment with id, which may be absent. It performs no I/O.
func (s *Store) Acquire(id string) *Segment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segment := s.segments[id]
	if segment == nil {
		segment = &Segment{store: s, id: id, seed: crc32.Checksum([]byte(formatVersion+id), castagnoli)}
		s.segments[id] = segment
	}
	segment.referenceCount++
	return segment
}

// Retain adds a reference.
func (s *Segment) Retain() { s.store.Acquire(s.id) }

// Release drops a reference.
func (s *Segment) Release() { s.store.Release(s.id) }

// Release drops a reference to the segment with id.
func (s *Store) Release(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(id)
}

func (s *Store) releaseLocked(id string) {
	segment := s.segments[id]
	if segment == nil || segment.referenceCount == 0 {
		panic(fmt.Sprintf("segment %s is released more often than it is retained", id))
	}
	if segment.referenceCount--; segment.referenceCount == 0 {
		s.unreferenced[segment] = struct{}{}
		channel.Notify(s.deleteSignal)
	}
}

// Sweep allows the deletion of segments without references, from now on.
func (s *Store) Sweep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSwept = true
	channel.Notify(s.deleteSignal)
}

func (s *Store) deleteUnreferenced() {
	for s.config.Tasks.Wait(s.deleteSignal) == nil {
		var candidates map[*Segment]struct{}
		s.mutex.Lock()
		if s.isSwept {
			candidates, s.unreferenced = s.unreferenced, map[*Segment]struct{}{}
		}
		s.mutex.Unlock()
		for segment := range candidates {
			s.deleteIfUnreferenced(segment)
		}
		for isTruncated := true; isTruncated; {
			isTruncated = s.truncateOldestAdopter(maxSpareCount)
		}
	}
}

// deleteIfUnreferenced keeps the entry until the file is gone, so that a concurrent write from the
// partner waits for writeMutex and then finds an empty segment.
func (s *Store) deleteIfUnreferenced(segment *Segment) {
	segment.writeMutex.Lock()
	defer segment.writeMutex.Unlock()
	s.mutex.Lock()
	if segment.referenceCount > 0 || s.segments[segment.id] != segment {
		s.mutex.Unlock()
		return
	}
	if segment.getState().wasPushed && len(s.droppedIDs) < maxDroppedCount {
		s.droppedIDs = append(s.droppedIDs, segment.id)
		channel.Notify(s.dropSignal)
	}
	deleted := segment.getState()
	segment.updateState(func() {
		segment.releaseBufferLocked()
		segment.countQueuedLocked(-deleted.queuedBytes)
		segment.state = state{}
	})
	s.mutex.Unlock()

	if deleted.hasPayload {
		s.config.Log.Apply([]kv.Write{{Key: segment.formatPayloadKey(), Delete: true}})
	}
	s.spares.removeAdopter(segment)
	s.retireFile(segment.id, deleted.fileSeeds)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if segment.referenceCount == 0 {
		delete(s.segments, segment.id)
	}
}

// Sync makes refs durable on this machine.
func (s *Store) Sync(refs []*api.SegmentRef) error {
	return s.visitInParallel(refs, (*Segment).sync)
}

func (s *Store) visitInParallel(refs []*api.SegmentRef, visit func(*Segment, uint64) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelSegments)
	for _, ref := range refs {
		group.Go(func() error {
			segment := s.Acquire(ref.GetId())
			defer segment.Release()
			return visit(segment, ref.GetBlockCount())
		})
	}
	return group.Wait()
}
