package hub

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/router"
)

const (
	// defaultHeartbeatWait is the longest that one shard delays the renewals of the others.
	defaultHeartbeatWait = time.Second
	// renewalRoundInterval bounds the node's requests to each leader, and so the leader's requests to its quorum,
	// whatever the number of offices.
	renewalRoundInterval = 100 * time.Millisecond
	// Rounds without a delay save up to maxRenewalBurst intervals, so that the heartbeats of a few offices never wait.
	maxRenewalBurst      = 32
	maxRenewalRoundBytes = 1 << 20
)

// renewalBatcher forwards the heartbeats of this node's offices in rounds, with one request for each shard.
type renewalBatcher struct {
	scheduler  sched.Scheduler
	router     *router.Router
	shardCount uint32

	mutex         sync.Mutex    // guards the fields below, and each pendingHeartbeat
	openRound     *renewalRound // nil, or the round that new heartbeats join
	nextRoundTime time.Duration
}

type renewalRound struct {
	batches   []renewalBatch // by shard
	byteCount int
}

// renewalBatch has one element of each slice for each heartbeat.
type renewalBatch struct {
	requests   []*api.ForwardRequest
	heartbeats []*pendingHeartbeat
}

type pendingHeartbeat struct {
	renewals        []*api.ShardRenewal
	unansweredCount int
	answered        sched.Cond
}

// serveHeartbeat blocks. A shard that has not answered is late while this node hears a majority of its replicas, even during an election.
// A request without shards renews nothing, and asks that of all shards.
func (n *Node) serveHeartbeat(requester *api.Requester, request *api.HeartbeatRequest) *api.HeartbeatResponse {
	if request.IsFromStandby {
		forwarded := &api.HeartbeatRequest{IsFromStandby: true}
		for index := range n.config.ShardCount {
			forwarded.Shards = append(forwarded.Shards, &api.ShardHeartbeat{Shard: index}) // no lease session has generation 0
		}
		n.renewals.renewSessions(requester, forwarded)
		return &api.HeartbeatResponse{}
	}
	response, isUnanswered := n.renewals.renewSessions(requester, request), slices.Repeat([]bool{len(request.Shards) == 0}, int(n.config.ShardCount))
	for _, heartbeat := range request.Shards {
		isUnanswered[heartbeat.Shard] = true
	}
	for _, renewal := range response.Shards {
		isUnanswered[renewal.Shard] = false
	}
	for index := range n.config.ShardCount {
		if isUnanswered[index] && n.host.Group(multiraft.GroupID(index)).HearsMajority() {
			response.LateShards = append(response.LateShards, index)
		}
	}
	return response
}

// renewSessions blocks. It leaves out the shards that fail, or do not answer within the request's wait.
func (b *renewalBatcher) renewSessions(requester *api.Requester, request *api.HeartbeatRequest) *api.HeartbeatResponse {
	byteCount := proto.Size(request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openRound == nil || b.openRound.byteCount+byteCount > maxRenewalRoundBytes {
		b.startRoundLocked()
	}
	b.openRound.byteCount += byteCount
	pending := &pendingHeartbeat{unansweredCount: len(request.Shards), answered: b.scheduler.NewCond(&b.mutex)}
	for index, heartbeat := range request.Shards {
		batch := &b.openRound.batches[heartbeat.Shard]
		batch.heartbeats = append(batch.heartbeats, pending)
		batch.requests = append(batch.requests, newForward(heartbeat.Shard, requester, &api.HubRequest{
			Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{Shards: request.Shards[index : index+1], IsFromStandby: request.IsFromStandby}},
		}))
	}
	wait := cmp.Or(time.Duration(request.Wait), defaultHeartbeatWait)
	sched.WaitUntil(b.scheduler, pending.answered, wait, func() bool { return pending.unansweredCount == 0 })
	return &api.HeartbeatResponse{Shards: pending.renewals}
}

func (b *renewalBatcher) startRoundLocked() {
	round, now := &renewalRound{batches: make([]renewalBatch, b.shardCount)}, b.scheduler.Now()
	delay := min(max(b.nextRoundTime-now, -maxRenewalBurst*renewalRoundInterval), renewalRoundInterval)
	b.openRound, b.nextRoundTime = round, now+delay+renewalRoundInterval
	b.scheduler.Go(func() {
		if delay > 0 {
			b.scheduler.Sleep(delay)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.openRound == round {
			b.openRound = nil
		}
		for _, batch := range round.batches {
			if len(batch.requests) > 0 {
				b.scheduler.Go(func() { b.forwardBatch(batch) })
			}
		}
	})
}

// forwardBatch blocks on one request to a shard's leader.
func (b *renewalBatcher) forwardBatch(batch renewalBatch) {
	first := batch.requests[0]
	response, err := b.router.Call(&api.ForwardRequest{
		Group: first.Group, Requester: first.Requester, Body: first.Body, FurtherHeartbeats: batch.requests[1:],
	}, requestTimeout)
	renewals := response.GetResponse().GetHeartbeat().GetShards()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, pending := range batch.heartbeats {
		if index < len(renewals) {
			pending.renewals = append(pending.renewals, renewals[index])
		} else if err == nil { // during an upgrade, a leader of the previous release answers only the first
			b.scheduler.Go(func() {
				b.forwardBatch(renewalBatch{batch.requests[index : index+1], batch.heartbeats[index : index+1]})
			})
			continue
		}
		if pending.unansweredCount--; pending.unansweredCount == 0 {
			pending.answered.Broadcast()
		}
	}
}
