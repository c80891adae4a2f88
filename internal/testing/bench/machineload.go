package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"leasefs/internal/testing/bench/group"
)

const (
	// loadSampleInterval bounds the CPU time of an ended process that is counted under programOther.
	loadSampleInterval = 5 * time.Second
	// A program has a row if it used minProgramPercent of a core on some machine.
	minProgramPercent = 2
	sectorBytes       = 512
	kernelThreadFlag  = 0x00200000 // PF_KTHREAD

	rateCPUBusy   = "CPU busy with steal, %"
	prefixProgram = "% of a core: "
	programOther  = "other"
)

// machineLoad is what one machine has used in a period.
type machineLoad struct {
	Name, Role string
	Rates      map[string]float64 // by description with unit
}

// loadSampler reads a machine's counters. Each is scaled so that its increase per second has the unit in its name.
type loadSampler struct {
	processes     procfs.FS
	disks         blockdevice.FS
	interfaceName string
	roles         map[int]string // by process ID

	processSeconds map[processKey]float64 // at the last sample
	programSeconds map[string]float64
}

type processKey struct {
	processID int
	startTime uint64
}

// readCounters returns the counters of the machine, and those of each disk by its name.
func (s *loadSampler) readCounters() (counters map[string]float64, disks map[string]map[string]float64, err error) {
	stat, statErr := s.processes.Stat()
	devices, networkErr := s.processes.NetDev()
	diskStats, diskErr := s.disks.ProcDiskstats()
	processes, processErr := s.processes.AllProcs()
	if err := errors.Join(statErr, networkErr, diskErr, processErr); err != nil {
		return nil, nil, fmt.Errorf("read the machine's counters: %w", err)
	}
	cpu, percent, device := stat.CPUTotal, 100/float64(len(stat.CPU)), devices[s.interfaceName]
	busySeconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	counters = map[string]float64{
		rateCPUBusy: percent * (busySeconds + cpu.Steal), "CPU in the kernel, %": percent * (cpu.System + cpu.IRQ + cpu.SoftIRQ),
		"CPU steal, %": percent * cpu.Steal, "CPU iowait, %": percent * cpu.Iowait,
		"network sent, Mbit/s": float64(device.TxBytes) * 8 / Megabit, "network received, Mbit/s": float64(device.RxBytes) * 8 / Megabit,
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if stall, err := s.processes.PSIStatsForResource(resource); err == nil && stall.Some != nil { // not every kernel has them
			counters["pressure stall on "+resource+", %"] = float64(stall.Some.Total) / 1e4
		}
	}
	s.sampleProcesses(processes)
	for program, seconds := range s.programSeconds {
		counters[prefixProgram+program], busySeconds = 100*seconds, busySeconds-seconds
	}
	counters[prefixProgram+programOther] = 100 * busySeconds
	disks = map[string]map[string]float64{}
	for _, d := range diskStats {
		disks[d.DeviceName] = map[string]float64{
			"disk busy, %": float64(d.IOsTotalTicks) / 10, "disk flushes, 1/s": float64(d.FlushRequestsCompleted),
			"disk read, MB/s": float64(d.ReadSectors) * sectorBytes / 1e6, "disk written, MB/s": float64(d.WriteSectors) * sectorBytes / 1e6,
		}
	}
	return counters, disks, nil
}

// sampleProcesses adds the CPU time since the last sample to programSeconds.
func (s *loadSampler) sampleProcesses(processes procfs.Procs) {
	for _, process := range processes {
		stat, err := process.Stat()
		if err != nil {
			continue // it has ended
		}
		program, _, _ := strings.Cut(stat.Comm, "[") // smbd appends its client's address
		if stat.Flags&kernelThreadFlag != 0 {
			program = "kernel threads"
		}
		key := processKey{stat.PID, stat.Starttime}
		s.programSeconds[cmp.Or(s.roles[stat.PID], program)] += stat.CPUTime() - s.processSeconds[key]
		s.processSeconds[key] = stat.CPUTime()
	}
}

