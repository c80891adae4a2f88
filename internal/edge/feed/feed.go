// Package feed follows the change feeds of the hub's shards for one office, and tells how current its catalog is.
//
// A shard starts with a watch of its own (watch.go). Once that has caught up and has no veto to send, one stream
// of polls for all shards takes over (stream.go). The package follows the discipline of package sched, and every
// method requires the Office's mutex.
//
// Invariants:
//   - The Office gets each shard's changes without a gap, or else a reset.
//   - A slow link does not multiply the watches. One is repeated only if a later one has overtaken it, or as a probe.
//   - A cursor acknowledges the directory moves announced before it, so it is sent only when they are durable.
package feed

import (
	"slices"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
)

const (
	pollWait      = 50 * time.Second
	pollTimeout   = pollWait + 5*time.Second
	retryInterval = 250 * time.Millisecond
	// stallTimeout restarts a watch that has not delivered what a heartbeat said exists.
	stallTimeout      = 2 * time.Second
	maxProbeDoublings = 4
)

// Office is what a Follower needs of its file system. The methods that block release the mutex meanwhile.
type Office interface {
	IsConnected(shard uint32) bool
	// Watch and Follow block on one call to the hub.
	Watch(request *api.WatchRequest, timeout time.Duration) (*api.WatchResponse, error)
	Follow(request *api.FollowRequest, timeout time.Duration) (*api.FollowResponse, error)
	// StoreChanges puts the next changes of a shard, and their cursor, in the catalog.
	StoreChanges(shard uint32, changes *api.WatchResponse)
	// SyncCatalog blocks until all that has been stored is durable.
	SyncCatalog()
}

// Follower polls the feeds.
type Follower struct {
	office    Office
	scheduler sched.Scheduler
	mutex     sync.Locker
	advanced  sched.Cond
	isClosed  bool

	shards           []shardFeed
	streamID         uint64
	answeredSendTime time.Duration // of the newest watch request that has been answered
	// A probe repeats one watch when none is answered. Each doubles the silence before the next, until no shard is watched.
	silenceStartTime time.Duration
	probeCount       int
	// moveCount counts the stored changes that a cursor must not acknowledge before they are durable.
	moveCount, durableMoveCount uint64
}

type shardFeed struct {
	*Progress
	vetoes      []*api.MoveVeto
	watchSerial uint64
	sendTime    time.Duration // of the last watch request
	watchTime   time.Duration // when the watch last started, or changes last arrived
	isStreamed  bool          // instead of watched; never while there are vetoes
}

// New returns a Follower that continues from progress, by shard, and keeps updating it. It polls a shard after the first Restart.
func New(office Office, scheduler sched.Scheduler, mutex sync.Locker, progress []*Progress) *Follower {
	f := &Follower{office: office, scheduler: scheduler, mutex: mutex, advanced: scheduler.NewCond(mutex), shards: make([]shardFeed, len(progress))}
	for index := range progress {
		f.shards[index].Progress = progress[index]
	}
	return f
}

// Close ends each poll after its call.
func (f *Follower) Close() {
	f.isClosed = true
	f.advanced.Broadcast()
}

// NoteRenewal takes the feed position and the freshness term from the response to a heartbeat sent at sendTime.
func (f *Follower) NoteRenewal(renewal *api.ShardRenewal, sendTime time.Duration) {
	shard := &f.shards[renewal.GetShard()]
	shard.addTarget(target{max(renewal.GetFeedPosition(), 1), sendTime, sendTime + time.Duration(renewal.GetFreshnessTerm())})
	if !slices.ContainsFunc(f.shards, func(other shardFeed) bool { return !other.isStreamed }) {
		f.probeCount = 0
	}
	switch now := f.scheduler.Now(); {
	case len(shard.targets) == 0 || now-max(shard.watchTime, shard.targets[0].sendTime) <= stallTimeout:
	case shard.isStreamed || shard.sendTime < f.answeredSendTime:
		f.Restart(renewal.GetShard())
	case now-f.silenceStartTime > stallTimeout<<min(f.probeCount, maxProbeDoublings):
		f.silenceStartTime, f.probeCount = now, f.probeCount+1
		f.Restart(renewal.GetShard())
	}
}

// VetoMove refuses an announced directory move. Call it from StoreChanges, before the cursor passes the announcement.
func (f *Follower) VetoMove(index uint32, veto *api.MoveVeto) {
	f.shards[index].vetoes = append(f.shards[index].vetoes, veto)
	f.removeFromStream(index)
}

// HasVetoes reports whether the hub may lack a veto in a shard. Vetoes are not stored, so no cursor may be stored meanwhile.
func (f *Follower) HasVetoes(index uint32) bool { return len(f.shards[index].vetoes) > 0 }

// IsMoveAnnouncement reports whether entry announces the move or removal of a directory.
func IsMoveAnnouncement(entry *api.Entry) bool {
	return entry.GetAnnounced() && namespace.IsDirectory(entry.GetInode())
}

// applyChanges applies the answer to a poll for the changes after startCursor.
func (f *Follower) applyChanges(index uint32, startCursor uint64, changes *api.WatchResponse) {
	shard, isReset := &f.shards[index], changes.GetResetCatalog()
	if isReset && startCursor != shard.Cursor || !isReset && (startCursor > shard.Cursor || changes.GetCursor() <= shard.Cursor) {
		return
	}
	f.office.StoreChanges(index, changes)
	if isReset || slices.ContainsFunc(changes.GetEntries(), IsMoveAnnouncement) {
		f.moveCount++
	}
	shard.advance(changes.GetCursor())
	shard.watchTime = f.scheduler.Now()
	f.advanced.Broadcast()
}

// waitForDurableMoves may block, and precedes each request with a cursor. Once the hub has the cursor, it moves
// directories above this office's leases. Those outlive a crash, so the announcements must too.
func (f *Follower) waitForDurableMoves() {
	for f.durableMoveCount < f.moveCount {
		moveCount := f.moveCount
		f.office.SyncCatalog()
		f.durableMoveCount = max(f.durableMoveCount, moveCount)
	}
}

// spawn runs task in the background with the mutex held.
func (f *Follower) spawn(task func()) {
	f.scheduler.Go(func() { sched.RunLocked(f.mutex, task) })
}

func (f *Follower) sleep(duration time.Duration) {
	sched.RunUnlocked(f.mutex, func() { f.scheduler.Sleep(duration) })
}
