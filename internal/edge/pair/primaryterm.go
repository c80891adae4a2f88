package pair

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

const (
	// quorumTimeout is how long callers wait for a new second party after the loss of one.
	quorumTimeout = 5 * time.Second
	// maxUploadFailureCount ends a ReplicateDraft although the registry answers, as when the object store is down.
	maxUploadFailureCount = 2
	// maxLagBytes bounds the batches that the standby has not fsynced when a save begins.
	maxLagBytes = maxLogBytes / 8
)

// PrimaryTerm implements replica.PrimaryTerm. After its end it stores nothing and acknowledges nothing.
type PrimaryTerm struct {
	machine        *Machine
	leaseSessionID string
	records        *recordSet // the machine's, which only a standby or a takeover replaces
	writer         uint64
	startPosition  uint64
	// startCommitCount is disk.appliedCount at the start. A flush of no more may report a position of replaced records.
	startCommitCount uint64
	log              batchLog

	// ownsRank is set once the primary term has raised the machine's rank. Only then do its batches count in it.
	ownsRank     bool
	rankPosition uint64 // of the batch that last raised the rank
	savePosition uint64 // of the last batch with a replica.PrefixSave record
	// durablePosition is fsynced in two places. It is 0 until that holds for a batch of this primary term.
	durablePosition uint64

	epoch          uint64 // claimed by this primary term and not known to be superseded, or 0
	updateSequence uint64
	writeThrough   *writeThrough // set if the primary term has an epoch and no standby counts

	mode replica.Mode
	// pairedState is the result of State in ModePaired, and otherwise nil. The file system reads it under its own mutex.
	pairedState atomic.Pointer[replica.State]
	// Until quorumDeadline, a primary term that is alone shows lastMode, so that callers wait instead of failing.
	lastMode       replica.Mode
	quorumDeadline time.Duration // on the run clock
}

var _ replica.PrimaryTerm = (*PrimaryTerm)(nil)

// startPrimaryTermLocked starts a primary term that has no second party yet.
func (m *Machine) startPrimaryTermLocked() {
	position := m.getPositionLocked()
	if m.state.GetHistory().GetLeaseSessionId() == "" {
		m.state.History = &api.PairHistory{Stamps: m.state.GetHistory().GetStamps(), LeaseSessionId: identifier.Generate(m.config.Scheduler)}
	}
	m.idleDrafts.Purge()
	for _, held := range m.records.drafts {
		held.firstPosition = 0
	}
	m.primaryTerm = &PrimaryTerm{
		machine: m, records: m.records, leaseSessionID: m.state.GetHistory().GetLeaseSessionId(), writer: m.generateID(),
		startPosition: position, startCommitCount: m.disk.appliedCount, log: batchLog{startPosition: position}, quorumDeadline: m.readRunTimeLocked(),
	}
	m.logger.Info("serving", "lease_session", m.primaryTerm.leaseSessionID, "position", position)
	m.notifyLocked()
}

func (m *Machine) endPrimaryTermLocked(cause error) {
	if m.primaryTerm == nil {
		return
	}
	m.logger.Info("no longer serving", "cause", cause)
	m.dropEpochLocked()
	m.endStreamLocked(m.stream, cause)
	m.primaryTerm.log, m.primaryTerm = batchLog{}, nil
	m.notifyLocked()
}

// raiseRankLocked records a change of second party, and starts write-through mode unless a standby counts.
func (t *PrimaryTerm) raiseRankLocked() {
	m := t.machine
	switch rank := m.state.GetRank(); {
	case t.epoch == 0:
		m.state.Rank = &api.PairRank{Epoch: rank.GetEpoch(), Round: rank.GetRound(), Position: rank.GetPosition(), Resumption: rank.GetResumption() + 1}
	case t.epoch == rank.GetEpoch():
		m.state.Rank = &api.PairRank{Epoch: t.epoch, Round: rank.GetRound() + 1}
	default:
		m.state.Rank = &api.PairRank{Epoch: t.epoch}
	}
	if t.epoch != 0 {
		m.state.History = markLeasesUnwitnessed(m.state.GetHistory(), false)
	}
	m.state.Primary, t.ownsRank, t.writeThrough = m.config.Machine, true, nil
	t.rankPosition = t.applyLocked(nil)
	if m.stream == nil || m.stream.memberPosition == 0 {
		t.startWriteThroughLocked()
	}
	m.notifyLocked()
}

