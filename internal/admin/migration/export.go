package migration

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/admin/central"
	"leasefs/internal/core/namespace"
)

type exporter struct {
	*pool
	store    *central.Store
	progress *Progress
	writers  chan struct{} // bounds the memory of the chunks being read
	origins  sync.Map      // the sorted results of hashOrigins, by the path of each exported directory
}

var originSeed = maphash.MakeSeed()

// Export writes the directory at sharePath as plain files into destination, which must be empty or absent.
// Each file is one committed version; the tree is not a snapshot of one moment.
func Export(ctx context.Context, store *central.Store, sharePath, destination string, progress *Progress) error {
	directories, err := store.ListAncestors(ctx, sharePath)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(destination, 0o755); err != nil {
		return err
	}
	if children, err := os.ReadDir(destination); err != nil || len(children) > 0 {
		return errors.Join(fmt.Errorf("%q is not an empty directory", destination), err)
	}
	// A local file system does not enforce Windows ACLs, and the modes of the files that have one admit everybody.
	if err := os.Chmod(destination, 0o700); err != nil {
		return err
	}
	run := &exporter{pool: newPool(ctx), store: store, progress: progress, writers: make(chan struct{}, runtime.GOMAXPROCS(0))}
	rootID, startTime := directories[len(directories)-1].GetFileId(), time.Now().UnixNano()
	if err := run.exportDirectory(destination, rootID); err != nil {
		return err
	}
	if err := run.reportMovedNames(destination, rootID, startTime); err != nil {
		return err
	}
	root, err := os.Open(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.Syncfs(int(root.Fd()))
}

func (e *exporter) exportDirectory(path, directoryID string) error {
	entries, err := e.store.List(e.ctx, directoryID)
	if err != nil {
		return fmt.Errorf("list %q: %w", path, err)
	}
	var origins []uint64
	for _, entry := range entries {
		if !entry.GetHidden() {
			e.progress.FoundBytes.Add(int64(entry.GetInode().GetContent().GetSize()))
			origins = append(origins, hashOrigins(directoryID, entry.GetInode())...)
		}
	}
	slices.Sort(origins)
	e.origins.Store(path, origins)
	return e.runAll(len(entries), func(index int) error {
		if entries[index].GetHidden() {
			return nil
		}
		return e.exportEntry(filepath.Join(path, entries[index].GetInode().GetName()), entries[index].GetInode())
	})
}

// reportMovedNames reports the files and directories from before startTime that have since got a name under which the export lacks them.
// One that has moved from an unvisited directory to a visited one is under no name.
func (e *exporter) reportMovedNames(path, directoryID string, startTime int64) error {
	entries, err := e.store.List(e.ctx, directoryID)
	if err != nil {
		return fmt.Errorf("list %q again: %w", path, err)
	}
	return e.runAll(len(entries), func(index int) error {
		entry, inode := entries[index], entries[index].GetInode()
		entryPath := filepath.Join(path, inode.GetName())
		if entry.GetCommitTime() >= startTime && !entry.GetHidden() && e.isMovedUnexported(path, directoryID, inode, startTime) {
			e.progress.reportProblem(entryPath, "not exported: it got this name during the export")
			return nil
		}
		if namespace.IsDirectory(inode) {
			return e.reportMovedNames(entryPath, inode.GetFileId(), startTime)
		}
		return nil
	})
}

// isMovedUnexported reports whether inode may be from before startTime, and has got a name under which the directory at path lacks it.
func (e *exporter) isMovedUnexported(path, directoryID string, inode *api.Inode, startTime int64) bool {
	if inode.GetBirthTime() < startTime {
		if _, err := os.Lstat(filepath.Join(path, inode.GetName())); errors.Is(err, os.ErrNotExist) {
			return true
		}
	} else if inode.GetKind() != api.Kind_KIND_FILE { // a save by rename can give an older document a new birth time
		return false
	}
	stored, _ := e.origins.Load(path)
	origins, _ := stored.([]uint64) // nil for a directory that is newer than the export
	return slices.ContainsFunc(hashOrigins(directoryID, inode), func(origin uint64) bool {
		_, isFound := slices.BinarySearch(origins, origin)
		return !isFound
	})
}

// hashOrigins returns values that are new to a directory if inode is moved into it, but not after a save or a rename within it.
// A save by rename changes a file's ID, so those of a file are its former names in other directories.
func hashOrigins(directoryID string, inode *api.Inode) (hashes []uint64) {
	if inode.GetKind() != api.Kind_KIND_FILE {
		return []uint64{maphash.String(originSeed, inode.GetFileId())}
	}
	for _, former := range inode.GetFormerNames() {
		if key := namespace.DecodeKey(former.GetKey()); key.DirectoryID != directoryID {
			hashes = append(hashes, maphash.String(originSeed, fmt.Sprint(key, former.GetDocumentId())))
		}
	}
	return hashes
}

func (e *exporter) exportEntry(path string, inode *api.Inode) error {
	var err error
	switch inode.GetKind() {
	case api.Kind_KIND_DIRECTORY:
		err = os.Mkdir(path, 0o700)
	case api.Kind_KIND_SYMLINK:
		err = os.Symlink(string(inode.GetSymlinkTarget()), path)
	default:
		err = e.writeFile(path, inode.GetContent())
	}
	if err != nil {
		e.progress.reportError(path, "not exported", err)
		return nil
	}
	if namespace.IsDirectory(inode) {
		if err := e.exportDirectory(path, inode.GetFileId()); err != nil {
			return err
		}
	}
	if err := writeAttributes(path, inode); err != nil {
		e.progress.reportError(path, "exported without some attributes", err)
	}
	e.progress.CopiedCount.Add(1)
	return nil
}

// writeFile leaves no file behind if it fails.
func (e *exporter) writeFile(path string, content *api.Content) error {
	e.writers <- struct{}{}
	defer func() { <-e.writers }()
	defer e.progress.DoneBytes.Add(int64(content.GetSize()))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(int64(content.GetSize())), e.store.Read(e.ctx, content, file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
