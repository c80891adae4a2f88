// Package performance measures what makes an office slow, for Prometheus and for the filers' reports.
//
// Invariant: recording a call allocates nothing, and waits for no other component.
package performance

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/packstore"
)

// BucketCount buckets double from one millisecond. The last has no upper bound.
const BucketCount = 17

// GetBucketBound returns the upper bound of the bucket at index.
func GetBucketBound(index int) time.Duration { return time.Millisecond << index }

// Latencies is a histogram.
type Latencies struct {
	Counts [BucketCount]uint64
	Sum    time.Duration
}

// computePercentile95 returns the bound of the bucket with the 95th percentile of the calls since earlier, or 0 without calls.
func (l Latencies) computePercentile95(earlier Latencies) (milliseconds uint32) {
	var totalCount, count uint64
	for index := range l.Counts {
		totalCount += l.Counts[index] - earlier.Counts[index]
	}
	for index := 0; 100*count < 95*totalCount; index++ {
		count, milliseconds = count+l.Counts[index]-earlier.Counts[index], uint32(GetBucketBound(index).Milliseconds())
	}
	return milliseconds
}

type histogram struct {
	counts [BucketCount]atomic.Uint64
	sum    atomic.Int64
}

func (h *histogram) add(duration time.Duration) {
	h.counts[min(BucketCount-1, bits.Len64(uint64(max(0, duration-1)/time.Millisecond)))].Add(1)
	h.sum.Add(int64(duration))
}

func (h *histogram) addSince(startTime time.Time) { h.add(time.Since(startTime)) }

func (h *histogram) load() (loaded Latencies) {
	for index := range h.counts {
		loaded.Counts[index] = h.counts[index].Load()
	}
	loaded.Sum = time.Duration(h.sum.Load())
	return loaded
}

// ByteCounts are those that other components keep. Each grows, or starts again from 0.
type ByteCounts struct {
	Read, Missed         uint64 // of committed contents; the read has waited for a missed byte
	Guessed, GuessedRead uint64 // prefetched for the office's projects while its users worked
	Uploaded, Downloaded [packstore.ClassCount]uint64
}

// Totals are the measurements since the start of the process.
type Totals struct {
	WriteOpens, Saves Latencies
	ByteCounts
}

// Recorder is safe for concurrent use.
type Recorder struct {
	countBytes        func() ByteCounts
	writeOpens, saves histogram

	mutex        sync.Mutex
	previous     Totals
	previousTime time.Time
	lastInterval *api.PerformanceSample
}

// NewRecorder returns a Recorder whose first interval begins now.
func NewRecorder(countBytes func() ByteCounts) *Recorder {
	return &Recorder{countBytes: countBytes, previousTime: time.Now()}
}

// ReadTotals does not end the interval.
func (r *Recorder) ReadTotals() Totals {
	return Totals{r.writeOpens.load(), r.saves.load(), r.countBytes()}
}

// EndInterval computes the next result of LastInterval.
func (r *Recorder) EndInterval() {
	totals, now := r.ReadTotals(), time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, seconds := r.previous, now.Sub(r.previousTime).Seconds()
	computeRate := func(count, previousCount uint64) uint64 {
		if count >= previousCount {
			count -= previousCount
		}
		return uint64(float64(count) / seconds)
	}
	sample := &api.PerformanceSample{
		WriteOpenMilliseconds: totals.WriteOpens.computePercentile95(previous.WriteOpens), SaveMilliseconds: totals.Saves.computePercentile95(previous.Saves),
		ReadRate: computeRate(totals.Read, previous.Read), MissRate: computeRate(totals.Missed, previous.Missed),
		GuessRate: computeRate(totals.Guessed, previous.Guessed), GuessReadRate: computeRate(totals.GuessedRead, previous.GuessedRead),
	}
	for class := range packstore.ClassCount {
		sample.UploadRate += computeRate(totals.Uploaded[class], previous.Uploaded[class])
		if rate := computeRate(totals.Downloaded[class], previous.Downloaded[class]); class == packstore.ClassPrefetch {
			sample.PrefetchRate = rate
		} else {
			sample.DownloadRate += rate
		}
	}
	r.previous, r.previousTime, r.lastInterval = totals, now, sample
}

// LastInterval returns nil before the first EndInterval.
func (r *Recorder) LastInterval() *api.PerformanceSample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastInterval
}
