package multiraft

import "go.etcd.io/raft/v3/raftpb"

// maxUnappliedBytes is the backlog above which a follower delays its acknowledgements. The leader's window of
// maxInflightBytes then bounds the follower's log in memory, and the leader does not hand over to it.
const maxUnappliedBytes = 1 << 20

// applyBacklog is the part of the log that a replica has appended and not yet applied.
type applyBacklog struct {
	byteCount       int             // may count overwritten entries until the backlog is next empty
	acknowledgement *raftpb.Message // the latest delayed one
}

func sumEntryBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

// isApplyLagging is false once all committed entries are applied, because the others may need the acknowledgement.
func (r *replica) isApplyLagging() bool {
	return r.backlog.byteCount > maxUnappliedBytes && r.log.applied.GetIndex() < r.node.BasicStatus().GetCommit()
}

// sendResponseLocked sends the response of a finished storage message to a peer, now or after the backlog.
func (r *replica) sendResponseLocked(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgAppResp && !response.GetReject() && r.isApplyLagging() {
		r.backlog.acknowledgement = response
	} else {
		r.sendLocked(response)
	}
}

func (r *replica) reduceBacklogLocked(applied []*raftpb.Entry) {
	b := &r.backlog
	b.byteCount = max(b.byteCount-sumEntryBytes(applied), 0)
	if _, lastIndex := r.log.getBounds(); lastIndex == r.log.applied.GetIndex() {
		b.byteCount = 0
	}
	if b.acknowledgement != nil && !r.isStopped() && !r.isApplyLagging() {
		r.sendLocked(b.acknowledgement)
		b.acknowledgement = nil
	}
}
