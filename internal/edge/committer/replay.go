package committer

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// Replayer commits whole groups from the log of a lease session that its office has left.
type Replayer struct {
	config   Config
	patterns *namepattern.Patterns
	branches map[namespace.SetID]*fileset.Branch
	// heads has the versions that the hub should have now under the names in the log. A record's own OtherMembers may
	// be earlier or later, because groups are not replayed in the order of all their records.
	heads map[namespace.SetID]map[string]string
}

// sessionCaller makes its calls on behalf of a lease session.
type sessionCaller struct {
	hub       control.Caller
	sessionID string
}

func (c sessionCaller) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	if request.GetCommit() != nil || request.GetRemoveDirectory() != nil {
		request.LeaseSessionId = c.sessionID
	}
	return c.hub.Call(request, timeout)
}

// NewReplayer returns the Replayer of the lease session whose last state is records. pending has those to replay, in the order for each name.
func NewReplayer(config Config, patterns *namepattern.Patterns, records []replica.Record, pending []*oplog.Record, sessionID string) *Replayer {
	config.Hub = sessionCaller{config.Hub, sessionID}
	r := &Replayer{config: config, patterns: patterns, branches: fileset.DecodeBranches(records), heads: map[namespace.SetID]map[string]string{}}
	for _, record := range slices.Backward(pending) {
		r.setHead(record, record.Mutation.GetBaseVersionId())
	}
	return r
}

func (r *Replayer) setHead(record *oplog.Record, versionID string) {
	if namespace.IsDirectory(record.Mutation.GetInode()) || record.RemovedDirectoryID != "" {
		return
	}
	id, _ := record.SetID()
	if r.heads[id] == nil {
		r.heads[id] = map[string]string{}
	}
	r.heads[id][record.Key().Name] = versionID
}

// listHeads returns the heads of a set after records, its members. The hub compares those whose records it already has.
func (r *Replayer) listHeads(id namespace.SetID, records []*oplog.Record) (members []*api.FileSetMember) {
	heads := maps.Clone(r.heads[id])
	for _, record := range records {
		heads[record.Key().Name] = record.Mutation.GetVersionId()
	}
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		members = append(members, &api.FileSetMember{Name: name, VersionId: heads[name]})
	}
	return members
}

// Replay blocks, and changes records, which are whole commit groups in sequence order. Unless it reports that they
// are applied or fails, they have had no effect. The caller has marked them as salvaged, so Salvage skips what it applies.
func (r *Replayer) Replay(records []*oplog.Record) (isApplied bool, err error) {
	if records[0].RemovedDirectoryID != "" {
		return r.replayRemoval(records[0])
	}
	request, parts := &api.CommitRequest{Salvaged: true}, []string{"replay"}
	membersBySet := map[namespace.SetID][]*oplog.Record{}
	var setIDs []namespace.SetID
	for _, record := range records {
		mutation := record.Mutation
		mutation.HasExactPermissions, mutation.ComparesWithHead, mutation.Revision = true, true, api.MutationRevision
		request.Mutations = append(request.Mutations, mutation)
		parts = append(parts, mutation.GetEditSessionId(), mutation.GetVersionId(), strconv.FormatUint(mutation.GetSequence(), 10))
		if id, isMember := record.SetID(); isMember {
			if membersBySet[id] = append(membersBySet[id], record); len(membersBySet[id]) == 1 {
				setIDs = append(setIDs, id)
			}
		}
	}
	request.OperationId = identifier.Derive(parts...)
	for _, id := range setIDs {
		for _, set := range newSalvageRequest(membersBySet[id], r.branches, map[namespace.SetID]string{}, r.patterns).GetFileSets() {
			// A journal needs no copy here, because the hub checks the leases of its database.
			set.Kept = r.branches[id] != nil && r.branches[id].Encode(nil).GetKept()
			set.Members = fileset.MergeMembers(r.listHeads(id, membersBySet[id]), set.GetMembers())
			request.FileSets = append(request.FileSets, set)
		}
	}
	for _, mutation := range request.GetMutations() {
		if mutation.GetCompanion() && r.patterns.IsOwnerFile(mutation.GetKey().GetName()) {
			mutation.IsSave = false // it takes effect or is salvaged, and needs no applied copy
		}
		mutation.Companion = false // the hub applies no companion without its fence
	}
	MarkContentsToKeep(records, request.GetMutations())
	MarkDeletionsToReport(request.GetMutations(), r.patterns)
	switch err := sendSalvage(r.config, records, request); {
	case err == nil:
		for _, record := range records {
			r.setHead(record, record.Mutation.GetVersionId())
		}
		return true, nil
	case IsPersistent(err) || control.GetCode(err) == api.HubError_BUSY:
		return false, nil
	default:
		return false, fmt.Errorf("replay %q: %w", records[0].Key().Name, err)
	}
}

// replayRemoval is Replay for an rmdir. The hub archives it before it answers.
func (r *Replayer) replayRemoval(removal *oplog.Record) (isApplied bool, err error) {
	operationID := identifier.Derive("replay", removal.RemovedDirectoryID, removal.Mutation.GetBaseVersionId())
	_, err = control.Call(r.config.Hub, NewRemovalRequest(removal, operationID, true), CommitTimeout)
	if err != nil && control.GetCode(err) == api.HubError_UNAVAILABLE {
		return false, fmt.Errorf("replay the removal of %q: %w", removal.Key().Name, err)
	}
	return err == nil, nil
}

// NewRemovalRequest returns the request for a logged rmdir.
func NewRemovalRequest(removal *oplog.Record, operationID string, isSalvaged bool) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: &api.RemoveDirectoryRequest{
		OperationId: operationID, DirectoryId: removal.RemovedDirectoryID, User: removal.Mutation.GetUser(), Salvaged: isSalvaged,
		BaseVersionId: removal.Mutation.GetBaseVersionId(),
		SaveTime:      removal.Mutation.GetSaveTime(),
		Name:          &api.LeaseRef{Key: removal.Mutation.GetKey(), Fence: removal.Mutation.GetFence()},
	}}}
}

// MarkSalvaged gives a record of the log an edit session of its own; see api.Mutation.SalvagedSessionId.
func MarkSalvaged(record *oplog.Record) {
	record.Mutation.SalvagedSessionId = record.Mutation.GetEditSessionId()
	record.Mutation.EditSessionId = identifier.Derive("salvage", record.Mutation.GetEditSessionId())
}

// MarkSalvagedFlush is MarkSalvaged for a flush record.
func MarkSalvagedFlush(record *oplog.Record) {
	// Any record of its session from this sequence number on is this save or supersedes it.
	// A record of an older release has no sequence number.
	if record.Mutation.GetSequence() != 0 {
		record.Mutation.SalvagedSessionId = record.Mutation.GetEditSessionId()
	}
	record.Mutation.EditSessionId, record.Mutation.Sequence = record.Mutation.GetVersionId(), max(record.Mutation.GetSequence(), 1)
}
