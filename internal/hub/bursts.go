package hub

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const (
	// BurstCheckInterval is how often to call DetectBursts.
	BurstCheckInterval = 10 * time.Second
	// burstFileCount is the number of files that one user must destroy within burstPeriod. One program that waits for each
	// lease at a round trip of 250 ms reaches it in 40 s.
	burstFileCount = 100
	burstPeriod    = time.Minute
	burstRetention = 24 * time.Hour
	maxBursts      = 1000
	maxBurstRows   = 100_000 // of one read
	// maxBurstDelay bounds how far a check reads back for a user whose saves commit late.
	maxBurstDelay = 6 * time.Hour
)

// burstList has what this node has detected since its start, oldest first.
type burstList struct {
	mutex  sync.Mutex
	bursts []*api.Burst
}

// ListBursts returns the unusual rates of the last day.
func (n *Node) ListBursts() []*api.Burst {
	n.bursts.mutex.Lock()
	defer n.bursts.mutex.Unlock()
	oldestTime := n.config.Scheduler.WallTime().Add(-burstRetention).UnixNano()
	n.bursts.bursts = slices.DeleteFunc(n.bursts.bursts, func(burst *api.Burst) bool { return burst.EndTime < oldestTime })
	return slices.Clone(n.bursts.bursts)
}

// userKey identifies the user of a row.
type userKey struct {
	office string
	uid    uint32
}

// readRowsByUser returns the newest rows since startTime, or nil after an error. The next check reads these rows too.
func (n *Node) readRowsByUser(startTime int64) map[userKey][]*api.Activity {
	rowsByUser, rowCount := map[userKey][]*api.Activity{}, 0
	for after := []byte{}; after != nil && rowCount < maxBurstRows; {
		page, err := n.mergeActivity(&api.Requester{}, &api.ActivityRequest{After: after, StartTime: startTime})
		if err != nil {
			return nil
		}
		for _, row := range page.Rows {
			user := userKey{row.User.GetOffice(), row.User.GetUid()}
			rowsByUser[user] = append(rowsByUser[user], row)
		}
		after, rowCount = page.Next, rowCount+len(page.Rows)
	}
	return rowsByUser
}

// findRunStart returns the commit time from which the log may have the saves that were made together with those of rows, or
// startTime if that is earlier. A link that has delayed a save has spread the commits of the saves around it as far.
func findRunStart(rows []*api.Activity, startTime int64) int64 {
	runStart := startTime
	for _, row := range rows {
		if delay := row.CommitTime - row.SaveTime; row.IsDestructive && row.SaveTime != 0 && delay > int64(burstPeriod/2) {
			runStart = min(runStart, row.SaveTime-int64(burstPeriod))
		}
	}
	return max(runStart, startTime-int64(maxBurstDelay))
}

// DetectBursts reads the latest activity, and returns the bursts that have just begun. It blocks.
func (n *Node) DetectBursts() (started []*api.Burst) {
	startTime := n.config.Scheduler.WallTime().Add(-burstPeriod - BurstCheckInterval).UnixNano()
	rowsByUser, oldestStart := n.readRowsByUser(startTime), startTime
	for _, rows := range rowsByUser {
		oldestStart = min(oldestStart, findRunStart(rows, startTime))
	}
	if oldestStart < startTime {
		for user, rows := range n.readRowsByUser(oldestStart) {
			if runStart := findRunStart(rowsByUser[user], startTime); runStart < startTime {
				rowsByUser[user] = slices.DeleteFunc(rows, func(row *api.Activity) bool { return row.CommitTime < runStart })
			}
		}
	}
	for _, user := range slices.SortedFunc(maps.Keys(rowsByUser), func(first, second userKey) int {
		return cmp.Or(cmp.Compare(first.office, second.office), cmp.Compare(first.uid, second.uid))
	}) {
		if burst := findBurst(rowsByUser[user]); burst != nil && n.bursts.addBurst(burst) {
			started = append(started, burst)
		}
	}
	return started
}

// findBurst examines the rows of one user. It uses the times of the saves, because a backlog commits at once. A deletion counts
// only together with a creation, as when an encrypted file replaces its original, so neither a copy nor a removal of a tree is a burst.
func findBurst(rows []*api.Activity) *api.Burst {
	var creationCount int
	for _, row := range rows {
		if row.Action == api.Activity_CREATE && row.Kind == api.Kind_KIND_FILE {
			creationCount++
		}
	}
	saveTimes := map[namespace.Key]int64{}
	for _, row := range rows {
		if row.IsDestructive && row.Action == api.Activity_DELETE {
			if creationCount--; creationCount < 0 {
				continue
			}
		}
		if row.IsDestructive {
			saveTimes[namespace.DecodeKey(row.Key)] = cmp.Or(row.SaveTime, row.CommitTime)
		}
	}
	times, highestCount := slices.Sorted(maps.Values(saveTimes)), 0
	for index, saveTime := range times {
		firstIndex, _ := slices.BinarySearch(times, saveTime-int64(burstPeriod))
		highestCount = max(highestCount, index+1-firstIndex)
	}
	if highestCount < burstFileCount {
		return nil
	}
	return &api.Burst{User: rows[0].User, StartTime: rows[len(rows)-1].CommitTime, EndTime: rows[0].CommitTime, FilesPerMinute: uint32(highestCount)}
}

// addBurst extends the burst that the new one continues, if there is one.
func (l *burstList) addBurst(burst *api.Burst) (isNew bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, earlier := range l.bursts {
		if earlier.User.GetUid() == burst.User.GetUid() && earlier.User.GetOffice() == burst.User.GetOffice() && burst.StartTime <= earlier.EndTime+int64(burstPeriod) {
			l.bursts[index] = &api.Burst{
				User: burst.User, StartTime: earlier.StartTime, EndTime: burst.EndTime, FilesPerMinute: max(earlier.FilesPerMinute, burst.FilesPerMinute),
			}
			return false
		}
	}
	l.bursts = append(l.bursts[max(0, len(l.bursts)+1-maxBursts):], burst)
	return true
}
