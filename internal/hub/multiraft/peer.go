package multiraft

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/net/wire"
)

const (
	pingInterval = 250 * time.Millisecond
	// retryInterval follows a failed call, and paces pings until the node is active.
	retryInterval   = 50 * time.Millisecond
	livenessTimeout = time.Second
	callTimeout     = 700 * time.Millisecond
	// maxQueuedMessages bounds a peer's queue. Raft repeats what is dropped.
	maxQueuedMessages = 1 << 15
)

type outgoingMessage struct {
	replica *replica
	message *raftpb.Message
}

// peer is another node. The fields after cond are guarded by Host.mutex.
type peer struct {
	node     string
	nodeHash uint32
	cond     sched.Cond

	queue        []outgoingMessage
	isPingDue    bool
	snapshots    []outgoingMessage // the first is being sent
	wasCalled    bool
	response     *api.RaftResponse // the latest
	respondedAt  time.Duration     // when the request of that response was sent
	healthySince time.Duration     // the start of an unbroken series of responses from one member with a working disk
	isRemoved    bool
	isFailing    bool
	loss         lossDetector
	disk         diskProgress
	calls        callWindow
	arrivals     arrivalOrder
	site         peerSite
}

func (p *peer) enqueue(message outgoingMessage) {
	if len(p.queue) < maxQueuedMessages {
		p.queue = append(p.queue, message)
		p.cond.Broadcast()
	}
}

func (h *Host) pingPeersLocked() {
	for _, p := range h.peers {
		p.isPingDue = true
		p.cond.Broadcast()
	}
}

func (h *Host) findPeer(memberID uint64) *peer { return h.findPeerByHash(extractNodeHash(memberID)) }

func (h *Host) findPeerByHash(nodeHash uint32) *peer {
	for _, p := range h.peers {
		if p.nodeHash == nodeHash {
			return p
		}
	}
	return nil
}

func (h *Host) findNodeName(memberID uint64) string {
	if p := h.findPeer(memberID); p != nil {
		return p.node
	}
	if memberID == h.identity.record.GetMemberId() {
		return h.config.Node
	}
	return ""
}

func (h *Host) isLiveLocked(p *peer) bool {
	return p.response != nil && h.scheduler.Now()-p.respondedAt < livenessTimeout
}

// findLiveMemberLocked returns the member ID under which a node of this cluster runs now, or 0.
func (h *Host) findLiveMemberLocked(nodeHash uint32) uint64 {
	if nodeHash == extractNodeHash(h.identity.record.GetMemberId()) {
		return h.identity.getMemberID()
	}
	if p := h.findPeerByHash(nodeHash); p != nil && h.isLiveLocked(p) && p.response.GetClusterId() == h.identity.getClusterID() {
		return p.response.GetMemberId()
	}
	return 0
}

func (h *Host) hasSameNodes(response *api.RaftResponse) bool {
	return response.GetNodesDigest() == h.nodesDigest
}

// newRequestLocked must follow the queueing of the request's messages, so that the stamp covers the
// writes that they acknowledge.
func (h *Host) newRequestLocked() *api.RaftRequest {
	return &api.RaftRequest{
		FormatVersion: formatVersion, Sender: h.config.Node, ClusterId: h.identity.getClusterID(),
		Stamp: h.identity.newStamp(), IsVerified: h.identity.getMemberID() != 0,
	}
}

func (h *Host) collectHintsLocked(p *peer) (hints []*api.RaftLeaderHint) {
	for _, g := range h.groups {
		if g.status.IsLeader && g.replica.findMember(p.nodeHash) == 0 {
			hints = append(hints, &api.RaftLeaderHint{Group: uint32(g.id), Term: g.status.Term})
		}
	}
	return hints
}

func (h *Host) callPeer(p *peer, request *api.RaftRequest, timeout time.Duration) (*api.RaftResponse, error) {
	response, err := h.config.Transport.Call(p.node, request, timeout)
	if err == nil && response.GetError() != "" {
		return nil, errors.New(response.GetError())
	}
	return response, err
}

func (h *Host) recordResponseLocked(p *peer, sentAt time.Duration, response *api.RaftResponse, err error) {
	if p.wasCalled = true; sentAt < p.respondedAt { // a later call has been answered
		return
	}
	if err != nil {
		if !p.isFailing {
			h.logger.Warn("hub node is unreachable", "peer", p.node, "error", err)
			if h.scheduler.Now()-sentAt < callTimeout { // a refusal or a closed connection
				h.handlePeerLossLocked(p)
			}
		}
		p.isFailing = true
		return
	}
	if p.isFailing {
		h.logger.Info("hub node is reachable", "peer", p.node)
	}
	if p.isFailing || !h.isLiveLocked(p) || p.response.GetMemberId() != response.GetMemberId() || response.GetIsDiskSlow() {
		p.healthySince = h.scheduler.Now()
	}
	p.response, p.respondedAt, p.isFailing = response, sentAt, false
	p.loss.observeResponse(h.scheduler.Now(), h.scheduler.Now()-sentAt)
	p.disk.observeResponse(h.scheduler.Now(), h.identity.witnessed[response.GetMemberId()].GetCounter(), response.GetIsDiskSlow())
	h.recordSiteLocked(p, response.GetSite())
}

