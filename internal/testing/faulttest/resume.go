package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/internal/testing/history"
	"leasefs/internal/testing/latency"
)

// probeCount files in as many directories reach nearly every shard.
const probeCount = 64

// resumeBenchmark measures how long users wait after each kind of failure.
type resumeBenchmark struct {
	run
	ctx    context.Context
	outage time.Duration
}

// MeasureResumeTimes injects each failure repeatCount times into an idle cluster with at least two offices,
// and prints how long saves, opens and uploads took to resume. A link stays cut for outage. It skips the rows whose names lack filter.
func MeasureResumeTimes(ctx context.Context, output io.Writer, directory, filter string, repeatCount int, outage time.Duration) error {
	b := &resumeBenchmark{run: run{Options: Options{Directory: directory}}, ctx: ctx, outage: outage}
	fmt.Fprintf(output, "%-42s %7s %7s %7s %7s\n", "seconds from", "target", "minimum", "median", "maximum")
	type measurement = func(*devcluster.Status) (time.Duration, error)
	for _, scenario := range []struct {
		name    string
		target  time.Duration
		measure measurement
	}{
		{"killing the primary to a save", 3 * time.Second, b.newFilerScenario(devcluster.ActionKill, true)},
		{"pausing the primary to a save", 3 * time.Second, b.newFilerScenario(devcluster.ActionPause, true)},
		{"killing the standby to a save", 3 * time.Second, b.newFilerScenario(devcluster.ActionKill, false)},
		{"pausing the standby to a save", 3 * time.Second, b.newFilerScenario(devcluster.ActionPause, false)},
		{"killing a hub leader to 64 lease moves", time.Second, b.newHubScenario(devcluster.ActionKill)},
		{"pausing a hub leader to 64 lease moves", time.Second, b.newHubScenario(devcluster.ActionPause)},
		{"the link's return to a save's commit", 3 * time.Second, b.measureLinkReturn},
	} {
		if !strings.Contains(scenario.name, filter) {
			continue
		}
		var durations []time.Duration
		for range repeatCount {
			sleep(ctx, 3*time.Second) // connections and leaders converge
			status, err := b.getStatus()
			if err == nil && len(status.Offices) < 2 {
				err = errors.New("the cluster needs two offices")
			}
			if err != nil {
				return err
			}
			duration, err := scenario.measure(status)
			if err := errors.Join(err, ctx.Err(), b.waitCommitted()); err != nil {
				return fmt.Errorf("%s: %w", scenario.name, err)
			}
			durations = append(durations, duration)
		}
		fmt.Fprintf(output, "%-42s %7.0f %7.2f %7.2f %7.2f\n", scenario.name, scenario.target.Seconds(),
			slices.Min(durations).Seconds(), latency.ComputePercentile(durations, 50).Seconds(), slices.Max(durations).Seconds())
	}
	return nil
}

func (b *resumeBenchmark) send(action devcluster.Action, target string, noWait bool) error {
	_, err := devcluster.Send(context.Background(), b.Directory, devcluster.Request{Action: action, Target: target, Cut: devcluster.CutWAN, NoWait: noWait})
	return err
}

// measureDuring fails node, and returns the time until operation has succeeded.
func (b *resumeBenchmark) measureDuring(action devcluster.Action, node string, operation func() error) (time.Duration, error) {
	undo := map[devcluster.Action]devcluster.Action{devcluster.ActionKill: devcluster.ActionStart, devcluster.ActionPause: devcluster.ActionResume}[action]
	startTime := time.Now()
	err := errors.Join(b.send(action, node, false), operation())
	duration := time.Since(startTime)
	return duration, errors.Join(err, b.send(undo, node, false))
}

func (b *resumeBenchmark) retry(operation func() error) error {
	deadline := time.Now().Add(convergenceTimeout)
	for {
		if err := operation(); err == nil || time.Now().After(deadline) || !sleep(b.ctx, 10*time.Millisecond) {
			return err
		}
	}
}

func saveProbe(path string) error {
	return os.WriteFile(path, history.GenerateContent(path, generateID(), 50_000), 0o666)
}

func (b *resumeBenchmark) newFilerScenario(action devcluster.Action, isPrimary bool) func(*devcluster.Status) (time.Duration, error) {
	return func(status *devcluster.Status) (time.Duration, error) {
		office := status.Offices[0]
		node, path := office.Standby, filepath.Join(office.Mount, "resume-probe.dwg")
		if isPrimary {
			node = office.Primary
		}
		if err := errors.Join(saveProbe(path), b.waitCommitted()); err != nil {
			return 0, err
		}
		return b.measureDuring(action, node, func() error { return b.retry(func() error { return saveProbe(path) }) })
	}
}

func (b *resumeBenchmark) newHubScenario(action devcluster.Action) func(*devcluster.Status) (time.Duration, error) {
	return func(status *devcluster.Status) (time.Duration, error) {
		forEachProbe := func(office int, operation func(path string) error) error {
			var group errgroup.Group
			for index := range probeCount {
				path := filepath.Join(status.Offices[office].Mount, "resume-probes", fmt.Sprint(index), "probe.dwg")
				group.Go(func() error { return b.retry(func() error { return operation(path) }) })
			}
			return group.Wait()
		}
		err := forEachProbe(0, func(path string) error {
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, nil, 0o666))
		})
		if err := errors.Join(err, b.waitCommitted(), forEachProbe(1, func(path string) error { return unix.Access(path, unix.R_OK) })); err != nil {
			return 0, err
		}
		sleep(b.ctx, 2*time.Second) // until the edit sessions have ended
		leader, err := FindBusiestHub(b.ctx, status)
		if err != nil {
			return 0, err
		}
		return b.measureDuring(action, leader, func() error {
			return forEachProbe(1, func(path string) error {
				document, err := editor.Open(path, editor.InPlace, 0)
				if err != nil {
					return err
				}
				return document.Close()
			})
		})
	}
}

// FindBusiestHub returns the hub node that leads the most shards.
func FindBusiestHub(ctx context.Context, status *devcluster.Status) (name string, err error) {
	maxCount := -1
	for _, node := range status.Nodes {
		if node.MountPoint != "" {
			continue
		}
		report, err := admin.NewClient(node.AdminSocket).GetStatus(ctx)
		if err != nil {
			return "", err
		}
		if report.Hub.LedShardCount > maxCount {
			name, maxCount = node.Name, report.Hub.LedShardCount
		}
	}
	return name, nil
}

func (b *resumeBenchmark) measureLinkReturn(status *devcluster.Status) (time.Duration, error) {
	office := status.Offices[0]
	path := filepath.Join(office.Mount, "resume-probe.dwg")
	if err := errors.Join(saveProbe(path), b.waitCommitted()); err != nil {
		return 0, err
	}
	err := errors.Join(b.send(devcluster.ActionCut, office.Name, false), saveProbe(path))
	// The extra time varies the phase of the redials.
	sleep(b.ctx, b.outage+rand.N(3*time.Second))
	startTime := time.Now()
	err = errors.Join(err, b.send(devcluster.ActionHeal, office.Name, true),
		admin.NewClient(findNode(status, office.Primary).AdminSocket).WaitCommitted(b.ctx, convergenceTimeout))
	return time.Since(startTime), err
}
