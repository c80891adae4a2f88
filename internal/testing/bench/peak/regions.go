package peak

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench"
)

// defaultHubRTT applies to VictimRegion unless the scenario has a HubRTT.
var defaultHubRTT = devcluster.RTTRange{Min: 30 * time.Millisecond, Max: 80 * time.Millisecond}

// prepareRegions adds the flag that spreads the hub nodes over regions, if the scenario has any.
func (r *peakRun) prepareRegions() {
	if slices.Contains(r.scenario.Victims, VictimRegion) {
		r.scenario.HubRTT = cmp.Or(r.scenario.HubRTT, defaultHubRTT)
	}
	if r.scenario.HubRTT.Max > 0 {
		r.env.AddParameter("regions", "%d, %s apart; office N is nearest to region N modulo %[1]d, and the ideal omits these distances", devcluster.RegionCount, r.scenario.HubRTT)
		r.env.UpFlags = append(slices.Clone(r.env.UpFlags), "--hub-rtt="+r.scenario.HubRTT.String())
	}
}

// listRegionNodes returns the hub nodes of the first region that run on this machine. That region is nearest to the others
// and has the busiest office, so it has the leaders.
func (r *peakRun) listRegionNodes(status bench.MachineStatus) (names []string) {
	for _, node := range status.Nodes {
		var hubIndex int
		if _, err := fmt.Sscanf(node.Name, "hub%d", &hubIndex); err == nil && hubIndex%devcluster.RegionCount == 0 && r.env.Group.HasLocalNode(node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// addRegionSamples reports the calls that need the hub, and the saves, before, around and after the loss of a region.
func (r *peakRun) addRegionSamples(o measuredOpen) {
	if r.scenario.HubRTT.Max == 0 {
		return
	}
	period, failureTime := "all regions", r.getFailureTime(VictimRegion)
	if o.ArrivalTime-failureTime >= failoverTimeout {
		period = "one region down"
	} else if max(o.EndTime, o.SaveEndTime) >= failureTime {
		period = "region fails"
	}
	if o.IsFailed {
		o.OpenTime = o.WaitTime
	}
	if o.seriesName == seriesMoves || o.seriesName == seriesFirst {
		r.env.AddSamples(period+": open call of "+o.seriesName, o.OpenTime)
	}
	if o.SaveTime != 0 {
		r.env.AddSamples(period+": "+seriesSaves, o.SaveTime)
	}
}
