package committer

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// Each directory of a document directory is a file set of its own, and one save can change several of them.

// indexDocumentSets records the sets of group under the names of their document directories.
func (d *Dispatcher) indexDocumentSets(group *oplog.Group) {
	if len(group.Records) > 0 { // a large group changes with each of its saves, and its sets rarely do
		indexed := d.setsByDocument[namespace.DecodeKey(group.Records[0].Mutation.GetDocumentRoot())]
		if !slices.ContainsFunc(group.Sets, func(id namespace.SetID) bool { return !slices.Contains(indexed, id) }) {
			return
		}
	}
	for _, record := range group.Records {
		if id, isMember := record.SetID(); isMember && record.Mutation.GetDocumentRoot() != nil {
			if root := namespace.DecodeKey(record.Mutation.GetDocumentRoot()); !slices.Contains(d.setsByDocument[root], id) {
				d.setsByDocument[root] = append(d.setsByDocument[root], id)
			}
		}
	}
}

// pruneDocumentSets drops the sets that have left the log.
func (d *Dispatcher) pruneDocumentSets() {
	for root, ids := range d.setsByDocument {
		if d.setsByDocument[root] = slices.DeleteFunc(ids, func(id namespace.SetID) bool { return !d.log.HasSet(id) }); len(d.setsByDocument[root]) == 0 {
			delete(d.setsByDocument, root)
		}
	}
}

// listDocumentSets returns the sets with open groups in the document directory of group. It returns nil unless there are
// several, and one commit can hold them.
func (d *Dispatcher) listDocumentSets(group *oplog.Group) (ids []namespace.SetID) {
	groupCount := 0
	for _, id := range d.setsByDocument[namespace.DecodeKey(group.Records[0].Mutation.GetDocumentRoot())] {
		if open := d.log.ListOpenGroups(id); len(open) > 0 {
			ids, groupCount = append(ids, id), groupCount+len(open)
		}
		if len(ids) > namespace.MaxDocumentDirectories || groupCount > namespace.MaxDocumentMutations {
			return nil
		}
	}
	if len(ids) < 2 {
		return nil
	}
	return ids
}

// findBlocker returns the end of a chain of predecessors of one of groups, or nil if none has any.
func (d *Dispatcher) findBlocker(groups []*oplog.Group) (blocker *oplog.Group) {
	for _, group := range groups {
		for range namespace.MaxDocumentDirectories {
			predecessors := d.log.ListPredecessors(group)
			if len(predecessors) == 0 {
				break
			}
			blocker, group = predecessors[0], predecessors[0]
		}
		if blocker != nil {
			break
		}
	}
	return blocker
}
