package vfs

import "time"

const (
	// burstLength events in a row make a burst.
	burstLength    = 3
	maxBurstCounts = 1024
)

// burstDetector tells a program that works through a directory from people who happen to use it
// together: the program starts each step as soon as the last one has ended.
type burstDetector struct {
	maxGap      time.Duration
	byDirectory map[string]burst
}

type burst struct {
	count   int
	endTime time.Duration
}

// noteStart counts a step and returns the number of steps in a row.
func (d *burstDetector) noteStart(directoryID string, now time.Duration) int {
	if d.byDirectory == nil || len(d.byDirectory) > maxBurstCounts {
		d.byDirectory = map[string]burst{}
	}
	current := d.byDirectory[directoryID]
	if now-current.endTime > d.maxGap {
		current.count = 0
	}
	current.count++
	d.byDirectory[directoryID] = current
	return current.count
}

func (d *burstDetector) noteEnd(directoryID string, now time.Duration) {
	if current, isCounted := d.byDirectory[directoryID]; isCounted {
		current.endTime = now
		d.byDirectory[directoryID] = current
	}
}
