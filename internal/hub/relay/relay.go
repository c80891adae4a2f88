// Package relay serves the change feeds of all shards to the offices that are connected to one hub node.
//
// The node follows each shard's leader once and keeps the end of its feed. It forwards the offices'
// acknowledgements in batches. A leader's work thus grows with the number of hub nodes, not of offices.
//
// Invariant: the relay forwards only cursors that an office has sent. It may delay or lose them, which
// only delays the creation of names.
package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
)

const (
	maxRecentBytes = 1 << 20 // per shard
	// maxResponseBytes is the size at which a response stops taking shards.
	maxResponseBytes = 2 << 20
	// responseInterval is the least time between two responses of a stream. Each costs the office two fsyncs.
	responseInterval    = 80 * time.Millisecond
	maxStreamsPerOffice = 4

	watchWait     = 50 * time.Second
	callTimeout   = 5 * time.Second
	watchInterval = 20 * time.Millisecond // between two polls of a busy shard
	retryInterval = 250 * time.Millisecond
)

// Router delivers a request to the leader of a shard.
type Router interface {
	Call(request *api.ForwardRequest, timeout time.Duration) (*api.ForwardResponse, *api.HubError)
}

// Relay is safe for concurrent use.
type Relay struct {
	scheduler     sched.Scheduler
	router        Router
	deferResponse func()

	mutex    sync.Mutex // guards the fields below and the feeds
	isClosed bool
	feeds    []*feed
	streams  map[string][]*stream // by office, oldest first
	advanced sched.Cond           // a feed's position has changed
}

// feed is the end of one shard's change feed.
type feed struct {
	shard     uint32
	isStarted bool
	// recent has the changes after startPosition up to position. Both are 0 until the leader has answered.
	startPosition, position uint64
	recent                  []recentEntry
	recentBytes             int
	followerTable
}

type recentEntry struct {
	*api.Entry
	byteCount int
}

// stream is the state shared by the polls with one stream ID.
type stream struct {
	id               uint64
	sentCursors      []uint64 // by shard
	nextResponseTime time.Duration
	hasWaitingPoll   bool
	pollEnded        sched.Cond
}

// New returns a Relay that starts to follow a shard when an office first asks for it. deferResponse may be nil, and blocks
// while the node has more urgent work. The changes of that time join the response, so an overloaded node sends fewer.
func New(scheduler sched.Scheduler, router Router, shardCount uint32, deferResponse func()) *Relay {
	r := &Relay{scheduler: scheduler, router: router, deferResponse: deferResponse, streams: map[string][]*stream{}}
	r.advanced = scheduler.NewCond(&r.mutex)
	for shard := range shardCount {
		r.feeds = append(r.feeds, &feed{shard: shard, followerTable: followerTable{
			followersByOffice: map[string]*follower{}, forwardDue: scheduler.NewCond(&r.mutex),
		}})
	}
	return r
}

// Close ends the polls in progress. The tasks end when their calls to the router do.
func (r *Relay) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.advanced.Broadcast()
	for _, f := range r.feeds {
		f.forwardDue.Broadcast()
	}
}

// Follow serves a validated request. It blocks until there is a change or the request's wait has passed.
func (r *Relay) Follow(requester *api.Requester, request *api.FollowRequest) *api.FollowResponse {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.scheduler.Now()
	for shard, cursor := range request.Cursors {
		if f := r.feeds[shard]; cursor != 0 {
			f.recordCursor(requester, cursor, now)
			if !f.isStarted {
				f.isStarted = true
				r.scheduler.Go(func() { r.watchLeader(f) })
				r.scheduler.Go(func() { r.forwardCursors(f) })
			}
		}
	}
	s, deadline := r.getStreamLocked(requester.Office, request), now+time.Duration(request.Wait)
	// Only one poll of a stream waits for changes, so that the others do not wake with each.
	if !sched.WaitUntil(r.scheduler, s.pollEnded, deadline-now, func() bool { return !s.hasWaitingPoll }) {
		return &api.FollowResponse{}
	}
	s.hasWaitingPoll = true
	defer func() {
		s.hasWaitingPoll = false
		s.pollEnded.Broadcast()
	}()
	if delay := s.nextResponseTime - r.scheduler.Now(); delay > 0 {
		sched.RunUnlocked(&r.mutex, func() { r.scheduler.Sleep(delay) })
	}
	if r.deferResponse != nil {
		sched.RunUnlocked(&r.mutex, r.deferResponse)
	}
	for !r.isClosed {
		now = r.scheduler.Now()
		response := r.readChangesLocked(requester.Office, s, request.Cursors)
		if len(response.Changes)+len(response.LaggingShards) > 0 {
			s.nextResponseTime = now + responseInterval
			return response
		}
		if now >= deadline {
			break
		}
		r.advanced.WaitTimeout(deadline - now)
	}
	return &api.FollowResponse{}
}

