package hub

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// commitParts commits a group and then its continuations, each like a request of its own. It stops after one that has not taken
// effect, since the filer describes its file sets anew then.
func (n *Node) commitParts(requester *api.Requester, request *api.HubRequest) *api.HubResponse {
	parts, err := splitCommit(requester.Office, request, n.config.ShardCount)
	if err != nil {
		return &api.HubResponse{Error: err}
	}
	response, err := n.dispatchVerified(requester, parts[0])
	if err != nil {
		return &api.HubResponse{Error: err}
	}
	outcome := response.Commit
	for _, part := range parts[1:] {
		if outcome.Rejected && !outcome.AppliedWhole {
			break
		}
		next, err := n.dispatchVerified(requester, part)
		if err != nil { // the filer gets the error when it sends that group again
			break
		}
		outcome, response.Commit.Continuations = next.Commit, append(response.Commit.Continuations, next.Commit)
	}
	return response
}

// splitCommit returns a valid request for the commit of request and for each of its continuations.
func splitCommit(office string, request *api.HubRequest, shardCount uint32) (parts []*api.HubRequest, err *api.HubError) {
	envelope := proto.CloneOf(request)
	commits := slices.Concat([]*api.CommitRequest{envelope.GetCommit()}, envelope.GetCommit().Continuations)
	if len(commits) > 1+namespace.MaxContinuations {
		return nil, state.NewError(api.HubError_INVALID, "the number of continuations is %d, expected at most %d", len(commits)-1, namespace.MaxContinuations)
	}
	envelope.Body, commits[0].Continuations = nil, nil
	for _, commit := range commits {
		part := proto.CloneOf(envelope)
		part.Body = &api.HubRequest_Commit{Commit: commit}
		if part, err = prepareRequest(office, part, shardCount); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}
