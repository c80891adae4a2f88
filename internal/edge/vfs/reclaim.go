package vfs

// A restored shard recovers until every office has reclaimed its leases. Meanwhile
// the office works as if it were cut off from the shard, except that a term which has not lapsed is renewed.

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/replica"
)

const maxReclaimsPerCall = 1024

var errOpenOvertaken = errors.New("a later OpenSession call has started")

// recovery is what the office knows of a shard's restores.
type recovery struct {
	mustResynchronize bool
	isResynchronizing bool
	awaitedOffice     string
	restoredCursor    uint64 // a catalog with a lower cursor is from before a restore
	epochStart        uint64 // see api.OpenSessionResponse
}

func (s *shard) isRecovering() bool { return s.mustResynchronize || s.awaitedOffice != "" }

// isRenewing is isConnected for a shard that may be recovering.
func (fs *FileSystem) isRenewing(shard *shard) bool {
	return fs.isConnected(shard) || shard.isRecovering() && fs.now()-shard.renewalSendTime < disconnectTimeout
}

// reconcileRestoredLeases may block. It keeps the name leases of this office that the shard has or takes back.
// The office may have released any other, or a name of any directory lease, and the name may since have had a higher fence.
func (fs *FileSystem) reconcileRestoredLeases(shard *shard, opened *api.OpenSessionResponse) error {
	fs.resetCount++ // a delayed response of the lost hub would confirm a release or a commit that this one lacks
	grants := opened.GetLeases()
	if opened.GetMayReclaim() {
		reclaimed, err := fs.reclaimLeases(shard, opened)
		if err != nil {
			return err
		}
		grants = slices.Concat(grants, reclaimed)
	}
	var held []*api.Grant
	var unconfirmed []leaseclient.Ref
	for _, grant := range grants {
		ref := leaseclient.DecodeRef(grant)
		// The archive lacks an expiry during an outage of the object store, so only a lease that is in use outlasts its term.
		isInUse := !fs.isNameIdle(ref.Key) || ref.Key.Name == "" && len(fs.listLocalNames(ref.Key.DirectoryID)) > 0
		isHeld := fs.leases.IsHeld(ref) && ref.Fence >= opened.GetEpochStart() && (isInUse || !fs.mayHaveExpired(shard))
		if isHeld {
			held = append(held, grant)
		}
		if !isHeld || ref.Key.Name == "" {
			unconfirmed = append(unconfirmed, ref)
		}
	}
	fs.reconcileLeases(shard, held)
	fs.surrenderLeases(unconfirmed...)
	return nil
}

// adoptReplacedFence moves an edit session to the fence that a restored shard has given its lease. Its earlier
// records keep the former fence, so the hub rejects them, and applies them only if nobody contests them.
func (fs *FileSystem) adoptReplacedFence(grant *api.Grant) {
	former := leaseclient.Ref{Key: namespace.DecodeKey(grant.GetKey()), Fence: grant.GetFormerFence()}
	if edited := fs.getSession(former.Key); edited != nil && former.Fence != 0 && edited.Fence == former.Fence && fs.leases.IsHeld(former) {
		edited.Fence = grant.GetFence()
		fs.storeSession(edited)
	}
}

