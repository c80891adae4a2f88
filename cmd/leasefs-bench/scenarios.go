package main

import (
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/bench"
)

func (r *runner) addScenarioCommands(root *cobra.Command) {
	peak := &bench.MorningPeak{}
	flags := r.addCommand(root, "morning-peak", "Open, edit and save files in every office on a fixed schedule", peak).Flags()
	flags.IntVar(&peak.OfficeCount, "offices", 40, "number of offices")
	flags.IntVar(&peak.WriteOpenCount, "opens", 30_000, "number of write-opens; there are as many read-only opens")
	flags.DurationVar(&peak.Duration, "duration", 10*time.Minute, "length of the schedule")
	flags.Var((*sizeValue)(&peak.MeanBytes), "mean-size", "mean file size (default 2 MB, or less to keep the tree under 4 GB)")
	flags.StringArrayVar(&peak.UpFlags, "up-flag", nil, "further flag for 'leasefs dev up', such as --shards=1; repeatable")
}

// sizeValue is a flag such as "200MB".
type sizeValue int64

func (s *sizeValue) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	*s = sizeValue(byteCount)
	return err
}

func (s *sizeValue) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.Bytes(uint64(*s))
}

func (*sizeValue) Type() string { return "size" }
