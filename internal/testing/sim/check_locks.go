package sim

// P2: at most one office holds the valid write lock, and commits with stale fences are rejected.
// P4: an unreleased name is not granted again until the term and the clock margin have passed.

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/sim/simsched"
)

// findLaterGrant returns a grant of key above fence that the hub had made before time.
func (h *history) findLaterGrant(key namespace.Key, fence uint64, before time.Duration) (grant, bool) {
	for _, granted := range h.leases.grants[key] {
		if granted.fence > fence && granted.time < before {
			return granted, true
		}
	}
	return grant{}, false
}

// checkLockIsExclusive follows a successful operation on an open file. If its session still claims the
// lock, no other office had been given the name when the operation began.
func (c *client) checkLockIsExclusive(operation string, file *openFile, startTime time.Duration) {
	name := file.path
	key, isKnown := c.simulation.history.keysByPath[name]
	if label, err := c.mount.fs.GetLabel(file.node); !isKnown || err != nil || label.MayBeStale {
		return
	}
	for _, session := range c.mount.fs.GetStatus().OpenFiles {
		if session.Path != name || session.IsBranch || session.Fence == 0 {
			continue
		}
		if later, isFound := c.simulation.history.findLaterGrant(key, session.Fence, startTime); isFound && later.office != c.office {
			c.simulation.fail("P2", "%s: %s of %s began at %s under fence %d, but %s had been granted fence %d at %s",
				c, operation, name, startTime, session.Fence, later.office.name, later.fence, later.time)
		}
	}
}

// writeOpen is the latest write-open of a path in an office.
type writeOpen struct {
	file      *openFile
	startTime time.Duration
	standby   *simsched.Process // nil if it was not running
}

// checkIsNotOpenElsewhere follows a write-open under a lease. No other office may have the file open under a lease
// of its own, also if its primary has died since: the lock then lasts for a term while the client reconnects.
func (c *client) checkIsNotOpenElsewhere(file *openFile, startTime time.Duration) {
	for _, o := range c.simulation.offices {
		other, isFound := c.simulation.history.writeOpens[officePath{o, file.path}]
		if o.updateGaps(); !isFound || o == c.office || !slices.Contains(other.file.client.files, other.file) || o.frozenEdge != nil {
			continue
		}
		isWithinTerm := float64(c.simulation.world.Now()-other.startTime)*(1+maxDrift) < float64(c.simulation.scenario.LeaseTerm)
		hasLostBothMachines := other.standby != nil && other.standby.IsKilled() && other.file.client.mount.hasEnded()
		if isWithinTerm && !hasLostBothMachines && max(o.expiryTime, o.clockStepTime, o.unpairedLossTime, c.office.getLeaseRiskTime()) < min(other.startTime, startTime) {
			c.simulation.fail("lock-lost", "%s opened %s for writing, which %s has had open since %s", c, file.path, other.file.client, other.startTime)
		}
	}
	opened := writeOpen{file: file, startTime: startTime}
	if standby := c.mount.edge.partner.process; !standby.IsKilled() {
		opened.standby = standby
	}
	c.simulation.history.writeOpens[officePath{c.office, file.path}] = opened
}

// createExclusively creates a name that looks temporary, as a user without an open document. All offices use the
// same names at the same time, and only one that is cut off may succeed beside another.
func (c *client) createExclusively() {
	c.caller.UID = creatorUID + uint32(c.caller.Client)
	name := fmt.Sprintf(pick(c.simulation.random, "a/%08d", "a/job%d.tmp", "a/~$book%d.xlsx"), c.simulation.world.Now()/(5*time.Second))
	startTime := c.simulation.world.Now()
	if c.writeNewFile(name, []byte(c.String())) != nil {
		return
	}
	first, isFound := c.simulation.history.exclusiveCreates[name]
	if !isFound {
		c.simulation.history.exclusiveCreates[name] = exclusiveCreate{c, startTime}
	} else if max(c.office.getOutageTime(), first.client.office.getOutageTime()) <= max(first.startTime-minDisconnectGap, 0) && len(c.simulation.history.recovery.restores) == 0 {
		c.simulation.fail("exclusive-create", "%s created %s exclusively, as %s had at %s", c, name, first.client, first.startTime)
	}
}

type exclusiveCreate struct {
	client    *client
	startTime time.Duration
}

func (s *simulation) checkFenceRises(key namespace.Key, next grant) {
	if later, isFound := s.history.findLaterGrant(key, next.fence-1, next.sendTime); isFound {
		s.fail("P2", "%s was granted to %s with fence %d after fence %d went to %s", key, next.office.name, next.fence, later.fence, later.office.name)
	}
}

