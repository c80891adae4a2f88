// Package bucket opens a deployment's object store, and encrypts every object in it.
//
// Invariant: no object is read, written, listed or deleted before the key has been checked against the
// store, so a wrong key is never taken for damage and never writes beside the right one's objects.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/objectstore"
)

const (
	// keyCheckKey is the first object of a store. Of two keys that write to an empty store, one creates it.
	keyCheckKey        = "key-check"
	checkedObjectCount = 16
	// usedMarkerName exists in the credentials directory of a node that knows that the store has been written.
	usedMarkerName = "bucket.used"
	// MaxObjectBytes is a length at which Get returns any whole object.
	MaxObjectBytes = 1 << 30
	// backoffTimeout is how long a command repeats one request to a service that is throttling or unavailable.
	backoffTimeout = 2 * time.Minute
)

// ErrWrongKey reports an object store that another key has written.
var ErrWrongKey = errors.New("the bucket key does not match the object store, which belongs to another deployment")

// ErrEmptyStore reports an empty object store of a deployment that has written to its store. Packs written
// there would be invisible to the other hub nodes, and hidden once the shared directory is mounted.
var ErrEmptyStore = errors.New("the object store is empty although this deployment has written to it; " +
	"check that object_store is mounted and that all hub nodes share it")

// Store implements objectstore.Store. Offsets and sizes are those of the plaintext.
// Damage is reported as chunk.ErrCorrupt.
type Store struct {
	objects         objectstore.Store
	key             Key
	isChecked       atomic.Bool
	isUsed          bool // MarkUsed was called before Open
	isCreateChecked atomic.Bool
}

// Open returns a hub node's object store without contacting it.
func Open(hubConfig *config.Hub) (*Store, error) {
	key, err := LoadKey(hubConfig.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	store, err := OpenWithKey(hubConfig.ObjectStore, key)
	if err == nil {
		store.isUsed = isMarkedUsed(hubConfig.CredentialsDirectory)
	}
	return store, err
}

func isMarkedUsed(credentialsDirectory string) bool {
	_, err := os.Stat(filepath.Join(credentialsDirectory, usedMarkerName))
	return err == nil
}

// MarkUsed makes the stores that this node opens afterwards return ErrEmptyStore while they are empty.
func MarkUsed(credentialsDirectory string) error {
	if isMarkedUsed(credentialsDirectory) {
		return nil
	}
	return pki.WritePrivateFile(filepath.Join(credentialsDirectory, usedMarkerName), nil)
}

// OpenWithKey is Open for a machine that has no configuration yet. See objectstore.Open for location.
func OpenWithKey(location string, key Key) (*Store, error) {
	objects, err := objectstore.Open(location)
	if err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
	}
	return &Store{objects: objects, key: key}, nil
}

// OpenRepository is OpenWithKey for a repository of backups. See objectstore.OpenWriteOnce.
func OpenRepository(location string, key Key) (*Store, error) {
	objects, err := objectstore.OpenWriteOnce(location)
	if err != nil {
		return nil, fmt.Errorf("open repository: %w", err)
	}
	return &Store{objects: objects, key: key}, nil
}

// GetKey returns the key that encrypts the objects.
func (s *Store) GetKey() Key { return s.key }

// EnableBackoff precedes the first request of a command, which has no rate limiter or retry loop of its own.
func (s *Store) EnableBackoff() { s.objects = objectstore.NewBackoffStore(s.objects, backoffTimeout) }

// CheckKey returns ErrWrongKey if another key has written the store. It never writes.
func (s *Store) CheckKey(ctx context.Context) error {
	if s.isChecked.Load() {
		return nil
	}
	// Any object proves the key, so that one damaged object does not disable the store.
	objects, err := s.objects.List(ctx, "", "", checkedObjectCount)
	if err != nil {
		return err
	}
	var verdict error
	if s.isUsed {
		verdict = ErrEmptyStore
	}
	for _, object := range append([]objectstore.Object{{Key: keyCheckKey}}, objects...) {
		switch _, err := s.read(ctx, object.Key, 0, 1); {
		case err == nil:
			s.isChecked.Store(true)
			return nil
		case errors.Is(err, chunk.ErrCorrupt):
			verdict = ErrWrongKey
		case !errors.Is(err, objectstore.ErrNotFound):
			return err
		}
	}
	return verdict
}

