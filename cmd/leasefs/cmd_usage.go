package main

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

const defaultUsageLimit = 100

func init() { commandConstructors = append(commandConstructors, newUsageCommand) }

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "usage DIRECTORY", Short: "Show the current and historical bytes beneath a directory (root only)", Args: cobra.ExactArgs(1),
	}
	limit := command.Flags().Int("limit", defaultUsageLimit, "the `number` of subdirectories, the largest first")
	return query[admin.UsageRequest, admin.UsageResponse]{
		method: admin.ReadUsage,
		newRequest: func(sharePath string) (admin.UsageRequest, error) {
			return admin.UsageRequest{Path: sharePath, Limit: *limit}, nil
		},
		print: printUsage,
	}.attach(command)
}

func printUsage(output *printer, response *admin.UsageResponse) {
	printRow := func(usage admin.Usage, label string) {
		output.printRow(humanize.Bytes(usage.CurrentBytes), usage.FileCount, humanize.Bytes(usage.HistoricalBytes), usage.VersionCount, label)
	}
	output.printRow("CURRENT", "FILES", "HISTORICAL", "VERSIONS", "PATH")
	printRow(response.Total, formatPath(response.Total.Path))
	for _, usage := range response.Subdirectories {
		printRow(usage, formatPath(usage.Path))
	}
	printRow(response.Own, "(own files and deleted subdirectories)")
	if response.OmittedCount > 0 {
		output.printLine("Smaller subdirectories that are not listed: %d; raise --limit.", response.OmittedCount)
	}
}
