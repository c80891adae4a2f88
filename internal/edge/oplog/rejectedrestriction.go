package oplog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/edge/replica"
)

// KeepRejectedRestriction precedes the removal of restriction, a record of a directory that the hub has not applied.
// It calls KeepRestriction for the records beneath that directory which have waited for it.
func (l *Log) KeepRejectedRestriction(restriction *Record) {
	directory := restriction.Mutation.GetInode()
	var writes []replica.Record
	for record := range l.Records {
		isBeneath := record.Key().DirectoryID == directory.GetFileId() || slices.Contains(record.RestrictedAncestorIDs, directory.GetFileId())
		if isBeneath && record.Mutation.GetSequence() > restriction.Mutation.GetSequence() && record.group.OperationID == "" && record.KeepRestriction(directory) {
			l.markChanged(record.group)
			writes = append(writes, record.Encode(record.formatStoreKey()))
		}
	}
	l.store.Apply(writes...)
}

// KeepRestriction makes a record that brings contents beneath directory go to a conflict copy, which admits only the
// users who may search directory. One that only widens permissions there is rejected. It reports whether it has changed the record.
func (r *Record) KeepRestriction(directory *api.Inode) bool {
	mutation := r.Mutation
	isFile := mutation.GetInode().GetKind() == api.Kind_KIND_FILE
	bringsContents := isFile && (mutation.GetIsSave() || len(mutation.GetMoves()) > 0 || mutation.GetBaseVersionId() == "")
	widens := mutation.GetChangesPermissions() && !mutation.GetIsRestriction() && !r.IsNewDirectory()
	if !bringsContents && !widens {
		return false
	}
	r.Mutation = proto.CloneOf(mutation)
	r.Mutation.FollowsRejectedRestriction = true
	if isFile {
		access.RestrictByDirectory(r.Mutation.GetInode(), directory, mutation.GetUser().GetUid())
	}
	return true
}
