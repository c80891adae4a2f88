// Package bench runs the scenarios of leasefs-bench, which are in its subpackages, and controls their clusters.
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
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// Options are common to all scenarios.
type Options struct {
	Executable       string // of leasefs; empty builds it from the module in the working directory
	ScratchDirectory string // parent of the cluster's directory
	KeepData         bool
	Seed             uint64
	Progress         io.Writer
	// SaveInterimReport, if not nil, gets the first machine's report before a long final check.
	SaveInterimReport func(*report.Report) error
	UpFlags           []string // further flags of `leasefs dev up`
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
	Run(ctx context.Context, e *Environment) error
}

// Environment is the state of one run.
type Environment struct {
	Options
	*report.Report
	Directory       string
	startTime       time.Time
	cleanups        []func() error
	UserCount       int                           // per office; 0 means 1
	Group           *group.Group                  // nil on one machine
	ClockSkew       time.Duration                 // bounds the difference between the machines' clocks
	sharedDocuments map[string]*workload.Document // by path; those that other machines may also open
}

// Run runs scenario and removes what it started. The report is valid up to the point of an error.
func Run(ctx context.Context, name string, scenario Scenario, options Options) (result *report.Report, err error) {
	result = report.New(name)
	directory, err := os.MkdirTemp(options.ScratchDirectory, "leasefs-bench-")
	if err != nil {
		return result, err
	}
	e := &Environment{Options: options, Report: result, startTime: time.Now()}
	if e.Directory, err = filepath.Abs(directory); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, e.cleanUp()) }()
	e.AddParameter("seed", "%d", options.Seed)
	e.AddParameter("machine", "%d cores, load average %.1f before the run", runtime.NumCPU(), readLoadAverage())
	if e.Executable == "" {
		e.Executable = filepath.Join(e.Directory, "leasefs")
		e.LogProgress("building leasefs")
		if _, err := RunCommand(ctx, "go", "build", "-o", e.Executable, "leasefs/cmd/leasefs"); err != nil {
			return result, fmt.Errorf("build leasefs (run in the repository, or pass --leasefs): %w", err)
		}
	}
	if e.MachineListPath != "" {
		return e.runInGroup(ctx, scenario)
	}
	err = scenario.Run(ctx, e)
	e.AddParameter("load average at the end", "%.1f", readLoadAverage())
	return result, err
}

// AddCleanup runs cleanup at the end of the run, before those that were added earlier.
func (e *Environment) AddCleanup(cleanup func() error) { e.cleanups = append(e.cleanups, cleanup) }

func (e *Environment) runCleanups() error {
	var errs []error
	for _, cleanup := range slices.Backward(e.cleanups) {
		errs = append(errs, cleanup())
	}
	return errors.Join(errs...)
}

// NewChild returns an environment for a further cluster, in the subdirectory name. It shares the report, and ends with e.
func (e *Environment) NewChild(name string) *Environment {
	child := &Environment{Options: e.Options, Report: e.Report, Directory: filepath.Join(e.Directory, name), startTime: e.startTime}
	e.AddCleanup(child.runCleanups)
	return child
}

// cleanUp keeps the data if something may still be mounted in it.
func (e *Environment) cleanUp() error {
	if err := e.runCleanups(); err != nil || e.KeepData {
		e.LogProgress("data and logs are in %s", e.Directory)
		return err
	}
	return os.RemoveAll(e.Directory)
}

// LogProgress prints a line with the time since the start of the run.
func (e *Environment) LogProgress(format string, arguments ...any) {
	fmt.Fprintf(e.Progress, "[%4.0fs] %s\n", time.Since(e.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// CheckFreeSpace takes the needs of the whole cluster. Of several machines, it expects an equal share of each.
func (e *Environment) CheckFreeSpace(requiredBytes int64) error {
	if e.Group != nil {
		requiredBytes /= int64(len(e.Group.List.Machines))
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(e.Directory, &stat); err != nil {
		return err
	}
	if freeBytes := int64(stat.Bavail) * stat.Bsize; freeBytes < requiredBytes {
		return fmt.Errorf("the scenario needs about %s in %s, which has %s free",
			FormatBytes(requiredBytes), e.Directory, FormatBytes(freeBytes))
	}
	return nil
}

// FormatBytes uses decimal units.
func FormatBytes(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

func readLoadAverage() float64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid pointer
	return float64(info.Loads[0]) / (1 << unix.SI_LOAD_SHIFT)
}

// RunCommand returns the program's standard output. Its error has the standard error.
func RunCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(program), strings.Join(arguments, " "), err, exitError.Stderr)
	}
	return output, err
}
