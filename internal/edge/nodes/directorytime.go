package nodes

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// A change of a directory's names does not write the directory's inode, whose lease would then move with
// every save. Each office derives the directory's times from its names instead. They apply if they are later
// than the inode's change time, and any change of the inode stores them.

const (
	// DirectoryTimePrefix has an api.DirectoryTime for each directory ID.
	DirectoryTimePrefix = replica.PrefixCache + "time/"
	// lateChangeNanoseconds is the resolution of SMB.
	lateChangeNanoseconds = 100
)

// derivedTimes is the part of a directory's node that follows its names.
type derivedTimes struct {
	record         *api.DirectoryTime // immutable; nil if no name is known to have changed
	source, result *api.Inode         // of the last call of apply
}

// apply returns inode with the times that its names imply.
func (d *derivedTimes) apply(inode *api.Inode) *api.Inode {
	if d.record == nil || d.record.GetLinkTime() <= inode.GetChangeTime() {
		return inode
	}
	if d.source != inode {
		d.source, d.result = inode, proto.CloneOf(inode)
		d.result.ModifyTime = d.record.GetLinkTime() + d.record.GetLateCount()*lateChangeNanoseconds
		d.result.ChangeTime = d.result.GetModifyTime()
	}
	return d.result
}

// GetLastLinkTime returns the time of the latest known change of the names in a directory, or 0.
func (n *Node) GetLastLinkTime() int64 { return n.times.record.GetLinkTime() }

func (t *Table) loadDirectoryTime(directoryID string) *api.DirectoryTime {
	if directory := t.directoryNodes[directoryID]; directory != nil {
		return directory.times.record
	}
	return replica.Load[api.DirectoryTime](t.primaryTerm, DirectoryTimePrefix+directoryID)
}

func (t *Table) storeDirectoryTime(directoryID string, record *api.DirectoryTime) {
	t.primaryTerm.Apply(replica.NewRecord(DirectoryTimePrefix+directoryID, record))
	if directory := t.directoryNodes[directoryID]; directory != nil {
		directory.times = derivedTimes{record: record}
	}
}

// AdvanceDirectoryTime reports whether linkTime is later than every known change of the directory's names.
func (t *Table) AdvanceDirectoryTime(directoryID string, linkTime int64) bool {
	known := t.loadDirectoryTime(directoryID)
	isLater := linkTime > known.GetLinkTime()+known.GetLateCount()*lateChangeNanoseconds
	if isLater {
		t.storeDirectoryTime(directoryID, &api.DirectoryTime{LinkTime: linkTime})
	}
	return isLater
}

// getLinkTime returns when an entry's name came to be as it is, or 0 if an import wrote it.
func getLinkTime(entry *api.Entry) int64 {
	switch {
	case entry.GetHidden() || entry.GetUser().GetOffice() == namespace.ImportOffice:
		return 0
	case entry.GetInode() == nil:
		return entry.GetSaveTime()
	case entry.GetConflictId() != "" || entry.GetSaveTime() == entry.GetCommitTime():
		return entry.GetCommitTime() // the hub has made the name, for a conflict copy or a moved directory
	}
	return entry.GetInode().GetLinkTime()
}

// NoteLocalLinks takes the directory times from this office's new records.
func (t *Table) NoteLocalLinks(records []*oplog.Record) {
	for _, record := range records {
		t.AdvanceDirectoryTime(record.Key().DirectoryID, getLinkTime(&api.Entry{Inode: record.Mutation.GetInode(), SaveTime: record.Mutation.GetSaveTime()}))
	}
}

// NoteCommittedLinks takes the directory times from the hub's entries. changes are those that were new to the catalog:
// a name that another office commits after a later one must still change the time, or a scan would skip the directory.
func (t *Table) NoteCommittedLinks(entries []*api.Entry, changes []catalog.Change) {
	linkTimes, isAdvanced := map[string]int64{}, map[string]bool{}
	for _, entry := range entries {
		directoryID := entry.GetKey().GetDirectoryId()
		linkTimes[directoryID] = max(linkTimes[directoryID], getLinkTime(entry))
	}
	for _, directoryID := range slices.Sorted(maps.Keys(linkTimes)) {
		isAdvanced[directoryID] = linkTimes[directoryID] != 0 && t.AdvanceDirectoryTime(directoryID, linkTimes[directoryID])
	}
	for _, change := range changes {
		before, after, directoryID := change.Previous.GetInode(), change.Entry.GetInode(), change.Entry.GetKey().GetDirectoryId()
		if isAdvanced[directoryID] || change.Entry.GetHidden() || t.IsOwnChange(change.Entry) ||
			before.GetFileId() == after.GetFileId() && before.GetName() == after.GetName() {
			continue
		}
		known := t.loadDirectoryTime(directoryID)
		t.storeDirectoryTime(directoryID, &api.DirectoryTime{LinkTime: known.GetLinkTime(), LateCount: known.GetLateCount() + 1})
		isAdvanced[directoryID] = true
	}
}
