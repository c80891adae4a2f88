package shard

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// spreadRestrictions follows a commit with the restrictions that concern other names, which may be in any shard. The office
// gets its outcome only afterwards and repeats the commit until then, so none is lost, and its later changes follow them.
func (c *call) spreadRestrictions(request *api.CommitRequest, outcome *api.CommitResponse) *api.HubError {
	if request.Mutations[0].Revision < 2 {
		return nil
	}
	if err := c.limitNewCopies(request, outcome); err != nil {
		return err
	}
	keys := state.ListMutationKeys(request.Mutations)
	var newCopies []namespace.Key
	for _, entry := range outcome.Entries {
		if key := namespace.DecodeKey(entry.Key); entry.ConflictId != "" && !slices.Contains(keys, key) {
			newCopies = append(newCopies, key)
		}
	}
	var rejected, changes []*api.Mutation
	for index, m := range request.Mutations {
		isApplied := isHeadAmong(outcome.Entries, m)
		if m.Revision >= 3 && m.IsRestriction && namespace.IsDirectory(m.Inode) { // it may have a copy of its named streams
			changes = append(changes, m)
		}
		switch {
		// The change of a directory that has left its name is skipped without a rejection, as is a mkdir that merges.
		case !isApplied && namespace.IsDirectory(m.Inode) && (m.IsRestriction || m.BaseVersionId == "" && m.HasExactPermissions):
			if err := c.restrictMovedDirectory(m); err != nil {
				return err
			}
		case m.Inode.GetKind() != api.Kind_KIND_FILE:
		case outcome.Rejected && m.IsRestriction && !hasReachedOriginal(request.Mutations[index:], outcome):
			rejected, changes = append(rejected, m), append(changes, m)
		case m.ChangesPermissions || newCopies != nil:
			changes = append(changes, m)
		}
	}
	sourceCommands := planSourceRestrictions(request, outcome)
	if changes == nil && sourceCommands == nil {
		return nil
	}
	commands, err := c.newWalker().PlanOriginalRestrictions(rejected)
	if err != nil {
		return err
	}
	commands = append(commands, sourceCommands...)
	for _, command := range commands { // the copies under the present names are restricted too
		changes = append(changes, &api.Mutation{Key: command.Key, Inode: command.Limits[0], VersionId: command.CauseId, ChangesPermissions: true})
	}
	if err := c.restrictHeads(commands...); err != nil {
		return err
	}
	if commands, err = c.newWalker().PlanCopyRestrictions(changes, newCopies); err != nil {
		return err
	}
	return c.restrictHeads(commands...)
}

// planSourceRestrictions returns the commands for what a rejected rename leaves of a file under its former name, as the head
// or a copy. Its user takes that for gone, so it may admit nobody whom the file excludes at the end of the group.
func planSourceRestrictions(request *api.CommitRequest, outcome *api.CommitResponse) (commands []*api.RestrictCommand) {
	if !outcome.Rejected || outcome.AppliedWhole {
		return nil
	}
	lastPuts, mutationsByVersion := map[string]*api.Mutation{}, map[string]*api.Mutation{}
	for _, m := range request.Mutations {
		if m.Inode.GetKind() == api.Kind_KIND_FILE {
			lastPuts[m.Inode.FileId], mutationsByVersion[m.VersionId] = m, m
		} else if mutationsByVersion[m.BaseVersionId] == nil && m.BaseVersionId != "" {
			mutationsByVersion[m.BaseVersionId] = m
		}
	}
	for _, head := range outcome.Entries {
		source := mutationsByVersion[head.VersionId] // it has written or removed head
		put := lastPuts[cmp.Or(source.GetInode(), head.Inode).GetFileId()]
		if source != nil && head.Inode != nil && put != nil && !proto.Equal(put.Key, source.Key) && !access.IsWithin(head.Inode, put.Inode) {
			commands = append(commands, &api.RestrictCommand{
				Key: head.Key, Limits: []*api.Inode{access.ExtractPermissions(put.Inode)}, FileId: head.Inode.GetFileId(), CauseId: put.VersionId,
			})
		}
	}
	return commands
}

func isHeadAmong(entries []*api.Entry, m *api.Mutation) bool {
	return slices.ContainsFunc(entries, func(entry *api.Entry) bool {
		return entry.VersionId == m.VersionId && namespace.DecodeKey(entry.Key) == namespace.DecodeKey(m.Key)
	})
}

// hasReachedOriginal reports whether the first of mutations, a restriction in a rejected group, has taken effect on its name.
// The others come later in that group, and may have lifted the restriction or replaced the file.
func hasReachedOriginal(mutations []*api.Mutation, outcome *api.CommitResponse) bool {
	restriction := mutations[0]
	return outcome.AppliedWhole || slices.ContainsFunc(mutations, func(m *api.Mutation) bool {
		return m.Inode != nil && namespace.DecodeKey(m.Key) == namespace.DecodeKey(restriction.Key) && isHeadAmong(outcome.Entries, m)
	})
}

// restrictMovedDirectory applies m if the name of its directory is now in another shard. Otherwise the commit has done so.
func (c *call) restrictMovedDirectory(m *api.Mutation) *api.HubError {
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
		missed, err = key, c.restrictHeads(&api.RestrictCommand{
			Key: key.Encode(), Limits: []*api.Inode{access.ExtractPermissions(m.Inode)}, FileId: m.Inode.FileId, CauseId: m.VersionId,
		})
		if err.GetCode() != api.HubError_NOT_FOUND {
			return err
		}
	}
}

func (c *call) restrictHeads(commands ...*api.RestrictCommand) *api.HubError {
	for _, command := range commands {
		request := &api.ForwardRequest{Body: &api.ForwardRequest_Restrict{Restrict: command}}
		if _, err := c.callShard(c.selectShard(command.Key.DirectoryId), request); err != nil {
			return err
		}
	}
	return nil
}
