package share

import (
	"errors"
	"path"
	"time"

	"leasefs/internal/core/filesystem"
)

// CommitTimeout bounds the wait for earlier saves, and leaves time for the rest of a command's minute.
const CommitTimeout = 30 * time.Second

// WaitCommitted waits until the hub has the changes that this office has made so far at and beneath target, which need not exist.
// It returns those that are set aside.
func (v *View) WaitCommitted(target *Location, timeout time.Duration) ([]filesystem.QuarantinedSave, error) {
	name := ""
	for !target.IsDirectory() {
		target, name = target.Parent, target.Name
	}
	return v.FileSystem.WaitCommittedBeneath(v.FsCaller, target.Attributes.Node, name, timeout)
}

// WaitCommittedAt is WaitCommitted for a path, or for the file that has taken the name of a directory on it.
func (v *View) WaitCommittedAt(sharePath string, timeout time.Duration) ([]filesystem.QuarantinedSave, error) {
	defer v.ForgetSince(v.CountReferences())
	target, err := v.Locate(sharePath)
	for ; errors.Is(err, filesystem.ErrNotDirectory); target, err = v.Locate(sharePath) {
		sharePath = path.Dir(sharePath)
	}
	if err != nil {
		return nil, err
	}
	return v.WaitCommitted(target, timeout)
}
