package apppolicy

import (
	"cmp"
	"slices"

	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
)

// NoteRename follows the records of a rename between two edit sessions. The destination is in directory.
func (p *Policy) NoteRename(op *call.Operation, from, to *edits.Session, directory *nodes.Node) {
	evidence := GetEvidence(to)
	temporary := p.hints.GetTemporary(from.Key())
	if temporary != nil && to.State().IsTemporary() {
		p.TrackTemporary(to.Key(), op.UID, uint64(op.Client))
	}
	p.NoteNameRemoval(op, from, to, directory)
	if !to.State().IsAuxiliary() {

		evidence.editor = op.Client
		evidence.wasFlushedBeforeRename = !slices.ContainsFunc(to.Writers(), func(writer *opens.Handle) bool { return writer.FlushTime() == 0 })
		evidence.isClosedForRename = to.State().IsOpenBy(op.UID) || evidence.closesBeforeSaving || temporary != nil && temporary.CreationTime <= evidence.closeTime
	}
}

// NoteNameRemoval follows an unlink, for which to and directory are nil, or a rename.
func (p *Policy) NoteNameRemoval(op *call.Operation, from, to *edits.Session, directory *nodes.Node) {
	evidence := GetEvidence(from)
	wasTracked := p.hints.GetTemporary(from.Key()) != nil
	p.hints.RemoveTemporary(from.Key(), p.monitor.Now())
	if document := p.edits.FindDocumentSession(from.Key()); document != nil && p.config.Patterns.IsClosingOwner(from.Key().Name) {
		GetEvidence(document).closesBeforeSaving = true
	}
	p.setOwnerFileWriter(op.UID, from.Key(), 0)
	p.followReplacement(from.Key(), to)
	var replacements []namespace.Key
	evidence.backup, evidence.mayBeRecreated, evidence.isRemovalAwaited = namespace.Key{}, false, false
	if !from.State().IsAuxiliary() && !wasTracked && p.isExistingDocument(from) {
		replacements = p.predictReplacement(op, from, to, directory)
	}
	if len(from.Replacements()) > 0 || len(replacements) > 0 {
		p.edits.SetReplacements(from, replacements)
	}
}

// FindFinishedDocument returns the edit session of the document whose edit ends with the removal of key, its owner file, or nil.
func (p *Policy) FindFinishedDocument(key namespace.Key) *edits.Session {
	if document := p.edits.FindDocumentSession(key); document != nil && !p.config.Patterns.IsClosingOwner(key.Name) && p.config.Patterns.IsOwnerFile(key.Name) {
		return document
	}
	return nil
}

// noteLateReplacement follows the creation of a temporary file at key. A save may first delete its document, or move it to the backup.
func (p *Policy) noteLateReplacement(op *call.Operation, key namespace.Key) {
	for _, removed := range p.edits.ListSessions(editsession.EditedBy(key.DirectoryID, op.UID)) {
		if removed.Key() == key || !GetEvidence(removed).mayBeRecreated || !p.edits.IsDocumentMissing(removed) || p.edits.HasNewFile(removed) {
			continue
		}
		member, _ := removed.State().FindMember(op.UID)
		isRemover := p.log.GetLast(removed.Key()).Mutation.GetClient() == uint64(op.Client)
		if (member.IsEditor || GetEvidence(removed).backup.Name != "") && (isRemover || namepattern.ContainsStem(key.Name, removed.Key().Name)) {
			p.edits.SetReplacements(removed, append(slices.Clone(removed.Replacements()), key))
		}
	}
}

// isExistingDocument reports whether the file that has just been removed is committed, or older than its edit session or than
// idletime.SaveGap. No save begins by removing a file that it has only just created.
func (p *Policy) isExistingDocument(removed *edits.Session) bool {
	return removed.Head().GetInode() != nil || slices.ContainsFunc(p.log.GetQueue(removed.Key()), func(record *oplog.Record) bool {
		return !record.IsDeletion() && (record.SessionOpenTime != removed.OpenTime() ||
			p.monitor.Now()-cmp.Or(record.SupersededTime, record.AppendTime) > idletime.SaveGap)
	})
}

