package registry

import (
	"leasefs/api"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/kv"
)

const (
	restorationKey = "g"
	// generationShift separates the epochs of two generations by more than one can use.
	generationShift = 32
)

// Restore makes later claims return epochs above all that the archive lacks. Pairs keep their present epochs.
func Restore(transaction multiraft.Transaction, restoration *api.Restoration) {
	transaction.Set(restorationKey, encode(restoration))
}

func loadEpochBase(state kv.Reader) uint64 {
	value, _ := state.Get(restorationKey)
	return decode(value, &api.Restoration{}).GetGeneration() << generationShift
}
