// Package listing fetches entries and directories into the catalog, on demand and in the background.
//
// Invariants:
//   - A page from before a catalog reset never completes a listing.
//   - No member of a file set enters the catalog before the rest of its commit.
package listing

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	// FirstPageEntries is small enough for a user to wait for, and usually reaches several levels down.
	FirstPageEntries = 256
	// Later pages are large only while somebody waits for the whole listing, because the responses to other
	// calls queue behind them on the link.
	awaitedPageEntries   = 4096
	unawaitedPageEntries = 64
	// minProbeCount lookups show a program that probes many names, and so waits for the whole listing.
	minProbeCount = 4
	// readPageEntries bounds the decoded entries that reading a directory holds in memory.
	readPageEntries = 512
	// ListTimeout bounds one attempt of a List request.
	ListTimeout = 30 * time.Second
)

// Lister has the listings in progress.
type Lister struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	fileSets    *fileset.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	sets        *filesets.Index
	entryWriter *entrywriter.Writer

	listings map[string]*Listing // the directories being listed
}

// New returns a Lister with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, fileSets *fileset.Table, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller,
	sets *filesets.Index, entryWriter *entrywriter.Writer,
) *Lister {
	return &Lister{
		config: config, primaryTerm: primaryTerm, catalog: catalog, fileSets: fileSets, monitor: monitor, nodes: nodes, hub: hub,
		nameLocks: nameLocks, tree: tree, edits: edits, hubCalls: hubCalls, sets: sets, entryWriter: entryWriter, listings: map[string]*Listing{},
	}
}

// Listing is the fetch of one directory's pages.
type Listing struct {
	hasFirstPage, isAwaited, isDone bool
	lookupCount                     int // of the names that were fetched singly meanwhile
	err                             error
}

// StartListing returns the fetch of a directory, starting it if there is none.
func (l *Lister) StartListing(directoryID string) *Listing {
	if running := l.listings[directoryID]; running != nil {
		return running
	}
	started := &Listing{}
	l.listings[directoryID] = started
	l.monitor.Spawn(func() {
		started.err = l.fetchPages(started, directoryID)
		started.isDone = true
		delete(l.listings, directoryID)
		l.monitor.Changed().Broadcast()
		l.monitor.FillDue().Broadcast()
	})
	return started
}

// fetchPages blocks until the directory is listed. A catalog reset voids the pages before it.
func (l *Lister) fetchPages(progress *Listing, directoryID string) error {
	start, resetCount := namespace.Key{DirectoryID: directoryID}, l.hub.ResetCount()
	for !l.catalog.IsListed(start.DirectoryID) {
		request := &api.ListRequest{Directories: []*api.Key{start.Encode()}, EntryLimit: unawaitedPageEntries}
		if !progress.hasFirstPage {
			request.EntryLimit, request.Descend = FirstPageEntries, true
		} else if progress.isAwaited || progress.lookupCount >= minProbeCount {
			request.EntryLimit = awaitedPageEntries
		}
		pages, err := l.CallList(request)
		if err != nil {
			return err
		}
		if start.Name != "" && resetCount != l.hub.ResetCount() {
			start.Name = ""
			continue
		}
		resetCount = l.hub.ResetCount()
		for _, page := range pages {
			l.entryWriter.PutPage(page)
			if page.GetStart().GetDirectoryId() == start.DirectoryID {
				start = GetNextPageStart(page)
			}
		}
		progress.hasFirstPage = true
		l.monitor.Changed().Broadcast()
	}
	return nil
}

// GetNextPageStart returns the key after which the page that follows page begins.
func GetNextPageStart(page *api.ListPage) namespace.Key {
	if entries := page.GetEntries(); len(entries) > 0 {
		return namespace.DecodeKey(entries[len(entries)-1].GetKey())
	}
	return namespace.DecodeKey(page.GetStart())
}

// requestPages blocks on a List request.
func (l *Lister) requestPages(request *api.ListRequest) ([]*api.ListPage, error) {
	shard := l.hub.GetShard(request.GetDirectories()[0].GetDirectoryId())
	response, err := l.hubCalls.Call(&call.Operation{}, shard, &api.HubRequest{Body: &api.HubRequest_List{List: request}}, ListTimeout)
	return response.GetList().GetPages(), hubcall.ConvertHubError(err)
}

// LoadDirectory blocks until the catalog has every name of a directory.
func (l *Lister) LoadDirectory(op *call.Operation, directoryID string) error {
	if err := l.monitor.RunUnlocked(func() error { l.hubCalls.PreloadDirectory(directoryID); return nil }); err != nil {
		return err
	}
	if !l.catalog.IsListed(directoryID) && !kernelcompat.MayWait(op) {
		return filesystem.ErrWouldBlock
	}
	return call.ConvertReadError(l.waitUntilListed(op, directoryID))
}

