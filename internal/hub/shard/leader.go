package shard

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/admission"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	migrationInterval   = time.Millisecond // between the log entries that advance a migration
	backgroundTimeout   = 15 * time.Second
)

// leader is the memory of one term.
type leader struct {
	Config
	group                   *multiraft.Group
	term                    uint64
	foreground, background  *admission.Gate
	regrantWait             time.Duration
	hasUnsynchronizedOffice bool         // at the start of the term
	officeActiveUntil       atomic.Int64 // a time of Scheduler

	mutex    sync.Mutex // guards the fields below, and all that they refer to
	isClosed bool
	closed   sched.Cond

	epochs              map[string]uint64 // by office
	sessions            map[lease.Holder]*leaseSession
	sessionList         []*leaseSession       // the same unexpired sessions, in a reproducible order
	confirmationTimeout lease.AdaptiveTimeout // follows the time that the quorum takes to confirm a heartbeat
	contentions         map[namespace.Key]*contention
	recentHolders       recentHolders
	isRestoreWaitOver   bool
	officeList          *api.OfficeList
	feed                feed
	readers             map[readerKey]*reader
	readerList          []*reader

	prepared        map[string]*preparedTransaction // by transaction ID
	coordinating    map[string]bool                 // the transactions that a call may still commit
	finishCount     uint64
	transactionDone sched.Cond // finishCount has risen, or isMoving has been cleared
	isMoving        bool
	finishedMoveID  string
	mayNeedRestore  bool
	isRestoring     bool
	isMigrating     bool // see state.View.IsMigrating
}

func startLeader(config Config, group *multiraft.Group, term uint64) *leader {
	l := &leader{
		Config: config, group: group, term: term, regrantWait: lease.ComputeRegrantWait(config.LeaseTerm),
		epochs: map[string]uint64{}, sessions: map[lease.Holder]*leaseSession{}, contentions: map[namespace.Key]*contention{},
		readers: map[readerKey]*reader{}, prepared: map[string]*preparedTransaction{}, coordinating: map[string]bool{},
		foreground: admission.NewGate(config.Scheduler, maxForegroundCost), background: admission.NewGate(config.Scheduler, maxBackgroundCost),
		mayNeedRestore: true,
	}
	l.closed, l.transactionDone = l.newCond(), l.newCond()
	now := l.Scheduler.Now()
	snapshot := group.NewSnapshot()
	defer snapshot.Close()
	view := state.NewView(snapshot)
	position := view.GetFeedPosition()
	l.feed = feed{position: position, published: position, appended: l.newCond(), advanced: l.newCond()}
	l.officeList, l.isMigrating = view.GetOfficeList(), view.IsMigrating()
	for _, record := range view.ListSessions() {
		office := record.Holder.Office
		l.epochs[office] = view.GetEpoch(office)
		l.hasUnsynchronizedOffice = l.hasUnsynchronizedOffice || record.Holder.LeaseSessionId == state.RestoreSessionID
		if record.RemainingWait > 0 {
			l.addSessionLocked(record)
			// An earlier leader may have granted freshness just before this term began.
			l.getReaderLocked(office, l.epochs[office]).Grant(now, 0, lease.MaxFreshnessTerm)
		}
	}
	for _, record := range view.ListPrepared() {
		l.prepared[record.Part.TransactionId] = &preparedTransaction{coordinator: record.Part.Coordinator}
	}
	l.Scheduler.Go(l.runMaintenance)
	l.Scheduler.Go(l.publishFeed)
	l.Scheduler.Go(l.runLinkScans)
	return l
}

func (l *leader) newCond() sched.Cond { return l.Scheduler.NewCond(&l.mutex) }

func (l *leader) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	for _, cond := range []sched.Cond{l.closed, l.transactionDone, l.feed.appended, l.feed.advanced} {
		cond.Broadcast()
	}
	for _, session := range l.sessionList {
		session.recallsChanged.Broadcast()
	}
	for _, reader := range l.readerList {
		reader.acknowledged.Broadcast()
	}
	l.wakeContentionsLocked(func(namespace.Key) bool { return true })
}

// readState reads the applied state, which may be ahead of the leader's memory by the entries in progress.
// It does not call read after the term has ended.
func (l *leader) readState(read func(state.View)) *api.HubError {
	snapshot, err := l.group.NewLeaderSnapshot(l.term)
	if err != nil {
		return errRetry
	}
	defer snapshot.Close()
	read(state.NewView(snapshot))
	return nil
}

func (l *leader) observeResult(result *state.Result) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if result.RegrantWait > 0 {
		l.epochs[result.Requester.Office] = result.Requester.Epoch
	}
	for _, record := range result.Sessions {
		l.observeSessionLocked(record, result.RegrantWait)
	}
	l.officeList, l.isMigrating = cmp.Or(result.OfficeList, l.officeList), result.IsMigrating
	if result.Feed != nil {
		l.feed.appendRecord(result.Feed, result.HasAnnouncement)
	}
	l.observeReleasesLocked(result)
	if part := result.Prepared; part != nil {
		l.prepared[part.TransactionId] = &preparedTransaction{
			coordinator: part.Coordinator, position: result.Position, resolveTime: l.Scheduler.Now() + resolveInterval,
		}
	}
	if result.FinishedID != "" {
		delete(l.prepared, result.FinishedID)
		l.finishCount++
		l.transactionDone.Broadcast()
	}
	l.mayNeedRestore = l.mayNeedRestore || result.Restoring != nil
}

// runMaintenance expires sessions and completes the work that a failed call or leader left unfinished.
func (l *leader) runMaintenance() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed {
		now := l.Scheduler.Now()
		for _, transactionID := range slices.Sorted(maps.Keys(l.prepared)) {
			l.startResolutionLocked(now, transactionID)
		}
		if l.mayNeedRestore && !l.isRestoring {
			l.mayNeedRestore, l.isRestoring = false, true
			l.Scheduler.Go(l.resumeRestorations)
		}
		l.dropUnusedReadersLocked(now)
		for _, name := range l.contentions {
			l.dropIfUnusedLocked(name)
		}
		if checkpoints := l.startCheckpointsLocked(now); checkpoints != nil || l.isMigrating {
			sched.RunUnlocked(&l.mutex, func() { l.commitCheckpoints(checkpoints) })
		}
		interval := maintenanceInterval
		if l.isMigrating {
			interval = migrationInterval
		}
		sched.WaitUntil(l.Scheduler, l.closed, interval, func() bool { return l.isClosed })
	}
}
