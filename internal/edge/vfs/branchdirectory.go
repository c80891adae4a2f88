package vfs

// A directory that is made in a contested document directory is a member of the office's branch, like a file. The hub makes it in
// the copy and never in the original, so nothing has to be taken back after a failover or a resolution.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// isBranchDirectory reports whether key is a directory that only the office's branch and its copy have.
func (fs *FileSystem) isBranchDirectory(key namespace.Key) bool {
	branch := fs.fileSets.FindBranch(key)
	return branch.IsDiverged() && isDirectory(branch.GetMember(key.Name).GetInode()) && !isDirectory(fs.catalog.Get(key).GetInode())
}

// hasUnsentDirectory reports whether the log makes or changes a subdirectory in the set of branch.
func (fs *FileSystem) hasUnsentDirectory(branch *fileset.Branch) bool {
	return branch.GetTreeID() != "" && slices.ContainsFunc(fs.log.ListRecordsIn(branch.ID.DirectoryID), func(record *oplog.Record) bool {
		return isDirectory(record.Mutation.GetInode())
	})
}

// findDirectoryBranch may block. It returns the branch that gets record instead of the original, or nil.
func (fs *FileSystem) findDirectoryBranch(record *oplog.Record) (*fileset.Branch, error) {
	key := record.Key()
	branch := fs.fileSets.FindBranch(key)
	switch {
	case branch.GetTreeID() == "" || !isDirectory(record.Mutation.GetInode()):
		return nil, nil
	case fs.isBranchDirectory(key), fs.isBranchDirectory(namespace.DecodeKey(fs.findDocumentDirectory(key.DirectoryID))):
		return branch, nil
	case !record.IsNewDirectory() || !namespace.IsDocumentSubdirectory(key.Name) || fs.beginsEditAfterFailover(record, branch):
		return nil, nil
	}
	if !branch.IsDiverged() {
		// Once the office has the lease of the set and all earlier commits, no other office can contest the tree.
		op := &operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, start: fs.now()}
		err := fs.acquireLease(op, namespace.DecodeKey(branch.DescribeTree().GetRoot()), record.Mutation.GetUser())
		isRefused := isRefusal(err)
		if err == nil {
			err = fs.waitForFeeds(&operation{}, fs.now())
		}
		if err != nil && !isRefused {
			return nil, err
		}
		if branch = fs.fileSets.FindBranch(key); branch != nil && isRefused {
			branch.MarkKept()
		}
	}
	if !branch.IsDiverged() {
		return nil, nil
	}
	return branch, nil
}

// beginsEditAfterFailover reports whether branch remains only for handles that the user of record had lost before making it.
// That user's first write-open ends the branch.
func (fs *FileSystem) beginsEditAfterFailover(record *oplog.Record, branch *fileset.Branch) bool {
	sessions := slices.DeleteFunc(fs.listBranchSessions(branch), func(edited *editSession) bool { return isDirectory(fs.getView(edited.Key).inode) })
	return len(sessions) > 0 && !slices.ContainsFunc(sessions, func(edited *editSession) bool {
		return !edited.isOnlyRecoveredBy(record.Mutation.GetUser().GetUid()) || record.AppendTime <= edited.beginTime
	})
}

// commitBranchDirectory blocks. It moves the first record of group, which makes or changes a directory, to branch and to its copy.
func (fs *FileSystem) commitBranchDirectory(group *oplog.Group, branch *fileset.Branch) error {
	position := fs.log.Freeze(group, fs.generateID())
	group = group.SelectPrefix(1)
	record := group.Records[0]
	mutation, id := record.Mutation, namespace.SetID{DirectoryID: record.Mutation.GetInode().GetFileId()}
	branch.MarkKept()
	if fs.fileSets.GetBranch(id) == nil {
		state := fs.readBranchState(id, mutation.GetKey(), namespace.MaxSetMembers)
		fs.fileSets.AddTreeBranch(branch, state.set, state.members)
	}
	fs.reviewBranch(branch.ID, false)
	err := fs.waitDurable(max(position, fs.primaryTerm.Apply()))
	switch {
	case err != nil || fs.isFromPreviousEpoch(record): // the hub keeps only the files of earlier work
	case record.IsNewDirectory():
		err = fs.completeTreeCopy(group, branch)
	default:
		err = fs.updateCopiedDirectory(group, branch)
	}
	if err != nil {
		return err
	}
	entry := &api.Entry{Key: mutation.GetKey(), Inode: mutation.GetInode(), VersionId: mutation.GetVersionId()}
	if fs.fileSets.GetBranch(branch.ID) == branch {
		branch.PutDirectory(entry)
	}
	if edited := fs.getSession(record.Key()); edited != nil {
		edited.head = entry
		fs.storeSession(edited)
	}
	fs.log.RemovePrefix(group)
	fs.reviewBranch(branch.ID, false)
	return nil
}

