package kernelcompat

import (
	"slices"

	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// The kernel, the adapter and Samba check a file's permissions and read its size before they send a call. Another
// office's contents therefore get a new node, and its permissions and extended attributes a new revision of the node.
//
// Invariant: a call proceeds only on the revision that its caller has checked.

// HasCheckedNode reports whether the caller of op has checked the present revision of the node that it has passed.
// The kernel does not report its check. It has made it anew for a repeated call, and for a handle of this revision.
func (r *Retries) HasCheckedNode(op *call.Operation, target *nodes.Node, isRepeated bool) bool {
	switch {
	case op.IsChecked != nil:
		return op.IsChecked(target.Revision())
	case op.Start >= target.FormerRevisionUntil(), isRepeated && target.RevisionTime() <= op.Start:
		return true
	}
	return slices.ContainsFunc(opens.ListWriters(target), func(writer *opens.Handle) bool {
		return writer.UID() == op.UID && writer.Client() == op.Client && uint64(writer.ID()) > uint64(target.Revision())
	})
}

// FindUncheckedName returns one of the locked names that leads to a revision which the caller of op has not checked, or nil.
func (r *Retries) FindUncheckedName(op *call.Operation, names []*call.Name) *call.Name {
	for _, name := range names {
		if op.IsChecked == nil || op.IsDryRun || !slices.Contains(op.Names, name) {
			continue
		}
		if current := r.tree.GetLinkedNode(name.Directory, name.Key); current != nil {
			if r.nodes.DropNodeIfUnused(current); !op.IsChecked(current.Revision()) {
				return name
			}
		}
	}
	return nil
}
