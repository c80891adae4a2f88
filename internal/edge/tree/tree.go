// Package tree says what each name holds in this office: the catalog, overlaid with the branches of file sets, the heads of
// edit sessions, the operation log and unpublished changes, in that order. It links the nodes accordingly, and never asks the hub.
//
// Invariant: a node with unpublished changes keeps its contents, whatever the catalog says about its name.
package tree

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
)

// Tree resolves names.
type Tree struct {
	catalog  *catalog.Catalog
	log      *oplog.Log
	fileSets *fileset.Table
	monitor  *monitor.Monitor
	nodes    *nodes.Table
	opens    *opens.Table
	hub      *hubsession.Sessions

	claimsByName   map[string][]*InodeClaim // by the last component of the path
	claimsByNumber map[uint64]*InodeClaim
	overlays       map[namespace.Key]*editsession.Session
	renamedFiles   *simplelru.LRU[string, namespace.Key] // by file ID
}

// New returns a Tree with its collaborators.
func New(
	catalog *catalog.Catalog, log *oplog.Log, fileSets *fileset.Table, monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table,
	hub *hubsession.Sessions,
) *Tree {
	t := &Tree{
		catalog: catalog, log: log, fileSets: fileSets, monitor: monitor, nodes: nodes, opens: opens, hub: hub,
		claimsByName: map[string][]*InodeClaim{}, claimsByNumber: map[uint64]*InodeClaim{}, overlays: map[namespace.Key]*editsession.Session{},
	}
	t.initRenamedFiles()
	return t
}

// IsBranchDirectory reports whether key is a directory that only the office's branch and its copy have.
func (t *Tree) IsBranchDirectory(key namespace.Key) bool {
	branch := t.fileSets.FindBranch(key)
	return branch.IsDiverged() && namespace.IsDirectory(branch.GetMember(key.Name).GetInode()) && !namespace.IsDirectory(t.catalog.Get(key).GetInode())
}

// IsOnBranch reports whether this office shows its own state of key, because its set has diverged.
func (t *Tree) IsOnBranch(key namespace.Key) bool {
	return t.fileSets.FindBranch(key).IsDiverged() && !namespace.IsDirectory(t.GetView(key).Inode)
}

// GetBaseEntry returns what key holds in this office without its edit session and its uncommitted records.
func (t *Tree) GetBaseEntry(key namespace.Key) *api.Entry {
	if branch := t.fileSets.FindBranch(key); branch.IsDiverged() && branch.GetMember(key.Name) != nil && !namespace.IsDirectory(t.catalog.Get(key).GetInode()) {
		return branch.GetMember(key.Name)
	}
	return t.catalog.Get(key)
}

// GetView returns the last uncommitted record of key, or else its session's head, or else the catalog's entry.
func (t *Tree) GetView(key namespace.Key) nodes.View {
	var current nodes.View
	if session := t.overlays[key]; session != nil && !session.IsPlaceholder() {
		current.Entry, current.IsRejected = session.Head, session.IsHeadRejected()
	} else {
		current.Entry = t.GetBaseEntry(key)
		current.IsRejected = current.Entry.GetInode() != nil && current.Entry.GetPosition() == 0
	}
	if last := t.log.GetLast(key); last != nil {
		current.Inode, current.PendingDraft, current.VersionID = last.Mutation.GetInode(), last.Draft, last.Mutation.GetVersionId()
		current.IsUncommitted = true
		return current
	}
	current.Inode, current.VersionID = current.Entry.GetInode(), current.Entry.GetVersionId()
	if current.Inode == nil && key == namespace.RootKey {
		current.Inode = namespace.NewRootInode()
	}
	return current
}

// OverlaySession makes the tree show the head of an edit session under its name, until RemoveOverlay.
func (t *Tree) OverlaySession(session *editsession.Session) {
	t.overlays[session.Key] = session
}

// RemoveOverlay follows the end of the edit session on key.
func (t *Tree) RemoveOverlay(key namespace.Key) { delete(t.overlays, key) }

// GetLiveInode returns what key holds, including a file that has been created and not yet saved.
func (t *Tree) GetLiveInode(key namespace.Key) *api.Inode {
	if linked := t.nodes.GetLinked(key); linked != nil && workingcopy.Get(linked).HasUnpublishedChanges() {
		return linked.Inode()
	}
	return t.GetView(key).Inode
}
