// Package capacity holds the scenarios that measure the limits of one pair of filers.
package capacity

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	filesPerClient = 4
	// zipfExponent puts 15% of the clients into the busiest of 500 directories.
	zipfExponent = 1.0

	targetOpensPerSecond = 20_000
	targetSavesPerSecond = 5000
	// storedCopyCount counts both filers and the object store.
	storedCopyCount = 3
)

// Throughput measures the write-opens and the saves a second of one office, and the latency of saves at a fixed rate.
//
// Each client has its own files, whose leases the office holds. The clients are first spread evenly over the
// directories, and then by a Zipf distribution. A save overwrites 50 kB in place, with an fsync.
type Throughput struct {
	ClientCount, DirectoryCount int
	// SavesPerSecond is the rate of all clients together while the latency is measured.
	SavesPerSecond int
	// Duration is the length of each measurement.
	Duration time.Duration
}

// clientLoad is the clients of one case of Throughput.
type clientLoad struct {
	env       *bench.Environment
	cluster   *bench.Cluster
	office    *workload.Office
	name      string
	documents [][]*workload.Document // by client index
}

// operation is what a client does with one of its documents.
type operation func(d *workload.Document, o *workload.Office, c workload.Client) error

func openAndClose(d *workload.Document, _ *workload.Office, c workload.Client) error {
	file, err := c.OpenFile(d.Path, os.O_RDWR)
	if err != nil {
		return err
	}
	return file.Close()
}

// Run implements bench.Scenario.
func (t Throughput) Run(ctx context.Context, e *bench.Environment) error {
	if t.Duration <= 0 {
		return fmt.Errorf("--duration is %s, expected a positive time", t.Duration)
	}
	saveCount := 2 * t.Duration.Seconds() * float64(targetSavesPerSecond+t.SavesPerSecond)
	if err := e.CheckFreeSpace(int64(saveCount) * workload.MinFileBytes * storedCopyCount); err != nil {
		return err
	}
	e.UserCount = t.ClientCount
	e.AddParameter("load", "%d clients with %d files of %s each, in %d directories; %s for each measurement",
		t.ClientCount, filesPerClient, bench.FormatBytes(workload.MinFileBytes), t.DirectoryCount, t.Duration)
	c, err := startCluster(ctx, e, 2) // the second office only reads the saved files back
	if err != nil {
		return err
	}
	zipf, random := workload.NewZipf(t.DirectoryCount, zipfExponent), rand.New(rand.NewPCG(e.Seed, 0))
	for _, placement := range []struct {
		name          string
		pickDirectory func(clientIndex int) int
	}{
		{"uniform", func(clientIndex int) int { return clientIndex % t.DirectoryCount }},
		{"Zipf", func(int) int { return zipf.Draw(random) }},
	} {
		load := &clientLoad{env: e, cluster: c, office: c.Offices[0], name: placement.name, documents: make([][]*workload.Document, t.ClientCount)}
		for clientIndex := range load.documents {
			directoryIndex := placement.pickDirectory(clientIndex)
			for fileIndex := range filesPerClient {
				path := fmt.Sprintf("%s/%d/client%d-%d.dwg", placement.name, directoryIndex, clientIndex, fileIndex)
				load.documents[clientIndex] = append(load.documents[clientIndex], workload.NewDocument(e.Seed, path, workload.MinFileBytes))
			}
		}
		if err := t.measureCase(ctx, load); err != nil {
			return err
		}
	}
	return nil
}

