package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/directory"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/workingcopy/records"
)

const (
	// A record made without a lease waits this long for one at a time; see acquireForCommit.
	provisionalWait = 10 * time.Second
	companionWait   = time.Second
)

// blockedError ends the attempt to commit a group whose new name is leased to an unreachable office; see committer.Dispatcher.Block.
type blockedError struct{ committer.Blocker }

func (e *blockedError) Error() string {
	return fmt.Sprintf("the unreachable office %q holds a name in directory %s", e.Office, e.DirectoryID)
}

// Preparer gives the mutations of a group their fences and flags.
type Preparer struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	fileSets    *fileset.Table
	dispatcher  *committer.Dispatcher
	monitor     *monitor.Monitor
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	leases      *leases.Manager
	sets        *filesets.Index
	branches    *filesets.Branches
	entryWriter *entrywriter.Writer
	listings    *listing.Lister
	notifier    *notifier.Notifier
	policy      *apppolicy.Policy
	lifecycle   *lifecycle.Driver
	appender    *appender.Appender
	checkpoints *records.Checkpoints
	acquirer    *acquire.Acquirer
	saver       *saving.Saver
	rewriter    *directory.Rewriter
}

// NewPreparer returns a Preparer with its collaborators.
func NewPreparer(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	fileSets *fileset.Table, dispatcher *committer.Dispatcher, monitor *monitor.Monitor, hub *hubsession.Sessions, tree *tree.Tree,
	edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, branches *filesets.Branches,
	entryWriter *entrywriter.Writer, listings *listing.Lister, notifier *notifier.Notifier, policy *apppolicy.Policy,
	lifecycle *lifecycle.Driver, appender *appender.Appender, checkpoints *records.Checkpoints, acquirer *acquire.Acquirer,
	saver *saving.Saver, rewriter *directory.Rewriter,
) *Preparer {
	return &Preparer{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, fileSets: fileSets,
		dispatcher: dispatcher, monitor: monitor, hub: hub, tree: tree, edits: edits, hubCalls: hubCalls, leases: leases, sets: sets,
		branches: branches, entryWriter: entryWriter, listings: listings, notifier: notifier, policy: policy, lifecycle: lifecycle,
		appender: appender, checkpoints: checkpoints, acquirer: acquirer, saver: saver, rewriter: rewriter,
	}
}

// isNameShared reports whether other offices write the name of record too, so that one may soon wait for its commit.
func (p *Preparer) isNameShared(record *oplog.Record) bool {
	held := p.leaseTable.Get(record.Key())
	return held != nil && held.IsShared || record.Mutation.GetSharedSet() != nil
}

// setCommitFlags completes the mutations of a group, which have their fences.
func (p *Preparer) setCommitFlags(records []*oplog.Record, mutations []*api.Mutation) {
	for _, mutation := range mutations {
		mutation.ComparesWithHead, mutation.Revision = true, api.MutationRevision
	}
	p.promoteFalseBackups(mutations)
	p.demoteUnleasedTemporaries(records, mutations)
	p.policy.DemoteContestedNames(records, mutations)
	p.markUnfinishedSaves(mutations)
	p.followSplitFileIDs(mutations)
	appender.PairMoves(mutations)
	committer.MarkContentsToKeep(records, mutations)
	committer.MarkDeletionsToReport(mutations, p.config.Patterns)
}

// prepareNewDirectory may block. It gives a directory its final ID, and its directory lease before anybody can learn of it.
func (p *Preparer) prepareNewDirectory(creation *oplog.Record) error {
	if err := p.renewDirectoryID(creation); err != nil {
		return err
	}
	if err := p.acquireForCommit(namespace.Key{DirectoryID: creation.Mutation.GetInode().GetFileId()}, creation, provisionalWait); err != nil {
		return err
	}
	p.rewriter.FreezeAncestors(creation)
	return nil
}

