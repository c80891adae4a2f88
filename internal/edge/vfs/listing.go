package vfs

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/filesystem"
	"leasefs/internal/namespace"
)

const (
	// firstPageEntries is small enough for a user to wait for, and usually reaches several levels down.
	firstPageEntries = 256
	laterPageEntries = 4096
	fillPageEntries  = 1024
	fillDirectories  = 256
	// fillBudgetEntries stops the background fill; directories beyond it are listed on demand.
	fillBudgetEntries = 5_000_000
	listTimeout       = 30 * time.Second
)

// listing is the fetch of one directory's pages.
type listing struct {
	hasFirstPage, isDone bool
	err                  error
}

// startListing returns the fetch of a directory, starting it after the name start if there is none.
func (fs *FileSystem) startListing(start namespace.Key) *listing {
	if running := fs.listings[start.DirectoryID]; running != nil {
		return running
	}
	started := &listing{hasFirstPage: start.Name != ""}
	fs.listings[start.DirectoryID] = started
	resetCount := fs.resetCount
	fs.spawn(func() {
		started.err = fs.fetchPages(started, start, resetCount)
		started.isDone = true
		delete(fs.listings, start.DirectoryID)
		fs.changed.Broadcast()
		fs.fillDue.Broadcast()
	})
	return started
}

// fetchPages blocks until the directory is listed. A catalog reset voids the pages before it.
func (fs *FileSystem) fetchPages(progress *listing, start namespace.Key, resetCount uint64) error {
	for !fs.catalog.IsListed(start.DirectoryID) {
		request := &api.ListRequest{Directories: []*api.Key{start.Encode()}, EntryLimit: laterPageEntries}
		if !progress.hasFirstPage {
			request.EntryLimit, request.Descend = firstPageEntries, true
		}
		pages, err := fs.callList(request)
		if err != nil {
			return err
		}
		if start.Name != "" && resetCount != fs.resetCount {
			start.Name = ""
			continue
		}
		resetCount = fs.resetCount
		for _, page := range pages {
			fs.catalog.PutPage(page)
			if page.GetStart().GetDirectoryId() == start.DirectoryID {
				start = getNextPageStart(page)
			}
		}
		progress.hasFirstPage = true
		fs.changed.Broadcast()
	}
	return nil
}

func getNextPageStart(page *api.ListPage) namespace.Key {
	if entries := page.GetEntries(); len(entries) > 0 {
		return namespace.DecodeKey(entries[len(entries)-1].GetKey())
	}
	return namespace.DecodeKey(page.GetStart())
}

// callList blocks on a List request.
func (fs *FileSystem) callList(request *api.ListRequest) ([]*api.ListPage, error) {
	shard := fs.getShard(request.GetDirectories()[0].GetDirectoryId())
	response, err := fs.call(&operation{}, shard, &api.HubRequest{Body: &api.HubRequest_List{List: request}}, listTimeout)
	for _, page := range response.GetList().GetPages() {
		fs.noteCommittedLinks(page.GetEntries(), nil)
	}
	return response.GetList().GetPages(), convertHubError(err)
}

// loadDirectory blocks until the catalog has every name of a directory.
func (fs *FileSystem) loadDirectory(op *operation, directoryID string) error {
	for !fs.catalog.IsListed(directoryID) {
		fs.blockingCallCount++
		running := fs.startListing(namespace.Key{DirectoryID: directoryID})
		err := fs.waitUntil(op, fs.getShard(directoryID), fs.changed, func() bool { return running.isDone })
		if err == nil {
			err = running.err
		}
		if err != nil {
			return convertReadError(err)
		}
	}
	return nil
}

// fetchEntry blocks until the catalog has an entry for key that was current during the call.
func (fs *FileSystem) fetchEntry(op *operation, key namespace.Key) error {
	shard := fs.getShard(key.DirectoryID)
	fs.blockingCallCount++
	if fs.catalog.Get(key) == nil && fs.listings[key.DirectoryID] == nil && fs.isConnected(shard) {
		// The first page usually has the name, and answers the lookups that follow.
		started := fs.startListing(namespace.Key{DirectoryID: key.DirectoryID})
		if err := fs.waitUntil(op, shard, fs.changed, func() bool { return started.hasFirstPage || started.isDone }); err != nil {
			return err
		}
		if entry := fs.catalog.Get(key); entry != nil && !entry.GetAnnounced() && fs.isFresh(shard) {
			return nil
		}
	}
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode()}}}
	response, err := fs.call(op, shard, request, callTimeout)
	if err != nil {
		return convertHubError(err)
	}
	fs.catalog.Put(response.GetLookup().GetEntry())
	return nil
}

func convertReadError(err error) error {
	if errors.Is(err, filesystem.ErrCutOff) {
		return filesystem.ErrUnavailable
	}
	return err
}

// runCatalogFill lists the known directories in the background, with one request in flight.
func (fs *FileSystem) runCatalogFill() {
	for !fs.isClosed && fs.catalog.CountListedEntries() < fillBudgetEntries {
		request := &api.ListRequest{EntryLimit: fillPageEntries, Descend: true}
		if len(fs.listings) == 0 {
			for _, directoryID := range fs.catalog.ListUnlisted(fillDirectories) {
				if shard := fs.getShard(directoryID); shard.cursor != 0 && fs.isConnected(shard) {
					request.Directories = append(request.Directories, &api.Key{DirectoryId: directoryID})
				}
			}
		}
		if len(request.GetDirectories()) == 0 {
			fs.fillDue.Wait()
			continue
		}
		pages, err := fs.callList(request)
		for _, page := range pages {
			fs.catalog.PutPage(page)
			if !page.GetLast() {
				fs.startListing(getNextPageStart(page))
			}
		}
		// The fill must not outrun the standby.
		if err != nil || fs.waitDurable(fs.tenure.Apply()) != nil {
			fs.sleep(heartbeatInterval)
		}
	}
}
