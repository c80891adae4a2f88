package outbox

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// findDirectoryBranch may block. It returns the branch that gets record instead of the original, or nil.
func (p *Preparer) findDirectoryBranch(record *oplog.Record) (*fileset.Branch, error) {
	key := record.Key()
	branch := p.fileSets.FindBranch(key)
	switch {
	case branch.GetTreeID() == "" || !namespace.IsDirectory(record.Mutation.GetInode()):
		return nil, nil
	case p.tree.IsBranchDirectory(key), p.tree.IsBranchDirectory(namespace.DecodeKey(p.sets.FindDocumentDirectory(key.DirectoryID))):
		return branch, nil
	case !record.IsNewDirectory() || !namespace.IsDocumentSubdirectory(key.Name) || p.branches.BeginsEditAfterFailover(record, branch):
		return nil, nil
	}
	if !branch.IsDiverged() {
		// Once the office has the lease of the set and all earlier commits, no other office can contest the tree.
		op := &call.Operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, Start: p.monitor.Now()}
		err := p.acquirer.AcquireLease(op, namespace.DecodeKey(branch.DescribeTree().GetRoot()), record.Mutation.GetUser())
		isRefused := call.IsRefusal(err)
		if err == nil {
			err = p.hubCalls.WaitForFeeds(&call.Operation{}, p.monitor.Now())
		}
		if err != nil && !isRefused {
			return nil, err
		}
		if branch = p.fileSets.FindBranch(key); branch != nil && isRefused {
			branch.MarkKept()
		}
	}
	if !branch.IsDiverged() {
		return nil, nil
	}
	return branch, nil
}

// commitBranchDirectory blocks. It moves the first record of group, which makes or changes a directory, to branch and to its copy.
func (p *Preparer) commitBranchDirectory(group *oplog.Group, branch *fileset.Branch) error {
	position := p.log.Freeze(group, p.monitor.GenerateID())
	group = group.SelectPrefix(1)
	record := group.Records[0]
	mutation, id := record.Mutation, namespace.SetID{DirectoryID: record.Mutation.GetInode().GetFileId()}
	branch.MarkKept()
	p.branches.AddDirectoryBranch(branch, id, mutation.GetKey())
	p.branches.ReviewBranch(branch.ID, false)
	err := p.monitor.WaitDurable(max(position, p.primaryTerm.Apply()))
	switch {
	case err != nil || p.sets.IsFromPreviousEpoch(record): // the hub keeps only the files of earlier work
	case record.IsNewDirectory():
		if err = p.completeTreeCopy(group, branch); err == nil {
			err = p.reportUnlinkedDirectory(group, branch)
		}
	default:
		err = p.updateCopiedDirectory(group, branch)
	}
	if err != nil {
		return err
	}
	entry := &api.Entry{Key: mutation.GetKey(), Inode: mutation.GetInode(), VersionId: mutation.GetVersionId()}
	if p.fileSets.GetBranch(branch.ID) == branch {
		branch.PutDirectory(entry)
	}
	if edited := p.edits.GetSession(record.Key()); edited != nil {
		p.edits.SetHead(edited, entry)
	}
	p.log.RemovePrefix(group)
	p.branches.ReviewBranch(branch.ID, false)
	return nil
}

// completeTreeCopy blocks. The hub copies each directory of a kept tree that a commit describes. The commit only says that the name
// of the mkdir in group is no file.
func (p *Preparer) completeTreeCopy(group *oplog.Group, branch *fileset.Branch) error {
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
	return p.sendTreeCommit(request)
}

// reportUnlinkedDirectory blocks. The directory that group makes keeps its ID in this office, so the hub needs a path for what
// arrives under that ID outside the branch: companions, listed copies, and saves through a working directory.
func (p *Preparer) reportUnlinkedDirectory(group *oplog.Group, branch *fileset.Branch) error {
	made := group.Records[0].Mutation
	directoryID := made.GetInode().GetFileId()
	request := &api.RemoveDirectoryRequest{
		OperationId: identifier.Derive("unlinked", group.OperationID), Name: &api.LeaseRef{Key: made.GetKey()}, DirectoryId: directoryID,
		User: made.GetUser(), DirectoryGeneration: made.GetDirectoryGeneration(), UnlinkedSet: &api.FileSet{
			DirectoryId: directoryID, BranchId: namespace.DeriveTreeBranchID(branch.GetTreeID(), directoryID), Tree: branch.DescribeTree(),
			DocumentDirectory: fileset.DescribeDocument(made.GetKey(), made.GetInode()),
		},
	}
	tree := request.UnlinkedSet.Tree
	tree.Ancestors = slices.Insert(tree.Ancestors[:min(len(tree.Ancestors), namespace.MaxDocumentDirectories-1)], 0, branch.Encode(nil).GetDocumentDirectory())
	shard := p.hub.GetShard(made.GetKey().GetDirectoryId())
	_, err := p.hubCalls.Call(&call.Operation{}, shard, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: request}}, CommitTimeout)
	if control.GetCode(err) == api.HubError_NOT_FOUND { // another office has made it too
		return nil
	}
	return err
}

// updateCopiedDirectory blocks. It repeats the change of attributes in group on the directory of the copy, unless that is gone.
func (p *Preparer) updateCopiedDirectory(group *oplog.Group, branch *fileset.Branch) error {
	record := group.Records[0]
	deriveCopyID := func(directoryID string) string {
		return namespace.DeriveCopyDirectoryID(namespace.DeriveTreeSetID(p.config.Office, branch.GetTreeID(), directoryID), directoryID, uint32(len(p.hub.Shards())))
	}
	key := namespace.Key{DirectoryID: deriveCopyID(record.Key().DirectoryID), Name: record.Key().Name}
	op := &call.Operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, Start: p.monitor.Now()}
	if err := p.acquirer.AcquireLease(op, key, record.Mutation.GetUser()); err != nil {
		return err
	}
	head, inode := p.catalog.Get(key), proto.CloneOf(record.Mutation.GetInode())
	if inode.FileId = deriveCopyID(inode.GetFileId()); head.GetInode().GetFileId() != inode.GetFileId() || head.GetVersionId() == record.Mutation.GetVersionId() {
		return nil
	}
	return p.sendTreeCommit(&api.CommitRequest{OperationId: group.OperationID, Mutations: []*api.Mutation{{
		Key: key.Encode(), Fence: p.leaseTable.GetFence(key), BaseVersionId: head.GetVersionId(), VersionId: record.Mutation.GetVersionId(), Inode: inode,
		User: record.Mutation.GetUser(), SaveTime: record.Mutation.GetSaveTime(), Revision: api.MutationRevision,
	}}})
}

// sendTreeCommit blocks. The request presents one epoch, which the shards of its tree must have installed.
func (p *Preparer) sendTreeCommit(request *api.CommitRequest) error {
	for _, shard := range p.hub.Shards() {
		if err := p.hubCalls.WaitUntil(&call.Operation{}, shard, p.monitor.Changed(), func() bool { return shard.IsOpen() }); err != nil {
			return err
		}
	}
	shard := p.hub.GetShard(request.GetMutations()[0].GetKey().GetDirectoryId())
	response, err := p.hubCalls.Call(&call.Operation{}, shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, CommitTimeout)
	p.notifier.QueueNotifications(p.entryWriter.Put(response.GetCommit().GetEntries()...))
	return err
}
