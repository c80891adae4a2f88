package saving

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// Write implements filesystem.FileSystem.
func (s *Saver) Write(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = s.runner.RunOnHandle(id, func(writer *opens.Handle) error {
		count, err = s.writeData(writer, data, offset, true)
		return err
	})
	return count, err
}

// WritePart implements filesystem.FileSystem.
func (s *Saver) WritePart(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = s.runner.RunOnHandle(id, func(writer *opens.Handle) error {
		count, err = s.writeData(writer, data, offset, false)
		return err
	})
	return count, err
}

// WriteMapped implements filesystem.FileSystem.
func (s *Saver) WriteMapped(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = s.runner.RunOnHandle(id, func(writer *opens.Handle) error {
		writer.MarkMappedWrite()
		count, err = s.writeData(writer, data, offset, true)
		return err
	})
	return count, err
}

// ZeroRange implements filesystem.FileSystem.
func (s *Saver) ZeroRange(id filesystem.HandleID, offset, length uint64) error {
	return s.runner.RunOnHandle(id, func(writer *opens.Handle) error {
		size := writer.Node().File().Size()
		if offset >= size || length == 0 {
			return nil
		}
		length = min(length, size-offset)
		_, err := s.changeRange(writer, int64(offset), int(length), true, func(file content.File) (int, error) {
			file.ZeroRange(offset, offset+length)
			return int(length), nil
		})
		return err
	})
}

// RefuseWrite returns cause, for a write of length bytes at offset or a change of the size with a length of 0.
func (s *Saver) RefuseWrite(writer *opens.Handle, offset int64, length int, cause error) error {
	if !s.recoversFromFailedWrite(writer) {
		s.flushes.RefuseWrite(writer, offset, length, cause)
	}
	return cause
}

// RefuseBlockedUser implements filesystem.FileSystem.
func (s *Saver) RefuseBlockedUser(id filesystem.HandleID, offset int64, length int) {
	_ = s.runner.RunOnHandle(id, func(writer *opens.Handle) error { // a closed handle has no save
		// A transaction ends as if its process had been killed. Its files also have the commits of other users, and
		// its process may have closed one of them already. A journal's name alone does not make a transaction.
		if writer.IsWriter() && !s.judge.IsJournaledWriter(writer) && !verdict.GetTrackedHandle(writer).Access().IsInTransaction() {
			s.flushes.RefuseBlockedUser(writer, offset, length)
		}
		return nil
	})
}

// recoversFromFailedWrite reports whether writer belongs to a database with a journal. That rolls its transaction back,
// or leaves the journal for the next connection to do so. The journal's earlier records are committed transactions.
func (s *Saver) recoversFromFailedWrite(writer *opens.Handle) bool {
	return namespace.IsJournalName(writer.Node().Key().Name) || s.judge.IsJournaledWriter(writer)
}

// writeData blocks.
func (s *Saver) writeData(writer *opens.Handle, data []byte, offset int64, endsRequest bool) (count int, err error) {
	return s.changeRange(writer, offset, len(data), endsRequest, func(file content.File) (int, error) { return file.WriteAt(data, offset) })
}

// changeRange blocks. change runs without the mutex, and returns how many of the length bytes at offset it has changed.
func (s *Saver) changeRange(writer *opens.Handle, offset int64, length int, endsRequest bool, change func(content.File) (int, error)) (count int, err error) {
	if !writer.IsWriter() {
		return 0, filesystem.ErrBadHandle
	}
	if err := s.checkChange(writer, offset); err != nil {
		return 0, err
	}
	written := writer.Node()
	working := workingcopy.Get(written)
	working.BeginWrite(writer)
	count, markerPosition, err := s.writeFile(writer, offset, length, change)
	working.EndWrite(writer)
	if count > 0 {
		s.markWritten(writer)
		working.Failure().RecordWrite(uint64(offset), count)
	}
	if count > 0 && err == nil && endsRequest {
		err = s.checkpointChange(writer)
	}
	if err == nil && endsRequest {
		err = s.waitForMarker(writer, markerPosition)
	}
	if err != nil && !s.recoversFromFailedWrite(writer) {
		working.AddUnsavedWriter(writer)
		s.flushes.FailSave(written, workingcopy.NewSaveFailure(err))
	}
	return count, err
}

// writeFile blocks.
func (s *Saver) writeFile(writer *opens.Handle, offset int64, length int, change func(content.File) (int, error)) (count int, markerPosition uint64, err error) {
	file, markerPosition := writer.Node().File(), s.beginChange(writer, offset)
	if offset < 0 || offset > namespace.MaxFileBytes-int64(length) {
		return 0, 0, filesystem.ErrTooLarge
	}
	s.flushes.NoteChangeAfterRefusal(writer, offset, length)
	s.checkpoints.NoteRepetition(writer, offset, length)
	s.judge.NoteWrite(writer, uint64(offset), uint64(offset)+uint64(length))
	err = s.monitor.RunUnlocked(func() (err error) {
		count, err = change(file)
		return err
	})
	return count, markerPosition, err
}

