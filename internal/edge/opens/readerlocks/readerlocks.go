// Package readerlocks keeps the flocks, byte-range locks and pending deletions, which refuse other offices without an edit session.
//
// Invariant: a lock of an earlier lock generation refuses nobody.
package readerlocks

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/tree"
)

// Table has the holders of those locks.
type Table struct {
	leaseTable *leaseclient.Table
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	hub        *hubsession.Sessions
	tree       *tree.Tree
	edits      *edits.Table
	policy     *apppolicy.Policy

	rangeLockHolders map[*nodes.Node][]*RangeLockHolder
	pendingDeletions map[*nodes.Node]*PendingDeletion
	fileLockHolders  map[namespace.Key][]*FileLockHolder // by the name of the lock's lease
}

// New returns a Table with its collaborators.
func New(
	leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodeTable *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree,
	edits *edits.Table, policy *apppolicy.Policy,
) *Table {
	return &Table{
		leaseTable: leaseTable, monitor: monitor, nodes: nodeTable, hub: hub, tree: tree, edits: edits, policy: policy,
		rangeLockHolders: map[*nodes.Node][]*RangeLockHolder{}, pendingDeletions: map[*nodes.Node]*PendingDeletion{},
		fileLockHolders: map[namespace.Key][]*FileLockHolder{},
	}
}

// readerLock is a flock, a byte-range lock or a pending deletion. It refuses other offices without an edit session, and an administrator
// finds and ends it like one.
type readerLock struct {
	file    *nodes.Node
	key     namespace.Key
	refusal *api.Refusal
}

// listReaderLocks returns the oldest one of each name, in key order.
func (t *Table) listReaderLocks() (locks []readerLock) {
	for _, holders := range t.fileLockHolders {
		for _, holder := range holders {
			if t.isHolderValid(holder) {
				locks = append(locks, readerLock{holder.file, t.tree.FindPresentKey(holder.file), holder.refusal})
			}
		}
	}
	for file, holders := range t.rangeLockHolders {
		if file.Link() == nodes.LinkCurrent {
			locks = append(locks, readerLock{file, file.Key(), holders[0].refusal})
		}
	}
	for file, deletion := range t.pendingDeletions {
		if file.Link() == nodes.LinkCurrent && deletion.isReported {
			locks = append(locks, readerLock{file, file.Key(), deletion.refusal})
		}
	}
	slices.SortFunc(locks, func(a, b readerLock) int {
		return cmp.Or(a.key.Compare(b.key), cmp.Compare(a.refusal.GetOpenTime(), b.refusal.GetOpenTime()))
	})
	return slices.CompactFunc(locks, func(a, b readerLock) bool { return a.key == b.key })
}

// ListLockedKeys returns the names of the leases that flocks and byte-range locks hold, in no fixed order.
func (t *Table) ListLockedKeys() []namespace.Key {
	keys := slices.Collect(maps.Keys(t.fileLockHolders))
	for file := range t.rangeLockHolders {
		keys = append(keys, file.Key())
	}
	return keys
}

// DescribeReaderLocks leaves out the names whose edit sessions are in use.
func (t *Table) DescribeReaderLocks() (files []filesystem.OpenFile) {
	for _, lock := range t.listReaderLocks() {
		if session := t.edits.GetSession(lock.key); session != nil && session.IsEdited() && t.policy.IsInUse(session) {
			continue
		}
		directory := cmp.Or(t.nodes.GetDirectoryByID(lock.key.DirectoryID), lock.file.Parent())
		files = append(files, filesystem.OpenFile{
			Key: lock.key.Encode(), Path: directory.JoinPath(cmp.Or(t.tree.GetLiveInode(lock.key), lock.file.Inode()).GetName()),
			User: lock.refusal.GetUser(), OpenTime: time.Unix(0, lock.refusal.GetOpenTime()),
		})
	}
	return files
}

// EndReaderLocks gives the file at key a new generation if it has any, and reports whether it had.
func (t *Table) EndReaderLocks(key namespace.Key) (hasEnded bool) {
	for {
		locks := t.listReaderLocks()
		index := slices.IndexFunc(locks, func(lock readerLock) bool { return lock.key == key })
		if index < 0 {
			return hasEnded
		}
		fileID := locks[index].file.Inode().GetFileId()
		if linked := t.nodes.GetLinked(key); linked != nil && linked.Inode().GetFileId() == fileID {
			t.nodes.UnlinkNode(linked, nodes.LinkSuperseded)
		}
		t.nodes.EndGeneration(fileID)
		t.monitor.Changed().Broadcast()
		hasEnded = true
	}
}
