package hub

import (
	"cmp"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/shard"
	"leasefs/internal/hub/state"
)

const (
	// requestTimeout outlasts an election and a lapse of freshness.
	requestTimeout   = 10 * time.Second
	directoryTimeout = 30 * time.Second
	pathTimeout      = 5 * time.Second

	maxWait      = time.Minute
	defaultLimit = 1000
	maxLimit     = 10000
	// maxShardRows bounds the locks or conflicts that one shard reports.
	maxShardRows = 1 << 15
)

func clampLimit(limit uint32) uint32 { return min(cmp.Or(limit, defaultLimit), maxLimit) }

func (n *Node) selectShard(directoryID string) uint32 {
	return namespace.SelectShard(directoryID, n.config.ShardCount)
}

func newForward(group uint32, requester *api.Requester, request *api.HubRequest) *api.ForwardRequest {
	return &api.ForwardRequest{Group: group, Requester: requester, Body: &api.ForwardRequest_Request{Request: request}}
}

func (n *Node) dispatchRequest(requester *api.Requester, request *api.HubRequest) (*api.HubResponse, *api.HubError) {
	var group uint32
	timeout := requestTimeout
	switch body := request.Body.(type) {
	case *api.HubRequest_Describe:
		return &api.HubResponse{Describe: &api.DescribeResponse{
			ShardCount: n.config.ShardCount, LeaseTerm: int64(n.config.LeaseTerm), RegrantWait: int64(lease.ComputeRegrantWait(n.config.LeaseTerm)),
		}}, nil
	case *api.HubRequest_Heartbeat:
		return &api.HubResponse{Heartbeat: n.serveHeartbeat(requester, body.Heartbeat)}, nil
	case *api.HubRequest_Follow:
		return &api.HubResponse{Follow: n.relay.Follow(requester, body.Follow)}, nil
	case *api.HubRequest_List:
		return n.listDirectories(requester, body.List)
	case *api.HubRequest_ListLocks:
		return n.listLocks(requester, body.ListLocks)
	case *api.HubRequest_ListConflicts:
		return n.listConflicts(requester, body.ListConflicts)
	case *api.HubRequest_Inspect:
		return n.inspectTree(requester, body.Inspect)
	case *api.HubRequest_OpenSession:
		group = body.OpenSession.Shard
	case *api.HubRequest_ConfirmArchive:
		group = body.ConfirmArchive.Shard
	case *api.HubRequest_Reclaim:
		group = body.Reclaim.Shard
	case *api.HubRequest_Acquire:
		if n.host.CountDemand(); body.Acquire.Then != nil {
			return n.acquireChained(requester, request)
		}
		group, timeout = n.selectShard(body.Acquire.Key.DirectoryId), timeout+time.Duration(body.Acquire.Wait)
	case *api.HubRequest_Release:
		group = n.selectShard(body.Release.Leases[0].Key.DirectoryId)
	case *api.HubRequest_WaitRecalls:
		group, timeout = body.WaitRecalls.Shard, timeout+time.Duration(body.WaitRecalls.Wait)
	case *api.HubRequest_AnswerRecall:
		group = n.selectShard(body.AnswerRecall.Lease.Key.DirectoryId)
	case *api.HubRequest_Commit:
		group, timeout = shard.ListCommitShards(body.Commit, n.config.ShardCount)[0], directoryTimeout
		if part := body.Commit.Part; part != nil {
			group = n.selectShard(part.Lease.Key.DirectoryId)
		}
	case *api.HubRequest_DecideSave:
		group = n.selectShard(body.DecideSave.Lease.Key.DirectoryId)
	case *api.HubRequest_Watch:
		group, timeout = body.Watch.Shard, timeout+time.Duration(body.Watch.Wait)
	case *api.HubRequest_Lookup:
		group = n.selectShard(body.Lookup.Key.DirectoryId)
	case *api.HubRequest_RemoveDirectory:
		group, timeout = n.selectShard(body.RemoveDirectory.Name.Key.DirectoryId), directoryTimeout
	case *api.HubRequest_MoveDirectory:
		group, timeout = namespace.SelectMoveCoordinator(body.MoveDirectory, n.config.ShardCount), directoryTimeout
	case *api.HubRequest_History:
		history := body.History
		group = n.selectShard(history.Key.DirectoryId)
		request = &api.HubRequest{Body: &api.HubRequest_History{History: &api.HistoryRequest{
			Key: history.Key, Limit: clampLimit(history.Limit), BeforeVersionNumber: history.BeforeVersionNumber,
			AtTime: history.AtTime, AfterName: history.AfterName, OmitChunks: history.OmitChunks, IncludeExpired: history.IncludeExpired,
		}}}
	case *api.HubRequest_ResolveConflict:
		group = n.selectShard(body.ResolveConflict.DirectoryId)
	case *api.HubRequest_ReadReferences:
		group = n.selectShard(body.ReadReferences.DirectoryId)
	case *api.HubRequest_StoreReferences:
		group = n.selectShard(body.StoreReferences.Document.DirectoryId)
	case *api.HubRequest_ReportUsage:
		group = state.UsageShard
	case *api.HubRequest_StoreSettings:
		group = state.SettingsShard
	case *api.HubRequest_Registry:
		group = n.config.ShardCount
	}
	response, err := n.router.Call(newForward(group, requester, request), timeout)
	if err == nil && request.GetLookup().GetIncludePath() {
		path, err := n.paths.FindPathKeys(request.GetLookup().Key.DirectoryId)
		return &api.HubResponse{Lookup: &api.LookupResponse{Entry: response.Response.Lookup.Entry, Path: path}}, err
	}
	return response.Response, err
}
