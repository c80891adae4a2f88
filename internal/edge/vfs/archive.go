package vfs

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// The hub answers a commit before it has archived it. The office keeps the request, whose chunks are already
// in the object store, until the hub confirms the archive, and resends it if a restore has lost it.
//
// Key layout, below replica.PrefixUnarchived, which outlives a takeover:
//
//	<shard>/<order>/<operation ID>    api.CommitRequest, as it would be resent
const (
	// confirmInterval lets one call confirm many commits.
	confirmInterval = 5 * time.Second
	// orderShift leaves room between the orders of two feed positions.
	orderShift = 8
	// witnessedOrder follows the order of every commit; see queueWitnessedEntries.
	witnessedOrder = math.MaxInt64
)

// unarchived is the work of one shard that a restore of the hub could undo.
type unarchived struct {
	hasArchive            bool
	isConfirming          bool
	mustResynchronize     bool
	restoredCursor        uint64 // a catalog with a lower cursor is from before a restore
	backupRestorePosition uint64 // see api.ShardLease
	hasReclaimed          bool
	awaitedOffice         string
	lastOrder             int64
	archivedPosition      uint64          // 0 unless queueWitnessedEntries is due
	neededOperations      map[string]bool // by ID; see markNeededCommits
	isPartnerUnconfirmed  bool            // see mayLackCommits
}

func formatUnarchivedPrefix(shard *shard) string {
	return fmt.Sprintf("%s%d/", replica.PrefixUnarchived, shard.index)
}

