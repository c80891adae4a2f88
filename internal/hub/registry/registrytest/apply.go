// Package registrytest runs the registry's state machine without Raft.
package registrytest

import (
	"leasefs/api"
	"leasefs/internal/hub/registry"
	"leasefs/internal/storage/kv"
)

type transaction struct{ kv.Store }

func (t transaction) Set(key string, value []byte) { t.Apply([]kv.Write{{Key: key, Value: value}}) }
func (t transaction) Delete(key string)            { t.DeleteRange(key, "") }
func (t transaction) DeleteRange(start, end string) {
	t.Apply([]kv.Write{{Key: start, End: end, Delete: true}})
}
func (transaction) Index() uint64 { return 0 }
func (transaction) Term() uint64  { return 0 }

// Apply runs one command of registry.EncodeCommand on store. It returns nil for registry.ErrOutOfOrder.
func Apply(store kv.Store, command []byte) *api.RegistryResponse {
	response, _ := registry.StateMachine{}.Apply(transaction{store}, command).(*api.RegistryResponse)
	return response
}
