package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// readRetryTicks is when a ReadIndex is repeated, which Raft may drop without notice.
const readRetryTicks = 2 * heartbeatTicks

// readRounds lets the concurrent callers of ConfirmLeadership share one ReadIndex. It is guarded by Host.mutex.
type readRounds struct {
	next          *request   // collects callers while sent is in flight
	sent          *request   // awaits a quorum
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

func (r *readRounds) startNext(node *raft.RawNode) {
	if r.next != nil && r.sent == nil {
		r.sent, r.next = r.next, nil
		r.requestReadIndex(node)
	}
}

func (r *readRounds) tick(node *raft.RawNode) {
	if r.tickCount++; r.sent != nil && r.tickCount >= readRetryTicks {
		r.requestReadIndex(node)
	}
}

func (r *readRounds) requestReadIndex(node *raft.RawNode) {
	r.tickCount = 0
	node.ReadIndex(binary.BigEndian.AppendUint64(nil, r.sent.id))
}

func (r *readRounds) observeReadStates(readStates []raft.ReadState) {
	for _, readState := range readStates {
		if r.sent != nil && r.sent.id == binary.BigEndian.Uint64(readState.RequestCtx) {
			r.sent.index = readState.Index
			r.awaitingApply, r.sent = append(r.awaitingApply, r.sent), nil
		}
	}
}

func (r *readRounds) finishAppliedLocked(appliedIndex uint64) {
	for len(r.awaitingApply) > 0 && r.awaitingApply[0].index <= appliedIndex {
		r.awaitingApply[0].finishLocked(nil, nil)
		r.awaitingApply = r.awaitingApply[1:]
	}
}

func (r *readRounds) failAllLocked() {
	for _, round := range append(r.awaitingApply, r.sent, r.next) {
		if round != nil {
			round.finishLocked(nil, ErrNotLeader)
		}
	}
	*r = readRounds{}
}
