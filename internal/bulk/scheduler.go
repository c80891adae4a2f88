package bulk

import (
	"context"
	"slices"
	"sync"

	"leasefs/internal/packstore"
)

const (
	// windowBytes bounds the bytes in flight in one direction.
	windowBytes = 8 << 20
	// quantumBytes is the largest single grant.
	quantumBytes = 32 << 10
	// maxUntakenBytes bounds the grants of a flow whose connection is blocked, so that others use the link.
	maxUntakenBytes = 256 << 10
	// The oldest flow of the most urgent class receives one of every oldestShareDivisor grants.
	oldestShareDivisor = 8
)

// scheduler grants the bytes of one direction of the link to flows, in priority order.
type scheduler struct {
	mutex      sync.Mutex // guards the fields below and the counters of every flow
	flows      []*flow    // oldest first
	grantCount int
}

// flow is the scheduler's record of one transfer. The counters describe the present attempt, and
// deliveredBytes <= takenBytes <= grantedBytes <= totalBytes.
type flow struct {
	scheduler   *scheduler
	getPriority packstore.PriorityFunc
	wakeup      chan struct{}

	priority       packstore.Priority
	totalBytes     int
	grantedBytes   int
	takenBytes     int
	deliveredBytes int
}

func (s *scheduler) addFlow(getPriority packstore.PriorityFunc) *flow {
	f := &flow{scheduler: s, getPriority: getPriority, wakeup: make(chan struct{}, 1)}
	s.update(func() { s.flows = append(s.flows, f) })
	return f
}

// update applies change under the mutex, then makes the grants that it permits.
func (s *scheduler) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	inFlightBytes := 0
	for _, f := range s.flows {
		inFlightBytes += f.grantedBytes - f.deliveredBytes
	}
	if inFlightBytes >= windowBytes {
		return
	}
	for _, f := range s.flows {
		if f.isEligibleLocked() {
			f.priority = f.getPriority()
		}
	}
	for inFlightBytes < windowBytes {
		f := s.selectFlowLocked()
		if f == nil {
			return
		}
		byteCount := min(quantumBytes, f.totalBytes-f.grantedBytes)
		f.grantedBytes += byteCount
		inFlightBytes += byteCount
		select {
		case f.wakeup <- struct{}{}:
		default:
		}
	}
}

func (s *scheduler) selectFlowLocked() *flow {
	var mostUrgent, oldest *flow
	for _, f := range s.flows {
		if !f.isEligibleLocked() {
			continue
		}
		if mostUrgent == nil || f.priority.IsBefore(mostUrgent.priority) {
			mostUrgent = f
		}
		if oldest == nil || f.priority.Class < oldest.priority.Class {
			oldest = f
		}
	}
	if mostUrgent != nil {
		if s.grantCount++; s.grantCount%oldestShareDivisor == 0 {
			return oldest
		}
	}
	return mostUrgent
}

func (f *flow) isEligibleLocked() bool {
	return f.grantedBytes < f.totalBytes && f.grantedBytes-f.takenBytes < maxUntakenBytes
}

// restart discards the counters of the previous attempt. The flow keeps its age.
func (f *flow) restart(totalBytes int) {
	f.scheduler.update(func() { f.totalBytes, f.grantedBytes, f.takenBytes, f.deliveredBytes = totalBytes, 0, 0, 0 })
}

// recordProgress records cumulative deliveredBytes. totalBytes corrects a download's estimated size.
func (f *flow) recordProgress(deliveredBytes, totalBytes int) {
	f.scheduler.update(func() {
		f.totalBytes = totalBytes
		f.grantedBytes = min(f.grantedBytes, totalBytes)
		f.takenBytes = min(f.takenBytes, totalBytes)
		f.deliveredBytes = min(deliveredBytes, f.takenBytes)
	})
}

// takeGrant waits for a new grant and returns the cumulative granted bytes.
func (f *flow) takeGrant(ctx context.Context) (int, error) {
	for {
		grantedBytes := 0
		f.scheduler.update(func() {
			if f.grantedBytes > f.takenBytes {
				f.takenBytes, grantedBytes = f.grantedBytes, f.grantedBytes
			}
		})
		if grantedBytes > 0 {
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
