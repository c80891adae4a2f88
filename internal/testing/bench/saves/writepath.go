package saves

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// WritePath times small saves and write-opens on the mount, and the recovery from a backlog of uncommitted saves.
type WritePath struct {
	UserCount, SaveCount, BacklogCount int
}

const (
	documentBytes = 50_000
	noteBytes     = 4000
	drawingBytes  = 4_000_000
)

func writeSyncedFile(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// runUsers divides the indexes below count among userCount users, each with its own subdirectory of directory.
// It returns the calls of work per second, and adds their durations to the series seriesName.
func runUsers(ctx context.Context, e *bench.Environment, seriesName, directory string, userCount, count int, work func(path string, index int) error) (float64, error) {
	users, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for user := range userCount {
		users.Go(func() error {
			userDirectory := filepath.Join(directory, fmt.Sprint(user))
			err := os.MkdirAll(userDirectory, 0o755)
			for index := user; index < count && err == nil; index += userCount {
				operationTime := time.Now()
				err = errors.Join(work(filepath.Join(userDirectory, fmt.Sprint(index, ".txt")), index), ctx.Err())
				e.AddSamples(seriesName, time.Since(operationTime))
			}
			return err
		})
	}
	err := users.Wait()
	return float64(count) / time.Since(startTime).Seconds(), err
}

// Run implements bench.Scenario.
func (w WritePath) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("office", "%s, %s", bench.TypicalRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.TypicalRTT})
	if err != nil {
		return err
	}
	o, plain := c.Offices[1], filepath.Join(e.Directory, "plain")
	save := func(path string, index int) error {
		return writeSyncedFile(path, workload.GenerateFileBytes(e.Seed, index, documentBytes))
	}
	copyNote := func(path string, index int) error {
		return os.WriteFile(path, workload.GenerateFileBytes(e.Seed, index, noteBytes), 0o644)
	}
	open := func(path string, _ int) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		return file.Close()
	}
	drawing := workload.GenerateFileBytes(e.Seed, 0, drawingBytes)
	saveByRename := func(path string, index int) error {
		path = filepath.Join(filepath.Dir(path), "plan")
		if index == 0 {
			return writeSyncedFile(path+".dwg", drawing)
		}
		return errors.Join(writeSyncedFile(path+".tmp", drawing[index:]), os.Rename(path+".dwg", path+".bak"), os.Rename(path+".tmp", path+".dwg"))
	}
	for _, step := range []struct {
		name, directory  string
		userCount, count int
		work             func(path string, index int) error
	}{
		{"fsynced 50 kB saves, plain disk", plain, w.UserCount, w.SaveCount, save},
		{"fsynced 50 kB saves", filepath.Join(o.Mount, "saves"), w.UserCount, w.SaveCount, save},
		{"the same again, plain disk", plain, w.UserCount, w.SaveCount, save},
		{"the same again", filepath.Join(o.Mount, "saves"), w.UserCount, w.SaveCount, save},
		{"repeat write-opens", filepath.Join(o.Mount, "saves"), w.UserCount, w.SaveCount, open},
		{"4 kB files copied in, one user", filepath.Join(o.Mount, "copies"), 1, w.SaveCount / 4, copyNote},
		{"repeat write-opens, one user", filepath.Join(o.Mount, "copies"), 1, w.SaveCount / 4, open},
		{"4 MB saves by rename, plain disk", plain, 1, w.SaveCount / 100, saveByRename},
		{"4 MB saves by rename", filepath.Join(o.Mount, "drawings"), 1, w.SaveCount / 100, saveByRename},
	} {
		e.LogProgress("%s", step.name)
		if err := c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o); err != nil {
			return err
		}
		rate, err := runUsers(ctx, e, step.name, step.directory, step.userCount, step.count, step.work)
		if err := errors.Join(err, c.SetLinkRate(ctx, bench.SetupBitsPerSecond, o), c.WaitCommitted(ctx)); err != nil {
			return err
		}
		e.AddMetric(step.name, rate, "a second")
	}
	return w.measureBacklog(ctx, e, c)
}

// measureBacklog saves while the link is cut, then kills the primary, and checks every file in the other office.
func (w WritePath) measureBacklog(ctx context.Context, e *bench.Environment, c *bench.Cluster) error {
	o := c.Offices[1]
	if err := errors.Join(c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o), c.SetCut(ctx, true, o)); err != nil {
		return err
	}
	e.LogProgress("saving with the link cut")
	if _, err := runUsers(ctx, e, "saves with the link cut", filepath.Join(o.Mount, "copies", "backlog"), w.UserCount, w.BacklogCount, func(path string, index int) error {
		return os.WriteFile(path, workload.GenerateFileBytes(e.Seed+1, index, noteBytes), 0o644)
	}); err != nil {
		return err
	}
	if err := c.SetCut(ctx, false, o); err != nil {
		return err
	}
	e.LogProgress("killing the primary")
	killTime := time.Now()
	if err := c.RunDev(ctx, "kill", o.Name+"-a"); err != nil {
		return err
	}
	for writeSyncedFile(filepath.Join(o.Mount, "copies", "0", "0.txt"), []byte("after the failover")) != nil {
		if time.Since(killTime) > time.Minute {
			return errors.New("no save has succeeded within a minute of the failover")
		}
		if err := group.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)); err != nil {
			return err
		}
	}
	e.AddDuration(fmt.Sprintf("failover with %d uncommitted saves", w.BacklogCount), time.Since(killTime), "target 3 s")
	drainTime := time.Now()
	if err := errors.Join(c.RunDev(ctx, "start", o.Name+"-a", "--no-wait"), c.WaitCommitted(ctx)); err != nil {
		return err
	}
	e.AddMetric("drain", float64(w.BacklogCount)/time.Since(drainTime).Seconds(), "files a second")
	e.AddLinkShare("drain of 4 kB files", o, int64(w.BacklogCount)*noteBytes, time.Since(drainTime), "target 80")
	_, err := runUsers(ctx, e, "reads in another office", filepath.Join(c.Offices[0].Mount, "copies", "backlog"), w.UserCount, w.BacklogCount, func(path string, index int) error {
		data, err := os.ReadFile(path)
		if err == nil && !bytes.Equal(data, workload.GenerateFileBytes(e.Seed+1, index, noteBytes)) {
			err = fmt.Errorf("%s has %d bytes that differ from those saved", path, len(data))
		}
		return err
	})
	return err
}
