// Package registry assigns pair epochs.
package registry

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/hub/multiraft"
)

// StateMachine implements multiraft.StateMachine. The zero value is ready for use.
type StateMachine struct{}

// Apply implements multiraft.StateMachine.
func (StateMachine) Apply(multiraft.Transaction, []byte) any { return nil }

// Serve answers a request of office on the group's leader. It returns the errors of multiraft unchanged;
// any other error means that the request is invalid.
func Serve(_ *multiraft.Group, _ string, _ *api.RegistryRequest, _ time.Duration) (*api.RegistryResponse, error) {
	return nil, errors.ErrUnsupported
}