func (t *PrimaryTerm) updateModeLocked() {
	m, mode := t.machine, replica.ModeAlone
	if m.isPairedLocked() {
		mode = replica.ModePaired
	} else if t.writeThrough != nil && t.writeThrough.isWorking {
		mode = replica.ModeWriteThrough
	}
	if t.pairedState.Store(nil); mode == replica.ModePaired {
		t.pairedState.Store(&replica.State{Mode: mode, Epoch: t.epoch})
	}
	if mode == t.mode {
		return
	}
	m.logger.Info("changed mode", "mode", mode.String(), "epoch", t.epoch)
	t.mode, t.lastMode, t.quorumDeadline = mode, t.mode, m.readRunTimeLocked()+quorumTimeout+m.partner.timeout.Extra()
}

// advanceDurableLocked follows every fsync on this machine, the standby or the hub.
func (m *Machine) advanceDurableLocked() {
	t := m.primaryTerm
	if t == nil || m.disk.syncedCount <= t.startCommitCount {
		return
	}
	var position uint64
	if m.isPairedLocked() {
		position = m.stream.durablePosition
	} else if t.writeThrough != nil && t.writeThrough.storedPosition != 0 {
		if position = t.writeThrough.storedPosition; position >= t.savePosition {
			position = m.getPositionLocked() // the hub stores nothing of the later batches
		}
	}
	if position = min(position, m.disk.syncedPosition); position > t.durablePosition {
		t.durablePosition = position
		m.durablePositionMoved.Broadcast()
		m.progressMade.Broadcast()
	}
}

// WaitForEnd blocks until the machine must stop serving with this PrimaryTerm.
func (t *PrimaryTerm) WaitForEnd() {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	for t.isCurrentLocked() {
		t.machine.roleChanged.Wait()
	}
}

// HasEnded does not block.
func (t *PrimaryTerm) HasEnded() bool {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	return !t.isCurrentLocked()
}

func (t *PrimaryTerm) isCurrentLocked() bool { return t.machine.primaryTerm == t }

// LeaseSessionID implements replica.PrimaryTerm.
func (t *PrimaryTerm) LeaseSessionID() string { return t.leaseSessionID }

// State implements replica.PrimaryTerm.
func (t *PrimaryTerm) State() replica.State {
	if state := t.pairedState.Load(); state != nil {
		return *state
	}
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	if !t.isCurrentLocked() {
		return replica.State{}
	}
	if t.mode == replica.ModeAlone && t.machine.readRunTimeLocked() < t.quorumDeadline {
		return replica.State{Mode: t.lastMode, Epoch: t.epoch}
	}
	return replica.State{Mode: t.mode, Epoch: t.epoch}
}

// Get implements replica.PrimaryTerm. The Store must still be open.
func (t *PrimaryTerm) Get(key string) (replica.Record, bool) {
	draft := t.getDraft(key)
	value, isFound := t.machine.config.Store.Get(t.records.formatValueKey(key))
	if !isFound {
		return replica.Record{}, false
	}
	return replica.Record{Key: key, Value: value[stampBytes:], Draft: draft}, true
}

// Scan implements replica.PrimaryTerm. The Store must still be open. visit may use the PrimaryTerm.
func (t *PrimaryTerm) Scan(start, end string, visit func(replica.Record) bool) {
	t.records.scanValues(t.machine.config.Store, start, end, func(key string, value []byte) bool {
		return visit(replica.Record{Key: key, Value: bytes.Clone(value[stampBytes:]), Draft: t.getDraft(key)})
	})
}

