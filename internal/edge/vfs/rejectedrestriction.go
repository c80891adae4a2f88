package vfs

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// checkRestrictionOutcome precedes the removal of record, a restriction, from the log. It was sent as restriction, and later
// follow it in its group. If it has not taken effect, nothing that relied on it may: a directory above does not open,
// and the files that were saved beneath it become conflict copies that have it.
func (fs *FileSystem) checkRestrictionOutcome(record *oplog.Record, restriction *api.Mutation, later []*api.Mutation) {
	if len(later) > 0 && later[len(later)-1].GetVersionId() == fs.catalog.Get(record.Key()).GetVersionId() {
		return
	}
	expected, head := restriction.GetInode(), fs.catalog.Get(record.Key()).GetInode()
	var present []*api.Inode
	if head.GetFileId() == expected.GetFileId() {
		if present = append(present, head); access.IsWithin(head, expected) {
			return
		}
	}
	fs.log.FailRevocation(record)
	if isDirectory(expected) && access.WidensSearch([]*api.Inode{expected}, present) {
		fs.log.KeepRejectedRestriction(record)
		for edited := range fs.sessions.Select(editsession.Beneath(expected.GetFileId())) {
			if edited.HasHandle() || edited.hasSaved && fs.log.GetLast(edited.Key) != nil {
				edited.rejectedRestrictions = append(edited.rejectedRestrictions, expected)
			}
		}
	}
}

// reliesOnRestriction reports whether a move from the directory source to destination would admit more users
// without the uncommitted restrictions that only destination is beneath.
func (fs *FileSystem) reliesOnRestriction(source, destination *node) bool {
	ancestors, sourceIDs := fs.listAncestorInodes(destination), source.listAncestorIDs()
	certain := slices.DeleteFunc(slices.Clone(ancestors), func(ancestor *api.Inode) bool {
		return fs.log.HasRestriction(ancestor.GetFileId()) && !slices.Contains(sourceIDs, ancestor.GetFileId())
	})
	return len(certain) < len(ancestors) && access.WidensSearch(fs.listAncestorInodes(source), certain)
}
