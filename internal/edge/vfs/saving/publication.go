package saving

import (
	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// ScheduleNewFilePublication lets other offices list a small new file that its application keeps open without
// flushing it. They could otherwise neither see the name nor create it.
func (s *Saver) ScheduleNewFilePublication(op *call.Operation, joined *edits.Session, created *nodes.Node) {
	*attachment.Get[newFile](joined.Attachments()) = newFile{op.User, created}
	s.policy.StartPublicationTimer(joined, op.UID)
}

// newFile is the file that the publication timer of an edit session is for.
type newFile struct {
	user *api.User
	node *nodes.Node
}

// PublishNewFile follows the expiry of that timer. It publishes the bytes of a lock file beside an open document.
// Of any other file it publishes only what has been acknowledged, which may be the bare name.
func (s *Saver) PublishNewFile(joined *edits.Session) {
	file := attachment.Get[newFile](joined.Attachments())
	user, created := file.user, file.node
	working := workingcopy.Get(created)
	isUnpublished := s.nodes.GetLinked(joined.Key()) == created && len(opens.ListWriters(created)) > opens.CountReleasingWriters(created) && created.VersionID() == ""
	switch {
	case !isUnpublished || working.Failure() != nil || working.IsTorn() || created.File().Size() > apppolicy.MaxLockFileBytes:
	case joined.State().IsCompanion() && s.edits.IsOwnerFileInUse(joined.Key()):
		s.publishOwnerFileSoon(created)
	case s.edits.IsDocumentMissing(joined): // the file replaces a document, which must not become empty
	case s.config.Patterns.IsLockFile(joined.Key().Name) && !s.config.Patterns.IsOwnerFile(joined.Key().Name) && s.edits.IsEditingBeside(user.GetUid(), joined.Key()):
		s.publishOwnerFileSoon(created)
	case working.IsSaving() || working.ActiveWriteCount() > 0 || s.policy.IsBesideClosedSave(joined.Key(), user.GetUid()):
		s.policy.RepeatPublicationTimer(joined)
	case working.FlushRecord() != nil:
		s.flushes.PublishFlushed(created)
	default:
		s.appendSavedState(joined, user, created, apppolicy.NewUnsavedInode(created.Inode()), content.NewDraft(nil))
	}
}

// publishOwnerFileSoon lets other offices see an owner file that its application keeps open.
func (s *Saver) publishOwnerFileSoon(written *nodes.Node) {
	progress := getSaveProgress(written)
	if progress.isPublishScheduled {
		return
	}
	progress.isPublishScheduled = true
	s.monitor.Spawn(func() {
		s.monitor.Sleep(ownerFileDelay)
		if progress.isPublishScheduled = false; !s.monitor.IsClosed() && written.File() != nil &&
			len(opens.ListWriters(written)) > opens.CountReleasingWriters(written) {
			_ = s.saveNode(written, true) // the application's own close reports a failure
		}
	})
}
