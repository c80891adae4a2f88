package main

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newStatCommand, newHistoryCommand) }

func newStatCommand() *cobra.Command {
	return query[admin.PathRequest, admin.FileStatus]{method: admin.StatFile, newRequest: newPathRequest, print: printFileStatus}.
		attach(&cobra.Command{Use: "stat PATH", Short: "Show which version of a file this office serves", Args: cobra.ExactArgs(1)})
}

func printFileStatus(output *printer, file *admin.FileStatus) {
	output.printRow("Path:", formatPath(file.Path))
	output.printRow("Kind:", fmt.Sprintf("%s, mode %s, uid %d, gid %d", file.Kind, file.Mode, file.UID, file.GID))
	output.printRow("Size:", fmt.Sprintf("%s (%d bytes)", humanize.IBytes(file.Size), file.Size))
	modification := formatTime(file.ModifyTime)
	if file.Author.Office != "" {
		modification += " by " + formatUser(file.Author)
	}
	output.printRow("Modified:", modification)
	output.printRow("Version:", describeVersion(file))
	if file.Lock != nil {
		output.printRow("Lock:", formatUser(file.Lock.Holder)+": "+describeLock(*file.Lock))
	} else if file.HubError == "" {
		output.printRow("Lock:", "none")
	}
	output.printHubError(file.HubError)
}

func describeVersion(file *admin.FileStatus) string {
	parts := []string{fmt.Sprint(file.Version)}
	if file.IsUncommitted {
		parts = append(parts, "with uncommitted changes")
	}
	if file.IsBranch {
		parts = append(parts, "saves go to a conflict copy")
	}
	if file.MayBeStale {
		parts = append(parts, "may be stale")
	}
	if len(parts) == 1 {
		parts = append(parts, "current")
	}
	return strings.Join(parts, ", ")
}

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history PATH", Short: "List the versions of a file, also of a deleted one", Args: cobra.ExactArgs(1)}
	limit := command.Flags().Int("limit", 100, "the number of versions")
	return query[admin.HistoryRequest, admin.HistoryResponse]{
		method: admin.ListHistory,
		newRequest: func(sharePath string) (admin.HistoryRequest, error) {
			return admin.HistoryRequest{Path: sharePath, Limit: *limit}, nil
		},
		print: printHistory,
	}.attach(command)
}

func printHistory(output *printer, history *admin.HistoryResponse) {
	if len(history.Versions) > 0 {
		output.printRow("VERSION", "SAVED", "COMMITTED", "SIZE", "BY")
	}
	for _, version := range history.Versions {
		size := version.Kind
		if version.Kind == "file" {
			size = humanize.IBytes(version.Size)
		}
		output.printRow(version.Version, formatTime(version.SaveTime), formatTime(version.CommitTime), size, formatUser(version.User))
	}
	if history.IsTruncated {
		output.printLine("There are older versions; raise --limit.")
	}
	if current := history.Current; current != nil && (len(history.Versions) == 0 || current.IsUncommitted || current.MayBeStale) {
		output.printLine("This office serves version %s.", describeVersion(current))
	}
	output.printHubError(history.HubError)
}
