package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// proposalQueue collects the commands that arrive while earlier ones await a quorum. They then share one
// message to each follower, one acknowledgement and one apply job. An idle group delays nothing. Between regions,
// several batches await a quorum at once.
type proposalQueue struct {
	entries   []*raftpb.Entry
	requests  []*request // one for each entry
	byteCount int
	submitted []uint64 // the last index of each batch that has left the queue and may be uncommitted
}

func (r *replica) queueProposalLocked(proposal *request, data []byte) error {
	q := &r.queue
	if q.byteCount+len(data) > maxUncommittedBytes {
		return ErrOverloaded
	}
	q.entries, q.requests, q.byteCount = append(q.entries, &raftpb.Entry{Data: data}), append(q.requests, proposal), q.byteCount+len(data)
	r.proposals[proposal.id] = proposal
	if len(q.entries) == 1 {
		r.processReadyLocked()
	}
	return nil
}

// submitProposalsLocked passes the queue to Raft if few enough earlier batches are uncommitted.
func (r *replica) submitProposalsLocked() {
	q := r.queue
	if len(q.entries) == 0 {
		return
	}
	for commitIndex := r.node.BasicStatus().GetCommit(); len(q.submitted) > 0 && q.submitted[0] <= commitIndex; {
		q.submitted = q.submitted[1:]
	}
	if len(q.submitted) >= max(r.placement.window, 1) {
		return
	}
	r.queue = proposalQueue{submitted: q.submitted}
	if r.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.memberID), Entries: q.entries}) == nil {
		_, lastIndex := r.log.getBounds()
		r.queue.submitted = append(r.queue.submitted, lastIndex+uint64(len(q.entries)))
		return
	}
	err := ErrOverloaded
	if status := r.node.BasicStatus(); status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		err = ErrNotLeader
	}
	for _, proposal := range q.requests {
		proposal.finishLocked(nil, err)
		delete(r.proposals, proposal.id)
	}
}
