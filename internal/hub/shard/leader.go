package shard

import (
	"sync/atomic"
	"time"

	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	migrationInterval   = time.Millisecond // between the log entries that advance a migration
	backgroundTimeout   = 15 * time.Second
)

// leader is the memory of one term. A component owns its fields, and refers only to the components that are listed before it.
type leader struct {
	term *term

	// The tables follow the applied entries, and propose nothing.
	sessions     *sessionTable
	feed         *feed
	withheld     *withheldFeed
	recalls      *recallTable
	transactions *transactionTable
	readers      *readerTable

	proposer       *proposer
	coordinator    *coordinator
	restorer       *restorer
	sessionService *sessionService
	leases         *leaseService
	commits        *commitService
	saves          *saveRunner
	directories    *directoryService
	copier         *documentCopier
	queries        *queryService

	officeActiveUntil atomic.Int64 // a time of Scheduler
	isMigrating       bool         // see state.View.IsMigrating
}

func startLeader(config Config, group *multiraft.Group, raftTerm uint64, deferCommit func()) *leader {
	snapshot := group.NewSnapshot()
	defer snapshot.Close()
	t, view := newTerm(config, group, raftTerm), state.NewView(snapshot)

	sessions, feed, transactions := newSessionTable(t, view), newFeed(t, view.GetFeedPosition()), newTransactionTable(t, view)
	withheld := newWithheldFeed(t, feed)
	if t.Archive != nil {
		t.Archive = withheld
		t.Scheduler.Go(withheld.runReleases)
	}
	recalls, readers := newRecallTable(t, sessions), newReaderTable(t, sessions, feed, withheld, transactions)
	proposer := newProposer(t, recalls, transactions, readers, deferCommit)
	coordinator := &coordinator{term: t, transactions: transactions, proposer: proposer, coordinating: map[string]bool{}}
	restorer := &restorer{term: t, proposer: proposer, mayBeNeeded: true}
	l := &leader{
		term: t, sessions: sessions, feed: feed, withheld: withheld, recalls: recalls, transactions: transactions, readers: readers,
		proposer: proposer, coordinator: coordinator, restorer: restorer,
		sessionService: &sessionService{
			term: t, sessions: sessions, feed: feed, withheld: withheld, readers: readers, proposer: proposer,
			regrantWait: lease.ComputeRegrantWait(config.LeaseTerm), officeList: view.Offices().GetOfficeList(),
		},
		leases: &leaseService{sessions: sessions, recalls: recalls, feed: feed, withheld: withheld, proposer: proposer},
		commits: &commitService{
			recalls: recalls, transactions: transactions, proposer: proposer, coordinator: coordinator, restorer: restorer,
			withheld: withheld, archiveWaits: map[operationKey]*archiveWait{},
		},
		saves:       &saveRunner{term: t, transactions: transactions, readers: readers, proposer: proposer},
		directories: &directoryService{sessions: sessions, recalls: recalls, transactions: transactions, proposer: proposer, coordinator: coordinator},
		copier:      &documentCopier{proposer: proposer, restorer: restorer},
		queries:     &queryService{term: t, sessions: sessions, withheld: withheld, recalls: recalls, transactions: transactions},
		isMigrating: view.IsMigrating(),
	}
	t.Scheduler.Go(l.runMaintenance)
	t.Scheduler.Go(feed.runPublisher)
	t.Scheduler.Go(restorer.runLinkScans)
	for _, save := range view.Saves().ListDecided() {
		l.saves.startSave(save)
	}
	return l
}

func (l *leader) close() {
	l.term.mutex.Lock()
	defer l.term.mutex.Unlock()
	l.term.isClosed = true
	l.term.closed.Broadcast()
	l.transactions.wakeAllLocked()
	l.feed.wakeAllLocked()
	l.withheld.wakeAllLocked()
	l.recalls.wakeAllPollsLocked()
	l.readers.wakeAllLocked()
	l.recalls.wakeAllWaitersLocked()
}

// observeResult updates every component under one hold of the mutex, so no call sees a part of an entry.
func (l *leader) observeResult(result *state.Result) {
	l.term.mutex.Lock()
	defer l.term.mutex.Unlock()
	for _, holder := range l.sessions.observeResultLocked(result) {
		l.recalls.observeExpiryLocked(holder)
		l.withheld.observeExpiryLocked(holder)
	}
	if result.Feed != nil {
		l.withheld.observeResultLocked(result)
		l.recalls.observeChangesLocked(result.Feed.Entries)
	}
	l.recalls.observeReleasesLocked(result)
	l.transactions.observeResultLocked(result)
	l.restorer.observeResultLocked(result)
	l.sessionService.observeResultLocked(result)
	if result.DecidedSave != nil {
		l.saves.startSave(result.DecidedSave)
	}
	l.isMigrating = result.IsMigrating
}

// runMaintenance expires sessions and completes the work that a failed call or leader left unfinished.
func (l *leader) runMaintenance() {
	t := l.term
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for !t.isClosed {
		now := t.Scheduler.Now()
		l.coordinator.startResolutionsLocked(now)
		l.restorer.resumeRestorationsLocked()
		l.readers.dropUnusedReadersLocked(now)
		l.recalls.dropUnusedContentionsLocked()
		if checkpoints := l.sessions.startCheckpointsLocked(now); checkpoints != nil || l.isMigrating {
			sched.RunUnlocked(&t.mutex, func() { l.sessionService.commitCheckpoints(checkpoints) })
		}
		interval := maintenanceInterval
		if l.isMigrating {
			interval = migrationInterval
		}
		sched.WaitUntil(t.Scheduler, t.closed, interval, func() bool { return t.isClosed })
	}
}
