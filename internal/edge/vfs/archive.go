package vfs

import (
	"cmp"
	"fmt"
	"google.golang.org/protobuf/proto"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/control"
	"leasefs/internal/edge/replica"
	"leasefs/internal/kv"
	"leasefs/internal/namespace"
)

// The hub answers a commit before it has archived it. The office keeps the request, whose chunks are already
// in the object store, until the hub confirms the archive, and resends it if a restore has lost it.
//
// Key layout, below replica.PrefixUser, which outlives a takeover:
//
//	unarchived/<shard>/<order>/<operation ID>    api.CommitRequest, as it would be resent
const (
	unarchivedPrefix = replica.PrefixUser + "unarchived/"
	// confirmInterval lets one call confirm many commits.
	confirmInterval     = 5 * time.Second
	maxConfirmedPerCall = 4096
)

// unarchived is the work of one shard that a restore of the hub could undo.
type unarchived struct {
	hasArchive        bool
	isConfirming      bool
	mustResynchronize bool
	lastOrder         int64
}

func formatUnarchivedPrefix(shard *shard) string {
	return fmt.Sprintf("%s%d/", unarchivedPrefix, shard.index)
}

// keepUntilArchived stores the part of a committed request that belongs to each shard.
func (fs *FileSystem) keepUntilArchived(request *api.CommitRequest, outcome *api.CommitResponse) {
	parts := map[*shard]*api.CommitRequest{}
	var shards []*shard
	for _, mutation := range request.GetMutations() {
		shard := fs.getShard(mutation.GetKey().GetDirectoryId())
		if !shard.hasArchive {
			continue
		}
		if parts[shard] == nil {
			parts[shard] = &api.CommitRequest{OperationId: request.GetOperationId(), Salvaged: outcome.GetRejected()}
			shards = append(shards, shard)
		}
		if outcome.GetRejected() || mutation.GetCompanion() {
			mutation = proto.CloneOf(mutation)
			mutation.Fence = findAppliedFence(request, outcome, mutation.GetKey())
		}
		parts[shard].Mutations = append(parts[shard].Mutations, mutation)
	}
	for _, shard := range shards {
		shard.lastOrder = max(shard.lastOrder+1, fs.readWallTime())
		fs.tenure.Apply(replica.NewRecord(fmt.Sprintf("%s%020d/%s", formatUnarchivedPrefix(shard), shard.lastOrder, request.GetOperationId()), parts[shard]))
		fs.startConfirmations(shard)
	}
}

// findAppliedFence returns the fence of the head at key if that is a version of request, and otherwise zero.
func findAppliedFence(request *api.CommitRequest, outcome *api.CommitResponse, key *api.Key) uint64 {
	for _, entry := range outcome.GetEntries() {
		if proto.Equal(entry.GetKey(), key) && slices.ContainsFunc(request.GetMutations(), func(mutation *api.Mutation) bool {
			return proto.Equal(mutation.GetKey(), key) && mutation.GetVersionId() == entry.GetVersionId()
		}) {
			return entry.GetFence()
		}
	}
	return 0
}

func (fs *FileSystem) listUnarchived(shard *shard, limit int) (records []replica.Record) {
	prefix := formatUnarchivedPrefix(shard)
	fs.tenure.Scan(prefix, kv.ComputePrefixEnd(prefix), func(record replica.Record) bool {
		record.Value = slices.Clone(record.Value)
		records = append(records, record)
		return len(records) < limit
	})
	return records
}

// reconcileRestoredLeases keeps only the name leases that both this office and the archive have. It may have
// released any other, or a name of any directory lease, and the name may since have had a higher fence.
func (fs *FileSystem) reconcileRestoredLeases(shard *shard, grants []*api.Grant) {
	fs.resetCount++ // a delayed response of the lost hub would confirm a release or a commit that this one lacks
	var held []*api.Grant
	var doubtful []leaseRef
	for _, grant := range grants {
		ref := leaseRef{namespace.DecodeKey(grant.GetKey()), grant.GetFence()}
		isHeld := fs.getFence(ref.key) == ref.fence
		if isHeld {
			held = append(held, grant)
		}
		if !isHeld || ref.key.Name == "" {
			doubtful = append(doubtful, ref)
		}
	}
	fs.reconcileLeases(shard, held)
	fs.surrenderLeases(doubtful...)
}

func (fs *FileSystem) hasSurrendered(shard *shard) bool {
	for ref := range fs.surrendered {
		if fs.getShard(ref.key.DirectoryID) == shard {
			return true
		}
	}
	return false
}

