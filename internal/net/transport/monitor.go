package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"leasefs/internal/core/channel"
)

// dialErrorLogInterval limits the log of an outage.
const dialErrorLogInterval = time.Minute

// moveCause is a reason for closing a subchannel which shows that the peer, or an equivalent node, still answers.
type moveCause string

func (c moveCause) Error() string { return string(c) }

// getLastError returns a new value after each change of the active subchannel that has a cause.
func (c *Conn) getLastError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastError
}

type dialResult struct {
	subchannel *subchannel
	err        error
	isMove     bool // the dial is to a nearer region
}

type dialState struct {
	addressIndex           int // of the next dial
	lastTime, errorLogTime time.Duration
}

// monitor is the goroutine that probes and replaces the subchannels of a Conn.
// Dials overlap, one per probeInterval, so that none of them relies on TCP's retransmission of a SYN.
type monitor struct {
	*Conn
	spare          *subchannel
	dialResults    chan dialResult
	dials          dialState
	checkTime      time.Duration
	loss           appliedLoss
	moves          moveState
	handshakeCount atomic.Int64 // dials that TCP has completed, and that wait for the peer's process
}

func (m *monitor) run() {
	defer func() {
		m.replaceSpare(nil)
		m.replaceActive(nil, nil)
	}()
	timer := time.NewTimer(m.check(readClock()))
	defer timer.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case result := <-m.dialResults:
			m.acceptDialResult(result)
		case <-m.wakeSignal:
		case <-m.watchLosses():
		case <-timer.C:
		}
		timer.Reset(m.check(readClock()))
	}
}

// check returns the time until the next check.
func (m *monitor) check(now time.Duration) time.Duration {
	m.discardProbesAfterPause(now)
	m.dropLostSubchannels()
	if m.spare != nil && (m.findFailure(m.spare, now) != nil || m.sharesRegionNeedlessly(m.spare.address)) {
		m.replaceSpare(nil)
	}
	if m.active != nil {
		if err := m.findFailure(m.active, now); err != nil {
			m.promoteSpare(err)
		} else if m.spare != nil && m.isSuspect(now) && m.spare.getReadTime() > m.active.probeTime {
			m.promoteSpare(moveCause("the node is silent while another answers"))
		} else if m.spare != nil && m.active.isDegraded.Load() && !m.spare.isDegraded.Load() {
			m.promoteSpare(moveCause("the node is being removed or is cut off from the other hub nodes"))
		}
	}
	if m.active == nil || m.isSuspect(now) {
		dialInterval := idleDialInterval
		if m.callCount.Load()+m.pollCount.Load()+m.waiterCount.Load() > 0 || m.isProbeRequested.Load() {
			dialInterval = probeInterval
		}
		m.dialAfter(now, dialInterval, m.isLostAddress)
	} else if m.needsSpare() {
		dialInterval := idleDialInterval
		if m.active.isDegraded.Load() {
			dialInterval = probeInterval // several nodes may be degraded, and the calls fail until another is found
		}
		m.dialAfter(now, dialInterval, func(address string) bool { return address == m.active.address || m.sharesRegionNeedlessly(address) })
	}
	if m.active == nil {
		m.isProbeRequested.Store(false)
		m.isIdle.Store(false)
		return probeInterval
	}
	m.sendProbes(now)
	m.updateMirrors(now)
	m.approachNearestRegion(now)
	m.returnToFirstAddress(now)

	// isIdle is set before callCount is read, so a call that starts now is either counted or wakes the monitor.
	isQuiet := m.active.probeTime == 0 && (m.spare == nil || m.spare.probeTime == 0) && !m.needsSpare()
	m.isIdle.Store(isQuiet)
	switch {
	case m.callCount.Load() > 0:
		m.isIdle.Store(false)
	case isQuiet && m.pollCount.Load() > 0:
		return m.active.getReadTime() + pollProbeInterval - now
	case isQuiet:
		return idleProbeInterval
	}
	return probeInterval
}

// discardProbesAfterPause applies after a pause of this process, when the answers to its probes may be unread.
func (m *monitor) discardProbesAfterPause(now time.Duration) {
	if now-m.checkTime > deadTimeout/2 {
		for _, subchannel := range []*subchannel{m.active, m.spare} {
			if subchannel != nil {
				subchannel.probeTime = 0
			}
		}
	}
	m.checkTime = now
}

func (m *monitor) sendProbes(now time.Duration) {
	activeSilence, spareSilence := idleProbeInterval, idleProbeInterval
	if m.isProbeRequested.Swap(false) || m.callCount.Load() > 0 {
		activeSilence = probeInterval
	} else if m.pollCount.Load() > 0 {
		activeSilence = pollProbeInterval
	}
	if m.active.measureOverdue(now) > m.active.roundTrip+probeInterval/2 || m.active.isDegraded.Load() {
		spareSilence = probeInterval
	}
	m.active.probeAfter(now, activeSilence)
	if m.spare != nil {
		m.spare.probeAfter(now, spareSilence)
	}
}

