package verdict

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/workingcopy"
)

// BeginSave takes the evidence for a save through writer, unless one is in progress. discardsAll says that the
// save begins with an empty file.
func (j *Judge) beginSave(writer *opens.Handle, discardsAll bool) {
	written, access := writer.Node(), GetTrackedHandle(writer).access
	contentID := nodes.GetContentID(written.Inode())
	workingcopy.Get(written).SetEditorClient(writer.Client())
	if !access.NeedsEvidence(contentID) || written.Link() != nodes.LinkCurrent {
		return
	}
	_, record := j.observed.FindObservedVersions(observed.ListObservationKeys(writer.UID(), written.Parent(), written.Key().Name))
	saver := filesystem.Caller{UID: writer.UID(), Client: writer.Client(), IsRemote: writer.IsRemote()}
	evidence := record.Judge(j.describeSave(saver, call.NewOwnName(written, call.IntentOpen), cmp.Or(access.GetStart(), j.observed.NewStamp())))
	if origin := record.FindOrigin(contentID); origin.Start != nil && !discardsAll { // a temporary file may be written in several passes
		evidence.Origin = origin
	}
	if !access.IsPatching() && j.continuesSharedWork(written, saver) {
		evidence.AcceptSharedWork()
	}
	access.Begin(contentID, evidence)
	access.NoteTransaction(j.findJournalID(writer))
	j.noteOverwrittenJournals(writer)
}

// CheckDeltaBase refuses a change in place by a process that reads an older version through another handle, as rsync does.
// On a local disk the two handles have one file. Here the result would be a mixture of two versions.
func (j *Judge) CheckDeltaBase(writer *opens.Handle) error {
	if !writer.IsWriteOnly() || writer.IsAppend() || writer.IsRemote() {
		return nil
	}
	if len(j.clientHandles[GetTrackedHandle(writer).path]) > 1 {
		j.beginSave(writer, false)
	}
	if GetTrackedHandle(writer).access.PatchesOlderVersion() {
		return filesystem.ErrStale
	}
	return nil
}

// NoteWrite precedes a write to the range [start, end).
func (j *Judge) NoteWrite(writer *opens.Handle, start, end uint64) {
	tracked := GetTrackedHandle(writer)
	j.beginSave(writer, false)
	if writer.IsAppend() && !writer.HasMappedWrites() && start == writer.Node().File().Size() {
		tracked.access.NoteAppend(start, end, j.observed.NewStamp())
		return
	}
	if tracked.access.NoteWrite(start, end, j.observed.NewStamp()); writer.HasMappedWrites() {
		tracked.access.NoteMappedWrite()
	}
	j.noteCheckpointWrite(writer)
	tracked.access.CheckSharedWrite(func() bool { return j.edits.IsOpenDatabase(writer.Node().Key()) })
}

// NoteTruncation precedes a change of the file's size.
func (j *Judge) NoteTruncation(writer *opens.Handle, size uint64) {
	j.beginSave(writer, size == 0)
	access := GetTrackedHandle(writer).access
	if access.NoteTruncation(size); size == 0 && !namespace.IsJournalName(writer.Node().Key().Name) {
		access.EndConnection()
	}
}

