// Package pair replicates an edge's records between the two machines of an office.
package pair

import (
	"errors"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

// Machine is one member of a pair. It is safe for concurrent use.
type Machine struct{}

// New recovers the machine's state and starts its tasks. It does not wait for the partner or the hub.
func New(Config) (*Machine, error) { return nil, errors.ErrUnsupported }

// Handle serves a request from the partner's Peer. It may block.
func (*Machine) Handle(*api.PairRequest) *api.PairResponse { return &api.PairResponse{} }

// WaitForTenure blocks until the machine should serve, and returns nil once the Machine is closed.
func (*Machine) WaitForTenure() *Tenure { return nil }

// Status does not block.
func (*Machine) Status() Status { return Status{} }

// Close ends the Tenure and waits for the tasks that use the Store.
func (*Machine) Close() {}

// Tenure implements replica.Tenure. After its end it stores nothing and acknowledges nothing.
type Tenure struct{ replica.Tenure }

// WaitForEnd blocks until the machine must stop serving with this Tenure.
func (*Tenure) WaitForEnd() {}

// HasEnded does not block.
func (*Tenure) HasEnded() bool { return true }
