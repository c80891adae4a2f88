package vfs

// Each directory of a document directory is a file set of its own. After a lost lease they get their branches together, as one
// tree. Each commit names them, and the hub adds the directories that it omits.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// findDocumentRoot returns the name of the nearest document directory at or above n, or nil. n may be nil.
func (n *node) findDocumentRoot() *api.Key {
	for _, directory := range n.listAncestors() {
		if namespace.IsDocumentDirectory(directory.key.Name) {
			return directory.key.Encode()
		}
	}
	return nil
}

// findDocumentKeys returns the names of the session's directory and of the nearest document directory at or above it,
// or nil for both. It needs no node, which a recovered edit session lacks.
func (s *editSession) findDocumentKeys() (directory, root *api.Key) {
	names := strings.Split(namespace.FoldName(s.Path), "/")
	for depth := range len(names) - 1 {
		root = &api.Key{DirectoryId: namespace.RootID, Name: names[len(names)-2-depth]}
		if depth+1 < len(s.AncestorIDs) {
			root.DirectoryId = s.AncestorIDs[depth+1]
		}
		if directory = cmp.Or(directory, root); namespace.IsDocumentDirectory(root.GetName()) {
			return directory, root
		}
	}
	return nil, nil
}

// findDocumentRoot returns the name of the document directory that an edited directory is, or is beneath. It may return nil.
func (fs *FileSystem) findDocumentRoot(directoryID string) *api.Key {
	id := namespace.SetID{DirectoryID: directoryID}
	if directory := fs.directoryNodes[directoryID]; directory != nil {
		return directory.findDocumentRoot()
	}
	if own := fs.findDocumentDirectory(directoryID); namespace.IsDocumentDirectory(own.GetName()) {
		return own
	}
	if sessions := fs.listSetSessions(id); len(sessions) > 0 {
		_, root := sessions[0].findDocumentKeys()
		return root
	}
	if records := fs.log.ListRecentRecords(id, 1); len(records) > 0 {
		return records[0].Mutation.GetDocumentRoot()
	}
	return nil
}

// findDocumentRootOfPath returns the name of the nearest document directory above a folded path that has just been resolved, or nil.
func (fs *FileSystem) findDocumentRootOfPath(path string) (root *api.Key) {
	directoryID, names := namespace.RootID, strings.Split(path, "/")
	for _, name := range names[:len(names)-1] {
		key := namespace.Key{DirectoryID: directoryID, Name: name}
		if directoryID = fs.getLiveInode(key).GetFileId(); namespace.IsDocumentDirectory(name) {
			root = key.Encode()
		}
	}
	return root
}

// isInSameDocument reports whether record and an edited directory are in one document directory.
func (fs *FileSystem) isInSameDocument(record *oplog.Record, directoryID string) bool {
	root := record.Mutation.GetDocumentRoot()
	return root != nil && namespace.DecodeKey(root) == namespace.DecodeKey(fs.findDocumentRoot(directoryID))
}

// treeDirectory is a directory of a document that is about to get a branch.
type treeDirectory struct {
	id  namespace.SetID
	key namespace.Key
}

// listFeedPositions returns the position of the catalog in each shard. After a takeover those of records may be later.
func (fs *FileSystem) listFeedPositions(records ...*oplog.Record) []uint64 {
	positions := make([]uint64, len(fs.shards))
	for index, shard := range fs.shards {
		positions[index] = shard.Cursor
		for _, record := range records {
			if recorded := record.Mutation.GetFeedPositions(); len(recorded) == len(positions) {
				positions[index] = max(positions[index], recorded[index])
			}
		}
	}
	return positions
}

// listEditedDirectories returns the sorted sets without a stem that have an edit session or a record.
func (fs *FileSystem) listEditedDirectories() []namespace.SetID {
	ids := slices.DeleteFunc(append(fs.fileSets.ListEditedSets(), fs.log.ListSets()...), func(id namespace.SetID) bool { return id.Stem != "" })
	slices.SortFunc(ids, compareSetIDs)
	return slices.Compact(ids)
}

// listShownDirectories returns up to namespace.MaxDocumentDirectories directories that this office shows from root down, each after
// its parent.
func (fs *FileSystem) listShownDirectories(root namespace.Key) []treeDirectory {
	return fs.listDocumentDirectories(root, false)
}

