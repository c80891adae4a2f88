// Command leasefs-bench measures leasefs through the mounts or the SMB shares of a cluster that it starts itself.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/report"
)

// maxThreadCount is far above Go's default because each blocked file operation holds a thread.
const maxThreadCount = 100_000

func main() {
	debug.SetMaxThreads(maxThreadCount)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// runner holds the flags that all scenarios share.
type runner struct {
	options         bench.Options
	isJSON          bool
	outputDirectory string
}

func newRootCommand() *cobra.Command {
	r := &runner{}
	root := &cobra.Command{
		Use:               "leasefs-bench",
		Short:             "Measure leasefs on one or several machines, verifying every byte read",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&r.options.Executable, "leasefs", "", "leasefs program to measure (default: build it from the repository)")
	flags.StringVar(&r.options.ScratchDirectory, "scratch-directory", os.TempDir(), "parent of the cluster's temporary directory")
	flags.BoolVar(&r.options.KeepData, "keep-data", false, "keep the cluster's data and logs")
	flags.Uint64Var(&r.options.Seed, "seed", 1, "seed of schedules and file contents")
	flags.StringArrayVar(&r.options.UpFlags, "up-flag", nil, "further flag for 'leasefs dev up', such as --shards=1; repeatable")
	flags.StringVar(&r.options.MachineListPath, "machines", "", "file of addresses and roles; run the same command on each of those machines")
	flags.BoolVar(&r.options.HasNetworkDelay, "network-delay", false, "emulate no delay, because the network between the machines has it")
	flags.BoolVar(&r.options.SeedsDirectly, "direct-seeding", false, "with --machines, seed and check a peak's tree without the link emulator, which then works on packets")
	flags.BoolVar(&r.options.UsesSMB, "smb", false, "open and save files through SMB, with a signed connection per user; needs root and Samba")
	flags.BoolVar(&r.isJSON, "json", false, "print JSON instead of a table")
	flags.StringVar(&r.outputDirectory, "output-directory", "bench-results", "directory for SCENARIO.txt, .json and .svg")
	r.addScenarioCommands(root)
	r.addPeersCommand(root)
	r.addLocalServerCommands(root)
	r.addGrantsCommand(root)
	r.addCapacityCommands(root)
	root.AddCommand(newSlowBucketCommand(), newPlotCommand())
	return root
}

// addCommand adds a subcommand that runs scenario, which points to the values of its flags.
func (r *runner) addCommand(root *cobra.Command, name, description string, scenario bench.Scenario) *pflag.FlagSet {
	command := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := os.MkdirAll(r.outputDirectory, 0o755); err != nil {
				return err
			}
			r.options.Progress = command.ErrOrStderr()
			r.options.SaveInterimReport = func(interim *report.Report) (err error) {
				if r.options.MachineListPath != "" {
					fmt.Fprintln(r.options.Progress, "results before the final check:")
					err = interim.WriteTable(r.options.Progress)
				}
				return errors.Join(err, r.saveReport(name+"-unchecked", interim))
			}
			report, err := bench.Run(command.Context(), name, scenario, r.options)
			printReport := report.WriteTable
			if r.isJSON {
				printReport = report.WriteJSON
			}
			return errors.Join(err, printReport(command.OutOrStdout()), r.saveReport(name, report), report.CheckViolations())
		},
	}
	root.AddCommand(command)
	return command.Flags()
}

func (r *runner) saveReport(name string, result *report.Report) error {
	for extension, write := range map[string]func(io.Writer) error{"txt": result.WriteTable, "json": result.WriteJSON, "svg": result.WriteSVG} {
		var text bytes.Buffer
		path := filepath.Join(r.outputDirectory, name+"."+extension)
		if err := errors.Join(write(&text), os.WriteFile(path, text.Bytes(), 0o644)); err != nil {
			return fmt.Errorf("save report %s: %w", path, err)
		}
	}
	return nil
}