// claimStore is CheckKey, except that it claims an empty store.
func (s *Store) claimStore(ctx context.Context) error {
	if err := s.CheckKey(ctx); err != nil || s.isChecked.Load() {
		return err
	}
	if err := s.write(ctx, s.objects.Create, keyCheckKey, nil); err != nil && !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return s.CheckKey(ctx)
}

// checkCreate refuses a service that ignores the condition of a write, on which two collectors could
// each act on a different record of one round.
func (s *Store) checkCreate(ctx context.Context) error {
	if err := s.claimStore(ctx); err != nil || s.isCreateChecked.Load() {
		return err
	}
	for range 2 { // the first write succeeds if the object has been deleted
		if err := s.write(ctx, s.objects.Create, keyCheckKey, nil); errors.Is(err, objectstore.ErrExists) {
			s.isCreateChecked.Store(true)
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the object store replaced %s despite If-None-Match; it must support conditional writes", keyCheckKey)
}

func (s *Store) write(ctx context.Context, store func(context.Context, string, []byte) error, key string, data []byte) error {
	objectCipher, err := s.key.newObjectCipher(key)
	if err != nil {
		return err
	}
	encrypted := objectCipher.encrypt(data)
	defer bufferpool.Put(encrypted)
	return store(ctx, key, encrypted)
}

func (s *Store) read(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if offset < 0 || offset > MaxObjectBytes || length <= 0 {
		return nil, fmt.Errorf("%w: range of %q has offset %d and length %d", objectstore.ErrInvalidArgument, key, offset, length)
	}
	objectCipher, err := s.key.newObjectCipher(key)
	if err != nil {
		return nil, err
	}
	start, length := offset%blockBytes, min(length, MaxObjectBytes)
	firstIndex, blockCount := offset/blockBytes, (start+length-1)/blockBytes+1
	stored, err := s.objects.Get(ctx, key, firstIndex*storedBlockBytes, blockCount*storedBlockBytes)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(stored)
	data, err := objectCipher.decrypt(stored, firstIndex, blockCount, int(start))
	return data[:min(length, int64(len(data)))], err
}

// Put implements objectstore.Store.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if err := s.claimStore(ctx); err != nil {
		return err
	}
	return s.write(ctx, s.objects.Put, key, data)
}

// Create implements objectstore.Store.
func (s *Store) Create(ctx context.Context, key string, data []byte) error {
	if err := s.checkCreate(ctx); err != nil {
		return err
	}
	return s.write(ctx, s.createEncrypted, key, data)
}

// createEncrypted succeeds if a retry after a lost response meets its own object, which the random nonce of the first block identifies.
func (s *Store) createEncrypted(ctx context.Context, key string, encrypted []byte) error {
	err := s.objects.Create(ctx, key, encrypted)
	if errors.Is(err, objectstore.ErrExists) {
		if stored, readErr := s.objects.Get(ctx, key, 0, storedBlockBytes); readErr == nil && bytes.Equal(stored, encrypted[:min(len(encrypted), storedBlockBytes)]) {
			return nil
		}
	}
	return err
}

// Get implements objectstore.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := s.CheckKey(ctx); err != nil {
		return nil, err
	}
	return s.read(ctx, key, offset, length)
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix, startAfter string, pageSize int) ([]objectstore.Object, error) {
	if err := s.CheckKey(ctx); err != nil {
		return nil, err
	}
	objects, err := s.objects.List(ctx, prefix, startAfter, pageSize)
	for index := range objects {
		objects[index].Size = computePlaintextSize(objects[index].Size)
	}
	return objects, err
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, key string) error {
	if err := s.CheckKey(ctx); err != nil {
		return err
	}
	return s.objects.Delete(ctx, key)
}
