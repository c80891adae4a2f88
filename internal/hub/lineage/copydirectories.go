package lineage

// A conflict copy or a backup stays where it is when its document moves. It gets the restrictions of the document's
// directories itself, unless its own directories enforce them.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/net/wire"
)

// planDirectoryLimits returns no command if the document of copied is beside it.
func (w *Walker) planDirectoryLimits(copied *api.CopyVisit, causeID string) []*api.RestrictCommand {
	var directoryIDs []string
	var directories []*api.Inode
	w.followDocument(copied.Original, func(branch *api.Branch, trace *api.NameTrace) bool {
		if isPreviousVersion(branch) {
			return false
		}
		if id := branch.Visit.Key.DirectoryId; trace.EndsHere && id != copied.Copy.DirectoryId && !slices.Contains(directoryIDs, id) {
			directoryIDs, directories = append(directoryIDs, id), appendDirectoryLimits(directories, w.listAncestors(id, getPresentState))
		}
		return true
	})
	if directoryIDs == nil {
		return nil
	}
	ancestors := appendDirectoryLimits(nil, w.listAncestors(copied.Copy.DirectoryId, getPresentState))
	limits := access.ListUnenforcedLimits(api.Kind_KIND_FILE, directories, ancestors)
	// A repeated plan for one cause may find further limits.
	causeID = identifier.Derive("directories", causeID, string(wire.MustMarshal(&api.VersionLimits{Directories: limits})))
	return []*api.RestrictCommand{newCopyRestriction(copied, limits, causeID, directoryIDs...)}
}

// PlanSubtreeRestrictions returns the commands for the copies that the documents beneath a directory have elsewhere.
func (w *Walker) PlanSubtreeRestrictions(directoryID, causeID string) ([]*api.RestrictCommand, *api.HubError) {
	copies, err := w.fetchSeparatedCopies()
	if err != nil {
		return nil, err
	}
	for _, separated := range copies {
		w.missingDirectoryIDs = append(append(w.missingDirectoryIDs, separated.Copy.Copy.DirectoryId), separated.DocumentDirectoryIds...)
	}
	if err := w.fetchLinks(); err != nil {
		return nil, err
	}
	isInSubtree := func(id string) bool { return slices.Contains(w.links.ListAncestors(id), directoryID) }
	plans, err := evaluateAll(w, copies, func(separated *api.SeparatedCopy) []*api.RestrictCommand {
		if !slices.ContainsFunc(separated.DocumentDirectoryIds, isInSubtree) || isInSubtree(separated.Copy.Copy.DirectoryId) {
			return nil
		}
		// A request that has timed out among many copies must not start with the same ones again.
		return slices.DeleteFunc(w.planDirectoryLimits(separated.Copy, causeID), func(command *api.RestrictCommand) bool {
			return !slices.ContainsFunc(command.Limits, func(limit *api.Inode) bool {
				return !access.AdmitsOnlyReadersOf(separated.Permissions, limit, command.TrustedUid)
			})
		})
	})
	return slices.Concat(plans...), err
}

func (w *Walker) fetchSeparatedCopies() (copies []*api.SeparatedCopy, err *api.HubError) {
	newRequest := func(shard uint32, cursor []byte) *api.ForwardRequest {
		return &api.ForwardRequest{Group: shard, Body: &api.ForwardRequest_Lineage{Lineage: &api.LineageRequest{SeparatedCursor: cursor}}}
	}
	var requests []*api.ForwardRequest
	for shard := range w.shardCount {
		requests = append(requests, newRequest(shard, []byte{}))
	}
	for len(requests) > 0 {
		responses, err := w.router.CallAll(requests, w.deadline-w.scheduler.Now())
		if err != nil {
			return nil, err
		}
		var remaining []*api.ForwardRequest
		for index, response := range responses {
			copies = append(copies, response.GetLineage().GetSeparatedCopies()...)
			if cursor := response.GetLineage().GetSeparatedCursor(); len(cursor) > 0 {
				remaining = append(remaining, newRequest(requests[index].Group, cursor))
			}
		}
		requests = remaining
	}
	return copies, nil
}
