package performance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// slowFileSystem takes 100 ms for each open, and returns errs in turn.
type slowFileSystem struct {
	filesystem.FileSystem
	errs []error
}

func (f *slowFileSystem) Open(filesystem.Caller, filesystem.NodeID, filesystem.OpenFlags) (_ filesystem.OpenResult, err error) {
	time.Sleep(100 * time.Millisecond)
	err, f.errs = f.errs[0], f.errs[1:]
	return filesystem.OpenResult{}, err
}

func TestRepeatedOpenCountsOnceWithItsWholeWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := NewRecorder(func() ByteCounts { return ByteCounts{} })
		timed := recorder.TimeCalls(&slowFileSystem{errs: []error{filesystem.ErrPending, filesystem.ErrStale, nil, filesystem.ErrPending, nil}})
		for _, pause := range []time.Duration{0, time.Second, 0, 0, time.Minute} {
			time.Sleep(pause)
			_, _ = timed.Open(filesystem.Caller{Client: 1}, 2, filesystem.OpenFlags{Write: true})
		}
		require.Equal(t, Latencies{Counts: [BucketCount]uint64{7: 1, 11: 1}, Sum: 1400 * time.Millisecond}, recorder.ReadTotals().WriteOpens)
	})
}

func TestIntervalHasOnlyItsOwnCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var counts ByteCounts
		recorder := NewRecorder(func() ByteCounts { return counts })
		var samples []*api.FilerSample
		endInterval := func() *api.PerformanceSample {
			time.Sleep(10 * time.Second)
			recorder.EndInterval()
			samples = append(samples, &api.FilerSample{Performance: recorder.LastInterval()})
			return recorder.LastInterval()
		}
		recorder.saves.add(time.Hour)
		counts.Read, counts.Missed, counts.Guessed = 1000, 500, 4000
		require.EqualValues(t, 65536, endInterval().SaveMilliseconds)
		for range 19 {
			recorder.saves.add(4 * time.Millisecond)
		}
		recorder.saves.add(time.Second)
		counts.Read, counts.Guessed, counts.GuessedRead = 2000, 0, 1000 // a new primary term counts its guesses from 0
		require.EqualValues(t, 4, endInterval().SaveMilliseconds)
		require.Zero(t, endInterval().SaveMilliseconds)
		summary := Summarize("leeds", samples, 0)
		require.Equal(t, []float64{0.75, 0.75}, []float64{*summary.CacheHitRatio, *summary.PrefetchWasteRatio})
	})
}
