package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand, newDrainCommand) }

func newStatusCommand() *cobra.Command {
	return query[admin.Empty, admin.Status]{
		method:     admin.GetStatus,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print:      printNodeStatus,
	}.attach(&cobra.Command{Use: "status [PATH]", Short: "Show a node's role, link and uncommitted saves", Args: cobra.MaximumNArgs(1)})
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{Use: "drain [PATH]", Short: "Commit an office's saves, then return its leases (root only)", Args: cobra.MaximumNArgs(1)}
	timeout := command.Flags().Duration("timeout", time.Hour, "how long to wait for the commits")
	discardsQuarantined := command.Flags().Bool("discard-set-aside", false, "delete the saves that 'status' shows as set aside")
	return query[admin.DrainRequest, admin.DrainResponse]{
		method: admin.Drain,
		newRequest: func(string) (admin.DrainRequest, error) {
			return admin.DrainRequest{WaitRequest: admin.WaitRequest{Timeout: *timeout}, DiscardsQuarantined: *discardsQuarantined}, nil
		},
		print: func(output *printer, response *admin.DrainResponse) {
			output.printLine("All saves are committed. The office holds %d leases.", response.LeaseCount)
			for _, lock := range response.OpenFiles {
				output.printLine("%s has %s open.", lock.Holder, formatPath(lock.Path))
			}
		},
		check: func(response *admin.DrainResponse) error {
			if response.LeaseCount > 0 || len(response.OpenFiles) > 0 {
				return errors.New("the office is still in use; have its files closed and repeat the command")
			}
			return nil
		},
		isUnbounded: true,
	}.attach(command)
}

func printNodeStatus(output *printer, status *admin.Status) {
	output.printRow("Node:", fmt.Sprintf("%s, version %s, running since %s", status.Node, status.Version, admin.FormatTime(status.StartTime)))
	if hub := status.Hub; hub != nil {
		state := "every shard has a leader"
		if !hub.IsReady {
			state = "catching up, or some shards have no leader"
		}
		output.printRow("Hub:", fmt.Sprintf("%s; this node leads %d of %d", state, hub.LedShardCount, hub.ShardCount))
		if hub.ArchiveError != "" {
			output.printRow("Archive:", hub.ArchiveError)
		}
		output.printRow("Hub nodes:", describeHubNodes(hub))
		output.printRow("Leases:", fmt.Sprintf("term %s, regrant wait %s", formatSeconds(hub.LeaseTermSeconds), formatSeconds(hub.RegrantWaitSeconds)))
	}
	if status.Edge != nil {
		output.printRow("Office:", status.Office)
		printEdgeStatus(output, status.Edge)
	}
}

func printEdgeStatus(output *printer, edge *admin.EdgeStatus) {
	output.printRow("Pair:", fmt.Sprintf("%s, %s, epoch %d; %s is %s", edge.PairRole, edge.Mode, edge.Epoch, edge.Partner, edge.PartnerState))
	if !edge.IsMounted {
		output.printRow("Mount:", "not mounted, so this filer does not know the office's leases and uncommitted saves")
		return
	}
	output.printRow("Mount:", edge.MountPoint)
	switch {
	case edge.IsConnected:
		output.printRow("Link:", "connected to "+edge.HubAddress)
	case edge.AwaitedOffice != "":
		output.printRow("Link:", fmt.Sprintf("the restored hub waits for office %s; files may be stale", edge.AwaitedOffice))
	default:
		output.printRow("Link:", fmt.Sprintf("cut off for %s; files may be stale", formatSeconds(edge.SinceContactSeconds)))
	}
	validity := "expired"
	if edge.LeaseRemainingSeconds > 0 {
		validity = "valid for " + formatSeconds(edge.LeaseRemainingSeconds) + " without the link"
	}
	output.printRow("Leases:", fmt.Sprintf("%d, %s", edge.LeaseCount, validity))
	output.printRow("Open files:", edge.OpenFileCount)
	backlog := "none"
	if edge.UncommittedCount > 0 {
		backlog = fmt.Sprintf("%d (%s), the oldest from %s",
			edge.UncommittedCount, humanize.IBytes(edge.UncommittedBytes), admin.FormatTime(edge.OldestUncommittedTime))
	}
	output.printRow("Uncommitted:", backlog)
	for _, save := range edge.Quarantined {
		output.printRow("Set aside:", fmt.Sprintf("%s, saved %s: %q", formatPath(save.Path), admin.FormatTime(save.SaveTime), save.Cause))
	}
	output.printRow("Disk:", humanize.IBytes(edge.CacheFreeBytes)+" free for saves")
}