func (t Throughput) measureCase(ctx context.Context, l *clientLoad) error {
	documents := slices.Concat(l.documents...)
	if err := l.env.SeedTree(ctx, l.cluster, map[*workload.Office][]*workload.Document{l.office: documents}); err != nil {
		return err
	}
	// This pass connects the clients, and gets the leases that the creation has left to a directory lease.
	if err := bench.RunForIndexes(ctx, t.ClientCount, t.ClientCount, func(clientIndex int) (err error) {
		for index := 0; index < filesPerClient && err == nil; index++ {
			err = openAndClose(l.documents[clientIndex][index], l.office, l.office.GetClient(clientIndex))
		}
		return err
	}); err != nil {
		return err
	}
	for _, step := range []struct {
		name, note string
		operate    operation
		rate       int
	}{
		{"write-opens", fmt.Sprint("target ", targetOpensPerSecond), openAndClose, 0},
		{"saves", fmt.Sprint("target ", targetSavesPerSecond), (*workload.Document).Overwrite, 0},
		{fmt.Sprintf("saves at %d a second", t.SavesPerSecond), "target 0.05 s at 2000 a second", (*workload.Document).Overwrite, t.SavesPerSecond},
	} {
		seriesName := l.name + ": " + step.name
		l.env.LogProgress("%s", seriesName)
		var achievedRate float64
		usage, err := l.cluster.MeasureUsage(ctx, func() (err error) {
			achievedRate, err = l.runClients(ctx, seriesName, step.operate, step.rate, t.Duration)
			return err
		})
		if err != nil {
			return err
		}
		if step.rate == 0 {
			l.env.AddMetric(seriesName, achievedRate, "a second", step.note)
		} else {
			l.env.AddDuration(seriesName+", p99", l.env.ComputeSeriesPercentile(seriesName, 99), step.note, fmt.Sprintf("achieved %.0f a second", achievedRate))
		}
		// The other office's primary is idle.
		busiest := bench.ComputeDistribution(usage.SelectProcesses(bench.RolePrimary), func(p bench.ProcessUsage) float64 { return p.CPUSeconds })
		l.env.AddMetric(seriesName+", primary CPU", busiest.Maximum/usage.Elapsed.Seconds(), "cores")
		if err := l.cluster.WaitCommitted(ctx); err != nil {
			return err
		}
	}
	return l.env.CheckSaves(ctx, l.cluster, l.cluster.Offices[1], documents)
}

// runClients repeats operate in every client for duration, and returns the successful operations a second.
//
// With a rate of 0, each operation follows the client's previous one. Otherwise all clients together have Poisson arrivals
// at rate, and a latency runs from the arrival, so that it includes the wait for the client's earlier operations.
func (l *clientLoad) runClients(ctx context.Context, seriesName string, operate operation, rate int, duration time.Duration) (float64, error) {
	var successCount atomic.Int64
	clientCount, startTime := len(l.documents), time.Now()
	err := bench.RunForIndexes(ctx, clientCount, clientCount, func(clientIndex int) error {
		client, random := l.office.GetClient(clientIndex), rand.New(rand.NewPCG(l.env.Seed, uint64(clientIndex)))
		for index, arrivalTime := 0, startTime; ctx.Err() == nil; index++ {
			if rate == 0 {
				arrivalTime = time.Now()
			} else {
				arrivalTime = arrivalTime.Add(time.Duration(random.ExpFloat64() * float64(clientCount) / float64(rate) * float64(time.Second)))
			}
			if arrivalTime.Sub(startTime) >= duration || rate != 0 && group.SleepUntil(ctx, arrivalTime) != nil {
				break
			}
			d := l.documents[clientIndex][index%filesPerClient]
			err := operate(d, l.office, client)
			if l.env.RecordOperation(d.Path, seriesName, time.Since(arrivalTime), err); err == nil {
				successCount.Add(1)
			}
		}
		return ctx.Err()
	})
	return float64(successCount.Load()) / max(duration, time.Since(startTime)).Seconds(), err
}

// startCluster starts offices whose links are not a limit, and prints where the first one's primary serves its profiles.
func startCluster(ctx context.Context, e *bench.Environment, officeCount int) (*bench.Cluster, error) {
	e.AddParameter("office", "%s, %s", bench.MinRTT, bench.FormatRate(bench.SetupBitsPerSecond))
	c, err := e.StartCluster(ctx, slices.Repeat([]time.Duration{bench.MinRTT}, officeCount))
	if err != nil {
		return nil, err
	}
	status, err := c.ReadMachineStatus(ctx)
	for _, node := range status.Nodes {
		if node.Name == status.Offices[0].Primary {
			e.LogProgress("the primary serves /debug/pprof/ on %s", node.AdminSocket)
		}
	}
	return c, err
}
