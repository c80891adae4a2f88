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
	runPair(t, func(_ *testOffice, a, b *testMachine) {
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

func TestSaveSendsItsRecordBehindItsBytes(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		require.Less(t, o.measure(func() { a.save("x") }), 2*roundTrip)
	})
}

// putNamedDraft stores a record whose content is name, without waiting for it.
func (m *testMachine) putNamedDraft(key, name string, draft *api.Draft, others ...replica.Record) (position uint64) {
	return m.primaryTerm.Apply(append(others, replica.Record{Key: replica.PrefixSave + key, Value: []byte(name), Draft: draft})...)
}

func TestRecordWhoseBytesAreLostInFlightReplacesNoSave(t *testing.T) {
	runPair(t, func(_ *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		a.save("old")
		a.isUploadLost = true
		draft := a.content.newDraft("new")
		require.NoError(t, a.primaryTerm.ReplicateDraft(draft))
		require.ErrorIs(t, a.primaryTerm.WaitDurable(a.putNamedDraft("old", "new", draft)), replica.ErrNoQuorum)
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("old")
	})
}

func TestSaveKeepsItsBytesAtTheHubIfOnlyTheirAcknowledgementIsLost(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.kill()
		a.waitForMode(replica.ModeWriteThrough)
		a.lostAcknowledgementCount = 1
		draft := a.content.newDraft("x")
		require.NoError(t, a.primaryTerm.ReplicateDraft(draft))
		require.NoError(t, a.primaryTerm.WaitDurable(a.putNamedDraft("flushed", "x", draft)))
		o.waitUntil("the failure of the upload", func() bool { return a.lostAcknowledgementCount == 0 })
		require.NoError(t, a.primaryTerm.WaitDurable(a.putNamedDraft("published", "x", draft, replica.NewDeletion(replica.PrefixSave+"flushed"))))
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
	})
}
