package shard

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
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

func (f *feed) appendRecord(record *api.FeedRecord, hasAnnouncement bool) {
	byteCount := proto.Size(record)
	f.position++
	f.recent, f.recentBytes = append(f.recent, recentRecord{record.Entries, byteCount}), f.recentBytes+byteCount
	for f.recentBytes > maxRecentBytes {
		f.recentBytes -= f.recent[0].byteCount
		f.recent[0], f.recent = recentRecord{}, f.recent[1:]
	}
	if hasAnnouncement {
		f.wakePolls()
	} else {
		f.appended.Broadcast()
	}
}

func (f *feed) wakePolls() {
	f.published = f.position
	f.advanced.Broadcast()
}

// readRecent returns nil if the changes after cursor are no longer in memory.
func (f *feed) readRecent(cursor uint64) *api.WatchResponse {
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

// listChangesIn returns the last entry of each name of a directory that has changed after cursor. isComplete is false
// if they exceed maxGrantChangeBytes, or are no longer in memory.
func (f *feed) listChangesIn(directoryID string, cursor uint64) (entries []*api.Entry, isComplete bool) {
	count := f.position - min(cursor, f.position)
	if count > uint64(len(f.recent)) {
		return nil, false
	}
	byteCount, isListed := 0, map[string]bool{}
	for _, record := range slices.Backward(f.recent[len(f.recent)-int(count):]) {
		for _, entry := range record.entries {
			if entry.Key.GetDirectoryId() != directoryID || isListed[entry.Key.GetName()] {
				continue
			}
			if byteCount += proto.Size(entry); byteCount > maxGrantChangeBytes {
				return nil, false
			}
			entries, isListed[entry.Key.GetName()] = append(entries, entry), true
		}
	}
	return entries, true
}

func (l *leader) publishFeed() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed {
		if l.feed.published == l.feed.position {
			l.feed.appended.Wait()
			continue
		}
		l.feed.wakePolls()
		l.closed.WaitTimeout(coalesceInterval)
	}
}

func (c *call) watchFeed(request *api.WatchRequest) (response *api.WatchResponse, err *api.HubError) {
	if response, err = c.awaitRecent(request); response != nil || err != nil {
		return response, err
	}
	response = &api.WatchResponse{Cursor: request.Cursor}
	err = c.readConfirmed(func(view state.View) {
		byteCount := 0
		if !view.ScanFeed(request.Cursor, func(record *api.FeedRecord) bool {
			response.Entries = append(response.Entries, record.Entries...)
			response.Cursor++
			byteCount += proto.Size(record)
			return byteCount < MaxResponseBytes
		}) {
			response.Cursor, response.ResetCatalog = view.GetFeedPosition(), true
		}
	})
	return response, err
}

// awaitRecent returns nil results if the response must come from the stored feed.
// It needs no quorum: only a heartbeat makes a catalog fresh.
func (c *call) awaitRecent(request *api.WatchRequest) (*api.WatchResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Cursor == 0 || request.Cursor > c.feed.position {
		return nil, nil
	}
	for _, veto := range request.Vetoes {
		c.recordVetoLocked(veto)
	}
	c.recordCursorLocked(c.requester, request.Cursor)
	sched.WaitUntil(c.Scheduler, c.feed.advanced, c.computeWaitEnd(request.Wait)-c.Scheduler.Now(), func() bool {
		return c.isClosed || c.feed.published > request.Cursor
	})
	if c.isClosed {
		return nil, errRetry
	}
	return c.feed.readRecent(request.Cursor), nil
}

func (l *leader) acknowledgeFeed(batch *api.FeedAcknowledgements) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, item := range batch.Items {
		if item.Cursor <= l.feed.position {
			l.recordCursorLocked(item.Requester, item.Cursor)
		}
	}
}

func (l *leader) recordCursorLocked(requester *api.Requester, cursor uint64) {
	if holder := lease.DecodeHolder(requester); holder.Office != "" && state.CheckEpoch(requester, l.epochs[holder.Office]) == nil {
		reader := l.getReaderLocked(holder.Office, requester.Epoch)
		reader.holder = holder
		reader.Acknowledge(cursor)
		reader.acknowledged.Broadcast()
	}
}

// readerKey includes the epoch, so that a machine's acknowledgement never stands for its partner's catalog.
type readerKey struct {
	office string
	epoch  uint64
}

// reader is one catalog that follows the feed.
type reader struct {
	lease.Freshness
	key          readerKey
	holder       lease.Holder // of the last acknowledgement
	acknowledged sched.Cond
}

func (l *leader) getReaderLocked(office string, epoch uint64) *reader {
	key := readerKey{office, epoch}
	if l.readers[key] == nil {
		l.readers[key] = &reader{key: key, acknowledged: l.newCond()}
		l.readerList = append(l.readerList, l.readers[key])
	}
	return l.readers[key]
}

func (l *leader) dropUnusedReadersLocked(now time.Duration) {
	isUnused := func(reader *reader) bool {
		return reader.key.epoch != l.epochs[reader.key.office] && reader.ComputeBarrierPosition(now) == math.MaxUint64
	}
	if index := slices.IndexFunc(l.readerList, isUnused); index >= 0 {
		delete(l.readers, l.readerList[index].key)
		// A new slice, because a call that waits for the barrier may be ranging over the old one.
		l.readerList = slices.Concat(l.readerList[:index], l.readerList[index+1:])
	}
}

// awaitBarrier waits until no other office can miss the announcements up to position.
// It returns the highest position of which that is true.
func (c *call) awaitBarrier(position uint64) (barrierPosition uint64, err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := readerKey{c.requester.GetOffice(), c.requester.GetEpoch()}
	// Freshness that is granted from now on includes the present position.
	barrierPosition = c.feed.position
	now := c.Scheduler.Now()
	for _, reader := range c.readerList {
		if reader.key == own && !c.salvaged {
			continue
		}
		for wait := reader.ComputeRemainingWait(now, position); wait > 0; wait = reader.ComputeRemainingWait(now, position) {
			if c.isClosed || now >= c.deadline {
				return 0, errRetry
			}
			reader.acknowledged.WaitTimeout(min(wait, c.deadline-now))
			now = c.Scheduler.Now()
		}
		barrierPosition = min(barrierPosition, reader.ComputeBarrierPosition(now))
	}
	return barrierPosition, nil
}
