package shard

import (
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

// term is what the components of one leader share: the configuration, the Raft group and the mutex.
type term struct {
	Config
	group    *multiraft.Group
	raftTerm uint64

	mutex    sync.Mutex // guards the fields below, and the mutable fields of every component
	isClosed bool
	closed   sched.Cond
}

func newTerm(config Config, group *multiraft.Group, raftTerm uint64) *term {
	t := &term{Config: config, group: group, raftTerm: raftTerm}
	t.closed = t.newCond()
	return t
}

func (t *term) newCond() sched.Cond { return t.Scheduler.NewCond(&t.mutex) }

func (t *term) newCall(requester *api.Requester, timeout time.Duration) *call {
	now := t.Scheduler.Now()
	return &call{term: t, requester: requester, holder: lease.DecodeHolder(requester), waitStart: now, deadline: now + timeout}
}

// readState reads the applied state, which may be ahead of the leader's memory by the entries in progress.
// It does not call read after the term has ended.
func (t *term) readState(read func(state.View)) *api.HubError {
	snapshot, err := t.group.NewLeaderSnapshot(t.raftTerm)
	if err != nil {
		return errRetry
	}
	defer snapshot.Close()
	read(state.NewView(snapshot))
	return nil
}

func (t *term) readClock() *api.HubClock {
	return &api.HubClock{RaftTerm: t.raftTerm, Time: int64(t.Scheduler.Now()), WallTime: t.Scheduler.WallTime().UnixNano()}
}

// sleepWhileLeading returns false if the term has ended.
func (t *term) sleepWhileLeading(duration time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !sched.WaitUntil(t.Scheduler, t.closed, duration, func() bool { return t.isClosed })
}

func (t *term) selectShard(directoryID string) uint32 {
	return namespace.SelectShard(directoryID, t.Machine.ShardCount)
}
