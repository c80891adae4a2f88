package records

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// A flush record holds a save from its acknowledgement to its publication. The kernel flushes at the close of every
// duplicate of a descriptor, and only the release shows which close was the last. So the stored record always says what
// must happen if the primary is lost now: it is a version until its save proves to be unfinished, and then a recovery copy.

// Flushes publishes and withdraws flush records, and makes recovery copies.
type Flushes struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	log         *oplog.Log
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	tree        *tree.Tree
	edits       *edits.Table
	sets        *filesets.Index
	observed    *observed.Store
	policy      *apppolicy.Policy
	loadedSets  *loadedsets.Table
	appender    *appender.Appender
	checkpoints *Checkpoints
	markers     *Markers

	emptiedVersions map[*nodes.Node]*emptiedVersion
}

// NewFlushes returns a Flushes with its collaborators.
func NewFlushes(
	config *host.Config, primaryTerm replica.PrimaryTerm, log *oplog.Log, monitor *monitor.Monitor, nodeTable *nodes.Table, tree *tree.Tree,
	edits *edits.Table, sets *filesets.Index, observed *observed.Store, policy *apppolicy.Policy, loadedSets *loadedsets.Table,
	appender *appender.Appender, checkpoints *Checkpoints, markers *Markers,
) *Flushes {
	return &Flushes{
		config: config, primaryTerm: primaryTerm, log: log, monitor: monitor, nodes: nodeTable, tree: tree, edits: edits, sets: sets,
		observed: observed, policy: policy, loadedSets: loadedSets, appender: appender, checkpoints: checkpoints, markers: markers,
		emptiedVersions: map[*nodes.Node]*emptiedVersion{},
	}
}

// ClassifyFlush returns the state of a flush record with the changes of writers.
func (f *Flushes) ClassifyFlush(saved *nodes.Node, draft *api.Draft, writers []*opens.Handle, isFinal bool) workingcopy.FlushState {
	isOverwriter := func(writer *opens.Handle) bool { return !writer.IsAppend() }
	isUnfinished := func(writer *opens.Handle) bool {
		return writer.IsHeldByOpener() || writer.ActiveWriteCount() > 0 || slices.Contains(workingcopy.Get(saved).UnsavedWriters(), writer)
	}
	switch {
	case isFinal || f.edits.IsOwnerFileInUse(saved.Key()) ||
		len(writers) > 0 && !workingcopy.Get(saved).IsRewritten() && !slices.ContainsFunc(writers, isOverwriter):
		return workingcopy.FlushFinal
	case slices.ContainsFunc(writers, isUnfinished):
		return workingcopy.FlushUnfinished
	case draft.GetSize() == 0 && f.HasVersionToProtect(saved) && !slices.ContainsFunc(writers, func(writer *opens.Handle) bool { return writer.IsRemote() }):
		return workingcopy.FlushUnfinished // a shell flushes the emptied file before the program has written anything
	}
	return workingcopy.FlushTentative
}

// HasVersionToProtect reports whether a save of the node replaces a version that has bytes.
func (f *Flushes) HasVersionToProtect(saved *nodes.Node) bool {
	if edited := f.edits.GetSession(saved.Key()); edited != nil && f.edits.IsDocumentMissing(edited) {
		return f.edits.FindLastDocument(edited).GetSize() > 0
	}
	return f.tree.GetView(saved.Key()).GetSize() > 0
}

// MarkFlushUnfinished keeps a tentative flush record from becoming a version if the primary is lost.
func (f *Flushes) MarkFlushUnfinished(saved *nodes.Node) {
	working := workingcopy.Get(saved)
	if working.FlushRecord() != nil && working.FlushState() == workingcopy.FlushTentative {
		working.SetFlushState(workingcopy.FlushUnfinished)
		f.primaryTerm.Apply(working.EncodeFlushRecord())
	}
}

// WatchRelease follows the close of an inherited descriptor. If neither a release nor the opener's last close follows it,
// the program that opened the file is still saving.
func (f *Flushes) WatchRelease(closed *opens.Handle) {
	saved, record := closed.Node(), workingcopy.Get(closed.Node()).FlushRecord()
	if record == nil || workingcopy.Get(saved).FlushState() != workingcopy.FlushTentative || !f.HasVersionToProtect(saved) {
		return
	}
	closed.SetWatchedRecord(record)
	f.monitor.Spawn(func() { f.awaitRelease(closed, record) })
}