// keepUntilArchived stores the part of a committed request that belongs to each shard.
func (fs *FileSystem) keepUntilArchived(request *api.CommitRequest, outcome *api.CommitResponse) {
	var shards []*shard
	for _, mutation := range request.GetMutations() {
		if shard := fs.getShard(mutation.GetKey().GetDirectoryId()); shard.hasArchive && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	for _, shard := range shards {
		// Positions order the records of both machines, but a group without an effect has an old one.
		part := fs.newResendRequest(shard, request, outcome)
		shard.lastOrder = max(shard.lastOrder+1, int64(part.GetOutcome().GetFirstPosition()<<orderShift))
		fs.storeUnarchived(shard, shard.lastOrder, part)
		fs.startConfirmations(shard)
	}
}

func (fs *FileSystem) storeUnarchived(shard *shard, order int64, request *api.CommitRequest) {
	fs.primaryTerm.Apply(replica.NewRecord(fmt.Sprintf("%s%020d/%s", formatUnarchivedPrefix(shard), order, request.GetOperationId()), request))
}

func (fs *FileSystem) loadLastOrder(shard *shard) {
	prefix := formatUnarchivedPrefix(shard)
	replica.ScanPrefix(fs.primaryTerm, prefix, func(record replica.Record) {
		var order int64
		if _, err := fmt.Sscanf(record.Key, prefix+"%d/", &order); err == nil && order != witnessedOrder {
			shard.lastOrder = order
		}
	})
}

// needsConfirmation may block.
func (fs *FileSystem) needsConfirmation(shard *shard) bool {
	return shard.mustResynchronize || fs.mayLackCommits(shard) || fs.listUnarchived(shard, 1) != nil
}

func (fs *FileSystem) newResendRequest(shard *shard, request *api.CommitRequest, outcome *api.CommitResponse) *api.CommitRequest {
	return committer.NewResendRequest(func(directoryID string) bool { return fs.getShard(directoryID) == shard }, request, outcome)
}

// listUnarchived blocks. It reads the store, because a partner that returns adds records there.
func (fs *FileSystem) listUnarchived(shard *shard, limit int) (records []replica.Record) {
	prefix := formatUnarchivedPrefix(shard)
	sched.RunUnlocked(&fs.mutex, func() {
		fs.primaryTerm.Scan(prefix, kv.ComputePrefixEnd(prefix), func(record replica.Record) bool {
			record.Value = slices.Clone(record.Value)
			records = append(records, record)
			return len(records) < limit
		})
	})
	return records
}

// startConfirmations runs a task until the archive has all of the shard's commits.
func (fs *FileSystem) startConfirmations(shard *shard) {
	if shard.isConfirming {
		return
	}
	shard.isConfirming = true
	fs.spawn(func() {
		dueTime := fs.now() + confirmInterval
		for !fs.isClosed && fs.needsConfirmation(shard) {
			for !fs.isClosed && !fs.isConfirmationDue(shard, dueTime) {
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

func (fs *FileSystem) isConfirmationDue(shard *shard, dueTime time.Duration) bool {
	if !fs.isOpen(shard) || !fs.isRenewing(shard) {
		return false
	}
	if shard.mustResynchronize { // the partner gets as much time to return as an office does
		return shard.awaitedOffice == "" || !fs.mayLackCommits(shard)
	}
	return fs.now() >= dueTime
}

// confirmArchive blocks. It forgets the oldest commits if the archive has them, and otherwise resends the missing ones.
func (fs *FileSystem) confirmArchive(shard *shard) (hasMore bool, err error) {
	generation, wasRecovering := shard.generation, shard.isRecovering()
	if shard.mustResynchronize && shard.archivedPosition != 0 {
		fs.queueWitnessedEntries(shard)
	}
	if shard.mustResynchronize { // a late commit would turn an archived directory lease into a lease on a released name
		if err := fs.waitUntil(&operation{isPartOfRecovery: true}, shard, fs.changed, func() bool { return !fs.hasSurrendered(shard) }); err != nil {
			return false, err
		}
	}
	records := fs.listUnarchived(shard, committer.MaxConfirmedPerCall)
	if fs.isClosed {
		return false, filesystem.ErrClosed
	}
	confirm := &api.ConfirmArchiveRequest{Shard: shard.index}
	var requests []*api.CommitRequest
	var deletions []replica.Record
	for _, record := range records {
		request := replica.Decode[api.CommitRequest](record)
		requests, deletions = append(requests, request), append(deletions, replica.NewDeletion(record.Key))
		confirm.OperationIds = append(confirm.OperationIds, request.GetOperationId())
	}
	if records == nil && shard.mustResynchronize {
		// After a crash this machine and its partner must not return to a term or a lease from before the restore.
		if err := fs.waitDurable(fs.primaryTerm.Apply(fs.encodeShardLease(shard))); err != nil {
			return false, err
		}
		if err := fs.repeatUnansweredCreations(shard); err != nil {
			return false, err
		}
		confirm.ResynchronizedGeneration, confirm.Offices, confirm.ClosureCount = generation, fs.officeList.GetOffices(), fs.officeList.GetClosureCount()
	}
	response, err := fs.callOnce(shard, committer.NewConfirmation(confirm), commitTimeout)
	if err != nil {
		return false, err
	}
	if confirmation := response.GetConfirmArchive(); len(confirmation.GetMissingOperationIds()) > 0 {
		return true, fs.resendCommits(shard, generation, records, requests, confirmation)
	}
	shard.isPartnerUnconfirmed = shard.isPartnerUnconfirmed && (wasRecovering || shard.generation != generation)
	if records != nil {
		fs.primaryTerm.Apply(deletions...)
	} else if confirm.GetResynchronizedGeneration() != 0 && shard.generation == generation {
		shard.mustResynchronize, shard.neededOperations = false, nil
		fs.config.Logger.Warn("resynchronized with the restored hub", "shard", shard.index)
		fs.heartbeatDue.Broadcast()
	}
	return len(records) == committer.MaxConfirmedPerCall, nil
}

// resendCommits blocks. It keeps the order of the commits, because each may build on the one before. A backup also lacks
// confirmed commits, so after its restore only those are resent that uncommitted work builds on.
func (fs *FileSystem) resendCommits(
	shard *shard, generation uint64, records []replica.Record, requests []*api.CommitRequest, confirmation *api.ConfirmArchiveResponse,
) error {
	precedesRestore := func(request *api.CommitRequest) bool {
		known := request.GetOutcome()
		return known.GetLastPosition() != 0 && max(known.GetFirstPosition(), known.GetLastPosition()) < confirmation.GetBackupRestorePosition()
	}
	edited := fs.findEditedSets()
	if slices.ContainsFunc(requests, precedesRestore) {
		if fs.markNeededCommits(edited); fs.isClosed {
			return filesystem.ErrClosed
		}
	}
	for index, request := range requests {
		if !slices.Contains(confirmation.GetMissingOperationIds(), request.GetOperationId()) || shard.generation != generation {
			continue
		}
		isNeeded := shard.neededOperations[request.GetOperationId()] || edited.containsCommit(request)
		if isNeeded && precedesRestore(request) && shard.mustResynchronize {
			fs.convertToWitnessed(request, edited)
			isNeeded = len(request.GetMutations()) > 0
		}
		if !isNeeded && precedesRestore(request) {
			fs.primaryTerm.Apply(replica.NewDeletion(records[index].Key))
			continue
		}
		if request.Resent = shard.mustResynchronize; !request.Resent {
			// A returning machine has brought it. Its edit sessions have gone on without it, and supersede nothing of it.
			for _, mutation := range request.GetMutations() {
				mutation.EditSessionId = cmp.Or(mutation.GetVersionId(), mutation.GetEditSessionId())
			}
		}
		response, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, commitTimeout)
		if control.GetCode(err) == api.HubError_UPLOAD_AGAIN && isNeeded {
			if isUploaded, uploadErr := fs.uploadLostContents(request, edited); uploadErr != nil {
				return uploadErr
			} else if isUploaded {
				fs.primaryTerm.Apply(replica.NewRecord(records[index].Key, request))
				return nil // the next round sends it
			}
		}
		switch {
		case control.GetCode(err) == api.HubError_UPLOAD_AGAIN:
			fs.config.Logger.Error("a commit that the archive lacks has lost its chunks", "name", request.GetMutations()[0].GetKey().GetName(), "error", err)
			fs.primaryTerm.Apply(replica.NewDeletion(records[index].Key))
		case err != nil:
			return err
		default: // another restore must repeat this outcome, not the first
			fs.adoptResentPermissions(response.GetCommit())
			fs.branchAfterResend(request, response.GetCommit())
			fs.primaryTerm.Apply(replica.NewRecord(records[index].Key, fs.newResendRequest(shard, request, response.GetCommit())))
		}
	}
	return nil
}

// branchAfterResend keeps the office's state of the edited sets whose commit a restored hub has turned into a copy.
// The later saves build on that commit, and the catalog still has it.
func (fs *FileSystem) branchAfterResend(request *api.CommitRequest, outcome *api.CommitResponse) {
	for _, set := range request.GetFileSets() {
		id := namespace.SetID{DirectoryID: set.GetDirectoryId(), Stem: set.GetStem()}
		if request.GetResent() && !set.GetKept() && fileset.IsKept(set, request.GetMutations(), outcome) {
			fs.keepBranch(id)
		}
	}
	fs.branchAfterWitness(request, outcome)
}
