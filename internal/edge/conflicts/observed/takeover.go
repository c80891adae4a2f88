package observed

import (
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// A former primary that has lost its partner and the hub goes on serving reads, and no takeover can tell that from a failure.
// Its records arrive when the pair re-forms. Until then, any user may have loaded a version that was current at the takeover.

// noteTakeover follows the loading of the service clock.
func (s *Store) noteTakeover() {
	clock := s.serviceClock
	if clock.GetPrimaryMachine() == s.config.Machine {
		return
	}
	if clock.GetPrimaryMachine() != "" {
		if !s.hasUnmergedRecords() {
			clock.TakeoverPositions = nil
			for _, shard := range s.hub.Shards() {
				clock.TakeoverPositions = append(clock.TakeoverPositions, shard.Cursor())
			}
		}
		clock.UnmergedUntilHour = clock.GetHours() + lostObservedVersionsHours
	}
	clock.PrimaryMachine = s.config.Machine
	s.primaryTerm.Apply(replica.NewRecord(serviceClockKey, clock))
}

// noteMerge ends the effect of noteTakeover if the pair has re-formed, which merges the records first.
func (s *Store) noteMerge() {
	if clock := s.serviceClock; clock.GetTakeoverPositions() != nil && s.primaryTerm.State().Mode == replica.ModePaired {
		clock.TakeoverPositions, clock.UnmergedUntilHour = nil, 0
		s.primaryTerm.Apply(replica.NewRecord(serviceClockKey, clock))
	}
}

func (s *Store) hasUnmergedRecords() bool {
	return s.GetServiceHours() < s.serviceClock.GetUnmergedUntilHour() && len(s.serviceClock.GetTakeoverPositions()) == len(s.hub.Shards())
}

// MayLackRecordOf reports whether a user may hold an older version than the head of key, without a record of that on this machine.
func (s *Store) MayLackRecordOf(key namespace.Key) bool {
	if s.noteMerge(); s.MayLackObservedVersions() || !s.hasUnmergedRecords() {
		return s.MayLackObservedVersions()
	}
	head := s.tree.GetView(key)
	return head.IsUncommitted && head.Inode != nil ||
		s.catalog.Get(key).GetPosition() > s.serviceClock.GetTakeoverPositions()[s.hub.GetShard(key.DirectoryID).Index()]
}
