// Package timers runs the idle timers, and delivers each expiry to the component that has started the timer.
//
// Invariant: a timer that its component has stopped is not delivered, so the object of each expiry still exists.
package timers

import (
	"time"

	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/vfs/saving"
)

// maxExpiriesPerLock bounds the time for which a burst of expired timers holds the mutex.
const maxExpiriesPerLock = 256

// Router delivers the expiries.
type Router struct {
	hints     *idletime.Tracker
	monitor   *monitor.Monitor
	edits     *edits.Table
	retries   *kernelcompat.Retries
	policy    *apppolicy.Policy
	lifecycle *lifecycle.Driver
	saver     *saving.Saver
}

// New returns a Router with its collaborators.
func New(
	hints *idletime.Tracker, monitor *monitor.Monitor, edits *edits.Table, retries *kernelcompat.Retries, policy *apppolicy.Policy,
	lifecycle *lifecycle.Driver, saver *saving.Saver,
) *Router {
	return &Router{hints: hints, monitor: monitor, edits: edits, retries: retries, policy: policy, lifecycle: lifecycle, saver: saver}
}

// StartTimers begins to deliver expiries.
func (r *Router) StartTimers() { r.monitor.Spawn(r.runTimers) }

func (r *Router) runTimers() {
	for expiryCount := 1; !r.monitor.IsClosed(); expiryCount++ {
		if !r.hints.HasTimers() {
			r.monitor.TimerStarted().Wait()
		} else if timer := r.hints.PopExpired(r.monitor.Now()); timer == nil {
			r.monitor.Sleep(idletime.TickInterval)
		} else if r.deliverExpiry(timer); expiryCount%maxExpiriesPerLock == 0 {
			r.monitor.Sleep(time.Millisecond)
		}
	}
}

func (r *Router) deliverExpiry(timer *idletime.Timer) {
	switch timer.Purpose {
	case idletime.ForMember:
		r.lifecycle.ExpireMember(r.edits.GetSession(timer.Key()), timer.UID)
	case idletime.ForPublication:
		r.saver.PublishNewFile(r.edits.GetSession(timer.Key()))
	case idletime.ForTemporary:
		r.policy.ReviewTemporary(timer.Key())
	case idletime.ForRetry:
		r.retries.ExpireRetry(timer)
	case idletime.ForSetSave: // the dispatcher polls
	}
}
