package filesets

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/oplog"
)

// Each directory of a document directory is a file set of its own. After a lost lease they get their branches together, as one
// tree. Each commit names them, and the hub adds the directories that it omits.

// treeDirectory is a directory of a document that is about to get a branch.
type treeDirectory struct {
	id  namespace.SetID
	key namespace.Key
}

// listShownDirectories returns up to namespace.MaxDocumentDirectories directories that this office shows from root down, each after
// its parent.
func (b *Branches) listShownDirectories(root namespace.Key) []treeDirectory {
	return b.listDocumentDirectories(root, false)
}

// listDocumentDirectories is listShownDirectories. With includesForeignChanges it also returns the directories that other offices
// have made or changed since a branch began.
func (b *Branches) listDocumentDirectories(root namespace.Key, includesForeignChanges bool) (directories []treeDirectory) {
	for pending := []namespace.Key{root}; len(pending) > 0 && len(directories) < namespace.MaxDocumentDirectories; pending = pending[1:] {
		shown := b.tree.GetView(pending[0])
		if !namespace.IsDirectory(shown.Inode) {
			continue
		}
		id := namespace.SetID{DirectoryID: shown.Inode.GetFileId()}
		directories = append(directories, treeDirectory{id, pending[0]})
		entries, _ := b.catalog.ListSetEntries(id, namespace.MaxSetMembers)
		branch := b.fileSets.GetBranch(id)
		maps.DeleteFunc(entries, func(_ string, entry *api.Entry) bool {
			isForeignChange := branch != nil && entry.GetUser().GetOffice() != b.config.Office && entry.GetPosition() > branch.GetFeedPosition()
			return !namespace.IsDirectory(entry.GetInode()) || isForeignChange && !includesForeignChanges
		})
		names := slices.Concat(slices.Sorted(b.log.AllNames(id.DirectoryID)), slices.Collect(maps.Keys(entries)), b.fileSets.ListDivergedNames(id.DirectoryID))
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			if namespace.IsDocumentSubdirectory(name) {
				pending = append(pending, namespace.Key{DirectoryID: id.DirectoryID, Name: name})
			}
		}
	}
	return directories
}

// listTreeDirectories returns listShownDirectories and the other edited directories of the document of id, which has the name root.
// If the office has removed that document, another may have the name.
func (b *Branches) listTreeDirectories(root namespace.Key, id namespace.SetID) (directories []treeDirectory) {
	isRemoved := func(edited namespace.SetID) bool {
		return slices.ContainsFunc(b.log.GetQueue(root), func(record *oplog.Record) bool {
			return record.RemovedDirectoryID != "" && b.log.HasSetBefore(edited, record.Mutation.GetSequence())
		})
	}
	if !isRemoved(id) {
		directories = b.listShownDirectories(root)
	}
	shown := directories
	for _, other := range b.sets.listEditedDirectories() {
		if namespace.DecodeKey(b.sets.FindDocumentRoot(other.DirectoryID)) == root && isRemoved(other) == isRemoved(id) && !containsDirectory(shown, other) {
			directories = append(directories, treeDirectory{other, namespace.DecodeKey(b.sets.FindDocumentDirectory(other.DirectoryID))})
		}
	}
	return directories
}

func containsDirectory(directories []treeDirectory, id namespace.SetID) bool {
	return slices.ContainsFunc(directories, func(directory treeDirectory) bool { return directory.id == id })
}