func (t *PrimaryTerm) getDraft(key string) *api.Draft {
	if strings.HasPrefix(key, replica.PrefixCache) || strings.HasPrefix(key, replica.PrefixKnowledge) {
		return nil // most reads, which then need no mutex
	}
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	return t.records.getDraft(key)
}

// Apply implements replica.PrimaryTerm.
func (t *PrimaryTerm) Apply(records ...replica.Record) (position uint64) {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	if !t.isCurrentLocked() {
		return t.durablePosition + 1
	}
	return t.applyLocked(records)
}

func (t *PrimaryTerm) applyLocked(records []replica.Record) (position uint64) {
	m := t.machine
	m.state.History = extendHistory(m.state.GetHistory(), t.writer)
	stamp := getHead(m.state.GetHistory())
	position = stamp.GetPosition()
	if t.ownsRank {
		m.state.Rank = m.state.GetRank().WithPosition(position)
	}
	batch := make([]*api.PairRecord, len(records))
	for index, record := range records {
		batch[index] = &api.PairRecord{Key: []byte(record.Key), Delete: true, End: []byte(record.End)}
		if !record.Delete {
			batch[index] = &api.PairRecord{Key: []byte(record.Key), Value: record.Value, Draft: record.Draft, Stamp: stamp}
		}
		if record.KeepsStamp {
			if former := m.records.readRecord(m.config.Store, record.Key); former != nil {
				batch[index].Stamp = former.GetStamp()
			}
		}
		if strings.HasPrefix(record.Key, replica.PrefixSave) {
			t.savePosition = position
			m.noteUseLocked()
			t.markChangedLocked(record)
		}
	}
	m.storeLocked(m.stageRecordsLocked(m.records, batch))
	for _, record := range batch {
		if current := m.records.getDraft(string(record.GetKey())); record.GetDraft() != nil && current != nil {
			record.Draft = current // buildAppendLocked compares drafts by address
		}
	}
	t.log.appendBatch(batch)
	if !m.isPairedLocked() || len(records) == 0 || t.log.byteCount >= maxDeferredBytes {
		m.startFlushLocked()
	} else if slices.ContainsFunc(records, func(record replica.Record) bool { return !strings.HasPrefix(record.Key, replica.PrefixCache) }) {
		m.scheduleFlushLocked()
	}
	return position
}

// ReplicateDraft implements replica.PrimaryTerm. The bytes are fsynced or logged on this machine even if there is no quorum.
func (t *PrimaryTerm) ReplicateDraft(draft *api.Draft) error {
	if len(draft.GetSegments()) == 0 {
		return nil
	}
	m := t.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !t.isCurrentLocked() {
		return replica.ErrNoQuorum
	}
	held := m.holdDraftLocked(draft)
	defer m.releaseDraftsLocked(held)
	// Back-pressure: saves wait for a standby that lags, which would otherwise fall out of the log.
	for t.isCurrentLocked() && m.isPairedLocked() && t.log.byteCount > maxLagBytes {
		m.progressMade.Wait()
	}
	if m.logDraftLocked(held) && t.isCurrentLocked() && m.isPairedLocked() {
		return nil
	}
	failureLimit := held.uploadFailureCount + maxUploadFailureCount
	copyToSecondParty := func() (isCopied bool) {
		if s := m.stream; s != nil && s.memberPosition != 0 {
			m.startReplicationLocked(s, held)
			return held.isReplicatedTo(s)
		}
		if t.writeThrough != nil {
			m.startUploadLocked(held, true)
			return held.uploaded != nil
		}
		return false
	}
	copyToSecondParty()
	if err := m.syncDraftLocked(held); err != nil {
		return err
	}
	isCopied := false
	err := t.waitWithQuorumLocked(m.progressMade, func() bool {
		isCopied = copyToSecondParty()
		return isCopied || held.isCorrupt || held.uploadFailureCount >= failureLimit
	})
	switch {
	case err != nil:
		return err
	case held.isCorrupt:
		return content.ErrCorrupt
	case !isCopied:
		return fmt.Errorf("%w: %d uploads have failed", t.newQuorumErrorLocked(), maxUploadFailureCount)
	}
	return nil
}

