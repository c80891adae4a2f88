package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// ListLeasedAbsences returns the absent names of a file set whose leases have not expired.
func (v LeaseView) ListLeasedAbsences(message *api.FileSet) []namespace.Key {
	set := &fileSet{FileSet: message, id: namespace.SetID{DirectoryID: message.DirectoryId, Stem: message.Stem}}
	return slices.DeleteFunc(v.listSetKeys(prefixLease, set), func(key namespace.Key) bool {
		held, _ := v.GetLease(key)
		return v.getName(key).Head.Inode != nil || v.IsExpired(held.Holder)
	})
}
