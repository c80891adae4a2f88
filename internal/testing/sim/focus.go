package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Each of these seeds begins a range of focusSeedCount runs that concentrate on one mechanism.
const (
	FirstRestoreSeed       = 1 * focusSeedCount // every run can erase the hub
	FirstFileSetSeed       = 2 * focusSeedCount // users edit only a file set
	FirstUncooperativeSeed = 3 * focusSeedCount // uncooperative editors save, and users edit their conflict copies
	FirstAuxiliaryNameSeed = 4 * focusSeedCount // the same, and their documents are named like temporary files and owner files
	FirstSharedModelSeed   = 5 * focusSeedCount // users work only on a shared model

	focusSeedCount = 1_000_000_000
)

// recoveryFaults make an office continue from a state that lacks some of its own commits or saves.
var recoveryFaults = []string{
	"edge-crash", "edge-disk-loss", "edge-isolated-crash", "hub-destroy", "lan-cut", "store-outage", "wan-cut", "wan-flap", "wan-machine", "wan-outage",
}

// applyFocus narrows a drawn scenario to the mechanism of the range of seed.
func (s *scenario) applyFocus(seed uint64, random *rand.Rand) {
	switch seed - seed%focusSeedCount {
	case FirstRestoreSeed:
		s.Faults = append(s.Faults, slices.Repeat([]string{"hub-destroy"}, 1+len(s.Faults)/8)...)
	case FirstFileSetSeed:
		s.HasFileSet, s.Activities, s.UncooperativeEditorsPerOffice, s.ShardCount = true, []string{fileSetActivity}, 0, 1
		s.addRecoveryFaults(random)
	case FirstSharedModelSeed:
		s.HasSharedModel, s.HasFileSet, s.Activities, s.UncooperativeEditorsPerOffice = true, false, []string{sharedModelActivity}, 0
		if random.IntN(2) == 0 {
			s.addRecoveryFaults(random)
		}
	case FirstUncooperativeSeed, FirstAuxiliaryNameSeed:
		s.HasAuxiliaryNames = seed >= FirstAuxiliaryNameSeed
		s.HasFileSet, s.Activities, s.UncooperativeEditorsPerOffice, s.UsersPerOffice = false, []string{"conflict-copy"}, pick(random, 1, 2), 1
		s.MaxStall = min(s.MaxStall, 40*time.Second)
		s.addRecoveryFaults(random)
	}
}

func (s *scenario) addRecoveryFaults(random *rand.Rand) {
	s.HubCount, s.LeaseTerm = 1, min(s.LeaseTerm, 6*time.Second)
	s.Faults = slices.Concat(drawSubset(random, s.Faults, 0.2), drawSubset(random, recoveryFaults, 0.5), []string{pick(random, "wan-cut", "wan-outage")})
}
