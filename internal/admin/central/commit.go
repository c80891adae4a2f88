package central

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
)

const (
	acquireWait        = 10 * time.Second
	historyPageEntries = 100
)

// ErrChanged reports a name whose head is not the one that a Change was based on.
var ErrChanged = errors.New("an office changed it meanwhile")

// ErrDeleted reports a name that was written by a Store and has been removed by an office since.
var ErrDeleted = errors.New("an office has deleted or renamed it since an earlier import")

var administrator = &api.User{Office: Office, Name: "import"}

// Change replaces the head of a name. Commit sets Err, and the FileId of a new inode.
type Change struct {
	Key   namespace.Key
	Base  *api.Entry // nil if the name does not exist
	Inode *api.Inode // nil removes the name; a directory must be empty
	Err   error
	// RestoresDeleted applies the change in place of failing with ErrDeleted.
	RestoresDeleted bool
	// Set, unless it is zero, makes the change fail if another one with this Set in the same call does.
	Set namespace.SetID
	// IsUnchanged only takes the lease and checks Base, for the sake of Set.
	IsUnchanged bool
}

// OpenForWriting opens the lease session in every shard and returns the leases of an interrupted run.
func (s *Store) OpenForWriting(ctx context.Context) error {
	response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}})
	if err != nil {
		return err
	}
	s.sessions = make([]*api.OpenSessionResponse, response.GetDescribe().GetShardCount())
	for shard := range uint32(len(s.sessions)) {
		opened, err := s.openSession(ctx, shard)
		if err == nil {
			err = s.release(ctx, opened.GetLeases())
		}
		if err != nil {
			return fmt.Errorf("open shard %d: %w", shard, err)
		}
	}
	return nil
}

func (s *Store) openSession(ctx context.Context, shard uint32) (*api.OpenSessionResponse, error) {
	request := &api.OpenSessionRequest{Shard: shard, ListLeases: true}
	response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_OpenSession{OpenSession: request}})
	s.sessions[shard] = response.GetOpenSession()
	return response.GetOpenSession(), err
}

// reopenSessions learns of all revocations.
func (s *Store) reopenSessions(ctx context.Context) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard := 0; shard < len(s.sessions) && err == nil; shard++ {
		_, err = s.openSession(ctx, uint32(shard))
	}
	return err
}

func (s *Store) selectShard(key *api.Key) uint32 {
	return namespace.SelectShard(key.GetDirectoryId(), uint32(len(s.sessions)))
}

// getGeneration returns the shard's generation, after reviving the session if the generation is inactive.
// The session is never renewed, so that the leases of a killed program expire.
func (s *Store) getGeneration(ctx context.Context, directoryID string, inactive uint64) (generation uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := namespace.SelectShard(directoryID, uint32(len(s.sessions)))
	if s.sessions[shard].GetGeneration() == inactive {
		_, err = s.openSession(ctx, shard)
	}
	return s.sessions[shard].GetGeneration(), err
}

// acquire returns the grants of key and of those of optionalNames that are free.
func (s *Store) acquire(ctx context.Context, key namespace.Key, optionalNames []string) ([]*api.Grant, error) {
	for inactive := uint64(0); ctx.Err() == nil; {
		generation, err := s.getGeneration(ctx, key.DirectoryID, inactive)
		if err != nil {
			return nil, err
		}
		request := &api.AcquireRequest{Key: key.Encode(), Generation: generation, User: administrator, Wait: int64(acquireWait), OptionalNames: optionalNames}
		response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}})
		if control.GetCode(err) == api.HubError_SESSION_INACTIVE {
			inactive = generation
		} else if !response.GetAcquire().GetPending() {
			return response.GetAcquire().GetGrants(), err
		}
	}
	return nil, ctx.Err()
}

func (s *Store) release(ctx context.Context, grants []*api.Grant) error {
	for _, part := range splitRuns(grants, namespace.MaxGroupMutations, func(grant *api.Grant) uint32 { return s.selectShard(grant.GetKey()) }) {
		request := &api.ReleaseRequest{}
		for _, grant := range part {
			request.Leases = append(request.Leases, &api.LeaseRelease{Key: grant.GetKey(), Fence: grant.GetFence()})
		}
		if _, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Release{Release: request}}); err != nil {
			return err
		}
	}
	return nil
}

// Commit applies changes of one directory, or of one document directory and those beneath it. It holds the leases on all members of
// a set before it changes one. A change that cannot be applied gets an Err; the returned error means that the hub has failed.
func (s *Store) Commit(ctx context.Context, changes []*Change) error {
	for remaining := slices.Clone(changes); len(remaining) > 0; {
		var grants []*api.Grant
		plan, err := s.planSave(ctx, remaining) // offices also take the lease of a set before those of its members
		isBusy := remaining[0].Err != nil
		if err == nil && !isBusy {
			grants, isBusy, err = s.acquireAll(ctx, remaining)
		}
		if isBusy {
			FailSets(remaining)
			remaining = slices.DeleteFunc(remaining, func(change *Change) bool { return change.Err != nil })
		} else if err == nil {
			remaining, err = s.commitGranted(ctx, remaining, grants, plan)
		}
		if err = errors.Join(err, s.release(ctx, append(grants, plan.setGrants...))); err != nil {
			return err
		}
	}
	return nil
}

