package state

// The directories of a DocumentTree are in any shards, and are copied in any order. The ID of each copy therefore derives
// from the tree and the original, and whichever entry first needs a copy creates it.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

func (c *setChecker) deriveTreeID(tree *api.DocumentTree) string {
	return namespace.DeriveTreeCopyID(c.holder.Office, tree.Id)
}

// deriveTreeSetID returns the SetId of the first copy of a directory of tree.
func (c *change) deriveTreeSetID(tree *api.DocumentTree, directoryID string) string {
	return namespace.DeriveTreeSetID(c.holder.Office, tree.Id, directoryID)
}

// getTreeID returns the TreeId for the conflicts of target, or "" unless that belongs to a copy of a whole document directory.
// A second copy of one directory does not.
func (s *setCopier) getTreeID(set *fileSet, target *setCopy) string {
	switch {
	case set.isWholeDocument:
		return target.SetId
	case set.Tree == nil || set.lacksAncestors():
		return ""
	case target.SetId == s.sets.deriveTreeSetID(set.Tree, set.DirectoryId):
		return s.sets.deriveTreeID(set.Tree)
	case s.group.known != nil || slices.ContainsFunc(s.group.requestedSets, func(other *api.FileSet) bool {
		return other.Tree.GetId() == set.Tree.Id && other.DirectoryId != set.DirectoryId
	}):
		return ""
	}
	return target.SetId
}

// lacksAncestors reports whether s is a subdirectory whose path in its document is unknown.
func (s *fileSet) lacksAncestors() bool {
	return len(s.Tree.GetAncestors()) == 0 && !namespace.IsDocumentDirectory(s.DocumentDirectory.GetKey().GetName())
}

// isCopyIncomplete reports whether keeping target would leave other files of the original beside it.
func (s *setCopier) isCopyIncomplete(set *fileSet, target *setCopy) bool {
	return set.isIncomplete || set.Tree.GetIsOversized() || s.group.revision >= 2 && set.Stem == "" && s.getTreeID(set, target) == ""
}

// OfficeState selects the versions that an office had at a feed position, or has made itself.
type OfficeState struct {
	Office       string
	FeedPosition uint64
	OrphanTime   int64  // if set, only its own versions before this time count
	Fence        uint64 // if set, the versions up to this fence count too
}

// GetOrphanTime returns the OfficeState.OrphanTime of tree, which may be nil.
func GetOrphanTime(tree *api.DocumentTree) int64 {
	if !tree.GetIsOrphaned() {
		return 0
	}
	return tree.SaveTime
}

// findKnownHead returns head, or else the last head of key, that is in office. It may return nil.
func (v HistoryView) findKnownHead(key namespace.Key, head *api.Entry, office OfficeState) *api.Entry {
	isKnown := func(version *api.Entry) bool {
		if getFirstPosition(version) <= office.FeedPosition || office.Fence != 0 && version.Fence <= office.Fence ||
			version.User.GetOffice() == office.Office && (office.OrphanTime == 0 || version.SaveTime < office.OrphanTime) {
			return true
		}
		// An announcement raises the position of a deletion, but not its time.
		return version.Inode == nil && slices.ContainsFunc(getRecord[api.FeedRecord](v.View, joinNumber(prefixFeed, office.FeedPosition)).GetEntries(),
			func(received *api.Entry) bool { return received.CommitTime >= version.CommitTime })
	}
	if isKnown(head) {
		return head
	}
	return v.findLastHead(key, 0, isKnown)
}

// ListKnownSubdirectories returns up to limit subdirectories of a document that are in office,
// and counts the files beside them. If key has a name, it returns only the directory with that name.
func (v HistoryView) ListKnownSubdirectories(key namespace.Key, office OfficeState, limit int) (subdirectories []*api.Entry, fileCount uint64) {
	visit := func(child namespace.Key, head *api.Entry) bool {
		if known := v.findKnownHead(child, head, office); namespace.HasContents(known.GetInode()) {
			fileCount++
		} else if known.GetInode() != nil && (child == key || namespace.IsDocumentSubdirectory(child.Name)) {
			subdirectories = append(subdirectories, &api.Entry{Key: child.Encode(), Inode: known.Inode})
		}
		return len(subdirectories) < limit
	}
	if key.Name == "" {
		v.scanHeads(key.DirectoryID, visit)
	} else {
		visit(key, v.getName(key).Head)
	}
	return subdirectories, fileCount
}

// isWholeDocument reports whether set is a document directory in which the office knows no subdirectory.
func (c *change) isWholeDocument(set *api.FileSet) bool {
	if set.Tree != nil || !namespace.IsDocumentDirectory(set.DocumentDirectory.GetKey().GetName()) {
		return false
	}
	subdirectories, _ := c.History().ListKnownSubdirectories(namespace.Key{DirectoryID: set.DirectoryId}, OfficeState{Office: c.holder.Office, FeedPosition: set.FeedPosition}, 1)
	return subdirectories == nil
}

