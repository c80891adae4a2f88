package apppolicy

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
)

// This file decides when other offices see the intermediate steps of an edit session.

const (
	// TemporaryLifetime is how long a temporary name stays unpublished if savehint does not remember its creation.
	TemporaryLifetime = 2 * time.Second
	// MaxLockFileBytes tells a lock file from a copy in progress.
	MaxLockFileBytes = 64 << 10
)

// IsPublicationOverdue reports whether record is too old to wait for the rest of a save. The wall clock can jump,
// so it counts only for a record from before a failover, which no other clock spans.
func (p *Policy) IsPublicationOverdue(record *oplog.Record) bool {
	age := p.monitor.Now() - record.AppendTime
	if own := p.edits.GetSession(record.Key()); own != nil && GetEvidence(own).saveTime == 0 {
		age = max(age, time.Duration(p.monitor.ReadWallTime()-record.Mutation.GetSaveTime()))
	}
	return age >= idletime.MaxPublicationDelay
}

// IsRemovalFinished reports whether no new file has followed the removal of a document within idletime.SaveGap.
func (p *Policy) IsRemovalFinished(removed *edits.Session) bool {
	return !p.edits.HasNewFile(removed) && p.monitor.Now()-GetEvidence(removed).activityTime >= idletime.SaveGap
}

// isRemovalDrained reports whether a removal no longer waits for its replacement, because a mutex or WaitCommitted waits for it.
func (p *Policy) isRemovalDrained(removed *edits.Session) bool {
	return GetEvidence(removed).isRemovalAwaited || p.isDrained(removed.Key()) && p.monitor.Now()-GetEvidence(removed).activityTime >= idletime.SaveGap
}

// IsRemovalFinal reports whether removal, the last record of own's name, commits although own has not ended.
// The other names of the group, its successors and any call that awaits it wait as long as removal does.
func (p *Policy) IsRemovalFinal(own *edits.Session, removal *oplog.Record) bool {
	if p.IsPublicationOverdue(removal) {
		return true
	}
	idleTime, group := p.monitor.Now()-GetEvidence(own).activityTime, removal.Group()
	if !own.State().HasFileOpen() || idleTime < idletime.Linger {
		return false
	}
	remover, _ := own.State().FindMember(removal.Mutation.GetUser().GetUid())
	if remover.CallCount > 0 || (p.edits.IsMidSave(own) || GetEvidence(own).backup.Name != "") && !p.isRemovalDrained(own) {
		return false
	}
	if !remover.HasFileOpen() {
		return !own.State().HasMember(removal.Mutation.GetUser().GetUid()) // the handle is another user's
	}
	// The remover's application may be saving if it has the renamed file open, or had it before a failover.
	maySave := removal.AppendTime <= own.BeginTime() ||
		slices.ContainsFunc(own.Writers(), func(writer *opens.Handle) bool { return writer.Node().Link() == nodes.LinkCurrent })
	hasOtherNames := slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return other.Key() != own.Key() })
	isFinished, isDrained, isAwaited := p.IsRemovalFinished(own), p.isDrained(own.Key()), group.Transfer.IsAwaited.Load()
	return hasOtherNames && (!maySave || isDrained || isAwaited) || isDrained && (isFinished || !own.State().HasHandle()) ||
		isFinished && idleTime >= idletime.RecreationGap && (isAwaited || p.dispatcher.HasSuccessors(group))
}

// GetRemovalDelay returns the idle time after which an awaited group commits with removal, the last record of own's name.
// Somebody who waits for another name of the group, such as the backup, must not cut a save in two.
func GetRemovalDelay(own *edits.Session, removal *oplog.Record) time.Duration {
	if GetEvidence(own).mayBeRecreated && slices.ContainsFunc(removal.Group().Records, func(other *oplog.Record) bool { return other.Key() != own.Key() }) {
		return idletime.Linger
	}
	return idletime.HandOffDelay
}

// IsAwaitingApplication reports whether record is a step of a save that an open application has yet to finish.
func (p *Policy) IsAwaitingApplication(record *oplog.Record) bool {
	isBeingWritten := func(key namespace.Key) bool {
		return p.nodes.GetLinked(key) != nil && len(opens.ListWriters(p.nodes.GetLinked(key))) > 0
	}
	isUnfinished := func(open *edits.Session) bool {
		return open != nil && open.State().HasHandle() && p.edits.IsDocumentMissing(open) &&
			(open.State().IsTemporary() || slices.ContainsFunc(append(slices.Clone(open.Replacements()), open.Key()), isBeingWritten))
	}
	own := p.edits.GetSession(record.Key())
	return isUnfinished(own) && !p.IsRemovalFinal(own, p.log.GetLast(own.Key())) ||
		record.IsTemporary && p.edits.FindSession(editsession.WithReplacement(record.Key()), isUnfinished) != nil
}

// NewUnsavedInode returns the inode of the empty version that stands for a file until its first save.
func NewUnsavedInode(created *api.Inode) *api.Inode {
	inode := proto.CloneOf(created)
	inode.Content, inode.ContentId = nil, DeriveUnsavedContentID(inode)
	return inode
}

// DeriveUnsavedContentID returns the content ID of the empty version that stands for a file until its first save.
func DeriveUnsavedContentID(inode *api.Inode) string {
	return identifier.Derive("unsaved", inode.GetFileId())
}

// IsBesideClosedSave reports whether key is a temporary file that an application which saves with its document closed
// may still write. It creates the file before it has the bytes.
func (p *Policy) IsBesideClosedSave(key namespace.Key, uid uint32) bool {
	edited := p.edits.FindSession(editsession.EditedBy(key.DirectoryID, uid), nil)
	return p.edits.IsUnpublishedTemporary(key) && edited != nil && GetEvidence(edited).closesBeforeSaving && !edited.State().HasHandle() &&
		p.AdviseMember(edited, uid).IsSaving
}

// GetPreviousDraft returns the last version with bytes that precedes the empty records at the end of a session's queue.
// Its size is 0 if the name was absent or empty.
func (p *Policy) GetPreviousDraft(edited *edits.Session) *api.Draft {
	for _, record := range slices.Backward(p.log.GetQueue(edited.Key())) {
		if record.Mutation.GetInode().GetKind() != api.Kind_KIND_FILE || record.Draft.GetSize() > 0 || record.Group().IsSealed {
			return record.Draft
		}
	}
	return content.NewDraft(edited.Head().GetInode().GetContent())
}

// FindEmptying returns the last record of key if it empties a document in an edit session and can still be superseded, or nil.
// The emptying of a journal is none: it ends a transaction.
func (p *Policy) FindEmptying(key namespace.Key) *oplog.Record {
	last, edited := p.log.GetLast(key), p.edits.GetSession(key)
	if last == nil || edited == nil || edited.State().IsAuxiliary() || last.Group().IsSealed || namespace.IsJournalName(key.Name) ||
		last.Mutation.GetInode().GetKind() != api.Kind_KIND_FILE || last.Draft.GetSize() > 0 {
		return nil
	}
	if p.GetPreviousDraft(edited).GetSize() == 0 {
		return nil
	}
	return last
}

// IsEmptyingDeferred reports whether record empties a document whose edit session may still save new contents.
func (p *Policy) IsEmptyingDeferred(record *oplog.Record) bool {
	group := record.Group()
	return p.FindEmptying(record.Key()) == record && p.monitor.Now()-record.AppendTime < idletime.StalledSaveTimeout &&
		!p.isDrained(record.Key()) && !group.Transfer.IsAwaited.Load() &&
		!slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return other.Mutation.GetChangesPermissions() })
}