// beginTreeBranches gives a branch to each of listTreeDirectories for the document of id that lacks one, and reports whether id is among them.
// It does nothing if the document has a branch that began alone, as in earlier releases.
func (b *Branches) beginTreeBranches(id namespace.SetID) bool {
	root := b.sets.FindDocumentRoot(id.DirectoryID)
	if root == nil {
		return false
	}
	directories := b.listTreeDirectories(namespace.DecodeKey(root), id)
	if !containsDirectory(directories, id) {
		return false
	}
	rootBranch := b.fileSets.GetBranch(directories[0].id)
	if rootBranch == nil {
		rootBranch = b.fileSets.FindRootlessTree(namespace.DecodeKey(root))
	}
	tree := &api.DocumentTree{Root: root, Id: cmp.Or(rootBranch.GetTreeID(), b.monitor.GenerateID()), FeedPositions: rootBranch.GetTreePositions()}
	if rootBranch == nil {
		tree.FeedPositions = b.hub.ListFeedPositions(b.log.ListRecentRecords(id, 1)...)
	}
	var states []*branchState
	memberCount := 0
	for _, directory := range directories {
		if branch := b.fileSets.GetBranch(directory.id); branch != nil {
			if memberCount += len(branch.ListNames()); branch.GetTreeID() != tree.GetId() {
				return false
			}
			continue
		}
		state := b.readBranchState(directory.id, directory.key.Encode(), max(namespace.MaxSetMembers-memberCount, 1))
		state.set.BranchId = namespace.DeriveTreeBranchID(tree.GetId(), directory.id.DirectoryID)
		states, memberCount = append(states, state), memberCount+len(state.members)
	}
	for _, state := range states {
		state.set.Tree = tree
		b.fileSets.AddBranch(state.set, state.members)
	}
	return true
}

// BeginEmptyBranch follows the merge of a new document directory into the directory directoryID, which is listed.
// The office's document has none of the files there, whether another office has made them or the hub has discarded their deletion.
func (b *Branches) BeginEmptyBranch(directoryID string) {
	id := namespace.SetID{DirectoryID: directoryID}
	if b.fileSets.GetBranch(id) == nil {
		b.BeginBranch(id)
		if branch := b.fileSets.GetBranch(id); branch != nil {
			branch.ClearMembers()
		}
	}
}

// branchTreesAcrossLoss precedes the changes of other offices, which the catalog cannot relate to an edit in another directory.
func (b *Branches) branchTreesAcrossLoss() {
	for _, id := range b.sets.listEditedDirectories() {
		if b.fileSets.GetBranch(id) == nil && b.IsEditedAcrossLoss(id) {
			b.beginTreeBranches(id)
		}
	}
}

// lapseState says whether the trees have got their branches since a shard's term has lapsed.
type lapseState struct {
	isLapseNoted bool
}

func getLapseState(s *hubsession.Shard) *lapseState {
	return attachment.Get[lapseState](s.Attachments())
}

// BranchTreesAfterLapse calls branchTreesAcrossLoss once for each term that has lapsed. A response can precede the revival.
func (b *Branches) BranchTreesAfterLapse() {
	isDue := false
	for _, shard := range b.hub.Shards() {
		hasLapsed := shard.HasTermLapsed()
		isDue, getLapseState(shard).isLapseNoted = isDue || hasLapsed && !getLapseState(shard).isLapseNoted, hasLapsed
	}
	if isDue {
		b.branchTreesAcrossLoss()
	}
}

// isTreeReferenced reports whether a commit, an edit or a change that the feed has yet to bring depends on the tree of branch.
func (b *Branches) isTreeReferenced(branch *fileset.Branch) bool {
	return slices.ContainsFunc(branch.ListTree(), func(other *fileset.Branch) bool {
		shard := b.hub.GetShard(other.ID.DirectoryID)
		return b.log.HasSet(other.ID) || b.IsEditedAcrossLoss(other.ID) || shard.HasTermLapsed() ||
			shard.Cursor() < b.fileSets.GetRevival(shard.Index()).GetFeedPosition()
	})
}

// ListGroupBranches returns the branches of the sets of group, with the others of their trees.
func (b *Branches) ListGroupBranches(group *oplog.Group) (branches []*fileset.Branch) {
	for _, id := range group.Sets {
		if branch := b.fileSets.GetBranch(id); !slices.Contains(branches, branch) {
			branches = append(branches, branch.ListTree()...)
		}
	}
	return branches
}