// JudgeSave gives inode, the node's own, a new content ID for the changes of writers, and returns the verdict on the head.
func (j *Judge) JudgeSave(saved *nodes.Node, inode *api.Inode, writers []*opens.Handle) *api.ReplacedVersion {
	working := workingcopy.Get(saved)
	previousID, contentID := nodes.GetContentID(inode), j.monitor.GenerateID()
	defer func() { inode.ContentId, inode.Backup = contentID, false }()
	if inode.JournalId = ""; saved.Link() != nodes.LinkCurrent {
		return nil
	}
	if inode.OutdatedLogId = ""; !slices.ContainsFunc(writers, func(writer *opens.Handle) bool { return GetTrackedHandle(writer).usesLog }) {
		inode.OutdatedLogId = j.findOutdatedLogID(saved.Key())
	}
	var savers []*opens.Handle
	for _, writer := range writers {
		if !slices.ContainsFunc(savers, func(other *opens.Handle) bool {
			return GetTrackedHandle(other).access == GetTrackedHandle(writer).access
		}) {
			savers = append(savers, writer)
		}
	}
	if index := slices.IndexFunc(opens.ListWriters(saved), func(writer *opens.Handle) bool { return writer.IsCreator() }); len(savers) == 0 && index >= 0 {
		savers = append(savers, opens.ListWriters(saved)[index])
	}
	if session := j.edits.GetSession(saved.Key()); session != nil {
		if apppolicy.GetEvidence(session).SetEditor(working.EditorClient()); inode.GetContentId() == "" {
			observed.ContinueDocument(inode, session.Replaced(), saved.Key())
		}
	}
	if working.FlushRecord() == nil {
		observed.ClearUndoRecords(saved)
	}
	var worst provenance.Evidence
	// A companion is published even if it is incomplete. That replaces nothing acknowledged until its creator has saved it.
	if len(savers) == 0 || (j.edits.IsCompanion(saved.Key()) || j.edits.IsOwnerFileInUse(saved.Key())) && (len(savers) > 1 || !savers[0].IsCreator()) {
		worst = provenance.NewRecord(nil).Judge(provenance.Save{Head: j.observed.DescribeHead(0, saved.Key())})
		if worst.Verdict != provenance.History {
			j.flushes.EnsureCommit(saved, worst.Head.ID)
		}
	}
	var overwrittenCounts []uint64
	for _, writer := range savers {
		j.beginSave(writer, false)
		j.prefetcher.NoteRunSave(prefetcher.NewRunKey(writer.UID(), writer.Client(), writer.IsRemote()), saved.Key())
		overwrittenCounts = append(overwrittenCounts, GetTrackedHandle(writer).access.CountOverwritten())
	}
	noteTransactions(saved, inode, savers)
	j.markParticipantSave(inode, contentID, savers)
	isBlind := true
	var journalVersionIDs []string
	for _, writer := range savers {
		evidence, change := GetTrackedHandle(writer).access.Finish(contentID, overwrittenCounts...)
		if journalVersionIDs == nil {
			journalVersionIDs = evidence.JournalVersionIDs
		}
		former := j.observed.UpdateObservedVersions(writer.UID(), saved.Parent(), saved.Key().Name, func(record provenance.Record) {
			if j.observed.ShareLoad(record, writer.Client(), writer.IsRemote()); len(savers) == 1 {
				record.NoteSave(uint64(writer.Client()), evidence, change, previousID, contentID)
			} else if change == provenance.Replacement {
				record.NotePlacement(uint64(writer.Client()), contentID)
			}
		})
		observed.AddFirstUndoRecord(saved, former)
		if evidence.Verdict != provenance.History || GetTrackedHandle(writer).access.IsPatching() {
			j.flushes.EnsureCommit(saved, evidence.Head.ID)
		}
		// An append derives from the head. Finish reports one to an empty head as a replacement.
		appendsToOther := writer.IsAppend() && evidence.Head.ContentID != "" && evidence.Head.Size == 0 && !evidence.Head.IsOwn
		if isBlind = isBlind && evidence.IsBlind(change) && !appendsToOther; evidence.Verdict > worst.Verdict {
			worst = evidence
		}
	}
	worst.JournalVersionIDs = journalVersionIDs // a checkpoint may share the save with an overwrite
	j.judgeRewrittenStreams(saved, &worst)
	if inode.Blind = isBlind; working.WithdrawnRecord() != nil && working.WithdrawnRecord().Mutation.GetVersionId() == worst.Head.ID {
		worst.Head.ID = j.tree.GetView(saved.Key()).VersionID
	}
	replaced, formerRecords := j.observed.AddDisplacedVersion(working.Editor().GetUid(), saved.Parent(), saved.Key(), j.encodeVerdict(saved.Key(), worst))
	observed.AddUndoRecords(saved, formerRecords...)
	if earlier := cmp.Or(working.FlushRecord(), working.WithdrawnRecord()); earlier != nil && replaced.GetVisible() &&
		earlier.Mutation.GetReplaced().GetVersionId() == replaced.GetVersionId() {
		earlier.Mutation.Replaced = replaced // the next flush record inherits it
	}
	return replaced
}
