package hub

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

const (
	// chainedTimeout bounds the delay of a grant by the request that follows it. Half of it covers a recall.
	chainedTimeout = time.Second
	// chunkTimeout bounds the delay of a grant by the object store.
	chunkTimeout = 100 * time.Millisecond
	// A grant carries each changed member of at most maxCarriedFileBytes, and the end of a larger one, up to maxCarriedBytes in all.
	maxCarriedFileBytes = 64 << 10
	maxCarriedBytes     = 256 << 10
	maxCarriedCount     = 32
)

// ChunkReader blocks for at most timeout, and returns the chunk of each of refs.
type ChunkReader func(refs []*api.ChunkRef, timeout time.Duration) ([]*api.EncodedChunk, error)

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
		response.Acquire.Then = proto.CloneOf(forwarded.Response.Acquire)
		if refs := selectCarriedChunks(response.Acquire.Then.GetEntries()); len(refs) > 0 && n.config.ReadChunks != nil {
			if chunks, err := n.config.ReadChunks(refs, chunkTimeout); err == nil { // otherwise the office downloads them
				response.Acquire.Then.Chunks = chunks
			}
		}
	}
	return response, nil
}

// selectCarriedChunks prefers the first of entries, which are the latest, since the office has had time to prefetch the others.
func selectCarriedChunks(entries []*api.Entry) (refs []*api.ChunkRef) {
	var totalBytes uint64
	for _, entry := range entries {
		root := entry.GetInode().GetContent()
		if root.GetDepth() > 0 {
			continue
		}
		for _, ref := range slices.Backward(root.GetChunks()) {
			if len(ref.Hash) > 0 && totalBytes+ref.Length <= maxCarriedBytes && len(refs) < maxCarriedCount {
				refs, totalBytes = append(refs, ref), totalBytes+ref.Length
			}
			if root.Size > maxCarriedFileBytes {
				break
			}
		}
	}
	return refs
}