// awaitRelease blocks for Linger, and marks record as unfinished unless closed has been released by then.
func (f *Flushes) awaitRelease(closed *opens.Handle, record *oplog.Record) {
	saved := closed.Node()
	if f.monitor.Sleep(idletime.Linger); !f.monitor.IsClosed() && workingcopy.Get(saved).FlushRecord() == record &&
		opens.CountReleasingWriters(saved) == 0 && closed.WatchedRecord() == record {
		f.MarkFlushUnfinished(saved)
		f.markers.StoreWriteMarker(closed)
	}
}

// PublishFlushed moves the node's acknowledged state into the log. If the stored flush record would not have survived a
// failover as a version, it returns the position from which the save does, and otherwise 0.
func (f *Flushes) PublishFlushed(saved *nodes.Node) (requiredPosition uint64) {
	working := workingcopy.Get(saved)
	record := working.FlushRecord()
	if record == nil {
		return 0
	}
	last, writes := f.log.GetLast(record.Key()), []replica.Record{replica.NewDeletion(workingcopy.FormatFlushKey(record))}
	if f.emptiesDocument(record) {
		if f.protectEmptiedVersion(saved, f.tree.GetView(saved.Key()).GetDraft(), working.FlushedWriters()...); last != nil {
			last.MayBeCopied = true // see GetPreviousDraft
		}
	} else if record.Draft.GetSize() > 0 && !f.HasSharedSave(saved) {
		writes = append(writes, f.dropEmptiedVersion(saved)...)
	}
	working.MarkPublished()
	record.AppendTime = f.monitor.Now()
	// A file that is saved under its new name has been renamed for good, so the old name needs no replacement.
	endsGroup := last != nil && !record.IsTemporary && !record.Mutation.GetCompanion() && record.Mutation.GetIsSave() &&
		slices.ContainsFunc(last.Group().Records, func(other *oplog.Record) bool { return f.isRenamedAwayWith(other, saved) })
	position := f.appender.AppendRecords([]*oplog.Record{record}, endsGroup, append(writes, f.checkpoints.supersedeRecoveredCheckpoints(record)...)...)
	if working.FlushState() != workingcopy.FlushUnfinished {
		return 0
	}
	return position
}

// settleFlushed does with the node's flush record what a failover would.
func (f *Flushes) settleFlushed(saved *nodes.Node) {
	if workingcopy.Get(saved).FlushState() == workingcopy.FlushUnfinished {
		f.withdrawFlushed(saved)
	}
	f.PublishFlushed(saved)
}

// isRenamedAwayWith reports whether record removes a former name of an open node, outside a save.
func (f *Flushes) isRenamedAwayWith(record *oplog.Record, moved *nodes.Node) bool {
	former := f.edits.GetSession(record.Key())
	return former != nil && record.Key() != moved.Key() && f.edits.IsDocumentMissing(former) && !f.edits.IsMidSave(former) &&
		slices.ContainsFunc(opens.ListWriters(moved), func(writer *opens.Handle) bool { return edits.KeepsSession(writer, former) })
}

// PublishFlushRecords publishes the last acknowledged state of each handle of the previous primary term.
func (f *Flushes) PublishFlushRecords() {
	var storedRecords []replica.Record
	replica.ScanPrefix(f.primaryTerm, workingcopy.FlushPrefix, func(stored replica.Record) { storedRecords = append(storedRecords, stored) })
	for _, stored := range storedRecords {
		if strings.HasPrefix(stored.Key, checkpointPrefix) {
			f.recoverCheckpoint(stored)
			continue
		}
		record, _ := oplog.DecodeRecord(stored)
		if f.emptiesDocument(record) { // the failover may have cut its save short
			previous := f.tree.GetView(record.Key())
			kept := f.checkpoints.newCheckpointRecord(record.Key(), previous.Inode, record.Mutation.GetUser(),
				previous.GetDraft()).Encode(previousVersionPrefix + f.monitor.GenerateID())
			f.primaryTerm.Apply(kept)
			f.checkpoints.holdRecoveredCheckpoint(kept)
		}
		f.checkpoints.publishRecoveredRecord(record, stored.Key)
	}
	f.reportLostHolds()
}

