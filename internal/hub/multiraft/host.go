package multiraft

import (
	"time"

	"leasefs/api"
	"leasefs/internal/kv"
)

// Host runs one node's replicas of all groups.
type Host struct{}

// NewHost recovers the node's state and starts its tasks. It does not wait for other nodes.
func NewHost(Config) (*Host, error) { panic("not implemented") }

// Close fails the calls in progress and waits for the tasks that use the Store.
func (*Host) Close() { panic("not implemented") }

// Handle serves a request from another node's Transport. It may block.
func (*Host) Handle(*api.RaftRequest) *api.RaftResponse { panic("not implemented") }

// Group returns the handle of a group.
func (*Host) Group(GroupID) *Group { panic("not implemented") }

// Group is safe for concurrent use. Only the leader serves Propose and ConfirmLeadership; nothing is forwarded.
type Group struct{}

// Propose commits command, applies it and returns the result of StateMachine.Apply.
// With a nonzero term, the command is applied in an entry of that term or not at all.
func (*Group) Propose(command []byte, term uint64, timeout time.Duration) (any, error) {
	panic("not implemented")
}

// ConfirmLeadership returns the term once a quorum has confirmed this leader after the call began, this
// node has completed an fsync that began after the call, and every entry committed before the call is applied.
// Concurrent calls share one round.
func (*Group) ConfirmLeadership(timeout time.Duration) (term uint64, err error) {
	panic("not implemented")
}

// NewSnapshot returns the group's applied state on this node, without blocking. The caller closes it.
// An empty end in Scan means no upper bound.
func (*Group) NewSnapshot() kv.Snapshot { panic("not implemented") }

// Status does not block.
func (*Group) Status() Status { panic("not implemented") }

// WaitForChange returns the status once it differs from previous, or after timeout.
func (*Group) WaitForChange(previous Status, timeout time.Duration) Status { panic("not implemented") }
