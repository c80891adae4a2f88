// Package partnerlink makes one machine's calls to its partner, and holds what their outcomes say of the partner.
// It follows the locking rule of package monitor.
//
// Invariant: what a Link knows of the partner may be out of date, so no acknowledgement depends on it alone.
package partnerlink

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/replica"
)

const (
	// MaxMessageBytes limits an encoded PairRequest or PairResponse.
	MaxMessageBytes = 64 << 20
	// StreamVersion is the format version of a primary's requests. During an upgrade a new machine follows an old
	// one, and both answer probes, but an old machine does not follow a new one, whose records it could not serve.
	StreamVersion = 7
	probeVersion  = 1 // every version answers it

	// CallTimeout applies to a call without an fsync.
	CallTimeout = 500 * time.Millisecond
	// OverloadGrace is added to it while either machine has lately been slow, because a needless failover ends all open handles.
	OverloadGrace = 600 * time.Millisecond
	// overloadMemory is how long a late message counts as that.
	overloadMemory = 10 * time.Second
	// ordinaryLatency exceeds that of such a call between two unloaded machines.
	ordinaryLatency   = 100 * time.Millisecond
	starvedRetryDelay = 50 * time.Millisecond
)

// ErrStorage reports a standby that answers, but fails or is too slow to store.
var ErrStorage = errors.New("the standby cannot store a save")

// Peer delivers a request to pair.Machine.Handle on the partner.
type Peer interface {
	// Call blocks until the response arrives or timeout passes. Calls may be concurrent, and a
	// message may have up to MaxMessageBytes.
	Call(request *api.PairRequest, timeout time.Duration) (*api.PairResponse, error)
	// CancelCalls does not block. It fails the calls in progress.
	CancelCalls()
}

// Config holds the dependencies of a Link.
type Config struct {
	Partner  string // its node name
	Peer     Peer
	Monitor  *monitor.Monitor
	Store    *localstore.Store
	Registry *registryclient.Client
}

// Link outlives streams and primary terms.
type Link struct {
	config Config

	member     *api.PairMember
	queryTime  time.Duration
	absentTime time.Duration // before this, a partner that does not answer may still be starting
	// salvageTime is the start of the call whose response gave PairState.PartnerSalvageCount.
	salvageTime time.Duration
	clock       replica.ClockReading
	clockTime   time.Duration // when clock arrived
	// verifiedProcessID names a process of the partner that ran before the registry last found this machine
	// in sync. A takeover since then would show in that process's rank, whatever happened to its disk before.
	verifiedProcessID uint64
	// timeout follows the lateness of the partner's responses, or on a standby that of its requests.
	timeout       lease.AdaptiveTimeout
	lateUntil     time.Duration // see IsSlow
	isPrimarySlow bool          // by its last request
	rejoinTime    time.Duration
	cancelCount   uint64
	rejoinDelay   time.Duration
	isFull        bool
}

// New returns a Link whose partner is absent if it does not answer within startupDelay.
func New(config Config, startupDelay time.Duration) *Link {
	return &Link{config: config, absentTime: config.Monitor.Now() + startupDelay}
}

// Name is the partner's node name.
func (l *Link) Name() string { return l.config.Partner }