// DescribeBranch returns the set of branch for the commit of group, which may have no record in it.
func (b *Branches) DescribeBranch(branch *fileset.Branch, group *oplog.Group) *api.FileSet {
	var recorded []*api.FileSetMember
	if members := group.ListSetRecords(branch.ID); len(members) > 0 {
		recorded = b.log.ListOtherMembers(members[len(members)-1])
	}
	set := branch.Encode(recorded)
	if set.Tree = branch.DescribeTree(); set.GetTree() == nil {
		return set
	}
	for _, record := range group.Records {
		if id, isMember := record.SetID(); isMember && !record.IsDeletion() && b.fileSets.GetBranch(id).GetTreeID() == branch.GetTreeID() {
			set.Tree.User, set.Tree.SaveTime = record.Mutation.GetUser(), record.Mutation.GetSaveTime()
		}
	}
	return set
}

// joinTree gives a branch to a subdirectory that this office has made in a document whose tree has begun.
func (b *Branches) joinTree(id namespace.SetID) {
	if id.Stem != "" || b.fileSets.GetBranch(id) != nil {
		return
	}
	if root := b.sets.FindDocumentRoot(id.DirectoryID); root != nil {
		rootID := namespace.SetID{DirectoryID: b.tree.GetView(namespace.DecodeKey(root)).Inode.GetFileId()}
		if b.fileSets.GetBranch(rootID).GetTreeID() != "" || b.fileSets.FindRootlessTree(namespace.DecodeKey(root)) != nil {
			b.beginTreeBranches(id)
		}
	}
}

// AddDirectoryBranch gives the directory id, which has the name key, a branch in the tree of parent unless it has one.
func (b *Branches) AddDirectoryBranch(parent *fileset.Branch, id namespace.SetID, key *api.Key) {
	if b.fileSets.GetBranch(id) == nil {
		state := b.readBranchState(id, key, namespace.MaxSetMembers)
		b.fileSets.AddTreeBranch(parent, state.set, state.members)
	}
}

// joinEditedDirectories precedes the end of a diverged tree. It calls joinTree for the new subdirectories of its document whose
// saves have not begun to commit, and reports whether one has joined.
func (b *Branches) joinEditedDirectories(branch *fileset.Branch) (hasJoined bool) {
	if branch.GetTreeID() == "" || !branch.IsDiverged() {
		return false
	}
	root := namespace.DecodeKey(branch.DescribeTree().GetRoot())
	for _, id := range b.sets.listEditedDirectories() {
		if b.sets.isSetEdited(id) && namespace.DecodeKey(b.sets.FindDocumentRoot(id.DirectoryID)) == root {
			b.joinTree(id)
			hasJoined = hasJoined || b.fileSets.GetBranch(id).GetTreeID() == branch.GetTreeID()
		}
	}
	return hasJoined
}

// CheckOutsideBranch refuses to move or remove a directory at names in a diverged tree. The hub would do that to the original.
func (b *Branches) CheckOutsideBranch(op *call.Operation, names ...*call.Name) error {
	for _, name := range names {
		if b.fileSets.GetBranch(namespace.SetID{DirectoryID: name.Key.DirectoryID}).IsDiverged() {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: op.User}}
		}
	}
	return nil
}

// hasUnsentDirectory reports whether the log makes or changes a subdirectory in the set of branch.
func (b *Branches) hasUnsentDirectory(branch *fileset.Branch) bool {
	return branch.GetTreeID() != "" && slices.ContainsFunc(b.log.ListRecordsIn(branch.ID.DirectoryID), func(record *oplog.Record) bool {
		return namespace.IsDirectory(record.Mutation.GetInode())
	})
}

// BeginsEditAfterFailover reports whether branch remains only for handles that the user of record had lost before making it.
// That user's first write-open ends the branch.
func (b *Branches) BeginsEditAfterFailover(record *oplog.Record, branch *fileset.Branch) bool {
	sessions := slices.DeleteFunc(b.sets.ListBranchSessions(branch), func(edited *edits.Session) bool {
		return namespace.IsDirectory(b.tree.GetView(edited.Key()).Inode)
	})
	return len(sessions) > 0 && !slices.ContainsFunc(sessions, func(edited *edits.Session) bool {
		return !edited.IsOnlyRecoveredBy(record.Mutation.GetUser().GetUid()) || record.AppendTime <= edited.BeginTime()
	})
}
