package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/lineage"
	"leasefs/internal/hub/state"
)

// applyPathLimits returns request with CopyLimits in place of its PathLimits.
func applyPathLimits(c *call, request *api.CommitRequest) (*api.CommitRequest, *api.HubError) {
	if !slices.ContainsFunc(request.Mutations, func(m *api.Mutation) bool { return m.PathLimits != nil }) {
		return request, nil
	}
	var mayMakeCopy bool
	if err := c.readState(func(view state.View) { mayMakeCopy = view.Copies().MayMakeCopy(request, c.holder) }); err != nil {
		return nil, err
	}
	request = proto.CloneOf(request)
	if mayMakeCopy {
		if err := setCopyLimits(request, c.newWalker()); err != nil {
			return nil, err
		}
	}
	for _, m := range request.Mutations {
		m.PathLimits = nil
	}
	return request, nil
}

// listCopyLimits returns the distinct PathLimits of each directory of request.
func listCopyLimits(request *api.CommitRequest) (limits []*api.CopyLimit) {
	known := map[string][]*api.Inode{}
	for _, m := range request.Mutations {
		directoryID := m.Key.DirectoryId
		for _, limit := range m.PathLimits.GetDirectories() {
			if extended := access.AppendDirectoryLimit(known[directoryID], limit); len(extended) > len(known[directoryID]) {
				known[directoryID], limits = extended, append(limits, &api.CopyLimit{DirectoryId: directoryID, Limit: extended[len(extended)-1]})
			}
		}
	}
	return limits
}

// setCopyLimits makes the visible copies of request keep those of its PathLimits that their directories no longer enforce.
// The user who has opened or moved such a directory has not seen the copies, and may have deleted their originals.
func setCopyLimits(request *api.CommitRequest, walker *lineage.Walker) *api.HubError {
	for _, limit := range listCopyLimits(request) {
		ancestors, err := walker.ReadEnforcedLimits(limit.DirectoryId)
		if err != nil {
			return err
		}
		if access.WidensSearch([]*api.Inode{limit.Limit}, ancestors) {
			request.CopyLimits = append(request.CopyLimits, limit)
		}
	}
	return nil
}

// limitNewCopies repeats the check of setCopyLimits for the copies that request has made. A directory in another shard may have
// been opened during the commit.
func limitNewCopies(c *call, request *api.CommitRequest, outcome *api.CommitResponse) *api.HubError {
	walker, keys := c.newWalker(), state.ListMutationKeys(request.Mutations)
	for _, entry := range outcome.Entries {
		if entry.ConflictId == "" || entry.Hidden || entry.Inode.GetKind() != api.Kind_KIND_FILE || slices.Contains(keys, namespace.DecodeKey(entry.Key)) {
			continue
		}
		limits := state.SelectCopyLimits(listCopyLimits(request), request.Mutations, entry.Key.DirectoryId)
		if limits.Directories == nil {
			continue
		}
		ancestors, err := walker.ReadEnforcedLimits(entry.Key.DirectoryId)
		if err != nil {
			return err
		}
		restricted, authorUID := access.ExtractPermissions(entry.Inode), entry.User.GetUid()
		if access.RestrictToDirectories(restricted, limits, ancestors, authorUID); access.HaveEqualPermissions(restricted, entry.Inode) {
			continue
		}
		if err := restrictHeads(c, &api.RestrictCommand{
			Key: entry.Key, Limits: []*api.Inode{restricted}, TrustedUid: authorUID, CauseId: identifier.Derive("path", request.OperationId),
		}); err != nil {
			return err
		}
	}
	return nil
}
