package bulk

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
)

const (
	// A grant covers quantumTime at the present rate, within the bounds on its size. Each grant of a download
	// is a packet, whose loss delays the later ones, so a shorter quantum stalls more often on a lossy link.
	quantumTime     = 8 * time.Millisecond
	minQuantumBytes = 4 << 10
	maxQuantumBytes = 256 << 10
	// Unused rate accumulates for minBurstTime, or for the target queue if that is longer. It makes up for late timers.
	minBurstTime = 12 * time.Millisecond
	// A flow is passed over while it has maxUntakenQuanta, so that a blocked connection does not idle the link.
	maxUntakenQuanta = 3
	// The oldest flow of the most urgent class receives one of every oldestShareDivisor grants.
	oldestShareDivisor = 64
	// A download is requested a round trip and preloadTime before its first grant is due. Meanwhile the hub reads
	// it from the object store and announces its size.
	preloadTime = 150 * time.Millisecond
	// Priorities of one class are equivalent if they differ by less than equivalentBytes.
	equivalentBytes = 64 << 10
	unlimitedGrant  = math.MaxInt32
	// Each update reads the priorities of up to maxPromptFlowCount flows. Each further flow adds priorityAgePerFlow to the time
	// between two readings, because every flow causes several updates, and their cost would otherwise be quadratic.
	maxPromptFlowCount = 64
	priorityAgePerFlow = 20 * time.Microsecond
)

// scheduler grants the bytes of one direction of the link to flows, in priority order, at its pacer's rate.
type scheduler struct {
	startTime  time.Time // the origin of all times
	isDownlink bool
	// The pacer's values as of the last probe, for callers that must not wait for the mutex.
	publishedCapacity, publishedRoundTrip atomic.Int64

	mutex        sync.Mutex // guards the fields below and the counters of every flow
	flows        []*flow    // oldest first
	grantCount   int
	lastFlow     *flow // that was granted for its priority
	pacer        *pacer
	throttle     prefetchThrottle
	usage        linkUsage
	tokenBytes   float64 // negative after a grant that exceeded them
	tokenTime    time.Duration
	priorityTime time.Duration // when the priorities were last read
	timer        *time.Timer
	limit        float64                  // on the rate
	classBytes   [classPadding + 1]uint64 // delivered
}

func newScheduler(startTime time.Time) *scheduler {
	s := &scheduler{startTime: startTime, pacer: newPacer(), limit: math.Inf(1)}
	s.timer = time.AfterFunc(math.MaxInt64, func() { s.update(func() {}) })
	s.timer.Stop()
	s.publishEstimateLocked()
	return s
}

func (s *scheduler) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.flows) == 0
}

func (s *scheduler) getCapacity() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(s.pacer.capacity, s.limit)
}

func (s *scheduler) publishEstimateLocked() {
	s.publishedCapacity.Store(int64(min(s.pacer.capacity, s.limit)))
	s.publishedRoundTrip.Store(int64(s.pacer.roundTrip))
}

// setLimit takes bytes per second, or 0 for no limit.
func (s *scheduler) setLimit(limit float64) {
	s.update(func() {
		s.limit = cmp.Or(limit, math.Inf(1))
		s.publishEstimateLocked()
	})
}

func (s *scheduler) countBytes() [packstore.ClassCount]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return [packstore.ClassCount]uint64(s.classBytes[:])
}

func (s *scheduler) resetDelays() { s.update(s.pacer.resetDelays) }

func (s *scheduler) addSample(sample delaySample) { s.update(func() { s.pacer.addSample(sample) }) }

// updateRate returns the cumulative granted bytes, for the next probe.
func (s *scheduler) updateRate() (grantedBytes int64) {
	s.update(func() {
		s.usage.time = time.Since(s.startTime)
		s.pacer.update(s.usage)
		s.throttle.update(s.pacer, s.usage.time)
		s.publishEstimateLocked()
		s.usage.isWindowLimited = false
		for _, f := range s.flows {
			if f.isDeferred && f.isAwaited() {
				f.isDeferred, f.isPromoted = false, true
				channel.Notify(f.wakeup)
			}
		}
		grantedBytes = s.usage.grantedBytes
	})
	return grantedBytes
}

// flow is the scheduler's record of one transfer. The counters describe the present attempt, and
// deliveredBytes <= takenBytes <= grantedBytes <= totalBytes.
type flow struct {
	scheduler   *scheduler
	getPriority packstore.PriorityFunc
	wakeup      chan struct{}

	priority   packstore.Priority
	connection *connection // nil until the attempt starts
	isStartDue bool
	isStarted  bool // takeGrant has returned
	// isDeferred means that the hub has queued a download that nobody awaits, so its grants do not occupy the link.
	isDeferred bool
	isPromoted bool // it is no longer deferred, and the hub has yet to learn that
	// slowStartBytes is the congestion window of a connection in slow start when the attempt started, or else 0.
	slowStartBytes int
	totalBytes     int
	grantedBytes   int
	takenBytes     int
	deliveredBytes int
}

