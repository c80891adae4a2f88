package transport

import (
	"sync"
	"time"
)

// A filer needs several round trips to tell a frozen hub node from lost packets. The other hub nodes know sooner, and tell it.

const (
	// minLostSilence is the least silence before such a notice for which a connection is given up.
	minLostSilence = 200 * time.Millisecond
	// lostAddressMemory is how long dials skip that node.
	lostAddressMemory = 5 * time.Second
	// minIdleDropInterval bounds how often notices replace an idle bulk connection without a probe.
	minIdleDropInterval = 5 * time.Minute
)

const errNodeLost = moveCause("the node is silent, and another hub node has lost it too")

// lossNotice is one of a list, because a region's nodes fail together. One without a node only wakes the monitors.
type lossNotice struct {
	node       string
	time       time.Duration
	superseded chan struct{}
	next       *lossNotice // set before superseded is closed
}

// lossNotices holds the latest notice. The zero value has one without a node.
type lossNotices struct {
	mutex  sync.Mutex
	latest *lossNotice
}

func (n *lossNotices) getLatest() *lossNotice {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.latest == nil {
		n.latest = &lossNotice{superseded: make(chan struct{})}
	}
	return n.latest
}

func (n *lossNotices) publish(node string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	notice := &lossNotice{node: node, time: readClock(), superseded: make(chan struct{})}
	if n.latest != nil {
		n.latest.next = notice
		close(n.latest.superseded)
	}
	n.latest = notice
}

// appliedLoss is what a monitor has learned from the notices.
type appliedLoss struct {
	notice   *lossNotice              // the last one that it has seen
	times    map[string]time.Duration // of the last notice, by address
	dropTime time.Duration            // when a notice last ended the active subchannel, or 0
}

// ReportLostNode tells all clients that another hub node has failed. It does not block.
func (s *Server) ReportLostNode(node string) { s.losses.publish(node) }

// dropLostSubchannels applies each notice of the Path once.
func (m *monitor) dropLostSubchannels() {
	if m.options.Path == nil {
		return
	} else if m.loss.notice == nil {
		m.loss = appliedLoss{notice: m.options.Path.losses.getLatest(), times: map[string]time.Duration{}}
	}
	for latest := m.options.Path.losses.getLatest(); m.loss.notice != latest; {
		m.loss.notice = m.loss.notice.next
		m.applyNotice(m.loss.notice)
	}
}

func (m *monitor) applyNotice(notice *lossNotice) {
	for address, site := range m.getSites() {
		if site.node == notice.node {
			m.loss.times[address] = notice.time
		}
	}
	isLost := func(s *subchannel) bool {
		return s != nil && s.peer.Node == notice.node && s.getReadTime() < notice.time-minLostSilence
	}
	if isLost(m.spare) {
		m.loss.times[m.spare.address] = notice.time
		m.replaceSpare(nil)
	}
	if !isLost(m.active) {
		return
	}
	m.loss.times[m.active.address] = notice.time
	// An idle connection is always silent, and an overloaded node is reported again and again. If all offices left it
	// each time, their handshakes and slow starts would overload the next. Transfers use the connections to other
	// nodes until it answers, but the loss of a region leaves them none.
	mayHaveLostRegion := m.getSites() != nil && (m.loss.dropTime == 0 || notice.time-m.loss.dropTime > minIdleDropInterval)
	if m.isIdleBulk() && !mayHaveLostRegion {
		m.active.noticeTime.Store(int64(notice.time))
		m.active.probeAfter(readClock(), 0)
		return
	}
	m.loss.dropTime = notice.time
	m.promoteSpare(errNodeLost)
}

func (m *monitor) isIdleBulk() bool { return m.options.IsBulk && m.callCount.Load() == 0 }

// isLostAddress reports whether dials skip address.
func (m *monitor) isLostAddress(address string) bool {
	noticeTime, isFound := m.loss.times[address]
	return isFound && readClock()-noticeTime <= lostAddressMemory
}

// watchLosses returns a channel that is closed at the next notice, or nil without a Path.
func (m *monitor) watchLosses() <-chan struct{} {
	if m.loss.notice == nil {
		return nil
	}
	return m.loss.notice.superseded
}
