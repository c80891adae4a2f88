package bulk

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/net/transport"
)

const (
	// A connection is avoided for failurePenalty after an attempt on it fails.
	failurePenalty = 5 * time.Second
	// A new connection sends initialWindowBytes per round trip. A window of warmBytes holds the largest batch of a filer.
	initialWindowBytes = 14 << 10
	warmBytes          = 1280 << 10
	// slowStartQueueBytes take about as long at 50 Mbit/s as the slow start of a connection at 250 ms.
	slowStartQueueBytes = 8 << 20
)

// connection's times count from the start of the Client.
type connection struct {
	Connection
	index          int
	blob           api.BlobClient
	assignmentTime atomic.Int64
	failureTime    atomic.Int64                 // 0 before the first failure
	hubWindow      atomic.Pointer[windowReport] // nil before the first report
}

// windowReport is the hub's congestion window at a time when the connection had received receivedBytes.
type windowReport struct{ windowBytes, receivedBytes uint64 }

func (c *connection) recordHubWindow(windowBytes uint32) {
	if windowBytes > 0 {
		c.hubWindow.Store(&windowReport{uint64(windowBytes), c.GetUsage().ReceivedBytes})
	}
}

// computeWarmBytes returns the congestion window with which a connection delays no transfer.
func (s *scheduler) computeWarmBytes(usage transport.Usage) int {
	return min(warmBytes, int(s.getCapacity()*usage.MinRoundTrip.Seconds()))
}

// estimateSlowStartWindow returns the congestion window of candidate, or 0 if it is warm. Where the window is not
// known, it has grown by the bytes that the connection has carried.
func (s *scheduler) estimateSlowStartWindow(candidate *connection, usage transport.Usage) int {
	windowBytes := cmp.Or(uint64(usage.WindowBytes), initialWindowBytes+usage.SentBytes)
	if s.isDownlink {
		windowBytes = initialWindowBytes + usage.ReceivedBytes
		if report := candidate.hubWindow.Load(); report != nil && report.receivedBytes <= usage.ReceivedBytes {
			windowBytes = min(windowBytes, report.windowBytes+usage.ReceivedBytes-report.receivedBytes)
		}
	}
	if int(windowBytes) < s.computeWarmBytes(usage) {
		return int(windowBytes)
	}
	return 0
}

func (f *flow) assignConnection(chosen *connection) {
	chosen.assignmentTime.Store(int64(time.Since(f.scheduler.startTime)))
	f.updateWindow(chosen)
}

func (f *flow) updateWindow(chosen *connection) {
	slowStartBytes := f.scheduler.estimateSlowStartWindow(chosen, chosen.GetUsage())
	f.scheduler.update(func() { f.connection, f.slowStartBytes = chosen, slowStartBytes })
}

// connectionLoad is what the other flows have on a connection.
type connectionLoad struct {
	flowCount int
	// inFlightBytes may be lost, which blocks the connection. They are 0 for a flow whose first grant comes later.
	inFlightBytes int
	// ungrantedBytes are those of flows that the flow does not preempt.
	ungrantedBytes int
}

// measureLoads also reports whether somebody waits for f, and too little is queued to hide a slow start.
func (f *flow) measureLoads(connectionCount int) (loads []connectionLoad, isLatencyCritical bool) {
	s := f.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	loads, awaitedBytes := make([]connectionLoad, connectionCount), 0
	for _, other := range s.flows {
		if other.priority.Class == packstore.ClassAwaited {
			awaitedBytes += other.totalBytes - other.grantedBytes
		}
		if other.connection == nil {
			continue
		}
		load := &loads[other.connection.index]
		load.flowCount++
		if other.needsGrant() && !f.priority.IsBefore(other.priority) {
			load.ungrantedBytes += other.totalBytes - other.grantedBytes
		}
		if f.grantedBytes > 0 {
			load.inFlightBytes += other.grantedBytes - other.deliveredBytes
		}
	}
	return loads, f.priority.Class == packstore.ClassAwaited && awaitedBytes < slowStartQueueBytes
}

// addReverseLoads adds the undelivered bytes of s to the loads of the other direction. A download's grants travel
// with the uploads, so a lost packet of an upload on its connection stops them for a round trip.
func (s *scheduler) addReverseLoads(loads []connectionLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.flows {
		if f.connection != nil {
			loads[f.connection.index].inFlightBytes += f.totalBytes - f.deliveredBytes
		}
	}
}

// rankNode is rendezvous hashing. All offices prefer the same node for a pack, so its index and chunks are
// read from the object store once, or not at all after its upload, and the nodes' caches hold different packs.
func rankNode(node, packID string) int64 {
	hash := sha256.Sum256([]byte(node + "/" + packID))
	return int64(binary.LittleEndian.Uint64(hash[:]))
}

// selectConnection assigns f the connection that delays it least. In order of importance, that connection has no
// recent failure, needs the fewest round trips of slow start, has the least load, leads to the hub node that ranks
// first for packID, and has been unused the longest.
func (c *Client) selectConnection(f *flow, packID string) *connection {
	c.selectionMutex.Lock()
	defer c.selectionMutex.Unlock()
	loads, isLatencyCritical := f.measureLoads(len(c.connections))
	if f.scheduler.isDownlink {
		c.uploads.addReverseLoads(loads)
	} else {
		c.downloads.addReverseLoads(loads)
	}
	var best *connection
	var bestCosts []int64
	for index, candidate := range c.connections {
		failureTime, roundTripCount := candidate.failureTime.Load(), 0
		if time.Since(c.startTime)-time.Duration(failureTime) >= failurePenalty {
			failureTime = 0
		}
		usage := candidate.GetUsage()
		if usage == (transport.Usage{}) {
			roundTripCount = bits.UintSize // it is not connected
		} else if windowBytes := f.scheduler.estimateSlowStartWindow(candidate, usage); windowBytes > 0 && isLatencyCritical {
			roundTripCount = bits.Len(uint(f.totalBytes / windowBytes))
		}
		costs := []int64{
			failureTime, int64(roundTripCount), int64(loads[index].inFlightBytes), int64(loads[index].ungrantedBytes), int64(loads[index].flowCount),
			rankNode(usage.Node, packID), candidate.assignmentTime.Load(),
		}
		if best == nil || slices.Compare(costs, bestCosts) < 0 {
			best, bestCosts = candidate, costs
		}
	}
	f.assignConnection(best)
	return best
}
