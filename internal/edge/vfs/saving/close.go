package saving

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// Flush implements filesystem.FileSystem.
func (s *Saver) Flush(id filesystem.HandleID) error { return s.flushHandle(id, nil) }

// FlushInherited implements filesystem.FileSystem.
func (s *Saver) FlushInherited(id filesystem.HandleID, isHeldByOpener func() bool) error {
	return s.flushHandle(id, isHeldByOpener)
}

// flushHandle takes a nil isHeldByOpener for a close by the opener.
func (s *Saver) flushHandle(id filesystem.HandleID, isHeldByOpener func() bool) error {
	isInherited := isHeldByOpener != nil
	return s.runner.RunOnHandle(id, func(closed *opens.Handle) error {
		if err := records.CheckRefusedSave(closed); err != nil || !closed.IsWriter() || closed.IsAbandoned() {
			return err // the client of any other abandoned handle gets no reply
		}
		defer func() { closed.SetFlushTime(s.monitor.Now()) }()
		isHeld := false
		// The first child's close usually ends the save, as in "program > file", and a shell ignores the error of its own close.
		if isInherited && getHandleProgress(closed).hasInheritedSave && workingcopy.Get(closed.Node()).HasNewContent() &&
			s.flushes.HasVersionToProtect(closed.Node()) {
			if err := s.monitor.RunUnlocked(func() error {
				isHeld = isHeldByOpener()
				return nil
			}); err != nil {
				return err
			}
		}
		if err := s.hubCalls.WaitInTask(func() bool { return !workingcopy.Get(closed.Node()).IsSaving() }); err != nil {
			return err
		}
		isOwn := func(writer *opens.Handle) bool {
			return writer == closed || writer.HasMappedWrites() && !closed.IsRemote()
		}
		if writers := workingcopy.Get(closed.Node()).ListSavingWriters(); len(writers) > 0 && !slices.ContainsFunc(writers, isOwn) {
			return nil // another handle's save is unfinished or has failed
		}
		hasChanges := workingcopy.Get(closed.Node()).HasNewContent()
		if isInherited && closed.IsCreator() && s.edits.IsCompanion(closed.Node().Key()) { // a child's close does not end the first save
			defer func() { closed.SetCreator(true) }()
		}
		closed.SetHeldByOpener(isHeld)
		defer func() { closed.SetHeldByOpener(false) }()
		if err := s.SaveThrough(closed, false); err != nil || !hasChanges {
			return err
		}
		workingcopy.Get(closed.Node()).AddFlushedWriter(closed) // its release publishes what it wrote through a mapping
		if isInherited {
			getHandleProgress(closed).hasInheritedSave = true
			s.flushes.WatchRelease(closed)
		}
		return nil
	})
}

// FinishClose implements filesystem.FileSystem.
func (s *Saver) FinishClose(id filesystem.HandleID, isLastClose func() bool) error {
	return s.runner.RunOnHandle(id, func(closed *opens.Handle) error {
		if closed.IsRemote() {
			s.storeRemoteClose(closed)
			return nil
		}
		saved, isLast := closed.Node(), false
		working := workingcopy.Get(saved)
		if !working.HasUnconfirmedFlush(closed) {
			return nil
		}
		if err := s.monitor.RunUnlocked(func() error {
			isLast = isLastClose()
			return nil
		}); err != nil || !isLast || !working.HasUnconfirmedFlush(closed) {
			return err
		}
		if closed.SetWatchedRecord(nil); working.FlushState() != workingcopy.FlushUnfinished {
			return nil
		}
		isEmpty := working.FlushRecord().Draft.GetSize() == 0
		err := s.confirmFlush(saved)
		if err == nil && isEmpty {
			s.flushes.WatchRelease(closed) // an unrelated process may have received a descriptor
		}
		return err
	})
}

// storeRemoteClose may block for one round trip to the standby. The release follows the client's reply, so a failover
// between them would keep a closed file locked for a term. A new file does not wait, because a copy of a tree closes thousands.
func (s *Saver) storeRemoteClose(closed *opens.Handle) {
	if closed.IsAbandoned() || s.primaryTerm.State().Mode != replica.ModePaired {
		return
	}
	closed.MarkClosed()
	kept := slices.DeleteFunc(edits.ListKeptSessions(closed), (*edits.Session).HasOnlyNewFile)
	for _, edited := range kept {
		s.edits.StoreSession(edited)
	}
	if len(kept) > 0 {
		_ = s.monitor.RunUnlocked(func() error { return s.primaryTerm.Confirm(replica.ClockReading{}, 0) }) // a failure only keeps the lock
	}
}

// SaveThrough is saveNode for a call on a handle. A creator that has saved some bytes is an editor like any other.
func (s *Saver) SaveThrough(saver *opens.Handle, shouldPublish bool) error {
	hasBytes := saver.Node().File().Size() > 0
	if !saver.IsRemote() && workingcopy.Get(saver.Node()).HasNewContent() && saver.Node().Link() == nodes.LinkCurrent {
		defer s.notifier.QueueLocalNotification(saver.Node().Key().DirectoryID, saver.Node().Inode(), saver.Node().Inode())
	}
	s.flushes.ProtectSharedSave(saver.Node(), saver.UID())
	err := s.saveNode(saver.Node(), shouldPublish)
	if err == nil && hasBytes {
		if saver.SetCreator(false); shouldPublish && s.flushes.HasSharedSave(saver.Node()) {
			s.flushes.ReleaseEmptiedVersion(saver)
		}
	}
	return err
}

