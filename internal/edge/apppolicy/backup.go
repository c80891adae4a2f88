package apppolicy

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// MayChangeAsBackup reports whether op may change name, whose lease is out of reach, as the backup of a document.
func (p *Policy) MayChangeAsBackup(op *call.Operation, name *call.Name) bool {
	if edited := p.edits.GetSession(name.Key); edited != nil && (edited.State().Fence != 0 || !edited.State().HasMember(op.UID)) {
		return false
	}
	if !p.sets.MayBeBackup(name.Key) || p.tree.IsProvisional(name.Key) && p.tree.GetLiveInode(name.Key) == nil {
		return false
	}
	switch name.Intent {
	case call.IntentChange:
		return len(p.listOwnDocuments(op, name.Key)) > 0
	case call.IntentPlaceFile:
		return p.isRenameToBackup(op, name)
	case call.IntentOpen: // the handle must not show a version that may be outdated, nor begin the edit of another document
		isEmptied := op.TruncatesFile && slices.ContainsFunc(p.listOwnDocuments(op, name.Key), func(document namespace.Key) bool {
			return p.config.Patterns.IsBackup(name.Key.Name, document.Name)
		})
		return isEmptied || p.tree.GetLiveInode(name.Key) == nil && len(p.listOwnDocuments(op, name.Key)) > 0
	}
	return false
}

// isRenameToBackup reports whether op renames a document, or an older backup of it, to destination.
// The editor of a document may give its backup any name.
func (p *Policy) isRenameToBackup(op *call.Operation, destination *call.Name) bool {
	source := destination.Source
	if p.config.Patterns.IsTemporary(source.Name) || p.edits.IsUnpublishedTemporary(source) {
		return false
	}
	if edited := p.edits.GetSession(source); edited != nil && p.mayBackUp(op, edited, destination.Key) && edited.Head().GetInode() != nil {
		return true
	}
	documents := p.listOwnDocuments(op, destination.Key)
	return slices.Contains(documents, source) ||
		len(documents) > 0 && p.catalog.Get(source).GetInode() != nil && len(p.listOwnDocuments(op, source)) > 0
}

// listOwnDocuments returns the documents of which key may be the backup: those that the client of op edits in or above its
// directory and whose stem it contains, and the leased files whose name it extends.
func (p *Policy) listOwnDocuments(op *call.Operation, key namespace.Key) (documents []namespace.Key) {
	directoryIDs := []string{namespace.RootID}
	if directory := p.nodes.GetDirectoryByID(key.DirectoryID); directory != nil {
		directoryIDs = append(directoryIDs, directory.ListAncestorIDs()...)
	}
	for _, directoryID := range directoryIDs {
		for edited := range p.edits.SelectSessions(editsession.EditedBy(directoryID, op.UID)) {
			if edited.Key() != key && namepattern.ContainsStem(key.Name, edited.Key().Name) && p.mayBackUp(op, edited, key) {
				documents = append(documents, edited.Key())
			}
		}
	}
	for _, name := range namepattern.ListExtendedNames(key.Name) {
		document := namespace.Key{DirectoryID: key.DirectoryID, Name: name}
		if p.leases.IsLeaseValid(document) && p.catalog.Get(document).GetInode().GetKind() == api.Kind_KIND_FILE {
			documents = append(documents, document)
		}
	}
	return documents
}

// mayBackUp reports whether the client of op edits a document, and may keep its previous version at backup. A file that it has only
// created or overwritten may be the new version of backup instead, so that needs a name such as backups have.
func (p *Policy) mayBackUp(op *call.Operation, edited *edits.Session, backup namespace.Key) bool {
	member, isMember := edited.State().FindMember(op.UID)
	isEditor := member.IsEditor && !edited.HasOnlyNewFile() // IsEditor is also set for the creator of a file
	if !isMember || edited.State().IsAuxiliary() || !isEditor && !p.config.Patterns.IsBackup(backup.Name, edited.Key().Name) {
		return false
	}
	// A failover loses the clients of an edit session.
	return edited.HasWriterOf(op.Client) || GetEvidence(edited).editor == op.Client || member.Phase == editsession.Recovered ||
		slices.ContainsFunc(p.hints.ListTemporaries(edited.Key().DirectoryID, op.UID), func(temporary *idletime.Temporary) bool {
			return temporary.Client == uint64(op.Client) && temporary.MayReplace(edited.Key())
		})
}

// DemoteContestedNames treats a name as a companion if it was changed without a lease beside a leased document, and another
// office has it or has changed it. The hub would otherwise reject the document's change. The name's last file becomes a conflict copy.
func (p *Policy) DemoteContestedNames(records []*oplog.Record, mutations []*api.Mutation) {
	indexes, isSaved := map[namespace.Key][]int{}, map[namespace.Key]bool{}
	for index, record := range records {
		key := record.Key()
		indexes[key] = append(indexes[key], index)
		isSaved[key] = !record.IsDeletion() && p.branches.IsLeased(record.Mutation) && (isSaved[key] || record.Mutation.GetIsSave())
	}
	for index, first := range records {
		key, ofName := first.Key(), indexes[first.Key()]
		last := mutations[ofName[len(ofName)-1]]
		if index != ofName[0] || last.GetCompanion() || slices.ContainsFunc(ofName, func(index int) bool { return !p.branches.IsSeparable(records[index]) }) {
			continue
		}
		isContested := !p.branches.IsLeased(mutations[index]) || p.catalog.Get(key).GetVersionId() != first.Mutation.GetBaseVersionId()
		if !isContested || !p.endangersLeasedChange(first, records, isSaved) {
			continue
		}
		isKnownBackup := p.config.Patterns.HasBackupSuffix(key.Name) && slices.ContainsFunc(last.GetMoves(), func(move *api.Move) bool {
			document := namespace.DecodeKey(move.GetKey())
			return move.GetIsArrival() && isSaved[document] && p.config.Patterns.IsBackup(key.Name, document.Name)
		})
		for _, index := range ofName {
			mutations[index].Companion, mutations[index].MayBeDocument = true, !isKnownBackup
		}
	}
}

// endangersLeasedChange reports whether a rejection of unleased, the first of records with its name, would needlessly reject a leased
// document. A member stays with its file set if the hub checks that, and a mere rename to a new name may be discarded.
func (p *Policy) endangersLeasedChange(unleased *oplog.Record, records []*oplog.Record, isSaved map[namespace.Key]bool) bool {
	id, _ := unleased.SetID()
	if slices.ContainsFunc(unleased.Group().ListSetRecords(id), func(other *oplog.Record) bool { return other.Key() != unleased.Key() }) &&
		(p.fileSets.GetBranch(id) != nil || p.branches.IsEditedAcrossLoss(id)) {
		return false
	}
	return p.branches.IsUnleasedBesideDocument(unleased) || slices.ContainsFunc(records, func(other *oplog.Record) bool {
		return isSaved[other.Key()] || unleased.Mutation.GetBaseVersionId() != "" && p.branches.IsLeased(other.Mutation)
	})
}
