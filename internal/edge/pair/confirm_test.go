package pair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

func TestStartedSyncOverlapsAConfirmation(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		measureOpen := func(startsSync bool) time.Duration {
			startTime := o.world.Now()
			position := a.primaryTerm.Apply(replica.Record{Key: "s/open", Value: []byte("session")})
			if startsSync {
				a.primaryTerm.StartSync(position)
			}
			require.NoError(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0))
			require.NoError(t, a.primaryTerm.WaitDurable(position))
			return o.world.Now() - startTime
		}
		require.Less(t, measureOpen(true), measureOpen(false))
	})
}

func TestOvertakenResponseDoesNotSetTheStandbyClockBack(t *testing.T) {
	runPair(t, func(_ *testOffice, a, _ *testMachine) {
		var laterReading replica.ClockReading
		a.calls.delayNextResponse = func() {
			require.NoError(t, a.primaryTerm.WaitDurable(a.primaryTerm.Apply(replica.Record{Key: "s/open", Value: []byte("session")})))
			laterReading = a.primaryTerm.ReadStandbyClock()
		}
		require.NoError(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0))
		require.NotZero(t, laterReading)
		require.Equal(t, laterReading, a.primaryTerm.ReadStandbyClock())
	})
}