// Fsync implements filesystem.FileSystem.
func (s *Saver) Fsync(id filesystem.HandleID) error {
	return s.runner.RunOnHandle(id, func(synced *opens.Handle) error {
		if err := records.CheckRefusedSave(synced); err != nil {
			return err
		}
		workingcopy.Get(synced.Node()).FinishRollback(synced)
		isOwn := func(writer *opens.Handle) bool { return writer.UID() == synced.UID() }
		mayBeResumed := records.GetGuard(synced) == records.GuardAllAccess ||
			records.GetGuard(synced) == records.GuardBlindWrite && !synced.IsCreator() && !s.markers.HasRefusalExpired(records.GetWriterKey(synced))
		if mayBeResumed || workingcopy.Get(synced.Node()).IsTorn() && slices.ContainsFunc(workingcopy.Get(synced.Node()).UnsavedWriters(), isOwn) {
			return s.markers.RefuseResumedSave(records.WriterKey{Key: synced.Node().Key(), UID: synced.UID()})
		}
		if err := s.hubCalls.WaitInTask(func() bool { return !workingcopy.Get(synced.Node()).IsSaving() }); err != nil {
			return err
		}
		if workingcopy.Get(synced.Node()).Failure() == nil && !records.IsWriteBarrier(synced) && s.flushes.IsSavedByOthers(synced.Node(), isOwn) {
			return s.syncCheckpoint(synced.Node())
		}
		return s.SaveThrough(synced, true)
	})
}

// Release implements filesystem.FileSystem.
func (s *Saver) Release(id filesystem.HandleID) {
	_ = s.runner.RunOnHandle(id, func(released *opens.Handle) error { // release(2) has no result
		closed := released.Node()
		working := workingcopy.Get(closed)
		if released.IsWriter() {
			if s.flushes.NoteIncompleteMember(released); released.BeginRelease() {
				if s.saveOnLastRelease(closed); !s.monitor.IsClosed() && !working.HasNewContent() && !working.IsSaving() {
					s.checkpoints.DropCheckpoint(closed)
				}
			} else if !working.IsSaving() && slices.Contains(working.FlushedWriters(), released) {
				_ = s.finishSave(closed) // another handle is open, or a new write-open has overtaken this release
			}
			if s.monitor.IsClosed() {
				return nil
			}
			s.flushes.ReleaseEmptiedVersion(released)
			released.RemoveWriter()
			s.lifecycle.DetachHandle(released)
			s.replicateClose(released)
			s.monitor.Changed().Broadcast()
		}
		s.opens.RemoveHandle(released)
		s.judge.UntrackHandle(released)
		s.nodes.RemoveHandleReference(closed)
		return nil
	})
}

// replicateClose sends the standby the end of an SMB client's handle on a document, without waiting for the next fsync.
// The close has already returned, and a standby that lacks its record would keep the document locked for a term.
func (s *Saver) replicateClose(released *opens.Handle) {
	if edited := s.edits.GetSession(released.Node().Key()); released.IsRemote() && edited != nil && !edited.State().IsAuxiliary() &&
		(!released.IsClosed() || edited.HasOnlyNewFile()) { // otherwise storeRemoteClose has sent it
		s.config.Scheduler.Go(func() { _ = s.primaryTerm.Confirm(replica.ClockReading{}, 0) }) // without a standby it has no effect
	}
}

// Abandon implements filesystem.FileSystem.
func (s *Saver) Abandon(id filesystem.HandleID) {
	_ = s.runner.RunOnHandle(id, func(abandoned *opens.Handle) error { // a closed handle has nothing to abandon
		s.flushes.AbandonHandle(abandoned)
		return nil
	})
}

// AbandonUnlessSaved implements filesystem.FileSystem.
func (s *Saver) AbandonUnlessSaved(id filesystem.HandleID) {
	_ = s.runner.RunOnHandle(id, func(remaining *opens.Handle) error { // a closed handle has nothing to abandon
		if !workingcopy.Get(remaining.Node()).HasFinishedFlush(remaining) {
			s.flushes.AbandonHandle(remaining)
		}
		return nil
	})
}

// saveOnLastRelease may block. A working copy whose save has failed, or that a disconnected client left
// unfinished, becomes a recovery copy, and the name returns to its last version.
func (s *Saver) saveOnLastRelease(closed *nodes.Node) {
	working := workingcopy.Get(closed)
	// A truncation that arrives while a save waits needs a further save.
	for needsSave := true; needsSave; {
		serial := working.ChangeSerial()
		err := s.saveNode(closed, true)
		if err != nil {
			s.config.Logger.Error("save failed", "path", closed.Parent().JoinPath(closed.Inode().GetName()), "error", err)
		}
		if s.hubCalls.WaitInTask(func() bool { return !working.IsSaving() }) != nil || opens.CountReleasingWriters(closed) < len(opens.ListWriters(closed)) {
			return // a new writer has taken the changes over
		}
		needsSave = err == nil && working.ChangeSerial() != serial
	}
	s.flushes.PublishFlushed(closed)
	isOutdated := working.HasNewContent() && closed.Link() == nodes.LinkCurrent
	if s.flushes.DiscardWorkingCopy(closed); isOutdated {
		s.nodes.UnlinkNode(closed, nodes.LinkSuperseded)
	}
}
