package peak

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	linkSampleInterval = 20 * time.Millisecond
	// A downlink is stalled in an interval in which it is busy for less than 1/stallDivisor of the time.
	stallDivisor = 20
	// An IP packet of 1,500 bytes has these TCP payload and header sizes.
	packetPayloadBytes, packetHeaderBytes = 1448, 52
)

// The parts of an open's absolute time. They are inferred from the byte counter of the office's downlink, so
// they need nothing from the build that is measured. The counter does not tell whose bytes it counts: the last
// ones before the end of an open are taken as its own.
const (
	partLease     = iota // the open call, except while the file's own bytes arrive
	partQueue            // the downlink carries other bytes
	partSlowStart        // the downlink is in use below its rate: slow start, pacing or loss
	partStall            // the downlink is idle: round trips, the hub, the bucket or a retransmission timeout
	partHeaders          // the link time of the packet headers of partTransfer
	partTransfer         // the link time of the unseen bytes, as far as the downlink carried any
	partDisk             // local work: disk, CPU and SMB, at the office's median rate for cached files
	partCount
)

var partNames = [partCount]string{"lease", "queue", "slow start", "stall", "headers", "transfer", "disk"}

// breakdown holds the parts of an open, whose sum is its absolute time.
type breakdown [partCount]time.Duration

func (b breakdown) computeSum() (sum time.Duration) {
	for _, duration := range b {
		sum += duration
	}
	return sum
}

func (b breakdown) String() string {
	var texts []string
	for part, duration := range b {
		texts = append(texts, fmt.Sprintf("%s %d", partNames[part], duration.Milliseconds()))
	}
	return strings.Join(texts, ", ")
}

// linkSample is a reading of a downlink's counter, as the time for which it has been busy.
type linkSample struct{ time, busyTime time.Duration }

// linkHistory holds the samples of one downlink, in order.
type linkHistory struct {
	samples    []linkSample
	link       workload.Office
	hasHeaders bool // the counter includes packet headers
}

// sampleLinks returns the history of this machine's downlinks until ctx is cancelled, by office name.
func (r *peakRun) sampleLinks(ctx context.Context) map[string]linkHistory {
	histories := map[string]linkHistory{}
	for index, o := range r.offices {
		histories[o.Name] = linkHistory{link: workload.Office{BitsPerSecond: r.scenario.getLinkRate(index)}}
	}
	for group.SleepUntil(ctx, time.Now().Add(linkSampleInterval)) == nil {
		response, err := devcluster.Send(ctx, r.cluster.Directory, devcluster.Request{Action: devcluster.ActionStatus})
		if err != nil {
			continue // the next sample covers the interval
		}
		if len(response.Status.Offices) == 0 {
			break
		}
		for _, o := range response.Status.Offices {
			if h, hasTraffic := histories[o.Name]; hasTraffic {
				sample := linkSample{time.Since(r.startTime), h.link.ComputeLinkTime(int64(o.WANBytesDown))}
				histories[o.Name] = linkHistory{append(h.samples, sample), h.link, o.UsesPackets}
			}
		}
	}
	return histories
}

// measureUse returns for how long the link was busy, and for how long it was stalled, from start to end.
func (h linkHistory) measureUse(start, end time.Duration) (busyTime, stallTime time.Duration) {
	first := sort.Search(len(h.samples), func(index int) bool { return h.samples[index].time > start })
	for index := max(first, 1); index < len(h.samples) && h.samples[index-1].time < end; index++ {
		previous, next := h.samples[index-1], h.samples[index]
		overlap := min(end, next.time) - max(start, previous.time)
		busy := time.Duration(float64(next.busyTime-previous.busyTime) * float64(overlap) / float64(next.time-previous.time))
		if busyTime += busy; busy < overlap/stallDivisor {
			stallTime += overlap - busy
		}
	}
	return min(busyTime, end-start), stallTime
}

// splitOpen returns the parts of o, whose file takes cachedReadTime to read from the cache.
func (h linkHistory) splitOpen(o outcome, cachedReadTime time.Duration) (b breakdown) {
	readTime := o.AbsoluteTime - o.OpenTime
	if o.UnseenBytes == 0 {
		return breakdown{partLease: o.OpenTime, partDisk: readTime}
	}
	ownTime := h.link.ComputeLinkTime(o.UnseenBytes)
	if h.hasHeaders {
		ownTime += ownTime * packetHeaderBytes / packetPayloadBytes
	}
	busyInCall, _ := h.measureUse(o.EndTime-o.AbsoluteTime, o.EndTime-readTime)
	busyInRead, stallTime := h.measureUse(o.EndTime-readTime, o.EndTime)
	ownInRead := min(ownTime, busyInRead)
	ownInCall := min(ownTime-ownInRead, busyInCall)
	if h.hasHeaders {
		b[partHeaders] = (ownInCall + ownInRead) * packetHeaderBytes / (packetHeaderBytes + packetPayloadBytes)
	}
	b[partLease], b[partQueue], b[partTransfer] = o.OpenTime-ownInCall, busyInRead-ownInRead, ownInCall+ownInRead-b[partHeaders]
	// The reads of downloaded bytes overlap the download, except for the last block.
	downloadedBytes := b[partTransfer].Seconds() * float64(h.link.BitsPerSecond) / 8
	localFraction := min(1, (float64(o.FileBytes+workload.BlockBytes)-downloadedBytes)/float64(o.FileBytes))
	idleTime := readTime - busyInRead
	b[partDisk] = min(idleTime, time.Duration(localFraction*float64(cachedReadTime)))
	b[partStall] = max(0, min(idleTime, stallTime)-b[partDisk])
	b[partSlowStart] = idleTime - b[partDisk] - b[partStall]
	return b
}

// splitOpens sets the Parts of this machine's outcomes.
func (r *peakRun) splitOpens(outcomes []outcome, histories map[string]linkHistory) {
	nanosecondsPerByte := make([][]float64, len(r.offices))
	for _, o := range outcomes {
		if o.UnseenBytes == 0 && o.FileBytes >= workload.BlockBytes {
			nanosecondsPerByte[o.OfficeIndex] = append(nanosecondsPerByte[o.OfficeIndex], float64(o.AbsoluteTime-o.OpenTime)/float64(o.FileBytes))
		}
	}
	for _, costs := range nanosecondsPerByte {
		slices.Sort(costs)
	}
	for index, o := range outcomes {
		var cachedReadTime time.Duration
		if costs := nanosecondsPerByte[o.OfficeIndex]; len(costs) > 0 {
			cachedReadTime = time.Duration(costs[len(costs)/2] * float64(o.FileBytes))
		}
		outcomes[index].Parts = histories[r.offices[o.OfficeIndex].Name].splitOpen(o, cachedReadTime)
	}
}
