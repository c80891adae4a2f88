package verdict

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

// mayHaveEditors reports whether source, which op renames to destination, is more than the temporary file of a save.
func (j *Judge) mayHaveEditors(op *call.Operation, source, destination *call.Name) bool {
	if j.tree.GetView(source.Key).Entry.GetInode() != nil {
		return true
	}
	return !j.edits.GetSession(source.Key).State().IsTemporary() && (j.edits.GetSession(destination.Key).Replaced() == nil || !j.policy.IsOwnNewFile(op, source))
}

// RecordUnderFormerPaths precedes the deletion of name without proof.
func (j *Judge) RecordUnderFormerPaths(op *call.Operation, name *call.Name) {
	path, save := name.Directory.JoinPath(name.Key.Name), j.describeSave(op.Caller, name, j.observed.NewStamp())
	for _, ancestor := range name.Directory.ListAncestors() {
		for _, prefix := range replica.Load[api.MovedDirectory](j.primaryTerm, observed.PrefixMovedDirectory+ancestor.Inode().GetFileId()).GetFormerPaths() {
			formerPath := string(prefix) + strings.TrimPrefix(path, ancestor.JoinPath(""))
			_, isPending := j.primaryTerm.Get(observed.FormatDeletedPathKey(formerPath))
			if isPending || namespace.FoldName(formerPath) == namespace.FoldName(path) {
				continue
			}
			_, record := j.observed.FindObservedVersions(observed.NewObservationKeys(op.UID, name.Key, path, formerPath))
			evidence := record.Judge(save)
			evidence.Verdict = max(evidence.Verdict, provenance.ListedCopy)
			j.observed.RecordDeletedVersion(op.UID, name, formerPath, evidence)
		}
	}
}

// KeepInterruptedDocument precedes the creation of a file, and makes it keep a document that was removed from name just before a failover or a failed rename.
// Its creator may be finishing that save, or may have started a new document.
func (j *Judge) KeepInterruptedDocument(op *call.Operation, name *call.Name) {
	stopped := j.edits.GetSession(name.Key)
	if stopped != nil && apppolicy.GetEvidence(stopped).IsInterrupted() && !stopped.State().IsAuxiliary() && j.edits.IsDocumentMissing(stopped) &&
		!j.sets.IsDependentMember(name.Key) &&
		(j.edits.IsMidSave(stopped) || stopped.State().IsOpenBy(op.UID)) && j.edits.FindLastDocument(stopped).Inode.GetKind() == api.Kind_KIND_FILE {
		document := j.edits.FindLastDocument(stopped)
		head := j.observed.DescribeVersion(op.UID, document.Inode, document.GetSize())
		head.ID = document.VersionID
		j.observed.UpdateObservedVersions(op.UID, name.Directory, name.Key.Name, func(record provenance.Record) { record.NoteInterruptedRemoval(uint64(op.Client), head) })
	}
}

// ExpectsAbsence reports whether op creates a file at name, or renames one there while the name is absent.
func (j *Judge) ExpectsAbsence(op *call.Operation, name *call.Name) bool {
	return slices.Contains(op.Names, name) && (name.Intent == call.IntentOpen || name.Intent == call.IntentPlaceFile && j.tree.GetLiveInode(name.Key) == nil)
}

// NoteUnexpectedFiles follows the locking of names. A caller that has found a name absent, and meets another office's
// file there, repeats its call. If that replaces the file, the copy must be visible.
func (j *Judge) NoteUnexpectedFiles(op *call.Operation, names []*call.Name) {
	for _, name := range names {
		if !name.WasAbsent {
			continue
		}
		if inode := j.tree.GetLiveInode(name.Key); inode.GetKind() == api.Kind_KIND_FILE && inode.GetAuthor().GetOffice() != j.config.Office {
			j.observed.UpdateObservedVersions(op.UID, name.Directory, name.Key.Name, func(record provenance.Record) { record.NoteAbsence(uint64(op.Client)) })
		}
	}
}

