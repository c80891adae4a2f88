package locking

import (
	"cmp"
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/invariants"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/ahead"
	"leasefs/internal/edge/vfs/hubcall"
)

// Locker locks names for a call.
type Locker struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	tree        *tree.Tree
	edits       *edits.Table
	retries     *kernelcompat.Retries
	hubCalls    *hubcall.Caller
	notifier    *notifier.Notifier
	leases      *leases.Manager
	sets        *filesets.Index
	policy      *apppolicy.Policy
	readerLocks *readerlocks.Table
	ordering    *ordering.Order
	lifecycle   *lifecycle.Driver
	loadedSets  *loadedsets.Table
	judge       *verdict.Judge
	acquirer    *acquire.Acquirer
	bursts      *ahead.Planner
	resolver    *Resolver
}

// NewLocker returns a Locker with its collaborators.
func NewLocker(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table,
	tree *tree.Tree, edits *edits.Table, retries *kernelcompat.Retries, hubCalls *hubcall.Caller, notifier *notifier.Notifier,
	leases *leases.Manager, sets *filesets.Index, policy *apppolicy.Policy, readerLocks *readerlocks.Table, ordering *ordering.Order,
	lifecycle *lifecycle.Driver, loadedSets *loadedsets.Table, judge *verdict.Judge, acquirer *acquire.Acquirer, bursts *ahead.Planner,
	resolver *Resolver,
) *Locker {
	return &Locker{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor,
		nodes: nodes, hub: hub, nameLocks: nameLocks, tree: tree, edits: edits, retries: retries, hubCalls: hubCalls, notifier: notifier,
		leases: leases, sets: sets, policy: policy, readerLocks: readerLocks, ordering: ordering, lifecycle: lifecycle, loadedSets: loadedSets,
		judge: judge, acquirer: acquirer, bursts: bursts, resolver: resolver,
	}
}

