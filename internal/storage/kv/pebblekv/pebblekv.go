// Package pebblekv is the kv.Store of a real process, on Pebble.
//
// Invariant: a failed read, write or fsync ends the process, because the state of the disk is unknown afterwards.
package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"leasefs/internal/storage/kv"
)

const (
	// formatKey is outside the users' keys, which are stored behind keyPrefix.
	formatKey     = "format"
	formatVersion = "1"
	keyPrefix     = "k"

	// Table blocks are verified when they are read. The process that finds a bad one leaves this file
	// and exits, so that the next Open reports ErrCorrupt and its caller can replace the database.
	corruptionMarkerName = "CORRUPT"
)

// Errors of Open.
var (
	ErrLocked  = errors.New("the directory is in use by another process")
	ErrCorrupt = kv.ErrCorrupt
	ErrFormat  = errors.New("unsupported database format")
)

// Store implements kv.Store.
type Store struct {
	reader
	database    *pebble.DB
	cache       *pebble.Cache
	lock        *flock.Flock
	fingerprint string
	watermark   *watermark

	commitMutex sync.Mutex    // commits batches in the order of their numbers
	lastBatch   atomic.Uint64 // the number of the last committed batch
}

// Open opens or creates the database in directory, with the small caches of a filer. It does not detect the
// loss of the latest batches, which package logkv detects and replays.
func Open(directory string, logger *slog.Logger) (*Store, error) {
	return openWithOptions(directory, logger, &pebble.Options{CacheSize: 64 << 20, MemTableSize: 4 << 20}, false)
}

// OpenLarge is Open for a database that holds the whole tree and takes sustained writes. The format is the same.
// See journal/large-namespace.md for the values.
func OpenLarge(directory string, logger *slog.Logger) (*Store, error) {
	options := &pebble.Options{
		CacheSize:                   256 << 20, // includes the memtables
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               512 << 20,
		MaxOpenFiles:                8192,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 2, 4 },
	}
	options.TargetFileSizes[0], options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 8<<20, 16<<10, 4<<10
	return openWithOptions(directory, logger, options, true)
}

func openWithOptions(directory string, logger *slog.Logger, options *pebble.Options, hasWatermark bool) (*Store, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create database directory: %w", err)
	}
	// Pebble's own lock reports contention with an error that cannot be told from other failures.
	lock := flock.New(filepath.Join(directory, "leasefs.lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock database %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("open database %s: %w", directory, ErrLocked)
	}
	var status unix.Stat_t
	if err := unix.Stat(lock.Path(), &status); err != nil {
		return nil, errors.Join(fmt.Errorf("stat %s: %w", lock.Path(), err), lock.Unlock())
	}
	options.FS = vfs.Default // without the default's timers, which only report slow operations to EventListener
	var synced *watermark
	if hasWatermark {
		if synced, err = openWatermark(directory); err != nil {
			return nil, errors.Join(fmt.Errorf("open database %s: %w", directory, err), lock.Unlock())
		}
	}
	store, err := openDatabase(options, directory, synced, failStopLogger{logger.With("database", directory)})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open database %s: %w", directory, err), synced.closeFile(), lock.Unlock())
	}
	store.lock, store.fingerprint = lock, fmt.Sprintf("%d:%d", status.Ino, status.Ctim.Nano())
	return store, nil
}

func openDatabase(options *pebble.Options, directory string, synced *watermark, logger failStopLogger) (*Store, error) {
	markerPath := filepath.Join(directory, corruptionMarkerName)
	if description, err := os.ReadFile(markerPath); err == nil {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, description)
	}
	options.FormatMajorVersion, options.Logger, options.Merger = pebble.FormatTableFormatV6, logger, counterMerger
	options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		logger.Fatalf("%v", errors.Join(info.Details, os.WriteFile(markerPath, []byte(info.String()), 0o600)))
	}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Cache = pebble.NewCache(options.CacheSize)
	defer options.Cache.Unref() // the database holds a reference of its own
	lastBatch, err := verifyDatabase(options, directory)
	if err != nil {
		return nil, err
	}
	if err := synced.checkLastBatch(lastBatch); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, options)
	if pebble.IsCorruptionError(err) {
		return nil, markCorruption(err)
	} else if err != nil {
		return nil, err
	}
	if err := checkFormat(database); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	store := &Store{reader: reader{database, logger}, database: database, cache: options.Cache, watermark: synced}
	store.lastBatch.Store(lastBatch)
	return store, nil
}

