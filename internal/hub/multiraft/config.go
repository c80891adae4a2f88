// Package multiraft replicates many state machines with Raft over one kv.Store and one transport.
//
// One mutex guards the Host, and no disk or network call is made under it. Callers step Raft directly.
// A worker task writes and applies in one order for all groups, a sync task makes those writes durable
// with one fsync, and one task for each peer sends the messages of all groups together.
//
// Invariant: a replica whose disk may have lost acknowledged writes neither votes nor counts toward a
// quorum until it has caught up.
package multiraft

import (
	"errors"
	"log/slog"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/storage/kv"
)

// MaxCommandBytes limits one command.
const MaxCommandBytes = 64 << 20

// Errors of a Group. After ErrNotLeader, ErrOverloaded and ErrTooLarge a command is never applied.
var (
	ErrNotLeader  = errors.New("this node does not lead the group in the expected term")
	ErrOverloaded = errors.New("too many commands are waiting to commit")
	ErrTooLarge   = errors.New("the command exceeds the size limit")
	ErrUnknown    = errors.New("the timeout passed or leadership was lost; the outcome is unknown")
)

// GroupID is an index into Config.StateMachines.
type GroupID uint32

// Transaction reads and writes one group's keys. Reads see the transaction's own writes.
// Keys are private to the group. An empty end in Scan or DeleteRange means no upper bound.
type Transaction interface {
	kv.Reader
	// Set takes ownership of value.
	Set(key string, value []byte)
	Delete(key string)
	// DeleteRange deletes the keys in [start, end).
	DeleteRange(start, end string)
	// Index and Term identify the log entry. Indexes rise, with gaps.
	Index() uint64
	Term() uint64
}

// StateMachine keeps all its replicated state in the keys of a Transaction.
type StateMachine interface {
	// Apply runs one committed command on every replica. It is deterministic and does not block.
	// All its writes take effect atomically. The proposer receives result.
	Apply(transaction Transaction, command []byte) (result any)
}

// Observer may be implemented by a StateMachine. Its methods are called one at a time and must not
// block. They may call Status and NewSnapshot. Calls can begin before NewHost returns.
type Observer interface {
	// ObserveApplied is called on every replica in log order, after the writes of the entry are visible
	// and before Propose returns. The writes of later entries may be visible too. Entries that arrive
	// inside a snapshot are not reported.
	ObserveApplied(index uint64, result any)
	// ObserveLeadership is called when IsLeader, Term or Leader changes. A call with IsLeader follows
	// all entries of earlier terms, and precedes every entry that Propose accepts in that term.
	ObserveLeadership(status Status)
}

// Status is this node's view of a group. It may be stale; see Group.ConfirmLeadership.
type Status struct {
	IsLeader     bool   // this node leads, and has applied every entry of earlier terms
	Term         uint64 // rises with each change of leader
	Leader       string // node name; empty if unknown
	AppliedIndex uint64
	// HasJoined: the disk is verified, and this node is a voter of the group or is not meant to hold it.
	HasJoined bool
}

// Transport delivers a request to Host.Handle on another node.
type Transport interface {
	// Call blocks until the response arrives or timeout passes. Calls may be concurrent.
	Call(node string, request *api.RaftRequest, timeout time.Duration) (*api.RaftResponse, error)
}

// Config describes one node.
type Config struct {
	Node         string   // this node's name
	Nodes        []string // all hub nodes, including Node; see Host.SetNodes
	LeavingNodes []string
	Region       string // optional; see regions.go
	Scheduler    sched.Scheduler
	// Store holds the groups under keys that start with "r". Other keys are left alone.
	Store     kv.Store
	Transport Transport
	// StateMachines has one element per group. Its length never changes in the life of a cluster.
	StateMachines []StateMachine
	Logger        *slog.Logger
	// ReportPeerLoss, if set, is told of a node that has failed while this one still hears a majority. It must not block.
	ReportPeerLoss func(node string)
	// CheckpointEntryCount is the number of entries between log compactions. Zero selects the default.
	CheckpointEntryCount int
	// TrustDisk skips the wait for a peer that can vouch for this disk. It is off because an old disk could
	// then erase committed entries; set it for one start when every such peer is lost for good.
	// See journal/hub-disk-verification.md.
	TrustDisk bool
}

// Fingerprinter may be implemented by a Store whose fingerprint changes when its files are copied.
type Fingerprinter interface {
	Fingerprint() string
}
