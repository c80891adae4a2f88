package pair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

const roundTrip = 2 * wanDelay

// runStaggered starts count tasks on m at intervals of a tenth of a round trip, and returns the duration of each.
func (m *testMachine) runStaggered(count int, task func(index int)) (durations []time.Duration) {
	for index := range count {
		m.process.Go(func() {
			duration := m.office.measure(func() { task(index) })
			durations = append(durations, duration)
		})
		m.office.sleep(roundTrip / 10)
	}
	m.office.waitUntil("the end of the tasks", func() bool { return len(durations) == count })
	return durations
}

func TestConcurrentChangesTakeOneRoundTripWithoutAStandby(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		durations := a.runStaggered(40, func(index int) {
			require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord(fmt.Sprint(replica.PrefixSave, index))))
		})
		require.Less(t, slices.Max(durations), roundTrip*11/10)
	})
}

func TestSurvivorHasEverySaveAfterTheLossOfAnUpdateInFlight(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		pipelinedCount := 0
		o.isUpdateLost = func(update *api.RegistryUpdate) bool {
			if update.GetIsPipelined() {
				pipelinedCount++
			}
			return update.GetIsPipelined() && pipelinedCount == 3
		}
		var names []string
		a.runStaggered(20, func(index int) {
			a.save(fmt.Sprint(index))
			names = append(names, fmt.Sprint(index))
		})
		require.Greater(t, pipelinedCount, 3)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves(names...)
	})
}