// Call blocks for one call, and records the partner's clock.
func (l *Link) Call(request *api.PairRequest, timeout time.Duration) (response *api.PairResponse, err error) {
	if request.FormatVersion = probeVersion; request.GetBody() != nil {
		request.FormatVersion = StreamVersion
	}
	monitor := l.config.Monitor
	startTime := monitor.Now()
	err = l.RetryWhileStarved(timeout, func(timeout time.Duration) (err error) {
		monitor.RunUnlocked(func() { response, err = l.config.Peer.Call(request, timeout) })
		return err
	})
	if err != nil {
		return nil, err
	}
	if response.GetIsFull() {
		return nil, fmt.Errorf("%w: %w", ErrStorage, content.ErrNoSpace)
	}
	if response.GetIsStorageError() {
		return nil, fmt.Errorf("%w: %s", ErrStorage, response.GetError())
	}
	if response.GetError() != "" {
		return nil, fmt.Errorf("refused by %s: %s", l.config.Partner, response.GetError())
	}
	if startTime >= l.salvageTime {
		l.salvageTime = startTime
		l.config.Store.SetPartnerSalvageCount(response.GetMember().GetSalvageCount())
	}
	if reading := l.DecodeClock(response); reading.BootID != l.clock.BootID || reading.Time >= l.clock.Time { // responses can overtake each other
		l.clock, l.clockTime = reading, monitor.Now()
	}
	if !request.GetAppend().GetWaitForSync() && request.GetCopy() == nil && request.GetHold() == nil && request.GetListHolds() == nil && !request.GetMeasuresCpuShare() {
		l.ObserveLateness(monitor.Now() - startTime - ordinaryLatency)
	}
	return response, nil
}

// RetryWhileStarved repeats an idempotent, blocking call that may have failed because of this process's
// starvation or the partner's lateness, until timeout has passed on the run clock. attempt gets a timeout on the machine's clock.
func (l *Link) RetryWhileStarved(timeout time.Duration, attempt func(timeout time.Duration) error) error {
	extraTimeout := l.ExtraTimeout()
	if l.IsOnlyPartnerStarved() && !l.config.Registry.IsUnreachable() {
		extraTimeout = 0 // the hub is the faster second party
	}
	timeout += extraTimeout
	runClock := l.config.Monitor.RunClock()
	startTime, runDeadline := l.config.Monitor.Now(), runClock.Now()+timeout
	cancelCount := l.cancelCount
	for remaining := timeout; ; {
		err := attempt(remaining * runClock.GetSlowdown())
		if err == nil || l.cancelCount != cancelCount {
			return err
		}
		remaining = runDeadline - runClock.Now()
		lostTime := l.config.Monitor.Now() - startTime - (timeout - remaining)
		if max(lostTime, extraTimeout) <= monitor.MaxTickDelay && !runClock.IsStarved() || remaining < starvedRetryDelay ||
			!l.config.Monitor.Sleep(starvedRetryDelay) || l.cancelCount != cancelCount {
			return err
		}
	}
}

// ObserveLateness adapts the timeouts to a message that has arrived lateness after it was expected.
func (l *Link) ObserveLateness(lateness time.Duration) {
	if l.timeout.Observe(l.config.Monitor.Now(), lateness); lateness > 0 {
		l.lateUntil = l.config.Monitor.Now() + overloadMemory
	}
}

// IsSlow reports whether this process has lately run late, or has got a late message.
func (l *Link) IsSlow() bool {
	return l.HasLateMessages() || l.config.Monitor.RunClock().CountLateTicks() > 0
}

// HasLateMessages reports whether a message of the partner has lately been late.
func (l *Link) HasLateMessages() bool { return l.config.Monitor.Now() < l.lateUntil }

// SetPrimarySlow records what IsSlow returned on the primary at its last request.
func (l *Link) SetPrimarySlow(isSlow bool) { l.isPrimarySlow = isSlow }

// GetCallTimeout returns the timeout of a call without an fsync.
func (l *Link) GetCallTimeout() time.Duration {
	if l.IsSlow() || l.isPrimarySlow {
		return CallTimeout + OverloadGrace
	}
	return CallTimeout
}

// ExtraTimeout is what late messages have added to the timeouts.
func (l *Link) ExtraTimeout() time.Duration { return l.timeout.Extra() }

// DecodeClock returns the partner's clock at response.
func (l *Link) DecodeClock(response *api.PairResponse) replica.ClockReading {
	return replica.ClockReading{Machine: l.config.Partner, BootID: response.GetBootId(), Time: time.Duration(response.GetClock())}
}

// LatestClock returns the partner's clock at its latest response, and when that arrived.
func (l *Link) LatestClock() (reading replica.ClockReading, arrivalTime time.Duration) {
	return l.clock, l.clockTime
}
