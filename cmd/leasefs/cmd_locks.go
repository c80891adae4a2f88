package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newLocksCommand, newEndSessionCommand) }

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{Use: "locks [PATH]", Short: "Show who has a file, in which office, and until when", Args: cobra.MaximumNArgs(1)}
	includeIdle := command.Flags().Bool("all", false, "also list the leases of files that nobody has open")
	return query[admin.LocksRequest, admin.LocksResponse]{
		method: admin.ListLocks,
		newRequest: func(sharePath string) (admin.LocksRequest, error) {
			return admin.LocksRequest{Path: sharePath, IncludeIdle: *includeIdle}, nil
		},
		print: printLocks,
	}.attach(command)
}

func printLocks(output *printer, response *admin.LocksResponse) {
	if len(response.Locks) == 0 {
		output.printLine("No locks.")
	} else {
		output.printRow("PATH", "HOLDER", "STATE")
	}
	for _, lock := range response.Locks {
		output.printRow(formatPath(lock.Path), formatUser(lock.Holder), describeLock(lock))
	}
	if response.IsTruncated {
		output.printLine("The list is incomplete; give the path of one file.")
	}
	output.printHubError(response.HubError)
}

func describeLock(lock admin.Lock) string {
	var parts []string
	if lock.IsInUse {
		parts = append(parts, "open since "+formatTime(lock.OpenTime))
	}
	remaining := time.Until(lock.AvailableTime)
	switch {
	case lock.IsBranch:
		parts = append(parts, "lease lost, so saves go to a conflict copy")
	case lock.IsUnreachable && remaining > 0:
		parts = append(parts, fmt.Sprintf("office unreachable, locked until %s (%s)", formatTime(lock.AvailableTime), formatSeconds(remaining.Seconds())))
	case lock.IsUnreachable:
		parts = append(parts, "office unreachable, lease expired, available now")
	case lock.IsInUse:
		parts = append(parts, "locked until it is closed")
	case len(lock.Waiters) == 0:
		parts = append(parts, "not open, available on request")
	default:
		parts = append(parts, "not open, being handed over")
	}
	if lock.RemainingBytes > 0 {
		parts = append(parts, humanize.IBytes(lock.RemainingBytes)+" left to upload")
	}
	for _, waiter := range lock.Waiters {
		parts = append(parts, formatUser(waiter)+" waits")
	}
	return strings.Join(parts, "; ")
}

func newPathRequest(sharePath string) (admin.PathRequest, error) {
	return admin.PathRequest{Path: sharePath}, nil
}

func newEndSessionCommand() *cobra.Command {
	return query[admin.PathRequest, admin.Lock]{
		method:     admin.EndSession,
		newRequest: newPathRequest,
		print: func(output *printer, lock *admin.Lock) {
			output.printLine("Ended the edit session of %s on %s. Its later saves become a conflict copy.", formatUser(lock.Holder), formatPath(lock.Path))
		},
	}.attach(&cobra.Command{Use: "end-session PATH", Short: "End an abandoned edit session in this office (root only)", Args: cobra.ExactArgs(1)})
}
