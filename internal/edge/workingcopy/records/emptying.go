package records

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// An acknowledged truncation to 0 enters the log like any save, and nothing undoes it. It may also be the first step of
// a save, so its commit waits for the new contents, and a failure before them keeps the previous version visible.

// emptiedVersion is the previous version of an emptied file, stored as a checkpoint while a save may be in progress.
type emptiedVersion struct {
	storeKey string
	record   *oplog.Record
	savers   []*opens.Handle // the open handles that have emptied the file or written to it since
	// isShared is set once another user has published writes of savers. New contents then do not prove that the save has ended.
	isShared bool
}

// emptiesDocument reports whether a record that is not yet in the log leaves nothing of a document.
func (f *Flushes) emptiesDocument(record *oplog.Record) bool {
	return record.Draft.GetSize() == 0 && !record.IsTemporary && !record.Mutation.GetCompanion() && !namespace.IsJournalName(record.Key().Name) &&
		f.tree.GetView(record.Key()).Inode.GetKind() == api.Kind_KIND_FILE && f.tree.GetView(record.Key()).GetSize() > 0
}

// protectEmptiedVersion stores previous, the bytes that a node had before its emptying, until the handles among savers are closed.
func (f *Flushes) protectEmptiedVersion(emptied *nodes.Node, previous *api.Draft, savers ...*opens.Handle) {
	savers = slices.DeleteFunc(slices.Clone(savers), func(saver *opens.Handle) bool { return !slices.Contains(opens.ListWriters(emptied), saver) })
	if len(savers) == 0 || f.emptiedVersions[emptied] != nil {
		return
	}
	record := f.checkpoints.newCheckpointRecord(emptied.Key(), emptied.Inode(), savers[0].User(), previous)
	stored := &emptiedVersion{storeKey: previousVersionPrefix + f.monitor.GenerateID(), record: record, savers: savers}
	f.emptiedVersions[emptied] = stored
	f.primaryTerm.Apply(record.Encode(stored.storeKey))
}

// NoteWriteAfterEmptying precedes a change. A program may close a file that it has emptied, and open it again to write.
func (f *Flushes) NoteWriteAfterEmptying(writer *opens.Handle) {
	written := writer.Node()
	if stored := f.emptiedVersions[written]; stored != nil {
		if stored.record.Mutation.GetUser().GetUid() == writer.UID() && !slices.Contains(stored.savers, writer) {
			stored.savers = append(stored.savers, writer)
		}
	} else if !workingcopy.Get(written).HasNewContent() && written.Link() == nodes.LinkCurrent && f.policy.FindEmptying(written.Key()) != nil &&
		f.log.GetLast(written.Key()).Mutation.GetUser().GetUid() == writer.UID() {
		f.protectEmptiedVersion(written, f.policy.GetPreviousDraft(f.edits.GetSession(written.Key())), writer)
	}
}

// ReleaseEmptiedVersion follows the close of a write handle, or any other end of its save.
func (f *Flushes) ReleaseEmptiedVersion(closed *opens.Handle) {
	if stored := f.emptiedVersions[closed.Node()]; stored != nil {
		if stored.savers = slices.DeleteFunc(stored.savers, func(saver *opens.Handle) bool { return saver == closed }); len(stored.savers) == 0 {
			f.primaryTerm.Apply(f.dropEmptiedVersion(closed.Node())...)
		}
	}
}

// dropEmptiedVersion returns the writes that delete the node's emptied version.
func (f *Flushes) dropEmptiedVersion(saved *nodes.Node) []replica.Record {
	stored := f.emptiedVersions[saved]
	if stored == nil {
		return nil
	}
	delete(f.emptiedVersions, saved)
	return []replica.Record{replica.NewDeletion(stored.storeKey)}
}

// keepEmptiedVersion follows the failure of a node's save, and makes a recovery copy of the version that the save has emptied.
func (f *Flushes) keepEmptiedVersion(failed *nodes.Node) {
	if stored := f.emptiedVersions[failed]; stored != nil {
		delete(f.emptiedVersions, failed)
		f.checkpoints.publishRecoveredRecord(stored.record, stored.storeKey)
	}
}

// RestrictEmptiedVersion follows a change of the node's permissions.
func (f *Flushes) RestrictEmptiedVersion(changed *nodes.Node) {
	if stored := f.emptiedVersions[changed]; stored != nil {
		inode := stored.record.Mutation.GetInode()
		access.Restrict(inode, changed.Inode(), inode.GetUid())
		f.primaryTerm.Apply(stored.record.Encode(stored.storeKey))
	}
}
