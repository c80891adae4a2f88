// Package bench holds the scenarios of leasefs-bench.
//
// A scenario starts its own cluster with the `leasefs dev` commands and uses only the mounts or the SMB
// shares, so it can measure any build of leasefs. File contents and schedules are functions of the seed.
//
// On several machines, each runs the whole scenario and skips the operations of the offices that it does
// not serve. The machines meet at barriers, and the first one checks the records of all.
//
// Invariant: every byte read is compared with the version that it claims to be, and a mismatch, a stale
// write-open, a lost save, a double grant or a wrong refusal fails the run.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"
)

// Options are common to all scenarios.
type Options struct {
	Executable       string // of leasefs; empty builds it from the module in the working directory
	ScratchDirectory string // parent of the cluster's directory
	KeepData         bool
	Seed             uint64
	Progress         io.Writer
	UpFlags          []string // further flags of `leasefs dev up`
	// UsesSMB makes each user open and save files through an SMB connection. Trees are still seeded through the mounts.
	UsesSMB bool

	// MachineListPath, if not empty, spreads the run over the machines in that file. Each runs the same command.
	MachineListPath string
	// HasNetworkDelay makes the link emulator add no delay, because the network between the machines has it.
	HasNetworkDelay bool
	// SeedsDirectly bypasses the packet emulation of each link until the scenario sets that link's rate.
	SeedsDirectly bool
}

// Scenario is one benchmark.
type Scenario interface {
	run(ctx context.Context, e *environment) error
}

// environment is the state of one run.
type environment struct {
	Options
	*Report
	directory       string
	startTime       time.Time
	cleanups        []func() error
	userCount       int                  // per office; 0 means 1
	group           *group               // nil on one machine
	clockSkew       time.Duration        // bounds the difference between the machines' clocks
	sharedDocuments map[string]*document // by path; those that other machines may also open
}

// Run runs scenario and removes what it started. The report is valid up to the point of an error.
func Run(ctx context.Context, name string, scenario Scenario, options Options) (report *Report, err error) {
	report = newReport(name)
	directory, err := os.MkdirTemp(options.ScratchDirectory, "leasefs-bench-")
	if err != nil {
		return report, err
	}
	e := &environment{Options: options, Report: report, startTime: time.Now()}
	if e.directory, err = filepath.Abs(directory); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, e.cleanUp()) }()
	e.addParameter("seed", "%d", options.Seed)
	e.addParameter("machine", "%d cores, load average %.1f before the run", runtime.NumCPU(), readLoadAverage())
	if e.Executable == "" {
		e.Executable = filepath.Join(e.directory, "leasefs")
		e.logProgress("building leasefs")
		if _, err := runCommand(ctx, "go", "build", "-o", e.Executable, "leasefs/cmd/leasefs"); err != nil {
			return report, fmt.Errorf("build leasefs (run in the repository, or pass --leasefs): %w", err)
		}
	}
	if e.MachineListPath != "" {
		return e.runInGroup(ctx, scenario)
	}
	err = scenario.run(ctx, e)
	e.addParameter("load average at the end", "%.1f", readLoadAverage())
	return report, err
}

// cleanUp keeps the data if something may still be mounted in it.
func (e *environment) cleanUp() error {
	var errs []error
	for index := len(e.cleanups) - 1; index >= 0; index-- {
		errs = append(errs, e.cleanups[index]())
	}
	if err := errors.Join(errs...); err != nil || e.KeepData {
		e.logProgress("data and logs are in %s", e.directory)
		return err
	}
	return os.RemoveAll(e.directory)
}

func (e *environment) logProgress(format string, arguments ...any) {
	fmt.Fprintf(e.Progress, "[%4.0fs] %s\n", time.Since(e.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// checkFreeSpace takes the needs of the whole cluster. Of several machines, it expects an equal share of each.
func (e *environment) checkFreeSpace(requiredBytes int64) error {
	if e.group != nil {
		requiredBytes /= int64(len(e.group.list.Machines))
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(e.directory, &stat); err != nil {
		return err
	}
	if freeBytes := int64(stat.Bavail) * stat.Bsize; freeBytes < requiredBytes {
		return fmt.Errorf("the scenario needs about %s in %s, which has %s free",
			formatBytes(requiredBytes), e.directory, formatBytes(freeBytes))
	}
	return nil
}

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

func readLoadAverage() float64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid pointer
	return float64(info.Loads[0]) / (1 << unix.SI_LOAD_SHIFT)
}

func runCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(program), strings.Join(arguments, " "), err, exitError.Stderr)
	}
	return output, err
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
