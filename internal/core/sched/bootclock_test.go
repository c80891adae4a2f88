package sched

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootClockFollowsSuspendsAndIgnoresWallClockSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var monotonic, suspended, stepped, previous time.Duration
	advanceClocks := func() {
		monotonic += time.Duration(random.IntN(5000))
		// A pause, a suspend or a step may come between any two readings.
		switch jump := time.Duration(random.Int64N(int64(time.Hour))); random.IntN(100) {
		case 0:
			monotonic += jump
		case 1:
			suspended += jump
		case 2:
			stepped += jump - time.Hour/2
		}
	}
	const readCount = 100_000
	systemCallCount := 0
	clock := bootClock{
		readBootTime: func() time.Duration {
			systemCallCount++
			advanceClocks()
			return monotonic + suspended
		},
		readGoClocks: func() (time.Duration, time.Duration) {
			advanceClocks()
			return monotonic, monotonic + suspended + stepped
		},
	}
	for range readCount {
		earliest := monotonic + suspended - 2*maxClockError
		actual := clock.read()
		require.GreaterOrEqual(t, actual, max(earliest, previous))
		require.LessOrEqual(t, actual, monotonic+suspended)
		previous = actual
	}
	require.Less(t, systemCallCount, readCount/10)
}
