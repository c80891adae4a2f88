package cpugate

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// countOvertakingTasks returns how many of 1,000 deferrable tasks run before an urgent one that is ready when they are.
func countOvertakingTasks(gate *Gate) int {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var finishedCount atomic.Int64
	start := make(chan struct{})
	for range 1000 {
		tasks.Go(func() {
			<-start
			if gate.Wait(context.Background()) == nil {
				finishedCount.Add(1)
			}
		})
	}
	close(start)
	for range 10 { // the urgent task is scheduled several times
		runtime.Gosched()
	}
	return int(finishedCount.Load())
}

func TestUrgentTaskOvertakesDeferredOnes(t *testing.T) {
	require.Greater(t, countOvertakingTasks(nil), 200)
	require.Less(t, countOvertakingTasks(New()), 100)
}

func TestWaitEndsWithItsContext(t *testing.T) {
	gate := New()
	gate.turn <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, gate.Wait(ctx), context.Canceled)
}
