package group

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// SleepUntil returns early, with an error, if ctx ends.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

var (
	clockOrigin = time.Now()
	// clockOffset aligns the clock with that of the first machine of a group.
	clockOffset atomic.Int64
)

// ReadClock returns the monotonic time of the records.
func ReadClock() time.Duration { return time.Since(clockOrigin) + time.Duration(clockOffset.Load()) }

// Never is later than every reading of the clock.
const Never = time.Duration(math.MaxInt64 / 2)
