// Package overlay adds read-only, computed names to a filesystem.FileSystem: a status file at the root
// during an outage, an unlisted directory of snapshots in every directory, and the listed conflict copies.
//
// Invariant: a computed node's bytes never change, and its ID is stable while it is referenced.
//
// Invariant: an earlier version is readable only by a user whom both its own permissions and the limits that the hub
// finds for it admit; see api.VersionLimits.
package overlay

import (
	"errors"
	"strings"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// computedBit marks the node and handle IDs of this package.
const computedBit = 1 << 62

// node is a computed file or directory. Only referenceCount changes, under FileSystem.mutex.
type node struct {
	attributes     filesystem.Attributes
	identity       string
	referenceCount uint64

	source  *api.Entry        // an earlier version of a file or a directory, with its own permissions
	version filesystem.NodeID // an earlier version: the base's node that holds its bytes
	text    string            // the status file: its bytes

	base        filesystem.NodeID // the directory of snapshots, and each one in it: the directory that has them
	directoryID string            // a directory: whose history it shows
	second      int64             // a snapshot: its Unix time; 0 for the directory of snapshots
}

// FileSystem is the base with the computed names added.
type FileSystem struct {
	filesystem.FileSystem
	history *history // nil if there are no snapshots

	mutex           sync.Mutex // guards the fields below
	lastID          uint64
	nodes           map[filesystem.NodeID]*node
	nodesByIdentity map[string]*node
	statusTexts     map[filesystem.HandleID]string
}

// New wraps base. If hub is nil, there are no snapshots.
func New(base filesystem.FileSystem, hub control.Caller) *FileSystem {
	overlay := &FileSystem{
		FileSystem: base, nodes: map[filesystem.NodeID]*node{}, nodesByIdentity: map[string]*node{},
		statusTexts: map[filesystem.HandleID]string{},
	}
	if hub != nil {
		overlay.history = newHistory(hub)
	}
	return overlay
}

func isComputed[ID ~uint64](id ID) bool { return id&computedBit != 0 }

func (f *FileSystem) getNode(id filesystem.NodeID) *node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.nodes[id]
}

// referenceNode adds a reference to the node that the parts identify, which is candidate if there is
// none. It takes over candidate's inode and its reference to a version.
func (f *FileSystem) referenceNode(candidate *node, parts ...string) filesystem.Attributes {
	candidate.identity = identifier.Derive(parts...)
	// A file ID of its own keeps Samba from applying the share modes of the present file.
	candidate.attributes.Inode.FileId = candidate.identity
	f.mutex.Lock()
	found := f.nodesByIdentity[candidate.identity]
	if found == nil {
		f.lastID++
		found = candidate
		found.attributes.Node = filesystem.NodeID(computedBit | f.lastID)
		f.nodes[found.attributes.Node], f.nodesByIdentity[found.identity] = found, found
	}
	found.referenceCount++
	f.mutex.Unlock()
	if found != candidate && candidate.version != 0 {
		f.FileSystem.Forget(candidate.version, 1)
	}
	return found.attributes
}

// Lookup implements filesystem.FileSystem.
func (f *FileSystem) Lookup(caller filesystem.Caller, parent filesystem.NodeID, name string) (filesystem.Attributes, error) {
	switch {
	case isComputed(parent) && f.IsExcluded(f.getNode(parent).directoryID):
		return filesystem.Attributes{}, filesystem.ErrPermission
	case isComputed(parent):
		return f.lookupInSnapshots(caller, f.getNode(parent), name)
	case f.history != nil && strings.EqualFold(name, SnapshotsName):
		return f.lookupSnapshots(parent)
	case parent == filesystem.RootNode && strings.EqualFold(name, StatusFileName):
		return f.lookupStatusFile()
	}
	attributes, err := f.FileSystem.Lookup(caller, parent, name)
	if f.history != nil && errors.Is(err, filesystem.ErrNotFound) && namespace.IsListedName(name) {
		return f.lookupListedCopy(caller, parent, name)
	}
	if f.history != nil && attributes.Inode.GetKind() == api.Kind_KIND_FILE {
		f.history.recordLookup(caller.UID, name)
		if namespace.IsConflictName(name) {
			return f.guardAppliedCopy(caller, attributes)
		}
	}
	return attributes, err
}

// Forget implements filesystem.FileSystem.
func (f *FileSystem) Forget(id filesystem.NodeID, referenceCount uint64) {
	if !isComputed(id) {
		f.FileSystem.Forget(id, referenceCount)
		return
	}
	f.mutex.Lock()
	forgotten := f.nodes[id]
	forgotten.referenceCount -= referenceCount
	isUnused := forgotten.referenceCount == 0
	if isUnused {
		delete(f.nodes, id)
		delete(f.nodesByIdentity, forgotten.identity)
	}
	f.mutex.Unlock()
	if isUnused && forgotten.version != 0 {
		f.FileSystem.Forget(forgotten.version, 1)
	}
}

// GetAttributes implements filesystem.FileSystem.
func (f *FileSystem) GetAttributes(id filesystem.NodeID) (filesystem.Attributes, error) {
	if !isComputed(id) {
		return f.FileSystem.GetAttributes(id)
	}
	return f.getNode(id).attributes, nil
}

// ReadDirectory implements filesystem.FileSystem.
func (f *FileSystem) ReadDirectory(caller filesystem.Caller, id filesystem.NodeID) ([]filesystem.DirectoryEntry, error) {
	switch {
	case isComputed(id) && caller.IsDryRun:
		return nil, filesystem.ErrReady
	case isComputed(id) && f.IsExcluded(f.getNode(id).directoryID):
		return nil, filesystem.ErrPermission
	case isComputed(id):
		return f.readSnapshots(caller, f.getNode(id))
	}
	entries, err := f.FileSystem.ReadDirectory(caller, id)
	if err == nil && id == filesystem.RootNode {
		entries = f.insertStatusFile(entries)
	}
	return entries, err
}

// Open implements filesystem.FileSystem.
func (f *FileSystem) Open(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if !isComputed(id) {
		return f.FileSystem.Open(caller, id, flags)
	}
	opened := f.getNode(id)
	switch {
	case flags.Write:
		return filesystem.OpenResult{}, filesystem.ErrReadOnly
	case opened.version != 0:
		if err := f.checkPresentLimits(caller, opened); err != nil {
			return filesystem.OpenResult{}, err
		}
		return f.FileSystem.Open(caller, opened.version, flags)
	}
	return filesystem.OpenResult{Handle: f.openStatusFile(opened.text)}, nil
}

// LockFile implements filesystem.FileSystem.
func (f *FileSystem) LockFile(caller filesystem.Caller, id filesystem.NodeID, isExclusive bool) (filesystem.FileLock, error) {
	if isComputed(id) {
		return filesystem.FileLock{}, filesystem.ErrReadOnly
	}
	return f.FileSystem.LockFile(caller, id, isExclusive)
}

// GetLabel implements filesystem.FileSystem.
func (f *FileSystem) GetLabel(id filesystem.NodeID) (filesystem.Label, error) {
	if !isComputed(id) {
		return f.FileSystem.GetLabel(id)
	}
	if version := f.getNode(id).version; version != 0 {
		return f.FileSystem.GetLabel(version)
	}
	return filesystem.Label{}, filesystem.ErrNoXattr
}

// GetKey implements filesystem.FileSystem.
func (f *FileSystem) GetKey(id filesystem.NodeID) (*api.Key, error) {
	if isComputed(id) {
		return nil, namespace.ErrInvalidName
	}
	return f.FileSystem.GetKey(id)
}
