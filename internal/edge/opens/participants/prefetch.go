package participants

import (
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/content"
)

// PrefetchChanges fetches other offices' new versions of the members of the sets in use, whose participants will read them all.
func (t *Table) PrefetchChanges(changes []catalog.Change) {
	if t.IsEmpty() {
		return
	}
	for _, change := range changes {
		key, inode := namespace.DecodeKey(change.Entry.GetKey()), change.Entry.GetInode()
		if inode.GetContent().GetSize() == 0 || inode.GetContentId() == change.Previous.GetInode().GetContentId() ||
			inode.GetAuthor().GetOffice() == t.config.Office || !t.config.Patterns.GetSetRules().MayBeShared(key.Name) {
			continue
		}
		leaseKey := t.fileSets.FindLeaseKey(key)
		set := t.sets[leaseKey]
		if set == nil {
			continue
		}
		if key != leaseKey {
			t.config.Content.Prefetch(inode.GetContent(), content.UrgencyOpening)
			continue
		}
		previous := set.primaryFetch
		if set.primaryFetch = t.config.Content.Prefetch(inode.GetContent(), content.UrgencyExpected); previous != nil {
			previous.Cancel() // the new fetch has joined the downloads that it needs
		}
	}
}
