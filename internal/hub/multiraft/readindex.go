package multiraft

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// readRetryTicks is when a ReadIndex is repeated, which Raft may drop without notice.
const readRetryTicks = 2 * heartbeatTicks

// readRounds lets the concurrent callers of ConfirmLeadership share one ReadIndex. It is guarded by Host.mutex.
type readRounds struct {
	next          *request   // collects callers while the window of sent is full
	sent          []*request // await a quorum, oldest first
	awaitingApply []*request // confirmed rounds, by index
	tickCount     int        // since the last ReadIndex of sent
}

// joinNext returns the first round that starts after this call.
func (r *readRounds) joinNext(newRequest func() *request) *request {
	if r.next == nil {
		r.next = newRequest()
	}
	return r.next
}

func (r *readRounds) startNext(node *raft.RawNode, window int) {
	if r.next != nil && len(r.sent) < max(window, 1) {
		r.sent, r.next = append(r.sent, r.next), nil
		r.requestReadIndex(node)
	}
}

func (r *readRounds) tick(node *raft.RawNode) {
	if r.tickCount++; len(r.sent) > 0 && r.tickCount >= readRetryTicks {
		r.requestReadIndex(node)
	}
}

func (r *readRounds) requestReadIndex(node *raft.RawNode) {
	r.tickCount = 0
	node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.sent[len(r.sent)-1].id))
}

// observeReadStates also confirms the earlier rounds, whose callers have been waiting since before the confirmed one.
func (r *readRounds) observeReadStates(readStates []raft.ReadState) {
	for _, readState := range readStates {
		confirmedCount := 1 + slices.IndexFunc(r.sent, func(round *request) bool { return round.id == binary.BigEndian.Uint64(readState.RequestCtx) })
		for _, round := range r.sent[:confirmedCount] {
			round.index = readState.Index
		}
		r.awaitingApply, r.sent = append(r.awaitingApply, r.sent[:confirmedCount]...), r.sent[confirmedCount:]
	}
}

func (r *readRounds) finishAppliedLocked(appliedIndex uint64) {
	for len(r.awaitingApply) > 0 && r.awaitingApply[0].index <= appliedIndex {
		r.awaitingApply[0].finishLocked(nil, nil)
		r.awaitingApply = r.awaitingApply[1:]
	}
}

func (r *readRounds) failAllLocked() {
	for _, round := range append(slices.Concat(r.awaitingApply, r.sent), r.next) {
		if round != nil {
			round.finishLocked(nil, ErrNotLeader)
		}
	}
	*r = readRounds{}
}
