package vfs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// laggingPair is an office whose second party has only the records that a confirmation or a wait has carried.
type laggingPair struct {
	*office
	prefix     string // of the records that lag
	replicated []replica.Record
}

func (p *laggingPair) replicate() {
	p.replicated = nil
	replica.ScanPrefix(p, p.prefix, func(record replica.Record) { p.replicated = append(p.replicated, record) })
}

func (p *laggingPair) Confirm(renewal replica.ClockReading, term time.Duration) error {
	if p.PairState.Mode == replica.ModeWriteThrough {
		return replica.ErrNotPaired
	}
	p.replicate()
	p.testCluster.world.Sleep(time.Millisecond)
	return p.office.Confirm(renewal, term)
}

func (p *laggingPair) WaitDurable(position uint64) error {
	p.replicate()
	p.testCluster.world.Sleep(10 * time.Millisecond)
	return p.office.WaitDurable(position)
}

// failOver restarts the office with the records of its second party.
func (p *laggingPair) failOver() {
	p.Process.Kill()
	p.Apply(append([]replica.Record{replica.NewPrefixDeletion(p.prefix)}, p.replicated...)...)
	p.PairState.Mode = replica.ModePaired
	p.restart()
}

func TestWriteOpenSurvivesAnImmediateFailover(t *testing.T) {
	t.Parallel()
	for _, mode := range []replica.Mode{replica.ModePaired, replica.ModeWriteThrough} {
		for _, holder := range []string{"leeds", "perth"} {
			t.Run(mode.String()+" with the lease in "+holder, func(t *testing.T) {
				runCluster(t, func(f *testCluster) {
					pair := &laggingPair{office: f.leeds, prefix: replica.PrefixSave}
					f.leeds.restartWith(pair)
					map[string]*office{"leeds": f.leeds, "perth": f.perth}[holder].as(1).write("plan.dwg", "base")
					f.waitUntilConverged()
					f.leeds.PairState.Mode = mode
					duration := f.measure(func() {
						_, err := f.leeds.as(1).tryOpen("plan.dwg", forWriting)
						require.NoError(t, err)
					})
					if mode == replica.ModePaired && holder == "leeds" {
						require.Equal(t, 10*time.Millisecond, duration, "a repeat open is one fsync, which also confirms the lease")
					}
					pair.failOver()
					_, err := f.perth.as(2).tryOpen("plan.dwg", forWriting)
					f.requireRefusal(err, "leeds")
				})
			})
		}
	}
}

func TestWriteOpenThatMayNotHaveReturnedIsNotRepeatedWithoutALease(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		pair := &laggingPair{office: f.leeds, prefix: replica.PrefixSave}
		f.leeds.restartWith(pair)
		f.leeds.as(1).write("plan.dwg", "base")
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(leaseTerm / 2)
		_, err := f.leeds.as(1).tryOpen("plan.dwg", forWriting)
		require.NoError(t, err)
		pair.failOver()
		f.world.Sleep(leaseTerm * 2 / 3)
		_, err = f.leeds.as(1).tryOpen("plan.dwg", forWriting)
		require.ErrorIs(t, err, filesystem.ErrCutOff)
	})
}

func TestFailedWriteOpenLeavesNoLockAfterAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.failFirstOpenAttempt("plan.dwg")
		f.leeds.restart()
		_, text := f.perth.as(2).edit("plan.dwg")
		require.Equal(t, "next", text)
	})
}

func TestCallerIsProbedWithoutTheMutex(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		probed, probeCount := f.leeds.as(1), 0
		probe := func() bool {
			probeCount++
			f.leeds.fs.Forget(filesystem.RootNode, 0) // takes the mutex
			return false
		}
		probed.caller.HasOtherWork, probed.caller.IsInterrupted = probe, probe
		probed.write("plan.dwg", "text")
		require.Positive(t, probeCount)
	})
}

func TestRenameWithoutAStandbyConfirmsItsLeasesOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		f.leeds.restartWith(&laggingPair{office: f.leeds, prefix: replica.PrefixSave})
		alice := f.leeds.as(1)
		alice.write("plan.txt", "plan")
		alice.write("site.txt", "site")
		f.waitUntilConverged()
		f.world.Sleep(10 * time.Second)
		f.leeds.PairState.Mode, alice.caller.IsDryRun = replica.ModeWriteThrough, true
		require.Zero(t, f.measure(func() { require.ErrorIs(t, alice.tryRename("plan.txt", "site.txt"), filesystem.ErrReady) }))
		alice.caller.IsDryRun = false
		duration := f.measure(func() { alice.rename("plan.txt", "site.txt") })
		require.GreaterOrEqual(t, duration, roundTrip)
		require.Less(t, duration, 2*roundTrip)
	})
}

func TestSMBCloseSurvivesAFailoverBeforeTheNextFsync(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		pair := &laggingPair{office: f.leeds, prefix: replica.PrefixSave}
		f.leeds.restartWith(pair)
		editor := f.leeds.as(1)
		editor.caller.IsRemote = true
		editor.write("plan.dwg", "base")
		f.waitUntilConverged()
		editor.close(editor.openPlan(forWriting))
		f.world.Sleep(time.Millisecond)
		pair.failOver()
		f.world.Sleep(10 * time.Second)
		_, err := f.perth.as(2).tryOpen("plan.dwg", forWriting)
		require.NoError(t, err)
	})
}
