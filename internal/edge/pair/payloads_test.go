package pair

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// runLoggingPair is runPair with drafts that are all logged.
func runLoggingPair(t *testing.T, test func(o *testOffice, a, b *testMachine)) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.isDraftSmall = func() bool { return true }
		test(o, a, b)
	})
}

// runConcurrently calls action for each index below count, in tasks of the machine, and waits for them.
func (m *testMachine) runConcurrently(count int, action func(index int)) {
	doneCount := 0
	for index := range count {
		m.process.Go(func() {
			action(index)
			doneCount++
		})
	}
	m.office.waitUntil("the tasks", func() bool { return doneCount == count })
}

// countCalls returns the counts of the machine's calls to its partner from now on.
func (m *testMachine) countCalls() *callCounter {
	m.calls = callCounter{}
	return &m.calls
}

func TestSmallSaveCostsOneRoundTripAndOneFsync(t *testing.T) {
	runLoggingPair(t, func(o *testOffice, a, _ *testMachine) {
		a.putRecord("l/unawaited")
		o.sleep(syncLatency / 2)
		require.LessOrEqual(t, o.measure(func() { a.save("x") }), 4*lanDelay+syncLatency)
	})
}

func TestEitherDiskHasSmallSavesAfterPowerLoss(t *testing.T) {
	for survivorIndex := range 2 {
		runLoggingPair(t, func(_ *testOffice, a, b *testMachine) {
			names := make([]string, 40)
			a.runConcurrently(len(names), func(index int) {
				names[index] = fmt.Sprint(index)
				a.process.Sleep(time.Duration(index) * lanDelay)
				a.save(names[index])
			})
			a.save("last")
			a.crash()
			b.crash()
			survivor := []*testMachine{a, b}[survivorIndex]
			survivor.start()
			survivor.waitForMode(replica.ModeWriteThrough)
			survivor.requireSaves(append(names, "last")...)
		})
	}
}

func TestSmallSaveIsWrittenThroughWhenTheStandbyDiesBeforeItsRecord(t *testing.T) {
	runLoggingPair(t, func(_ *testOffice, a, b *testMachine) {
		b.crash()
		a.save("x")
		a.crash()
		b.start()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireSaves("x")
	})
}

func TestCatchUpCopiesLoggedSaves(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		runLoggingPair(t, func(o *testOffice, a, b *testMachine) {
			a.save("before")
			if b.crash(); isWiped {
				b.wipeDisk()
			}
			a.save("meanwhile")
			b.start()
			o.waitForPair(a)
			a.crash()
			b.waitForMode(replica.ModeWriteThrough)
			b.requireSaves("before", "meanwhile")
		})
	}
}

func TestStandbyThatCannotLogIsRetriedWithBackoff(t *testing.T) {
	runLoggingPair(t, func(o *testOffice, a, b *testMachine) {
		b.syncError = syscall.ENOSPC
		a.save("x")
		require.Positive(t, a.Machine.partner.RejoinTime())
		require.False(t, b.hasRecord(replica.PrefixSave+"x"))
		b.syncError = nil
		o.requireEqualRecords()
	})
}

func TestPayloadIsSentOnceAndDeletedWithItsLastRecord(t *testing.T) {
	runLoggingPair(t, func(o *testOffice, a, b *testMachine) {
		counter := a.countCalls()
		a.runConcurrently(50, func(index int) {
			name := fmt.Sprint(index)
			a.process.Sleep(time.Duration(index) * lanDelay)
			require.NoError(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0))
			a.save(name)
			moved, _ := a.primaryTerm.Get(replica.PrefixSave + name)
			require.NoError(t, a.primaryTerm.WaitDurable(a.primaryTerm.Apply(replica.NewDeletion(moved.Key), replica.Record{Key: moved.Key + "/log", Draft: moved.Draft})))
			a.primaryTerm.Apply(replica.NewDeletion(moved.Key + "/log"))
		})
		require.Equal(t, 50, counter.payloadCount)
		o.sleep(time.Second)
		for _, m := range []*testMachine{a, b} {
			m.disk.store.Scan(kv.PayloadPrefix, kv.ComputePrefixEnd(kv.PayloadPrefix), func(key string, _ []byte) bool {
				t.Errorf("%s still has payload %s", m.name, key)
				return false
			})
		}
	})
}

func TestConcurrentConfirmationsShareCalls(t *testing.T) {
	runPair(t, func(_ *testOffice, a, b *testMachine) {
		counter := a.countCalls()
		a.runConcurrently(200, func(index int) {
			key := fmt.Sprint("s/", index)
			a.putRecord(key)
			require.NoError(t, a.primaryTerm.Confirm(replica.ClockReading{}, 0))
			require.True(t, b.hasRecord(key))
		})
		require.Less(t, counter.callCount, 8)
	})
}

func TestSavesWaitForSlowStandbyInsteadOfLosingIt(t *testing.T) {
	runLoggingPair(t, func(o *testOffice, a, b *testMachine) {
		firstStream, padding := a.getSenderLocked(), strings.Repeat("x", maxLogBytes/64)
		b.isDiskHung = true
		o.world.After(2*time.Second, func() { b.isDiskHung = false })
		a.runConcurrently(48, func(index int) {
			a.process.Sleep(time.Duration(index) * 10 * time.Millisecond)
			draft := a.content.newDraft(fmt.Sprint(index))
			defer a.content.Release(draft)
			require.NoError(t, a.primaryTerm.ReplicateDraft(draft))
			require.LessOrEqual(t, a.primaryTerm.log.ByteCount(), maxLagBytes)
			a.putRecord(fmt.Sprint(replica.PrefixSave, index, padding))
		})
		require.Same(t, firstStream, a.getSenderLocked())
	})
}

func TestFailoverTimeDoesNotGrowWithTheBacklog(t *testing.T) {
	runLoggingPair(t, func(o *testOffice, a, b *testMachine) {
		for index := range 2500 {
			a.save(fmt.Sprint(index, strings.Repeat("x", 1000)))
		}
		a.kill()
		require.Less(t, o.measure(func() { o.waitUntil("a save", func() bool { return b.trySave("new") == nil }) }), 2*time.Second)
	})
}
