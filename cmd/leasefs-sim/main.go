// Command leasefs-sim runs the seeded simulation. It is a development tool and is not shipped.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"leasefs/internal/testing/sim"
)

func main() {
	root := &cobra.Command{Use: "leasefs-sim", Short: "Seeded simulation of leasefs", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newSummarizeCommand(), newTraceCommand(), newMutateCommand(), newWorkerCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func addSeedFlags(command *cobra.Command, seeds *seedRange, defaultCount uint64) {
	command.Flags().Uint64Var(&seeds.first, "first", 0, "first seed")
	command.Flags().Uint64Var(&seeds.count, "count", defaultCount, "number of seeds")
}

func addPolicyFlag(command *cobra.Command, policy *sim.Policy) {
	*policy = sim.BuiltInPolicy
	command.Flags().Var(policy, "policy", "the application profiles of the filers: built-in, empty or random")
}

func addRunFlags(command *cobra.Command, options *runOptions, defaultCount uint64) {
	addSeedFlags(command, &options.seedRange, defaultCount)
	addPolicyFlag(command, &options.policy)
	command.Flags().UintVar(&options.processCount, "processes", uint(runtime.NumCPU()), "number of parallel processes")
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{Use: "run", Short: "Run a range of seeds in parallel processes", Args: cobra.NoArgs}
	addRunFlags(command, &options, 1000)
	machineIndex := command.Flags().Uint64("machine-index", 0, "the part of the range that this machine runs, from 0")
	machineCount := command.Flags().Uint64("machine-count", 1, "number of machines that share the range")
	summaryPath := command.Flags().String("summary", "", "file to write the results to, for the summarize command")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *machineIndex >= *machineCount {
			return fmt.Errorf("--machine-index %d is not below --machine-count %d", *machineIndex, *machineCount)
		}
		options.seedRange = options.selectPart(*machineIndex, *machineCount)
		if options.executable, err = os.Executable(); err != nil {
			return err
		}
		total := newSummary()
		err = runSeeds(command.Context(), options, func(result sim.Result) bool {
			if total.addResult(result); result.Violation != nil {
				fmt.Printf("seed %d: %v\n", result.Seed, result.Violation)
			}
			return true
		})
		if err == nil && *summaryPath != "" {
			err = total.writeFile(*summaryPath)
		}
		return errors.Join(err, total.printReport())
	}
	return command
}

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "summarize SUMMARY...", Short: "Merge the results of several runs, and group the failures by check", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			total := newSummary()
			for _, path := range paths {
				if err := total.addFile(path); err != nil {
					return err
				}
			}
			return total.printReport()
		},
	}
}

func newTraceCommand() *cobra.Command {
	var policy sim.Policy
	command := &cobra.Command{
		Use: "trace SEED", Short: "Replay one seed and print its events", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			seed, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil {
				return fmt.Errorf("invalid seed: %w", err)
			}
			output := bufio.NewWriter(os.Stdout)
			defer output.Flush()
			if violation := sim.Run(seed, policy, output).Violation; violation != nil {
				return violation
			}
			return nil
		},
	}
	addPolicyFlag(command, &policy)
	return command
}

func newWorkerCommand() *cobra.Command {
	var seeds seedRange
	var policy sim.Policy
	command := &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			for offset := range seeds.count {
				if err := json.NewEncoder(os.Stdout).Encode(sim.Run(seeds.first+offset, policy, nil)); err != nil {
					return err
				}
			}
			return nil
		},
	}
	addSeedFlags(command, &seeds, 1)
	addPolicyFlag(command, &policy)
	return command
}
