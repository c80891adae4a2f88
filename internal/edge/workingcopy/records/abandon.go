package records

import (
	"fmt"
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// The handles of a file share its working copy. The unsaved writes of a client that has disconnected are half a save,
// which only that user may finish, through a handle that the reconnected client has opened since.

// AbandonHandle follows the disconnection of a handle's client, and keeps its unfinished save from becoming the head.
func (f *Flushes) AbandonHandle(abandoned *opens.Handle) {
	abandoned.MarkAbandoned()
	torn := abandoned.Node()
	working := workingcopy.Get(torn)
	if working.HasOnlyAppends() {
		return // its release saves them
	}
	if slices.Contains(working.FlushedWriters(), abandoned) ||
		working.FlushRecord() != nil && working.FlushRecord().Draft.GetSize() == 0 && slices.Contains(working.UnsavedWriters(), abandoned) {
		f.withdrawFlushed(torn)
	}
	if stored := f.emptiedVersions[torn]; stored != nil && slices.Contains(stored.savers, abandoned) {
		f.keepEmptiedVersion(torn)
	}
	for _, marker := range getMarkerList(torn).markers {
		if marker.UID == abandoned.UID() && slices.Contains(working.UnsavedWriters(), abandoned) {
			f.markers.abandonedNodes[marker.WriterKey] = torn
		}
	}
	if working.HasAbandonedWrites(slices.Concat(working.UnsavedWriters(), opens.ListWriters(torn))...) {
		_ = f.DiscardAbandonedWrites(torn) // the other handles get the error
	}
}

// DiscardAbandonedWrites returns the name to its last version, and makes a recovery copy of the working copy. If other handles
// depend on that, it returns the error with which they fail from now on. It leaves an owner file alone, which its users share by design.
func (f *Flushes) DiscardAbandonedWrites(torn *nodes.Node) error {
	if f.edits.IsOwnerFileInUse(torn.Key()) || torn.Link() == nodes.LinkRemoved {
		return nil
	}
	if f.canRollBack(torn) {
		current := f.tree.GetView(torn.Key())
		f.DiscardWorkingCopy(torn)
		f.checkpoints.DropCheckpoint(torn)
		torn.File().Close()
		torn.ReplaceFile(f.config.Content.Open(current.GetDraft()), current)
		return nil
	}
	err := fmt.Errorf("%q has unsaved writes of a client that disconnected: %w", torn.Inode().GetName(), filesystem.ErrSaveInterrupted)
	if f.FailSave(torn, workingcopy.NewSaveFailure(err)); torn.Link() == nodes.LinkCurrent {
		f.tree.OrphanNode(torn)
	}
	return err
}

// canRollBack reports whether the other handles of a node have learned nothing of its abandoned writes, not even a size.
func (f *Flushes) canRollBack(torn *nodes.Node) bool {
	working := workingcopy.Get(torn)
	current := f.tree.GetView(torn.Key())
	return torn.Link() == nodes.LinkCurrent && working.IsTorn() && !working.HasUnsavedReads() && !working.IsSaving() && working.ActiveWriteCount() == 0 &&
		working.FlushRecord() == nil &&
		slices.ContainsFunc(opens.ListWriters(torn), func(writer *opens.Handle) bool { return !writer.IsAbandoned() }) &&
		current.Inode.GetFileId() == torn.Inode().GetFileId() && current.GetSize() == torn.File().Size()
}

// checkAbandonedWrites precedes a read or a change through a write handle.
func (f *Flushes) checkAbandonedWrites(writer *opens.Handle) error {
	if torn := writer.Node(); workingcopy.Get(torn).HasAbandonedWrites(append([]*opens.Handle{writer}, workingcopy.Get(torn).UnsavedWriters()...)...) {
		return f.DiscardAbandonedWrites(torn)
	}
	return nil
}
