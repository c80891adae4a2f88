package fuse

import (
	"errors"
	"sync"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/smbd"
)

// openDirectory holds the listing taken at the first read or rewind, so that offsets stay valid
// while the directory changes.
type openDirectory struct {
	mutex   sync.Mutex
	entries []filesystem.DirectoryEntry
}

func (a *adapter) OpenDir(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	if isMissingDirectory(filesystem.NodeID(in.NodeId)) {
		return gofuse.Status(smbd.PathNotFoundErrno)
	}
	if a.smbd.TakeLongMiss(in.Pid, in.Flags) {
		return gofuse.ENOTSUP
	}
	opened := new(openDirectory)
	if in.Flags&unix.O_DIRECTORY != 0 {
		// The kernel locks the directory during a READDIR, so the listing is fetched here.
		origin := a.requests.parseRequest(cancel, &in.InHeader)
		// READDIR reports an error, but Samba takes that for the end of the listing.
		if err := a.fetchListing(origin, opened); origin.isSamba && err != nil {
			return a.errnos.convertError(origin, err)
		}
	}
	out.Fh = a.directories.add(opened)
	return gofuse.OK
}

// fetchListing returns the error that keeps the office from listing a directory.
func (a *adapter) fetchListing(origin request, opened *openDirectory) (err error) {
	if _, err = a.fileSystem.GetKey(origin.node); origin.isSamba && errors.Is(err, namespace.ErrInvalidName) {
		opened.entries, err = a.listDirectory(origin) // a computed directory has no dry run
		return err
	}
	origin.caller.IsDryRun = true
	if _, err = a.fileSystem.ReadDirectory(origin.caller, origin.node); errors.Is(err, filesystem.ErrStale) {
		return filesystem.ErrUnavailable // a placeholder
	} else if errors.Is(err, filesystem.ErrReady) {
		return nil
	}
	return err
}

func (a *adapter) ReadDir(cancel <-chan struct{}, in *gofuse.ReadIn, out *gofuse.DirEntryList) gofuse.Status {
	return a.readEntries(a.requests.parseRequest(cancel, &in.InHeader), in, out.AddDirEntry)
}

func (a *adapter) ReadDirPlus(cancel <-chan struct{}, in *gofuse.ReadIn, out *gofuse.DirEntryList) gofuse.Status {
	origin := a.requests.parseRequest(cancel, &in.InHeader)
	return a.readEntries(origin, in, func(entry gofuse.DirEntry) bool {
		added := out.AddDirLookupEntry(entry)
		if added == nil || entry.Name == "." || entry.Name == ".." {
			return added != nil
		}
		// The kernel looks up an entry without attributes itself, and then gets the error.
		if attributes, err := a.fileSystem.Lookup(origin.caller, origin.node, entry.Name); err == nil {
			a.fillEntry(attributes, entry.Name, added)
			out.FixMode(added.Mode)
		}
		return true
	})
}

// readEntries calls addEntry from the request's offset until it returns false.
func (a *adapter) readEntries(origin request, in *gofuse.ReadIn, addEntry func(gofuse.DirEntry) bool) gofuse.Status {
	if origin.isSamba { // a local program may keep the path that it has resolved
		a.requests.symlinks.forgetListed(origin.threadID, origin.node)
	}
	directory := a.directories.get(in.Fh)
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if in.Offset == 0 || directory.entries == nil {
		entries, err := a.listDirectory(origin)
		if err == nil {
			directory.entries = entries
		} else if !origin.isSamba || directory.entries == nil || errors.Is(err, filesystem.ErrNotFound) {
			return a.errnos.convertError(origin, err)
		}
	}
	for _, entry := range directory.entries[min(in.Offset, uint64(len(directory.entries))):] {
		if !addEntry(gofuse.DirEntry{Name: entry.Name, Mode: convertKind(entry.Kind), Ino: filesystem.ComputeInodeNumber(entry.FileID, entry.Generation)}) {
			break
		}
	}
	return gofuse.OK
}

func (a *adapter) listDirectory(origin request) ([]filesystem.DirectoryEntry, error) {
	attributes, err := a.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return nil, err
	}
	entries, err := a.fileSystem.ReadDirectory(origin.caller, origin.node)
	if err != nil {
		return nil, err
	}
	parentID := attributes.Inode.GetFileId()
	if key, err := a.fileSystem.GetKey(origin.node); err == nil && origin.node != filesystem.RootNode {
		parentID = key.GetDirectoryId()
	}
	return append([]filesystem.DirectoryEntry{
		{Name: ".", Kind: api.Kind_KIND_DIRECTORY, FileID: attributes.Inode.GetFileId()},
		{Name: "..", Kind: api.Kind_KIND_DIRECTORY, FileID: parentID},
	}, entries...), nil
}

func (a *adapter) ReleaseDir(in *gofuse.ReleaseIn) { a.directories.remove(in.Fh) }

func (a *adapter) FsyncDir(cancel <-chan struct{}, in *gofuse.FsyncIn) gofuse.Status {
	return a.errnos.convertSyncError(a.requests.parseRequest(cancel, &in.InHeader), a.fileSystem.SyncMetadata())
}
