package pair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/replica"
)

// countHeartbeats returns how often the primary hears from its standby in four seconds.
func (m *testMachine) countHeartbeats() int {
	readings := map[time.Duration]bool{}
	for range 400 {
		m.office.sleep(10 * time.Millisecond)
		readings[m.primaryTerm.ReadStandbyClock().Time] = true
	}
	return len(readings) - 1
}

func TestIdlePairSendsFewerHeartbeats(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		o.sleep(stream.IdleDelay + time.Second)
		require.InDelta(t, 8, a.countHeartbeats(), 1)
		a.save("x")
		require.InDelta(t, 40, a.countHeartbeats(), 1)
	})
}

func TestIdlePairSurvivesFaults(t *testing.T) {
	for phase := time.Duration(0); phase < stream.IdleHeartbeatInterval; phase += 60 * time.Millisecond {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			o.sleep(2*stream.IdleDelay + phase)
			o.cutLAN()
			o.sleep(10 * time.Second)
			require.Nil(t, b.primaryTerm, "a split pair keeps its primary")
			a.save("x")
		})
		runPair(t, func(o *testOffice, a, b *testMachine) {
			o.sleep(2*stream.IdleDelay + phase)
			a.crash()
			require.Less(t, o.measure(func() { o.waitUntil("a save", func() bool { return b.trySave("x") == nil }) }), 3500*time.Millisecond)
		})
	}
}

func TestCatalogRecordsAreReplicatedLazily(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		promptCount := 0
		for index := range 10 {
			key := fmt.Sprint(replica.PrefixCache, index)
			a.putRecord(key)
			if o.sleep(localstore.DiskCheckInterval / 10); b.hasRecord(key) {
				promptCount++
			}
		}
		require.LessOrEqual(t, promptCount, 1)
		o.sleep(localstore.DiskCheckInterval)
		o.requireEqualRecords()
		require.Less(t, o.measure(func() { require.NoError(t, a.primaryTerm.WaitDurable(a.putRecord(replica.PrefixCache+"awaited"))) }), 50*time.Millisecond)
	})
}
