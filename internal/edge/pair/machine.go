// Package pair replicates an edge's records between the two machines of an office, and decides which
// of them serves. The hub's registry is the witness, and replaces a missing standby.
//
// Every change of second party raises the primary's api.PairRank, in the same batch stream as the records.
// When the machines meet, the higher rank becomes the primary. A machine without its partner asks the
// registry, which knows the lowest rank that is in sync. Ranks rise only under a new epoch or with both
// machines present, so a machine that works alone never looks newer than its partner.
//
// Invariants:
//   - Every acknowledgement and confirmation needs this machine and either the standby, on the current
//     stream, or the registry, under the current epoch.
//   - A machine that follows a stream uses no claim that it made before.
//   - A machine discards a replica.PrefixSave record only if the history of its new records includes
//     that record's batch, or one of them has its save. It salvages every other one.
//   - A machine that may lack an acknowledged save serves under a new lease session.
package pair

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/replica"
)

var errClosed = errors.New("the machine is stopping")

// Machine is one member of a pair. It is safe for concurrent use.
type Machine struct {
	config    Config
	logger    *slog.Logger
	processID uint64

	// mutex guards all that follows, and the fields of the Machine's primary terms and streams.
	// Methods that end in Locked require it; those that block release it meanwhile.
	mutex sync.Mutex
	// There are several conditions so that a save wakes few tasks. notifyLocked signals them all.
	roleChanged          sched.Cond
	workDue              sched.Cond // a batch was applied, or an upload ended
	progressMade         sched.Cond // something became durable
	streamMoved          sched.Cond // batches were sent or received
	confirmationEnded    sched.Cond
	durablePositionMoved sched.Cond

	isClosed bool
	failure  error

	state      *api.PairState // its messages are replaced, never modified
	records    *recordSet
	heldDrafts map[draftDigest]*heldDraft
	idleDrafts *simplelru.LRU[draftDigest, *heldDraft]
	salvage    []*salvageSet
	disk       diskState

	partner partnerView
	hub     hubView
	nonce   uint64

	runClock     runClock
	handoverTime time.Duration // when the machine last began to hand over

	// A machine has a primary term or follows a stream, never both. Only one with a primary term sends a stream.
	primaryTerm *PrimaryTerm
	stream      *stream
	following   *following
}

// New recovers the machine's state and starts its tasks. It does not wait for the partner or the hub.
func New(config Config) (*Machine, error) {
	if config.Machine == "" || config.Partner == "" || config.Machine == config.Partner {
		return nil, fmt.Errorf("a pair needs two distinct machine names, not %q and %q", config.Machine, config.Partner)
	}
	idleDrafts, err := simplelru.NewLRU[draftDigest, *heldDraft](maxIdleDraftCount, nil)
	if err != nil {
		return nil, err
	}
	m := &Machine{
		config: config, logger: cmp.Or(config.Logger, slog.Default()),
		heldDrafts: map[draftDigest]*heldDraft{}, idleDrafts: idleDrafts,
	}
	for _, cond := range m.listConds() {
		*cond = config.Scheduler.NewCond(&m.mutex)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.processID, m.nonce = m.generateID(), m.generateID()
	if err := m.recoverLocked(); err != nil {
		return nil, err
	}
	m.partner.absentTime = m.now() + m.getStartupDelayLocked()
	m.runClock.tickTime, m.handoverTime = m.now(), m.now()-minHandoverInterval
	for _, task := range []func(){
		m.runFlusherLocked, m.runDiskMonitorLocked, m.runStarvationMonitorLocked, m.runPartnerLoopLocked, m.runHubLoopLocked, m.runSalvagerLocked,
	} {
		m.spawn(task)
	}
	return m, nil
}

// WaitForPrimaryTerm blocks until the machine should serve, and returns nil once the Machine is closed.
func (m *Machine) WaitForPrimaryTerm() *PrimaryTerm {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.primaryTerm == nil && !m.isClosed {
		m.roleChanged.Wait()
	}
	return m.primaryTerm
}

// Err returns the storage failure that closed the Machine, or nil.
func (m *Machine) Err() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.failure
}

// Status does not block.
func (m *Machine) Status() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := Status{Role: RoleWaiting, Partner: PartnerUnreachable, SalvageCount: m.countOfficeSalvageLocked(), MayLackSaves: m.state.GetMayLackSaves()}
	switch {
	case m.isPairedLocked(), m.following != nil && m.following.isMember:
		status.Mode, status.Partner = replica.ModePaired, PartnerInSync
		if status.SalvageCount > 0 || m.hasDamagedDraftsLocked() || m.following != nil && m.following.isPrimaryDamaged {
			status.Partner = PartnerCatchingUp
		}
	case m.stream != nil, m.following != nil:
		status.Partner = PartnerCatchingUp
	case m.partner.member != nil:
		status.Partner = PartnerReachable
	}
	if m.following != nil {
		status.Role, status.Epoch = RoleStandby, m.state.GetRank().GetEpoch()
	} else if t := m.primaryTerm; t != nil {
		status.Role, status.Mode, status.Epoch = RoleReader, t.mode, t.epoch
		if t.mode == replica.ModeAlone && m.stream != nil && m.stream.memberPosition != 0 {
			status.Mode = t.lastMode // for the one round trip in which the standby replaces the hub
		}
		if m.state.GetPrimary() == m.config.Machine && !m.hub.isOutOfSync && !m.disk.isHung {
			status.Role = RolePrimary
		}
	}
	return status
}

// Close ends the PrimaryTerm and waits for the tasks that use the Store.
func (m *Machine) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closeLocked(nil)
	for m.disk.isFlushing {
		m.progressMade.Wait()
	}
}

func (m *Machine) closeLocked(failure error) {
	if m.isClosed {
		return
	}
	if failure != nil {
		m.logger.Error("leaving the pair after a storage failure", "error", failure)
	}
	m.stopFollowingLocked(errClosed)
	m.endPrimaryTermLocked(errClosed)
	m.isClosed, m.failure = true, failure
	m.notifyLocked()
}

// notifyLocked follows every change of role, epoch or second party.
func (m *Machine) notifyLocked() {
	if m.primaryTerm != nil {
		m.primaryTerm.updateModeLocked()
	}
	for _, cond := range m.listConds() {
		(*cond).Broadcast()
	}
}

func (m *Machine) listConds() []*sched.Cond {
	return []*sched.Cond{&m.roleChanged, &m.workDue, &m.progressMade, &m.streamMoved, &m.confirmationEnded, &m.durablePositionMoved}
}

// spawn runs task with the mutex held.
func (m *Machine) spawn(task func()) {
	m.config.Scheduler.Go(func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		task()
	})
}

// sleepLocked returns false, early, if the Machine is closed.
func (m *Machine) sleepLocked(duration time.Duration) bool {
	return !sched.WaitUntil(m.config.Scheduler, m.roleChanged, duration, func() bool { return m.isClosed })
}

func (m *Machine) now() time.Duration { return m.config.Scheduler.Now() }

// generateID returns a random number other than 0.
func (m *Machine) generateID() uint64 { return m.config.Scheduler.Uint64() | 1 }

func (m *Machine) getPositionLocked() uint64 { return getHead(m.state.GetHistory()).GetPosition() }
