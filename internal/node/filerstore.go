package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"leasefs/internal/storage/kv/bufferedkv"
	"leasefs/internal/storage/kv/logkv"
	"leasefs/internal/storage/kv/pebblekv"
)

// filerStore is a filer's kv.Store: a write buffer, the log, a buffer of the logged records, and Pebble.
// Most records are replaced or deleted before a log file is full, so Pebble never gets them.
type filerStore struct {
	*bufferedkv.Store
	logged   *bufferedkv.Store
	database *pebblekv.Store
}

// Fingerprint lets the pair recognize a data directory that was copied.
func (s filerStore) Fingerprint() string { return s.database.Fingerprint() }

// syncDatabase makes every record durable in Pebble, where a release without the log looks for the format version.
func (s filerStore) syncDatabase() {
	s.Sync()
	s.logged.Sync()
}

func (s filerStore) evictCaches() {
	s.EvictCache()
	s.database.EvictCache()
}

func (e *edge) openStore() (filerStore, error) {
	var log *logkv.Store
	var logged *bufferedkv.Store
	database, err := e.openMetadata(func(directory string, logger *slog.Logger) (*pebblekv.Store, error) {
		database, err := pebblekv.Open(directory, logger)
		if err != nil {
			return nil, err
		}
		logged = bufferedkv.NewUncached(database)
		log, err = logkv.Open(logkv.Config{
			FS: vfs.Default, Directory: filepath.Join(directory, "log"), Base: logged, Logger: logger,
			Fail: func(err error) {
				logger.Error("the log has failed", "error", err)
				os.Exit(1)
			},
		})
		if err != nil {
			return nil, errors.Join(err, database.Close())
		}
		return database, nil
	}, true)
	if err != nil {
		return filerStore{}, err
	}
	e.undo.push(logged.Close)
	e.undo.push(log.Close)
	store := filerStore{bufferedkv.New(log), logged, database}
	e.undo.push(store.Close)
	return store, nil
}
