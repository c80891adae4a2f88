package hub

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

// ContentVerifier checks manifests against garbage collection and lost packs.
type ContentVerifier interface {
	// Verify blocks. It returns UPLOAD_AGAIN if one of contents needs a chunk that is missing, or in a pack
	// that is condemned in generation. The chunks of the retained manifests may be in condemned packs, and
	// below a root those are taken to be present.
	Verify(generation uint64, contents, retained []*api.Content) *api.HubError
	// VerifyWhole blocks. It returns UPLOAD_AGAIN if any chunk of contents is missing, and trusts only what operationID has verified.
	VerifyWhole(generation uint64, operationID string, contents []*api.Content) *api.HubError
	// FindDamage blocks. It reads every chunk of ranges, and returns for each range why one is unreadable, or "".
	FindDamage(ranges []*api.ContentRange) ([]string, *api.HubError)
}

func (n *Node) findDamage(ranges []*api.ContentRange) (*api.HubResponse, *api.HubError) {
	if n.config.Verifier == nil {
		return nil, state.NewError(api.HubError_INVALID, "this hub node has no object store")
	}
	damages, err := n.config.Verifier.FindDamage(ranges)
	return &api.HubResponse{Inspect: &api.InspectResponse{Damages: damages}}, err
}

// dispatchVerified verifies the manifests of a request in the last generation that this node knows.
// A shard that has a later one refuses the request and reports it.
func (n *Node) dispatchVerified(requester *api.Requester, request *api.HubRequest) (*api.HubResponse, *api.HubError) {
	if err := n.awaitPacks(listAwaitedPacks(request)); err != nil {
		return nil, err
	}
	contents := state.ListContents(request.GetCommit())
	for _, record := range request.GetRegistry().GetUpdate().GetRecords() {
		contents = state.AppendContent(contents, record.GetDraft().GetBase())
	}
	if n.config.Verifier == nil || contents == nil {
		return n.dispatchRequest(requester, request)
	}
	for generation := n.collectionGeneration.Load(); ; {
		verified := proto.CloneOf(requester)
		verified.CollectionGeneration = generation
		response, err := n.verifyAndDispatch(verified, request, contents)
		if err.GetCollectionGeneration() <= generation {
			return response, err
		}
		// A racing store can lower the value, which costs the next request one more attempt.
		generation = err.CollectionGeneration
		n.collectionGeneration.Store(generation)
	}
}

func (n *Node) verifyAndDispatch(requester *api.Requester, request *api.HubRequest, contents []*api.Content) (*api.HubResponse, *api.HubError) {
	// In generation 0 no pack has ever been collected, so only a filer's save is verified, against the loss of a pack. An import reuses no chunk.
	if generation := requester.CollectionGeneration; generation > 0 || requester.Office != state.ImportOffice {
		if err := n.verifyContents(generation, request.GetCommit(), contents); err != nil {
			n.config.Logger.Info("a manifest was not verified", "office", requester.Office, "code", err.Code, "cause", err.Message)
			return nil, err
		}
	}
	// The registry's log knows no generation, so a shard retains the contents of its records.
	if request.GetRegistry() != nil {
		if _, err := n.Collect(state.UsageShard, &api.CollectionRequest{
			Generation: requester.CollectionGeneration, Step: &api.CollectionRequest_Retain{Retain: &api.ContentList{Contents: contents}},
		}, requestTimeout); err != nil {
			return nil, err
		}
	}
	return n.dispatchRequest(requester, request)
}

// verifyContents skips what a rename or an attribute change takes from a head, even a damaged one. It does not
// trust a head whose bytes are written again, because that is how a lost pack is repaired.
func (n *Node) verifyContents(generation uint64, request *api.CommitRequest, contents []*api.Content) *api.HubError {
	// Reading the heads takes a quorum. New names seldom have one, and for small files a head can only excuse a missing chunk.
	if !slices.ContainsFunc(request.GetMutations(), func(m *api.Mutation) bool { return m.BaseVersionId != "" || m.Inode.GetContent().GetDepth() > 0 }) {
		if err := n.config.Verifier.Verify(generation, contents, nil); err.GetCode() != api.HubError_UPLOAD_AGAIN {
			return err
		}
	}
	heads, err := n.readHeads(request)
	if err != nil {
		return err
	}
	isUnchanged, isRewritten := map[*api.Content]bool{}, map[*api.Inode]bool{}
	for _, mutation := range request.GetMutations() {
		for _, head := range heads {
			if content := mutation.Inode.GetContent(); content.GetSize() == head.Content.Size && proto.Equal(content, head.Content) {
				isUnchanged[content] = isUnchanged[content] || mutation.Inode.ContentId == head.ContentId
				isRewritten[head] = isRewritten[head] || mutation.Inode.ContentId != head.ContentId
			}
		}
	}
	var retained []*api.Content
	for _, head := range heads {
		if !isRewritten[head] || head.Content.Depth == 0 {
			retained = append(retained, head.Content)
		}
	}
	// A small file is verified whole in any case.
	var whole []*api.Content
	for _, mutation := range request.GetMutations() {
		if content := mutation.Inode.GetContent(); mutation.IsWholeSave && content.GetDepth() > 0 && !isUnchanged[content] {
			whole = append(whole, content)
		}
	}
	if whole != nil {
		if err := n.config.Verifier.VerifyWhole(generation, request.OperationId, whole); err != nil {
			return err
		}
	}
	return n.config.Verifier.Verify(generation, slices.DeleteFunc(slices.Clone(contents), func(content *api.Content) bool { return isUnchanged[content] }), retained)
}

// readHeads returns the files at the names of request, from which an edit or a rename takes most chunks.
func (n *Node) readHeads(request *api.CommitRequest) (heads []*api.Inode, err *api.HubError) {
	var parts []*api.ForwardRequest
	reads := map[uint32]*api.ReadEntriesRequest{}
	for _, key := range state.ListMutationKeys(request.GetMutations()) {
		group := n.selectShard(key.DirectoryID)
		if reads[group] == nil {
			reads[group] = &api.ReadEntriesRequest{}
			parts = append(parts, &api.ForwardRequest{Group: group, Body: &api.ForwardRequest_ReadEntries{ReadEntries: reads[group]}})
		}
		reads[group].Keys = append(reads[group].Keys, key.Encode())
	}
	responses, err := n.router.CallAll(parts, requestTimeout)
	for _, response := range responses {
		for _, entry := range response.Entries {
			if len(entry.Inode.GetContent().GetChunks()) > 0 {
				heads = append(heads, entry.Inode)
			}
		}
	}
	return heads, err
}

// Collect runs one step of garbage collection on the leader of a shard, or of the registry, which follows them.
func (n *Node) Collect(group uint32, request *api.CollectionRequest, timeout time.Duration) (*api.CollectionResponse, *api.HubError) {
	if !n.tasks.beginTask() {
		return nil, errShuttingDown
	}
	defer n.tasks.endTask()
	response, err := n.router.Call(&api.ForwardRequest{Group: group, Body: &api.ForwardRequest_Collect{Collect: request}}, timeout)
	return response.Collect, err
}
