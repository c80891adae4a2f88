package leases

import (
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// Recall is the hand-off of one name to another office.
type Recall struct {
	startTime  time.Duration
	repeatTime time.Duration // when the hub last asked
	stepCount  int           // of the set's edit sessions since the recall arrived

	isAccepted bool // new local operations queue behind the waiter
}

// StartTime returns when the recall arrived.
func (r *Recall) StartTime() time.Duration { return r.startTime }

// RepeatTime returns when the hub last asked.
func (r *Recall) RepeatTime() time.Duration { return r.repeatTime }

// SetRepeatTime follows a repetition of the recall.
func (r *Recall) SetRepeatTime(repeatTime time.Duration) { r.repeatTime = repeatTime }

// StepCount returns the number of calls that have used the lease since the recall arrived.
func (r *Recall) StepCount() int { return r.stepCount }

// IsAccepted reports whether new local operations queue behind the other office.
func (r *Recall) IsAccepted() bool { return r.isAccepted }

// SetAccepted changes the result of IsAccepted.
func (r *Recall) SetAccepted(isAccepted bool) { r.isAccepted = isAccepted }

// PrioritizeGroup records that a user waits for group.
func (m *Manager) PrioritizeGroup(group *oplog.Group) {
	if !group.Transfer.IsAwaited.Load() {
		m.dispatcher.Prioritize(group)
		m.monitor.WorkDue().Broadcast()
	}
}

// WakeGroup follows the end of what group has waited for.
func (m *Manager) WakeGroup(group *oplog.Group) {
	m.dispatcher.Wake(group)
	m.monitor.WorkDue().Broadcast()
}

// BeginRecall records the hand-off of key, which has none.
func (m *Manager) BeginRecall(key namespace.Key) *Recall {
	m.recalls[key] = &Recall{startTime: m.monitor.Now(), repeatTime: m.monitor.Now()}
	return m.recalls[key]
}

// EndRecall follows the release of the lease on key, or the refusal of its recall.
func (m *Manager) EndRecall(key namespace.Key) {
	delete(m.recalls, key)
	m.monitor.Changed().Broadcast()
}

// HasRecalls reports whether any hand-off is in progress.
func (m *Manager) HasRecalls() bool { return len(m.recalls) > 0 }

// IsHandingOff reports whether new local operations on key must queue behind another office.
func (m *Manager) IsHandingOff(key namespace.Key) bool {
	return m.recalls[key] != nil && m.recalls[key].isAccepted
}

// CountRecallStep counts a call that has used the lease on key, if that is being recalled.
func (m *Manager) CountRecallStep(key namespace.Key) {
	if running := m.recalls[key]; running != nil {
		running.stepCount++
	}
}
