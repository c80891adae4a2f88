package main

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/node/config"
)

func init() { commandConstructors = append(commandConstructors, newDevCommand) }

// devCommands builds the subcommands of `leasefs dev`, which share one flag.
type devCommands struct {
	directory string
}

func newDevCommand() *cobra.Command {
	dev := &devCommands{}
	command := newGroupCommand("dev", "Run a local cluster with emulated links, and inject faults")
	command.PersistentFlags().StringVar(&dev.directory, "directory", devcluster.DefaultDirectory, "directory of the cluster's data, logs and mounts")
	command.AddCommand(
		dev.newUpCommand(),
		dev.newCutCommand(devcluster.ActionCut, devcluster.CutWAN, "Cut an office's link silently, with no resets"),
		dev.newCutCommand(devcluster.ActionHeal, devcluster.CutAll, "End an office's cuts"),
		dev.newLinkCommand(),
		dev.newNodeCommand(devcluster.ActionKill, "End a node with SIGKILL"),
		dev.newNodeCommand(devcluster.ActionPause, "Freeze a node with SIGSTOP"),
		dev.newNodeCommand(devcluster.ActionResume, "Wake a paused node"),
		dev.newNodeCommand(devcluster.ActionStart, "Start a node that was killed or wiped"),
		dev.newNodeCommand(devcluster.ActionWipe, "Kill a node and empty its disk"),
		dev.newWaitCommittedCommand(),
		dev.newStatusCommand(),
		&cobra.Command{
			Use: "down", Short: "Stop the cluster and unmount; keep the data", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return devcluster.Down(command.Context(), dev.directory)
			},
		},
		&cobra.Command{
			Use: devcluster.SuperviseCommand, Hidden: true, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error { return devcluster.Supervise(command.Context()) },
		},
	)
	return command
}

// lossFlag is a command-line flag value.
type lossFlag float64

func (l lossFlag) String() string { return fmt.Sprint(float64(l)) }

func (*lossFlag) Type() string { return "loss" }

func (l *lossFlag) Set(text string) error {
	loss, err := wanem.ParseLoss(text)
	*l = lossFlag(loss)
	return err
}

const lossUsage = "packets dropped in each direction, such as 1% or 0.01; needs root"

func (d *devCommands) newUpCommand() *cobra.Command {
	options := devcluster.NewOptions("")
	var isDetached bool
	var machineListPath string
	var machineIndex int
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or resume the one in the directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range []string{"offices", "hubs", "shards"} {
				if flag := command.Flag(name); flag.Changed && flag.Value.String() == "0" {
					return fmt.Errorf("--%s 0 is below the minimum of 1", name)
				}
			}
			options.Directory = d.directory
			if machineListPath != "" {
				if err := options.LoadPlacement(machineListPath, machineIndex); err != nil {
					return err
				}
			}
			if isDetached {
				if err := devcluster.StartDetached(command.Context(), options); err != nil {
					return err
				}
				return d.printStatus(command, false)
			}
			cluster, err := devcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			defer cluster.Close()
			printDevStatus(command.OutOrStdout(), cluster.GetStatus())
			fmt.Fprintln(command.OutOrStdout(), "\nThe cluster is up. Stop it with Ctrl-C or 'leasefs dev down'.")
			<-command.Context().Done()
			return nil
		},
	}
	flags := command.Flags()
	const resumed = " (default %d, or as last time)"
	flags.IntVar(&options.OfficeCount, "offices", 0, fmt.Sprintf("number of offices, each with two filers"+resumed, devcluster.DefaultOfficeCount))
	flags.IntVar(&options.HubCount, "hubs", 0, fmt.Sprintf("number of hub nodes"+resumed, devcluster.DefaultHubCount))
	flags.Uint32Var(&options.ShardCount, "shards", 0, fmt.Sprintf("number of shards"+resumed, config.DefaultShardCount))
	flags.Var(&options.RTT, "rtt", "round trip from an office to the hub, or a range over the offices such as 30ms..250ms")
	flags.Var(&options.HubRTT, "hub-rtt", "put the hub nodes into three regions with this round trip, or a range such as 30ms..80ms")
	flags.Var(&options.LinkRate, "link-rate", "rate of each office's link, in each direction")
	flags.Var((*lossFlag)(&options.Loss), "loss", lossUsage)
	flags.BoolVar(&options.UsePackets, "packets", false, "emulate links packet by packet even without --loss; needs root")
	flags.Var(&options.LeaseTerm, "lease-term", "how long an office keeps its leases without reaching the hub")
	flags.Var(&options.CacheSize, "cache-size", "disk space of each filer's cache")
	flags.StringVar(&options.ObjectStore, "object-store", "", "URL or directory of the object store (default DIRECTORY/objects, or as last time)")
	flags.Var(&options.HistoryRetention, "history-retention", "how long a replaced or deleted version can be restored")
	flags.Uint32Var(&options.HistoryMinVersions, "history-min-versions", options.HistoryMinVersions, "versions of a file that are kept beyond the retention")
	flags.Var(&options.CollectionInterval, "collection-interval", "time between two rounds of garbage collection")
	flags.BoolVar(&options.SMB, "smb", false, "serve the share \"projects\" in each office through Samba; needs root")
	flags.IntVar(&options.SMBUserCount, "smb-users", options.SMBUserCount, "number of SMB users: alice, bob, user2, user3 and so on")
	flags.StringVar(&machineListPath, "machines", "", "file of addresses and roles; run only one machine's nodes (used by leasefs-bench)")
	flags.IntVar(&machineIndex, "machine-index", 0, "index of this machine in --machines")
	flags.BoolVar(&isDetached, "detach", false, "run in the background, and return once all mounts serve")
	return command
}

