package sim

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/namespace"
)

// resendDelay exceeds the time until an office asks about the commits that a returning machine has brought.
const resendDelay = 8 * time.Second

func (s *simulation) stopObjectStore() {
	s.objects.OutageCount++
	s.world.Sleep(s.drawFaultDuration())
	s.objects.OutageCount--
}

// destroyHub empties the disks of all hub nodes at once. They restore the archive when they start.
// It never overlaps the loss of a filer's disk: together they can erase both copies of a write-through save.
func (s *simulation) destroyHub() {
	machines := s.listMachines()[:len(s.hubs)]
	if slices.ContainsFunc(machines, func(m *machine) bool { return m.isFaulty }) || slices.ContainsFunc(s.offices, func(o *office) bool { return o.hasLostDisk }) {
		return
	}
	s.faults.destroyTime, s.faults.hasHubLostDisk = s.world.Now(), true
	s.counts["restores"]++
	clear(s.history.epochs) // an epoch that is lost with its claim has acknowledged nothing in write-through mode
	s.faults.unsynchronized = map[officeShard]bool{}
	for _, o := range s.offices {
		for shard := range s.ShardCount {
			s.faults.unsynchronized[officeShard{o, shard}] = true
		}
	}
	for _, m := range machines {
		m.isFaulty = true
		m.stop(true)
		m.wipeDisk()
	}
	s.world.Sleep(s.drawFaultDuration())
	s.faults.restartTime = s.world.Now()
	for _, m := range machines {
		m.start()
		m.isFaulty = false
	}
}

// releaseLostGrants counts as released the grants that a restored shard tells their holder it does not have.
func (s *simulation) releaseLostGrants(requester holder, shard uint32, listed []*api.Grant) {
	for key, grants := range s.history.grants {
		for _, granted := range grants {
			if granted.holder == requester && namespace.SelectShard(key.DirectoryID, s.ShardCount) == shard && !slices.ContainsFunc(listed, func(kept *api.Grant) bool {
				return namespace.DecodeKey(kept.GetKey()) == key && kept.GetFence() == granted.fence
			}) {
				s.history.releases[fencedKey{key, granted.fence}] = true
			}
		}
	}
}

// mayLackCommits reports whether, at some time after since, a shard waited for an office to resend its commits.
func (s *simulation) mayLackCommits(since time.Duration) bool {
	return len(s.faults.unsynchronized) > 0 || s.faults.resynchronizeTime > since
}

// observeResynchronization also notes a shard that stops waiting for an office: until that
// office's commits arrive, write-opens miss them, and they then become conflict copies.
func (s *simulation) observeResynchronization(exchange *hubExchange) {
	f, confirm := &s.faults, exchange.request.GetConfirmArchive()
	if exchange.sendTime < f.destroyTime {
		return
	}
	// The office never learned the first outcome, so it repeats the group as an ordinary commit, after the wait.
	if commit := exchange.request.GetCommit(); exchange.response.GetCommit() != nil && !commit.GetResent() && s.history.operations[commit.GetOperationId()] < f.destroyTime {
		f.hasReorderedCommits = true
	}
	if confirm.GetResynchronizedGeneration() != 0 && exchange.response.GetError() == nil {
		delete(f.unsynchronized, officeShard{exchange.office, confirm.GetShard()})
		f.resynchronizeTime = s.world.Now()
	}
	if len(f.unsynchronized) > 0 && s.world.Now()-f.restartTime > s.LeaseTerm && f.restartTime > f.destroyTime {
		f.hasReorderedCommits = true
	}
}
