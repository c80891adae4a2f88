// Package pair replicates an edge's records between the two machines of an office, and decides which
// of them serves. The hub's registry is the witness, and replaces a missing standby.
//
// Every change of second party raises the primary's api.PairRank, in the same batch stream as the records.
// When the machines meet, the higher rank becomes the primary. A machine without its partner asks the
// registry, which knows the lowest rank that is in sync. Ranks rise only under a new epoch or with both
// machines present, so a machine that works alone never looks newer than its partner.
//
// A Machine decides the role, and a PrimaryTerm decides what is durable. All other state belongs to the subpackages,
// which share one mutex (see package monitor). Methods here that end in Locked require it.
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
	"fmt"
	"log/slog"
	"time"

	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/holds"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/pair/salvage"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/pair/writethrough"
	"leasefs/internal/edge/replica"
)

// holdStoreTimeout bounds the wait for the holds before a takeover or a stop. After a takeover, later ones are salvaged.
const holdStoreTimeout = 5 * time.Second

// Machine is one member of a pair. It is safe for concurrent use.
type Machine struct {
	config    Config
	processID uint64

	monitor  *monitor.Monitor
	drafts   *drafttable.Table
	store    *localstore.Store
	salvage  *salvage.Queue
	holds    *holds.Table
	registry *registryclient.Client
	partner  *partnerlink.Link

	failure   error
	isClosing bool // it takes no new role
	// nonce changes whenever the machine begins or ceases to follow.
	nonce        uint64
	claim        claim
	handoverTime time.Duration // when the machine last began to hand over

	// A machine has a primary term or follows a stream, never both.
	primaryTerm *PrimaryTerm
	following   *stream.Receiver
}

// New recovers the machine's state and starts its tasks. It does not wait for the partner or the hub.
func New(config Config) (*Machine, error) {
	if config.Machine == "" || config.Partner == "" || config.Machine == config.Partner {
		return nil, fmt.Errorf("a pair needs two distinct machine names, not %q and %q", config.Machine, config.Partner)
	}
	m := &Machine{config: config, monitor: monitor.New(config.Scheduler, cmp.Or(config.Logger, slog.Default()))}
	m.monitor.Lock()
	defer m.monitor.Unlock()
	m.processID, m.nonce = m.monitor.GenerateID(), m.monitor.GenerateID()
	if err := m.recoverLocked(); err != nil {
		return nil, err
	}
	m.registry = registryclient.New(m.monitor, m.store.Flusher(), config.Hub)
	m.partner = partnerlink.New(partnerlink.Config{
		Partner: config.Partner, Peer: config.Peer, Monitor: m.monitor, Store: m.store, Registry: m.registry,
	}, m.getStartupDelayLocked())
	m.monitor.RunClock().Start()
	m.handoverTime = m.monitor.Now() - minHandoverInterval
	for _, task := range []func(){
		func() { m.store.Flusher().Run(m.handleFlushLocked) }, func() { m.store.RunWatchdog(m.leavePairLocked) },
		m.runStarvationMonitorLocked, m.runPartnerLoopLocked, m.runHubLoopLocked, m.salvage.Run,
	} {
		m.monitor.Spawn(task)
	}
	return m, nil
}

// recoverLocked loads the state, retains the drafts of all records, and deletes all other staged bytes.
func (m *Machine) recoverLocked() (err error) {
	config := m.config
	if m.drafts, err = drafttable.New(m.monitor, config.Content, m.closeLocked); err != nil {
		return err
	}
	m.store, err = localstore.Open(localstore.Config{
		Machine: config.Machine, Partner: config.Partner, Monitor: m.monitor, Drafts: m.drafts, Database: config.Store, Witness: config.Witness,
	})
	if err != nil {
		return err
	}
	m.salvage, err = salvage.Open(salvage.Config{
		Monitor: m.monitor, Store: m.store, Drafts: m.drafts, Salvage: config.Salvage, GetUnit: config.GetSalvageUnit, GetSaveID: config.GetSaveID,
	}, config.Store)
	if err != nil {
		return err
	}
	if m.holds, err = holds.Open(holds.Config{Monitor: m.monitor, Store: m.store, Drafts: m.drafts, Salvage: m.salvage}, config.Store); err != nil {
		return err
	}
	m.store.FinishRecovery()
	config.Content.Sweep()
	return nil
}

func (m *Machine) newStreamConfig() stream.Config {
	return stream.Config{Monitor: m.monitor, Store: m.store, Drafts: m.drafts, Partner: m.partner, Salvage: m.salvage, Holds: m.holds, Content: m.config.Content}
}

// WaitForPrimaryTerm blocks until the machine should serve, and returns nil once the Machine is closed.
func (m *Machine) WaitForPrimaryTerm() *PrimaryTerm {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	for m.primaryTerm == nil && !m.monitor.IsClosed() {
		m.monitor.RoleChanged.Wait()
	}
	return m.primaryTerm
}

// Err returns the storage failure that closed the Machine, or nil.
func (m *Machine) Err() error {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	return m.failure
}

