package central

// The changes of a file set take effect together: in one commit, or as a staged save; see api.SavePart.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
)

// maxPartBytes bounds a commit of more than namespace.MaxGroupMutations.
const maxPartBytes = 4 << 20

var (
	errRejected     = errors.New("the hub rejected a commit; is another import running?")
	errSaveOutdated = errors.New("a staged save has lost a lease or its parts, and has had no effect")
)

// savePlan says how the changes of one attempt reach the hub.
type savePlan struct {
	// isLargeSet says that they exceed an ordinary commit, and that the hub takes the present control version.
	isLargeSet        bool
	setGrants         []*api.Grant  // those that came with setLease
	setLease          *api.LeaseRef // of the document directory, if there is one
	revocationCursors []uint64      // from before the first grant
}

// planSave precedes the leases on changes. It sets the Err of the first if their document directory is in use or gone.
func (s *Store) planSave(ctx context.Context, changes []*Change) (*savePlan, error) {
	first, plan := changes[0], &savePlan{}
	plan.isLargeSet = len(changes) > namespace.MaxGroupMutations ||
		slices.ContainsFunc(changes, func(change *Change) bool { return change.Key.DirectoryID != first.Key.DirectoryID })
	s.mutex.Lock()
	for _, session := range s.sessions {
		plan.isLargeSet = plan.isLargeSet && session.GetAcceptsStagedSaves()
		plan.revocationCursors = append(plan.revocationCursors, session.GetRevocationCursor())
	}
	s.mutex.Unlock()
	if !plan.isLargeSet || first.Set.DirectoryID == "" || first.Set.Stem != "" {
		return plan, nil
	}
	request := &api.LookupRequest{Key: &api.Key{DirectoryId: first.Set.DirectoryID, Name: first.Key.Name}, IncludePath: true}
	response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: request}})
	if path := response.GetLookup().GetPath(); len(path) > 0 {
		plan.setGrants, err = s.acquire(ctx, namespace.DecodeKey(path[len(path)-1]), nil)
	}
	for _, grant := range plan.setGrants {
		if grant.GetEntry().GetInode().GetFileId() == first.Set.DirectoryID {
			plan.setLease = &api.LeaseRef{Key: grant.GetKey(), Fence: grant.GetFence()}
		}
	}
	if control.GetCode(err) == api.HubError_BUSY {
		first.Err, err = err, nil
	} else if err == nil && plan.setLease == nil {
		first.Err = ErrChanged
	}
	return plan, err
}

// commitMutations requires the leases of mutations.
func (s *Store) commitMutations(ctx context.Context, mutations []*api.Mutation, plan *savePlan) error {
	selectShard := func(mutation *api.Mutation) uint32 { return s.selectShard(mutation.GetKey()) }
	slices.SortStableFunc(mutations, func(a, b *api.Mutation) int { return cmp.Compare(selectShard(a), selectShard(b)) })
	version, maxCount := uint32(controlVersion), namespace.MaxGroupMutations
	if plan.isLargeSet {
		largestBytes := 1
		for _, mutation := range mutations {
			mutation.Revision, largestBytes = api.MutationRevision, max(largestBytes, proto.Size(mutation))
		}
		version, maxCount = api.ControlVersion, min(max(maxPartBytes/largestBytes, maxCount), namespace.MaxDocumentMutations)
	}
	parts := splitRuns(mutations, maxCount, selectShard)
	if len(parts) > 1 && plan.setLease != nil {
		return s.commitStaged(ctx, parts, plan)
	}
	for _, part := range parts {
		response, err := s.callWithVersion(ctx, newCommitRequest(part, nil), version)
		if response.GetCommit().GetRejected() {
			err = errRejected
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// commitStaged has the hub commit all of parts or none, even if this program is killed.
func (s *Store) commitStaged(ctx context.Context, parts [][]*api.Mutation, plan *savePlan) (err error) {
	decision := &api.DecideSaveRequest{SaveId: generateID(), Lease: plan.setLease, PartCount: uint32(len(parts)), RevocationCursors: plan.revocationCursors}
	for index := 0; index < len(parts) && err == nil; index++ {
		part := &api.SavePart{SaveId: decision.GetSaveId(), Lease: decision.GetLease(), Index: uint32(index)}
		_, err = s.callWithVersion(ctx, newCommitRequest(parts[index], part), api.ControlVersion)
	}
	var response *api.HubResponse
	if err == nil {
		response, err = s.callWithVersion(ctx, &api.HubRequest{Body: &api.HubRequest_DecideSave{DecideSave: decision}}, api.ControlVersion)
	}
	switch outcome, code := response.GetDecideSave(), control.GetCode(err); {
	case err != nil && code != api.HubError_STALE_FENCE && code != api.HubError_NOT_FOUND:
		return err
	case outcome.GetRefusal() != "":
		return fmt.Errorf("the hub refused part %d of %d of a file set: %s", outcome.GetCommittedCount()+1, len(parts), outcome.GetRefusal())
	case outcome.GetCommittedCount() == 0:
		return errSaveOutdated
	case outcome.GetCommittedCount() < decision.GetPartCount():
		return errRejected
	}
	return nil
}

func newCommitRequest(mutations []*api.Mutation, part *api.SavePart) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{OperationId: generateID(), Mutations: mutations, Part: part}}}
}

// splitRuns cuts elements into parts of at most maxCount adjacent ones with equal keys.
func splitRuns[T any, K comparable](elements []T, maxCount int, getKey func(T) K) (parts [][]T) {
	start := 0
	for end := 1; end <= len(elements); end++ {
		if end == len(elements) || end-start == maxCount || getKey(elements[end]) != getKey(elements[start]) {
			parts, start = append(parts, elements[start:end]), end
		}
	}
	return parts
}
