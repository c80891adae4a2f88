package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// The roles of a process.
const (
	RoleHub     = "hub node"
	RolePrimary = "primary"
	RoleStandby = "standby"
)

// idleQuiescenceTime lets the filers return their shared leases, and then release their memory.
const idleQuiescenceTime = 170 * time.Second

// Usage is the resources that the cluster has used in a period.
type Usage struct {
	Elapsed   time.Duration
	Links     map[string]linkUsage    // by office
	Processes map[string]ProcessUsage // by node
	Machines  []machineLoad
}

type linkUsage struct{ BytesUp, BytesDown int64 }

// ProcessUsage is the resources that one node has used.
type ProcessUsage struct {
	Role                        string
	ProcessID                   int
	CPUSeconds                  float64
	ResidentBytes, PrivateBytes uint64 // at the end
}

// readUsage returns this machine's counters.
func (c *Cluster) readUsage(ctx context.Context) (Usage, error) {
	u := Usage{Elapsed: group.ReadClock(), Links: map[string]linkUsage{}, Processes: map[string]ProcessUsage{}}
	status, err := c.ReadMachineStatus(ctx)
	if err != nil {
		return u, err
	}
	roles := map[string]string{}
	for _, o := range status.Offices {
		if u.Links[o.Name] = (linkUsage{o.BytesUp, o.BytesDown}); o.IsServing {
			roles[o.Primary] = RolePrimary
		}
	}
	for _, node := range status.Nodes {
		if strings.HasPrefix(node.Name, "hub") {
			roles[node.Name] = RoleHub
		}
		if process, err := procfs.NewProc(node.ProcessID); err == nil { // otherwise it is remote or has ended
			times, timesErr := process.Stat()
			memory, memoryErr := process.NewStatus()
			if timesErr == nil && memoryErr == nil {
				u.Processes[node.Name] = ProcessUsage{cmp.Or(roles[node.Name], RoleStandby), node.ProcessID, times.CPUTime(), memory.VmRSS, memory.RssAnon}
			}
		}
	}
	return u, nil
}

// MeasureUsage returns what the cluster has used during work. Only the first machine gets all machines' usage.
func (c *Cluster) MeasureUsage(ctx context.Context, work func() error) (Usage, error) {
	var before Usage
	var load machineLoad
	samplingContext, stopSampling := context.WithCancel(ctx)
	readErr := make(chan error, 1)
	go func() { // reading must not delay the start of work
		var err error
		if before, err = c.readUsage(ctx); err == nil {
			load, err = c.measureMachineLoad(samplingContext, before.Processes)
		}
		readErr <- err
	}()
	workErr := work()
	stopSampling()
	if err := cmp.Or(workErr, <-readErr); err != nil {
		return Usage{}, err
	}
	u, err := c.readUsage(ctx)
	if err != nil {
		return u, err
	}
	u.subtract(before)
	u.Machines = []machineLoad{load}
	parts, err := group.Gather(c.Group, "merge the usage", u)
	for _, part := range parts {
		maps.Copy(u.Processes, part.Processes)
		u.Machines = append(u.Machines, part.Machines...)
		for name, link := range part.Links {
			u.Links[name] = linkUsage{u.Links[name].BytesUp + link.BytesUp, u.Links[name].BytesDown + link.BytesDown}
		}
	}
	return u, err
}

func (u *Usage) subtract(before Usage) {
	u.Elapsed -= before.Elapsed
	for name, link := range u.Links {
		u.Links[name] = linkUsage{link.BytesUp - before.Links[name].BytesUp, link.BytesDown - before.Links[name].BytesDown}
	}
	for name, process := range u.Processes {
		process.CPUSeconds -= before.Processes[name].CPUSeconds
		u.Processes[name] = process
	}
}

// Distribution summarizes one value of several links, processes or machines.
type Distribution struct {
	sum, median, percentile90, Maximum float64
	maximumName                        string
}

// ComputeDistribution summarizes getValue of items, which are indexed by name.
func ComputeDistribution[Item any](items map[string]Item, getValue func(Item) float64) (d Distribution) {
	names := slices.SortedFunc(maps.Keys(items), func(a, b string) int { return cmp.Compare(getValue(items[a]), getValue(items[b])) })
	for index, name := range names {
		d.Maximum, d.maximumName = getValue(items[name]), name
		if d.sum += d.Maximum; index == len(names)/2 {
			d.median = d.Maximum
		}
		if index == (9*len(names)-1)/10 {
			d.percentile90 = d.Maximum
		}
	}
	return d
}

