package pair

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/replica"
)

// After a start, a machine waits this long for its partner before it serves without it.
const (
	restartDelay     = 1500 * time.Millisecond
	firstStartDelay  = 3 * time.Second // an empty disk, on the machine with the lower name
	secondStartDelay = 6 * time.Second // an empty disk, on the other machine
)

// retryInterval separates the attempts of a machine that has no partner, or no epoch.
const retryInterval = 200 * time.Millisecond

var errOutranked = errors.New("the partner has a higher rank")

func (m *Machine) getStartupDelayLocked() time.Duration {
	switch {
	case m.store.State().GetRank() != nil:
		return restartDelay
	case m.config.Machine < m.config.Partner:
		return firstStartDelay
	default:
		return secondStartDelay
	}
}

func (m *Machine) describeLocked() *api.PairMember {
	state := m.store.State()
	member := &api.PairMember{
		Rank: state.GetRank(), Primary: state.GetPrimary(), DiskId: state.GetDiskId(), ProcessId: m.processID, Nonce: m.nonce,
		IsDiskCopied: state.GetIsDiskCopied(), LateTickCount: m.monitor.RunClock().CountLateTicks(), SalvageCount: m.salvage.CountRecords(),
	}
	if sender := m.getSenderLocked(); sender != nil {
		member.StreamId = sender.ID()
	}
	if !m.drafts.LacksBytes() {
		member.Head = m.store.Head()
	}
	return member
}

// runPartnerLoopLocked watches the partner, and starts a stream when this machine should be the primary.
func (m *Machine) runPartnerLoopLocked() {
	for !m.monitor.IsClosed() {
		switch sender := m.getSenderLocked(); {
		case sender != nil:
			sender.SendHeartbeats()
		case m.following != nil && m.monitor.Now() < m.following.ComputeProbeTime():
			m.monitor.RoleChanged.WaitTimeout(m.following.ComputeProbeTime() - m.monitor.Now())
		default:
			m.probePartnerLocked()
			if !m.mayPairLocked() || !m.startStreamLocked() {
				m.monitor.RoleChanged.WaitTimeout(retryInterval)
			}
		}
	}
}

func (m *Machine) probePartnerLocked() {
	nonce, queryTime := m.nonce, m.monitor.Now()
	response, err := m.partner.Call(&api.PairRequest{}, m.partner.GetCallTimeout()+stream.ProbeMargin)
	if m.nonce != nonce || m.monitor.IsClosed() {
		return
	}
	member := response.GetMember()
	if m.following != nil {
		if m.following.ObserveProbe(member, queryTime) {
			return
		}
		m.stopFollowingLocked(errors.Join(errors.New("the primary has stopped sending"), err))
	}
	hasProcessChanged := m.partner.ObserveProbe(member, queryTime)
	if member != nil && !m.store.Outranks(member) {
		m.endPrimaryTermLocked(errOutranked)
	}
	if hasProcessChanged {
		m.monitor.BroadcastAll()
	}
}

// mayPairLocked reports whether the two machines together form a quorum. Without the registry they do only
// if neither has lost writes, because a lost disk may have held a takeover.
func (m *Machine) mayPairLocked() bool {
	partner := m.partner.Member()
	if m.primaryTerm == nil || partner == nil || !m.store.Flusher().IsAvailable() || m.isHandingOverLocked() || m.claim.isOutOfSync ||
		m.monitor.Now() < m.partner.RejoinTime() {
		return false
	}
	if m.primaryTerm.mode.current == replica.ModeWriteThrough && m.partner.IsOnlyPartnerStarved() {
		return false // the hub is the faster second party
	}
	if !m.partner.AwaitsVerification() {
		return true
	}
	return m.registry.IsUnreachable() && m.partner.IsCurrent() && !partner.GetIsDiskCopied() && !m.store.State().GetIsDiskCopied()
}

// startStreamLocked blocks to ask the partner to follow, and returns false if it does not.
func (m *Machine) startStreamLocked() bool {
	sender := m.primaryTerm.createSenderLocked(m.newStreamConfig())
	return sender.Start(m.describeLocked(), m.primaryTerm.writerID)
}

// Handle serves a request from the partner's Config.Peer. It may block.
func (m *Machine) Handle(request *api.PairRequest) *api.PairResponse {
	var cpuShare float64
	if request.GetMeasuresCpuShare() {
		cpuShare = m.measureCPUShare()
	}
	m.monitor.Lock()
	defer m.monitor.Unlock()
	err, hasBlocks := m.handleLocked(request), true
	if hold := request.GetHold(); hold != nil && err == nil {
		hasBlocks, err = m.following.HandleHold(hold)
	}
	var exported []*api.PairHold
	if rank := request.GetListHolds(); rank != nil && err == nil {
		exported, err = m.exportHoldsLocked(rank)
	}
	if err != nil {
		isFull := errors.Is(err, content.ErrNoSpace)
		return &api.PairResponse{Error: err.Error(), IsStorageError: isFull || errors.Is(err, stream.ErrPayloadsRefused), IsFull: isFull}
	}
	response := &api.PairResponse{Member: m.describeLocked(), BootId: m.config.Scheduler.BootID(), Clock: int64(m.monitor.Now()), LacksBlocks: !hasBlocks, Holds: exported,
		CpuShare: cpuShare}
	if collect := request.GetCollect(); collect != nil {
		response.Records, response.NextKey = m.following.ListUnmatchedUserRecords(collect)
	}
	return response
}

func (m *Machine) handleLocked(request *api.PairRequest) error {
	isCurrentStream := m.following != nil && m.following.StreamID() == request.GetStreamId()
	switch {
	case request.GetFormatVersion() > partnerlink.StreamVersion:
		return fmt.Errorf("the request has format version %d, above %d", request.GetFormatVersion(), partnerlink.StreamVersion)
	case m.monitor.IsClosed(), m.isClosing:
		return monitor.ErrClosed
	case !m.store.Flusher().IsAvailable():
		return errors.New("the disk has not completed an fsync in time")
	case m.isHandingOverLocked():
		return errStarved
	case request.GetBody() == nil, request.GetListHolds() != nil, request.GetJoin() != nil && isCurrentStream:
		return nil
	case request.GetJoin() != nil:
		return m.startFollowingLocked(request.GetStreamId(), request.GetJoin())
	case !isCurrentStream:
		return stream.ErrUnknownStream
	}
	return m.following.Handle(request)
}

func (m *Machine) startFollowingLocked(streamID uint64, join *api.PairJoin) error {
	if join.GetNonce() != m.nonce {
		return errors.New("this machine has changed its role since the probe")
	}
	if m.store.Outranks(join.GetSender()) {
		return errors.New("this machine has the higher rank")
	}
	m.endPrimaryTermLocked(errOutranked)
	m.stopFollowingLocked(errors.New("the primary has started a new stream"))
	m.monitor.Logger.Info("following the partner")
	m.nonce = m.monitor.GenerateID()
	m.resetClaimLocked()
	m.following = stream.NewReceiver(m.newStreamConfig(), streamID, join)
	m.monitor.BroadcastAll()
	return nil
}

func (m *Machine) stopFollowingLocked(cause error) {
	if m.following != nil {
		m.following.End(cause)
		m.following, m.nonce = nil, m.monitor.GenerateID()
		m.monitor.BroadcastAll()
	}
}
