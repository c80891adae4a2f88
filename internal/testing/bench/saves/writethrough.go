package saves

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// WriteThrough times each step of small saves by rename, and large saves, in an office without a standby.
type WriteThrough struct {
	UserCount, SaveCount int
	LargeBytes           int64
}

const (
	// meanSavePause separates the saves of one user.
	meanSavePause  = 300 * time.Millisecond
	largeSaveCount = 3
	smallSeries    = "save of 50 kB by rename"
	largeSeries    = "large save in 1 MiB writes"
)

// saveSteps names the calls of a save by rename, in order.
var saveSteps = []string{"write-open", "create", "write", "fsync and close", "rename to backup", "rename into place"}

// Run implements bench.Scenario.
func (w WriteThrough) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("office", "%s, %s", bench.MaxRTT, bench.FormatRate(bench.OfficeBitsPerSecond))
	e.UserCount = w.UserCount
	c, err := e.StartCluster(ctx, []time.Duration{bench.NearbyRTT, bench.MaxRTT})
	if err != nil {
		return err
	}
	o := c.Offices[1]
	getPath := func(user int) string { return fmt.Sprintf("user%d/plan", user) }
	generate := func(user, save int) []byte {
		return workload.GenerateFileBytes(e.Seed, save*w.UserCount+user, documentBytes)
	}
	runUsers := func(work func(user int) error) error { return bench.RunForIndexes(ctx, w.UserCount, w.UserCount, work) }
	if err := errors.Join(runUsers(func(user int) error {
		client := o.GetClient(user)
		return errors.Join(client.MakeDirectories(fmt.Sprint("user", user)), createFile(client, getPath(user)+".dwg", generate(user, 0)))
	}), c.SetLinkRate(ctx, bench.OfficeBitsPerSecond, o), c.KillStandby(ctx, o)); err != nil {
		return err
	}
	e.LogProgress("%s", smallSeries)
	if err := runUsers(func(user int) (err error) {
		random := rand.New(rand.NewPCG(e.Seed, uint64(user)))
		for save := 1; save <= w.SaveCount && err == nil; save++ {
			pause := time.Duration(random.ExpFloat64() * float64(meanSavePause))
			err = errors.Join(group.SleepUntil(ctx, time.Now().Add(pause)), timeSaveByRename(e, o.GetClient(user), getPath(user), generate(user, save)))
		}
		return err
	}); err != nil {
		return err
	}
	for _, series := range append(slices.Clone(saveSteps), smallSeries) {
		e.AddMetric(series, float64(e.ComputeSeriesPercentile(series, 50))/float64(o.Rtt), "round trips")
	}
	if err := w.measureLargeSaves(ctx, e, c); err != nil {
		return err
	}
	return runUsers(func(user int) error {
		return verifyFile(c.Offices[0].GetClient(0), getPath(user)+".dwg", generate(user, w.SaveCount))
	})
}

func (w WriteThrough) measureLargeSaves(ctx context.Context, e *bench.Environment, c *bench.Cluster) error {
	e.LogProgress("%s", largeSeries)
	for index := range largeSaveCount {
		path, contents := fmt.Sprintf("user0/large%d.dwg", index), workload.GenerateFileBytes(e.Seed+1, index, int(w.LargeBytes))
		startTime := time.Now()
		err := createFile(c.Offices[1].GetClient(0), path, contents)
		e.AddSamples(largeSeries, time.Since(startTime))
		if err := errors.Join(err, c.WaitCommitted(ctx), verifyFile(c.Offices[0].GetClient(0), path, contents)); err != nil {
			return err
		}
	}
	e.AddLinkShare(largeSeries, c.Offices[1], w.LargeBytes, e.ComputeSeriesPercentile(largeSeries, 50), "target 85")
	return nil
}

// timeSaveByRename replaces stem.dwg with contents, and adds a sample to each of saveSteps and to smallSeries.
func timeSaveByRename(e *bench.Environment, client workload.Client, stem string, contents []byte) error {
	var document, temporary workload.ClientFile
	startTime := time.Now()
	for index, runStep := range []func() error{
		func() (err error) { document, err = client.OpenFile(stem+".dwg", os.O_RDWR); return err },
		func() (err error) { temporary, err = client.OpenFile(stem+".tmp", os.O_WRONLY|os.O_CREATE); return err },
		func() error { _, err := temporary.Write(contents); return err },
		func() error { return errors.Join(temporary.Sync(), temporary.Close(), document.Close()) },
		func() error { return client.Rename(stem+".dwg", stem+".bak") },
		func() error { return client.Rename(stem+".tmp", stem+".dwg") },
	} {
		stepTime := time.Now()
		if err := runStep(); err != nil {
			return fmt.Errorf("save %s.dwg: %s: %w", stem, saveSteps[index], err)
		}
		e.AddSamples(saveSteps[index], time.Since(stepTime))
	}
	e.AddSamples(smallSeries, time.Since(startTime))
	if e.UsesSMB { // the client's rename replaces no file
		return client.Remove(stem + ".bak")
	}
	return nil
}

func createFile(client workload.Client, path string, contents []byte) error {
	file, err := client.OpenFile(path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(contents, 1<<20) {
		if _, err = file.Write(part); err != nil {
			break
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func verifyFile(client workload.Client, path string, expected []byte) error {
	file, err := client.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	actual, err := io.ReadAll(file)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s differs from its last save", path)
	}
	return errors.Join(err, file.Close())
}
