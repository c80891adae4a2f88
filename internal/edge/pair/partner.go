package pair

import (
	"errors"
	"fmt"
	"math/bits"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
)

// When the LAN is cut, the primary notices within heartbeatInterval + partnerTimeout, and so reaches
// the registry before the standby, which needs silenceTimeout - heartbeatInterval + partnerTimeout or more.
const (
	heartbeatInterval = 200 * time.Millisecond
	silenceTimeout    = 500 * time.Millisecond // then the standby asks the primary whether it still sends
	partnerTimeout    = 900 * time.Millisecond
	// ordinaryLatency exceeds that of a call without an fsync between two unloaded machines.
	ordinaryLatency = 100 * time.Millisecond

	// These replace the first two after idleDelay without a write-open or a save; see journal/idle-filer.md.
	// idleHeartbeatInterval is below silenceTimeout, which a standby of an older version always applies.
	idleHeartbeatInterval = 480 * time.Millisecond
	idleSilenceTimeout    = 1060 * time.Millisecond
	idleDelay             = 30 * time.Second
)

// After a start, a machine waits this long for its partner before it serves without it.
const (
	restartDelay     = 1500 * time.Millisecond
	firstStartDelay  = 3 * time.Second // an empty disk, on the machine with the lower name
	secondStartDelay = 6 * time.Second // an empty disk, on the other machine
)

var errOutranked = errors.New("the partner has a higher rank")

// partnerView is what a machine knows of its partner.
type partnerView struct {
	member     *api.PairMember // nil while the partner does not answer
	queryTime  time.Duration   // member was true at some time after this
	absentTime time.Duration   // before this, a partner that does not answer may still be starting
	// salvageTime is the start of the call whose response gave PairState.PartnerSalvageCount.
	salvageTime time.Duration
	clock       replica.ClockReading
	clockTime   time.Duration // when clock arrived
	// verifiedProcessID names a process of the partner that ran before the registry last found this machine
	// in sync. A takeover since then would show in that process's rank, whatever happened to its disk before.
	verifiedProcessID uint64
	// timeout follows the lateness of the partner's responses, or on a standby that of its requests.
	timeout     lease.AdaptiveTimeout
	rejoinTime  time.Duration
	rejoinDelay time.Duration
	isFull      bool // the last stream ended for lack of space on the partner, which has answered since
}

func (m *Machine) getStartupDelayLocked() time.Duration {
	switch {
	case m.state.GetRank() != nil:
		return restartDelay
	case m.config.Machine < m.config.Partner:
		return firstStartDelay
	default:
		return secondStartDelay
	}
}

func (m *Machine) describeLocked() *api.PairMember {
	member := &api.PairMember{
		Rank: m.state.GetRank(), Primary: m.state.GetPrimary(), DiskId: m.state.GetDiskId(), ProcessId: m.processID, Nonce: m.nonce,
		IsDiskCopied: m.state.GetIsDiskCopied(), LateTickCount: uint32(bits.OnesCount32(m.runClock.lateTicks)),
		SalvageCount: m.countSalvageLocked(),
	}
	if m.stream != nil {
		member.StreamId = m.stream.id
	}
	if !m.disk.lacksDrafts {
		member.Head = getHead(m.state.GetHistory())
	}
	return member
}

// outranksLocked is true on exactly one of two machines. Equal ranks have the same primary.
func (m *Machine) outranksLocked(partner *api.PairMember) bool {
	if order := m.state.GetRank().Compare(partner.GetRank()); order != 0 {
		return order > 0
	}
	return m.state.GetPrimary() == m.config.Machine
}

func (m *Machine) decodePartnerClock(response *api.PairResponse) replica.ClockReading {
	return replica.ClockReading{Machine: m.config.Partner, BootID: response.GetBootId(), Time: time.Duration(response.GetClock())}
}

// streamVersion is the format version of a primary's requests. During an upgrade a new machine follows an old
// one, and both answer probes, but an old machine does not follow a new one, whose records it could not serve.
const streamVersion = 6

