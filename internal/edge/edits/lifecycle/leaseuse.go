package lifecycle

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// This file tells edits from the side effects of viewing. Only an edit makes the office keep a transient lease.

// NoteLeaseUse precedes the append of record, which replaces the inode previous. That is nil if the name is absent.
func (d *Driver) NoteLeaseUse(record *oplog.Record, previous *api.Inode) {
	switch {
	case record.Mutation.GetMode() != api.Mutation_NORMAL:
	case leases.IsHiddenChange(record, previous):
		d.leaseTable.SetTransient(record.Key(), true)
	case isEdit(record, previous):
		d.keepLease(record.Key())
	}
}

// isEdit is false for a change of only times, named streams and other extended attributes,
// and for the journals that a reader of a database makes.
func isEdit(record *oplog.Record, previous *api.Inode) bool {
	inode, name := record.Mutation.GetInode(), record.Key().Name
	if namespace.IsSharedMemoryName(name) || namespace.IsJournalName(name) && record.Draft.GetSize() == 0 {
		return false
	}
	return previous == nil || inode == nil || inode.GetFileId() != previous.GetFileId() || inode.GetName() != previous.GetName() ||
		nodes.GetContentID(inode) != nodes.GetContentID(previous) || !access.HaveEqualPermissions(inode, previous) ||
		access.HasHiddenAttribute(previous) // a save may reveal its file last
}

// keepOwnedDocument follows a call in joined. A program that makes an owner file is an editor, whether or not it saves.
func (d *Driver) keepOwnedDocument(joined *edits.Session, intent call.Intent) {
	if d.config.Patterns.IsOwnerFile(joined.Key().Name) {
		if document := d.edits.FindDocumentSession(joined.Key()); document != nil {
			d.keepLease(document.Key())
		}
	} else if held := d.leaseTable.Get(joined.Key()); held != nil && held.IsTransient && intent == call.IntentOpen && d.hasMadeOwnerFile(joined.Key()) {
		d.keepLease(joined.Key())
	}
}

// hasMadeOwnerFile reports whether the office is writing an owner file of document, or keeps the lease of one.
func (d *Driver) hasMadeOwnerFile(document namespace.Key) bool {
	return slices.ContainsFunc(d.edits.ListCompanionKeys(document), func(key namespace.Key) bool {
		held := d.leaseTable.Get(key)
		return d.config.Patterns.IsOwnerFile(key.Name) && (held != nil && !held.IsTransient || d.edits.GetSession(key) != nil)
	})
}

// keepLease keeps the leases of key and of its set. Companions and other members follow; see idle.Releaser.ReturnTransientLeases.
func (d *Driver) keepLease(key namespace.Key) {
	if d.leaseTable.HasTransientLeases() {
		d.leaseTable.SetTransient(key, false)
		d.leaseTable.SetTransient(d.sets.FindLeaseKey(key), false)
	}
}
