package bufferpool

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSizeClassHasOneCapacity(t *testing.T) {
	capacities := map[*sync.Pool]int{}
	for step := minBytes; step < maxBytes; step += step / 16 {
		for _, length := range []int{step, step + 1, step - step%1024, step - step%1024 + 1} {
			pool, capacity := selectClass(length)
			require.GreaterOrEqual(t, capacity, length)
			require.LessOrEqual(t, capacity, length+length/4)
			require.Contains(t, []int{0, capacity}, capacities[pool])
			capacities[pool] = capacity
			ownPool, _ := selectClass(capacity)
			require.Same(t, pool, ownPool)
		}
	}
}

func TestPutIgnoresAnotherCapacity(t *testing.T) {
	for range 100 {
		Put(make([]byte, 5000))
		require.Equal(t, 5<<10, cap(Get(5100)))
	}
}
