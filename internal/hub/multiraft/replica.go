package multiraft

import (
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"leasefs/internal/storage/kv"
)

const (
	heartbeatTicks = 2
	// leaderLeaseTicks is how long followers ignore candidates after a heartbeat, and how long a leader
	// continues without a quorum.
	leaderLeaseTicks = 10
	// Replicas campaign campaignStaggerTicks apart, so that votes seldom split.
	campaignStaggerTicks = 2
	maxCampaignBackoff   = 4

	requestIDBytes      = 8
	maxAppendBytes      = 1 << 20
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 1024
	maxUncommittedBytes = 2 * MaxCommandBytes
)

// replica drives one RawNode. All fields are guarded by Host.mutex.
type replica struct {
	group    *Group
	host     *Host
	memberID uint64
	node     *raft.RawNode
	log      *memoryLog

	// The latest values that Raft has produced. The disk and the applied state follow.
	state      raft.StateType
	leaderID   uint64
	term, vote uint64
	confState  *raftpb.ConfState
	slot       uint64
	// controlIndex is that of the last entry without a command that this run has appended: a term's first, or a configuration change.
	commitIndex, controlIndex uint64

	servingTerm   uint64 // nonzero while this leader accepts requests
	lastRequestID uint64
	proposals     map[uint64]*request
	queue         proposalQueue
	readRounds    readRounds
	election      electionTimer

	transaction *transaction // of slot; used outside the mutex, by one apply job at a time
	checkpoint  checkpoint
	backlog     applyBacklog
	placement   placementState
	incoming    *incomingSnapshot
}

// electionTimer decides when a replica campaigns.
type electionTimer struct {
	silentTicks    int    // since the last sign of a leader, or the last campaign
	silentLeaderID uint64 // the leader at the start of silentTicks, if any
	campaignJitter int
	campaignCount  int // consecutive elections without a leader
	preVoteCount   int // likewise
	// earlyPreVote arrived after the last sign of the leader, while this replica still followed it.
	earlyPreVote *raftpb.Message
}

func (g *Group) startReplicaLocked(state storedState) {
	h := g.host
	r := &replica{
		group: g, host: h, memberID: h.identity.record.GetMemberId(), log: newMemoryLog(state),
		term: state.hardState.GetTerm(), vote: state.hardState.GetVote(), confState: state.applied.GetConfState(),
		slot: state.slot, proposals: map[uint64]*request{}, checkpoint: checkpoint{index: state.applied.GetIndex()},
	}
	r.checkpoint.count(state.entries)
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.memberID, ElectionTick: leaderLeaseTicks, HeartbeatTick: heartbeatTicks,
		Storage: r.log, Applied: state.applied.GetIndex(), AsyncStorageWrites: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxAppendBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(h.logger.With("group", g.id).Handler(), slog.LevelDebug)},
	})
	mustSucceed(err)
	r.node, g.replica = node, r
	if g.nodes[0] == h.config.Node {
		r.campaign()
	}
	r.processReadyLocked()
}

func (r *replica) isStopped() bool { return r.group.replica != r }

func (r *replica) newRequest() *request {
	r.lastRequestID++
	return &request{id: r.lastRequestID, done: r.host.scheduler.NewCond(&r.host.mutex)}
}

// tickLocked keeps the election timer outside Raft, whose own timer cannot be seeded. So only a leader ticks Raft.
func (r *replica) tickLocked() {
	if r.state == raft.StateLeader {
		r.node.Tick()
		r.readRounds.tick(r.node)
		r.processReadyLocked()
		r.reconcilePlacementLocked()
	} else {
		if r.election.silentTicks++; r.election.silentTicks == 1 {
			r.election.silentLeaderID = r.leaderID
		} else if r.election.silentTicks == leaderLeaseTicks {
			mustSucceed(r.node.ForgetLeader()) // from now on it grants votes
		}
		if r.election.silentTicks >= r.computeElectionTicks() {
			r.campaign()
		}
	}
	r.expireIncomingLocked()
	r.processReadyLocked()
}

func (r *replica) computeElectionTicks() int {
	if r.state == raft.StatePreCandidate && r.election.preVoteCount < quickPreVoteCount {
		return 1
	} else if r.state == raft.StatePreCandidate { // a pre-vote disturbs nobody
		return heartbeatTicks + 1 + r.election.campaignJitter
	}
	// The backoff lets an election finish on disks whose fsync takes longer than the timeout.
	return (leaderLeaseTicks+1)*max(1, min(r.election.campaignCount, maxCampaignBackoff)) + r.computeRank(r.memberID)*campaignStaggerTicks + r.election.campaignJitter
}

// computeRank returns how many nodes, other than the silent leader and those that have failed, campaign before that of memberID.
func (r *replica) computeRank(memberID uint64) (rank int) {
	for _, node := range r.group.nodes {
		if hashNode(node) == extractNodeHash(memberID) {
			break
		}
		if p := r.host.findPeerByHash(hashNode(node)); hashNode(node) != extractNodeHash(r.election.silentLeaderID) && (p == nil || !p.loss.isLost) {
			rank++
		}
	}
	return rank
}

func (r *replica) campaign() {
	r.election.preVoteCount++
	r.election.silentTicks, r.election.campaignJitter = 0, int(r.host.scheduler.Uint64()%campaignStaggerTicks)
	if slices.Contains(r.confState.GetVoters(), r.memberID) {
		mustSucceed(r.node.Campaign())
	} else {
		mustSucceed(r.node.ForgetLeader())
	}
}

