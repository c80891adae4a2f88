package records

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// FailSave keeps what the node has not published from becoming the head.
func (f *Flushes) FailSave(failed *nodes.Node, failure *workingcopy.SaveFailure) {
	if !f.monitor.IsClosed() {
		f.keepEmptiedVersion(failed)
		f.noteFailedSet(failed)
	}
	if failed.Link() == nodes.LinkOrphaned {
		workingcopy.Get(failed).SetFailure(failure) // it must not supersede a whole save in the recovery copy
	} else if !f.monitor.IsClosed() && failed.Link() == nodes.LinkCurrent && !f.edits.IsOwnerFileInUse(failed.Key()) {
		workingcopy.Get(failed).SetFailure(failure)
		f.withdrawFlushed(failed)
	}
}

// withdrawFlushed turns the node's flush record into a recovery copy, and its changes into unsaved ones.
// A flush need not end a save: the close of any duplicate of a descriptor makes one.
func (f *Flushes) withdrawFlushed(failed *nodes.Node) {
	record := workingcopy.Get(failed).FlushRecord()
	if record == nil || !record.Mutation.GetIsSave() {
		return
	}
	f.retractFlushed(failed)
	f.AppendRecoveryCopy(failed, record.Mutation.GetInode(), record.Draft, replica.NewDeletion(workingcopy.FormatFlushKey(record)))
	workingcopy.Get(failed).SetOrphanSessionID("") // the flush may have been a whole save, so later writes get a copy of their own
}

// retractFlushed makes the changes of the node's flush record unsaved ones. The caller deletes the stored record.
func (f *Flushes) retractFlushed(failed *nodes.Node) {
	working := workingcopy.Get(failed)
	for _, writer := range working.FlushedWriters() {

		f.markers.StoreWriteMarker(writer)
	}
	working.MarkRetracted()
	f.observed.NoteWithdrawal(failed)
}

// CheckGuardedRead precedes a read at offset.
func (f *Flushes) CheckGuardedRead(reader *opens.Handle, offset int64) error {
	if reader.IsWriter() {
		if err := f.checkAbandonedWrites(reader); err != nil {
			return err
		}
	}
	if err := f.checkFailedLog(reader); err != nil {
		return err
	}
	if workingcopy.Get(reader.Node()).NoteSharedRead(reader); getResumeState(reader).guard == GuardAllAccess {
		return f.markers.reportDiscardedSave(WriterKey{reader.Node().Key(), reader.UID()})
	}
	if offset == 0 {
		getResumeState(reader).guard = GuardNone
		if found := f.markers.findDiscardedSave(GetWriterKey(reader)); found != nil && f.markers.HasRefusalExpired(GetWriterKey(reader)) {
			found.reloadedBy = reader.Client()
		}
	}
	return nil
}

// checkFailedLog refuses the recovery of a write-ahead log whose save has failed, since that would find a transaction which is about to be
// discarded. A connection recovers the log unless an earlier one has kept its index, which lacks that transaction.
func (f *Flushes) checkFailedLog(reader *opens.Handle) error {
	working := workingcopy.Get(reader.Node())
	if working.Failure() == nil {
		return nil
	}
	database, isJournal := namespace.GetDatabaseKey(reader.Node().Key())
	if !isJournal || reader.Node().Key() != namespace.GetWriteAheadLogKey(database) {
		return nil
	}
	isEarlier := func(h *opens.Handle) bool {
		return slices.ContainsFunc(working.UnsavedWriters(), func(writer *opens.Handle) bool { return uint64(h.ID()) <= writer.LastIDAtChange() })
	}
	keepsIndex := func(h *opens.Handle) bool { return isEarlier(h) && h.FlushTime() == 0 } // a close ends its locks before its release
	if isEarlier(reader) || slices.ContainsFunc(namespace.ListJournalNames(database.Name), func(name string) bool {
		index := f.nodes.GetLinked(namespace.Key{DirectoryID: database.DirectoryID, Name: name})
		return namespace.IsSharedMemoryName(name) && index != nil && slices.ContainsFunc(opens.ListWriters(index), keepsIndex)
	}) {
		return nil
	}
	return working.Failure().Cause()
}

// CheckGuardedChange precedes a write at offset, or a change of the size with an offset of 0.
func (f *Flushes) CheckGuardedChange(writer *opens.Handle, offset int64) error {
	resume := getResumeState(writer)
	if err := f.checkAbandonedWrites(writer); err != nil {
		return err
	}
	if resume.guard == GuardBlindWrite && offset > 0 && uint64(offset) == writer.Node().File().Size() && f.markers.mayAppend(GetWriterKey(writer)) {
		resume.guard = GuardNone
	}
	if resume.guard == GuardNone {
		return nil
	}
	// Parallel writes arrive in any order. A client that has created the file, or has had the error, may be filling it anew.
	mayBeRewrite := offset == 0 || writer.IsCreator() || writer.Node().File().Size() == 0 && f.markers.findDiscardedSave(GetWriterKey(writer)) != nil
	err := f.markers.RefuseResumedSave(GetWriterKey(writer))
	if resume.guard == GuardAllAccess || !mayBeRewrite {
		resume.guard = GuardAllAccess
		return err
	}
	resume.guard = GuardNone
	if workingcopy.Get(writer.Node()).FlushState() != workingcopy.FlushUnfinished {
		f.PublishFlushed(writer.Node())
	}
	f.FailSave(writer.Node(), workingcopy.NewRewritableFailure(err))
	return nil
}
