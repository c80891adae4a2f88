// Package entrywriter stores the hub's entries in the catalog.
//
// Invariant: the file sets that are being edited have recorded the version that an entry replaces before the catalog loses it.
package entrywriter

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
)

// Writer is the only writer of the catalog's entries.
type Writer struct {
	config     *host.Config
	catalog    *catalog.Catalog
	hub        *hubsession.Sessions
	sets       *filesets.Index
	branches   *filesets.Branches
	loadedSets *loadedsets.Table
}

// New returns a Writer with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, hub *hubsession.Sessions, sets *filesets.Index, branches *filesets.Branches, loadedSets *loadedsets.Table,
) *Writer {
	return &Writer{config: config, catalog: catalog, hub: hub, sets: sets, branches: branches, loadedSets: loadedSets}
}

// IsAheadOfSet reports whether entry would change a member of a file set, by a commit of another office that the feed has yet to bring.
func (w *Writer) IsAheadOfSet(entry *api.Entry) bool {
	key := namespace.DecodeKey(entry.GetKey())
	if entry.GetPosition() <= w.hub.GetShard(key.DirectoryID).Cursor() || entry.GetUser().GetOffice() == w.config.Office ||
		!w.sets.IsDependentMember(key) && !w.config.Patterns.GetSetRules().HasMultiFileSuffix(key.Name) {
		return false
	}
	stored := w.catalog.Get(key)
	return stored.GetPosition() < entry.GetPosition() && stored.GetVersionId() != entry.GetVersionId() || stored == nil && entry.GetVersionNumber() > 0
}

// Put stores the entries that are newer than the stored ones, atomically.
func (w *Writer) Put(entries ...*api.Entry) []catalog.Change {
	changes := w.announceChanges(entries)
	w.catalog.Store(changes)
	return changes
}

// PutPage stores a page of a listing. The caller has stored the directory's earlier pages since the last reset.
func (w *Writer) PutPage(page *api.ListPage) {
	w.catalog.StorePage(page, w.announceChanges(page.GetEntries()))
}

func (w *Writer) announceChanges(entries []*api.Entry) []catalog.Change {
	changes, isLapseChecked := w.catalog.FindChanges(entries...), false
	for _, change := range changes {
		if key := namespace.DecodeKey(change.Entry.GetKey()); namespace.IsSaveMark(key) {
			if !change.Entry.GetAnnounced() && change.Previous.GetUser().GetOffice() != w.config.Office && !w.hub.IsCatalogFresh() {
				w.catalog.NoteUnorderedMarks(w.hub.GetShard(key.DirectoryID).Index(), change.Entry.GetPosition())
			}
			continue
		}
		if !isLapseChecked { // it reads the clock for each shard
			isLapseChecked = true
			w.branches.BranchTreesAfterLapse()
		}
		w.loadedSets.NoteRemoteMember(change)
		w.branches.NoteMemberChange(change)
	}
	return changes
}
