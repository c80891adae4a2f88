package bulk

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/packstore"
	"leasefs/internal/net/transport"
)

// startFlow delivers every grant at once, and returns the count of delivered bytes.
func startFlow(t *testing.T, s *scheduler, totalBytes int, getPriority packstore.PriorityFunc) *atomic.Int64 {
	f, deliveredBytes := s.addFlow(getPriority), new(atomic.Int64)
	f.restart(totalBytes)
	go func() {
		defer f.close()
		for {
			grantedBytes, err := f.takeGrant(t.Context())
			if err != nil {
				return
			}
			f.recordProgress(min(grantedBytes, totalBytes), totalBytes)
			deliveredBytes.Store(int64(grantedBytes))
		}
	}()
	return deliveredBytes
}

// requireShares checks each counter's share of the initial rate during one second.
func requireShares(t *testing.T, counters []*atomic.Int64, expected ...float64) {
	actual := make([]float64, len(counters))
	for index, counter := range counters {
		actual[index] = -float64(counter.Load()) / initialRate
	}
	time.Sleep(time.Second)
	for index, counter := range counters {
		actual[index] += float64(counter.Load()) / initialRate
	}
	require.InDeltaSlice(t, expected, actual, 0.03)
}

func TestSchedulerOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 30
		s := newScheduler(time.Now())
		var largeClass atomic.Int64
		largeClass.Store(int64(packstore.ClassOrdinary))
		counters := []*atomic.Int64{startFlow(t, s, size, fixPriority(packstore.ClassPrefetch, 1))}
		requireShares(t, counters, 1)

		counters = append(counters,
			startFlow(t, s, size, fixPriority(packstore.ClassOrdinary, 200)),
			startFlow(t, s, size, func() packstore.Priority {
				return packstore.Priority{Class: packstore.Class(largeClass.Load()), RemainingBytes: 300}
			}),
			startFlow(t, s, size, fixPriority(packstore.ClassOrdinary, 100)))
		requireShares(t, counters, 0, 1.0/oldestShareDivisor, 0, 1-1.0/oldestShareDivisor)

		largeClass.Store(int64(packstore.ClassAwaited))
		requireShares(t, counters, 0, 0, 1, 0)
	})
}

func TestBlockedFlowDoesNotIdleTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(time.Now())
		s.addFlow(fixPriority(packstore.ClassAwaited, 0)).restart(1 << 30)
		requireShares(t, []*atomic.Int64{startFlow(t, s, 1<<30, ordinaryPriority)}, 1)
	})
}

func TestAnnouncedSizeCorrectsTheCharge(t *testing.T) {
	const estimate = 1000
	for _, actual := range []int{10, 50_000} {
		synctest.Test(t, func(t *testing.T) {
			s := newScheduler(time.Now())
			f := s.addFlow(ordinaryPriority)
			defer f.close()
			f.restart(estimate)
			grantedBytes, err := f.takeGrant(t.Context())
			require.NoError(t, err)
			require.Equal(t, unlimitedGrant, grantedBytes)
			f.recordProgress(actual, actual)
			require.EqualValues(t, actual, s.usage.grantedBytes)
			require.EqualValues(t, actual, s.usage.deliveredBytes)
		})
	}
}

func TestSlowStartLeavesTheLinkToOtherFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(time.Now())
		cold := s.addFlow(fixPriority(packstore.ClassAwaited, 0))
		defer cold.close()
		cold.restart(1 << 30)
		cold.assignConnection(&connection{Connection: countingConnection{}})
		counters := []*atomic.Int64{startFlow(t, s, 1<<30, ordinaryPriority)}
		firstBytes, err := cold.takeGrant(t.Context())
		require.NoError(t, err)
		requireShares(t, counters, 1)
		s.update(func() { require.Equal(t, firstBytes, cold.grantedBytes) })

		cold.recordProgress(firstBytes, 1<<30)
		requireShares(t, counters, 1)
		s.update(func() { require.Equal(t, 3*firstBytes, cold.grantedBytes) })
	})
}

type countingConnection struct {
	Connection
	receivedBytes uint64
}