// Status does not block.
func (m *Machine) Status() Status {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	state, sender := m.store.State(), m.getSenderLocked()
	status := Status{Role: RoleWaiting, Partner: PartnerUnreachable, SalvageCount: m.countOfficeSalvageLocked(), MayLackSaves: state.GetMayLackSaves()}
	switch {
	case sender.IsPaired(), m.following.IsMember():
		status.Mode, status.Partner = replica.ModePaired, PartnerInSync
		if status.SalvageCount > 0 || m.drafts.HasDamaged() || m.following.IsPrimaryDamaged() {
			status.Partner = PartnerCatchingUp
		}
	case sender != nil, m.following != nil:
		status.Partner = PartnerCatchingUp
	case m.partner.Member() != nil:
		status.Partner = PartnerReachable
	}
	if m.following != nil {
		status.Role, status.Epoch = RoleStandby, state.GetRank().GetEpoch()
	} else if t := m.primaryTerm; t != nil {
		status.Role, status.Mode, status.Epoch = RoleReader, t.mode.current, t.epoch
		if t.mode.current == replica.ModeAlone && sender.IsMember() {
			status.Mode = t.mode.previous // for the one round trip in which the standby replaces the hub
		}
		if m.store.IsPrimary() && !m.claim.isOutOfSync && !m.store.Flusher().IsHung() {
			status.Role = RolePrimary
		}
	}
	return status
}

func (m *Machine) countOfficeSalvageLocked() int {
	return int(m.salvage.CountRecords() + m.store.State().GetPartnerSalvageCount())
}

// WaitSalvaged blocks until Status.SalvageCount is 0, and fails if timeout passes first.
func (m *Machine) WaitSalvaged(timeout time.Duration) error {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	m.monitor.WaitUntil(m.monitor.ProgressMade, timeout, func() bool { return m.monitor.IsClosed() || m.countOfficeSalvageLocked() == 0 })
	if m.countOfficeSalvageLocked() > 0 {
		return fmt.Errorf("%d records on %s and %d on %s await salvage after %s",
			m.salvage.CountRecords(), m.config.Machine, m.store.State().GetPartnerSalvageCount(), m.config.Partner, timeout)
	}
	return nil
}

// Close ends the PrimaryTerm and waits for the tasks that use the Store.
func (m *Machine) Close() {
	m.monitor.Lock()
	defer m.monitor.Unlock()
	if len(m.holds.List()) > 0 {
		m.isClosing = true
		m.stopFollowingLocked(monitor.ErrClosed)
		m.endPrimaryTermLocked(monitor.ErrClosed)
		if m.waitForStoredHoldsLocked() && !m.store.Flusher().IsHung() {
			m.store.Flusher().WaitForSync()
		}
	}
	m.closeLocked(nil)
	m.store.Flusher().WaitUntilIdle()
}

// waitForStoredHoldsLocked blocks while the bytes of holds are being fsynced, and returns false if the disk is too slow.
func (m *Machine) waitForStoredHoldsLocked() bool {
	return m.monitor.WaitUntil(m.monitor.ProgressMade, holdStoreTimeout, func() bool { return !m.holds.IsStoring() || m.monitor.IsClosed() })
}

func (m *Machine) closeLocked(failure error) {
	if m.monitor.IsClosed() {
		return
	}
	if failure != nil {
		m.monitor.Logger.Error("leaving the pair after a storage failure", "error", failure)
	}
	m.stopFollowingLocked(monitor.ErrClosed)
	m.endPrimaryTermLocked(monitor.ErrClosed)
	m.failure = failure
	m.monitor.Close()
}

// startPrimaryTermLocked starts a primary term that has no second party yet.
func (m *Machine) startPrimaryTermLocked() {
	m.primaryTerm = newPrimaryTerm(writethrough.Config{
		Monitor: m.monitor, Store: m.store, Drafts: m.drafts, Partner: m.partner, Registry: m.registry,
	}, m.holds, func() { m.primaryTerm = nil })
	m.monitor.BroadcastAll()
}

func (m *Machine) endPrimaryTermLocked(cause error) {
	if m.primaryTerm != nil {
		m.primaryTerm.endLocked(cause)
	}
}

// getSenderLocked returns nil unless the machine sends a stream.
func (m *Machine) getSenderLocked() *stream.Sender {
	if m.primaryTerm == nil {
		return nil
	}
	return m.primaryTerm.sender
}

// leavePairLocked withdraws a machine whose disk or CPU is too slow, so that its partner takes over.
func (m *Machine) leavePairLocked(cause error) {
	m.stopFollowingLocked(cause)
	if m.primaryTerm != nil {
		m.primaryTerm.dropSecondPartyLocked(cause)
	}
}

func (m *Machine) handleFlushLocked(wasDiskAvailable bool) {
	if m.primaryTerm != nil {
		m.primaryTerm.advanceDurableLocked()
	}
	if !wasDiskAvailable {
		m.monitor.BroadcastAll()
	}
}
