package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// hubExchange is one request as a hub node saw it.
type hubExchange struct {
	office   *office
	sendTime time.Duration
	request  *api.HubRequest
	response *api.HubResponse
}

type directoryLink struct {
	key         namespace.Key
	directoryID string
}

type directoryMove struct {
	operationID string
	source      namespace.Key
	finishTime  time.Duration // 0 until the hub reports success
}

type holder struct {
	office         *office
	leaseSessionID string
}

type grant struct {
	holder
	fence          uint64
	sendTime, time time.Duration // when the request was sent and the response left the hub; the grant lies between
}

type fencedKey struct {
	key   namespace.Key
	fence uint64
}

type renewalKey struct {
	holder
	shard uint32
}

func (s *simulation) observeRequest(exchange *hubExchange) {
	for _, heartbeat := range exchange.request.GetHeartbeat().GetShards() {
		s.releaseDroppedGrants(exchange, heartbeat.GetShard(), heartbeat.GetGeneration())
	}
	if report := exchange.request.GetConfirmArchive(); report != nil {
		s.releaseDroppedGrants(exchange, report.GetShard(), report.GetResynchronizedGeneration())
	}
	if move := exchange.request.GetMoveDirectory(); move != nil && s.history.operations[move.GetOperationId()] == 0 {
		s.history.operations[move.GetOperationId()] = s.world.Now()
		s.history.moves[move.GetDirectoryId()] = &directoryMove{operationID: move.GetOperationId(), source: namespace.DecodeKey(move.GetSource().GetKey())}
	}
	for _, release := range exchange.request.GetRelease().GetLeases() {
		s.history.leases.releases[fencedKey{namespace.DecodeKey(release.GetKey()), release.GetFence()}] = true
	}
	for _, mutation := range exchange.request.GetCommit().GetMutations() {
		s.history.isSavedVersion[mutation.GetVersionId()] = mutation.GetIsSave()
		s.history.isCompanionVersion[mutation.GetVersionId()] = mutation.GetCompanion()
	}
	if id := exchange.request.GetCommit().GetOperationId(); id != "" && s.history.operations[id] == 0 {
		s.history.operations[id] = s.world.Now()
	}
}

func (s *simulation) observeResponse(exchange *hubExchange) {
	h, request, response := &s.history, exchange.request, exchange.response
	requester := holder{exchange.office, request.GetLeaseSessionId()}
	for _, shard := range listRenewedShards(request, response) {
		key := renewalKey{requester, shard}
		if s.isExpired(key) {
			h.leases.revivals[key] = s.world.Now()
		}
		h.leases.renewals[key] = max(h.leases.renewals[key], exchange.sendTime)
	}
	s.checkEpochIsCurrent(exchange)
	s.observeRestore(exchange)
	replacements := slices.DeleteFunc(slices.Clone(response.GetOpenSession().GetLeases()), func(listed *api.Grant) bool { return listed.GetFormerFence() == 0 })
	if len(replacements) > 0 {
		exchange.office.fenceReplacementTime = s.world.Now()
	}
	for _, granted := range slices.Concat(response.GetAcquire().GetGrants(), replacements) {
		key := namespace.DecodeKey(granted.GetKey())
		if key.Name != "" && !slices.ContainsFunc(h.leases.grants[key], func(known grant) bool { return known.fence == granted.GetFence() && known.holder == requester }) {
			next := grant{requester, granted.GetFence(), exchange.sendTime, s.world.Now()}
			s.checkFenceRises(key, next)
			s.checkRegrantWait(key, next)
			h.leases.grants[key] = append(h.leases.grants[key], next)
		}
	}
	if request.GetAcquire().GetIsAhead() && request.GetAcquire().GetUser() != nil {
		s.counts["leases taken ahead"] += len(response.GetAcquire().GetGrants())
	}
	if moved := request.GetMoveDirectory(); moved != nil && response.GetError() == nil && !proto.Equal(moved.GetSource().GetKey(), moved.GetDestination().GetKey()) {
		s.counts["directory moves"]++
		if move := h.moves[moved.GetDirectoryId()]; move.operationID == moved.GetOperationId() && move.finishTime == 0 {
			move.finishTime = s.world.Now()
		}
	}
	if outcome := response.GetCommit(); outcome != nil {
		s.checkStaleFenceIsRejected(request.GetCommit(), outcome)
		if first := request.GetCommit().GetMutations()[0]; first.GetBaseVersionId() == "" && !outcome.GetRejected() && !request.GetCommit().GetResent() {
			h.isNewName[first.GetVersionId()] = !first.GetCompanion()
		}
		for _, entry := range outcome.GetEntries() {
			if entry.GetVersionNumber() > 0 {
				s.observeHead(entry)
			}
		}
	}
}

