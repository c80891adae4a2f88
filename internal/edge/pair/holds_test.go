package pair

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

const heldPrefix = replica.PrefixSave + "held/"

// heldFile is a file whose unsaved writes are one hold. Each write raises the number in its value and its bytes.
type heldFile struct {
	key                       string
	store                     *testContent
	primaryTerm               *PrimaryTerm
	guardPosition             uint64
	writeCount, answeredCount int
}

func newHeldFile(store *testContent, primaryTerm *PrimaryTerm, name string) *heldFile {
	key := heldPrefix + name
	return &heldFile{key: key, store: store, primaryTerm: primaryTerm, guardPosition: primaryTerm.Apply(replica.Record{Key: replica.FormatGuardKey(key)})}
}

func (f *heldFile) formatContents(writeCount int) string { return fmt.Sprint(f.key, " ", writeCount) }

func (f *heldFile) tryWrite() error {
	f.writeCount++
	writeCount, draft := f.writeCount, f.store.newDraft(f.formatContents(f.writeCount))
	f.primaryTerm.Hold(replica.Record{Key: f.key, Value: []byte(strconv.Itoa(writeCount)), Draft: draft}, f.guardPosition)
	f.store.Release(draft)
	err := f.primaryTerm.WaitHeld(f.key)
	if err == nil {
		f.answeredCount = max(f.answeredCount, writeCount)
	}
	return err
}

func (f *heldFile) deleteGuard() {
	f.primaryTerm.Apply(replica.NewDeletion(replica.FormatGuardKey(f.key)))
}

// isAmong reports whether contents has all answered writes.
func (f *heldFile) isAmong(contents map[string]bool) bool {
	for writeCount := f.answeredCount; writeCount <= f.writeCount; writeCount++ {
		if contents[f.formatContents(writeCount)] {
			return true
		}
	}
	return false
}

func (f *heldFile) hasGuard(primaryTerm *PrimaryTerm) bool {
	_, isFound := primaryTerm.Get(replica.FormatGuardKey(f.key))
	return isFound
}

// writeHeldFile returns a new file of the machine's primary term with writeCount answered writes.
func (m *testMachine) writeHeldFile(writeCount int) *heldFile {
	file := newHeldFile(m.content, m.primaryTerm, "plan")
	for range writeCount {
		require.NoError(m.office.t, file.tryWrite())
	}
	return file
}

// requireAdopted checks that the machine serves all answered writes of file, without its guard.
func (m *testMachine) requireAdopted(file *heldFile) {
	record, isFound := m.primaryTerm.Get(file.key)
	require.True(m.office.t, isFound)
	require.False(m.office.t, file.hasGuard(m.primaryTerm))
	contents := map[string]bool{}
	require.NoError(m.office.t, m.office.uploadRecords(m.content, []replica.Record{record}, contents))
	require.True(m.office.t, file.isAmong(contents), "%v lacks write %d", contents, file.answeredCount)
}

func TestHoldTakesOneRoundTripWithoutAnFsync(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		file := a.writeHeldFile(1)
		callCount := a.calls.callCount
		require.Less(t, o.measure(func() { require.NoError(t, file.tryWrite()) }), syncLatency)
		require.Equal(t, callCount+1, a.calls.callCount)
	})
}

func TestHoldWithoutAStandbyWaitsOnlyForTheDisk(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.crash()
		a.waitForMode(replica.ModeWriteThrough)
		file := a.writeHeldFile(1)
		require.LessOrEqual(t, o.measure(func() { require.NoError(t, file.tryWrite()) }), 3*syncLatency)
		a.crash()
		a.start()
		a.waitForMode(replica.ModeWriteThrough)
		a.requireAdopted(file)
	})
}

func TestHoldSurvivesTheCrashOfEachMachineInTurn(t *testing.T) {
	for _, isPrimaryFirst := range []bool{true, false} {
		runPair(t, func(_ *testOffice, a, b *testMachine) {
			file, first := a.writeHeldFile(3), map[bool]*testMachine{true: a, false: b}[isPrimaryFirst]
			first.crash()
			first.partner.waitForMode(replica.ModeWriteThrough)
			first.partner.crash()
			first.partner.start()
			first.partner.waitForMode(replica.ModeWriteThrough)
			first.partner.requireAdopted(file)
		})
	}
}

func TestGuardOutlastsAHoldThatBothMachinesLose(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		b.crash()
		a.waitForMode(replica.ModeWriteThrough)
		file := a.writeHeldFile(1)
		b.start()
		o.waitForPair(a)
		require.NoError(t, file.tryWrite()) // the state on the disk of a is now outdated
		a.crash()
		b.crash()
		a.start()
		b.start()
		require.True(t, file.hasGuard(o.waitForAnyPair().primaryTerm))
	})
}

func TestReturningStandbyGetsTheHolds(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		file := a.writeHeldFile(1)
		heal := o.cutLAN()
		a.waitForMode(replica.ModeWriteThrough)
		require.NoError(t, file.tryWrite())
		heal()
		o.waitForPair(a)
		a.crash()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireAdopted(file)
		require.Empty(t, o.salvaged)
	})
}

func TestOutdatedStandbyKeepsTheGuardAndTheSurvivorSalvagesItsHold(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		file := a.writeHeldFile(1)
		heal := o.cutLAN()
		a.waitForMode(replica.ModeWriteThrough)
		require.NoError(t, file.tryWrite())
		a.crash()
		b.waitForMode(replica.ModeWriteThrough)
		require.True(t, file.hasGuard(b.primaryTerm))
		heal()
		a.start()
		o.waitUntil("the salvage of the last write", func() bool { return file.isAmong(o.salvaged) })
	})
}

func TestRestartedPrimaryFetchesItsHoldsFromTheStandby(t *testing.T) {
	for _, downTime := range []time.Duration{0, 20 * time.Second} { // the standby serves alone during the longer one
		runPair(t, func(o *testOffice, a, _ *testMachine) {
			heal := o.cutWAN()
			file := a.writeHeldFile(2)
			a.kill()
			o.sleep(downTime)
			a.start()
			o.waitForPair(a)
			heal()
			o.sleep(10 * time.Second)
			a.requireAdopted(file)
			require.Empty(t, o.salvaged)
		})
	}
}

func TestPausedPrimaryDoesNotSalvageAdoptedHolds(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		file := a.writeHeldFile(2)
		a.process.Pause()
		b.waitForMode(replica.ModeWriteThrough)
		b.requireAdopted(file)
		a.process.Resume()
		o.waitForPair(b)
		o.sleep(5 * time.Second)
		require.Empty(t, o.salvaged)
		require.Empty(t, a.holds.List())
	})
}

func TestDeletedGuardEndsAHoldInFlight(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		o.network.Link("a", "b").Jitter = 10 * lanDelay
		for index := range 50 {
			file := newHeldFile(a.content, a.primaryTerm, fmt.Sprint(index))
			require.NoError(t, file.tryWrite())
			a.process.Go(func() { require.NoError(t, file.tryWrite()) })
			o.sleep(lanDelay / 10)
			file.deleteGuard()
			require.NoError(t, a.primaryTerm.WaitDurable(a.store.Position()))
		}
		o.sleep(time.Second)
		require.Empty(t, b.holds.List())
		require.Zero(t, a.drafts.CountHeld()+b.drafts.CountHeld())
	})
}

func TestStoppedMachinesKeepTheirHolds(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		file := a.writeHeldFile(2)
		for _, m := range []*testMachine{b, a} {
			m.Close()
			m.crash()
		}
		a.start()
		b.start()
		o.waitForAnyPair().requireAdopted(file)
	})
}
