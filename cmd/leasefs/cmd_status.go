package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	return query[admin.Empty, admin.Status]{
		method:     admin.GetStatus,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print:      printNodeStatus,
	}.attach(&cobra.Command{Use: "status [PATH]", Short: "Show a node's role, link and uncommitted saves", Args: cobra.MaximumNArgs(1)})
}

func printNodeStatus(output *printer, status *admin.Status) {
	output.printRow("Node:", fmt.Sprintf("%s, version %s, running since %s", status.Node, status.Version, formatTime(status.StartTime)))
	if hub := status.Hub; hub != nil {
		state := "every shard has a leader"
		if !hub.IsReady {
			state = "some shards have no leader"
		}
		output.printRow("Hub:", fmt.Sprintf("%s; this node leads %d of %d", state, hub.LedShardCount, hub.ShardCount))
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
		output.printRow("Mount:", "not mounted")
		return
	}
	output.printRow("Mount:", edge.MountPoint)
	if edge.IsConnected {
		output.printRow("Link:", "connected to "+edge.HubAddress)
	} else {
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
			edge.UncommittedCount, humanize.IBytes(edge.UncommittedBytes), formatTime(edge.OldestUncommittedTime))
	}
	output.printRow("Uncommitted:", backlog)
	output.printRow("Disk:", fmt.Sprintf("%s of %s free for saves", humanize.IBytes(edge.CacheFreeBytes), humanize.IBytes(edge.CacheTotalBytes)))
}