func (f *flow) isAwaited() bool { return f.getPriority().Class == packstore.ClassAwaited }

func (f *flow) isPrefetch() bool {
	return f.scheduler.isDownlink && f.priority.Class == packstore.ClassPrefetch
}

// needsGrant is called with the mutex held.
func (f *flow) needsGrant() bool { return f.grantedBytes < f.totalBytes }

// isInWindow reports whether TCP would send another grant at once. In slow start its window grows by the delivered
// bytes. Grants beyond it would idle the link now, and fill the router's queue later.
func (f *flow) isInWindow() bool {
	return f.slowStartBytes == 0 || f.grantedBytes-f.deliveredBytes < f.slowStartBytes+f.deliveredBytes
}

func (s *scheduler) addFlow(getPriority packstore.PriorityFunc) *flow {
	f := &flow{scheduler: s, getPriority: getPriority, priority: getPriority(), wakeup: make(chan struct{}, 1)}
	s.update(func() { s.flows = append(s.flows, f) })
	return f
}

// update applies change under the mutex, then makes the grants that are due.
func (s *scheduler) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	now, rate := time.Since(s.startTime), min(s.pacer.rate, s.limit)
	maxTokenBytes := rate * max(minBurstTime, s.pacer.computeTargetQueue()).Seconds()
	if s.tokenBytes < maxTokenBytes {
		s.tokenBytes = min(maxTokenBytes, s.tokenBytes+rate*(now-s.tokenTime).Seconds())
	}
	s.tokenTime = now
	quantumBytes := min(maxQuantumBytes, max(minQuantumBytes, int(rate*quantumTime.Seconds())))
	isEligible := func(f *flow) bool {
		return f.needsGrant() && !f.isDeferred && f.grantedBytes-f.takenBytes < maxUntakenQuanta*quantumBytes && f.isInWindow() &&
			(!f.isPrefetch() && f.priority.Class != classPadding || s.throttle.allowsGrant(now))
	}
	readsPriorities := s.tokenBytes > 0 && now-s.priorityTime >= time.Duration(len(s.flows)-maxPromptFlowCount)*priorityAgePerFlow
	if readsPriorities {
		s.priorityTime = now
	}
	freeWindowBytes := s.pacer.computeWindow()
	// The hub may queue padding too, but its calls have no heartbeats that would defer them.
	isPaddingIgnored := slices.ContainsFunc(s.flows, func(f *flow) bool { return f.needsGrant() && f.priority.Class != classPadding })
	for _, f := range s.flows {
		if !f.isDeferred && (!isPaddingIgnored || f.priority.Class != classPadding) {
			freeWindowBytes -= f.grantedBytes - f.deliveredBytes
		}
		if readsPriorities && f.needsGrant() {
			f.priority = f.getPriority()
		}
	}
	defer func(grantCount int) {
		if s.isDownlink && s.grantCount > grantCount {
			s.startNextFlowsLocked(int(rate * (s.pacer.roundTrip + preloadTime).Seconds()))
		}
	}(s.grantCount)
	for slices.ContainsFunc(s.flows, isEligible) {
		if freeWindowBytes <= 0 {
			s.usage.isWindowLimited = true
			return
		}
		if s.tokenBytes <= 0 {
			s.timer.Reset(time.Duration((1 - s.tokenBytes) / rate * float64(time.Second)))
			return
		}
		f := s.selectFlowLocked(isEligible)
		byteCount := min(quantumBytes, f.totalBytes-f.grantedBytes)
		f.grantedBytes += byteCount
		s.throttle.recordGrant(s.pacer, f.isPrefetch(), now)
		freeWindowBytes -= byteCount
		s.chargeLocked(byteCount)
		channel.Notify(f.wakeup)
	}
	// Refunds are for flows that wait now. Saved for later, they would make a burst.
	s.tokenBytes = min(s.tokenBytes, maxTokenBytes)
}

// startNextFlowsLocked starts the flows that will receive the next byteCount granted bytes.
func (s *scheduler) startNextFlowsLocked(byteCount int) {
	if !slices.ContainsFunc(s.flows, func(f *flow) bool { return !f.isStartDue && f.needsGrant() }) {
		return
	}
	queue := slices.DeleteFunc(slices.Clone(s.flows), func(f *flow) bool { return !f.needsGrant() })
	slices.SortStableFunc(queue, func(a, b *flow) int {
		return cmp.Or(cmp.Compare(a.priority.Class, b.priority.Class), cmp.Compare(a.priority.RemainingBytes, b.priority.RemainingBytes))
	})
	for _, f := range queue {
		if !f.isStartDue {
			f.isStartDue = true
			channel.Notify(f.wakeup)
		}
		if byteCount -= f.totalBytes - f.grantedBytes; byteCount <= 0 {
			return
		}
	}
}

func (s *scheduler) chargeLocked(byteCount int) {
	s.tokenBytes -= float64(byteCount)
	s.usage.grantedBytes += int64(byteCount)
}

