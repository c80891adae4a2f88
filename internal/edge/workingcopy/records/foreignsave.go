package records

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// An fsync or a rename saves a file only if its caller can know that the save is complete. This file keeps
// those of other users and programs from publishing half a save.

// listUnfinishedWriters returns the handles whose writes are in no finished save, if those replace saved bytes.
func (f *Flushes) listUnfinishedWriters(saved *nodes.Node) []*opens.Handle {
	working := workingcopy.Get(saved)
	overwrites := working.IsRewritten() || slices.ContainsFunc(getMarkerList(saved).markers, func(marker writeMarker) bool { return marker.extendedSize < 0 })
	if !overwrites || saved.Link() != nodes.LinkCurrent || f.tree.GetView(saved.Key()).GetSize() == 0 && f.emptiedVersions[saved] == nil ||
		f.edits.IsOwnerFileInUse(saved.Key()) {
		return nil
	}
	if working.FlushRecord() != nil && working.FlushState() == workingcopy.FlushUnfinished {
		return slices.Concat(working.UnsavedWriters(), working.FlushedWriters())
	}
	return slices.Clone(working.UnsavedWriters())
}

// IsSavedByOthers reports whether the node has an unfinished save that replaces saved bytes, and isOwn is true for none of its writers.
func (f *Flushes) IsSavedByOthers(saved *nodes.Node, isOwn opens.Filter) bool {
	writers := f.listUnfinishedWriters(saved)
	return len(writers) > 0 && f.tree.GetView(saved.Key()).GetSize() > 0 &&
		!slices.ContainsFunc(writers, func(writer *opens.Handle) bool { return isOwn(writer) || writer.HasMappedWrites() })
}

// ProtectSharedSave precedes a save by the user uid. If that includes half of another user's save, it keeps the previous
// version until that user has finished, and a failure before then makes it a visible copy. A journal has no such halves.
func (f *Flushes) ProtectSharedSave(saved *nodes.Node, uid uint32) {
	if !slices.ContainsFunc(opens.ListWriters(saved), func(writer *opens.Handle) bool { return writer.UID() != uid }) || namespace.IsJournalName(saved.Key().Name) {
		return
	}
	others := slices.DeleteFunc(f.listUnfinishedWriters(saved), func(writer *opens.Handle) bool {
		return writer.UID() == uid || writer.HasMappedWrites() || writer.IsAbandoned() || !slices.Contains(opens.ListWriters(saved), writer)
	})
	if len(others) == 0 {
		return
	}
	f.protectEmptiedVersion(saved, f.tree.GetView(saved.Key()).GetDraft(), others...)
	stored := f.emptiedVersions[saved]
	stored.isShared = true
	for _, writer := range others {
		if !slices.Contains(stored.savers, writer) {
			stored.savers = append(stored.savers, writer)
		}
	}
}

// HasSharedSave reports whether one user has published half of another's save of the node.
func (f *Flushes) HasSharedSave(saved *nodes.Node) bool {
	stored := f.emptiedVersions[saved]
	return stored != nil && stored.isShared
}

// IsWriteBarrier reports whether an fsync through synced must save the writes of other users. Programs that change one
// file in place together, as the connections of a database do, rely on that to order their own writes. A handle that has never
// written is none of them.
func IsWriteBarrier(synced *opens.Handle) bool {
	return synced.LastIDAtChange() != 0 && !workingcopy.Get(synced.Node()).IsRewritten() || namespace.IsJournalName(synced.Node().Key().Name)
}

// HideUnsavedWrites lets a rename move the last saved version of a node, which may be nil. If it has unsaved writes, the caller
// must pass modifyTime to RevealUnsavedWrites after it has logged the rename, and before it releases the mutex.
func (f *Flushes) HideUnsavedWrites(moved *nodes.Node) (modifyTime int64, hasUnsavedWrites bool) {
	if moved == nil {
		return 0, false
	}
	working := workingcopy.Get(moved)
	isUnfinished := working.FlushRecord() != nil && working.FlushState() == workingcopy.FlushUnfinished
	if working.IsSaving() || !working.HasNewContent() && !isUnfinished {
		return 0, false
	}
	if record := working.FlushRecord(); isUnfinished {
		deletion := replica.NewDeletion(workingcopy.FormatFlushKey(record))
		if state := f.checkpoints.GetCheckpoint(moved); state.record == nil {
			f.checkpoints.PutCheckpoint(moved, record.Draft, state.serial, deletion)
		} else {
			f.primaryTerm.Apply(deletion)
		}
		f.retractFlushed(moved)
	}
	f.PublishFlushed(moved)
	modifyTime = moved.GetAttributes().Inode.GetModifyTime()
	moved.SetInode(proto.CloneOf(f.tree.GetView(moved.Key()).Inode))
	working.ForgetWithdrawn()
	return modifyTime, true
}

// RevealUnsavedWrites follows HideUnsavedWrites and the rename.
func (f *Flushes) RevealUnsavedWrites(moved *nodes.Node, modifyTime int64) {
	moved.SetWriteTime(modifyTime)
	if last := f.log.GetLast(moved.Key()); last != nil {
		last.MayBeCopied = true
		moved.SetVersionID(last.Mutation.GetVersionId())
		for _, writer := range workingcopy.Get(moved).UnsavedWriters() {
			writer.SetMovedInSave(true)
		}
	}
}