// obtainFence may block. It gives the mutation of a record that was made without a lease the present
// fence, or none if another office keeps the name.
func (p *Preparer) obtainFence(record *oplog.Record, mutation *api.Mutation) error {
	key := record.Key()
	if isLost, err := p.hasLostSharedSet(mutation.GetSharedSet()); isLost || err != nil {
		mutation.Fence = 0
		return err
	}
	if mutation.GetFence() != 0 || mutation.GetMode() != api.Mutation_NORMAL {
		return nil
	}
	if fence := p.leaseTable.GetWaitingFence(key); fence != 0 && p.leaseTable.Get(key) == nil {
		mutation.Fence = fence // as in the first attempt
		return nil
	}
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal && p.leases.CoverName(key) == nil {
		// The lease on a journal comes only with that on its database; see leases.Manager.ReleaseJournals.
		isOnBranch := func() bool { return p.tree.IsOnBranch(key) }
		if err := p.recallNames([]namespace.Key{database}, record.Group(), isOnBranch); err != nil || isOnBranch() || p.leases.CoverName(database) == nil {
			return err
		}
	}
	if p.leases.CoverName(key) == nil {
		maxWait := provisionalWait
		if mutation.GetCompanion() {
			maxWait = companionWait
		}
		if err := p.acquireForCommit(key, record, maxWait); err != nil {
			return err
		}
	}
	mutation.Fence = p.leaseTable.GetFence(key)
	return nil
}

