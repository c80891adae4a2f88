package share

import (
	"path"

	"leasefs/api"
	"leasefs/internal/admin"
)

// ReadConflicts returns the hub's conflicts that the caller can see; see ReadPage.
func (v *View) ReadConflicts(request admin.ConflictsRequest) ([]*api.Conflict, admin.Page) {
	return ReadPage(v, request.Path, request.PageRequest, func(filter *api.ListFilter, limit uint32) ([]*api.Conflict, HubPage, error) {
		list := &api.ListConflictsRequest{IncludeResolved: request.IncludeResolved, Limit: limit, Filter: filter}
		response, err := v.CallHub(&api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: list}})
		return response.GetListConflicts().GetConflicts(), response.GetListConflicts(), err
	}, (*api.Conflict).GetCursor, v.canSeeConflict)
}

// canSeeConflict also requires that the caller could list the removed directory of a listed copy that is shown in another.
func (v *View) canSeeConflict(conflict *api.Conflict) bool {
	isRelocated := path.Dir(conflict.GetCopyPath()) != path.Dir(conflict.GetOriginalPath()) && conflict.GetListedVersionNumber() != 0
	return v.CanSee(conflict.GetCopyPath()) && (!isRelocated || v.CheckListing(conflict.GetCopy().GetDirectoryId()) == nil)
}
