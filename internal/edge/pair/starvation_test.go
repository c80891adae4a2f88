package pair

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/edge/replica"
)

// starve lets the machine's process run only for moments, between pauses of up to maxPause.
func (m *testMachine) starve(maxPause time.Duration) (stop func()) {
	isStopped, o := false, m.office
	o.world.Root().Go(func() {
		for !isStopped {
			m.process.Pause()
			o.sleep(maxPause/2 + time.Duration(o.world.Random().Int64N(int64(maxPause/2))))
			m.process.Resume()
			o.sleep(lanDelay / 2)
		}
	})
	return func() { isStopped = true }
}

// openAndSave confirms a write-open and saves, in the machine's own process.
func (m *testMachine) openAndSave(name string) (err error) {
	isDone, primaryTerm := false, m.primaryTerm
	m.process.Go(func() {
		if err = primaryTerm.Confirm(replica.ClockReading{}, 0); err == nil {
			err = saveInPrimaryTerm(m.content, primaryTerm, name)
		}
		isDone = true
	})
	m.office.waitUntil("the save of "+name, func() bool { return isDone })
	return err
}

func TestStarvedPairKeepsItsRolesAndFailsNothing(t *testing.T) {
	for _, isLinkDown := range []bool{false, true} {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			if isLinkDown {
				o.cutWAN()
			}
			firstStream := a.getSenderLocked()
			a.starve(2 * time.Second)
			b.starve(2 * time.Second)
			for index := range 20 {
				require.NoError(t, a.openAndSave(fmt.Sprint(index)))
			}
			require.Same(t, firstStream, a.getSenderLocked())
		})
	}
}

func TestStarvedPrimaryHandsOverToHealthyStandby(t *testing.T) {
	for _, maxPause := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 4 * time.Second} {
		runPair(t, func(o *testOffice, a, b *testMachine) {
			a.save("x")
			stop := a.starve(maxPause)
			require.Less(t, o.measure(func() { o.waitUntil("a save on b", func() bool { return b.trySave("y") == nil }) }), 30*time.Second)
			o.sleep(time.Minute)
			for range 100 {
				require.Equal(t, replica.ModeWriteThrough, b.primaryTerm.mode.current, "the starved machine stays out of the pair")
				o.sleep(100 * time.Millisecond)
			}
			stop()
			o.waitForPair(b)
			b.requireSaves("x", "y")
		})
	}
}

func TestStarvedPrimaryKeepsServingDuringOutage(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		o.cutWAN()
		a.starve(700 * time.Millisecond)
		o.sleep(12 * time.Second) // without a save the primary does not know of the outage, and tries to hand over
		for index := range 30 {
			require.NoError(t, a.openAndSave(fmt.Sprint(index)))
		}
	})
}

func TestStarvedPrimaryStillDetectsDeadStandby(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.starve(700 * time.Millisecond)
		o.sleep(3 * time.Second)
		b.crash()
		require.Less(t, o.measure(func() { a.waitForMode(replica.ModeWriteThrough) }), 30*time.Second)
	})
}

func TestPairWhoseCallsQueueKeepsItsRolesAndFailsNothing(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		setDelay := func(delay time.Duration) {
			for _, link := range o.listLinks(a.name, b.name) {
				link.Delay = delay
			}
		}
		o.cutWAN()
		firstStream := a.getSenderLocked()
		for delay := 100 * time.Millisecond; delay < 1500*time.Millisecond; delay += delay + delay/3 {
			setDelay(delay)
			require.NoError(t, a.openAndSave(delay.String()))
		}
		setDelay(lanDelay)
		o.sleep(20 * time.Second)
		require.Same(t, firstStream, a.getSenderLocked())
		require.Zero(t, a.Machine.partner.ExtraTimeout()+b.Machine.partner.ExtraTimeout())
	})
}

// testCPU has the cores that a machine's process uses, and those that it is denied of the one that it could use.
type testCPU struct {
	usedShare, deniedShare float64
	usedTime, readTime     time.Duration
}

// ReadCPUTime implements CPUMeter.
func (m *testMachine) ReadCPUTime() time.Duration {
	now := m.office.world.Now()
	m.cpu.usedTime, m.cpu.readTime = m.cpu.usedTime+time.Duration(float64(now-m.cpu.readTime)*m.cpu.usedShare), now
	return m.cpu.usedTime
}

// MeasureCPUShare implements CPUMeter.
func (m *testMachine) MeasureCPUShare(duration time.Duration) float64 {
	m.process.Sleep(duration)
	return 1 - m.cpu.deniedShare
}

func TestOverloadedPrimaryHandsOverOnlyToAStandbyWithMoreCPUTime(t *testing.T) {
	runPair(t, func(o *testOffice, a, b *testMachine) {
		a.cpu.usedShare, b.cpu.deniedShare = 0.15, 0.85 // the standby needs less than that, so its ticks are punctual
		firstStream := a.getSenderLocked()
		a.starve(400 * time.Millisecond)
		for index := range 60 {
			require.NoError(t, a.openAndSave(fmt.Sprint(index)))
			o.sleep(time.Second)
		}
		require.Same(t, firstStream, a.getSenderLocked())

		b.cpu.deniedShare = 0
		require.Less(t, o.measure(func() { o.waitUntil("a save on b", func() bool { return b.trySave("y") == nil }) }), 30*time.Second)
	})
}

func TestStandbyReportsItsPrimaryOnlyWhileThatIsLate(t *testing.T) {
	runPair(t, func(o *testOffice, a, _ *testMachine) {
		a.save("x")
		o.sleep(5 * time.Second)
		require.Empty(t, o.latenessReports)
		stop := a.starve(600 * time.Millisecond)
		o.sleep(5 * time.Second)
		require.GreaterOrEqual(t, len(o.latenessReports), 4)
		require.Equal(t, a.primaryTerm.LeaseSessionID(), o.latenessReports[0].GetLeaseSessionId())
		require.Equal(t, a.primaryTerm.State().Epoch, o.latenessReports[0].GetEpoch())
		stop()
		o.sleep(15 * time.Second)
		o.latenessReports = nil
		o.sleep(5 * time.Second)
		require.Empty(t, o.latenessReports)
	})
}