// listDocumentDirectories is listShownDirectories. With includesForeignChanges it also returns the directories that other offices
// have made or changed since a branch began.
func (fs *FileSystem) listDocumentDirectories(root namespace.Key, includesForeignChanges bool) (directories []treeDirectory) {
	for pending := []namespace.Key{root}; len(pending) > 0 && len(directories) < namespace.MaxDocumentDirectories; pending = pending[1:] {
		shown := fs.getView(pending[0])
		if !isDirectory(shown.inode) {
			continue
		}
		id := namespace.SetID{DirectoryID: shown.inode.GetFileId()}
		directories = append(directories, treeDirectory{id, pending[0]})
		entries, _ := fs.catalog.ListSetEntries(id, namespace.MaxSetMembers)
		branch := fs.fileSets.GetBranch(id)
		maps.DeleteFunc(entries, func(_ string, entry *api.Entry) bool {
			isForeignChange := branch != nil && entry.GetUser().GetOffice() != fs.config.Office && entry.GetPosition() > branch.GetFeedPosition()
			return !isDirectory(entry.GetInode()) || isForeignChange && !includesForeignChanges
		})
		names := slices.Concat(fs.log.ListNames(id.DirectoryID), slices.Collect(maps.Keys(entries)), fs.fileSets.ListDivergedNames(id.DirectoryID))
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
func (fs *FileSystem) listTreeDirectories(root namespace.Key, id namespace.SetID) (directories []treeDirectory) {
	isRemoved := func(edited namespace.SetID) bool {
		return slices.ContainsFunc(fs.log.GetQueue(root), func(record *oplog.Record) bool {
			return record.RemovedDirectoryID != "" && fs.log.HasSetBefore(edited, record.Mutation.GetSequence())
		})
	}
	if !isRemoved(id) {
		directories = fs.listShownDirectories(root)
	}
	shown := directories
	for _, other := range fs.listEditedDirectories() {
		if namespace.DecodeKey(fs.findDocumentRoot(other.DirectoryID)) == root && isRemoved(other) == isRemoved(id) && !containsDirectory(shown, other) {
			directories = append(directories, treeDirectory{other, namespace.DecodeKey(fs.findDocumentDirectory(other.DirectoryID))})
		}
	}
	return directories
}

func containsDirectory(directories []treeDirectory, id namespace.SetID) bool {
	return slices.ContainsFunc(directories, func(directory treeDirectory) bool { return directory.id == id })
}

// beginTreeBranches gives a branch to each of listTreeDirectories for the document of id that lacks one, and reports whether id is among them.
// It does nothing if the document has a branch that began alone, as in earlier releases.
func (fs *FileSystem) beginTreeBranches(id namespace.SetID) bool {
	root := fs.findDocumentRoot(id.DirectoryID)
	if root == nil {
		return false
	}
	directories := fs.listTreeDirectories(namespace.DecodeKey(root), id)
	if !containsDirectory(directories, id) {
		return false
	}
	rootBranch := fs.fileSets.GetBranch(directories[0].id)
	if rootBranch == nil {
		rootBranch = fs.fileSets.FindRootlessTree(namespace.DecodeKey(root))
	}
	tree := &api.DocumentTree{Root: root, Id: cmp.Or(rootBranch.GetTreeID(), fs.generateID()), FeedPositions: rootBranch.GetTreePositions()}
	if rootBranch == nil {
		tree.FeedPositions = fs.listFeedPositions(fs.log.ListRecentRecords(id, 1)...)
	}
	var states []*branchState
	memberCount := 0
	for _, directory := range directories {
		if branch := fs.fileSets.GetBranch(directory.id); branch != nil {
			if memberCount += len(branch.ListNames()); branch.GetTreeID() != tree.GetId() {
				return false
			}
			continue
		}
		state := fs.readBranchState(directory.id, directory.key.Encode(), max(namespace.MaxSetMembers-memberCount, 1))
		state.set.BranchId = namespace.DeriveTreeBranchID(tree.GetId(), directory.id.DirectoryID)
		states, memberCount = append(states, state), memberCount+len(state.members)
	}
	for _, state := range states {
		state.set.Tree = tree
		fs.fileSets.AddBranch(state.set, state.members)
	}
	return true
}

// branchTreesAcrossLoss precedes the changes of other offices, which the catalog cannot relate to an edit in another directory.
func (fs *FileSystem) branchTreesAcrossLoss() {
	for _, id := range fs.listEditedDirectories() {
		if fs.fileSets.GetBranch(id) == nil && fs.isEditedAcrossLoss(id) {
			fs.beginTreeBranches(id)
		}
	}
}

// branchTreesAfterLapse calls branchTreesAcrossLoss once for each term that has lapsed. A response can precede the revival.
func (fs *FileSystem) branchTreesAfterLapse() {
	isDue := false
	for _, shard := range fs.shards {
		hasLapsed := fs.hasTermLapsed(shard)
		isDue, shard.isLapseNoted = isDue || hasLapsed && !shard.isLapseNoted, hasLapsed
	}
	if isDue {
		fs.branchTreesAcrossLoss()
	}
}

// isTreeReferenced reports whether a commit, an edit or a change that the feed has yet to bring depends on the tree of branch.
func (fs *FileSystem) isTreeReferenced(branch *fileset.Branch) bool {
	return slices.ContainsFunc(branch.ListTree(), func(other *fileset.Branch) bool {
		shard := fs.getShard(other.ID.DirectoryID)
		return fs.log.HasSet(other.ID) || fs.isEditedAcrossLoss(other.ID) || fs.hasTermLapsed(shard) ||
			shard.Cursor < fs.fileSets.GetRevival(shard.index).GetFeedPosition()
	})
}

// listDocumentSessions is listSetSessions for id and the other directories of its document.
func (fs *FileSystem) listDocumentSessions(id namespace.SetID) []*editSession {
	sessions := fs.listSetSessions(id)
	if id.Stem != "" {
		return sessions
	}
	root := fs.findDocumentRoot(id.DirectoryID)
	others := slices.DeleteFunc(fs.fileSets.ListEditedSets(), func(other namespace.SetID) bool { return other.Stem != "" || other == id })
	slices.SortFunc(others, compareSetIDs)
	for _, other := range others {
		if root != nil && namespace.DecodeKey(fs.findDocumentRoot(other.DirectoryID)) == namespace.DecodeKey(root) {
			sessions = append(sessions, fs.listSetSessions(other)...)
		}
	}
	return sessions
}

// listBranchSessions is listSetSessions for all sets in the tree of branch.
func (fs *FileSystem) listBranchSessions(branch *fileset.Branch) (sessions []*editSession) {
	for _, other := range branch.ListTree() {
		sessions = append(sessions, fs.listSetSessions(other.ID)...)
	}
	return sessions
}

// listGroupBranches returns the branches of the sets of group, with the others of their trees.
func (fs *FileSystem) listGroupBranches(group *oplog.Group) (branches []*fileset.Branch) {
	for _, id := range group.Sets {
		if branch := fs.fileSets.GetBranch(id); !slices.Contains(branches, branch) {
			branches = append(branches, branch.ListTree()...)
		}
	}
	return branches
}

// describeBranch returns the set of branch for the commit of group, which may have no record in it.
func (fs *FileSystem) describeBranch(branch *fileset.Branch, group *oplog.Group) *api.FileSet {
	var recorded []*api.FileSetMember
	if members := group.ListSetRecords(branch.ID); len(members) > 0 {
		recorded = fs.log.ListOtherMembers(members[len(members)-1])
	}
	set := branch.Encode(recorded)
	if set.Tree = branch.DescribeTree(); set.GetTree() == nil {
		return set
	}
	for _, record := range group.Records {
		if id, isMember := record.SetID(); isMember && !record.IsDeletion() && fs.fileSets.GetBranch(id).GetTreeID() == branch.GetTreeID() {
			set.Tree.User, set.Tree.SaveTime = record.Mutation.GetUser(), record.Mutation.GetSaveTime()
		}
	}
	return set
}

// joinTree gives a branch to a subdirectory that this office has made in a document whose tree has begun.
func (fs *FileSystem) joinTree(id namespace.SetID) {
	if id.Stem != "" || fs.fileSets.GetBranch(id) != nil {
		return
	}
	if root := fs.findDocumentRoot(id.DirectoryID); root != nil {
		rootID := namespace.SetID{DirectoryID: fs.getView(namespace.DecodeKey(root)).inode.GetFileId()}
		if fs.fileSets.GetBranch(rootID).GetTreeID() != "" || fs.fileSets.FindRootlessTree(namespace.DecodeKey(root)) != nil {
			fs.beginTreeBranches(id)
		}
	}
}

// joinEditedDirectories precedes the end of a diverged tree. It calls joinTree for the new subdirectories of its document whose
// saves have not begun to commit, and reports whether one has joined.
func (fs *FileSystem) joinEditedDirectories(branch *fileset.Branch) (hasJoined bool) {
	if branch.GetTreeID() == "" || !branch.IsDiverged() {
		return false
	}
	root := namespace.DecodeKey(branch.DescribeTree().GetRoot())
	for _, id := range fs.listEditedDirectories() {
		if fs.isSetEdited(id) && namespace.DecodeKey(fs.findDocumentRoot(id.DirectoryID)) == root {
			fs.joinTree(id)
			hasJoined = hasJoined || fs.fileSets.GetBranch(id).GetTreeID() == branch.GetTreeID()
		}
	}
	return hasJoined
}

// checkOutsideBranch refuses to move or remove a directory at names in a diverged tree. The hub would do that to the original.
func (fs *FileSystem) checkOutsideBranch(op *operation, names ...*lockedName) error {
	for _, name := range names {
		if fs.fileSets.GetBranch(namespace.SetID{DirectoryID: name.key.DirectoryID}).IsDiverged() {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: op.user}}
		}
	}
	return nil
}
