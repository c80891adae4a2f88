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
		if !slices.ContainsFunc(group.Sets, func(id namespace.SetID) bool { return id.Stem == "" && !slices.Contains(indexed, id) }) {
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