func (s *scheduler) selectFlowLocked(isEligible func(*flow) bool) *flow {
	var mostUrgent, oldest *flow
	for _, f := range s.flows {
		if !isEligible(f) {
			continue
		}
		if mostUrgent == nil || f.priority.IsBefore(mostUrgent.priority) {
			mostUrgent = f
		}
		if oldest == nil || f.priority.Class < oldest.priority.Class {
			oldest = f
		}
	}
	if s.grantCount++; s.grantCount%oldestShareDivisor == 0 {
		return oldest
	}
	if !s.isDownlink {
		return mostUrgent // an upload chooses its connection only at its first grant
	}
	s.lastFlow = s.selectEquivalentLocked(mostUrgent, isEligible)
	return s.lastFlow
}

// selectEquivalentLocked chooses among the flows that are about as urgent as mostUrgent, such as the batches of one
// file. After a loss, TCP holds back what exceeds the bytes still in flight. It therefore continues the last flow, or
// else takes one whose connection has no other flow's bytes in flight. Its own do not count: the oldest flow nearly
// always has some, and would finish last while its reader waits.
func (s *scheduler) selectEquivalentLocked(mostUrgent *flow, isEligible func(*flow) bool) *flow {
	isEquivalent := func(f *flow) bool {
		return isEligible(f) && f.priority.Class == mostUrgent.priority.Class && f.priority.RemainingBytes-mostUrgent.priority.RemainingBytes < equivalentBytes
	}
	if s.lastFlow != nil && s.lastFlow.connection != nil && isEquivalent(s.lastFlow) {
		return s.lastFlow
	}
	inFlightBytes := map[*connection]int{}
	for _, f := range s.flows {
		if f.connection != nil && f.grantedBytes > f.deliveredBytes {
			inFlightBytes[f.connection] += f.grantedBytes - f.deliveredBytes
		}
	}
	var best *flow
	for _, f := range s.flows {
		if isEquivalent(f) && inFlightBytes[f.connection] <= f.grantedBytes-f.deliveredBytes && (best == nil || f.priority.IsBefore(best.priority)) {
			best = f
		}
	}
	if best == nil || len(inFlightBytes) >= ConnectionCount {
		return mostUrgent
	}
	return best
}

// restart discards the counters of the previous attempt, whose grants in flight still occupy the link. The flow
// keeps its age.
func (f *flow) restart(totalBytes int) {
	f.scheduler.update(func() {
		f.scheduler.usage.deliveredBytes += int64(f.takenBytes - f.deliveredBytes)
		f.scheduler.chargeLocked(f.takenBytes - f.grantedBytes)
		f.totalBytes, f.grantedBytes, f.takenBytes, f.deliveredBytes = totalBytes, 0, 0, 0
		f.connection, f.isStartDue, f.isStarted, f.isDeferred, f.isPromoted, f.slowStartBytes = nil, false, false, false, false, 0
	})
}

// recordProgress records cumulative deliveredBytes. totalBytes corrects a download's estimated size:
// grants beyond it are refunded, and bytes that an unlimited grant has released are charged.
func (f *flow) recordProgress(deliveredBytes, totalBytes int) {
	f.scheduler.update(func() {
		if f.takenBytes == f.totalBytes {
			f.scheduler.chargeLocked(totalBytes - f.grantedBytes)
			f.grantedBytes, f.takenBytes = totalBytes, totalBytes
		}
		f.scheduler.chargeLocked(min(0, totalBytes-f.grantedBytes))
		f.totalBytes = totalBytes
		f.grantedBytes = min(f.grantedBytes, totalBytes)
		f.takenBytes = min(f.takenBytes, totalBytes)
		deliveredBytes = min(deliveredBytes, f.takenBytes)
		f.scheduler.usage.deliveredBytes += int64(deliveredBytes - f.deliveredBytes)
		f.scheduler.classBytes[f.priority.Class] += uint64(max(0, deliveredBytes-f.deliveredBytes))
		f.deliveredBytes, f.isDeferred = deliveredBytes, false
	})
}

// takeGrant waits for a new grant and returns the cumulative granted bytes. The last grant is
// unlimitedGrant, so that a download larger than its estimate needs no further round trip. The first is 0
// if the attempt is due to start before it has a grant. After a promotion it repeats the last grant.
func (f *flow) takeGrant(ctx context.Context) (int, error) {
	for {
		grantedBytes, isRequestDue := 0, false
		f.scheduler.update(func() {
			isRequestDue = f.isStartDue && !f.isStarted || f.isPromoted
			f.isStarted, f.isPromoted = f.isStarted || isRequestDue || f.grantedBytes > 0, false
			if f.grantedBytes > f.takenBytes || isRequestDue {
				f.takenBytes, grantedBytes = f.grantedBytes, f.grantedBytes
				if f.takenBytes == f.totalBytes {
					grantedBytes = unlimitedGrant
				}
			}
		})
		if grantedBytes > 0 || isRequestDue {
			return grantedBytes, nil
		}
		select {
		case <-f.wakeup:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (f *flow) close() {
	s := f.scheduler
	s.update(func() { s.flows = slices.DeleteFunc(s.flows, func(other *flow) bool { return other == f }) })
}