func (h *Host) reportUnreachableLocked(messages []outgoingMessage) {
	for _, lost := range messages {
		if !lost.replica.isStopped() && lost.message.GetType() == raftpb.MsgApp {
			lost.replica.node.ReportUnreachable(lost.message.GetTo())
		}
	}
}

// Handle serves a request from another node's Transport. It blocks only for a snapshot chunk, or for a request that it has overtaken.
func (h *Host) Handle(request *api.RaftRequest) *api.RaftResponse {
	response, err := h.serveRequest(request)
	if err != nil {
		return &api.RaftResponse{Error: fmt.Sprintf("hub node %s: %v", h.config.Node, err)}
	}
	return response
}

func (h *Host) serveRequest(request *api.RaftRequest) (*api.RaftResponse, error) {
	if request.GetFormatVersion() != formatVersion {
		return nil, fmt.Errorf("request has format version %d, expected %d", request.GetFormatVersion(), formatVersion)
	}
	messages := make([]*raftpb.Message, len(request.GetMessages()))
	for index, encoded := range request.GetMessages() {
		message, err := h.decodeMessage(encoded.GetGroup(), encoded.GetMessage())
		if err != nil {
			return nil, err
		}
		if !peerMessageTypes[message.GetType()] {
			return nil, fmt.Errorf("unexpected message type %s", message.GetType())
		}
		messages[index] = message
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id, sender := &h.identity, h.findPeerByHash(hashNode(request.GetSender()))
	if sender != nil {
		h.awaitPredecessorLocked(sender, request)
	}
	switch clusterID := request.GetClusterId(); {
	case h.isClosed:
		return nil, errors.New("shutting down")
	case clusterID != 0 && id.getClusterID() != 0 && clusterID != id.getClusterID():
		return nil, fmt.Errorf("node %q belongs to cluster %x, not %x", request.GetSender(), clusterID, id.getClusterID())
	}
	if sender != nil {
		sender.loss.observeContact(h.scheduler.Now())
	}
	isAccepted := request.GetIsVerified() && id.witness(request.GetStamp()) && id.phase == phaseActive && !h.isBackloggedLocked()
	if isAccepted {
		h.receiveHintsLocked(request)
		for index, message := range messages {
			if r := h.groups[request.GetMessages()[index].GetGroup()].replica; isAddressedTo(r, request, message) {
				r.stepLocked(message)
			}
		}
	}
	if request.GetChunk() != nil {
		if !isAccepted {
			return nil, errors.New("not ready for a snapshot")
		}
		return &api.RaftResponse{}, h.receiveChunkLocked(request)
	}
	response := &api.RaftResponse{
		MemberId: id.getMemberID(), ClusterId: id.getClusterID(), Witnessed: id.witnessed[request.GetStamp().GetMemberId()],
		NodesDigest: h.nodesDigest, ConvergedGroups: h.listConvergedGroupsLocked(), IsDiskSlow: h.isSyncSlowerLocked(diskSlowTimeout),
		ControlVersion: api.ControlVersion,
	}
	if request.GetAsksForSite() {
		response.Site = h.describeSiteLocked()
	}
	if request.GetClusterId() == 0 && id.phase == phaseActive {
		response.Genesis = id.record.GetGenesis()
	}
	return response, nil
}

var peerMessageTypes = map[raftpb.MessageType]bool{
	raftpb.MsgApp: true, raftpb.MsgAppResp: true, raftpb.MsgHeartbeat: true, raftpb.MsgHeartbeatResp: true,
	raftpb.MsgVote: true, raftpb.MsgVoteResp: true, raftpb.MsgPreVote: true, raftpb.MsgPreVoteResp: true,
	raftpb.MsgTimeoutNow: true,
}

func isAddressedTo(r *replica, request *api.RaftRequest, message *raftpb.Message) bool {
	return message.GetTo() == r.memberID && message.GetFrom() == request.GetStamp().GetMemberId()
}

func (h *Host) decodeMessage(group uint32, encoded []byte) (*raftpb.Message, error) {
	if int(group) >= len(h.groups) {
		return nil, fmt.Errorf("group %d does not exist; the group count is %d", group, len(h.groups))
	}
	message := &raftpb.Message{}
	if err := wire.Unmarshal(encoded, message); err != nil {
		return nil, fmt.Errorf("decode message for group %d: %w", group, err)
	}
	return message, nil
}

func (h *Host) receiveHintsLocked(request *api.RaftRequest) {
	for _, hint := range request.GetHints() {
		if int(hint.GetGroup()) < len(h.groups) && hint.GetTerm() >= h.groups[hint.GetGroup()].hint.term {
			g := h.groups[hint.GetGroup()]
			g.hint = leaderHint{node: request.GetSender(), term: hint.GetTerm(), received: h.scheduler.Now()}
			g.publishStatusLocked()
		}
	}
}