// measureRates samples until ctx is cancelled, and returns the mean rates. Those of the disks are the busiest disk's.
func (s *loadSampler) measureRates(ctx context.Context) (map[string]float64, error) {
	first, firstDisks, err := s.readCounters()
	last, lastDisks, startTime, maxBusyPercent := first, firstDisks, time.Now(), 0.0
	for err == nil && ctx.Err() == nil {
		previousBusy, previousTime := last[rateCPUBusy], time.Now()
		isWholeInterval := group.SleepUntil(ctx, previousTime.Add(loadSampleInterval)) == nil
		if last, lastDisks, err = s.readCounters(); isWholeInterval {
			maxBusyPercent = max(maxBusyPercent, (last[rateCPUBusy]-previousBusy)/time.Since(previousTime).Seconds())
		}
	}
	rates := map[string]float64{fmt.Sprintf("CPU busy in the busiest %s, %%", loadSampleInterval): maxBusyPercent, "CPU cores": float64(runtime.NumCPU())}
	addRates := func(before, after map[string]float64) {
		for name, value := range after {
			rates[name] = max(rates[name], (value-before[name])/time.Since(startTime).Seconds())
		}
	}
	addRates(first, last)
	for name, counters := range lastDisks {
		addRates(firstDisks[name], counters)
	}
	s.addSambaMemory(rates)
	return rates, err
}

// addSambaMemory adds the number of Samba's processes, and their memory with shared pages counted once.
func (s *loadSampler) addSambaMemory(rates map[string]float64) {
	processes, _ := s.processes.AllProcs() // readCounters has reported any error
	for _, process := range processes {
		if name, _ := process.Comm(); strings.HasPrefix(name, "smbd") {
			if memory, err := process.ProcSMapsRollup(); err == nil {
				rates["smbd processes at the end"]++
				rates["smbd proportional memory at the end, MB"] += float64(memory.Pss) / 1e6
			}
		}
	}
}

// findInterfaceName returns the network interface with this machine's address in the group, or else the loopback interface.
func findInterfaceName(g *group.Group) string {
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		if g != nil && slices.ContainsFunc(addresses, func(address net.Addr) bool {
			return strings.HasPrefix(address.String(), g.List.Machines[g.Index].Address.Addr().String()+"/")
		}) {
			return candidate.Name
		}
	}
	return "lo"
}

// measureMachineLoad returns this machine's load until ctx is cancelled. A node keeps the role that it has in nodes.
func (c *Cluster) measureMachineLoad(ctx context.Context, nodes map[string]ProcessUsage) (machineLoad, error) {
	processes, processErr := procfs.NewDefaultFS()
	disks, diskErr := blockdevice.NewDefaultFS()
	if err := errors.Join(processErr, diskErr); err != nil {
		return machineLoad{}, err
	}
	s := &loadSampler{processes, disks, findInterfaceName(c.Group), map[int]string{}, map[processKey]float64{}, map[string]float64{}}
	kinds := map[string]bool{}
	for _, node := range nodes {
		if s.roles[node.ProcessID] = node.Role; node.Role == RoleHub {
			kinds["hub"] = true
		} else {
			kinds["office"] = true
		}
	}
	rates, err := s.measureRates(ctx)
	return machineLoad{c.Group.DescribeMachine(), cmp.Or(strings.Join(slices.Sorted(maps.Keys(kinds)), " and "), "other"), rates}, err
}

// addMachineLoads adds one table for each role of a machine.
func (e *Environment) addMachineLoads(loads []machineLoad) {
	byRole := map[string]map[string]machineLoad{}
	for _, load := range loads {
		if byRole[load.Role] == nil {
			byRole[load.Role] = map[string]machineLoad{}
		}
		byRole[load.Role][load.Name] = load
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		machines, rateNames := byRole[role], map[string]float64{}
		for _, load := range machines {
			maps.Copy(rateNames, load.Rates)
		}
		for _, name := range slices.Sorted(maps.Keys(rateNames)) {
			d := ComputeDistribution(machines, func(load machineLoad) float64 { return load.Rates[name] })
			if !strings.HasPrefix(name, prefixProgram) || d.Maximum >= minProgramPercent {
				e.AddRow(fmt.Sprintf("%d %s machines", len(machines), role), loadColumns, d.newRow(name, d.sum))
			}
		}
	}
}

var loadColumns = []string{"sum", "median", "90%", "maximum"}
