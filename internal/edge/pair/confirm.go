package pair

import (
	"time"

	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/replica"
)

// ReadStandbyClock implements replica.PrimaryTerm. It withholds an old reading, from which a later renewal
// would look expired.
func (t *PrimaryTerm) ReadStandbyClock() replica.ClockReading {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	reading, arrivalTime := t.partner.LatestClock()
	if t.monitor.Now()-arrivalTime > stream.HeartbeatInterval+partnerlink.CallTimeout+partnerlink.OverloadGrace {
		return replica.ClockReading{}
	}
	return reading
}

// StartSync implements replica.PrimaryTerm.
func (t *PrimaryTerm) StartSync(position uint64) {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	if t.isCurrentLocked() {
		t.startSyncLocked(position)
	}
}

func (t *PrimaryTerm) startSyncLocked(position uint64) {
	if position > t.store.Flusher().DuePosition() {
		t.store.Flusher().StartFlush()
	}
	t.writeThrough.Hasten(position)
}

// Confirm implements replica.PrimaryTerm.
func (t *PrimaryTerm) Confirm(renewal replica.ClockReading, term time.Duration) error {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	for {
		if err := t.waitWithQuorumLocked(t.monitor.RoleChanged, func() bool { return t.mode.current != replica.ModeAlone }); err != nil {
			return err
		}
		if t.mode.current == replica.ModeWriteThrough {
			return replica.ErrNotPaired
		}
		response := t.sender.Confirm()
		if response == nil {
			continue
		}
		if term != 0 && !t.isTermConfirmedLocked(t.partner.DecodeClock(response), renewal, term) {
			return replica.ErrTermExpired
		}
		return nil
	}
}

// IsTermConfirmed implements replica.PrimaryTerm.
func (t *PrimaryTerm) IsTermConfirmed(renewal replica.ClockReading, term time.Duration) bool {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	latest, _ := t.partner.LatestClock()
	return t.mode.current == replica.ModePaired && t.isTermConfirmedLocked(latest, renewal, term)
}

func (t *PrimaryTerm) isTermConfirmedLocked(latest, renewal replica.ClockReading, term time.Duration) bool {
	isSameClock := renewal.Machine == t.partner.Name() && renewal.BootID == latest.BootID
	return isSameClock && latest.Time < renewal.Time+term && !t.store.State().GetHistory().GetAreLeasesUnwitnessed()
}
