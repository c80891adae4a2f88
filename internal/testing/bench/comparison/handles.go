package comparison

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// WriteHandles times write-opens of files whose leases the office has: first each is closed at once,
// then all stay open.
type WriteHandles struct {
	FileCount, UserCount int
}

// Run implements bench.Scenario.
func (w *WriteHandles) Run(ctx context.Context, e *bench.Environment) error {
	e.UserCount = w.UserCount
	c, err := startComparison(ctx, e)
	if err == nil {
		err = c.createEmptyFiles(ctx, "parts", w.FileCount, c.plain, c.filer)
	}
	if err != nil {
		return err
	}
	openFile := func(server fileServer, userIndex, index int) (workload.ClientFile, error) {
		return server.GetClient(userIndex).OpenFile(formatEntryPath("parts", index), os.O_RDWR)
	}
	for _, step := range []struct {
		userCount int
		note      string
	}{{1, "target 1 ms"}, {w.UserCount, "target 100 µs"}} {
		if err := compareServers(e, c, fmt.Sprintf("time per write-open and close, %d users", step.userCount), step.note, func(server fileServer) (time.Duration, error) {
			startTime, openCount := time.Now(), min(w.FileCount, 5000*step.userCount)
			err := bench.RunForIndexes(ctx, openCount, step.userCount, func(index int) error {
				file, err := openFile(server, index%step.userCount, index)
				if err != nil {
					return err
				}
				return file.Close()
			})
			return time.Since(startTime) / time.Duration(openCount), err
		}); err != nil {
			return err
		}
	}
	var files []workload.ClientFile
	e.LogProgress("keeping %d files open", w.FileCount)
	traffic, err := c.MeasureTraffic(ctx, func() error {
		const stepCount = 5
		for step := range stepCount {
			startTime := time.Now()
			for len(files) < w.FileCount*(step+1)/stepCount {
				file, err := openFile(c.filer, len(files)%w.UserCount, len(files))
				if err != nil {
					return err
				}
				files = append(files, file)
			}
			e.AddDuration(fmt.Sprintf("opening a fifth of the handles, up to %d", len(files)), time.Since(startTime))
			time.Sleep(2 * time.Second) // heartbeats report them
		}
		return ctx.Err()
	})
	e.AddMetric("sent to the hub meanwhile", float64(traffic[c.filer.Office].BytesUp)/1e6, "MB")
	return errors.Join(err, bench.RunForEach(context.WithoutCancel(ctx), files, w.UserCount, workload.ClientFile.Close))
}
