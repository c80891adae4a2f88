package main

import (
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/comparison"
)

func (r *runner) addPeersCommand(root *cobra.Command) {
	peers := &comparison.Peers{}
	flags := r.addCommand(root, "peers", "Compare with a central Samba server and rclone mount; needs root, Samba and rclone", peers)
	addCountFlag(flags, &peers.RoundCount, "rounds", 3, "number of samples of each row")

	model := &comparison.SharedModel{}
	flags = r.addCommand(root, "shared-model", "Work on one model in four offices over SMB, also on a central Samba server; needs root and Samba", model)
	flags.StringSliceVar(&model.CaseNames, "cases", comparison.SharedModelCaseNames, "operations to time")
	addSizeFlag(flags, &model.ModelBytes, "size", 300*megabyte, "size of the model")
	addCountFlag(flags, &model.RoundCount, "rounds", 9, "number of borrows for each ordered pair of offices")
	flags.DurationVar(&model.Duration, "duration", time.Minute, "duration of the case contended")
	flags.DurationVar(&model.MaxPause, "max-pause", time.Second, "longest pause between a user's borrows in the case contended")
}
