// Package opens keeps the open handles, and the write handles of each node.
//
// Invariant: each handle holds a reference to its node, whose contents are open until the last one is released.
package opens

import (
	"iter"
	"maps"
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

// Table has the open handles.
type Table struct {
	nodes *nodes.Table

	handles map[filesystem.HandleID]*Handle
}

// New returns a Table with its collaborators.
func New(nodes *nodes.Table) *Table {
	return &Table{nodes: nodes, handles: map[filesystem.HandleID]*Handle{}}
}

// Get returns the handle with id, or nil.
func (t *Table) Get(id filesystem.HandleID) *Handle { return t.handles[id] }

// ClientDirectory identifies one client's use of one directory.
type ClientDirectory struct {
	UID         uint32
	Client      filesystem.ClientID
	DirectoryID string
}

// AddHandle opens a handle on a node whose contents are open. flags is nil for a reader.
// A write handle is not among the node's writers until AddWriter.
func (t *Table) AddHandle(op *call.Operation, opened *nodes.Node, flags *filesystem.OpenFlags) *Handle {
	created := &Handle{id: t.nodes.AddHandleReference(opened), node: opened, uid: op.UID, client: op.Client, isRemote: op.IsRemote}
	if flags != nil {
		created.user, created.isAppend, created.isWriteOnly = op.User, flags.Append, flags.WriteOnly
	}
	t.handles[created.id] = created
	return created
}

// RemoveHandle makes the ID of a handle invalid. The caller then ends the handle's reference to its node.
func (t *Table) RemoveHandle(released *Handle) { delete(t.handles, released.id) }

// AllHandles iterates over the handles in no fixed order.
func (t *Table) AllHandles() iter.Seq[*Handle] { return maps.Values(t.handles) }

// HasOpenMember reports whether a client has a handle on a file in its directory.
func (t *Table) HasOpenMember(reader ClientDirectory) bool {
	for open := range t.AllHandles() {
		if reader == (ClientDirectory{open.uid, open.client, open.node.Key().DirectoryID}) {
			return true
		}
	}
	return false
}

// CloseFiles closes the contents of each open node.
func (t *Table) CloseFiles() {

	for _, id := range slices.Sorted(maps.Keys(t.handles)) {
		t.handles[id].node.CloseFile()
	}
}

// ListHandles returns the handles for which isSelected is true, oldest first.
func (t *Table) ListHandles(isSelected Filter) []*Handle {
	var selected []*Handle
	for open := range t.AllHandles() {
		if isSelected(open) {
			selected = append(selected, open)
		}
	}
	slices.SortFunc(selected, func(a, b *Handle) int { return int(a.id) - int(b.id) })
	return selected
}

// Filter selects handles. It changes nothing, and is not called after the function that takes it has returned.
type Filter func(*Handle) bool