// checkTreesAreDescribed returns an error if request has outlasted a lease, and has only some directories of a document. request may be nil.
func (c *committer) checkTreesAreDescribed(request *api.CommitRequest) *api.HubError {
	for _, set := range request.GetFileSets() {
		if !set.RequiresTree || request.Outcome != nil || !c.containsDirectory(set.DirectoryId) {
			continue
		}
		isStale := set.GetRevocationCursor() != c.GetSession(c.holder).GetRevocationCount() || slices.ContainsFunc(request.Mutations, func(m *api.Mutation) bool {
			return m.Key.DirectoryId == set.DirectoryId && !m.Companion && m.Fence != 0 && !lease.IsCurrent(c, namespace.DecodeKey(m.Key), c.holder, m.Fence)
		})
		if isStale && !c.isWholeDocument(set) {
			return NewError(api.HubError_STALE_FENCE, "a lease was lost since the request was built, and the set of directory %s has no tree", set.DirectoryId)
		}
	}
	return nil
}

// newTreeSave stands for a save in another directory of the tree of set. It returns nil if there is none.
func (c *setChecker) newTreeSave(set *fileSet) *mutation {
	if set.Tree.GetUser() == nil || set.Tree.IsOversized || c.lacksTreeSave || set.lacksAncestors() {
		return nil
	}
	return &mutation{Mutation: &api.Mutation{VersionId: set.BranchId, User: set.Tree.User, SaveTime: set.Tree.SaveTime}, key: set.getKey("")}
}

// newDocumentCopy returns the record of a copy of original, whose ID is directoryID. ancestors are those of DocumentTree.
func (c *change) newDocumentCopy(setID, directoryID string, original *api.Entry, tree *api.DocumentTree, ancestors []*api.Entry) *api.DirectoryRemoval {
	shardCount := c.machine.ShardCount
	directory := proto.CloneOf(original.Inode)
	directory.FileId = namespace.DeriveCopyDirectoryID(setID, directoryID, shardCount)
	removal := &api.DirectoryRemoval{TransactionId: setID, Key: original.Key, Directory: directory, IsDocumentCopy: true}
	if parentID := original.Key.DirectoryId; len(ancestors) > 0 {
		removal.ParentCopy = c.newDocumentCopy(c.deriveTreeSetID(tree, parentID), parentID, ancestors[0], tree, ancestors[1:])
	}
	return removal
}

// createTreeCopy makes the leader link the directory of removal, even if it stays empty. Only the first call has an effect.
func (t *directoryTable) createTreeCopy(removal *api.DirectoryRemoval, user *api.User) {
	directoryID := removal.Directory.FileId
	if createdKey := joinParts(prefixCopied, directoryID); !t.hasKey(createdKey) {
		t.setValue(createdKey, nil)
		t.putRecord(joinParts(prefixRemoval, directoryID), removal)
		t.names.startRestoration(directoryID, user)
	}
	t.names.reportRestoration(directoryID)
}

// hasForeignSubdirectory reports whether another office has linked a directory in a set without a stem since its feed position.
func (c *setChecker) hasForeignSubdirectory(set *fileSet) (isFound bool) {
	if set.Stem != "" || c.group.revision < 2 {
		return false
	}
	prefix, remaining := joinParts(prefixName, set.DirectoryId), MaxCopiedMembers
	scanRecords(c.View, prefix, prefix, func(_ string, record *api.NameRecord) bool {
		head := record.Head
		isFound = namespace.IsDirectory(head.Inode) && getFirstPosition(head) > set.FeedPosition && head.User.GetOffice() != c.holder.Office
		remaining--
		return !isFound && remaining > 0
	})
	return isFound
}

func (c *setChecker) formatTreeDeletionKey(set *fileSet, name string) string {
	return joinParts(prefixCopied, c.deriveTreeSetID(set.Tree, set.DirectoryId), name)
}

// recordTreeDeletions remembers the rejected deletions of set, which start no copy. The group that starts it may be in
// another directory, and have been sent before the office knew this outcome.
func (c *setChecker) recordTreeDeletions(set *fileSet) {
	for _, name := range set.names {
		if mutations := set.mutations[name]; set.Tree != nil && mutations != nil && mutations[len(mutations)-1].Inode == nil {
			c.setValue(c.formatTreeDeletionKey(set, name), nil)
		}
	}
}

// applyTreeDeletions makes the members of recordTreeDeletions absent in the office's state of set, until that has a copy.
func (c *setChecker) applyTreeDeletions(set *fileSet) {
	if set.Tree == nil || c.hasKey(c.formatBranchKey(set)) {
		return
	}
	for _, name := range set.names {
		if c.hasKey(c.formatTreeDeletionKey(set, name)) {
			set.known[name] = &api.FileSetMember{Name: name}
			if !set.Kept { // as the office would send it now
				set.FileSet = proto.CloneOf(set.FileSet)
				set.Kept = true
			}
		}
	}
}
