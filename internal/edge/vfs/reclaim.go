package vfs

// A restored shard recovers until every office has reclaimed its leases and resent its commits. Meanwhile
// the office works as if it were cut off from the shard, except that a term which has not lapsed is renewed.

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

const maxReclaimsPerCall = 1024

var errOpenOvertaken = errors.New("a later OpenSession call has started")

func (s *shard) isRecovering() bool { return s.mustResynchronize || s.awaitedOffice != "" }

// isRenewing is isConnected for a shard that may be recovering.
func (fs *FileSystem) isRenewing(shard *shard) bool {
	return fs.isConnected(shard) || shard.isRecovering() && fs.now()-shard.renewalSendTime < disconnectTimeout
}

// reconcileRestoredLeases may block. It keeps the name leases of this office that the shard has or takes back.
// The office may have released any other, or a name of any directory lease, and the name may since have had a higher fence.
func (fs *FileSystem) reconcileRestoredLeases(shard *shard, opened *api.OpenSessionResponse) error {
	fs.resetCount++ // a delayed response of the lost hub would confirm a release or a commit that this one lacks
	shard.archivedPosition, shard.hasReclaimed = opened.GetArchivedPosition(), opened.GetMayReclaim()
	fs.recordSessionPathLimits()
	fs.recordEditedSets(opened.GetBackupRestorePosition())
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
		isHeld := fs.leases.IsHeld(ref) && (isInUse || !fs.mayHaveExpired(shard))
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
		return !isListed[held.Ref] && fs.getShard(held.Key.DirectoryID) == shard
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

// repeatUnansweredCreations may block. It commits the frozen groups that create a name, since the lost hub may have
// accepted them. The lease makes other offices wait for any other change, but a lookup would miss a new name.
// Each group's own task gets the recorded outcome later.
func (fs *FileSystem) repeatUnansweredCreations(shard *shard) error {
	if !shard.hasReclaimed || shard.awaitedOffice == "" || shard.isTermWithheld {
		return nil
	}
	var groups []*oplog.Group
	for record := range fs.log.Records {
		mutation, group := record.Mutation, record.Group()
		isCreation := mutation.GetBaseVersionId() == "" && mutation.GetMode() == api.Mutation_NORMAL && !mutation.GetCompanion()
		if isCreation && group.OperationID != "" && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	slices.SortFunc(groups, func(a, b *oplog.Group) int { return strings.Compare(a.OperationID, b.OperationID) })
	for _, group := range groups {
		if err := fs.repeatGroup(shard, group); isRetryable(err) && !errors.Is(err, content.ErrCorrupt) {
			return err
		}
	}
	return nil
}

// repeatGroup may block. It skips a group that lacks a lease, and one of two shards, which is archived before it takes effect.
func (fs *FileSystem) repeatGroup(shard *shard, group *oplog.Group) error {
	if len(group.Records) == 0 || len(fs.log.ListPredecessors(group)) > 0 { // it has committed meanwhile, or has not been sent
		return nil
	}
	group = fs.selectRecordsToSend(group)
	request := &api.CommitRequest{OperationId: group.OperationID, Resent: true, Outcome: &api.KnownOutcome{}}
	for _, record := range group.Records {
		mutation := proto.CloneOf(record.Mutation)
		mutation.Fence = cmp.Or(mutation.GetFence(), fs.leases.GetFence(record.Key()))
		if fs.getShard(record.Key().DirectoryID) != shard || mutation.GetFence() == 0 && !mutation.GetCompanion() {
			return nil
		}
		request.Mutations = append(request.Mutations, mutation)
	}
	fs.setCommitFlags(group.Records, request.GetMutations())
	fs.branchBeforeCommit(group, request.GetMutations())
	request.FileSets = fs.describeFileSets(group)
	if err := fs.runUnlocked(func() error {
		return committer.UploadDrafts(fs.config.newCommitterConfig(), group.Records, request.GetMutations(), &content.Transfer{})
	}); err != nil {
		return err
	}
	if err := fs.waitDurable(fs.primaryTerm.Apply()); err != nil { // the group's operation ID
		return err
	}
	_, err := fs.callOnce(shard, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, commitTimeout)
	return err
}

// mayLackCommits reports whether this machine has taken over without being in sync, and since then neither the
// archive nor the partner has accounted for the partner's last commits.
func (fs *FileSystem) mayLackCommits(shard *shard) bool {
	shard.isPartnerUnconfirmed = shard.isPartnerUnconfirmed && fs.primaryTerm.State().Mode != replica.ModePaired
	return shard.isPartnerUnconfirmed && shard.hasArchive
}
