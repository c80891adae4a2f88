package main

import (
	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/comparison"
)

func (r *runner) addPeersCommand(root *cobra.Command) {
	peers := &comparison.Peers{}
	flags := r.addCommand(root, "peers", "Compare with a central Samba server and rclone mount; needs root, Samba and rclone", peers)
	addCountFlag(flags, &peers.RoundCount, "rounds", 3, "number of samples of each row")
}
