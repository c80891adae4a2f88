package locking

import (
	"errors"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/nodes"
)

// No directory moves above a lease, but another office can change a symlink that leads to it. The hub announces that first.

// verifySymlinks may block. It refuses a change of name unless the symlinks on its path are known to be current,
// or its user is editing the file already. It returns ErrStale if one has changed.
func (r *Resolver) verifySymlinks(op *call.Operation, name *call.Name) error {
	if edited := r.edits.GetSession(name.Key); len(op.Symlinks) == 0 || name.Directory == nil || edited != nil && edited.State().HasMember(op.UID) ||
		r.edits.IsPartOfSave(op.UID, name.Key) {
		return nil
	}
	for _, link := range r.selectFollowedSymlinks(op, name) {
		key := link.Key()
		// A second attempt has resolved the path anew, and so has not come by a symlink that was outdated before it.
		if r.log.GetLast(key) != nil || r.leases.IsLeaseValid(key) || kernelcompat.GetRetries(op).PathRetry() != nil && link.Link() != nodes.LinkCurrent {
			continue
		}
		if entry := r.catalog.Get(key); entry == nil || entry.GetAnnounced() || !r.hub.GetShard(key.DirectoryID).IsCatalogFresh() {
			// In an outage a new name is provisional, and changes no file.
			if err := r.listings.FetchEntry(op, key); err != nil && (!errors.Is(err, filesystem.ErrCutOff) || r.tree.GetLiveInode(name.Key) != nil) {
				return err
			}
		}
		if r.tree.IsOutdated(link) {
			r.monitor.Sleep(max(link.CachedUntil()-r.monitor.Now(), 0))
			return r.expectPathRetry(op, name)
		}
	}
	return nil
}

// selectFollowedSymlinks returns those of op.Symlinks whose target ends in a name on the path of name, or in another such symlink.
func (r *Resolver) selectFollowedSymlinks(op *call.Operation, name *call.Name) (followed []*nodes.Node) {
	components := []string{".", "..", name.Key.Name}
	for _, ancestor := range name.Directory.ListAncestors() {
		components = append(components, ancestor.Key().Name)
	}
	var keys []namespace.Key
	for _, id := range slices.Backward(op.Symlinks) {
		link := r.nodes.Find(id)
		if link == nil || link.Inode().GetKind() != api.Kind_KIND_SYMLINK || link.Link() != nodes.LinkCurrent && link.Link() != nodes.LinkSuperseded ||
			slices.Contains(keys, link.Key()) {
			continue
		}
		keys = append(keys, link.Key()) // a later read of the name replaces an earlier one
		if slices.Contains(components, namespace.FoldName(path.Base(string(link.Inode().GetSymlinkTarget())))) {
			followed, components = append(followed, link), append(components, link.Key().Name)
		}
	}
	return followed
}