// stepLocked delivers a message from a peer.
func (r *replica) stepLocked(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgPreVote:
		if !r.admitPreVoteLocked(message) {
			return
		}
	case raftpb.MsgHeartbeat:
		// Raft would panic. Only an old disk explains it, and the sender's next response proves that.
		if _, lastIndex := r.log.getBounds(); message.GetCommit() > lastIndex {
			return
		}
		fallthrough
	case raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() >= r.term {
			r.election.silentTicks, r.election.earlyPreVote = 0, nil
		}
	}
	_ = r.node.Step(message) // fails only for a sender that is no longer a member
	r.processReadyLocked()
}

// processReadyLocked hands all of Raft's output to the worker and the senders.
func (r *replica) processReadyLocked() {
	for {
		r.submitProposalsLocked()
		if r.readRounds.startNext(r.node, r.placement.window); !r.node.HasReady() {
			break
		}
		ready := r.node.Ready()
		omitsCommitNotices := ready.GetCommit() > r.commitIndex && r.commitIndex >= r.controlIndex
		isVoteChanged := r.trackStateLocked(ready)
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				r.appendLocked(message, isVoteChanged)
			case raft.LocalApplyThread:
				r.scheduleApplyLocked(message)
			default:
				// Only a leader serves requests, so a follower can learn of a command's commit from the next append or heartbeat.
				if !omitsCommitNotices || message.GetType() != raftpb.MsgApp || len(message.GetEntries()) > 0 {
					r.sendLocked(message)
				}
			}
		}
		r.readRounds.observeReadStates(ready.ReadStates)
	}
	r.readRounds.finishAppliedLocked(r.log.applied.GetIndex())
	r.group.publishStatusLocked()
}

// trackStateLocked reports whether the term or the vote changed.
func (r *replica) trackStateLocked(ready raft.Ready) (isVoteChanged bool) {
	if !raft.IsEmptyHardState(ready.HardState) {
		isVoteChanged = ready.GetTerm() != r.term || ready.GetVote() != r.vote
		r.term, r.vote, r.commitIndex = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	if isVoteChanged {
		r.election.silentTicks = 0
		r.election.campaignCount++
	}
	if ready.SoftState != nil {
		r.state, r.leaderID = ready.RaftState, ready.Lead
		r.group.cond.Broadcast()
	}
	if r.leaderID != raft.None {
		r.election.campaignCount, r.election.preVoteCount = 0, 0
	}
	if r.servingTerm != 0 && (r.state != raft.StateLeader || r.term != r.servingTerm) {
		r.failRequestsLocked()
	}
	return isVoteChanged
}

func (r *replica) failRequestsLocked() {
	for _, id := range slices.Sorted(maps.Keys(r.proposals)) {
		r.proposals[id].finishLocked(nil, ErrUnknown)
	}
	r.readRounds.failAllLocked()
	clear(r.proposals)
	r.queue = proposalQueue{}
	r.servingTerm, r.placement = 0, placementState{}
	r.group.cond.Broadcast()
}

// appendLocked handles a MsgStorageAppend. Its responses, which include all votes and acknowledgements,
// wait for the disk.
func (r *replica) appendLocked(message *raftpb.Message, isVoteChanged bool) {
	keys := r.group.keys
	var writes []kv.Write
	snapshot, entries, responses := message.GetSnapshot(), message.GetEntries(), message.GetResponses()
	if snapshot != nil {
		writes = r.installSnapshotLocked(snapshot)
	}
	if len(entries) > 0 {
		if _, lastIndex := r.log.getBounds(); entries[0].GetIndex() <= lastIndex {
			writes = append(writes, kv.Write{Key: keys.formatLogKey(entries[0].GetIndex()), End: keys.formatLogKey(lastIndex + 1), Delete: true})
		}
		mustSucceed(r.log.Append(entries))
		r.backlog.byteCount += sumEntryBytes(entries)
		for _, entry := range entries {
			writes = append(writes, newWrite(keys.formatLogKey(entry.GetIndex()), entry))
			if !isCommand(entry) {
				r.controlIndex = entry.GetIndex()
			}
		}
	}
	if message.Term != nil {
		writes = append(writes, newWrite(keys.hardState, &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}))
	}
	r.host.enqueueLocked(job{writes: writes, isLogOnly: snapshot == nil, mustSync: snapshot != nil || len(entries) > 0 || isVoteChanged, onDurableLocked: func() {
		if snapshot != nil && snapshot.GetMetadata().GetIndex() > r.log.applied.GetIndex() {
			r.log.applied = snapshot.GetMetadata()
		}
		r.deliverLocked(responses)
	}})
}

// deliverLocked releases the responses of a finished storage message.
func (r *replica) deliverLocked(responses []*raftpb.Message) {
	if r.isStopped() {
		return
	}
	for _, response := range responses {
		if response.GetTo() == r.memberID {
			_ = r.node.Step(response) // fails only if this replica is no longer a member
		} else {
			r.sendResponseLocked(response)
		}
	}
	r.processReadyLocked()
}

func (r *replica) sendLocked(message *raftpb.Message) {
	p := r.host.findPeer(message.GetTo())
	switch {
	case p == nil: // a node that has left the configuration
	case message.GetType() == raftpb.MsgSnap:
		r.host.queueSnapshotLocked(p, outgoingMessage{r, message})
	default:
		p.enqueue(outgoingMessage{r, message})
	}
}
