package acquire

import (
	"errors"
	"math"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// childAcquisitionCount is the number of concurrent requests of WaitForChildLeases.
const childAcquisitionCount = 128

// WaitForChildLeases blocks until the office has the leases of the existing members in the directory of leaseKey's set.
// They exclude an office that has not yet received the profile of the set, or has leased a member before it did.
func (a *Acquirer) WaitForChildLeases(op *call.Operation, leaseKey namespace.Key) error {
	children, err := a.listChildren(op, leaseKey)
	if errors.Is(err, filesystem.ErrUnavailable) {
		return filesystem.ErrCutOff
	}
	for batch := range slices.Chunk(children, childAcquisitionCount) {
		for _, child := range batch {
			if a.leases.CoverName(child) == nil && a.hub.GetShard(child.DirectoryID).IsConnected() {
				a.StartAcquisition(&api.AcquireRequest{Key: child.Encode(), User: op.User})
			}
		}
		for _, child := range batch {
			if err := a.WaitForLease(op, child); err != nil {
				return err
			}
			a.leaseTable.Get(child).SetKey = leaseKey
		}
	}
	return err
}

// listChildren may block. It returns the members that may exist in the directory of leaseKey's set.
func (a *Acquirer) listChildren(op *call.Operation, leaseKey namespace.Key) (children []namespace.Key, err error) {
	set, stem, _ := a.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	root := namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + set.DirectorySuffix}
	if isValid := len(set.ChildSuffixes) > 0 && root.Validate() == nil; !isValid { // the set has no directory of children, or the name is too long
		return nil, nil
	}
	if a.catalog.Get(root) == nil {
		err = a.listings.FetchEntry(op, root)
	}
	directory := a.tree.GetLiveInode(root)
	if err != nil || !namespace.IsDirectory(directory) {
		return nil, err
	}
	if err := a.listings.LoadDirectory(op, directory.GetFileId()); err != nil {
		return nil, err
	}
	for _, entry := range a.catalog.ListEntries(namespace.Key{DirectoryID: directory.GetFileId()}, math.MaxInt) {
		key := namespace.DecodeKey(entry.GetKey())
		if set.ContainsChild(key.Name, 0) && !namespace.IsConflictName(key.Name) && (entry.GetInode() != nil || entry.GetAnnounced()) {
			children = append(children, key)
		}
	}
	return children, nil
}