// EvictCache frees the cached table blocks.
func (s *Store) EvictCache() { s.cache.Reserve(int(s.cache.MaxSize()))() }

func checkFormat(database *pebble.DB) error {
	version, closer, err := database.Get([]byte(formatKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return database.Set([]byte(formatKey), []byte(formatVersion), pebble.Sync)
	}
	if err != nil {
		return markCorruption(err)
	}
	defer closer.Close()
	if string(version) != formatVersion {
		return fmt.Errorf("%w: version %q, expected %q", ErrFormat, version, formatVersion)
	}
	return nil
}

// Fingerprint survives restarts, and changes when the directory is copied or restored from a copy.
// It is the inode number and change time of a file that is never written.
func (s *Store) Fingerprint() string { return s.fingerprint }

// Close makes all batches durable and releases the directory. All snapshots must be closed.
func (s *Store) Close() error {
	return errors.Join(s.database.Close(), s.watermark.closeFile(), s.lock.Unlock())
}

// Apply implements kv.Store.
func (s *Store) Apply(writes []kv.Write) {
	batch := s.database.NewBatch()
	defer batch.Close()
	for _, write := range writes {
		switch {
		case !write.Delete:
			s.logger.exitOnError("set", batch.Set(encodeKey(write.Key), write.Value, nil))
		case write.End == "":
			s.logger.exitOnError("delete", batch.Delete(encodeKey(write.Key), nil))
		case write.Key < write.End:
			s.logger.exitOnError("delete range", batch.DeleteRange(encodeKey(write.Key), encodeKey(write.End), nil))
		}
	}
	s.logger.exitOnError("merge", batch.Merge([]byte(batchCountKey), encodeCounter(1), nil))
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.logger.exitOnError("set", batch.Set([]byte(lastBatchKey), encodeCounter(s.lastBatch.Load()+1), nil))
	s.logger.exitOnError("write", batch.Commit(pebble.NoSync))
	s.lastBatch.Add(1)
}

// Sync implements kv.Store. It always reaches the disk, so it also blocks while the disk is stalled.
func (s *Store) Sync() {
	lastBatch := s.lastBatch.Load()
	s.logger.exitOnError("fsync", s.database.LogData(nil, pebble.Sync))
	s.logger.exitOnError("write of the watermark", s.watermark.advanceTo(lastBatch))
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot {
	return snapshot{reader{s.database.NewSnapshot(), s.logger}}
}

type snapshot struct{ reader }

func (s snapshot) Close() { s.logger.exitOnError("close snapshot", s.source.Close()) }

type reader struct {
	source pebble.Reader
	logger failStopLogger
}

// Get implements kv.Reader.
func (r reader) Get(key string) ([]byte, bool) {
	value, closer, err := r.source.Get(encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	r.logger.exitOnError("read", err)
	defer closer.Close()
	return bytes.Clone(value), true
}

// Scan implements kv.Reader.
func (r reader) Scan(start, end string, visit func(key string, value []byte) bool) {
	if start >= end {
		return
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: encodeKey(start), UpperBound: encodeKey(end)})
	r.logger.exitOnError("scan", err)
	defer func() { r.logger.exitOnError("scan", iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		r.logger.exitOnError("scan", err)
		if !visit(string(iterator.Key()[len(keyPrefix):]), value) {
			return
		}
	}
}

func encodeKey(key string) []byte {
	return append(append(make([]byte, 0, len(keyPrefix)+len(key)), keyPrefix...), key...)
}

// failStopLogger implements pebble.Logger.
type failStopLogger struct{ logger *slog.Logger }

func (l failStopLogger) Infof(format string, args ...any) {
	l.logger.Debug(fmt.Sprintf(format, args...))
}

func (l failStopLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

func (l failStopLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}

func (l failStopLogger) exitOnError(operation string, err error) {
	if err != nil {
		l.Fatalf("database %s failed: %v", operation, err)
	}
}
