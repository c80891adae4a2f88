package vfs

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
)

const (
	// The fill stops at one entry for each cacheBytesPerEntry of the cache, which takes about 6% of the cache's
	// size on disk, or at minFillEntries if that is more. Directories beyond that are listed on demand.
	cacheBytesPerEntry = 8 << 10
	minFillEntries     = 5_000_000

	// Grants queue behind a response on the link: 5 ms at 50 Mbit/s in a busy office, and 160 ms in an idle one.
	busyFillBytes = 32 << 10
	idleFillBytes = 1 << 20
	// An office is idle after fillIdleDelay without a new node, an open or a call to the hub for a user.
	fillIdleDelay = time.Minute

	typicalEntryBytes   = 700
	maxFillEntries      = 2048
	maxFillDirectories  = 256
	entriesPerDirectory = 8
)

// catalogFill is the state of runCatalogFill between two requests.
type catalogFill struct {
	requestCount int
	entryBytes   int // the mean of the last response
	// lastNames has the last name received of each partly listed directory. A catalog reset voids them.
	lastNames     map[string]string
	resetCount    uint64
	activityCount uint64
	activityTime  time.Duration
}

// runCatalogFill lists the known directories in the background, breadth first, with one request in flight.
// An open in a partly filled catalog therefore lacks only the last components of its path.
func (fs *FileSystem) runCatalogFill() {
	fill := &catalogFill{entryBytes: typicalEntryBytes, lastNames: map[string]string{}, activityTime: fs.now()}
	for entryLimit := max(minFillEntries, fs.config.CacheSize/cacheBytesPerEntry); !fs.isClosed; {
		if len(fs.listings) > 0 || fs.catalog.CountListedEntries() >= entryLimit {
			fs.fillDue.Wait()
			continue
		}
		if sched.RunUnlocked(&fs.mutex, fs.catalog.PrepareListUnlisted()); fs.isClosed {
			return
		}
		request := &api.ListRequest{EntryLimit: fs.computeFillEntries(fill)}
		directoryIDs, hasMore := fs.catalog.ListUnlisted(min(int(request.GetEntryLimit())/entriesPerDirectory+1, maxFillDirectories))
		request.Directories = fs.listFillStarts(fill, directoryIDs)
		switch {
		case len(directoryIDs) == 0 && hasMore:
			fs.sleep(time.Millisecond) // lets users' calls in
		case len(request.GetDirectories()) == 0:
			fs.fillDue.Wait()
		case fs.fetchFillPages(fill, request) != nil:
			fs.sleep(heartbeatInterval)
		}
	}
}

func (fs *FileSystem) computeFillEntries(fill *catalogFill) uint32 {
	if count := fs.nextID + fs.blockingCallCount; count != fill.activityCount {
		fill.activityCount, fill.activityTime = count, fs.now()
	}
	responseBytes := busyFillBytes
	if fs.now()-fill.activityTime >= fillIdleDelay {
		responseBytes = idleFillBytes
	}
	return uint32(min(responseBytes/fill.entryBytes+1, maxFillEntries))
}

// listFillStarts returns where to continue those of directoryIDs whose shards can answer.
func (fs *FileSystem) listFillStarts(fill *catalogFill, directoryIDs []string) (starts []*api.Key) {
	for _, directoryID := range slices.Sorted(maps.Keys(fill.lastNames)) {
		if fill.resetCount != fs.resetCount || fs.catalog.IsListed(directoryID) {
			delete(fill.lastNames, directoryID)
		}
	}
	fill.resetCount = fs.resetCount
	for _, directoryID := range directoryIDs {
		if shard := fs.getShard(directoryID); shard.Cursor != 0 && fs.isConnected(shard) {
			starts = append(starts, &api.Key{DirectoryId: directoryID, Name: fill.lastNames[directoryID]})
		}
	}
	// The first directory may take the whole response, so a large one must not stay first.
	fill.requestCount++
	firstIndex := fill.requestCount % max(len(starts), 1)
	return slices.Concat(starts[firstIndex:], starts[:firstIndex])
}

// fetchFillPages blocks until the pages are durable, so that the fill cannot outrun the standby.
func (fs *FileSystem) fetchFillPages(fill *catalogFill, request *api.ListRequest) error {
	pages, err := fs.callList(request)
	if err != nil || fill.resetCount != fs.resetCount {
		return err
	}
	byteCount, entryCount := 0, 0
	for _, page := range pages {
		fs.catalog.PutPage(page)
		if next := getNextPageStart(page); !page.GetLast() {
			fill.lastNames[next.DirectoryID] = next.Name
		}
		byteCount, entryCount = byteCount+proto.Size(page), entryCount+len(page.GetEntries())
	}
	if entryCount > 0 {
		fill.entryBytes = byteCount / entryCount
	}
	return fs.waitDurable(fs.primaryTerm.Apply())
}
