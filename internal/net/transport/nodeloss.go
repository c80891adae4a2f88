package transport

import (
	"errors"
	"sync"
	"time"
)

// A filer needs several round trips to tell a frozen hub node from lost packets. The other hub nodes know sooner, and tell it.

const (
	// minLostSilence is the least silence before such a notice for which a connection is given up.
	minLostSilence = 200 * time.Millisecond
	// lostAddressMemory is how long dials skip that node.
	lostAddressMemory = 5 * time.Second
)

var errNodeLost = errors.New("the node is silent, and another hub node has lost it too")

// lossNotice is immutable.
type lossNotice struct {
	node       string
	time       time.Duration
	superseded chan struct{}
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
	if n.latest != nil {
		close(n.latest.superseded)
	}
	n.latest = &lossNotice{node: node, time: readClock(), superseded: make(chan struct{})}
}

// appliedLoss is the last notice that a monitor has seen.
type appliedLoss struct {
	notice  *lossNotice
	address string // of a subchannel that it has ended
}

// ReportLostNode tells all clients that another hub node has failed. It does not block.
func (s *Server) ReportLostNode(node string) { s.losses.publish(node) }

// dropLostSubchannels applies the latest notice of the Path, once.
func (m *monitor) dropLostSubchannels() {
	if m.options.Path == nil {
		return
	}
	notice := m.options.Path.losses.getLatest()
	if notice == m.loss.notice {
		return
	}
	m.loss.notice = notice
	isLost := func(s *subchannel) bool {
		return s != nil && s.peer.Node == notice.node && s.getReadTime() < notice.time-minLostSilence
	}
	if isLost(m.spare) {
		m.loss.address = m.spare.address
		m.replaceSpare(nil)
	}
	if isLost(m.active) {
		m.loss.address = m.active.address
		m.promoteSpare(errNodeLost)
	}
}

// getLostAddress returns the address that dials skip, or "".
func (m *monitor) getLostAddress(now time.Duration) string {
	if m.loss.notice == nil || now-m.loss.notice.time > lostAddressMemory {
		m.loss.address = ""
	}
	return m.loss.address
}

// watchLosses returns a channel that is closed at the next notice, or nil without a Path.
func (m *monitor) watchLosses() <-chan struct{} {
	if m.loss.notice == nil {
		return nil
	}
	return m.loss.notice.superseded
}