// JudgeRemoval precedes the deletion of a name or its rename to another, and returns the verdict on its head.
func (j *Judge) JudgeRemoval(op *call.Operation, name *call.Name) (replaced *api.ReplacedVersion, origin provenance.Origin) {
	save := j.describeSave(op.Caller, name, j.observed.NewStamp())
	if save.Head.ContentID != "" {
		j.observed.UpdateObservedVersions(op.UID, name.Directory, name.Key.Name, func(record provenance.Record) {
			evidence := record.Judge(save)
			if j.isConnectedJournal(op.UID, op.Client, name.Directory, name.Key) {
				evidence.AcceptTransaction()
			}
			j.judgeDiscardedStreams(op.Caller, name, nil, &evidence)
			if (j.edits.GetSession(name.Key).State().IsTemporary() || j.edits.ExtendsEditedName(name.Key)) && record.IsPlacedBy(save.Client, save.Head) {
				evidence.Verdict = provenance.History // a save has moved it here, and it has been judged under its document's name
			}
			j.observed.RecordDeletedVersion(op.UID, name, name.Directory.JoinPath(name.Key.Name), evidence)
			verdict := evidence.Verdict
			evidence.LimitToListedCopy() // the save that follows decides on a visible one
			replaced, origin = j.encodeVerdict(name.Key, evidence), record.FindOrigin(save.Head.ContentID)
			record.NoteRemoval(save.Head, verdict)
		})
	}
	return replaced, origin
}

// JudgeRename precedes the records of a rename. It returns the verdicts on the heads of both names, and updates
// inode, the result of EditInode for moved.
func (j *Judge) JudgeRename(op *call.Operation, source, destination *call.Name, moved *nodes.Node, inode *api.Inode) (removed, replaced *api.ReplacedVersion) {
	for _, writer := range opens.ListWriters(moved) {
		if writer.UID() == op.UID && writer.Client() == op.Client || writer.FormerName() != nil && writer.FormerName().Key() == destination.Key {
			writer.SetFormerName(nil)
		} else if writer.FormerName() == nil && !writer.IsCreator() && !writer.IsAppend() {
			writer.SetFormerName(nodes.NewFormerName(source.Key, source.Spelling))
		}
		if GetTrackedHandle(writer).access.IsPatching() { // a version of the former name
			*GetTrackedHandle(writer).access = provenance.Access{}
		}
	}
	inode.OutdatedLogId = j.findOutdatedLogID(destination.Key)
	j.flushes.DivertLostSaves(op, moved)
	moved.KeepFormerLabel(j.config.Patterns.IsBackup(destination.Key.Name, source.Key.Name) ||
		destination.Directory != source.Directory && j.config.Patterns.IsBackup(destination.Directory.Key().Name, source.Key.Name))
	j.prefetcher.NoteRunSave(prefetcher.NewRunKey(op.UID, op.Client, op.IsRemote), destination.Key)
	// An editor follows the rename of its document, but saves to no backup.
	isBackup, mayHaveEditors := j.config.Patterns.IsBackup(destination.Key.Name, source.Key.Name), j.mayHaveEditors(op, source, destination)
	staysOutdated := !isBackup && j.isOutdatedClient(op, source)
	_, sourceRecord := j.observed.FindObservedVersions(observed.ListObservationKeys(op.UID, source.Directory, source.Key.Name))
	if mayHaveEditors {
		j.recordDeparture(op, moved, source)
		former := &api.FormerName{Key: source.Key.Encode(), DocumentId: observed.GetDocumentID(inode), Edited: !inode.GetBlind()}
		inode.FormerNames = append([]*api.FormerName{former}, inode.GetFormerNames()...)
	}
	observed.ContinueDocument(inode, j.edits.GetSession(destination.Key).Replaced(), destination.Key)
	returnsAsEdit := j.recordRenameSource(op.UID, inode, source.Key, destination.Key)
	removed, origin := j.JudgeRemoval(op, source)
	save := j.describeSave(op.Caller, destination, nil)
	j.observed.UpdateObservedVersions(op.UID, destination.Directory, destination.Key.Name, func(record provenance.Record) {
		j.observed.ShareLoad(record, op.Client, op.IsRemote)
		evidence, isBlind := record.NoteRename(save, j.observed.DescribeHead(op.UID, source.Key), origin)
		j.judgeDiscardedStreams(op.Caller, destination, inode, &evidence)
		if source.Key.DirectoryID == destination.Key.DirectoryID && j.config.Patterns.IsDisposableBackup(destination.Key.Name, source.Key.Name) {
			evidence.LimitToListedCopy() // an editor replaces its last backup
		}
		if replaced, inode.Blind = j.encodeVerdict(destination.Key, evidence), isBlind && !returnsAsEdit; staysOutdated {
			record.NoteOutdatedPlacement(uint64(op.Client), nodes.GetContentID(inode))
		}
		if observed.SetDocument(record, inode); mayHaveEditors && !isBackup {
			record.AddEditors(sourceRecord.FollowRename(nodes.GetContentID(inode), destination.Key.DirectoryID, true))
		}
	})
	j.moveStreamRecords(op.Caller, source, destination, inode)
	replaced, _ = j.observed.AddDisplacedVersion(op.UID, destination.Directory, destination.Key, replaced)
	// A profile can call any name a backup, also that of the document which a new file replaces.
	from := j.edits.GetSession(source.Key)
	renamer, _ := from.State().FindMember(op.UID)
	isDocument := mayHaveEditors || renamer.IsEditor && !from.HasOnlyNewFile()
	inode.Backup = isDocument && j.edits.GetSession(destination.Key).State().IsCompanion() && source.Key.DirectoryID == destination.Key.DirectoryID &&
		slices.Contains(j.config.Patterns.ListCompanions(source.Key.Name), destination.Key.Name)
	return removed, replaced
}