// completeTreeCopy blocks. The hub copies each directory of a kept tree that a commit describes. The commit only says that the name
// of the mkdir in group is no file.
func (fs *FileSystem) completeTreeCopy(group *oplog.Group, branch *fileset.Branch) error {
	made := group.Records[0].Mutation
	request := &api.CommitRequest{OperationId: group.OperationID, Mutations: []*api.Mutation{{
		Key: made.GetKey(), User: made.GetUser(), SaveTime: made.GetSaveTime(), Mode: api.Mutation_BRANCH, Revision: api.MutationRevision,
	}}}
	for _, other := range branch.ListTree()[:min(len(branch.ListTree()), namespace.MaxDocumentMutations)] {
		set := other.Encode(nil)
		set.Kept, set.Tree = true, other.DescribeTree()
		set.Tree.User, set.Tree.SaveTime = made.GetUser(), made.GetSaveTime()
		request.FileSets = append(request.FileSets, set)
	}
	return fs.sendTreeCommit(request)
}

// updateCopiedDirectory blocks. It repeats the change of attributes in group on the directory of the copy, unless that is gone.
func (fs *FileSystem) updateCopiedDirectory(group *oplog.Group, branch *fileset.Branch) error {
	record := group.Records[0]
	deriveCopyID := func(directoryID string) string {
		return namespace.DeriveCopyDirectoryID(namespace.DeriveTreeSetID(fs.config.Office, branch.GetTreeID(), directoryID), directoryID, uint32(len(fs.shards)))
	}
	key := namespace.Key{DirectoryID: deriveCopyID(record.Key().DirectoryID), Name: record.Key().Name}
	op := &operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, start: fs.now()}
	if err := fs.acquireLease(op, key, record.Mutation.GetUser()); err != nil {
		return err
	}
	head, inode := fs.catalog.Get(key), proto.CloneOf(record.Mutation.GetInode())
	if inode.FileId = deriveCopyID(inode.GetFileId()); head.GetInode().GetFileId() != inode.GetFileId() || head.GetVersionId() == record.Mutation.GetVersionId() {
		return nil
	}
	return fs.sendTreeCommit(&api.CommitRequest{OperationId: group.OperationID, Mutations: []*api.Mutation{{
		Key: key.Encode(), Fence: fs.leases.GetFence(key), BaseVersionId: head.GetVersionId(), VersionId: record.Mutation.GetVersionId(), Inode: inode,
		User: record.Mutation.GetUser(), SaveTime: record.Mutation.GetSaveTime(), Revision: api.MutationRevision,
	}}})
}

// sendTreeCommit blocks. The request presents one epoch, which the shards of its tree must have installed.
func (fs *FileSystem) sendTreeCommit(request *api.CommitRequest) error {
	for _, shard := range fs.shards {
		if err := fs.waitUntil(&operation{}, shard, fs.changed, func() bool { return fs.isOpen(shard) }); err != nil {
			return err
		}
	}
	shard := fs.getShard(request.GetMutations()[0].GetKey().GetDirectoryId())
	response, err := fs.call(&operation{}, shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, commitTimeout)
	fs.queueNotifications(fs.catalog.Put(response.GetCommit().GetEntries()...))
	return err
}
