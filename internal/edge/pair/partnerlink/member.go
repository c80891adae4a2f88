package partnerlink

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/monitor"
)

const (
	// A standby whose storage fails is tried again after a delay that doubles between these limits.
	minRejoinDelay, maxRejoinDelay = 250 * time.Millisecond, 30 * time.Second
	// A partner with minSlowTickCount late ticks would delay saves, and be given up again.
	minSlowTickCount = 8
)

// Member returns the partner's description of itself, or nil while it does not answer.
func (l *Link) Member() *api.PairMember { return l.member }

// QueryTime returns a time after which Member was true.
func (l *Link) QueryTime() time.Duration { return l.queryTime }

// ObserveMember records the response to a call of a stream that started at queryTime.
func (l *Link) ObserveMember(member *api.PairMember, queryTime time.Duration) {
	if l.member, l.queryTime = member, queryTime; member.GetLateTickCount() > 0 {
		l.lateUntil = max(l.lateUntil, queryTime+time.Second)
	}
}

// ObserveProbe is ObserveMember for a probe. member is nil if the probe failed.
func (l *Link) ObserveProbe(member *api.PairMember, queryTime time.Duration) (hasProcessChanged bool) {
	hasProcessChanged = member.GetProcessId() != l.member.GetProcessId()
	l.member, l.queryTime, l.isFull = member, queryTime, l.isFull && member != nil
	if member != nil {
		l.absentTime = queryTime
	}
	return hasProcessChanged
}

// ObserveJoin records that this machine follows sender.
func (l *Link) ObserveJoin(sender *api.PairMember) {
	l.member, l.absentTime, l.verifiedProcessID = sender, l.config.Monitor.Now(), 0
}

// ObservePrimaryLoss records that this machine no longer follows the partner.
func (l *Link) ObservePrimaryLoss() { l.member, l.isPrimarySlow = nil, false }

// ObserveStandbyLoss records the end of a stream to the partner that began at startTime.
// It ends that stream's calls, in which users may be waiting.
func (l *Link) ObserveStandbyLoss(cause error, startTime time.Duration) {
	l.cancelCount++
	l.config.Peer.CancelCalls()
	l.member, l.isFull = nil, errors.Is(cause, content.ErrNoSpace)
	if errors.Is(cause, ErrStorage) {
		now := l.config.Monitor.Now()
		if now-startTime > maxRejoinDelay {
			l.rejoinDelay = 0
		}
		l.rejoinDelay = min(max(2*l.rejoinDelay, minRejoinDelay), maxRejoinDelay)
		l.rejoinTime = now + l.rejoinDelay
	}
}

// RejoinTime is the end of the delay after the last failure of the standby's storage, or 0.
func (l *Link) RejoinTime() time.Duration { return l.rejoinTime }

// IsAbsent reports a partner that does not answer, and has had time to start.
func (l *Link) IsAbsent() bool { return l.member == nil && l.config.Monitor.Now() >= l.absentTime }

// IsFull reports that the last stream ended for lack of space on the partner, which has answered since.
func (l *Link) IsFull() bool { return l.isFull }

// IsCurrent reports whether the partner answers, and has all that it is known to have fsynced.
func (l *Link) IsCurrent() bool {
	rank := l.member.GetRank()
	return rank != nil && rank.Compare(l.config.Store.State().GetPartnerRank()) >= 0
}

// SetVerified records that the registry found this machine in sync, in a call that began while the partner's process had processID.
func (l *Link) SetVerified(processID uint64) (hasChanged bool) {
	hasChanged, l.verifiedProcessID = processID != l.verifiedProcessID, processID
	return hasChanged
}

// AwaitsVerification reports whether the partner answers from another process than that of the last SetVerified.
func (l *Link) AwaitsVerification() bool {
	return l.member != nil && l.member.GetProcessId() != l.verifiedProcessID
}

// IsOnlyPartnerStarved reports whether the partner gets too little CPU time and this machine enough.
func (l *Link) IsOnlyPartnerStarved() bool {
	return l.member.GetLateTickCount() >= minSlowTickCount && l.config.Monitor.RunClock().CountLateTicks() <= monitor.MaxHealthyTickCount
}
