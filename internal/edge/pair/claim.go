package pair

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/registryclient"
)

const (
	claimRetryInterval = 400 * time.Millisecond
	// newSessionTimeout replaces registryclient.HolderTimeout if the machine must start a new lease session, which
	// blocks the office's files for a term.
	newSessionTimeout = 15 * time.Second
	// maxObservationGap bounds what one answer adds to the holder's silence, so that an outage of the hub does not count.
	maxObservationGap = time.Second
)

var errOutOfSync = errors.New("this machine may lack acknowledged saves")

// claim is a machine's attempt to get an epoch. It ends when the machine has one, or starts to follow.
type claim struct {
	id          uint64 // repeated until the claim takes effect here
	isOutOfSync bool

	refusal                           *api.RegistryEntry // the last one
	firstRefusalTime, lastRefusalTime time.Duration      // at the refusal's revision
	holderSilence                     time.Duration
}

func (c *claim) observeRefusal(entry *api.RegistryEntry, now time.Duration) {
	if c.refusal.GetRevision() == entry.GetRevision() {
		c.holderSilence += min(now-c.lastRefusalTime, maxObservationGap)
	} else {
		c.firstRefusalTime, c.holderSilence = now, 0
	}
	c.refusal, c.lastRefusalTime = entry, now
}

func (m *Machine) resetClaimLocked() {
	m.claim = claim{}
	m.registry.Reset()
}

// runHubLoopLocked starts all calls to the registry.
func (m *Machine) runHubLoopLocked() {
	for !m.monitor.IsClosed() {
		switch t := m.primaryTerm; {
		case t != nil && t.epoch != 0:
			t.updateRegistryLocked()
		case m.mayClaimLocked():
			m.claimEpochLocked()
		case m.following != nil:
			m.monitor.RoleChanged.Wait()
		default:
			m.monitor.RoleChanged.WaitTimeout(retryInterval)
		}
	}
}

func (m *Machine) mayClaimLocked() bool {
	if m.monitor.IsClosed() || m.isClosing || m.following != nil || !m.store.Flusher().IsAvailable() || m.isHandingOverLocked() {
		return false
	}
	if m.partner.Member() == nil {
		return m.partner.IsAbsent()
	}
	return m.store.Outranks(m.partner.Member())
}

// claimEpochLocked blocks for one attempt to get an epoch.
func (m *Machine) claimEpochLocked() {
	if m.primaryTerm == nil {
		if m.gatherHoldsLocked(); !m.mayClaimLocked() {
			return
		}
	}
	partnerProcessID := m.partner.Member().GetProcessId()
	entry := m.sendClaimLocked()
	if entry == nil || m.claim.isOutOfSync && !m.replaceRecordsLocked(entry) {
		return
	}
	repaired, isListed := m.listIntactCopiesLocked(entry.GetEpoch())
	if !isListed {
		return
	} else if len(repaired) > 0 {
		m.endPrimaryTermLocked(errDraftsRepaired) // its file system holds the damaged drafts
	}
	m.monitor.Logger.Info("claimed an epoch", "epoch", entry.GetEpoch())
	if m.primaryTerm == nil {
		m.startPrimaryTermLocked()
	}
	m.resetClaimLocked()
	m.partner.SetVerified(partnerProcessID)
	m.store.ClearDiskCopied()
	m.primaryTerm.installEpochLocked(entry.GetEpoch())
	if len(repaired) > 0 {
		m.primaryTerm.applyLocked(repaired)
	}
}

// sendClaimLocked blocks for one call, and returns the registry's entry if the machine may use the epoch. Otherwise
// it returns nil when the next attempt is due.
func (m *Machine) sendClaimLocked() *api.RegistryEntry {
	if m.claim.id == 0 {
		m.claim.id = m.monitor.GenerateID()
	}
	state := m.store.State()
	request := &api.RegistryClaim{Machine: m.config.Machine, ClaimId: m.claim.id, Rank: state.GetRank()}
	// The floor lags in paired mode, so only the partner can show that a copied disk lacks no save.
	request.IsOutOfSync = state.GetIsDiskCopied() && !m.partner.IsCurrent()
	if m.isHolderInactiveLocked() {
		request.ExpectedRevision = m.claim.refusal.GetRevision()
	}
	response := m.registry.Call(&api.RegistryRequest{Body: &api.RegistryRequest_Claim{Claim: request}}, 0)
	if response == nil {
		m.claim.refusal = nil
		if m.primaryTerm == nil && m.registry.IsUnreachable() && state.GetRank() != nil && m.mayClaimLocked() {
			m.startPrimaryTermLocked()
		}
		m.monitor.Sleep(registryclient.RetryDelay)
		return nil
	}
	if !m.mayClaimLocked() {
		return nil // the partner has appeared, with saves that the registry may not know of
	}
	entry := response.GetEntry()
	if m.claim.isOutOfSync = request.GetIsOutOfSync() || request.GetRank().Compare(entry.GetFloor()) < 0; m.claim.isOutOfSync {
		m.endPrimaryTermLocked(errOutOfSync)
	}
	if !response.GetIsAccepted() {
		m.claim.observeRefusal(entry, m.monitor.Now())
		m.monitor.Sleep(claimRetryInterval)
		return nil
	}
	return entry
}

// isHolderInactiveLocked reports whether the machine may override the last refusal. Safety does not depend
// on the answer, because the claim fences the holder.
func (m *Machine) isHolderInactiveLocked() bool {
	switch c := &m.claim; {
	case c.refusal == nil:
		return false
	case m.partner.Member() != nil:
		return m.partner.QueryTime() > c.firstRefusalTime // and this machine outranks it
	case c.isOutOfSync && !m.canUseStoredRecordsLocked(c.refusal):
		return c.holderSilence >= newSessionTimeout
	default:
		return c.holderSilence >= registryclient.HolderTimeout
	}
}