// observeRecalls is called when response reaches an office, which can be long after it left the hub.
func (s *simulation) observeRecalls(response *api.HubResponse) {
	for _, recall := range response.GetWaitRecalls().GetRecalls() {
		s.history.leases.recallTimes[namespace.DecodeKey(recall.GetKey())] = s.world.Now()
	}
}

// observedHead is an entry in the response to a commit.
type observedHead struct {
	entry *api.Entry
	time  time.Duration // when the response left the hub
}

func (h observedHead) isVersion(version *api.Entry) bool {
	return h.entry.GetVersionId() == version.GetVersionId() && h.entry.GetSaveTime() == version.GetSaveTime()
}

func (s *simulation) observeHead(entry *api.Entry) {
	key := namespace.DecodeKey(entry.GetKey())
	s.history.heads[key] = append(s.history.heads[key], observedHead{entry, s.world.Now()})
}

// isAwaitingOffice reports whether a shard that has renewed a lease session waits for an office after a restore.
func isAwaitingOffice(response *api.HubResponse, shard uint32) bool {
	return response.GetOpenSession().GetAwaitedOffice() != "" || slices.ContainsFunc(response.GetHeartbeat().GetShards(), func(renewal *api.ShardRenewal) bool {
		return renewal.GetShard() == shard && renewal.GetAwaitedOffice() != ""
	})
}

func listRenewedShards(request *api.HubRequest, response *api.HubResponse) (shards []uint32) {
	if response.GetOpenSession() != nil {
		return []uint32{request.GetOpenSession().GetShard()}
	}
	for _, renewal := range response.GetHeartbeat().GetShards() {
		if renewal.GetError() == nil {
			shards = append(shards, renewal.GetShard())
		}
	}
	return shards
}

// disruptions holds the last time of each event that can justify a conflict copy or a refusal in an office.
type disruptions struct {
	renewalTimes                []time.Duration // by shard: when the last renewal that arrived was sent
	contactTimes                []time.Duration // the same, without the renewals of a shard that is recovering
	disconnectTime, expiryTime  time.Duration
	fenceReplacementTime        time.Duration
	failoverTime, clockStepTime time.Duration
	restartTime                 time.Duration // a restarted standby cannot vouch for the term until the next renewal
	frozenEdge                  *edge
}

// minDisconnectGap is the shortest gap between renewals after which an office may consider itself cut off.
const minDisconnectGap = 4 * time.Second

func (o *office) resetDisruptions() {
	o.disruptions = disruptions{renewalTimes: o.renewalTimes, contactTimes: o.contactTimes}
}

func (o *office) observeRenewals(request *api.HubRequest, response *api.HubResponse, sendTime time.Duration) {
	o.updateGaps()
	for _, shard := range listRenewedShards(request, response) {
		if response.GetOpenSession().GetMayReclaim() {
			continue // its term counts only once the Reclaim calls have succeeded, and a heartbeat follows them at once
		}
		o.renewalTimes[shard] = max(o.renewalTimes[shard], sendTime)
		if !isAwaitingOffice(response, shard) && !o.simulation.history.recovery.mustResynchronize(officeShard{o, shard}) {
			o.contactTimes[shard] = max(o.contactTimes[shard], sendTime)
		}
	}
}

func (o *office) updateGaps() {
	now := o.simulation.world.Now()
	gap := now - slices.Min(o.renewalTimes)
	if now-slices.Min(o.contactTimes) > minDisconnectGap {
		o.disconnectTime = now
	}
	if float64(gap)*(1+maxDrift) >= float64(o.simulation.scenario.LeaseTerm) {
		o.expiryTime = now
	}
}

// getLeaseRiskTime returns the last time at which the office may have lost its leases.
func (o *office) getLeaseRiskTime() time.Duration {
	if o.updateGaps(); o.frozenEdge != nil {
		return o.simulation.world.Now()
	}
	return max(o.expiryTime, o.failoverTime, o.clockStepTime, o.restartTime)
}

// getOutageTime returns the last time at which the office may have considered itself cut off.
func (o *office) getOutageTime() time.Duration { return max(o.getLeaseRiskTime(), o.disconnectTime) }
