package shard

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
)

const (
	// coalesceInterval is the least time between two wakeups of the polls for changes without announcements.
	coalesceInterval = 20 * time.Millisecond
	maxRecentBytes   = 1 << 20
	// maxGrantChangeBytes bounds the changes that a grant carries.
	maxGrantChangeBytes = 64 << 10
	// MaxResponseBytes is the size at which a response stops taking entries.
	MaxResponseBytes = 2 << 20
)

// feed is the end of the change feed, decoded once for all polls.
type feed struct {
	*term
	position    uint64
	published   uint64 // polls see the changes up to here
	recent      []recentRecord
	recentBytes int
	appended    sched.Cond // position has risen
	advanced    sched.Cond // published has risen
}

type recentRecord struct {
	entries   []*api.Entry
	byteCount int
}

func newFeed(t *term, position uint64) *feed {
	return &feed{term: t, position: position, published: position, appended: t.newCond(), advanced: t.newCond()}
}

func (f *feed) getPositionLocked() uint64 { return f.position }

func (f *feed) wakeAllLocked() {
	f.appended.Broadcast()
	f.advanced.Broadcast()
}

// awaitPublishedLocked waits until a change after cursor is published, the term ends, or waitEnd.
func (f *feed) awaitPublishedLocked(cursor uint64, waitEnd time.Duration) {
	sched.WaitUntil(f.Scheduler, f.advanced, waitEnd-f.Scheduler.Now(), func() bool { return f.isClosed || f.published > cursor })
}

// skipToLocked advances to position over records that only the stored feed has.
func (f *feed) skipToLocked(position uint64) {
	f.position, f.recent, f.recentBytes = position, nil, 0
	f.wakePollsLocked()
}

func (f *feed) appendRecordLocked(record *api.FeedRecord, hasAnnouncement bool) {
	byteCount := proto.Size(record)
	f.position++
	f.recent, f.recentBytes = append(f.recent, recentRecord{record.Entries, byteCount}), f.recentBytes+byteCount
	for f.recentBytes > maxRecentBytes {
		f.recentBytes -= f.recent[0].byteCount
		f.recent[0], f.recent = recentRecord{}, f.recent[1:]
	}
	if f.appended.Broadcast(); hasAnnouncement {
		f.wakePollsLocked()
	}
}

func (f *feed) wakePollsLocked() {
	f.published = f.position
	f.advanced.Broadcast()
}

// readRecentLocked returns nil if the changes after cursor are no longer in memory.
func (f *feed) readRecentLocked(cursor uint64) *api.WatchResponse {
	count := f.position - cursor
	if count > uint64(len(f.recent)) {
		return nil
	}
	response := &api.WatchResponse{Cursor: f.position}
	for _, record := range f.recent[len(f.recent)-int(count):] {
		response.Entries = append(response.Entries, record.entries...)
	}
	return response
}

// listChangesInLocked returns the last entry of each name in the directory of request that has changed after its cursor. isComplete is false
// if they exceed maxGrantChangeBytes or the limit of request, or are no longer in memory.
func (f *feed) listChangesInLocked(request *api.AcquireRequest) (entries []*api.Entry, isComplete bool) {
	directoryID, count := request.Key.GetDirectoryId(), f.position-min(request.FeedCursor, f.position)
	maxBytes := int(min(cmp.Or(request.MaxChangeBytes, maxGrantChangeBytes), maxGrantChangeBytes))
	if count > uint64(len(f.recent)) {
		return nil, false
	}
	byteCount, isListed := 0, map[string]bool{}
	for _, record := range slices.Backward(f.recent[len(f.recent)-int(count):]) {
		for _, entry := range record.entries {
			if entry.Key.GetDirectoryId() != directoryID || isListed[entry.Key.GetName()] {
				continue
			}
			if byteCount += proto.Size(entry); byteCount > maxBytes {
				return nil, false
			}
			entries, isListed[entry.Key.GetName()] = append(entries, entry), true
		}
	}
	return entries, true
}

func (f *feed) runPublisher() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for !f.isClosed {
		if f.published == f.position {
			f.appended.Wait()
			continue
		}
		f.wakePollsLocked()
		f.closed.WaitTimeout(coalesceInterval)
	}
}
