package main

import (
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/capacity"
)

func (r *runner) addCapacityCommands(root *cobra.Command) {
	throughput := &capacity.Throughput{}
	flags := r.addCommand(root, "throughput", "Measure one pair's write-opens and saves a second, with uniform and Zipf-distributed directories", throughput)
	addCountFlag(flags, &throughput.ClientCount, "clients", 500, "number of clients")
	addCountFlag(flags, &throughput.DirectoryCount, "directories", 500, "number of directories")
	addCountFlag(flags, &throughput.SavesPerSecond, "rate", 2000, "saves a second while their latency is measured")
	flags.DurationVar(&throughput.Duration, "duration", 10*time.Second, "length of each measurement")

	idle := &capacity.IdleLeases{}
	flags = r.addCommand(root, "idle-leases", "Measure the memory and CPU time of a pair that holds many idle leases", idle)
	addCountFlag(flags, &idle.LeaseCount, "leases", 250_000, "number of leases")
	flags.DurationVar(&idle.Delay, "delay", 20*time.Second, "time from the last commit to the first measurement")
	flags.DurationVar(&idle.SteadyDelay, "steady-delay", 2*time.Minute, "time from the end of the first measurement to the second")
	flags.DurationVar(&idle.Duration, "duration", time.Minute, "length of each measurement")

	takeover := &capacity.Takeover{}
	flags = r.addCommand(root, "takeover", "Measure the time without service after a primary with many leases is killed or frozen", takeover)
	addCountFlag(flags, &takeover.LeaseCount, "leases", 250_000, "number of leases")
	addCountFlag(flags, &takeover.RoundCount, "rounds", 3, "number of failures of each kind")
}
