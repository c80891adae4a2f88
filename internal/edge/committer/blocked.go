package committer

// A group whose new name is leased to an unreachable office waits without a task, so any number of them can.
// One group asks again for all that the same office blocks in a directory.

import (
	"time"

	"leasefs/internal/edge/oplog"
)

// blockedRetryInterval is the time between two requests for the names behind one Blocker.
const blockedRetryInterval = 3 * time.Second

// Blocker is an unreachable office that holds names in a directory.
type Blocker struct{ Office, DirectoryID string }

type blockedTimer struct {
	blocker Blocker
	expiry  time.Duration
}

// blockedGroups are the waiting groups that a Blocker has refused.
type blockedGroups struct {
	// queues has an entry for each Blocker with a timer. A group that is no longer in blockers is skipped.
	queues   map[Blocker][]*oplog.Group
	timers   []blockedTimer // in the order of expiry
	blockers map[*oplog.Group]Blocker
	// retried has the groups that have left a queue to ask again, until they have committed or are blocked again.
	retried map[*oplog.Group]Blocker
}

// Block unclaims group. It starts again once blocker has let another group commit, a user waits for it, or it is its turn to ask.
func (d *Dispatcher) Block(group *oplog.Group, blocker Blocker, now time.Duration) {
	blocked := &d.blocked
	d.log.Unclaim(group)
	if _, hasTimer := blocked.queues[blocker]; !hasTimer {
		blocked.timers = append(blocked.timers, blockedTimer{blocker, now + blockedRetryInterval})
	}
	blocked.queues[blocker], blocked.blockers[group] = append(blocked.queues[blocker], group), blocker
	delete(blocked.retried, group)
}

// retryBlockedGroups wakes the first group of each Blocker whose timer has expired.
func (d *Dispatcher) retryBlockedGroups(now time.Duration) {
	for blocked := &d.blocked; len(blocked.timers) > 0 && blocked.timers[0].expiry <= now; {
		blocker := popFront(&blocked.timers).blocker
		if group := d.unblockNextGroup(blocker); group != nil {
			blocked.retried[group], blocked.timers = blocker, append(blocked.timers, blockedTimer{blocker, now + blockedRetryInterval})
		} else {
			delete(blocked.queues, blocker)
		}
	}
}

// unblockNextGroup wakes and returns the first group of blocker, or nil.
func (d *Dispatcher) unblockNextGroup(blocker Blocker) *oplog.Group {
	for queue := d.blocked.queues[blocker]; len(queue) > 0; {
		group := popFront(&queue)
		if d.blocked.queues[blocker] = queue; d.blocked.blockers[group] == blocker {
			delete(d.blocked.blockers, group)
			d.Wake(group)
			return group
		}
	}
	return nil
}

// endBlocking follows the removal of group from the log. If it has asked for others, they all ask again.
func (d *Dispatcher) endBlocking(group *oplog.Group) {
	blocker, hasMore := d.blocked.retried[group]
	delete(d.blocked.retried, group)
	delete(d.blocked.blockers, group)
	for hasMore {
		hasMore = d.unblockNextGroup(blocker) != nil
	}
}
