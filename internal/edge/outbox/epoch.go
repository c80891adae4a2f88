package outbox

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// preparePreviousEpoch may block. If group has earlier work, it makes the hub treat all its mutations alike, and first
// sends the unchanged members of its sets, as the author has seen them.
func (c *Committer) preparePreviousEpoch(group *oplog.Group, mutations []*api.Mutation) error {
	if !slices.ContainsFunc(group.Records, c.sets.IsFromPreviousEpoch) {
		return nil
	}
	for _, mutation := range mutations {
		mutation.EpochPosition = api.PreviousEpochPosition
	}
	c.branches.BranchBeforeCommit(group, mutations)
	for _, branch := range c.branches.ListGroupBranches(group) {
		for _, name := range branch.ListNames() {
			member, key := branch.GetMember(name), namespace.Key{DirectoryID: branch.ID.DirectoryID, Name: name}
			index := slices.IndexFunc(mutations, func(save *api.Mutation) bool {
				return save.GetIsSave() && c.sets.BelongsWith(branch.ID, key, namespace.DecodeKey(save.GetKey()))
			})
			if index < 0 || !namespace.HasContents(member.GetInode()) {
				continue
			}
			if err := c.sendEpochMember(key, member, mutations[index]); err != nil && !committer.IsPersistent(err) {
				return err
			}
		}
	}
	return nil
}

// sendEpochMember blocks. It returns content.ErrCorrupt if neither the backup nor the cache has the bytes of member.
func (c *Committer) sendEpochMember(key namespace.Key, member *api.Entry, save *api.Mutation) error {
	inode := proto.CloneOf(member.GetInode())
	request := &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{
		OperationId: identifier.Derive("epoch", save.GetVersionId(), key.String(), member.GetVersionId()),
		Mutations: []*api.Mutation{{
			Key: key.Encode(), VersionId: member.GetVersionId(), Inode: inode, User: save.GetUser(), SaveTime: save.GetSaveTime(), MustBeKept: true,
			DocumentRoot: save.GetDocumentRoot(), Revision: api.MutationRevision, EpochPosition: api.PreviousEpochPosition,
		}},
	}}}
	_, err := c.hubCalls.Call(&call.Operation{}, c.hub.GetShard(key.DirectoryID), request, CommitTimeout)
	if control.GetCode(err) != api.HubError_UPLOAD_AGAIN {
		return err
	}
	request = proto.CloneOf(request)
	if err := c.monitor.RunUnlocked(func() (err error) {
		request.GetCommit().Mutations[0].Inode.Content, err = c.config.Content.Upload(content.NewDraft(inode.GetContent()), &content.Transfer{IgnoreStored: true})
		return err
	}); err != nil {
		return err
	}
	_, err = c.hubCalls.Call(&call.Operation{}, c.hub.GetShard(key.DirectoryID), request, CommitTimeout)
	return err
}
