package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSizeClassHasOneCapacity(t *testing.T) {
	capacities := map[*sizeClass]int{}
	for step := minBytes; step < maxBytes; step += step / 16 {
		for _, length := range []int{step, step + 1, step - step%1024, step - step%1024 + 1} {
			class, capacity := selectClass(length)
			require.GreaterOrEqual(t, capacity, length)
			require.LessOrEqual(t, capacity, length+length/4)
			require.Contains(t, []int{0, capacity}, capacities[class])
			capacities[class] = capacity
			ownClass, _ := selectClass(capacity)
			require.Same(t, class, ownClass)
		}
	}
}

func TestPutIgnoresAnotherCapacity(t *testing.T) {
	for range 100 {
		Put(make([]byte, 5000))
		require.Equal(t, 5<<10, cap(Get(5100)))
	}
}

func TestFullPoolDropsBuffersOfItsLargestClass(t *testing.T) {
	for range 2 * maxFreeBytes / maxBytes {
		Put(make([]byte, maxBytes))
	}
	small := make([]byte, minBytes)
	Put(small)
	require.LessOrEqual(t, pool.byteCount, maxFreeBytes)
	require.Same(t, &small[0], &Get(minBytes)[0])
}

func TestTrimKeepsOnlyTheBuffersInUse(t *testing.T) {
	Trim()
	Trim()
	for range 3 {
		Put(make([]byte, minBytes))
	}
	Trim()
	Put(Get(minBytes))
	Trim()
	require.Equal(t, minBytes, pool.byteCount)
}
