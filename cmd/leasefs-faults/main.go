// Command leasefs-faults tests the promises under random faults, and measures recovery times.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/faulttest"
)

const defaultDocumentCount = 60

func main() {
	faulttest.RunIfChildProcess()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := &cobra.Command{Use: "leasefs-faults", Short: "Test leasefs under faults", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newCheckCommand(), newTraceCommand(), newResumeTimesCommand(), newMountCommand())
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newRunCommand() *cobra.Command {
	var options faulttest.Options
	command := &cobra.Command{
		Use:   "run",
		Short: "Load a fresh local cluster, inject random faults, and check the record",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.FaultCount < 1 || options.DocumentCount < 1 || options.MeanGap <= 0 || options.ObjectStoreProcessID < 0 {
				return errors.New("--faults, --documents, --mean-gap and --object-store-process must be positive")
			}
			if !command.Flags().Changed("seed") {
				options.Seed = rand.Uint64()
			}
			options.RecordPath, options.Progress = filepath.Join(options.Directory, "logs", "record.jsonl"), command.ErrOrStderr()
			options.Samples = command.OutOrStdout()
			command.Printf("seed %d, record %s\n", options.Seed, options.RecordPath)
			if err := faulttest.Run(command.Context(), options); err != nil {
				return err
			}
			return printReport(command, []string{options.RecordPath})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "directory", devcluster.DefaultDirectory, "directory of a cluster with a short lease term, such as 10s")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and the load (default random)")
	flags.IntVar(&options.FaultCount, "faults", 100, "number of faults")
	flags.IntVar(&options.DocumentCount, "documents", defaultDocumentCount, "number of documents")
	flags.DurationVar(&options.MeanGap, "mean-gap", 25*time.Second, "mean time between two faults of one link, or of one pair")
	flags.IntVar(&options.ObjectStoreProcessID, "object-store-process", 0, "process ID of the S3 server, to pause it for outages")
	flags.DurationVar(&options.SoakDuration, "soak", 0, "run for this long instead, end no process, and print each node's use of resources every minute")
	flags.BoolVar(&options.UsesLoss, "loss", false, "also inject packet loss; needs root")
	return command
}

func printReport(command *cobra.Command, paths []string) error {
	_, err := faulttest.Report(command.OutOrStdout(), paths...)
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), "No violation.")
	}
	return err
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{Use: "check RECORD...", Short: "Check the record files of one run", Args: cobra.MinimumNArgs(1), RunE: printReport}
}

func newTraceCommand() *cobra.Command {
	return &cobra.Command{
		Use: "trace DOCUMENT RECORD...", Short: "Print the faults and every call on one document", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			h, err := faulttest.LoadRecords(arguments[1:]...)
			if err != nil {
				return err
			}
			return h.WriteTrace(command.OutOrStdout(), arguments[0])
		},
	}
}

func newResumeTimesCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume-times", Short: "Measure how soon work resumes after each kind of failure", Args: cobra.NoArgs}
	directory := command.Flags().String("directory", devcluster.DefaultDirectory, "directory of an idle cluster")
	repeatCount := command.Flags().Int("repeats", 5, "number of times that each failure is injected")
	outage := command.Flags().Duration("outage", 30*time.Second, "how long a link stays cut")
	filter := command.Flags().String("only", "", "measure only the rows whose names contain this text, such as hub")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *repeatCount < 1 {
			return fmt.Errorf("--repeats %d is below the minimum of 1", *repeatCount)
		}
		return faulttest.MeasureResumeTimes(command.Context(), command.OutOrStdout(), *directory, *filter, *repeatCount, *outage)
	}
	return command
}