// WaitDurable implements replica.PrimaryTerm. Records that precede the primary term count as its first batch.
func (t *PrimaryTerm) WaitDurable(position uint64) error {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	if position > t.machine.disk.duePosition {
		t.machine.startFlushLocked()
	}
	appliedCount := t.machine.disk.appliedCount
	err := t.waitWithQuorumLocked(t.machine.durablePositionMoved, func() bool { return t.durablePosition >= max(position, t.startPosition+1) })
	for err != nil && t.isCurrentLocked() && t.machine.disk.syncedCount < appliedCount {
		t.machine.startFlushLocked()
		t.machine.progressMade.Wait()
	}
	return err
}

// waitWithQuorumLocked blocks on cond until isDone returns true, the primary term ends, or it has been alone for too long.
func (t *PrimaryTerm) waitWithQuorumLocked(cond sched.Cond, isDone func() bool) error {
	m := t.machine
	for t.isCurrentLocked() {
		if isDone() {
			return nil
		}
		if t.mode != replica.ModeAlone {
			cond.Wait()
		} else if remaining := t.quorumDeadline - m.readRunTimeLocked(); remaining > 0 {
			cond.WaitTimeout(max(remaining, time.Millisecond))
		} else {
			break
		}
	}
	return t.newQuorumErrorLocked()
}

// newQuorumErrorLocked returns replica.ErrNoQuorum. It wraps content.ErrNoSpace too if the partner's disk is full.
func (t *PrimaryTerm) newQuorumErrorLocked() error {
	if m := t.machine; m.partner.isFull && t.isCurrentLocked() {
		return fmt.Errorf("%w: %w on %s", replica.ErrNoQuorum, content.ErrNoSpace, m.config.Partner)
	}
	return replica.ErrNoQuorum
}

// ReadStandbyClock implements replica.PrimaryTerm. It withholds an old reading, from which a later renewal
// would look expired.
func (t *PrimaryTerm) ReadStandbyClock() replica.ClockReading {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	if t.machine.now()-t.machine.partner.clockTime > heartbeatInterval+partnerTimeout {
		return replica.ClockReading{}
	}
	return t.machine.partner.clock
}

// Confirm implements replica.PrimaryTerm.
func (t *PrimaryTerm) Confirm(renewal replica.ClockReading, term time.Duration) error {
	m := t.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for {
		if err := t.waitWithQuorumLocked(m.roleChanged, func() bool { return t.mode != replica.ModeAlone }); err != nil {
			return err
		}
		if t.mode == replica.ModeWriteThrough {
			return replica.ErrNotPaired
		}
		response := m.confirmStreamLocked(m.stream)
		if response == nil {
			continue
		}
		if term != 0 && !m.isTermConfirmedLocked(m.decodePartnerClock(response), renewal, term) {
			return replica.ErrTermExpired
		}
		return nil
	}
}

// IsTermConfirmed implements replica.PrimaryTerm.
func (t *PrimaryTerm) IsTermConfirmed(renewal replica.ClockReading, term time.Duration) bool {
	t.machine.mutex.Lock()
	defer t.machine.mutex.Unlock()
	return t.mode == replica.ModePaired && t.machine.isTermConfirmedLocked(t.machine.partner.clock, renewal, term)
}

func (m *Machine) isTermConfirmedLocked(latest, renewal replica.ClockReading, term time.Duration) bool {
	isSameClock := renewal.Machine == m.config.Partner && renewal.BootID == latest.BootID
	return isSameClock && latest.Time < renewal.Time+term && !m.state.GetHistory().GetAreLeasesUnwitnessed()
}