// waitUntilListed may block.
func (l *Lister) waitUntilListed(op *call.Operation, directoryID string) error {
	for !l.catalog.IsListed(directoryID) {
		l.hub.CountBlockingCall()
		running := l.StartListing(directoryID)
		running.isAwaited = true
		err := l.hubCalls.WaitUntil(op, l.hub.GetShard(directoryID), l.monitor.Changed(), func() bool { return running.isDone })
		if err == nil {
			err = running.err
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListDirectory may block. A name that exists throughout the call is in the result.
func (l *Lister) ListDirectory(op *call.Operation, directoryID string) (entries []filesystem.DirectoryEntry, err error) {
	l.nameLocks.NoteDirectoryLock(op, directoryID)
	if err := l.LoadDirectory(op, directoryID); err != nil {
		return nil, err
	}
	// A local name may be committed into a part of the catalog that has been read.
	localNames, resetCount, changeCount := l.edits.ListLocalNames(directoryID), l.hub.ResetCount(), l.catalog.CountChanges()
	var stored []filesystem.DirectoryEntry
	var storedNames []string
	if err := l.monitor.RunUnlocked(func() error { storedNames, stored = l.readStoredEntries(directoryID); return nil }); err != nil {
		return nil, err
	}
	root := l.sets.FindDocumentRoot(directoryID)
	if root != nil {
		if err := l.waitForSaveMark(op, directoryID, namespace.DecodeKey(root)); err != nil {
			return nil, err
		}
	}
	if resetCount != l.hub.ResetCount() {
		return l.ListDirectory(op, directoryID)
	}
	if root != nil && changeCount != l.catalog.CountChanges() { // a commit may have come between two pages
		storedNames, stored = l.readStoredEntries(directoryID)
	}
	localNames = slices.Concat(localNames, l.edits.ListLocalNames(directoryID), l.fileSets.ListDivergedNames(directoryID))
	slices.Sort(localNames)
	for _, name := range slices.Compact(localNames) {
		index, isStored := slices.BinarySearch(storedNames, name)
		if entries = append(entries, stored[:index]...); isStored {
			index++
		}
		stored, storedNames = stored[index:], storedNames[index:]
		if inode := l.tree.GetLiveInode(namespace.Key{DirectoryID: directoryID, Name: name}); inode != nil {
			entries = append(entries, newDirectoryEntry(inode))
		}
	}
	if entries == nil {
		entries = stored
	} else {
		entries = append(entries, stored...)
	}
	for index := 0; index < len(entries) && l.nodes.CountGenerations() > 0; index++ {
		entries[index].Generation = l.nodes.GetFileGeneration(entries[index].FileID)
	}
	return entries, nil
}

func newDirectoryEntry(inode *api.Inode) filesystem.DirectoryEntry {
	return filesystem.DirectoryEntry{Name: inode.GetName(), Kind: inode.GetKind(), FileID: inode.GetFileId()}
}

// readStoredEntries needs no mutex. It returns the catalog's visible entries of a directory and their folded names, sorted.
func (l *Lister) readStoredEntries(directoryID string) (names []string, entries []filesystem.DirectoryEntry) {
	for start := (namespace.Key{DirectoryID: directoryID}); ; {
		page := l.catalog.ListEntries(start, readPageEntries)
		for _, entry := range page {
			if start.Name = entry.GetKey().GetName(); !entry.GetHidden() && entry.GetInode() != nil {
				names, entries = append(names, start.Name), append(entries, newDirectoryEntry(entry.GetInode()))
			}
		}
		if len(page) < readPageEntries {
			return names, entries
		}
	}
}

// FetchEntry blocks until the catalog has an entry for key that was current during the call.
func (l *Lister) FetchEntry(op *call.Operation, key namespace.Key) error {
	shard := l.hub.GetShard(key.DirectoryID)
	l.hub.CountBlockingCall()
	if l.catalog.Get(key) == nil && l.listings[key.DirectoryID] == nil && shard.IsConnected() {
		// The first page usually has the name, and answers the lookups that follow.
		started := l.StartListing(key.DirectoryID)
		if err := l.hubCalls.WaitUntil(op, shard, l.monitor.Changed(), func() bool { return started.hasFirstPage || started.isDone }); err != nil {
			return err
		}
		if entry := l.catalog.Get(key); entry != nil && !entry.GetAnnounced() && shard.IsCatalogFresh() {
			return nil
		}
	}
	if running := l.listings[key.DirectoryID]; running != nil {
		running.lookupCount++
	}
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode()}}}
	for {
		response, err := l.hubCalls.Call(op, shard, request, hubcall.CallTimeout)
		if err != nil {
			return hubcall.ConvertHubError(err)
		}
		entry := response.GetLookup().GetEntry()
		if isCurrent, err := l.WaitForMemberCommits(op, entry); err != nil {
			return err
		} else if isCurrent {
			l.entryWriter.Put(entry)
			return nil
		}
	}
}

// LoadDirectories blocks while it lists directories concurrently.
func (l *Lister) LoadDirectories(directoryIDs []string) error {
	for _, directoryID := range directoryIDs {
		l.StartListing(directoryID)
	}
	for _, directoryID := range directoryIDs {
		if err := l.LoadDirectory(&call.Operation{}, directoryID); err != nil {
			return err
		}
	}
	return nil
}