// callPartnerLocked blocks for one call, and records the partner's clock.
func (m *Machine) callPartnerLocked(request *api.PairRequest, timeout time.Duration) (response *api.PairResponse, err error) {
	if request.FormatVersion = formatVersion; request.GetBody() != nil {
		request.FormatVersion = streamVersion
	}
	startTime := m.now()
	err = m.retryWhileStarvedLocked(timeout, func(timeout time.Duration) (err error) {
		sched.RunUnlocked(&m.mutex, func() { response, err = m.config.Peer.Call(request, timeout) })
		return err
	})
	if err != nil {
		return nil, err
	}
	if response.GetIsFull() {
		return nil, fmt.Errorf("%w: %w", errStandbyStorage, content.ErrNoSpace)
	}
	if response.GetIsStorageError() {
		return nil, fmt.Errorf("%w: %s", errStandbyStorage, response.GetError())
	}
	if response.GetError() != "" {
		return nil, fmt.Errorf("refused by %s: %s", m.config.Partner, response.GetError())
	}
	if startTime >= m.partner.salvageTime {
		m.partner.salvageTime = startTime
		m.storePartnerSalvageCountLocked(response.GetMember().GetSalvageCount())
	}
	m.partner.clock = m.decodePartnerClock(response)
	m.partner.clockTime = m.now()
	if !request.GetAppend().GetWaitForSync() && request.GetCopy() == nil {
		m.partner.timeout.Observe(m.now(), m.now()-startTime-ordinaryLatency)
	}
	return response, nil
}

// runPartnerLoopLocked watches the partner, and starts a stream when this machine should be the primary.
func (m *Machine) runPartnerLoopLocked() {
	for !m.isClosed {
		switch {
		case m.stream != nil:
			m.sendHeartbeatsLocked(m.stream)
		case m.following != nil && m.now() < m.following.computeProbeTime():
			m.roleChanged.WaitTimeout(m.following.computeProbeTime() - m.now())
		default:
			m.probePartnerLocked()
			if !m.mayPairLocked() || !m.startStreamLocked() {
				m.roleChanged.WaitTimeout(heartbeatInterval)
			}
		}
	}
}

func (m *Machine) probePartnerLocked() {
	nonce, queryTime := m.nonce, m.now()
	response, err := m.callPartnerLocked(&api.PairRequest{}, partnerTimeout)
	if m.nonce != nonce || m.isClosed {
		return
	}
	member := response.GetMember()
	if f := m.following; f != nil {
		if member.GetStreamId() == f.streamID {
			f.contactTime = m.now()
		}
		if f.contactTime > queryTime || member.GetStreamId() == f.streamID {
			return
		}
		m.stopFollowingLocked(errors.Join(errors.New("the primary has stopped sending"), err))
	}
	hasChanged := member.GetProcessId() != m.partner.member.GetProcessId()
	m.partner.member, m.partner.queryTime, m.partner.isFull = member, queryTime, m.partner.isFull && member != nil
	if member != nil {
		m.partner.absentTime = queryTime
		if !m.outranksLocked(member) {
			m.endPrimaryTermLocked(errOutranked)
		}
	}
	if hasChanged {
		m.notifyLocked()
	}
}

// mayPairLocked reports whether the two machines together form a quorum. Without the registry they do only
// if neither has lost writes, because a lost disk may have held a takeover.
func (m *Machine) mayPairLocked() bool {
	partner := m.partner.member
	if m.primaryTerm == nil || partner == nil || !m.disk.isAvailable() || m.isHandingOverLocked() || m.hub.isOutOfSync || m.now() < m.partner.rejoinTime {
		return false
	}
	if m.isHubFasterThanPartnerLocked() {
		return false
	}
	if partner.GetProcessId() == m.partner.verifiedProcessID {
		return true
	}
	return m.hub.isUnreachable && m.isPartnerCurrentLocked() && !partner.GetIsDiskCopied() && !m.state.GetIsDiskCopied()
}

// isPartnerCurrentLocked reports whether the partner answers, and has all that it is known to have fsynced.
func (m *Machine) isPartnerCurrentLocked() bool {
	rank := m.partner.member.GetRank()
	return rank != nil && rank.Compare(m.state.GetPartnerRank()) >= 0
}