// checkChange precedes a write at offset, or a change of the size to more than 0 with an offset of 0.
func (s *Saver) checkChange(writer *opens.Handle, offset int64) error {
	if err := records.CheckDiscardedSave(writer); err != nil {
		return err
	}
	if err := s.flushes.CheckGuardedChange(writer, offset); err != nil {
		return err
	}
	if err := s.judge.CheckDeltaBase(writer); err != nil {
		return err
	}
	return s.flushes.RouteMemberChange(writer)
}

// beginChange precedes a write at offset, or a truncation with an offset of -1, and returns the position of its marker. It publishes what
// another handle has flushed, which a failure of this handle's save must not withdraw.
func (s *Saver) beginChange(writer *opens.Handle, offset int64) (markerPosition uint64) {
	written := writer.Node()
	working := workingcopy.Get(written)
	if record := working.FlushRecord(); record != nil && !working.IsSaving() && !slices.Contains(working.FlushedWriters(), writer) &&
		working.FlushState() != workingcopy.FlushUnfinished &&
		(record.Draft.GetSize() > 0 || record.Mutation.GetUser().GetUid() != writer.UID()) {
		s.flushes.PublishFlushed(written)
	}
	s.flushes.NoteWriteAfterEmptying(writer)
	s.flushes.NoteAppend(writer, offset)
	// The opener's own close of a duplicate saves a change in place. A shell makes such closes while it fills an empty file.
	if slices.Contains(working.FlushedWriters(), writer) &&
		(getHandleProgress(writer).hasInheritedSave || working.IsRewritten() || !s.flushes.HasVersionToProtect(written)) {
		s.flushes.MarkFlushUnfinished(written)
	}
	return s.markers.StoreWriteMarkerAt(writer, offset)
}

// ResizeFile may block. It is TruncateFile for a handle that may have a guard.
func (s *Saver) ResizeFile(writer *opens.Handle, size uint64) error {
	if size > 0 {
		if err := s.checkChange(writer, 0); err != nil {
			return err
		}
	} else if err := records.CheckDiscardedSave(writer); err != nil {
		return err
	} else if err := s.flushes.RouteMemberChange(writer); err != nil {
		return err
	}
	s.TruncateFile(writer, size)
	markerPosition := s.markers.StoreWriteMarker(writer)
	err := s.checkpointChange(writer)
	if err == nil {
		err = s.waitForMarker(writer, markerPosition)
	}
	if err != nil {
		s.flushes.FailSave(writer.Node(), workingcopy.NewSaveFailure(err))
	}
	return err
}

// TruncateFile sets the size of the file of writer, without a check of its guard.
func (s *Saver) TruncateFile(writer *opens.Handle, size uint64) {
	if flushed := workingcopy.Get(writer.Node()).FlushRecord(); size == 0 && flushed != nil && flushed.Draft.GetSize() > 0 &&
		!workingcopy.Get(writer.Node()).IsSaving() && workingcopy.Get(writer.Node()).FlushState() != workingcopy.FlushUnfinished {
		s.flushes.PublishFlushed(writer.Node()) // a new save begins
	}
	if file := writer.Node().File(); file.Size() != size {
		if size == 0 {
			workingcopy.Get(writer.Node()).MarkRewritten()
		}
		s.judge.NoteTruncation(writer, size)
		file.Truncate(size)
	}
	if size == 0 {
		records.SetGuard(writer, records.GuardNone)
		workingcopy.Get(writer.Node()).ForgetEarlierWrites()
	}
	s.beginChange(writer, -1)
	s.flushes.NoteChangeAfterRefusal(writer, int64(size), 0)
	workingcopy.Get(writer.Node()).Failure().RecordResize(writer, size == s.tree.GetView(writer.Node().Key()).GetSize())
	s.checkpoints.NoteRepetition(writer, -1, 0)
	s.markWritten(writer)
}

func (s *Saver) markWritten(writer *opens.Handle) {
	written := writer.Node()
	workingcopy.Get(written).NoteChange(writer)
	writer.SetLastIDAtChange(s.nodes.LastID())
	written.SetWriteTime(s.monitor.ReadWallTime())
	if s.edits.IsCompanion(written.Key()) && s.edits.IsOwnerFileInUse(written.Key()) {
		s.publishOwnerFileSoon(written)
	}
}

// waitForMarker may block. A remote client does not repeat a change that has succeeded, so its marker must survive a failover.
func (s *Saver) waitForMarker(writer *opens.Handle, position uint64) error {
	if !writer.IsRemote() || position <= getHandleProgress(writer).durableMarkerPosition {
		return nil
	}
	err := s.monitor.WaitDurable(position)
	if err == nil {
		getHandleProgress(writer).durableMarkerPosition = position
	}
	return err
}