// startConfirmations runs a task until the archive has all of the shard's commits.
func (fs *FileSystem) startConfirmations(shard *shard) {
	if shard.isConfirming || !shard.mustResynchronize && fs.listUnarchived(shard, 1) == nil {
		return
	}
	shard.isConfirming = true
	fs.spawn(func() {
		dueTime := fs.now() + confirmInterval
		for !fs.isClosed && (shard.mustResynchronize || fs.listUnarchived(shard, 1) != nil) {
			for !fs.isClosed && (!fs.isOpen(shard) || !fs.isConnected(shard) || !shard.mustResynchronize && fs.now() < dueTime) {
				fs.sleep(reconnectInterval)
			}
			if fs.isClosed {
				return
			}
			hasMore, err := fs.confirmArchive(shard)
			if err != nil {
				fs.config.Logger.Debug("archive not confirmed", "shard", shard.index, "error", err)
				fs.sleep(reconnectInterval)
			}
			if !hasMore {
				dueTime = fs.now() + confirmInterval
			}
		}
		shard.isConfirming = false
	})
}

// confirmArchive blocks. It forgets the oldest commits if the archive has them, and otherwise resends the missing ones.
func (fs *FileSystem) confirmArchive(shard *shard) (hasMore bool, err error) {
	generation, records := shard.generation, fs.listUnarchived(shard, maxConfirmedPerCall)
	confirm := &api.ConfirmArchiveRequest{Shard: shard.index}
	var requests []*api.CommitRequest
	var deletions []replica.Record
	for _, record := range records {
		request := replica.Decode[api.CommitRequest](record)
		requests, deletions = append(requests, request), append(deletions, replica.NewDeletion(record.Key))
		confirm.OperationIds = append(confirm.OperationIds, request.GetOperationId())
	}
	if records == nil {
		if !shard.mustResynchronize {
			return false, nil
		}
		if err := fs.waitUntil(&operation{}, shard, fs.changed, func() bool { return !fs.hasSurrendered(shard) }); err != nil {
			return false, err
		}
		// After a crash this machine and its partner must not return to a term or a lease from before the restore.
		if err := fs.waitDurable(fs.tenure.Apply(fs.encodeShardLease(shard))); err != nil {
			return false, err
		}
		confirm.ResynchronizedGeneration = generation
	}
	response, err := fs.callOnce(shard, newConfirmation(confirm), commitTimeout)
	if err != nil {
		return false, err
	}
	if missing := response.GetConfirmArchive().GetMissingOperationIds(); len(missing) > 0 {
		return true, fs.resendCommits(shard, generation, records, requests, missing)
	}
	if records != nil {
		fs.tenure.Apply(deletions...)
	} else if shard.generation == generation {
		shard.mustResynchronize = false
		fs.config.Logger.Warn("resynchronized with the restored hub", "shard", shard.index)
		fs.workDue.Broadcast()
	}
	return len(records) == maxConfirmedPerCall, nil
}

// resendCommits blocks. It keeps the order of the commits, because each may build on the one before.
func (fs *FileSystem) resendCommits(shard *shard, generation uint64, records []replica.Record, requests []*api.CommitRequest, missing []string) error {
	for index, request := range requests {
		if !slices.Contains(missing, request.GetOperationId()) || shard.generation != generation {
			continue
		}
		if request.Resent = shard.mustResynchronize; !request.Resent {
			// A returning machine has brought it. Its edit sessions have gone on without it, and supersede nothing of it.
			for _, mutation := range request.GetMutations() {
				mutation.EditSessionId = cmp.Or(mutation.GetVersionId(), mutation.GetEditSessionId())
			}
		}
		_, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, commitTimeout)
		if control.GetCode(err) == api.HubError_UPLOAD_AGAIN {
			fs.config.Logger.Error("a commit that the archive lacks has lost its chunks", "name", request.GetMutations()[0].GetKey().GetName(), "error", err)
			fs.tenure.Apply(replica.NewDeletion(records[index].Key))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// awaitArchived blocks until the archive has committed groups of one mutation each, for a caller that cannot resend them later.
func awaitArchived(hub control.Caller, committed []*api.CommitRequest) error {
	if len(committed) == 0 {
		return nil
	}
	response, err := control.Call(hub, &api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}}, callTimeout)
	if err != nil {
		return err
	}
	shardCount := response.GetDescribe().GetShardCount()
	idsByShard := make([][]string, shardCount)
	for _, request := range committed {
		index := namespace.SelectShard(request.GetMutations()[0].GetKey().GetDirectoryId(), shardCount)
		idsByShard[index] = append(idsByShard[index], request.GetOperationId())
	}
	for index := range shardCount {
		for operationIDs := range slices.Chunk(idsByShard[index], maxConfirmedPerCall) {
			response, err := control.Call(hub, newConfirmation(&api.ConfirmArchiveRequest{Shard: index, OperationIds: operationIDs}), commitTimeout)
			if err != nil {
				return err
			}
			if missing := response.GetConfirmArchive().GetMissingOperationIds(); len(missing) > 0 {
				return fmt.Errorf("a restore of shard %d has lost %d operations", index, len(missing))
			}
		}
	}
	return nil
}

func newConfirmation(request *api.ConfirmArchiveRequest) *api.HubRequest {
	return &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: request}}
}
