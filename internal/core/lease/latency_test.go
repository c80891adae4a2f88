package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdaptiveTimeoutFollowsOnlySustainedLateness(t *testing.T) {
	var timeout AdaptiveTimeout
	now := time.Minute
	observe := func(count int, interval, lateness time.Duration) time.Duration {
		for range count {
			now += interval
			timeout.Observe(now, lateness)
		}
		return timeout.Extra()
	}
	require.Zero(t, observe(10, time.Second, -time.Millisecond))
	require.Equal(t, maxFirstRaise, observe(10, time.Millisecond, 3*time.Second), "one stall")
	require.Equal(t, MaxExtraTimeout, observe(3, time.Second, 4*time.Second))
	require.Zero(t, observe(13, time.Second, 0))
}
