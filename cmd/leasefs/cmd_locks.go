package main

import (
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newLocksCommand, newEndSessionCommand) }

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{Use: "locks [PATH]", Short: "Show who has a file, in which office, and until when", Args: cobra.MaximumNArgs(1)}
	includeIdle := command.Flags().Bool("all", false, "also list the leases that refuse nobody")
	page := addPageFlags(command, admin.MaxPageLength)
	return query[admin.LocksRequest, admin.LocksResponse]{
		method: admin.ListLocks,
		newRequest: func(sharePath string) (admin.LocksRequest, error) {
			return admin.LocksRequest{PageRequest: *page, Path: sharePath, IncludeIdle: *includeIdle}, nil
		},
		print: printLocks,
	}.attach(command)
}

func printLocks(output *printer, response *admin.LocksResponse) {
	output.printHeader(len(response.Locks), response.Page, "locks", "PATH", "HOLDER", "STATE")
	for _, lock := range response.Locks {
		output.printRow(formatPath(lock.Path), lock.Holder, describeLock(lock))
	}
	output.printPageEnd(response.Page)
}

func describeLock(lock admin.Lock) string {
	var parts []string
	if lock.IsInUse {
		parts = append(parts, "open since "+admin.FormatTime(lock.OpenTime))
	}
	if lock.IsDirectory {
		parts = append(parts, "covers the names in the directory")
	}
	parts = append(parts, lock.DescribeState())
	if lock.RemainingBytes > 0 {
		parts = append(parts, humanize.IBytes(lock.RemainingBytes)+" left to upload")
	}
	for _, waiter := range lock.Waiters {
		parts = append(parts, waiter.String()+" waits")
	}
	return strings.Join(parts, "; ")
}

func newPathRequest(sharePath string) (admin.PathRequest, error) {
	return admin.PathRequest{Path: sharePath}, nil
}

func newEndSessionCommand() *cobra.Command {
	return query[admin.EndSessionRequest, admin.Lock]{
		method: admin.EndSession,
		newRequest: func(sharePath string) (admin.EndSessionRequest, error) {
			return admin.EndSessionRequest{Path: sharePath}, nil
		},
		print: func(output *printer, lock *admin.Lock) {
			output.printLine("%s", lock.DescribeEnd())
		},
	}.attach(&cobra.Command{Use: "end-session PATH", Short: "End an abandoned edit session in any office (root only)", Args: cobra.ExactArgs(1)})
}