// loadSetMembers may block. A set that has outlasted a lease recalls its other members, which the catalog lacks after a takeover.
func (p *Preparer) loadSetMembers(group *oplog.Group) error {
	for _, id := range slices.Clone(group.Sets) {
		if !p.catalog.IsListed(id.DirectoryID) && (p.fileSets.GetBranch(id) != nil || p.branches.IsEditedAcrossLoss(id)) {
			if err := p.listings.LoadDirectory(&call.Operation{}, id.DirectoryID); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasLostSharedSet may block. set is the lease under which a member of a shared set was changed, or nil. The fence of the
// member does not show its loss if that is a new name, which the next holder could not take.
func (p *Preparer) hasLostSharedSet(set *api.SharedSet) (isLost bool, err error) {
	if set.GetFence() == 0 {
		return false, nil
	}
	leaseKey := namespace.DecodeKey(set.GetKey())
	shard := p.hub.GetShard(leaseKey.DirectoryID)
	err = p.hubCalls.WaitUntil(&call.Operation{}, shard, p.monitor.Changed(), func() bool {
		return shard.IsOpen() && shard.IsTermValid() && shard.Cursor() >= shard.RequiredCursor()
	})
	return !p.leaseTable.CanCommitWith(leaseclient.Ref{Key: leaseKey, Fence: set.GetFence()}), err
}

// acquireForCommit blocks. A refusal is no error if the name collides: the hub then keeps the save as a conflict copy.
// Neither is any wait beyond maxWait if somebody waits for a document of the group, since each may be waiting for the other.
func (p *Preparer) acquireForCommit(key namespace.Key, record *oplog.Record, maxWait time.Duration) error {
	err := p.acquirer.AcquireLease(&call.Operation{Caller: filesystem.Caller{MaxWait: maxWait}, Start: p.monitor.Now()}, key, record.Mutation.GetUser())
	group := record.Group()
	isAwaited := func() bool {
		return group.Transfer.IsAwaited.Load() && slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return !other.Mutation.GetCompanion() })
	}
	if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && !isAwaited() && p.shouldDeferCommit(record, busy.Refusal) {
		if busy.Refusal.GetUnreachable() {
			return &blockedError{committer.Blocker{Office: busy.Refusal.GetUser().GetOffice(), DirectoryID: key.DirectoryID}}
		}
		return err
	} else if isBusy || errors.Is(err, filesystem.ErrPending) && isAwaited() && p.hub.GetShard(key.DirectoryID).IsCatalogFresh() {
		return nil
	}
	return err
}

// shouldDeferCommit reports whether a refused new name collides with nothing so far. An unreachable office
// may hold it through a directory lease without using it, and two new directories of one name merge.
func (p *Preparer) shouldDeferCommit(record *oplog.Record, refusal *api.Refusal) bool {
	return (refusal.GetUnreachable() || record.IsNewDirectory()) && !record.Mutation.GetCompanion() && !record.IsDeletion() &&
		p.catalog.Get(record.Key()).GetInode() == nil
}

// loadDisplacedVersions may block; see committer.LoadDisplacedVersions.
func (p *Preparer) loadDisplacedVersions(mutations []*api.Mutation) error {
	err := committer.LoadDisplacedVersions(mutations, func(request *api.HubRequest) (*api.HubResponse, error) {
		return p.hubCalls.Call(&call.Operation{}, p.hub.GetShard(request.GetHistory().GetKey().GetDirectoryId()), request, hubcall.CallTimeout)
	})
	if p.monitor.IsClosed() {
		return filesystem.ErrClosed
	}
	return err
}

// renewDirectoryID may block. It precedes the first commit of a mkdir. If another office has made a directory under that
// name and moved or removed it, the two have one ID although they are unrelated, so this one gets that of the present generation.
// So it does if the hub has refused the removal that preceded it, and then the two merge.
func (p *Preparer) renewDirectoryID(creation *oplog.Record) error {
	key, directoryID := creation.Key(), creation.Mutation.GetInode().GetFileId()
	if err := p.obtainFence(creation, proto.CloneOf(creation.Mutation)); err != nil {
		return err
	}
	if !p.leases.IsLeaseValid(key) || p.catalog.Get(key) == nil { // otherwise the catalog is current
		if err := p.listings.FetchEntry(&call.Operation{}, key); err != nil {
			return err
		}
	}
	hasPassed := func() bool {
		entry := p.catalog.Get(key)
		hasStayed := p.tree.IsDirectoryMadeAt(key) && entry.GetDirectoryGeneration()+1 == creation.Mutation.GetDirectoryGeneration()
		return hasStayed || entry.GetDirectoryGeneration() > creation.Mutation.GetDirectoryGeneration() && entry.GetInode().GetFileId() != directoryID
	}
	if !hasPassed() {
		return nil
	}
	if head := p.catalog.Get(key).GetInode(); namespace.IsDirectory(head) && namespace.IsDocumentDirectory(key.Name) {
		if err := p.listings.LoadDirectory(&call.Operation{}, head.GetFileId()); err != nil {
			return err
		}
	}
	// The directories that follow a removal under this name get later generations. Only the last can have edit sessions.
	listSessions := func() []*edits.Session {
		shown := p.tree.GetView(key).Inode
		if !namespace.IsDirectory(shown) {
			return nil
		}
		return p.edits.ListSessions(editsession.Beneath(shown.GetFileId()))
	}
	p.monitor.WaitForChange(idletime.SaveGap, func() bool { return !slices.ContainsFunc(listSessions(), p.policy.IsInUse) })
	if p.monitor.IsClosed() {
		return filesystem.ErrClosed
	}
	sessions := listSessions()
	if namespace.IsDirectory(p.tree.GetView(key).Inode) {
		sessions = append(sessions, p.edits.GetSession(key))
	}
	for _, ended := range sessions {
		if ended != nil && p.edits.GetSession(ended.Key()) == ended {
			p.saver.OrphanWriters(ended) // an edit session cannot change its key
			p.lifecycle.EndSession(ended)
		}
	}
	p.checkpoints.PublishUnsentCheckpoints()
	rewrites := p.rewriter.ListMoveRewrites(p.log.GetQueue(key), &call.Name{Key: key})
	isMerged := namespace.IsDirectory(p.catalog.Get(key).GetInode())
	for index := range rewrites {
		if isMerged { // the office knew none of the other directory's files
			rewrites[index].FeedPosition = 1
		}
	}
	p.rewriter.FollowRewrites(rewrites, !isMerged)
	p.appender.SetLastPosition(p.rewriter.ApplyRewrites(rewrites))
	if isMerged && namespace.IsDocumentDirectory(key.Name) {
		p.branches.BeginEmptyBranch(p.catalog.Get(key).GetInode().GetFileId())
	}
	p.monitor.Changed().Broadcast()
	return nil
}