// followReplacement precedes the removal of key, which may be expected to replace a document. to is nil for an unlink.
func (p *Policy) followReplacement(key namespace.Key, to *edits.Session) {
	for _, waiting := range p.edits.ListSessions(editsession.WithReplacement(key)) {
		if waiting == to || to != nil && to.State().IsAuxiliary() { // the save goes on
			continue
		}
		p.edits.SetReplacements(waiting, slices.DeleteFunc(slices.Clone(waiting.Replacements()), func(other namespace.Key) bool { return other == key }))
	}
}

// listNewFilesOfCaller returns the files beside from or to that the client of op has just created, whatever their names are.
func (p *Policy) listNewFilesOfCaller(op *call.Operation, from, to *edits.Session) (keys []namespace.Key) {
	for _, directoryID := range slices.Compact([]string{from.Key().DirectoryID, to.Key().DirectoryID}) {
		for written := range p.edits.SelectSessions(editsession.InDirectory(directoryID)) {
			isNew := written.HasSaved() && !written.State().IsAuxiliary() && p.tree.GetLiveInode(written.Key()).GetBirthTime() >= written.OpenTime()
			if written != from && written != to && GetEvidence(written).editor == op.Client && isNew {
				keys = append(keys, written.Key())
			}
		}
	}
	return keys
}

// predictReplacement sets the backup of a document that op has removed, and returns the files that may replace it.
func (p *Policy) predictReplacement(op *call.Operation, from, to *edits.Session, directory *nodes.Node) (replacements []namespace.Key) {
	evidence := GetEvidence(from)
	member, _ := from.State().FindMember(op.UID)
	isEditor := member.IsEditor || member.HasFileOpen()
	temporaries := p.hints.ListTemporaries(from.Key().DirectoryID, op.UID)
	isSaveStep := to == nil // a rename to an ordinary name is none
	if to != nil && p.config.Patterns.IsBackup(to.Key().Name, from.Key().Name) {
		evidence.backup = to.Key()
	}
	if to != nil && to.Key().DirectoryID != from.Key().DirectoryID {
		temporaries = slices.Concat(temporaries, p.hints.ListTemporaries(to.Key().DirectoryID, op.UID))
		// A directory that the user has just made holds the new version, whatever their names are.
		isNew := directory.Inode().GetUid() == op.UID && p.monitor.ReadWallTime()-directory.Inode().GetBirthTime() < int64(idletime.SaveGap)
		if isSaveStep = isNew; p.config.Patterns.IsBackup(directory.Key().Name, from.Key().Name) {
			evidence.backup = to.Key()
		}
	}
	hasBackup := evidence.backup.Name != ""
	evidence.mayBeRecreated, evidence.isDeletedByReader = hasBackup || to == nil, false
	if directory := p.nodes.GetDirectoryByID(from.Key().DirectoryID); to == nil && directory != nil && !p.config.Patterns.IsLockFile(from.Key().Name) &&
		!namespace.IsJournalName(from.Key().Name) {
		_, record := p.observed.FindObservedVersions(observed.ListObservationKeys(op.UID, directory, from.Key().Name))
		evidence.isDeletedByReader = record.HasLoaded(uint64(op.Client))
	}
	if to != nil && isEditor && (hasBackup || isSaveStep) {
		replacements = p.listNewFilesOfCaller(op, from, to)
	}
	for _, temporary := range temporaries {
		if temporary.MayReplace(from.Key()) && (isEditor && isSaveStep || hasBackup) && p.hints.IsRecent(temporary, p.monitor.Now()) {
			replacements = append(replacements, temporary.Key())
		}
	}
	return replacements
}
