package shard

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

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

// readerTable has the catalogs that follow the feed: what each has acknowledged, and how long it counts as fresh.
type readerTable struct {
	*term
	sessions     *sessionTable
	feed         *feed
	withheld     *withheldFeed
	transactions *transactionTable

	byKey   map[readerKey]*reader
	ordered []*reader // the same readers, in a reproducible order
}

func newReaderTable(t *term, sessions *sessionTable, feed *feed, withheld *withheldFeed, transactions *transactionTable) *readerTable {
	r := &readerTable{term: t, sessions: sessions, feed: feed, withheld: withheld, transactions: transactions, byKey: map[readerKey]*reader{}}
	for session := range sessions.iterateSessionsLocked() {
		// An earlier leader may have granted freshness just before this term began.
		office := session.holder.Office
		r.getReaderLocked(office, sessions.getEpochLocked(office)).Grant(t.Scheduler.Now(), 0, lease.MaxFreshnessTerm)
	}
	return r
}

func (r *readerTable) wakeAllLocked() {
	for _, reader := range r.ordered {
		reader.acknowledged.Broadcast()
	}
}

func (r *readerTable) grantFreshnessLocked(requester *api.Requester, now, freshnessTerm time.Duration) {
	r.getReaderLocked(requester.Office, requester.Epoch).Grant(now, r.feed.getPositionLocked(), freshnessTerm)
}

func (r *readerTable) getReaderLocked(office string, epoch uint64) *reader {
	key := readerKey{office, epoch}
	if r.byKey[key] == nil {
		r.byKey[key] = &reader{key: key, acknowledged: r.newCond()}
		r.ordered = append(r.ordered, r.byKey[key])
	}
	return r.byKey[key]
}

func (r *readerTable) dropUnusedReadersLocked(now time.Duration) {
	isUnused := func(reader *reader) bool {
		return reader.key.epoch != r.sessions.getEpochLocked(reader.key.office) && reader.ComputeBarrierPosition(now) == math.MaxUint64
	}
	if index := slices.IndexFunc(r.ordered, isUnused); index >= 0 {
		delete(r.byKey, r.ordered[index].key)
		// A new slice, because a call that waits for the barrier may be ranging over the old one.
		r.ordered = slices.Concat(r.ordered[:index], r.ordered[index+1:])
	}
}

func (r *readerTable) watchFeed(c *call, request *api.WatchRequest) (response *api.WatchResponse, err *api.HubError) {
	if response, err = r.awaitRecent(c, request); response != nil || err != nil {
		return response, err
	}
	response = &api.WatchResponse{Cursor: request.Cursor}
	err = c.readConfirmed(func(view state.View) {
		c.mutex.Lock()
		byteCount, end := 0, r.feed.getPositionLocked()
		c.mutex.Unlock()
		if !view.ScanFeed(request.Cursor, func(record *api.FeedRecord) bool {
			if response.Cursor >= end {
				return false
			}
			response.Entries = append(response.Entries, record.Entries...)
			response.Cursor++
			byteCount += proto.Size(record)
			return byteCount < MaxResponseBytes
		}) {
			response.Cursor, response.ResetCatalog = min(view.GetFeedPosition(), end), true
		}
	})
	return response, err
}

// awaitRecent returns nil results if the response must come from the stored feed.
// It needs no quorum: only a heartbeat makes a catalog fresh.
func (r *readerTable) awaitRecent(c *call, request *api.WatchRequest) (*api.WatchResponse, *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Cursor == 0 || request.Cursor > r.feed.getPositionLocked() {
		return nil, nil
	}
	for _, veto := range request.Vetoes {
		r.transactions.recordVetoLocked(veto)
	}
	r.recordCursorLocked(c.requester, request.Cursor)
	if r.feed.awaitPublishedLocked(request.Cursor, c.computeWaitEnd(request.Wait)); c.isClosed {
		return nil, errRetry
	}
	return r.feed.readRecentLocked(request.Cursor), nil
}

func (r *readerTable) acknowledgeFeed(batch *api.FeedAcknowledgements) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, item := range batch.Items {
		if item.Cursor <= r.feed.getPositionLocked() {
			r.recordCursorLocked(item.Requester, item.Cursor)
		}
	}
}

func (r *readerTable) recordCursorLocked(requester *api.Requester, cursor uint64) {
	if holder := lease.DecodeHolder(requester); holder.Office != "" && state.CheckEpoch(requester, r.sessions.getEpochLocked(holder.Office)) == nil {
		reader := r.getReaderLocked(holder.Office, requester.Epoch)
		reader.holder = holder
		reader.Acknowledge(cursor)
		reader.acknowledged.Broadcast()
	}
}

// awaitBarrier waits until no other office can miss the announcements up to position.
// It returns the highest position of which that is true.
func (r *readerTable) awaitBarrier(c *call, position uint64) (barrierPosition uint64, err *api.HubError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := r.withheld.awaitReleaseLocked(c, position); err != nil {
		return 0, err
	}
	own := readerKey{c.requester.GetOffice(), c.requester.GetEpoch()}
	// Freshness that is granted from now on includes the present position.
	barrierPosition = r.feed.getPositionLocked()
	now := c.Scheduler.Now()
	for _, reader := range r.ordered {
		if reader.key == own && !c.isSalvaged {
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

// awaitMove archives a prepared move, and returns the sessions that have seen its announcement without vetoing it.
func (r *readerTable) awaitMove(c *call, transactionID string) ([]*api.LeaseHolder, *api.HubError) {
	prepared := r.transactions.findPrepared(transactionID)
	if prepared == nil || prepared.position == 0 {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "the leader of shard %d changed during the move, and a veto may be lost", c.Machine.Shard)
	}
	// Also in the coordinator: offices can make a lost directory again only under its first name, so the archive must have it before they see another.
	if err := c.awaitArchive(); err != nil {
		return nil, err
	}
	if _, err := r.awaitBarrier(c, prepared.position); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if prepared.veto != nil {
		return nil, newBusyError(namespace.DecodeKey(prepared.veto.Key), prepared.veto.Refusal)
	}
	var acknowledged []*api.LeaseHolder
	for _, reader := range r.ordered {
		if reader.HasAcknowledged(prepared.position) {
			acknowledged = append(acknowledged, reader.holder.Encode())
		}
	}
	return acknowledged, nil
}
