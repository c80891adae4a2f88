package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"leasefs/internal/core/bufferpool"
)

const (
	// temporaryDirectory holds objects being written. Its name is not a valid key.
	temporaryDirectory = ".tmp"
	// A temporary file older than maxTemporaryAge was left by a crash, not by another running process.
	maxTemporaryAge = time.Hour
)

// directoryStore keeps each object in the file root/key. It never removes a directory, so no process
// can remove one that another is about to use.
type directoryStore struct {
	root               string
	syncFile           func(*os.File) error
	durableDirectories sync.Map // paths whose directory entries this process has synced
	knownNames         sync.Map // the entries of the root under which this process has read or written an object
}

func openDirectory(path string) (Store, error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	store := &directoryStore{root: root, syncFile: (*os.File).Sync}
	if err := store.initialize(); err != nil {
		return nil, fmt.Errorf("open object store %s: %w", root, err)
	}
	return store, nil
}

func (s *directoryStore) initialize() error {
	// The ancestors of the root's parent are taken to be durable if they exist: they may be unreadable.
	for ancestor := filepath.Dir(s.root); ; ancestor = filepath.Dir(ancestor) {
		if _, err := os.Stat(ancestor); !errors.Is(err, fs.ErrNotExist) {
			s.durableDirectories.Store(ancestor, true)
			break
		}
	}
	temporaryPath := filepath.Join(s.root, temporaryDirectory)
	if err := s.makeDirectory(temporaryPath); err != nil {
		return err
	}
	entries, err := os.ReadDir(temporaryPath)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxTemporaryAge {
			os.Remove(filepath.Join(temporaryPath, entry.Name()))
		}
	}
	return err
}

// makeDirectory syncs the parent even if path exists, because the process that created it may not have yet.
func (s *directoryStore) makeDirectory(path string) error {
	if _, isDurable := s.durableDirectories.Load(path); isDurable {
		return nil
	}
	parent := filepath.Dir(path)
	if err := s.makeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := s.syncDirectory(parent); err != nil {
		return err
	}
	s.durableDirectories.Store(path, true)
	return nil
}

func (s *directoryStore) syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(s.syncFile(directory), directory.Close())
}

func (s *directoryStore) Put(_ context.Context, key string, data []byte) error {
	return s.write(key, data, os.Rename)
}

func (s *directoryStore) Create(_ context.Context, key string, data []byte) error {
	return s.write(key, data, os.Link)
}

// write syncs a temporary file, gives it the object's name with publish, and syncs the directory.
func (s *directoryStore) write(key string, data []byte, publish func(temporaryPath, path string) error) error {
	if err := cmp.Or(validateKey(key), s.checkPresent()); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Join(s.root, temporaryDirectory), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	path := filepath.Join(s.root, key)
	_, err = file.Write(data)
	if err := errors.Join(err, s.syncFile(file), file.Close(), s.makeDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	err = publish(file.Name(), path)
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%w: %s", ErrExists, path)
	} else if err != nil {
		return err
	}
	s.knownNames.Store(getFirstElement(key), true)
	// An existing object's writer may not have synced the directory yet.
	if syncErr := s.syncDirectory(filepath.Dir(path)); syncErr != nil {
		return syncErr
	}
	return err
}

func getFirstElement(key string) string {
	name, _, _ := strings.Cut(key, "/")
	return name
}

// checkPresent distinguishes a missing object from a missing store, such as an unmounted one. Any process that
// opens the bare mount point makes temporaryDirectory there, so one of knownNames must exist too.
func (s *directoryStore) checkPresent() error {
	_, err := os.Stat(filepath.Join(s.root, temporaryDirectory))
	if err == nil {
		s.knownNames.Range(func(name, _ any) bool {
			_, err = os.Stat(filepath.Join(s.root, name.(string)))
			return err != nil
		})
	}
	if err != nil {
		return fmt.Errorf("object store %s is unavailable: %w", s.root, err)
	}
	return nil
}

func (s *directoryStore) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	if err := validateRange(key, offset, length); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(s.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		if err = s.checkPresent(); err == nil {
			err = fmt.Errorf("%w: %s", ErrNotFound, key)
		}
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s.knownNames.Store(getFirstElement(key), true)
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := bufferpool.Get(int(max(0, min(length, info.Size()-offset))))
	if _, err := file.ReadAt(data, offset); err != nil {
		return nil, err
	}
	return data, nil
}

func (s *directoryStore) Delete(_ context.Context, key string) error {
	if err := validateKey(key); err != nil {
		return err
	}
	path := filepath.Join(s.root, key)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return s.checkPresent()
	} else if err != nil {
		return err
	}
	s.knownNames.Delete(key)
	return s.syncDirectory(filepath.Dir(path))
}

func (s *directoryStore) List(ctx context.Context, prefix, startAfter string, pageSize int) ([]Object, error) {
	if err := errors.Join(validatePageSize(pageSize), s.checkPresent()); err != nil {
		return nil, err
	}
	var page []Object
	var visitDirectory func(directoryKey string) error
	visitDirectory = func(directoryKey string) error {
		keys, err := s.listChildKeys(directoryKey)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, key := range keys {
			switch {
			case len(page) == pageSize:
				return nil
			case strings.HasSuffix(key, "/"):
				canMatch := strings.HasPrefix(key, prefix) || strings.HasPrefix(prefix, key)
				if canMatch && (key > startAfter || strings.HasPrefix(startAfter, key)) {
					err = visitDirectory(key)
				}
			case key > startAfter && strings.HasPrefix(key, prefix):
				var info fs.FileInfo
				if info, err = os.Stat(filepath.Join(s.root, key)); err == nil {
					page = append(page, Object{Key: key, Size: info.Size(), ModifiedAt: info.ModTime()})
				}
			}
			// An object may be deleted during the listing.
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	}
	if err := visitDirectory(""); err != nil {
		return nil, err
	}
	return page, nil
}

// listChildKeys returns the sorted keys of a directory's entries. Subdirectories end in "/", which makes
// a depth-first traversal produce keys in byte order.
func (s *directoryStore) listChildKeys(directoryKey string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(s.root, directoryKey))
	keys := make([]string, 0, len(entries))
	for _, entry := range entries {
		if validateKey(entry.Name()) != nil {
			continue
		}
		key := directoryKey + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys, err
}
