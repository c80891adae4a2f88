package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// restoreHistory is what the hub's API has shown of its archive and its restores.
type restoreHistory struct {
	preservedVersionIDs []string // that a group would have replaced which a restored shard has rejected
	restores            []*restore
	archiveTimes        map[uint32]time.Duration // the archive of each shard has all that it had applied by then
	// openedSessions has each holder's last OpenSession response, with the leases that it has reclaimed since.
	openedSessions map[renewalKey]*api.OpenSessionResponse
}

// restore is one loss of every hub node.
type restore struct {
	destroyTime, restartTime time.Duration
	resynchronizeTimes       map[officeShard]time.Duration
}

func (f *faultInjector) stopObjectStore() {
	duration := f.drawFaultDuration()
	f.simulation.objects.OutageCount++
	f.simulation.world.Sleep(duration)
	f.simulation.objects.OutageCount--
}

// destroyHub empties the disks of all hub nodes at once. They restore the archive when they start.
// It never overlaps the loss of an unpaired filer's disk: together they erase both copies of a write-through save.
func (f *faultInjector) destroyHub() {
	machines := f.simulation.listMachines()[:len(f.simulation.hubs)]
	if slices.ContainsFunc(machines, func(m *machine) bool { return m.isFaulty }) || slices.ContainsFunc(f.simulation.offices, f.simulation.hasOnlyCopyAtHub) {
		return
	}
	h := &f.simulation.history
	started := &restore{destroyTime: f.simulation.world.Now(), resynchronizeTimes: map[officeShard]time.Duration{}}
	h.recovery.restores, f.hasHubLostDisk = append(h.recovery.restores, started), true
	f.simulation.counts["restores"]++
	for _, m := range machines {
		m.isFaulty = true
		m.stop(true)
		m.wipeDisk()
	}
	duration := f.drawFaultDuration()
	started.restartTime = f.simulation.world.Now() + duration
	f.simulation.world.Sleep(duration)
	for _, m := range machines {
		m.start()
		m.isFaulty = false
	}
}

// hasOnlyCopyAtHub reports whether an unpaired filer has lost its disk, and its saves may not be archived yet.
func (s *simulation) hasOnlyCopyAtHub(o *office) bool {
	if o.unpairedLossTime == 0 {
		return false
	}
	for shard := range s.scenario.ShardCount {
		if s.history.recovery.archiveTimes[shard] < o.unpairedLossTime {
			return true
		}
	}
	return o.hasLostDisk
}

func (h *restoreHistory) getLastRestore() *restore {
	if len(h.restores) == 0 {
		return nil
	}
	return h.restores[len(h.restores)-1]
}

// isResynchronizing reports whether some office has yet to reconcile its leases.
func (s *simulation) isResynchronizing() bool {
	last := s.history.recovery.getLastRestore()
	return last != nil && len(last.resynchronizeTimes) < len(s.offices)*int(s.scenario.ShardCount)
}

func (h *restoreHistory) mustResynchronize(key officeShard) bool {
	last := h.getLastRestore()
	return last != nil && last.resynchronizeTimes[key] == 0
}

func (s *simulation) observeRestore(exchange *hubExchange) {
	h, request, response := &s.history, exchange.request, exchange.response
	requester, confirm := holder{exchange.office, request.GetLeaseSessionId()}, request.GetConfirmArchive()
	switch {
	case response.GetCommit() != nil:
		for _, mutation := range request.GetCommit().GetMutations() {
			shard := namespace.SelectShard(mutation.GetKey().GetDirectoryId(), s.scenario.ShardCount)
			h.recovery.archiveTimes[shard] = max(h.recovery.archiveTimes[shard], exchange.sendTime)
			if len(h.recovery.restores) > 0 && response.GetCommit().GetRejected() && mutation.GetReplaced() != nil {
				h.recovery.preservedVersionIDs = append(h.recovery.preservedVersionIDs, mutation.GetReplaced().GetVersionId())
			}
		}
	case response.GetOpenSession() != nil:
		h.recovery.openedSessions[renewalKey{requester, request.GetOpenSession().GetShard()}] = proto.CloneOf(response.GetOpenSession())
	case response.GetReclaim() != nil:
		opened := h.recovery.openedSessions[renewalKey{requester, request.GetReclaim().GetShard()}]
		opened.Leases = append(opened.Leases, response.GetReclaim().GetLeases()...)
	case response.GetConfirmArchive() != nil && h.recovery.mustResynchronize(officeShard{exchange.office, confirm.GetShard()}):
		h.recovery.getLastRestore().resynchronizeTimes[officeShard{exchange.office, confirm.GetShard()}] = s.world.Now()
		h.leases.epochs[officeShard{exchange.office, confirm.GetShard()}] = installedEpoch{request.GetEpoch(), s.world.Now()}
	}
}

// releaseDroppedGrants follows the first use of a generation that a restored shard has opened. The holder
// has then dropped the leases that the shard neither listed nor took back.
func (s *simulation) releaseDroppedGrants(exchange *hubExchange, shard uint32, generation uint64) {
	reporter := renewalKey{holder{exchange.office, exchange.request.GetLeaseSessionId()}, shard}
	opened := s.history.recovery.openedSessions[reporter]
	if !opened.GetMustResynchronize() || opened.GetGeneration() != generation {
		return
	}
	opened.MustResynchronize = false
	for key, grants := range s.history.leases.grants {
		for _, granted := range grants {
			if granted.holder == reporter.holder && namespace.SelectShard(key.DirectoryID, s.scenario.ShardCount) == reporter.shard && !containsGrant(opened, key, granted) {
				s.history.leases.releases[fencedKey{key, granted.fence}] = true
			}
		}
	}
}

func containsGrant(opened *api.OpenSessionResponse, key namespace.Key, granted grant) bool {
	return slices.ContainsFunc(opened.GetLeases(), func(listed *api.Grant) bool {
		return namespace.DecodeKey(listed.GetKey()) == key && listed.GetFence() == granted.fence
	})
}

// hasExpiredUnreclaimed reports whether the lost hub's last term has passed for a grant that the restored shard
// does not have. The term of an OpenSession response covers only the leases that the shard lists or takes back.
func (s *simulation) hasExpiredUnreclaimed(key namespace.Key, granted grant) bool {
	opened := s.history.recovery.openedSessions[renewalKey{granted.holder, namespace.SelectShard(key.DirectoryID, s.scenario.ShardCount)}]
	return opened.GetMustResynchronize() && !containsGrant(opened, key, granted) &&
		float64(s.world.Now()-s.history.recovery.getLastRestore().destroyTime)*(1-maxDrift) >= float64(s.scenario.LeaseTerm)
}

// isPreservedForLostHub reports whether a restored shard wrote conflict for a group that it rejected.
// The shard cannot know whether the lost hub had applied that group.
func (s *simulation) isPreservedForLostHub(conflict *api.Conflict) bool {
	request := &api.HistoryRequest{Key: conflict.GetCopy(), Limit: 1000}
	versions := s.readHub(&api.HubRequest{Body: &api.HubRequest_History{History: request}}).GetHistory().GetVersions()
	return slices.ContainsFunc(versions, func(version *api.Entry) bool {
		return slices.Contains(s.history.recovery.preservedVersionIDs, version.GetVersionId())
	})
}
