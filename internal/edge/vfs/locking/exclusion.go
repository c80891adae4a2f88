package locking

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

// fetchedPathLifetime bounds how long CheckExclusion reuses the path of a moved directory while the hub is reachable.
const fetchedPathLifetime = time.Second

// fetchedPath is the hub's path of a directory whose node still has its former parent.
type fetchedPath struct {
	keys       []*api.Key
	expiryTime time.Duration // 0 before the first response
}

// CheckExclusion may block. It refuses a node at or beneath the directory of a share that excludes the office, unless that is an open file.
func (r *Resolver) CheckExclusion(op *call.Operation, id filesystem.NodeID) error {
	if !r.shares.HasExclusions() {
		return nil
	}
	for _, ancestor := range r.nodes.Find(id).ListAncestors() {
		if !namespace.IsDirectory(ancestor.Inode()) {
			if ancestor.HandleCount() > 0 {
				return nil
			}
			continue
		}
		directoryID := ancestor.Inode().GetFileId()
		if err := r.shares.CheckDirectory(directoryID); err != nil {
			return err
		}
		if ancestor.Link() == nodes.LinkRemoved || r.tree.GetView(ancestor.Key()).Inode.GetFileId() == directoryID {
			continue
		}
		// Another office may have moved it, and a working directory or a descriptor still leads to its node.
		err := r.checkFetchedPath(op, ancestor)
		if !errors.Is(err, filesystem.ErrCutOff) || r.tree.HasLostName(ancestor) {
			return call.ConvertReadError(err)
		}
	}
	return nil
}

// checkFetchedPath may block. It applies the exclusions to the path that directory has at the hub, or had before an outage.
func (r *Resolver) checkFetchedPath(op *call.Operation, directory *nodes.Node) error {
	fetched := attachment.Get[fetchedPath](directory.Attachments())
	if r.monitor.Now() >= fetched.expiryTime {
		// Any name serves to ask for the path.
		keys, err := r.fetchPath(op, namespace.Key{DirectoryID: directory.Inode().GetFileId(), Name: directory.Key().Name})
		if err == nil {
			fetched.keys, fetched.expiryTime = keys, r.monitor.Now()+fetchedPathLifetime
		} else if !errors.Is(err, filesystem.ErrCutOff) || fetched.expiryTime == 0 {
			return err
		}
	}
	for _, key := range fetched.keys {
		if err := r.shares.CheckDirectory(key.GetDirectoryId()); err != nil {
			return err
		}
	}
	return nil
}
