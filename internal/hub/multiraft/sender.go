package multiraft

// On a LAN a node has one call in flight to each peer, so batches grow with load. Between regions that would add up to
// a round trip to each message, so the calls overlap, and the receiver restores their order.

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/net/wire"
)

const (
	// minBytesPerSecond extends callTimeout for large requests.
	minBytesPerSecond = 2 << 20
	maxRequestBytes   = 4 << 20 // a request may exceed it by one message
	// Overlapping calls start at least minCallSpacing apart.
	minCallSpacing = 3 * time.Millisecond
	maxCallWindow  = 16
	// No call overlaps those that have more than maxOverlappedBytes together.
	maxOverlappedBytes = 256 << 10
	// predecessorTimeout bounds the wait for an overtaken request. Raft repairs any disorder, at the cost of round trips.
	predecessorTimeout = 50 * time.Millisecond
)

// callWindow has the calls in flight to one peer.
type callWindow struct {
	callCount, byteCount int
	sequence             uint64
	sendTime, retryTime  time.Duration
}

// arrivalOrder has the highest sequence that one run of a peer has sent.
type arrivalOrder struct {
	runID, sequence uint64
	advanced        sched.Cond
}

// computeWindow returns how many calls, or rounds of replication, may be in flight over roundTrip.
func computeWindow(roundTrip time.Duration) int {
	return min(max(int(roundTrip/minCallSpacing), 1), maxCallWindow)
}

func (p *peer) getWindow() int {
	if p.isFailing || p.loss.isLost || p.calls.byteCount > maxOverlappedBytes {
		return 1
	}
	return computeWindow(p.loss.minLatency)
}

// computeSendDelayLocked returns how long the next call to p must wait unless p.cond is signaled.
func (h *Host) computeSendDelayLocked(p *peer) time.Duration {
	sendTime := p.calls.sendTime
	switch window := p.getWindow(); {
	case p.calls.callCount >= window:
		return pingInterval
	case !p.isPingDue && len(p.queue) == 0 && h.identity.phase == phaseActive:
		sendTime += pingInterval
	case !p.isPingDue && len(p.queue) == 0:
		sendTime += retryInterval
	case p.calls.callCount > 0:
		sendTime += p.loss.minLatency / time.Duration(window)
	}
	return max(sendTime, p.calls.retryTime) - h.scheduler.Now()
}

func (h *Host) runSenderLocked(p *peer) {
	for p.isPingDue = true; !h.isClosed && !p.isRemoved; {
		if delay := h.computeSendDelayLocked(p); delay > 0 {
			p.cond.WaitTimeout(delay)
		} else if callLocked := h.prepareCallLocked(p); p.getWindow() == 1 {
			callLocked()
		} else {
			h.startTaskLocked(callLocked)
		}
	}
}

// prepareCallLocked takes the first messages of p's queue, and returns the function that sends them and blocks for the response.
func (h *Host) prepareCallLocked(p *peer) (callLocked func()) {
	messageCount, byteCount := 0, 0
	for ; messageCount < len(p.queue) && byteCount < maxRequestBytes; messageCount++ {
		byteCount += sumEntryBytes(p.queue[messageCount].message.GetEntries())
	}
	messages := p.queue[:messageCount:messageCount]
	if p.queue, p.isPingDue = p.queue[messageCount:], false; len(p.queue) == 0 {
		p.queue = nil
	}
	request, sentAt := h.newRequestLocked(), h.scheduler.Now()
	p.calls.sequence++
	request.Hints, request.Sequence, request.IsPipelined = h.collectHintsLocked(p), p.calls.sequence, p.calls.callCount > 0
	request.AsksForSite = h.isSiteDueLocked(p)
	p.calls.callCount, p.calls.byteCount, p.calls.sendTime = p.calls.callCount+1, p.calls.byteCount+byteCount, sentAt
	return func() {
		var response *api.RaftResponse
		var err error
		sched.RunUnlocked(&h.mutex, func() {
			for _, outgoing := range messages {
				request.Messages = append(request.Messages, &api.RaftMessage{Group: uint32(outgoing.replica.group.id), Message: wire.MustMarshal(outgoing.message)})
			}
			response, err = h.callPeer(p, request, callTimeout+time.Duration(byteCount)*time.Second/minBytesPerSecond)
		})
		p.calls.callCount, p.calls.byteCount = p.calls.callCount-1, p.calls.byteCount-byteCount
		if p.cond.Broadcast(); h.isClosed {
			return
		}
		if h.recordResponseLocked(p, sentAt, response, err); err == nil {
			h.checkWitnessResponseLocked(p, request.GetStamp(), response)
		} else {
			h.reportUnreachableLocked(messages)
			p.calls.retryTime = h.scheduler.Now() + retryInterval
		}
		h.advanceIdentityLocked()
	}
}

// awaitPredecessorLocked may block until the request that sender sent before request has been handled.
func (h *Host) awaitPredecessorLocked(sender *peer, request *api.RaftRequest) {
	order := &sender.arrivals
	if runID := request.GetStamp().GetRunId(); runID != order.runID {
		order.runID, order.sequence = runID, 0
	}
	if request.GetIsPipelined() {
		sched.WaitUntil(h.scheduler, order.advanced, predecessorTimeout, func() bool { return order.sequence+1 >= request.GetSequence() })
	}
	order.sequence = max(order.sequence, request.GetSequence())
	order.advanced.Broadcast()
}