// JudgeSymlink precedes the record that creates link. It returns the verdict on a file that the user has removed from the name,
// unless the listed copy that the hub makes by itself is enough.
func (j *Judge) JudgeSymlink(op *call.Operation, name *call.Name, link *api.Inode) (replaced *api.ReplacedVersion) {
	if j.isOutdatedClient(op, name) {
		j.observed.UpdateObservedVersions(op.UID, name.Directory, name.Key.Name, func(record provenance.Record) {
			replaced = j.encodeVerdict(name.Key, record.Judge(j.describeSave(op.Caller, name, j.observed.NewStamp())))
			record.NotePlacement(uint64(op.Client), nodes.GetContentID(link))
		})
	}
	replaced, _ = j.observed.AddDisplacedVersion(op.UID, name.Directory, name.Key, replaced)
	return replaced
}

// isOutdatedClient reports whether a save by the client of op would make a visible copy of the head of name.
func (j *Judge) isOutdatedClient(op *call.Operation, name *call.Name) bool {
	_, record := j.observed.FindObservedVersions(observed.ListObservationKeys(op.UID, name.Directory, name.Key.Name))
	return record.Judge(j.describeSave(op.Caller, name, j.observed.NewStamp())).Verdict == provenance.VisibleCopy
}

// JudgeRestore precedes the record that puts an earlier version under a name, which its user has chosen to do.
func (j *Judge) JudgeRestore(op *call.Operation, name *call.Name, restored *api.Inode) *api.ReplacedVersion {
	restored.Blind, restored.Backup = false, false
	j.observed.UpdateObservedVersions(op.UID, name.Directory, name.Key.Name, func(record provenance.Record) {
		record.NotePlacement(uint64(op.Client), nodes.GetContentID(restored))
	})
	evidence := provenance.NewRecord(nil).Judge(provenance.Save{Head: j.observed.DescribeHead(op.UID, name.Key)})
	j.judgeDiscardedStreams(op.Caller, name, restored, &evidence)
	return evidence.Encode()
}