// SelectProcesses returns the processes with role, by node.
func (u *Usage) SelectProcesses(role string) map[string]ProcessUsage {
	processes := maps.Clone(u.Processes)
	maps.DeleteFunc(processes, func(_ string, process ProcessUsage) bool { return process.Role != role })
	return processes
}

// SumHubCPUSeconds returns the CPU time of all hub nodes.
func (u *Usage) SumHubCPUSeconds() float64 {
	return ComputeDistribution(u.SelectProcesses(RoleHub), func(process ProcessUsage) float64 { return process.CPUSeconds }).sum
}

func (u *Usage) computeCPUPercent(process ProcessUsage) float64 {
	return 100 * process.CPUSeconds / u.Elapsed.Seconds()
}

func (e *Environment) addDistribution(name, unit string, d Distribution) {
	e.AddMetric(name+", median", d.median, unit, fmt.Sprintf("maximum %.2f (%s)", d.Maximum, d.maximumName))
}

// AddProcessUsage reports the CPU time and the memory of the processes with roles.
func (e *Environment) AddProcessUsage(prefix string, u Usage, roles ...string) {
	for _, role := range roles {
		processes := u.SelectProcesses(role)
		e.addDistribution(prefix+role+" CPU", "% of a core", ComputeDistribution(processes, u.computeCPUPercent))
		e.addDistribution(prefix+role+" resident memory", "MB", ComputeDistribution(processes, func(p ProcessUsage) float64 { return float64(p.ResidentBytes) / 1e6 }))
		e.addDistribution(prefix+role+" private memory", "MB", ComputeDistribution(processes, func(p ProcessUsage) float64 { return float64(p.PrivateBytes) / 1e6 }))
	}
	e.AddMetric(prefix+"hub CPU per office", ComputeDistribution(u.SelectProcesses(RoleHub), u.computeCPUPercent).sum/float64(len(u.Links)), "% of a core")
}

// AddLoad reports how close the links of offices, the processes and the machines were to saturation.
func (e *Environment) AddLoad(u Usage, offices []*workload.Office) {
	e.addMachineLoads(u.Machines)
	downPercents, upPercents := map[string]float64{}, map[string]float64{}
	for _, o := range offices {
		downPercents[o.Name] = 100 * o.ComputeLinkTime(u.Links[o.Name].BytesDown).Seconds() / u.Elapsed.Seconds()
		upPercents[o.Name] = 100 * o.ComputeLinkTime(u.Links[o.Name].BytesUp).Seconds() / u.Elapsed.Seconds()
	}
	for index, percents := range []map[string]float64{downPercents, upPercents} {
		d := ComputeDistribution(percents, func(percent float64) float64 { return percent })
		e.AddRow(fmt.Sprintf("%d links, %% busy", len(offices)), loadColumns, d.newRow([]string{"down", "up"}[index], d.sum))
	}
	e.AddProcessUsage("", u, RolePrimary, RoleHub)
}

// MeasureIdleCluster waits for idleQuiescenceTime, and then reports the usage during duration.
func (e *Environment) MeasureIdleCluster(ctx context.Context, c *Cluster, duration time.Duration) error {
	e.LogProgress("measuring the idle cluster")
	if err := group.SleepUntil(ctx, time.Now().Add(idleQuiescenceTime)); err != nil {
		return err
	}
	u, err := c.MeasureUsage(ctx, func() error { return group.SleepUntil(ctx, time.Now().Add(duration)) })
	if err != nil {
		return err
	}
	e.AddProcessUsage("idle: ", u, RolePrimary, RoleStandby, RoleHub)
	e.addDistribution("idle: WAN up", "B/s", ComputeDistribution(u.Links, func(link linkUsage) float64 { return float64(link.BytesUp) / u.Elapsed.Seconds() }))
	e.addDistribution("idle: WAN down", "B/s", ComputeDistribution(u.Links, func(link linkUsage) float64 { return float64(link.BytesDown) / u.Elapsed.Seconds() }))
	return nil
}

// AddLinkShare reports the link time of byteCount as a percentage of elapsed.
func (e *Environment) AddLinkShare(name string, o *workload.Office, byteCount int64, elapsed time.Duration, notes ...string) {
	e.AddMetric(name, math.Round(1000*o.ComputeLinkTime(byteCount).Seconds()/elapsed.Seconds())/10, "% of the link", notes...)
}
