package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/freelist"
)

const (
	memoryCheckInterval = 15 * time.Second
	// busyAllocationBytes in one interval is far above what heartbeats allocate.
	busyAllocationBytes = 8 << 20
)

// releaseMemoryWhenIdle returns memory to the system once after each period of work. The runtime alone
// keeps twice the live heap, and frees pooled buffers only after minutes.
func (p *process) releaseMemoryWhenIdle(evictCaches func()) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var checkedBytes, releasedBytes uint64
	p.runPeriodically(memoryCheckInterval, memoryCheckInterval, func() {
		bufferpool.Trim()
		metrics.Read(sample)
		allocatedBytes := sample[0].Value.Uint64()
		if allocatedBytes-checkedBytes < busyAllocationBytes && allocatedBytes-releasedBytes >= busyAllocationBytes {
			evictCaches()
			freelist.ReleaseAll()
			bufferpool.Trim() // a second call drops all
			chunk.ReleaseEncoders()
			runtime.GC() // a sync.Pool is emptied by its second collection
			debug.FreeOSMemory()
			releasedBytes = allocatedBytes
		}
		checkedBytes = allocatedBytes
	})
}
