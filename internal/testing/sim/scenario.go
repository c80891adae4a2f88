package sim

import (
	"math/rand/v2"
	"time"
)

// scenario holds the parameters of a run. Each run enables only some faults and activities, because a
// rare interaction is reached more often when few other things happen.
type scenario struct {
	HubCount, OfficeCount, UsersPerOffice int
	FeedBytes                             uint64 // a short feed makes offices reset their catalogs
	ShardCount                            uint32
	LeaseTerm, LoadDuration               time.Duration
	FaultInterval                         time.Duration // the mean
	ThinkTime                             time.Duration // the limit of a user's pauses
	TriggerFraction                       float64       // of the acknowledgements, commits and releases that start a fault
	HasSingleTarget                       bool          // the faults at random times all hit one office
	HasDrift                              bool
	Policy                                Policy
	Faults, Activities, Applications      []string

	UncooperativeEditorsPerOffice int
	AccountCount                  uint32 // that the uncooperative editors of all offices share
	MaxStall                      time.Duration
	HasUnreliableClients          bool // their writes meet disconnects and a full disk
	HasFileSet, HasSharedModel    bool
	HasAuxiliaryNames             bool // the uncooperative editors' documents look like temporary files and owner files
}

func drawScenario(random *rand.Rand) scenario {
	drawn := scenario{
		HubCount:        pick(random, 1, 1, 3),
		OfficeCount:     pick(random, 2, 2, 2, 3),
		UsersPerOffice:  pick(random, 1, 2, 2),
		ShardCount:      pick[uint32](random, 1, 2, 3),
		FeedBytes:       pick[uint64](random, 0, 0, 300, 3000),
		LeaseTerm:       pick[time.Duration](random, 3, 6, 6, 12) * time.Second,
		LoadDuration:    pick[time.Duration](random, 15, 30, 45) * time.Second,
		FaultInterval:   pick[time.Duration](random, 1, 3, 8) * time.Second,
		ThinkTime:       pick[time.Duration](random, 1, 4, 12) * time.Second,
		TriggerFraction: pick(random, 0, 0.02, 0.1),
		HasSingleTarget: random.IntN(2) == 0,
		HasDrift:        random.IntN(3) > 0,
		Activities:      append(drawSubset(random, listNames(activities), 0.5), "edit", "edit"),
	}
	for range 1 + random.IntN(3) {
		drawn.Applications = append(drawn.Applications, pick(random, listNames(applications)...))
	}
	drawn.Faults = drawSubset(random, listNames(faultKinds), pick(random, 0, 0.15, 0.15, 0.3, 0.3, 0.3, 0.6, 1))
	if random.IntN(4) == 0 { // the pair's hardest cases need all of these together
		drawn.Faults = append(drawSubset(random, listNames(faultKinds), 0.1), "edge-crash", "edge-disk-loss", "lan-cut", "wan-cut", "wan-machine")
	}
	if random.IntN(8) == 0 { // faults at the instants at which a missing fsync shows
		drawn.Faults = append(drawSubset(random, listNames(faultKinds), 0.05), "edge-disk-stall", pick(random, "edge-isolated-crash", "office-power-disk-loss"))
		drawn.TriggerFraction = 0.1
	}
	drawn.UncooperativeEditorsPerOffice, drawn.AccountCount = pick(random, 0, 1, 1, 2), pick[uint32](random, 1, 2, 100)
	drawn.MaxStall, drawn.HasUnreliableClients = pick[time.Duration](random, 2, 10, 10, 40, 100)*time.Second, random.IntN(2) == 0
	if random.IntN(400) == 0 { // rare, because idle time costs as much to simulate as busy time
		drawn.MaxStall = 2 * time.Hour
	}
	if drawn.HasFileSet = random.IntN(3) == 0; drawn.HasFileSet {
		drawn.Activities = append(drawn.Activities, fileSetActivity, fileSetActivity, fileSetActivity)
		if random.IntN(2) == 0 { // a set is at risk only when its lease is lost
			drawn.Faults = append(drawSubset(random, listNames(faultKinds), 0.05), "wan-outage", "wan-outage")
		}
	}
	return drawn
}

func drawSubset(random *rand.Rand, names []string, fraction float64) (subset []string) {
	for _, name := range names {
		if random.Float64() < fraction {
			subset = append(subset, name)
		}
	}
	return subset
}
