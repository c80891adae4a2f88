package overlay

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// StatusFileName exists at the root while the hub is unreachable.
const StatusFileName = "OFFLINE - files may be stale.txt"

const statusTemplate = `This office has been offline since %s.

Files may be stale: you see the last version that reached this office.
Versions that other offices saved since then are missing.

Files that this office holds can be edited as usual until %s.
After that, files that are already open can still be saved. If another office
changes one of them too, your work is kept beside it as a conflict copy.

To see the version of a file, open it in Notepad with ":version" after its name.
This file disappears when the office is online again.
`

func (f *FileSystem) lookupStatusFile() (filesystem.Attributes, error) {
	status, now := f.GetSummary(), time.Now()
	if status.IsConnected {
		return filesystem.Attributes{}, filesystem.ErrNotFound
	}
	const layout = "2006-01-02 15:04 MST"
	lastContact, leaseEnd := now.Add(-status.SinceContact).Truncate(time.Minute), "their leases ran out"
	if status.LeaseRemaining > 0 {
		leaseEnd = now.Add(status.LeaseRemaining).Format(layout)
	}
	text := strings.ReplaceAll(fmt.Sprintf(statusTemplate, lastContact.Format(layout), leaseEnd), "\n", "\r\n")
	instant := lastContact.UnixNano()
	inode := &api.Inode{
		Kind: api.Kind_KIND_FILE, Name: StatusFileName, Mode: 0o444,
		AccessTime: instant, ModifyTime: instant, ChangeTime: instant, BirthTime: instant,
	}
	return f.referenceNode(&node{attributes: filesystem.Attributes{Inode: inode, Size: uint64(len(text))}, text: text}, text), nil
}

func (f *FileSystem) insertStatusFile(entries []filesystem.DirectoryEntry) []filesystem.DirectoryEntry {
	if f.GetSummary().IsConnected {
		return entries
	}
	index, _ := slices.BinarySearchFunc(entries, namespace.FoldName(StatusFileName), func(entry filesystem.DirectoryEntry, name string) int {
		return strings.Compare(namespace.FoldName(entry.Name), name)
	})
	entry := filesystem.DirectoryEntry{Name: StatusFileName, Kind: api.Kind_KIND_FILE, FileID: identifier.Derive(StatusFileName)}
	return slices.Insert(slices.Clip(entries), index, entry)
}

func (f *FileSystem) openStatusFile(text string) filesystem.HandleID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastID++
	handle := filesystem.HandleID(computedBit | f.lastID)
	f.statusTexts[handle] = text
	return handle
}

// Read implements filesystem.FileSystem.
func (f *FileSystem) Read(handle filesystem.HandleID, buffer []byte, offset int64) (int, error) {
	if !isComputed(handle) {
		return f.FileSystem.Read(handle, buffer, offset)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	text := f.statusTexts[handle]
	return copy(buffer, text[min(offset, int64(len(text))):]), nil
}

// Flush implements filesystem.FileSystem.
func (f *FileSystem) Flush(handle filesystem.HandleID) error {
	if isComputed(handle) {
		return nil
	}
	return f.FileSystem.Flush(handle)
}

// FlushInherited implements filesystem.FileSystem.
func (f *FileSystem) FlushInherited(handle filesystem.HandleID, isHeldByOpener func() bool) error {
	if isComputed(handle) {
		return nil
	}
	return f.FileSystem.FlushInherited(handle, isHeldByOpener)
}

// FinishClose implements filesystem.FileSystem.
func (f *FileSystem) FinishClose(handle filesystem.HandleID, isLastClose func() bool) error {
	if isComputed(handle) {
		return nil
	}
	return f.FileSystem.FinishClose(handle, isLastClose)
}

// Fsync implements filesystem.FileSystem.
func (f *FileSystem) Fsync(handle filesystem.HandleID) error {
	if isComputed(handle) {
		return nil
	}
	return f.FileSystem.Fsync(handle)
}

// Abandon implements filesystem.FileSystem.
func (f *FileSystem) Abandon(handle filesystem.HandleID) {
	if !isComputed(handle) {
		f.FileSystem.Abandon(handle)
	}
}

// AbandonUnlessSaved implements filesystem.FileSystem.
func (f *FileSystem) AbandonUnlessSaved(handle filesystem.HandleID) {
	if !isComputed(handle) {
		f.FileSystem.AbandonUnlessSaved(handle)
	}
}

// Release implements filesystem.FileSystem.
func (f *FileSystem) Release(handle filesystem.HandleID) {
	if !isComputed(handle) {
		f.FileSystem.Release(handle)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.statusTexts, handle)
}
