package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/sim"
)

const (
	seedsPerProcess = 20
	// seedTimeout catches a loop that never blocks, which the simulation cannot interrupt.
	seedTimeout     = 5 * time.Minute
	maxMessageBytes = 4000
)

type seedRange struct{ first, count uint64 }

// selectPart returns the part at index of partCount parts, which differ in size by at most one seed.
func (r seedRange) selectPart(index, partCount uint64) seedRange {
	size, remainder := r.count/partCount, r.count%partCount
	part := seedRange{r.first + index*size + min(index, remainder), size}
	if index < remainder {
		part.count++
	}
	return part
}

type runOptions struct {
	seedRange
	executable   string
	policy       sim.Policy
	processCount uint
}

// runSeeds calls report for each result, one call at a time, until report returns false.
func runSeeds(ctx context.Context, options runOptions, report func(sim.Result) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(int(max(options.processCount, 1)))
	var mutex sync.Mutex
	for offset := uint64(0); offset < options.count && ctx.Err() == nil; offset += seedsPerProcess {
		seeds := seedRange{options.first + offset, min(seedsPerProcess, options.count-offset)}
		group.Go(func() (err error) {
			for seeds.count > 0 && err == nil && ctx.Err() == nil {
				err = runWorker(ctx, options, seeds, func(result sim.Result) {
					seeds = seedRange{seeds.first + 1, seeds.count - 1}
					mutex.Lock()
					defer mutex.Unlock()
					if ctx.Err() == nil && !report(result) {
						cancel()
					}
				})
			}
			return err
		})
	}
	return group.Wait()
}

// runWorker reports the results of one process. If that process dies, its current seed has failed.
func runWorker(ctx context.Context, options runOptions, seeds seedRange, report func(sim.Result)) error {
	worker := exec.Command(options.executable, "worker", "--policy="+string(options.policy), fmt.Sprint("--first=", seeds.first), fmt.Sprint("--count=", seeds.count))
	worker.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=128MiB")
	var stderr bytes.Buffer
	worker.Stderr = &stderr
	stdout, err := worker.StdoutPipe()
	if err == nil {
		err = worker.Start()
	}
	if err != nil {
		return fmt.Errorf("start worker: %w", err)
	}
	kill := func() { _ = worker.Process.Kill() } // fails only if the process has exited
	defer context.AfterFunc(ctx, kill)()
	watchdog := time.AfterFunc(seedTimeout, kill)
	defer watchdog.Stop()
	next := seeds.first
	for decoder := json.NewDecoder(stdout); ; next++ {
		var result sim.Result
		if decoder.Decode(&result) != nil {
			break
		}
		watchdog.Reset(seedTimeout)
		report(result)
	}
	if err := worker.Wait(); next < seeds.first+seeds.count {
		report(sim.Result{Seed: next, Violation: &sim.Violation{Check: "crash", Message: fmt.Sprintf("%v: %.*s", err, maxMessageBytes, &stderr)}})
	}
	return nil
}