func (c countingConnection) GetUsage() transport.Usage {
	return transport.Usage{ReceivedBytes: c.receivedBytes, MinRoundTrip: time.Second}
}

func TestOnlyShortAwaitedTransfersAvoidSlowStart(t *testing.T) {
	for _, test := range []struct {
		class               packstore.Class
		size, expectedIndex int
	}{
		{packstore.ClassAwaited, warmBytes, 1},
		{packstore.ClassAwaited, 2 * slowStartQueueBytes, 0},
		{packstore.ClassPrefetch, warmBytes, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{uploads: newScheduler(time.Now()), downloads: newScheduler(time.Now()), connections: []*connection{
				{Connection: countingConnection{}},
				{Connection: countingConnection{receivedBytes: warmBytes}, index: 1},
			}}
			c.downloads.isDownlink = true
			other := c.downloads.addFlow(fixPriority(packstore.ClassPrefetch, 1))
			defer other.close()
			other.restart(warmBytes)
			other.assignConnection(c.connections[1])
			f := c.downloads.addFlow(fixPriority(test.class, 0))
			defer f.close()
			f.restart(test.size)
			_, err := f.takeGrant(t.Context())
			require.NoError(t, err)
			require.Same(t, c.connections[test.expectedIndex], c.selectConnection(f, ""))
		})
	}
}

func TestOnlyTheNextDownloadsStartBeforeTheirGrants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(time.Now())
		s.isDownlink = true
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		startFlow(t, s, 1<<20, fixPriority(packstore.ClassAwaited, 0))
		for _, expectedErr := range []error{nil, context.DeadlineExceeded} {
			synctest.Wait()
			f := s.addFlow(ordinaryPriority)
			defer f.close()
			f.restart(1 << 20)
			grantedBytes, err := f.takeGrant(ctx)
			require.ErrorIs(t, err, expectedErr)
			require.Zero(t, grantedBytes)
		}
	})
}

func TestOnlyAnEquivalentFlowPassesOneOnABusyConnection(t *testing.T) {
	for _, remainingBytes := range []uint64{1, equivalentBytes} {
		busy, idle := &connection{}, &connection{}
		blocked, other := &flow{connection: busy}, &flow{connection: idle, priority: packstore.Priority{RemainingBytes: remainingBytes}}
		s := &scheduler{isDownlink: true, flows: []*flow{{connection: busy, grantedBytes: 1}, blocked, other}}
		isEligible := func(f *flow) bool { return f == blocked || f == other }
		require.Equal(t, remainingBytes == 1, s.selectFlowLocked(isEligible) == other)
		s.flows[0].deliveredBytes = 1
		require.Equal(t, remainingBytes == 1, s.selectFlowLocked(isEligible) == other, "the flow continues")
	}
}

func TestPreemptedFlowIsNotPassedForItsOwnBytesInFlight(t *testing.T) {
	preempted, later := &flow{connection: &connection{}, grantedBytes: 1}, &flow{connection: &connection{}, priority: packstore.Priority{RemainingBytes: 1}}
	s := &scheduler{isDownlink: true, flows: []*flow{preempted, later}}
	require.Same(t, preempted, s.selectFlowLocked(func(*flow) bool { return true }))
}

func TestTransferAvoidsAConnectionThatTheOtherDirectionUses(t *testing.T) {
	for _, isDownload := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			warm := countingConnection{receivedBytes: warmBytes}
			c := &Client{
				uploads: newScheduler(time.Now()), downloads: newScheduler(time.Now()),
				connections: []*connection{{Connection: warm}, {Connection: warm, index: 1}},
			}
			c.downloads.isDownlink = true
			f, reverse := c.uploads.addFlow(ordinaryPriority), c.downloads.addFlow(ordinaryPriority)
			defer f.close()
			defer reverse.close()
			if isDownload {
				f, reverse = reverse, f
			}
			reverse.restart(warmBytes)
			reverse.assignConnection(c.connections[0])
			require.Same(t, c.connections[1], c.selectConnection(f, ""))
		})
	}
}
