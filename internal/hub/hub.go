// Package hub assembles one hub node from injected parts.
package hub

import (
	"errors"
	"log/slog"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/kv"
	"leasefs/internal/sched"
)

// Forwarder delivers a request to Node.HandleForward on another hub node.
type Forwarder interface {
	// Forward blocks until the response arrives or timeout passes. Calls may be concurrent.
	Forward(node string, request *api.ForwardRequest, timeout time.Duration) (*api.ForwardResponse, error)
}

// Config describes one node.
type Config struct {
	Node          string   // this node's name
	Nodes         []string // all hub nodes, including Node
	ShardCount    uint32   // fixed for the life of a deployment
	LeaseTerm     time.Duration
	Scheduler     sched.Scheduler
	Store         kv.Store
	RaftTransport multiraft.Transport
	Forwarder     Forwarder
	Logger        *slog.Logger
}

// Node is safe for concurrent use.
type Node struct{}

// NewNode recovers the node's state and starts its tasks. It does not wait for other nodes.
func NewNode(Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Handle serves a request of the authenticated office. It blocks for at most the request's wait plus 30 s.
// With an empty office it serves only reads.
func (*Node) Handle(string, *api.HubRequest) *api.HubResponse { return nil }

// HandleForward serves a request from another hub node's Forwarder. It may block.
func (*Node) HandleForward(*api.ForwardRequest) *api.ForwardResponse { return nil }

// HandleRaft serves a request from another hub node's RaftTransport. It may block.
func (*Node) HandleRaft(*api.RaftRequest) *api.RaftResponse { return nil }

// GroupStatuses returns this node's view of each shard, then of the registry.
func (*Node) GroupStatuses() []multiraft.Status { return nil }

// Close fails the calls in progress and waits for the tasks that use the Store.
func (*Node) Close() {}