// NoteAppend precedes a write at offset, or a truncation with an offset of -1.
// The members of a file set are exempt, because half of their save must not be published.
func (f *Flushes) NoteAppend(writer *opens.Handle, offset int64) {
	written := writer.Node()
	working := workingcopy.Get(written)
	isAppend := working.IsOnlyAppended()
	if !working.HasUnpublishedChanges() && !working.IsSaving() && working.ActiveWriteCount() <= 1 {
		isAppend = !writer.IsCreator() && f.emptiedVersions[written] == nil && !f.isSetMember(written)
	}
	working.SetOnlyAppended(isAppend && offset == int64(written.File().Size()))
}

func (f *Flushes) isSetMember(file *nodes.Node) bool {
	return f.sets.IsInSet(file.Key()) || f.sets.IsDependentMember(file.Key())
}

// recoverCheckpoint publishes a checkpoint of the previous primary term that extends the last version of its name, and holds any other.
func (f *Flushes) recoverCheckpoint(stored replica.Record) {
	record, _ := oplog.DecodeRecord(stored)
	mutation := record.Mutation
	_, mayLackWrites := f.primaryTerm.Get(replica.FormatGuardKey(stored.Key))
	if mutation.GetMode() != api.Mutation_RECOVERY && f.edits.GetSession(record.Key()) != nil &&
		f.tree.GetView(record.Key()).VersionID == mutation.GetBaseVersionId() {
		writer := WriterKey{record.Key(), mutation.GetUser().GetUid()}
		if found := f.markers.findDiscardedSave(writer); found != nil && found.onlyExtends && !mayLackWrites {
			f.markers.ForgetDiscardedSave(writer) // its client can continue
		}
		f.checkpoints.publishRecoveredRecord(record, stored.Key)
		return
	}
	mutation.Mode, mutation.Fence, mutation.BaseVersionId = api.Mutation_RECOVERY, 0, ""
	if stored = record.Encode(stored.Key); mayLackWrites {
		f.primaryTerm.Apply(stored) // a later primary term does not see the guard
	}
	f.checkpoints.holdRecoveredCheckpoint(stored)
}

// UpdateCheckpoint follows a change of the node's attributes.
func (f *Flushes) UpdateCheckpoint(changed *nodes.Node) {
	f.RestrictEmptiedVersion(changed)
	if state := f.checkpoints.checkpoints[changed]; state != nil && state.record != nil {
		f.checkpoints.PutCheckpoint(changed, state.record.Draft, state.serial)
	} else if len(f.checkpoints.listUnsavedStreams(changed)) > 0 {
		f.checkpoints.PutCheckpoint(changed, content.NewDraft(nil), f.checkpoints.GetCheckpoint(changed).serial)
	}
	if state := f.checkpoints.checkpoints[changed]; state.HeldSerial() != 0 {
		f.checkpoints.holdDraft(changed, state.held.draft, state.held.serial)
	}
}

// KeepUnderFormerName makes a recovery copy of a save whose writer opened a document that another client has since renamed
// to a backup, or replaced. The bytes go to the renamed file, as on a local disk, but that may be a backup which is deleted next.
func (f *Flushes) KeepUnderFormerName(writers []*opens.Handle, inode *api.Inode, draft *api.Draft) {
	for _, writer := range writers {
		if former := writer.FormerName(); former != nil &&
			(f.tree.GetLiveInode(former.Key()) != nil || f.config.Patterns.IsBackup(writer.Node().Key().Name, former.Key().Name)) {
			copied := proto.CloneOf(inode)
			copied.Name = former.Inode().GetName()
			workingcopy.Get(former).SetEditor(writer.User())
			f.AppendRecoveryCopy(former, copied, draft)
			f.observed.NoteMissedName(writer, former.Key())
		}
	}
}

// EnsureCommit lets no later save supersede an uncommitted version of a node, because the hub can copy only what it has.
func (f *Flushes) EnsureCommit(saved *nodes.Node, versionID string) {
	if workingcopy.Get(saved).FlushRecord() != nil && workingcopy.Get(saved).FlushRecord().Mutation.GetVersionId() == versionID {
		f.PublishFlushed(saved)
	}
	if last := f.log.GetLast(saved.Key()); last != nil && last.Mutation.GetVersionId() == versionID {
		last.MayBeCopied = true
	}
}
