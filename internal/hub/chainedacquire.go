package hub

import (
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// chainedTimeout bounds the delay of a grant by the request that follows it. Half of it covers a recall.
const chainedTimeout = time.Second

// acquireChained serves request, and after a grant its AcquireRequest.then, which may be for another shard.
func (n *Node) acquireChained(requester *api.Requester, request *api.HubRequest) (*api.HubResponse, *api.HubError) {
	first := proto.CloneOf(request)
	first.GetAcquire().Then = nil
	response, err := n.dispatchRequest(requester, first)
	if err != nil || len(response.Acquire.Grants) == 0 {
		return response, err
	}
	second, then := proto.CloneOf(first), request.GetAcquire().Then
	second.Body = &api.HubRequest_Acquire{Acquire: then}
	// After a failure the office asks for the single names.
	if forwarded, err := n.router.Call(newForward(n.selectShard(then.Key.DirectoryId), requester, second), chainedTimeout); err == nil {
		response = proto.CloneOf(response)
		response.Acquire.Then = forwarded.Response.Acquire
	}
	return response, nil
}