// acquireAll returns the grants of the first of changes, and of at least those others that are free.
// It stops at a name that is in use, and sets the Err of its change.
func (s *Store) acquireAll(ctx context.Context, changes []*Change) (grants []*api.Grant, isBusy bool, err error) {
	for _, part := range splitRuns(changes, namespace.MaxGroupMutations, func(change *Change) string { return change.Key.DirectoryID }) {
		var optionalNames []string
		for _, change := range part[1:] {
			optionalNames = append(optionalNames, change.Key.Name)
		}
		partGrants, err := s.acquire(ctx, part[0].Key, optionalNames)
		if control.GetCode(err) == api.HubError_BUSY {
			part[0].Err = err
			return grants, true, nil
		} else if err != nil {
			return grants, false, err
		}
		grants = append(grants, partGrants...)
	}
	return grants, false, nil
}

// commitGranted applies the changes whose sets grants cover, and returns the others, first those without a grant.
func (s *Store) commitGranted(ctx context.Context, changes []*Change, grants []*api.Grant, plan *savePlan) (remaining []*Change, err error) {
	grantsByKey := map[namespace.Key]*api.Grant{}
	for _, grant := range grants {
		grantsByKey[namespace.DecodeKey(grant.GetKey())] = grant
	}
	isIncomplete := map[namespace.SetID]bool{}
	for _, change := range changes {
		if grantsByKey[change.Key] == nil {
			remaining, isIncomplete[change.Set] = append(remaining, change), change.Set.DirectoryID != ""
		}
	}
	mutations, isListed := map[*Change]*api.Mutation{}, map[namespace.Key]bool{}
	for _, change := range changes {
		isListed[change.Key] = true
	}
	for _, change := range changes {
		grant := grantsByKey[change.Key]
		isDeleted, err := s.isDeletedByOffice(ctx, grant.GetEntry())
		if err != nil {
			return nil, err
		}
		switch {
		case grant == nil:
		case isIncomplete[change.Set]:
			remaining = append(remaining, change)
		case grant.GetEntry().GetVersionId() != change.Base.GetVersionId():
			change.Err = ErrChanged
		case isDeleted && !change.RestoresDeleted:
			change.Err = ErrDeleted
		case change.IsUnchanged:
		case change.Inode == nil && namespace.IsDirectory(change.Base.GetInode()):
			_, change.Err = s.call(ctx, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: &api.RemoveDirectoryRequest{
				OperationId: generateID(), Name: &api.LeaseRef{Key: grant.GetKey(), Fence: grant.GetFence()},
				DirectoryId: change.Base.GetInode().GetFileId(), User: administrator,
			}}})
		default:
			mutations[change] = newMutation(change, grant)
			if change.Err = namespace.ValidateMutation(mutations[change]); change.Err == nil {
				if err := s.checkJournals(ctx, change, isListed); err != nil {
					return nil, err
				}
			}
		}
	}
	FailSets(changes)
	var accepted []*api.Mutation
	for _, change := range changes {
		if mutations[change] != nil && change.Err == nil {
			accepted = append(accepted, mutations[change])
		}
	}
	if err := s.commitMutations(ctx, accepted, plan); errors.Is(err, errSaveOutdated) {
		return slices.DeleteFunc(changes, func(change *Change) bool { return change.Err != nil }), s.reopenSessions(ctx)
	} else if err != nil {
		return nil, err
	}
	return remaining, nil
}

// IsWrittenByStore reports whether a Store is the author of version.
func IsWrittenByStore(version *api.Entry) bool { return version.GetUser().GetOffice() == Office }

// isDeletedByOffice reports whether head is an office's deletion of a name that a Store may have written.
func (s *Store) isDeletedByOffice(ctx context.Context, head *api.Entry) (bool, error) {
	if head.GetInode() != nil || head.GetVersionNumber() <= 1 {
		return false, nil
	}
	return s.MayHaveImported(ctx, head)
}

// MayHaveImported reports whether the last version that a Store wrote under the name of head was no deletion.
// It also reports true if retention has removed versions of which one may have been that.
func (s *Store) MayHaveImported(ctx context.Context, head *api.Entry) (bool, error) {
	if IsWrittenByStore(head) {
		return head.GetInode() != nil, nil
	}
	before := head.GetVersionNumber()
	for before > 1 {
		request := &api.HistoryRequest{Key: head.GetKey(), Limit: historyPageEntries, BeforeVersionNumber: before}
		response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_History{History: request}})
		versions := response.GetHistory().GetVersions()
		if index := slices.IndexFunc(versions, IsWrittenByStore); index >= 0 {
			return versions[index].GetInode() != nil, nil
		}
		if len(versions) == 0 {
			return true, err
		}
		oldest := versions[len(versions)-1]
		if before = oldest.GetVersionNumber(); !response.GetHistory().GetMore() && oldest.GetInode().GetOrigin() != nil {
			break // a rename continues the numbers of another name
		}
	}
	return false, nil
}

func newMutation(change *Change, grant *api.Grant) *api.Mutation {
	mutation := &api.Mutation{
		Key: grant.GetKey(), Fence: grant.GetFence(), BaseVersionId: change.Base.GetVersionId(), Inode: change.Inode,
		User: administrator, SaveTime: time.Now().UnixNano(), DirectoryGeneration: grant.GetEntry().GetDirectoryGeneration(),
	}
	inode := change.Inode
	if inode == nil {
		return mutation
	}
	mutation.VersionId, inode.Author, inode.FileId = generateID(), administrator, change.Base.GetInode().GetFileId()
	switch {
	case change.Key == namespace.RootKey:
		inode.FileId = namespace.RootID
	case !namespace.IsDirectory(inode):
		inode.FileId, inode.ContentId = generateID(), generateID()
	case inode.FileId == "":
		inode.FileId = namespace.DeriveDirectoryID(change.Key, mutation.GetDirectoryGeneration())
	}
	return mutation
}
