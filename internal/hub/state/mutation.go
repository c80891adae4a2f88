package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// mutationWriter makes a mutation the head of its name.
type mutationWriter struct {
	*change
	names  *nameTable
	leases *leaseTable
	group  *group
}

func (w *mutationWriter) applyMutation(m *mutation, fence uint64) {
	w.names.recordMoves(m.key, m.Moves...)
	if m.Inode == nil && (w.getName(m.key).Head.Inode == nil || w.group.isReplacedLater(m)) {
		return
	}
	if w.precedesRestore(fence) { // its base may have been resent late, and applied under a new fence
		fence = max(fence, w.getName(m.key).Head.Fence)
	}
	version := m.newVersion(fence)
	if w.isResent && w.group.revision > 0 {
		version.FirstPosition = cmp.Or(m.CachedCommitPosition, w.group.known.GetFirstPosition())
		w.releaseOutdatedLease(m.key, fence)
	}
	if namespace.IsDerivedDirectory(m.key, m.Inode, m.DirectoryGeneration) {
		version.DirectoryGeneration = m.DirectoryGeneration
	}
	w.splitFileID(m, version)
	w.names.writeHead(m.key, version)
}

// splitFileID keeps two files from sharing an ID after a contested group has applied a rename without its deletion.
// The office's later saves of the file may still have the former ID.
func (w *mutationWriter) splitFileID(m *mutation, version *api.Entry) {
	if w.group.revision < 2 || !namespace.HasContents(m.Inode) {
		return
	}
	headID, splitID := w.getName(m.key).Head.Inode.GetFileId(), namespace.DeriveSplitFileID(m.Inode.FileId, m.key)
	maySplit := w.group.outcome.Rejected && !w.group.isWhole && !m.isCompanion && (m.Inode.Origin != nil || !w.group.salvaged || w.group.known != nil)
	// Another office may have renamed the file that a companion's mutation builds on.
	maySplit = maySplit || m.isCompanion && headID == "" && m.BaseVersionId != ""
	if headID == splitID || headID != m.Inode.FileId && (maySplit || w.staysAsCompanion(m)) {
		version.Inode = proto.CloneOf(m.Inode)
		version.Inode.FileId = splitID
	}
}

// staysAsCompanion reports whether the file of m is the head of a companion whose mutations cannot be applied.
func (w *mutationWriter) staysAsCompanion(m *mutation) bool {
	return slices.ContainsFunc(w.group.mutations, func(other *mutation) bool {
		if !other.isCompanion || other.Inode != nil || other.key == m.key {
			return false
		}
		first := w.group.mutations[slices.IndexFunc(w.group.mutations, func(candidate *mutation) bool { return candidate.key == other.key })]
		head := w.getName(other.key).Head
		return head.Inode.GetFileId() == m.Inode.FileId && (!first.isFenceCurrent || head.VersionId != first.BaseVersionId)
	})
}

// releaseOutdatedLease ends another office's lease on key that the lost hub had replaced by fence.
func (w *mutationWriter) releaseOutdatedLease(key namespace.Key, fence uint64) {
	if held, isHeld := w.GetLease(key); isHeld && w.group.revision > 1 && held.Fence < fence && held.Holder.Office != w.holder.Office {
		lease.Release(w.leases, key, held.Holder, held.Fence, nil)
	}
}

// setDirectoryGeneration keeps the first position of a directory from a backup, which restoreSubdirectories needs.
func (w *mutationWriter) setDirectoryGeneration(key namespace.Key, generation uint64) {
	w.names.updateHead(key, func(record *api.NameRecord) {
		if record.Head.DirectoryGeneration = generation; w.isResent && w.Offices().GetBackupRestorePosition() != 0 && namespace.IsDirectory(record.Head.Inode) {
			record.Head.FirstPosition = getFirstPosition(record.Head)
		}
	})
}
