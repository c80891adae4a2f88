package outbox

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
)

// maxConcurrentRecalls bounds the members whose leases recallMembers requests at once.
const maxConcurrentRecalls = 256

// commitWithFileSets blocks. It gives the request of prepared its file sets and sends it.
func (c *Committer) commitWithFileSets(prepared *preparedCommit) (response *api.HubResponse, err error) {
	group, request := prepared.group, prepared.request
	for _, isLeaseLost := range []bool{false, true} {
		if request.FileSets, err = c.prepareFileSets(group, request.GetMutations()); err != nil {
			return nil, err
		}
		for _, set := range request.GetFileSets() {
			set.RequiresTree = set.GetRequiresTree() && !isLeaseLost
		}
		response, err = c.sendCommit(prepared)
		if err == nil || control.GetCode(err) != api.HubError_STALE_FENCE {
			break
		}
		for _, id := range group.Sets {
			c.branches.BeginBranch(id)
		}
	}
	return response, err
}

// prepareFileSets may block. It is describeFileSets after a recall of the revoked names of group, and of the members of each branch.
func (c *Committer) prepareFileSets(group *oplog.Group, mutations []*api.Mutation) ([]*api.FileSet, error) {
	isMoved, err := c.preparer.contestMovedDirectories(group, mutations)
	if err != nil {
		return nil, err
	}
	c.branches.BranchBeforeCommit(group, mutations)
	if err := c.preparer.recallNames(c.branches.ListRevokedNames(group), group, func() bool { return false }); err != nil {
		return nil, err
	}
	for _, branch := range c.branches.ListGroupBranches(group) {
		// The request presents one epoch, which the shards of a tree must have installed too.
		shard := c.hub.GetShard(branch.ID.DirectoryID)
		if err := c.hubCalls.WaitUntil(&call.Operation{}, shard, c.monitor.Changed(), func() bool {
			return branch.GetTreeID() == "" || shard.IsOpen()
		}); err != nil {
			return nil, err
		}
		if err := c.recallMembers(branch, group); err != nil {
			return nil, err
		}
	}
	sets := c.describeFileSets(group)
	for _, set := range sets {
		set.IsDirectoryMoved = set.GetStem() != "" && isMoved[set.GetDirectoryId()] && !c.preparer.isSingleFile(set, group)
	}
	return sets, nil
}

// describeFileSets returns the sets that the hub must check together with the mutations of group.
func (c *Committer) describeFileSets(group *oplog.Group) (sets []*api.FileSet) {
	if set := c.loadedSets.DescribeOrphanedSet(group.Records[0]); set != nil {
		return []*api.FileSet{set}
	}
	for _, id := range group.Sets {
		if branch := c.fileSets.GetBranch(id); branch != nil {
			sets = append(sets, c.branches.DescribeBranch(branch, group))
		} else if set := c.branches.DescribeLeasedSet(id, group); set != nil {
			sets = append(sets, set)
		}
	}
	for _, branch := range c.branches.ListGroupBranches(group) {
		if !slices.Contains(group.Sets, branch.ID) && len(sets) < namespace.MaxDocumentMutations {
			sets = append(sets, c.branches.DescribeBranch(branch, group))
		}
	}
	return sets
}

// recallMembers may block. It asks for the leases of the members outside group, because a lease stays with its last
// writer: only an office that has a member in use or has changed it should contest the set.
func (c *Committer) recallMembers(branch *fileset.Branch, group *oplog.Group) error {
	var keys []namespace.Key
	for _, name := range branch.ListNames() {
		key := namespace.Key{DirectoryID: branch.ID.DirectoryID, Name: name}
		if branch.GetMember(name).GetInode() != nil && !slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Key() == key }) {
			keys = append(keys, key)
		}
	}
	return c.preparer.recallNames(keys, group, branch.IsDiverged)
}

// recallNames may block. It asks for the leases of keys for group, until one is refused or isNeedless is true.
func (p *Preparer) recallNames(keys []namespace.Key, group *oplog.Group, isNeedless func() bool) error {
	user := group.Records[0].Mutation.GetUser()
	for batch := range slices.Chunk(keys, maxConcurrentRecalls) {
		for _, key := range batch {
			if !isNeedless() && p.leases.CoverName(key) == nil && p.leaseTable.GetWaitingFence(key) == 0 {
				p.acquirer.AcquireInBackground(key, user)
			}
		}
		for _, key := range batch {
			if isNeedless() || p.leases.CoverName(key) != nil || p.leaseTable.GetWaitingFence(key) != 0 {
				continue
			}
			op := &call.Operation{Caller: filesystem.Caller{MaxWait: provisionalWait}, Start: p.monitor.Now()}
			if err := p.acquirer.AcquireLease(op, key, user); call.IsRefusal(err) || errors.Is(err, filesystem.ErrPending) {
				return nil
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