// reclaimLeases may block. It offers the shard the name leases that opened does not list, and returns those that it takes.
func (fs *FileSystem) reclaimLeases(shard *shard, opened *api.OpenSessionResponse) (reclaimed []*api.Grant, err error) {
	// The directory leases end first, so that they cover no further name during the calls.
	var directoryLeases []leaseclient.Ref
	for _, held := range fs.leases.ListDirectoryLeases() {
		if fs.getShard(held.Key.DirectoryID) == shard {
			directoryLeases = append(directoryLeases, held.Ref)
		}
	}
	fs.surrenderLeases(directoryLeases...)
	isListed := map[leaseclient.Ref]bool{}
	for _, grant := range opened.GetLeases() {
		isListed[leaseclient.DecodeRef(grant)] = true
	}
	var missing []*api.ReclaimedLease
	for _, held := range fs.leases.Select(func(held *leaseclient.Lease) bool {
		return !isListed[held.Ref] && held.Fence >= opened.GetEpochStart() && fs.getShard(held.Key.DirectoryID) == shard
	}) {
		missing = append(missing, &api.ReclaimedLease{Key: held.Key.Encode(), Fence: held.Fence, HeadVersionId: fs.findCommittedHeadID(held.Key)})
	}
	serial := shard.openSerial
	for batch := range slices.Chunk(missing, maxReclaimsPerCall) {
		shard.openTime = fs.now()
		request := &api.ReclaimRequest{Shard: shard.index, Generation: opened.GetGeneration(), Leases: batch}
		response, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_Reclaim{Reclaim: request}}, callTimeout)
		if err != nil {
			return nil, err
		}
		if serial != shard.openSerial {
			return nil, errOpenOvertaken
		}
		reclaimed = append(reclaimed, response.GetReclaim().GetLeases()...)
	}
	return reclaimed, nil
}

// findCommittedHeadID returns the version that the next commit of key must build on, or nil if the catalog lacks key.
func (fs *FileSystem) findCommittedHeadID(key namespace.Key) *string {
	entry := fs.catalog.Get(key)
	if entry == nil {
		return nil
	}
	if fs.isUncommittedVersion(key, entry.GetVersionId()) {
		return new(fs.log.GetQueue(key)[0].Mutation.GetBaseVersionId())
	}
	return new(entry.GetVersionId())
}

func (fs *FileSystem) hasSurrendered(shard *shard) bool {
	return fs.leases.HasSurrendered(func(directoryID string) bool { return fs.getShard(directoryID) == shard })
}

// startResynchronization runs a task until a restored shard knows that the office has reconciled its leases.
func (fs *FileSystem) startResynchronization(shard *shard) {
	if shard.isResynchronizing || !shard.mustResynchronize {
		return
	}
	shard.isResynchronizing = true
	fs.spawn(func() {
		for !fs.isClosed && shard.mustResynchronize {
			if !fs.isOpen(shard) || !fs.isRenewing(shard) || fs.reportResynchronization(shard) != nil {
				fs.sleep(reconnectInterval)
			}
		}
		shard.isResynchronizing = false
	})
}

// reportResynchronization blocks.
func (fs *FileSystem) reportResynchronization(shard *shard) error {
	generation := shard.generation
	// A late commit would turn an archived directory lease into a lease on a released name.
	if err := fs.waitUntil(&operation{isPartOfRecovery: true}, shard, fs.changed, func() bool { return !fs.hasSurrendered(shard) }); err != nil {
		return err
	}
	// After a crash this machine and its partner must not return to a term or a lease from before the restore.
	if err := fs.waitDurable(fs.primaryTerm.Apply(fs.encodeShardLease(shard))); err != nil {
		return err
	}
	_, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: &api.ConfirmArchiveRequest{
		Shard: shard.index, ResynchronizedGeneration: generation, Offices: fs.officeList.GetOffices(), ClosureCount: fs.officeList.GetClosureCount(),
	}}}, commitTimeout)
	if err == nil && shard.generation == generation {
		shard.mustResynchronize = false
		fs.config.Logger.Warn("resynchronized with the restored hub", "shard", shard.index)
		fs.heartbeatDue.Broadcast()
	}
	return err
}

// deleteUnarchivedCommits removes the copies of answered commits that format 5 kept.
func (fs *FileSystem) deleteUnarchivedCommits() {
	var deletions []replica.Record
	replica.ScanPrefix(fs.primaryTerm, replica.PrefixUser+"unarchived/", func(record replica.Record) { deletions = append(deletions, replica.NewDeletion(record.Key)) })
	if deletions != nil {
		fs.primaryTerm.Apply(deletions...)
	}
}