func (s *simulation) checkStaleFenceIsRejected(request *api.CommitRequest, outcome *api.CommitResponse) {
	if outcome.GetRejected() {
		s.counts["rejected commits"]++
		return
	}
	for _, mutation := range request.GetMutations() {
		key := namespace.DecodeKey(mutation.GetKey())
		later, isStale := s.history.findLaterGrant(key, mutation.GetFence(), s.history.operations[request.GetOperationId()])
		// The hub skips a mutation that it has already applied in another group, which is no rejection.
		if isStale && !request.GetSalvaged() && mutation.GetIsSave() && s.isNewHead(key, mutation, outcome) {
			s.fail("P2", "a commit of %s with fence %d was accepted after fence %d went to %s", key, mutation.GetFence(), later.fence, later.office.name)
		}
	}
}

func (s *simulation) isNewHead(key namespace.Key, mutation *api.Mutation, outcome *api.CommitResponse) bool {
	for _, entry := range outcome.GetEntries() {
		if namespace.DecodeKey(entry.GetKey()) == key && entry.GetVersionId() == mutation.GetVersionId() {
			return entry.GetFence() == mutation.GetFence() && !slices.ContainsFunc(s.history.heads[key], func(head observedHead) bool { return head.isVersion(entry) })
		}
	}
	return false
}

// checkHistoryFences requires that the fences in each name's history never fall.
func (s *simulation) checkHistoryFences(final *finalState) {
	for _, observed := range s.history.documents {
		// The history also has the companions that the hub has not applied.
		versions := slices.DeleteFunc(slices.Clone(final.getHistory(s.history.keysByPath[observed.path])), func(version *api.Entry) bool {
			return s.isMistakenForCompanion(version) && version.GetFence() == 0 &&
				!slices.ContainsFunc(s.history.heads[s.history.keysByPath[observed.path]], func(head observedHead) bool { return head.isVersion(version) })
		})
		for index := 1; index < len(versions); index++ {
			if newer, older := versions[index-1], versions[index]; newer.GetFence() < older.GetFence() {
				s.fail("P2", "version %d of %s has fence %d, after fence %d", newer.GetVersionNumber(), observed.path, newer.GetFence(), older.GetFence())
			}
		}
	}
}

// checkRegrantWait requires that the slowest permitted clock of each earlier holder has passed its term.
func (s *simulation) checkRegrantWait(key namespace.Key, next grant) {
	shard := namespace.SelectShard(key.DirectoryID, s.scenario.ShardCount)
	for index, previous := range s.history.leases.grants[key] {
		if previous.fence >= next.fence || previous.holder == next.holder || s.history.leases.releases[fencedKey{key, previous.fence}] {
			continue
		}
		if s.wasExpired(previous, shard) || s.hasExpiredUnreclaimed(key, previous) {
			s.counts["regrants after expiry"]++
			s.history.leases.releases[fencedKey{key, previous.fence}] = true
		} else if index == len(s.history.leases.grants[key])-1 {
			s.fail("P4", "%s was granted to %s with fence %d, but %s neither released fence %d nor let its term of %s pass; it last renewed at %s",
				key, next.office.name, next.fence, previous.office.name, previous.fence, s.scenario.LeaseTerm, s.history.leases.renewals[renewalKey{previous.holder, shard}])
		}
	}
}

// wasExpired reports whether the holder's renewals have had a gap of a whole term since the grant.
func (s *simulation) wasExpired(granted grant, shard uint32) bool {
	key := renewalKey{granted.holder, shard}
	return s.isExpired(key) || s.history.leases.revivals[key] >= granted.sendTime
}

func (s *simulation) isExpired(key renewalKey) bool {
	return float64(s.world.Now()-s.history.leases.renewals[key])*(1-maxDrift) >= float64(s.scenario.LeaseTerm)
}

type officeShard struct {
	office *office
	shard  uint32
}

type installedEpoch struct {
	epoch uint64
	time  time.Duration
}

// checkEpochIsCurrent requires that a shard renews nothing for a machine whose partner has installed a later epoch.
// A restored shard can lack that epoch until the office has resynchronized, and accepts no grant or new commit before.
func (s *simulation) checkEpochIsCurrent(exchange *hubExchange) {
	epoch := exchange.request.GetEpoch()
	for _, shard := range listRenewedShards(exchange.request, exchange.response) {
		key := officeShard{exchange.office, shard}
		if installed := s.history.leases.epochs[key]; epoch > installed.epoch {
			s.history.leases.epochs[key] = installedEpoch{epoch, s.world.Now()}
		} else if epoch < installed.epoch && installed.time < exchange.sendTime && !s.history.recovery.mustResynchronize(key) {
			s.fail("P2", "shard %d renewed the leases of %s under epoch %d, after epoch %d was installed", shard, exchange.office.name, epoch, installed.epoch)
		}
	}
}
