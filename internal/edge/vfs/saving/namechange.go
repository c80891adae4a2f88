package saving

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// NameChange is what such a call needs for the withdrawal.
type NameChange struct {
	checkpoint       *oplog.Checkpoint
	names            []formerName
	observedVersions []replica.Record
}

// formerName is the state of a name before the call.
type formerName struct {
	*call.Name
	node     *nodes.Node // may be nil
	inode    *api.Inode
	writers  []*opens.Handle // of the edit session
	replaced *api.Inode
}

// BeginNameChange precedes the change of locked names. The caller must finish or release it before it releases the mutex.
func (s *Saver) BeginNameChange(op *call.Operation, names ...*call.Name) *NameChange {
	change := &NameChange{}
	var keys []namespace.Key
	for _, name := range names {
		former := formerName{Name: name, node: s.nodes.GetLinked(name.Key)}
		if former.node != nil {
			s.flushes.PublishFlushed(former.node) // it is acknowledged already
			former.inode = former.node.Inode()
		}
		if session := s.edits.GetSession(name.Key); session != nil {
			former.writers, former.replaced = slices.Clone(session.Writers()), session.Replaced()
		}
		if name.Directory != nil { // the root has none
			recordKeys := observed.ListObservationKeys(op.UID, name.Directory, name.Key.Name)
			stored, _ := s.observed.FindObservedVersions(recordKeys)
			change.observedVersions = append(change.observedVersions, replica.Record{Key: recordKeys.FormatKey(0), Value: stored.Value, Delete: stored.Key == ""})
		}
		change.names, keys = append(change.names, former), append(keys, name.Key)
	}
	change.checkpoint = s.log.NewCheckpoint(keys...)
	for _, record := range change.checkpoint.Supersedable {
		if record.Draft != nil {
			s.config.Content.Retain(record.Draft)
		}
	}
	return change
}

// ReleaseNameChange ends a change that has logged no record, or needs no withdrawal any more.
func (s *Saver) ReleaseNameChange(change *NameChange) {
	for _, record := range change.checkpoint.Supersedable {
		if record.Draft != nil {
			s.config.Content.Release(record.Draft)
		}
	}
}

// FinishNameChange blocks until the change at position is durable in two places, or has been withdrawn.
// It returns ErrOutcomeUnknown if it is neither.
func (s *Saver) FinishNameChange(op *call.Operation, change *NameChange, position uint64) error {
	defer s.ReleaseNameChange(change)
	s.log.Hold(change.checkpoint)
	err := s.waitForChange(position)
	if s.monitor.IsClosed() {
		return err
	}
	defer s.monitor.WorkDue().Broadcast()
	if err == nil || !s.log.CanWithdraw(change.checkpoint) || slices.ContainsFunc(change.names, s.hasAcknowledgedSuccessor) {
		if s.log.Confirm(change.checkpoint); err != nil {
			return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
		}
		return nil
	}
	s.appender.SetLastPosition(s.log.Withdraw(change.checkpoint, change.observedVersions...))
	s.restoreNames(op, change.names)
	_ = s.monitor.WaitDurable(s.appender.LastPosition()) // even if it fails, this machine's disk has the withdrawal
	return err
}

// hasAcknowledgedSuccessor reports whether a flush record builds on the change of a name.
func (s *Saver) hasAcknowledgedSuccessor(former formerName) bool {
	linked := s.nodes.GetLinked(former.Key)
	return linked != nil && workingcopy.Get(linked).FlushRecord() != nil
}

// restoreNames gives the names of a withdrawn change their former nodes and handles.
func (s *Saver) restoreNames(op *call.Operation, names []formerName) {
	for _, former := range names {
		if linked := s.nodes.GetLinked(former.Key); linked != nil && linked != former.node {
			s.nodes.UnlinkNode(linked, nodes.LinkRemoved)
		}
	}
	for _, former := range names {
		session, current := s.edits.GetSession(former.Key), s.tree.GetView(former.Key)
		if restored := former.node; restored != nil && s.nodes.Find(restored.ID()) == restored {
			restored.SetInode(former.inode)
			restored.SetVersionID(current.VersionID)
			workingcopy.Get(restored).SetOrphanSessionID("")
			s.tree.LinkNode(restored, former.Directory, former.Key)
		}
		if session == nil {
			continue
		}
		session.SetReplaced(former.replaced)
		for _, writer := range former.writers {
			if s.opens.Get(writer.ID()) == writer && writer.Node() == former.node {
				s.lifecycle.AttachHandle(writer, session, editsession.OpenToWrite)
			}
		}
		for _, writer := range slices.Clone(session.Writers()) {
			if writer.Node() != former.node && !slices.Contains(former.writers, writer) {
				s.lifecycle.ReleaseSession(session, writer)
			}
		}
		kind := editsession.Save
		if s.edits.IsDocumentMissing(session) { // an earlier step of the same save has removed it
			kind = editsession.Remove
		}
		s.lifecycle.StepSession(session, editsession.Event{Kind: kind, UID: op.UID,
			Facts: editsession.Facts{IsLeaseValid: true, IsDirectory: namespace.IsDirectory(current.Inode)}})
	}
}

// OrphanWriters takes an edit session from its handles. Their files get a new generation, so that the share
// modes and locks of those handles no longer apply to whoever opens the name.
func (s *Saver) OrphanWriters(ended *edits.Session) {
	for _, writer := range slices.Clone(ended.Writers()) {
		if writer.Node().Link() == nodes.LinkCurrent {
			s.flushes.OrphanCurrentFile(writer.Node())
		}
		s.lifecycle.DetachHandle(writer)
	}
}

// CheckReplacement precedes the deletion or truncation of the file at key.
func (s *Saver) CheckReplacement(caller filesystem.Caller, key namespace.Key) error {
	return s.markers.CheckReplacement(caller, key)
}

// DisplaceName detaches the file that op is about to remove from a name, or to overwrite if isReplacing is set.
// Later saves through its handles become a conflict copy, unless their own client has discarded the file: a
// program that unlinks its scratch file, or Samba, which deletes a file before it closes it.
func (s *Saver) DisplaceName(op *call.Operation, name *call.Name, session *edits.Session, isReplacing bool) {
	s.markers.EndGuard(records.WriterKey{Key: name.Key, UID: op.UID})
	expectsName := func(writer *opens.Handle) bool {
		return isReplacing || writer.UID() != op.UID || writer.Client() != op.Client || op.Client == 0 && !writer.IsCreator()
	}
	if displaced := s.nodes.GetLinked(name.Key); displaced != nil {
		s.flushes.PublishFlushed(displaced)
		if slices.ContainsFunc(opens.ListWriters(displaced), expectsName) {
			s.tree.OrphanNode(displaced)
			s.loadedSets.JoinOrphans(displaced)
			s.flushes.DivertLostSaves(op, displaced)
		} else {
			s.nodes.UnlinkNode(displaced, nodes.LinkRemoved)
		}
	}
	s.NoteRemoval(name, session)
}

// NoteRemoval precedes the record that takes its file from name.
func (s *Saver) NoteRemoval(name *call.Name, session *edits.Session) {
	s.ordering.EndCriticalSection(name.Key)
	if inode := s.tree.GetView(name.Key).Inode; inode != nil && !session.State().IsTemporary() && !session.State().IsCompanion() {
		session.SetReplaced(inode)
	}
}
