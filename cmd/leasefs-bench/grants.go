package main

import (
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/grants"
)

func (r *runner) addGrantsCommand(root *cobra.Command) {
	load := &grants.Load{}
	flags := r.addCommand(root, "grants", "Measure the hub's lease grants a second through the control protocol, without filers", load)
	flags.StringVar(&load.HubConfigPath, "hub-config", "",
		"configuration `file` of a node of a running test hub, which keeps the run's offices and files (default: start a local cluster)")
	addCountFlag(flags, &load.OfficeCount, "offices", 40, "number of offices")
	addCountFlag(flags, &load.FileCount, "files", 100_000, "number of files")
	addCountFlag(flags, &load.Concurrency, "concurrency", 3000, "requests in progress")
	flags.UintVar(&load.Rate, "rate", 0, "grants a second (default: as many as possible)")
	flags.UintVar(&load.MovePercent, "move-percent", 20, "percentage of grants that recall the name from another office")
	flags.UintVar(&load.CommitPercent, "commit-percent", 0, "percentage of grants that a commit follows")
	flags.UintVar(&load.BusyProjectPercent, "busy-project-percent", 50, "percentage of grants in the busiest project")
	flags.UintVar(&load.BacklogOfficeCount, "backlog-offices", 0, "number of further offices that commit as fast as they can")
	addCountFlag(flags, &load.BacklogConcurrency, "backlog-concurrency", 96, "commits in progress in each of those offices")
	flags.DurationVar(&load.WarmUp, "warm-up", 3*time.Second, "time under load before the measurement")
	flags.DurationVar(&load.Duration, "duration", 20*time.Second, "length of the measurement")
}
