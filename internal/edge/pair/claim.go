package pair

import (
	"errors"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

const (
	hubTimeout              = 3 * time.Second
	hubRetryDelay           = 100 * time.Millisecond
	maxTimeoutDoublingCount = 6
	claimRetryInterval      = 400 * time.Millisecond
	// A machine takes the epoch from a partner whose revision has stood still for holderTimeout. It waits
	// newSessionTimeout if it must start a new lease session, which blocks the office's files for a term.
	holderTimeout     = 4 * time.Second
	newSessionTimeout = 15 * time.Second
	// maxObservationGap bounds what one answer adds to that time, so that an outage of the hub does not count.
	maxObservationGap = time.Second
)

var errOutOfSync = errors.New("this machine may lack acknowledged saves")

// hubView is what a machine knows of the registry. It is reset when the machine starts to follow.
type hubView struct {
	isUnreachable   bool // the last call failed
	isPackCollected bool // the last call named a pack that garbage collection has condemned
	isOutOfSync     bool
	// listFailureCount doubles the timeout for a page of stored records.
	listFailureCount int
	claimID          uint64 // repeated until the claim takes effect here

	refusal                           *api.RegistryEntry // the last one
	firstRefusalTime, lastRefusalTime time.Duration      // at the refusal's revision
	holderSilence                     time.Duration
}

// runHubLoopLocked makes all calls to the registry, one at a time.
func (m *Machine) runHubLoopLocked() {
	for !m.isClosed {
		switch t := m.primaryTerm; {
		case t != nil && t.writeThrough != nil:
			t.runWriteThroughLocked(t.writeThrough)
		case t != nil && t.epoch != 0:
			t.reportFloorLocked()
		case m.mayClaimLocked():
			m.claimEpochLocked()
		case m.following != nil:
			m.roleChanged.Wait()
		default:
			m.roleChanged.WaitTimeout(heartbeatInterval)
		}
	}
}

func (m *Machine) mayClaimLocked() bool {
	if m.isClosed || m.following != nil || !m.disk.isAvailable() || m.isHandingOverLocked() {
		return false
	}
	if m.partner.member == nil {
		return m.now() >= m.partner.absentTime
	}
	return m.outranksLocked(m.partner.member)
}

// callRegistryLocked blocks for one call. It returns nil if the call fails, or if the machine has followed
// its partner or lost its disk meanwhile. The timeout doubles for each of failureCount, so that a call that is too
// large for the link ends at last.
func (m *Machine) callRegistryLocked(request *api.RegistryRequest, failureCount int) *api.RegistryResponse {
	nonce := m.nonce
	var response *api.HubResponse
	var err error
	timeout := max(hubTimeout*m.runClock.getSlowdown(), hubTimeout<<min(failureCount, maxTimeoutDoublingCount))
	sched.RunUnlocked(&m.mutex, func() {
		response, err = control.Call(m.config.Hub, &api.HubRequest{Body: &api.HubRequest_Registry{Registry: request}}, timeout)
	})
	if m.nonce != nonce || m.isClosed || m.disk.isHung {
		return nil
	}
	if m.hub.isPackCollected = control.GetCode(err) == api.HubError_UPLOAD_AGAIN; m.hub.isPackCollected {
		return nil
	}
	if err != nil && !m.hub.isUnreachable {
		m.logger.Warn("cannot reach the registry", "error", err)
	}
	m.hub.isUnreachable = err != nil
	return response.GetRegistry()
}

// claimEpochLocked blocks for one attempt to get an epoch.
func (m *Machine) claimEpochLocked() {
	if m.hub.claimID == 0 {
		m.hub.claimID = m.generateID()
	}
	claim := &api.RegistryClaim{Machine: m.config.Machine, ClaimId: m.hub.claimID, Rank: m.state.GetRank()}
	// The floor lags in paired mode, so only the partner can show that a copied disk lacks no save.
	claim.IsOutOfSync = m.state.GetIsDiskCopied() && !m.isPartnerCurrentLocked()
	if m.isHolderInactiveLocked() {
		claim.ExpectedRevision = m.hub.refusal.GetRevision()
	}
	partnerProcessID := m.partner.member.GetProcessId()
	response := m.callRegistryLocked(&api.RegistryRequest{Body: &api.RegistryRequest_Claim{Claim: claim}}, 0)
	if response == nil {
		m.hub.refusal = nil
		if m.primaryTerm == nil && m.hub.isUnreachable && m.state.GetRank() != nil && m.mayClaimLocked() {
			m.startPrimaryTermLocked()
		}
		m.sleepLocked(hubRetryDelay)
		return
	}
	if !m.mayClaimLocked() {
		return // the partner has appeared, with saves that the registry may not know of
	}
	entry := response.GetEntry()
	if m.hub.isOutOfSync = claim.GetIsOutOfSync() || claim.GetRank().Compare(entry.GetFloor()) < 0; m.hub.isOutOfSync {
		m.endPrimaryTermLocked(errOutOfSync)
	}
	if !response.GetIsAccepted() {
		m.observeRefusalLocked(entry)
		m.sleepLocked(claimRetryInterval)
		return
	}
	if m.hub.isOutOfSync && !m.replaceRecordsLocked(entry) {
		return
	}
	repaired, isListed := m.listIntactCopiesLocked(entry.GetEpoch())
	if !isListed {
		return
	} else if len(repaired) > 0 {
		m.endPrimaryTermLocked(errDraftsRepaired) // its file system holds the damaged drafts
	}
	m.logger.Info("claimed an epoch", "epoch", entry.GetEpoch())
	if m.primaryTerm == nil {
		m.startPrimaryTermLocked()
	}
	m.hub, m.partner.verifiedProcessID, m.state.IsDiskCopied = hubView{}, partnerProcessID, false
	t := m.primaryTerm
	if t.epoch = entry.GetEpoch(); t.mode == replica.ModeAlone {
		t.lastMode, t.quorumDeadline = replica.ModeWriteThrough, m.readRunTimeLocked()+quorumTimeout
	}
	t.raiseRankLocked()
	if t.durablePosition == 0 {
		t.extendDeltaLocked(t.startPosition)
	}
	if len(repaired) > 0 {
		t.applyLocked(repaired)
	}
}

func (m *Machine) observeRefusalLocked(entry *api.RegistryEntry) {
	hub, now := &m.hub, m.now()
	if hub.refusal.GetRevision() == entry.GetRevision() {
		hub.holderSilence += min(now-hub.lastRefusalTime, maxObservationGap)
	} else {
		hub.firstRefusalTime, hub.holderSilence = now, 0
	}
	hub.refusal, hub.lastRefusalTime = entry, now
}

// isHolderInactiveLocked reports whether the machine may override the last refusal. Safety does not depend
// on the answer, because the claim fences the holder.
func (m *Machine) isHolderInactiveLocked() bool {
	switch hub := &m.hub; {
	case hub.refusal == nil:
		return false
	case m.partner.member != nil:
		return m.partner.queryTime > hub.firstRefusalTime // and this machine outranks it
	case hub.isOutOfSync && !m.canUseStoredRecordsLocked(hub.refusal):
		return hub.holderSilence >= newSessionTimeout
	default:
		return hub.holderSilence >= holderTimeout
	}
}

// canUseStoredRecordsLocked reports whether the hub holds every acknowledged save. A disk that the holder did
// not know may have replaced one with which it paired, and acknowledged more saves, during an outage.
func (m *Machine) canUseStoredRecordsLocked(entry *api.RegistryEntry) bool {
	return entry.GetIsDrained() && slices.Contains(entry.GetDiskIds(), m.state.GetDiskId())
}

// listStoredRecordsLocked blocks to read the records of all sets at the hub, the oldest set first.
func (m *Machine) listStoredRecordsLocked(epoch uint64) (stored []*api.PairRecord, isListed bool) {
	for list := (&api.RegistryList{Epoch: epoch}); ; {
		response := m.callRegistryLocked(&api.RegistryRequest{Body: &api.RegistryRequest_List{List: list}}, m.hub.listFailureCount)
		if !response.GetIsAccepted() {
			m.hub.listFailureCount++
			m.sleepLocked(hubRetryDelay)
			return nil, false
		}
		stored = append(stored, response.GetRecords()...)
		if len(response.GetCursor()) == 0 {
			return stored, true
		}
		list = &api.RegistryList{Epoch: epoch, Cursor: response.GetCursor()}
	}
}

// replaceRecordsLocked blocks to prepare the takeover of a machine that is out of sync. It continues from the
// hub's records if they are complete, by themselves or with its own, and otherwise starts a new lease session and salvages them.
func (m *Machine) replaceRecordsLocked(entry *api.RegistryEntry) (isReplaced bool) {
	stored, isListed := m.listStoredRecordsLocked(entry.GetEpoch())
	if !isListed {
		return false
	}
	var writes []kv.Write
	history := entry.GetHistory()
	merged, mergedHistory := m.mergeDeltaLocked(entry, stored)
	stored = slices.DeleteFunc(stored, func(record *api.PairRecord) bool {
		return !strings.HasPrefix(string(record.GetKey()), replica.PrefixSave)
	})
	switch {
	case m.canUseStoredRecordsLocked(entry):
	case mergedHistory != nil:
		m.logger.Info("continuing from this disk and the changes at the hub")
		stored, history = merged, mergedHistory
	default:
		history = &api.PairHistory{LeaseSessionId: identifier.Generate(m.config.Scheduler)}
		m.logger.Warn("taking over without some acknowledged saves", "lease_session", history.GetLeaseSessionId())
		markers := slices.DeleteFunc(slices.Concat(m.records.listSaveRecords(m.config.Store), stored), func(record *api.PairRecord) bool {
			return !strings.HasPrefix(string(record.GetKey()), replica.PrefixWriteMarker)
		})
		writes = m.stageSalvageLocked(slices.DeleteFunc(stored, (*api.PairRecord).GetIsDraftMissing), "")
		stored = markers
	}
	if history.GetLeaseSessionId() != m.state.GetHistory().GetLeaseSessionId() {
		m.state.MayLackSaves = true // also if the partner started that lease session, and may not have finished its salvage
	}
	unmatched := m.listUnmatchedLocked(history, stored)
	writes = append(writes, m.stageSalvageLocked(unmatched, m.findAbandonedSessionLocked(entry.GetHistory()))...)
	for _, prefix := range []string{replica.PrefixSave, replica.PrefixLease, replica.PrefixCache} {
		writes = append(writes, m.stageClearLocked(m.records, prefix, kv.ComputePrefixEnd(prefix))...)
	}
	// A batch of its own keeps the partner from taking these records for a continuation of its own.
	m.state.History = extendHistory(history, m.generateID())
	m.state.Rank, m.state.Primary = &api.PairRank{Epoch: entry.GetEpoch()}, m.config.Machine
	m.commitLocked(append(writes, m.stageRecordsLocked(m.records, stored)...))
	return true
}

// dropEpochLocked stops all use of the primary term's epoch.
func (m *Machine) dropEpochLocked() {
	if t := m.primaryTerm; t != nil {
		t.epoch, t.writeThrough = 0, nil
		m.notifyLocked()
	}
}
