package state

// A backup can lack the removal or the rename of a subdirectory of a document that an office is editing. A restored shard
// refuses transactions across shards, so it repeats them as changes of names in the parent, and removes nothing.

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// restoreSubdirectories applies api.FileSet.subdirectories of a trusted witness.
func (w *cachedCommitRestorer) restoreSubdirectories(set *api.FileSet) {
	if set.Subdirectories == nil || !w.isResent || w.group.revision < 3 {
		return
	}
	links := map[string]*api.SubdirectoryList_Link{} // by directory ID
	for _, link := range set.Subdirectories.Links {
		links[link.DirectoryId] = link
	}
	var outdated []*api.Entry
	remaining := MaxCopiedMembers
	w.History().scanHeads(set.DirectoryId, func(key namespace.Key, head *api.Entry) bool {
		if w.isSubdirectoryOutdated(set, head, links[head.Inode.GetFileId()]) && !w.isLocked(key) {
			outdated = append(outdated, &api.Entry{
				Key: key.Encode(), Inode: head.Inode, Fence: head.Fence, User: head.User, SaveTime: head.SaveTime, FirstPosition: getFirstPosition(head),
			})
		}
		remaining--
		return remaining > 0
	})
	// All names are freed first, because two directories may have exchanged theirs. A witnessed file of such a name counts as newer.
	for _, head := range outdated {
		w.names.writeHead(namespace.DecodeKey(head.Key), &api.Entry{Fence: head.Fence, SaveTime: w.command.Time, FirstPosition: head.FirstPosition})
	}
	for _, head := range outdated {
		w.relinkSubdirectory(set, head, links[head.Inode.FileId])
	}
}

// isSubdirectoryOutdated reports whether head is a directory whose name precedes link, which is nil if set lacks it.
func (w *cachedCommitRestorer) isSubdirectoryOutdated(set *api.FileSet, head *api.Entry, link *api.SubdirectoryList_Link) bool {
	if !namespace.IsDirectory(head.Inode) || head.Hidden || link.GetSpelling() == head.Inode.Name {
		return false
	}
	if head.ConflictId != "" && link == nil {
		return false
	}
	// The resent creation of a directory has made a conflict if a directory of the backup had its name.
	hasCollided := head.ConflictId != "" && !w.precedesRestore(getFirstPosition(head))
	return hasCollided || getFirstPosition(head) <= set.FeedPosition
}

// relinkSubdirectory links the directory of former as link says, or under a conflict name if link is nil or its name is taken.
func (w *cachedCommitRestorer) relinkSubdirectory(set *api.FileSet, former *api.Entry, link *api.SubdirectoryList_Link) {
	directoryID, key := former.Inode.FileId, w.newKey(set.DirectoryId, link.GetSpelling())
	version := &api.Entry{
		Inode: proto.CloneOf(former.Inode), VersionId: identifier.Derive("subdirectory", set.BranchId, directoryID), SaveTime: w.command.Time,
		User: former.User, FirstPosition: set.FeedPosition,
	}
	arrival := &api.Move{Key: former.Key, Id: directoryID, IsArrival: true}
	version.Inode.Name = cmp.Or(link.GetSpelling(), former.Inode.Name)
	if head := w.getName(key).Head; link != nil && head.Inode == nil && !w.isLocked(key) {
		version.Fence, version.DirectoryGeneration = head.Fence, link.DirectoryGeneration
		if key != namespace.DecodeKey(former.Key) {
			w.names.recordMoves(key, arrival)
		}
		w.names.writeHead(key, version)
		return
	}
	conflict := &api.Conflict{
		Id: version.VersionId, Original: former.Key, User: cmp.Or(former.User, &api.User{Office: w.holder.Office}), SaveTime: former.SaveTime,
		Cause: api.Conflict_NAME_COLLISION,
	}
	conflict.OriginalPath, conflict.CopyPath = former.Inode.Name, w.copies.chooseConflictName(conflict, version.Inode)
	conflict.Copy = w.newKey(set.DirectoryId, conflict.CopyPath).Encode()
	w.names.recordMoves(namespace.DecodeKey(conflict.Copy), arrival)
	w.copies.writeCopy(conflict, version)
}
