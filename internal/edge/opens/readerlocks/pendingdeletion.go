package readerlocks

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
)

const (
	// deletionStartTimeout is how long after the dry run the adapter may first report a deletion.
	deletionStartTimeout = time.Second
	// DeletionRecallDelay precedes the refusal of a recall. Most handles with the right to delete end sooner.
	DeletionRecallDelay = 2 * time.Second
)

// PendingDeletion has a reference to its node, and follows its renames.
type PendingDeletion struct {
	refusal    *api.Refusal
	dryRunTime time.Duration
	isReported bool // it has lasted for DeletionRecallDelay, and counts as an open file
}

// Refusal returns the answer to a recall.
func (p *PendingDeletion) Refusal() *api.Refusal { return p.refusal }

// IsReported reports whether the deletion has lasted long enough to count as an open file.
func (p *PendingDeletion) IsReported() bool { return p.isReported }

// BeginPendingDeletion follows a dry run that has locked name.
func (t *Table) BeginPendingDeletion(op *call.Operation, name *call.Name) {
	file := t.tree.GetLinkedNode(name.Directory, name.Key)
	if file == nil {
		return
	}
	isWatched := t.pendingDeletions[file] != nil
	t.pendingDeletions[file] = &PendingDeletion{refusal: &api.Refusal{User: op.User, OpenTime: t.monitor.ReadWallTime()}, dryRunTime: t.monitor.Now()}
	if !isWatched {
		file.AddReference()
		t.monitor.Spawn(func() { t.watchPendingDeletion(file, op.IsDeletionPending) })
	}
}

// watchPendingDeletion blocks until the deletion of file has taken effect or was given up.
func (t *Table) watchPendingDeletion(file *nodes.Node, isDeletionPending func(inodeNumber uint64) bool) {
	for key := file.Key(); ; {
		if t.monitor.Sleep(monitor.PollInterval); file.Link() != nodes.LinkCurrent {
			break
		}
		watched, inodeNumber, isPending := t.pendingDeletions[file], filesystem.ComputeInodeNumber(file.Inode().GetFileId(), file.Generation()), false
		isStarting := t.monitor.Now()-watched.dryRunTime < deletionStartTimeout && file.Key() == key
		if t.monitor.RunUnlocked(func() error {
			isPending = isDeletionPending(inodeNumber)
			return nil
		}) != nil || !isPending && !isStarting && t.pendingDeletions[file] == watched {
			break
		}
		if held := t.leaseTable.GetDirectoryLease(file.Inode().GetFileId()); held != nil {
			held.UseTime = t.monitor.Now()
		}
		if watched.isReported = t.monitor.Now()-watched.dryRunTime >= DeletionRecallDelay; watched.isReported {
			t.hub.NoteOpenFile(file.Key(), true)
		}
	}
	delete(t.pendingDeletions, file)
	t.nodes.RemoveReferences(file, 1)
	t.monitor.Changed().Broadcast()
}

// FindPendingDeletion returns the deletion of the file that key holds, or else of its directory, or nil.
func (t *Table) FindPendingDeletion(key namespace.Key) *PendingDeletion {
	return cmp.Or(t.pendingDeletions[t.nodes.GetLinked(key)], t.pendingDeletions[t.nodes.GetDirectoryByID(key.DirectoryID)])
}

// FindPendingDeletionBeneath returns a deletion below a directory, or nil.
func (t *Table) FindPendingDeletionBeneath(directoryID string) *PendingDeletion {
	for _, file := range slices.SortedFunc(maps.Keys(t.pendingDeletions), func(a, b *nodes.Node) int { return a.Key().Compare(b.Key()) }) {
		if file.Link() == nodes.LinkCurrent && slices.Contains(file.Parent().ListAncestorIDs(), directoryID) {
			return t.pendingDeletions[file]
		}
	}
	return nil
}
