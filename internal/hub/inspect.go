package hub

import (
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

const (
	// maxOriginVersionNumber keeps version numbers far from an overflow.
	maxOriginVersionNumber = 1 << 48
	maxSettingsBytes       = 512 << 10
)

func (v *validator) checkOrigin(origin *api.Origin) {
	if origin != nil {
		v.checkNameKey(origin.Key)
		v.require(origin.VersionNumber < maxOriginVersionNumber, "origin.version_number is not below 2^48")
	}
}

func (v *validator) checkMoves(moves []*api.Move) {
	for _, move := range moves {
		v.checkNameKey(move.GetKey())
		v.checkOptionalID("the ID of a move", move.GetId())
		v.checkOptionalID("temporary_directory_id", move.GetTemporaryDirectoryId())
	}
}

func (v *validator) checkInspect(request *api.InspectRequest) {
	switch body := request.GetBody().(type) {
	case *api.InspectRequest_LocateDirectoryId:
		v.checkID("locate_directory_id", body.LocateDirectoryId)
	case *api.InspectRequest_SnapshotsDirectoryId:
		v.checkID("snapshots_directory_id", body.SnapshotsDirectoryId)
	case *api.InspectRequest_Browse:
		v.checkFilter(body.Browse)
		v.checkID("start.directory_id", body.Browse.GetStart().GetDirectoryId())
		v.require(!strings.Contains(body.Browse.GetStart().GetName(), "\x00"), "start.name contains a NUL byte")
		v.checkCount("limit", int(body.Browse.GetLimit()), 1, maxLimit)
	case *api.InspectRequest_LimitVersions:
		v.checkCount("the number of versions", len(body.LimitVersions.GetVersions()), 1, maxLimitedVersions)
		for _, version := range body.LimitVersions.GetVersions() {
			v.checkNameKey(version.GetKey())
			v.require(version.GetVersionNumber() != 0, "version_number is 0")
		}
	case *api.InspectRequest_FindListedCopy:
		v.checkNameKey(body.FindListedCopy)
	case *api.InspectRequest_FindDamage:
		v.checkCount("the number of ranges", len(body.FindDamage.GetRanges()), 1, api.MaxDamageSearchRanges)
		totalLength := 0
		for _, part := range body.FindDamage.GetRanges() {
			v.require(part.GetContent() != nil, "a range has no content")
			totalLength += int(min(part.GetLength(), api.MaxDamageSearchBytes+1))
		}
		v.checkCount("the length of the ranges", totalLength, 1, api.MaxDamageSearchBytes)
	case *api.InspectRequest_Activity:
		v.checkFilter(body.Activity)
		v.checkCount("limit", int(body.Activity.GetLimit()), 1, maxLimit)
	case *api.InspectRequest_SubtreeUsage:
		v.checkID("directory_id", body.SubtreeUsage.GetDirectoryId())
		v.checkCount("limit", int(body.SubtreeUsage.GetLimit()), 1, maxLimit)
	case *api.InspectRequest_ListBursts, *api.InspectRequest_SettingsUnlessRevision, *api.InspectRequest_QuotaSums:
	default:
		v.require(false, "the inspection has no body that an office may send")
	}
}

func newInspection(request *api.InspectRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}}
}

func (n *Node) inspectTree(requester *api.Requester, request *api.InspectRequest) (*api.HubResponse, *api.HubError) {
	group := uint32(state.SettingsShard)
	switch body := request.Body.(type) {
	case *api.InspectRequest_Browse:
		group = n.selectShard(body.Browse.Start.DirectoryId)
	case *api.InspectRequest_Activity:
		return n.listActivity(requester, body.Activity)
	case *api.InspectRequest_SubtreeUsage:
		return n.sumUsage(requester, body.SubtreeUsage)
	case *api.InspectRequest_QuotaSums:
		return n.readQuotaSums(requester, body.QuotaSums)
	case *api.InspectRequest_ListBursts:
		return &api.HubResponse{Inspect: &api.InspectResponse{Bursts: n.ListBursts()}}, nil
	case *api.InspectRequest_LocateDirectoryId:
		return n.locateDirectory(requester, body.LocateDirectoryId)
	case *api.InspectRequest_LimitVersions:
		return n.limitVersions(body.LimitVersions.Versions)
	case *api.InspectRequest_FindListedCopy:
		return n.findListedCopy(body.FindListedCopy.Name)
	case *api.InspectRequest_FindDamage:
		return n.findDamage(body.FindDamage.Ranges)
	case *api.InspectRequest_SnapshotsDirectoryId:
		return n.listSnapshots(requester, body.SnapshotsDirectoryId)
	}
	response, err := n.router.Call(newForward(group, requester, newInspection(request)), requestTimeout)
	return response.Response, err
}

func (n *Node) locateDirectory(requester *api.Requester, directoryID string) (*api.HubResponse, *api.HubError) {
	links, err := n.router.FindLastLinks([]string{directoryID}, pathTimeout)
	if err != nil {
		return nil, err
	}
	response := &api.InspectResponse{}
	var ancestorIDs []string
	for _, ancestorID := range slices.Backward(links.ListAncestors(directoryID)) {
		if link := links[ancestorID]; link != nil {
			response.Ancestors = append(response.Ancestors, &api.Ancestor{DirectoryId: ancestorID, Spelling: link.Spelling})
			ancestorIDs = append(ancestorIDs, ancestorID)
		} else if ancestorID != namespace.RootID {
			return nil, state.NewError(api.HubError_NOT_FOUND, "directory %s has no known name", ancestorID)
		}
	}
	if requester.ControlVersion < state.LineageVersion { // the other nodes may not have been upgraded yet
		return &api.HubResponse{Inspect: response}, nil
	}
	permissions, err := n.newWalker().ReadPermissions(ancestorIDs)
	for index, inode := range permissions {
		response.Ancestors[index].Permissions = inode
	}
	return &api.HubResponse{Inspect: response}, err
}
