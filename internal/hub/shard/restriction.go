package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// spreadRestrictions follows a commit with the restrictions that concern other names, which may be in any shard. The office
// gets its outcome only afterwards and repeats the commit until then, so none is lost, and its later changes follow them.
func spreadRestrictions(c *call, request *api.CommitRequest, outcome *api.CommitResponse) *api.HubError {
	if request.Mutations[0].Revision < 2 {
		return nil
	}
	if err := limitNewCopies(c, request, outcome); err != nil {
		return err
	}
	keys := state.ListMutationKeys(request.Mutations)
	var newCopies []namespace.Key
	for _, entry := range outcome.Entries {
		if key := namespace.DecodeKey(entry.Key); entry.ConflictId != "" && !slices.Contains(keys, key) {
			newCopies = append(newCopies, key)
		}
	}
	var changes []*api.Mutation
	for _, m := range request.Mutations {
		isApplied := isHeadAmong(outcome.Entries, m)
		if m.Revision >= 3 && m.IsRestriction && namespace.IsDirectory(m.Inode) { // it may have a copy of its named streams
			changes = append(changes, m)
		}
		switch {
		// A mkdir that merges is skipped without a rejection.
		case !isApplied && namespace.IsDirectory(m.Inode) && m.BaseVersionId == "" && m.HasExactPermissions:
			if err := restrictMovedDirectory(c, m); err != nil {
				return err
			}
		case m.Inode.GetKind() != api.Kind_KIND_FILE:
		case m.ChangesPermissions || newCopies != nil:
			changes = append(changes, m)
		}
	}
	if changes == nil {
		return nil
	}
	commands, err := c.newWalker().PlanCopyRestrictions(changes, newCopies)
	if err != nil {
		return err
	}
	return restrictHeads(c, commands...)
}

func isHeadAmong(entries []*api.Entry, m *api.Mutation) bool {
	return slices.ContainsFunc(entries, func(entry *api.Entry) bool {
		return entry.VersionId == m.VersionId && namespace.DecodeKey(entry.Key) == namespace.DecodeKey(m.Key)
	})
}

// restrictMovedDirectory applies m, a mkdir that has merged, if the name of its directory is now in another shard. Otherwise the commit has done so.
func restrictMovedDirectory(c *call, m *api.Mutation) *api.HubError {
	for missed := (namespace.Key{}); ; {
		links, err := c.Router.FindLastLinks([]string{m.Inode.FileId}, c.getRemainingTime())
		link := links[m.Inode.FileId]
		if err != nil || link == nil || c.selectShard(link.ParentId) == c.selectShard(m.Key.DirectoryId) {
			return err
		}
		key := namespace.NewKey(link.ParentId, link.Spelling)
		if key == missed { // it has been removed
			return nil
		}
		missed, err = key, restrictHeads(c, &api.RestrictCommand{
			Key: key.Encode(), Limits: []*api.Inode{access.ExtractPermissions(m.Inode)}, FileId: m.Inode.FileId, CauseId: m.VersionId,
		})
		if err.GetCode() != api.HubError_NOT_FOUND {
			return err
		}
	}
}

func restrictHeads(c *call, commands ...*api.RestrictCommand) *api.HubError {
	for _, command := range commands {
		request := &api.ForwardRequest{Body: &api.ForwardRequest_Restrict{Restrict: command}}
		if _, err := c.callShard(c.selectShard(command.Key.DirectoryId), request); err != nil {
			return err
		}
	}
	return nil
}
