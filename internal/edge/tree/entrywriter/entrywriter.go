// Package entrywriter stores the hub's entries in the catalog.
//
// Invariant: the file sets that are being edited have recorded the version that an entry replaces before the catalog loses it.
package entrywriter

import (
	"leasefs/api"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
)

// Writer is the only writer of the catalog's entries.
type Writer struct {
	catalog    *catalog.Catalog
	branches   *filesets.Branches
	loadedSets *loadedsets.Table
}

// New returns a Writer with its collaborators.
func New(catalog *catalog.Catalog, branches *filesets.Branches, loadedSets *loadedsets.Table) *Writer {
	return &Writer{catalog: catalog, branches: branches, loadedSets: loadedSets}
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
	changes := w.catalog.FindChanges(entries...)
	for _, change := range changes {
		w.branches.BranchTreesAfterLapse()
		w.loadedSets.NoteRemoteMember(change)
		w.branches.NoteMemberChange(change)
	}
	return changes
}