func (d *devCommands) send(ctx context.Context, command *cobra.Command, request devcluster.Request) error {
	response, err := devcluster.Send(ctx, d.directory, request)
	if err == nil && response.Warning != "" {
		fmt.Fprintln(command.ErrOrStderr(), "leasefs: warning:", response.Warning)
	}
	return err
}

// newTargetCommand returns a command that sends request with its argument as the target.
func (d *devCommands) newTargetCommand(request *devcluster.Request, argumentName, summary string) *cobra.Command {
	command := &cobra.Command{
		Use:   string(request.Action) + " " + argumentName,
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Target = arguments[0]
			return d.send(command.Context(), command, *request)
		},
	}
	switch request.Action {
	case devcluster.ActionHeal, devcluster.ActionLink, devcluster.ActionResume, devcluster.ActionStart:
		command.Flags().BoolVar(&request.NoWait, "no-wait", false, "do not wait up to 10 s for the cluster to recover")
	}
	return command
}

func (d *devCommands) newNodeCommand(action devcluster.Action, summary string) *cobra.Command {
	return d.newTargetCommand(&devcluster.Request{Action: action}, "NODE", summary)
}

func (d *devCommands) newCutCommand(action devcluster.Action, defaultCut devcluster.Cut, summary string) *cobra.Command {
	request := &devcluster.Request{Action: action}
	command := d.newTargetCommand(request, "OFFICE", summary)
	command.Flags().StringVar((*string)(&request.Cut), "path", string(defaultCut),
		"wan, up (only toward the hub), down (only from the hub), lan (between the two filers) or all")
	return command
}

func (d *devCommands) newLinkCommand() *cobra.Command {
	request := &devcluster.Request{Action: devcluster.ActionLink}
	command := d.newTargetCommand(request, "OFFICE", "Change an office's link; conditions that are not given stay")
	var rate, otherTraffic config.Rate
	var loss float64
	rtt := command.Flags().Duration("rtt", 0, "round trip to the hub")
	command.Flags().Var(&rate, "link-rate", "rate in each direction, such as 50Mbit")
	command.Flags().Var((*lossFlag)(&loss), "loss", lossUsage)
	command.Flags().Var(&otherTraffic, "other-traffic", "constant foreign traffic that shares the link's queue, such as 25Mbit; 0Mbit ends it")
	command.PreRun = func(command *cobra.Command, _ []string) {
		if command.Flags().Changed("other-traffic") {
			request.Link.OtherTraffic = &otherTraffic
		}
		if command.Flags().Changed("rtt") {
			request.Link.RTT = rtt
		}
		if command.Flags().Changed("link-rate") {
			request.Link.Rate = &rate
		}
		if command.Flags().Changed("loss") {
			request.Link.Loss = &loss
		}
	}
	return command
}

func (d *devCommands) newWaitCommittedCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait-committed",
		Short: "Wait until every office that is not cut has committed its saves and sees the others'",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			err := d.send(ctx, command, devcluster.Request{Action: devcluster.ActionWaitCommitted})
			if err != nil && ctx.Err() == context.DeadlineExceeded {
				return fmt.Errorf("saves are still uncommitted after --timeout %s", timeout)
			}
			return err
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this long (default: no limit)")
	return command
}

func (d *devCommands) newStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the offices, their links and the nodes",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return d.printStatus(command, isJSON) },
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func (d *devCommands) printStatus(command *cobra.Command, isJSON bool) error {
	response, err := devcluster.Send(command.Context(), d.directory, devcluster.Request{Action: devcluster.ActionStatus})
	if err != nil {
		return err
	}
	if isJSON {
		return printJSON(command.OutOrStdout(), response.Status)
	}
	printDevStatus(command.OutOrStdout(), response.Status)
	return nil
}

func printDevStatus(output io.Writer, status *devcluster.Status) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "OFFICE\tPRIMARY\tMODE\tLINK\tUP\tDOWN\tMOUNT")
	for _, office := range status.Offices {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", office.Name, office.Primary, office.DescribeMode(), office.DescribeLink(),
			humanize.Bytes(office.WANBytesUp), humanize.Bytes(office.WANBytesDown), office.Mount)
	}
	table.Flush()
	fmt.Fprintf(output, "\nLease term %s; regrant wait %s.\n", time.Duration(status.LeaseTermSeconds*float64(time.Second)),
		time.Duration(status.RegrantWaitSeconds*float64(time.Second)).Round(100*time.Millisecond))
	if len(status.Offices) > 0 {
		fmt.Fprintf(output, "Console: %s (password %s)\n", status.Offices[0].ConsoleURL, status.ConsolePassword)
	}
	for _, office := range status.Offices {
		if office.SMBPort != 0 {
			fmt.Fprintf(output, "%s: smbclient //127.0.0.1/projects -p %d -U %s%%%s\n", office.Name, office.SMBPort, status.SMBUser, status.SMBPassword)
		}
	}
	for _, node := range status.Nodes {
		if node.ExitError != "" {
			fmt.Fprintln(output, node.ExitError)
		} else if node.State != devcluster.NodeRunning {
			fmt.Fprintf(output, "%s is %s.\n", node.Name, node.State)
		}
	}
}