func (m *monitor) findFailure(subchannel *subchannel, now time.Duration) error {
	if subchannel.isBroken.Load() {
		return errors.New("the connection was closed")
	}
	if m.options.Credentials.IsRevoked(subchannel.peer, subchannel.peerGeneration) {
		return errRevoked
	}
	if overdue := subchannel.measureOverdue(now); overdue > deadTimeout+4*subchannel.roundTrip {
		return fmt.Errorf("no answer for %s", overdue.Round(time.Second))
	}
	return nil
}

// isSuspect spares an idle bulk connection, whose replacement would only cost a slow node and the next one more.
func (m *monitor) isSuspect(now time.Duration) bool {
	return !m.isIdleBulk() && m.active.measureOverdue(now) > suspectTimeout+2*m.active.roundTrip
}

func (m *monitor) needsSpare() bool {
	return m.options.KeepSpare && len(*m.addresses.Load()) > 1 && (m.spare == nil || m.spare.isDegraded.Load())
}

// dialAfter starts a dial to the next address that is not skipped, unless one started within interval.
func (m *monitor) dialAfter(now, interval time.Duration, isSkipped func(address string) bool) {
	if m.dials.lastTime != 0 && now-m.dials.lastTime < interval {
		return
	}
	// Further handshakes would only lengthen the queue of a slow hub node, until none ends within dialTimeout.
	if m.options.IsWideArea && m.handshakeCount.Load() >= int64(idleDialInterval/interval) {
		return
	}
	m.dials.lastTime = now
	addresses := m.getSites().sortAddresses(*m.addresses.Load())
	for count := 0; count < len(addresses) && isSkipped(addresses[m.dials.addressIndex%len(addresses)]); count++ {
		m.dials.addressIndex++
	}
	m.startDial(addresses[m.dials.addressIndex%len(addresses)], false)
	m.dials.addressIndex++
}

func (m *monitor) startDial(address string, isMove bool) {
	m.tasks.Go(func() {
		subchannel, err := m.dialCounted(address)
		if err != nil {
			err = fmt.Errorf("connect to %s: %w", address, err)
		}
		select {
		case m.dialResults <- dialResult{subchannel, err, isMove}:
		case <-m.ctx.Done():
			if subchannel != nil {
				subchannel.close()
			}
		}
	})
}

// dialCounted maintains handshakeCount.
func (m *monitor) dialCounted(address string) (*subchannel, error) {
	options, connectedCount := m.options, int64(0)
	defer func() { m.handshakeCount.Add(-connectedCount) }()
	options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := m.options.connect(ctx, address)
		if err == nil {
			connectedCount++
			m.handshakeCount.Add(1)
		}
		return conn, err
	}
	return dialSubchannel(m.ctx, &options, address, func() { channel.Notify(m.wakeSignal) })
}

func (m *monitor) acceptDialResult(result dialResult) {
	now := readClock()
	switch {
	case result.err != nil:
		if m.active != nil {
			return
		}
		m.mutex.Lock()
		m.lastError = result.err
		m.mutex.Unlock()
		if m.dials.errorLogTime == 0 || now-m.dials.errorLogTime > dialErrorLogInterval {
			m.dials.errorLogTime = now
			m.options.Logger.Warn("cannot connect", "error", result.err)
		}
	case m.active == nil || m.isSuspect(now):
		m.replaceActive(result.subchannel, moveCause("the connection is silent while a new one answers"))
		if m.spare != nil && (m.spare.probeTime != 0 || m.spare.address == m.active.address) {
			m.replaceSpare(nil)
		}
	case result.isMove:
		m.finishMove(result.subchannel, now)
	case m.needsSpare() && result.subchannel.address != m.active.address:
		m.replaceSpare(result.subchannel)
	default:
		result.subchannel.close()
	}
}

func (m *monitor) promoteSpare(cause error) {
	spare := m.spare
	m.spare = nil
	m.replaceActive(spare, cause)
}

func (m *monitor) replaceSpare(subchannel *subchannel) {
	if m.spare != nil {
		m.spare.close()
	}
	m.spare = subchannel
}

// replaceActive closes the active subchannel because of cause, which is nil when the Conn is closed.
func (m *monitor) replaceActive(subchannel *subchannel, cause error) {
	if previous := m.setActive(subchannel, cause); previous != nil {
		previous.close()
	}
}

// setActive returns the previous subchannel, which is still open.
func (m *monitor) setActive(subchannel *subchannel, cause error) (previous *subchannel) {
	if previous = m.active; subchannel != nil && m.getSites() != nil {
		m.dials.addressIndex = 0
		m.checkRoute(subchannel)
	}
	if previous != nil && cause != nil && m.getSites() != nil {
		m.noteFailure(previous.address)
	}
	m.mutex.Lock()
	m.active = subchannel
	if previous != nil && cause != nil {
		m.lastError, m.lastReadTime = fmt.Errorf("%s: %w", previous.address, cause), previous.getReadTime()
	}
	if subchannel != nil {
		close(m.connectSignal)
		m.connectSignal = make(chan struct{})
	}
	m.mutex.Unlock()
	if previous != nil && cause != nil {
		m.options.Logger.Warn("disconnected", "address", previous.address, "cause", cause)
	}
	if subchannel != nil {
		m.options.Logger.Info("connected", "address", subchannel.address, "round_trip", subchannel.roundTrip)
	}
	return previous
}
