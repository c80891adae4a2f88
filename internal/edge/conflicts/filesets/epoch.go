package filesets

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// IsFromPreviousEpoch reports whether record, which may be nil, has work from before the restore of a backup.
func (i *Index) IsFromPreviousEpoch(record *oplog.Record) bool {
	return record != nil && i.hub.GetShard(record.Key().DirectoryID).PrecedesEpoch(record.Mutation.GetEpochPosition(), record.Mutation.GetFence())
}

// BelongsWith reports whether two names of a set are parts of one document, unlike plan.dwg and plan.xlsx.
func (i *Index) BelongsWith(id namespace.SetID, key, other namespace.Key) bool {
	rules := i.config.Patterns.GetSetRules()
	return id.Stem == "" || rules.GetLeaseKey(key, nil) == rules.GetLeaseKey(other, nil)
}

// listPreviousEpochUsers returns the users whose earlier work the office shows under key, or in its file set.
func (i *Index) listPreviousEpochUsers(key namespace.Key) (uids []uint32) {
	if i.hub.GetShard(key.DirectoryID).EpochStart() == 0 {
		return nil
	}
	id := namespace.NewSetID(key, i.FindDocumentDirectory(key.DirectoryID) != nil)
	sessions := i.ListDocumentSessions(id)
	if own := i.edits.GetSession(key); own != nil {
		sessions = append(slices.Clip(sessions), own)
	}
	for _, edited := range sessions {
		if i.BelongsWith(id, key, edited.Key()) && i.hub.GetShard(edited.Key().DirectoryID).PrecedesEpoch(edited.EpochPosition(), edited.State().Fence) {
			uids = append(uids, edited.User().GetUid())
			for _, member := range edited.State().Members {
				uids = append(uids, member.UID)
			}
		}
	}
	for _, record := range append(slices.Clip(i.log.ListRecentRecords(id, maxRecordedMembers)), i.log.GetLast(key)) {
		if i.IsFromPreviousEpoch(record) && i.BelongsWith(id, key, record.Key()) {
			uids = append(uids, record.Mutation.GetUser().GetUid())
		}
	}
	return uids
}

// FindEpochPosition returns the api.Mutation.EpochPosition of an edit of name that begins now.
func (i *Index) FindEpochPosition(name *call.Name) uint64 {
	var creation *oplog.Record
	if name.Directory != nil { // the root has none
		creation = i.log.GetLast(name.Directory.Key())
	}
	if i.listPreviousEpochUsers(name.Key) != nil || i.IsFromPreviousEpoch(creation) && creation.IsNewDirectory() {
		return api.PreviousEpochPosition
	}
	return i.hub.GetShard(name.Key.DirectoryID).Cursor()
}

// CheckEpochAccess keeps earlier work from other users, since the backup may lack the restrictions of its directories.
func (i *Index) CheckEpochAccess(op *call.Operation, opened *nodes.Node) error {
	if uids := i.listPreviousEpochUsers(opened.Key()); uids != nil && opened.Link() != nodes.LinkHistoric && op.UID != access.RootUID &&
		!slices.Contains(uids, op.UID) {
		return filesystem.ErrPermission
	}
	return nil
}
