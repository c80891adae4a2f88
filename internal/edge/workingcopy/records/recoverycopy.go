package records

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// AppendRecoveryCopy logs draft as a conflict copy of the node's name that never becomes the head, atomically with otherWrites.
// The copy of a companion is listed, and so is one for which workingcopy.IsRefusedByQuota holds.
func (f *Flushes) AppendRecoveryCopy(saved *nodes.Node, inode *api.Inode, draft *api.Draft, otherWrites ...replica.Record) (position uint64) {
	return f.appendRecoveryRecord(saved, inode, &oplog.Record{Draft: draft}, otherWrites...)
}

// appendRecoveryRecord is AppendRecoveryCopy for a record that has only its draft and its flags.
func (f *Flushes) appendRecoveryRecord(saved *nodes.Node, inode *api.Inode, record *oplog.Record, otherWrites ...replica.Record) (position uint64) {
	working := workingcopy.Get(saved)
	isInSetCopy := loadedsets.FindOrphanedSetOf(saved) != nil && !record.IsUnacknowledged // there an empty journal matters
	if record.Draft.GetSize() == 0 && !isInSetCopy && len(namespace.ListOverwrittenStreams(inode, f.tree.GetView(saved.Key()).Inode)) == 0 {
		return f.primaryTerm.Apply(otherWrites...) // it holds nobody's work
	}
	saved.MarkRejected()
	if working.OrphanSessionID() == "" {
		working.SetOrphanSessionID(f.monitor.GenerateID())
	}
	// Only a client's own later save supersedes its copy.
	sessionID := identifier.Derive(working.OrphanSessionID(), fmt.Sprint(working.Editor().GetUid(), working.EditorClient()))
	key, set := saved.Key(), loadedsets.FindOrphanedSetOf(saved)
	for _, writer := range opens.ListWriters(saved) { // the copy is named after the document that its client has opened
		if former := writer.FormerName(); former != nil && writer.UID() == working.Editor().GetUid() && writer.Client() == working.EditorClient() {
			key, set, inode = former.Key(), loadedsets.FindOrphanedSetOf(former), proto.CloneOf(inode)
			inode.Name = former.Inode().GetName()
			f.observed.NoteMissedName(writer, key)
		}
	}
	record.AppendTime, record.Mutation = f.monitor.Now(), &api.Mutation{
		Key: key.Encode(), VersionId: f.monitor.GenerateID(), Inode: inode, EditSessionId: sessionID,
		User: working.Editor(), Coauthors: working.ListCoauthors(), SaveTime: f.monitor.ReadWallTime(), Mode: api.Mutation_RECOVERY, IsSave: true,
		Companion:      f.edits.IsCompanion(key) || record.IsUnacknowledged && workingcopy.IsRefusedByQuota(saved, f.tree.GetView(saved.Key())),
		IsInRepository: f.edits.IsInRepository(key),
	}
	if set != nil && !record.IsUnacknowledged {
		set.MarkRecord(record)
	}
	return f.appender.AppendRecords([]*oplog.Record{record}, true, otherWrites...)
}

// DiscardWorkingCopy makes a recovery copy of a node's unsaved writes, and forgets them. The node's file still has them.
func (f *Flushes) DiscardWorkingCopy(closed *nodes.Node) {
	working := workingcopy.Get(closed)
	f.noteFailedSet(closed)
	f.markers.recordDiscardedSaves(closed)
	if working.HasNewContent() && closed.Link() != nodes.LinkRemoved {
		draft := closed.File().Snapshot()
		defer f.config.Content.Release(draft)
		inode := closed.EditInode()
		inode.Content, inode.ContentId, inode.Author = nil, f.monitor.GenerateID(), working.Editor()
		if working.WithdrawnRecord() == nil || !proto.Equal(working.WithdrawnRecord().Draft, draft) {
			working.SetOrphanSessionID("") // an earlier copy may be a whole save
			f.appendRecoveryRecord(closed, inode, &oplog.Record{Draft: draft, IsUnacknowledged: true})
		}
	}
	working.DiscardChanges()
}

// KeepUnsavedStreams precedes the change of a node to inode. It makes a recovery copy if that overwrites another client's unsaved stream.
func (f *Flushes) KeepUnsavedStreams(op *call.Operation, changed *nodes.Node, inode *api.Inode) {
	working := workingcopy.Get(changed)
	overwritten := namespace.ListOverwrittenStreams(changed.Inode(), inode)
	if (op.UID != working.Editor().GetUid() || op.Client != working.EditorClient()) &&
		slices.ContainsFunc(f.checkpoints.listUnsavedStreams(changed), func(stream *api.Xattr) bool { return slices.Contains(overwritten, stream) }) {
		record := f.checkpoints.newCheckpointRecord(changed.Key(), changed.Inode(), working.Editor(), content.NewDraft(nil))
		record.AppendTime = f.monitor.Now()
		f.appender.AppendRecords([]*oplog.Record{record}, true)
	}
}