// LockNames blocks until op may change all of names. It takes them in the order of their lease keys and holds no later name
// while it waits, so two offices cannot deadlock. It returns ErrStale if a name then differs from what the caller has checked.
func (l *Locker) LockNames(op *call.Operation, names ...*call.Name) error {
	if err := l.log.Usage.CheckCapacity(l.config.MemoryLimit); err != nil {
		if l.log.Usage.TakeCapacityWarning(l.monitor.Now()) {
			l.config.Logger.Warn("changes are refused until earlier ones have committed", "error", err)
		}
		return err
	}
	names = slices.SortedFunc(slices.Values(names), func(a, b *call.Name) int {
		return cmp.Or(l.sets.FindLeaseKey(a.Key).Compare(l.sets.FindLeaseKey(b.Key)), a.Key.Compare(b.Key))
	})
	for _, name := range names {
		l.retries.NoteRetry(op, name.Key)
		l.lifecycle.SustainSessions(op, name.Key)
		name.WasAbsent = name.WasAbsent || l.judge.ExpectsAbsence(op, name)
	}
	for _, name := range names {
		if err := l.resolver.verifySymlinks(op, name); err != nil {
			return err
		}
	}
	for {
		l.UnlockNames(op)
		for _, name := range names {
			if err := l.LockName(op, name); errors.Is(err, filesystem.ErrStale) || err == nil && name.HasLostDirectory() {
				return l.resolver.expectPathRetry(op, name)
			} else if err != nil {
				return err
			}
			if err := l.EnterMutex(op, name); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(names, l.HasLockLapsed) {
			l.retries.FinishPathRetry(op)
			l.judge.NoteUnexpectedFiles(op, names)
			if unchecked := l.retries.FindUncheckedName(op, names); unchecked != nil {
				return l.retries.ExpectRetry(op, unchecked.Key, 0)
			}
			if op.IsDryRun {
				return l.finishDryRun(op, names)
			}
			if invariants.Enabled {
				l.noteLockedState(op, names)
			}
			return nil
		}
	}
}

// HasLockLapsed reports whether the grounds for a lock vanished while the mutex was released.
func (l *Locker) HasLockLapsed(name *call.Name) bool {
	switch {
	case name.HasLostDirectory(), name.Intent == call.IntentOpen && !name.WasBranch && l.edits.HasBranch(name.Key):
		return true
	case l.edits.GetSession(name.Key) != nil || (name.Role != editsession.Document || name.IsBackup) && name.Fence == 0:
		return false
	case name.Fence == 0:
		return !l.tree.IsProvisional(name.Key) && !l.tree.IsOnBranch(name.Key)
	}
	return l.leaseTable.GetFence(name.Key) != name.Fence
}

// MarkNameLocked locks key for op, and tells the client caches of the change that may follow.
func (l *Locker) MarkNameLocked(op *call.Operation, key namespace.Key) {
	l.nameLocks.AddNameLock(op, key)
	l.notifier.InvalidateLocalChange(op, key)
}

func (l *Locker) unlockLastName(op *call.Operation) {
	key := l.nameLocks.RemoveLastNameLock(op)
	l.notifier.InvalidateLocalChange(op, key)
	l.leases.NoteUnlock(key)
	if left := l.edits.GetSession(key); left != nil && len(left.State().Members) == 0 && l.nameLocks.CountNameLocks(key) == 0 {
		l.lifecycle.EndSession(left)
	}
	if l.leases.GetRecall(key) != nil {
		if held := l.leaseTable.Get(key); held != nil {
			held.ReservedUntil = 0
		}
		l.monitor.Changed().Broadcast()
	}
}

// UnlockNames ends all locks of op on names and file sets.
func (l *Locker) UnlockNames(op *call.Operation) {
	for namelocks.HasNameLocks(op) {
		l.unlockLastName(op)
	}
	if hadLocks := l.nameLocks.UnlockSets(op); hadLocks && l.leases.HasRecalls() {
		l.monitor.Changed().Broadcast()
	}
}

// LockName blocks until it has locked name, under a lease or under one of the rules that need none.
func (l *Locker) LockName(op *call.Operation, name *call.Name) error {
	defer l.bursts.EndStep(op, name)
	if err := l.bursts.BeginStep(op, name); err != nil {
		return err
	}
	key := name.Key
	shard := l.hub.GetShard(key.DirectoryID)
	isGranted := false // the hub has confirmed the lease during this operation
	isSetLocked := false
	for {
		name.Fence, name.Role, name.IsBackup = 0, editsession.Document, false
		needsNoLease, err := l.classifyName(op, name)
		if err == nil && !needsNoLease {
			needsNoLease, err = l.followsBranch(op, name)
		}
		if err != nil {
			return err
		}
		if name.WasBranch = l.edits.HasBranch(key); needsNoLease {
			l.MarkNameLocked(op, key)
			return l.confirmEpoch(op, name)
		}
		l.lifecycle.SustainTargets(op, key)      // a slow save has published its temporary file, which may now wait for a lease
		if !isSetLocked && l.sets.IsInSet(key) { // a grant can reveal the directory of a shared set
			if err := l.lockSet(op, name); errors.Is(err, filesystem.ErrCutOff) {
				return l.lockWhileCutOff(op, name)
			} else if err != nil {
				return err
			}
			isSetLocked = true
			continue // the mutex may have been released
		}
		switch {
		case shard.IsConnected() && l.isBehindOthers(key):
			l.lifecycle.DrainName(key)
			l.lifecycle.DrainBranch(key)
			l.resolver.sealGroupHeldByCaller(op, key)
			probe := l.ordering.NewStallProbe(key)
			err = l.hubCalls.WaitForHandOff(op, shard, l.monitor.Changed(), func() bool { return !l.isBehindOthers(key) || l.ordering.DetectStall(probe) })
			// A recall whose commits fail is about to be refused too, and this office then keeps the lease.
			if probe.Refusal() != nil && (!probe.Refusal().Refusal.GetIsCommitFailing() || l.HasRecordsToBeRejected(key) || l.policy.IsBranchEnding(key)) {
				return probe.Refusal()
			}
		case l.leases.CoverName(key) != nil && l.leases.IsLeaseValid(key) && !l.HasRecordsToBeRejected(key):
			name.Fence = l.leaseTable.GetFence(key)
			l.MarkNameLocked(op, key)
			if err = l.confirmLease(op, name, isGranted); errors.Is(err, filesystem.ErrCutOff) {
				return l.lockWhileCutOff(op, name)
			} else if !errors.Is(err, replica.ErrNotPaired) && !errors.Is(err, replica.ErrTermExpired) {
				return err
			}
			l.unlockLastName(op)
			err = l.acquirer.AcquireForUser(op, key)
			isGranted = err == nil
		case l.tree.IsInsideUnsentDirectory(key):
			if err := l.resolver.verifyPath(op, name.Directory, 0); err != nil && !errors.Is(err, filesystem.ErrCutOff) {
				return err
			}
			l.MarkNameLocked(op, key)
			return l.confirmEpoch(op, name)
		case l.leaseTable.Get(key) != nil && l.catalog.Get(key) != nil && !l.HasRecordsToBeRejected(key):
			err = l.acquirer.WaitForPendingLease(op, key)
		default:
			err = l.acquirer.AcquireForUser(op, key)
			isGranted = err == nil
		}
		busy, isBusy := errors.AsType[*filesystem.BusyError](err)
		isHolderUnreachable := isBusy && busy.Refusal.GetUnreachable()
		if session := l.edits.GetSession(key); call.IsRefusal(err) && session != nil && session.State().HasMember(op.UID) && (!name.WasBranch || !session.State().IsBranch()) {
			if isHolderUnreachable && session.State().Lease == editsession.Provisional {
				return l.lockWhileCutOff(op, name) // it has had no lease to lose, and its grant will show whether the name has changed
			}
			l.edits.MarkLost(session) // the name went to another office during the wait
			continue
		}
		if (isHolderUnreachable || errors.Is(err, filesystem.ErrCutOff)) && l.policy.IsOwnTemporary(op.UID, key) && !l.policy.MayShowOutdatedVersion(op, name) {
			return l.lockWhileCutOff(op, name)
		}
		isCompanion := l.edits.FindDocumentSession(key) != nil && name.Role == editsession.Companion
		if isHolderUnreachable && (isCompanion || l.policy.MayChangeAsBackup(op, name)) ||
			isBusy && busy.Refusal.GetIsCommitFailing() && isCompanion && l.policy.IsAdvisoryOwnerFile(key.Name) {
			return l.lockWhileCutOff(op, name) // neither an owner file nor a backup fails its document
		}
		if errors.Is(err, filesystem.ErrCutOff) {
			if l.leases.CoverName(key) != nil && l.leases.IsLeaseValid(key) && !l.HasRecordsToBeRejected(key) && name.Fence == 0 {
				continue
			}
			return l.lockWhileCutOff(op, name)
		}
		if err != nil {
			return err
		}
	}
}

// isBehindOthers reports whether a new lock on key must wait for a hand-off, or for the outcome of
// saves that will not become the head.
func (l *Locker) isBehindOthers(key namespace.Key) bool {
	return l.leases.IsHandingOff(key) || l.HasRecordsToBeRejected(key) || l.policy.IsBranchEnding(key)
}

// HasRecordsToBeRejected reports whether key has uncommitted records of an ended session that the hub will reject,
// or an rmdir, which it may refuse. Opening them would not show the latest commit.
func (l *Locker) HasRecordsToBeRejected(key namespace.Key) bool {
	queue := l.log.GetQueue(key)
	if len(queue) == 0 || l.edits.GetSession(key) != nil {
		return false
	}
	if entry := l.catalog.Get(key); entry != nil && !namespace.IsDirectory(queue[0].Mutation.GetInode()) &&
		entry.GetVersionId() != queue[0].Mutation.GetBaseVersionId() && !l.tree.IsUncommittedVersion(key, entry.GetVersionId()) {
		return true
	}
	return slices.ContainsFunc(queue, func(record *oplog.Record) bool {
		fence := record.Mutation.GetFence()
		return record.Mutation.GetMode() != api.Mutation_NORMAL || record.RemovedDirectoryID != "" || fence != 0 && fence != l.leaseTable.GetFence(key)
	})
}

// LockForChange blocks until op may change names, and their records will carry the right mode.
func (l *Locker) LockForChange(op *call.Operation, names ...*call.Name) error {
	for {
		if err := l.LockNames(op, names...); err != nil {
			return err
		}
		for _, name := range names {
			if err := l.hubCalls.WaitForRenewal(name.Key.DirectoryID); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(names, l.HasLockLapsed) {
			return nil
		}
	}
}

// LockNode blocks until op may change the name of a node, and returns ErrStale unless that name still leads to
// the revision that the caller has checked.
func (l *Locker) LockNode(op *call.Operation, id filesystem.NodeID, purpose call.Intent) (locked *nodes.Node, name *call.Name, err error) {
	if err := l.resolver.CheckExclusion(op, id); err != nil {
		return nil, nil, err
	}
	if locked, err = l.nodes.GetNode(id); err != nil {
		return nil, nil, err
	}
	for name == nil || name.Key != locked.Key() { // a rename may overtake the wait
		isReplacedLocally := locked.Link() == nodes.LinkRemoved || locked.Link() == nodes.LinkOrphaned
		switch {
		case locked.Link() == nodes.LinkHistoric:
			return nil, nil, filesystem.ErrReadOnly
		case isReplacedLocally && purpose != call.IntentOpen:
			return nil, nil, filesystem.ErrStale
		case isReplacedLocally && l.tree.GetLiveInode(locked.Key()) == nil:
			l.retries.NoteRetry(op, locked.Key())
			return nil, nil, l.retries.ExpectRetry(op, locked.Key(), id)
		case namespace.IsDirectory(locked.Inode()):
			l.nameLocks.NoteDirectoryLock(op, locked.Inode().GetFileId())
		}
		name = call.NewOwnName(locked, purpose)
		if err := l.LockNames(op, name); errors.Is(err, filesystem.ErrStale) { // a directory on the path has moved
			return nil, nil, l.retries.ExpectRetry(op, name.Key, 0)
		} else if err != nil {
			return nil, nil, err
		}
	}
	if l.tree.IsOutdated(locked) || !l.retries.HasCheckedNode(op, locked, kernelcompat.GetRetries(op).Retry() != nil ||
		kernelcompat.GetRetries(op).PathRetry() != nil) {
		return nil, nil, l.retries.ExpectRetry(op, name.Key, id)
	}
	l.retries.FinishRetry(op, name.Key)
	return locked, name, nil
}
