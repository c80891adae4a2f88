package main

import (
	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/peak"
)

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use: "plot TITLE", Short: "Read a peak's --trace from standard input, and print its write-opens and saves as SVG", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return peak.PlotTrace(command.InOrStdin(), arguments[0], command.OutOrStdout())
		},
	}
}