func (r *Relay) getStreamLocked(office string, request *api.FollowRequest) *stream {
	streams := r.streams[office]
	index := slices.IndexFunc(streams, func(s *stream) bool { return s.id == request.StreamId })
	if index < 0 {
		index = min(len(streams), maxStreamsPerOffice-1)
		streams = append(streams[len(streams)-index:], &stream{
			id: request.StreamId, sentCursors: make([]uint64, len(r.feeds)), pollEnded: r.scheduler.NewCond(&r.mutex),
		})
		r.streams[office] = streams
	}
	for shard, cursor := range request.Cursors {
		streams[index].sentCursors[shard] = max(streams[index].sentCursors[shard], cursor)
	}
	return streams[index]
}

func (r *Relay) readChangesLocked(office string, s *stream, cursors []uint64) *api.FollowResponse {
	response, byteCount, now := &api.FollowResponse{}, 0, r.scheduler.Now()
	for shard, cursor := range s.sentCursors[:len(cursors)] {
		switch f := r.feeds[shard]; {
		case cursors[shard] == 0 || cursor >= f.position:
		case cursor < f.startPosition || byteCount >= maxResponseBytes:
			response.LaggingShards = append(response.LaggingShards, f.shard)
		default:
			unread := f.recent[f.countEntriesThrough(cursor):]
			changes := &api.ShardChanges{Shard: f.shard, StartCursor: cursor, Cursor: f.position, Entries: make([]*api.Entry, len(unread))}
			for index, entry := range unread {
				changes.Entries[index], byteCount = entry.Entry, byteCount+entry.byteCount
			}
			response.Changes, s.sentCursors[shard] = append(response.Changes, changes), f.position
			if reader := f.followersByOffice[office]; reader != nil {
				reader.contactTime = now
			}
		}
	}
	return response
}

func (f *feed) countEntriesThrough(position uint64) int {
	count, _ := slices.BinarySearchFunc(f.recent, position+1, func(entry recentEntry, next uint64) int { return cmp.Compare(entry.Position, next) })
	return count
}

func (r *Relay) watchLeader(f *feed) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for !r.isClosed {
		watch := &api.WatchRequest{Shard: f.shard, Cursor: f.position, Wait: int64(watchWait)}
		response, err := r.callLeaderLocked(f, &api.ForwardRequest{
			Body: &api.ForwardRequest_Request{Request: &api.HubRequest{Body: &api.HubRequest_Watch{Watch: watch}}},
		}, watchWait+callTimeout)
		if err != nil {
			r.sleepLocked(f, retryInterval)
			continue
		}
		f.appendChanges(response.GetResponse().GetWatch())
		r.advanced.Broadcast()
		r.sleepLocked(f, watchInterval)
	}
}

func (f *feed) appendChanges(watch *api.WatchResponse) {
	if watch.GetResetCatalog() {
		f.startPosition, f.recent, f.recentBytes = watch.GetCursor(), nil, 0
	}
	if watch.GetCursor() != f.position {
		f.position, f.currentCount = watch.GetCursor(), 0
	}
	for _, entry := range watch.GetEntries() {
		byteCount := proto.Size(entry)
		f.recent, f.recentBytes = append(f.recent, recentEntry{entry, byteCount}), f.recentBytes+byteCount
	}
	for f.recentBytes > maxRecentBytes {
		f.startPosition, f.recentBytes = f.recent[0].Position, f.recentBytes-f.recent[0].byteCount
		f.recent[0], f.recent = recentEntry{}, f.recent[1:]
	}
}

func (r *Relay) callLeaderLocked(f *feed, request *api.ForwardRequest, timeout time.Duration) (response *api.ForwardResponse, err *api.HubError) {
	request.Group, request.Requester = f.shard, &api.Requester{}
	sched.RunUnlocked(&r.mutex, func() { response, err = r.router.Call(request, timeout) })
	return response, err
}

func (r *Relay) sleepLocked(f *feed, duration time.Duration) {
	sched.WaitUntil(r.scheduler, f.forwardDue, duration, func() bool { return r.isClosed })
}
