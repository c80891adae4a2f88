package quota

import (
	"slices"
	"time"
)

// maxSamples bounds the samples of an account while the hub's sum is slow.
const maxSamples = 32

// sample bounds, at one time, the office's uncommitted growth minus account.growthBytes. Only a commit changes that difference.
type sample struct {
	time      time.Duration
	low, high int64
}

// account estimates the bytes beneath one limited directory.
type account struct {
	limitBytes  int64
	usedBytes   int64
	storedBytes int64 // usedBytes in the pair's record
	growthBytes int64 // the sum of all charges
	samples     []sample
}

func (a *account) getFreeBytes() int64 { return max(0, a.limitBytes-max(0, a.usedBytes)) }

func (a *account) addGrowth(byteCount int64) {
	a.usedBytes += byteCount
	a.growthBytes += byteCount
}

// addSample records bounds of the office's uncommitted growth.
func (a *account) addSample(uncommitted sample) {
	if len(a.samples) == maxSamples {
		a.samples[0].low, a.samples[0].high = min(a.samples[0].low, a.samples[1].low), max(a.samples[0].high, a.samples[1].high)
		a.samples = slices.Delete(a.samples, 1, 2)
	}
	a.samples = append(a.samples, sample{uncommitted.time, uncommitted.low - a.growthBytes, uncommitted.high - a.growthBytes})
}

// applySum corrects the estimate by a sum that the hub has read between startTime and the last sample. The sum may have any
// of the office's commits of that period, so it gives only a range, and an estimate within that range stays.
func (a *account) applySum(committedBytes int64, startTime time.Duration) {
	for len(a.samples) > 1 && a.samples[1].time <= startTime {
		a.samples = a.samples[1:]
	}
	low, high := a.samples[0].low, a.samples[0].high
	for _, later := range a.samples[1:] {
		low, high = min(low, later.low), max(high, later.high)
	}
	base := committedBytes + a.growthBytes
	a.usedBytes = min(max(a.usedBytes, base+low), base+high)
}
