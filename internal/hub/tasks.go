package hub

import (
	"sync"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

const (
	// maxRequestsPerOffice limits one office's requests in progress on one node, long polls included.
	maxRequestsPerOffice = 8192
	// maxCommitBytes limits the commits of all offices, which are the large requests and wait longest in an overload.
	maxCommitBytes       = 512 << 20
	requestOverheadBytes = 16 << 10 // goroutine stacks
)

var errShuttingDown = state.NewError(api.HubError_UNAVAILABLE, "the node is shutting down")

// taskTracker counts the requests and tasks that use the Store. It is a Scheduler whose tasks are counted.
type taskTracker struct {
	sched.Scheduler
	mutex         sync.Mutex
	idle          sched.Cond
	taskCount     int
	requestCounts map[string]int // by office
	isClosed      bool
}

func newTaskTracker(scheduler sched.Scheduler) *taskTracker {
	tracker := &taskTracker{Scheduler: scheduler, requestCounts: map[string]int{}}
	tracker.idle = scheduler.NewCond(&tracker.mutex)
	return tracker
}

// Go drops task after close.
func (t *taskTracker) Go(task func()) {
	if t.beginTask() {
		t.Scheduler.Go(func() {
			defer t.endTask()
			task()
		})
	}
}

func (t *taskTracker) beginTask() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isClosed {
		t.taskCount++
	}
	return !t.isClosed
}

func (t *taskTracker) endTask() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.taskCount--; t.taskCount == 0 {
		t.idle.Broadcast()
	}
}

func (t *taskTracker) admitRequest(office string) *api.HubError {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return errShuttingDown
	}
	if t.requestCounts[office] >= maxRequestsPerOffice {
		return state.NewError(api.HubError_UNAVAILABLE, "office %q already has %d requests in progress", office, maxRequestsPerOffice)
	}
	t.requestCounts[office]++
	t.taskCount++
	return nil
}

func (t *taskTracker) endRequest(office string) {
	defer t.endTask()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestCounts[office]--; t.requestCounts[office] == 0 {
		delete(t.requestCounts, office)
	}
}

func (t *taskTracker) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}

func (t *taskTracker) waitIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.taskCount > 0 {
		t.idle.Wait()
	}
}
