package listing

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/hubsession"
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
	fillIdleDelay       = time.Minute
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

// StartCatalogFill begins to list the known directories in the background.
func (l *Lister) StartCatalogFill() { l.monitor.Spawn(l.runCatalogFill) }

// runCatalogFill lists the known directories in the background, breadth first, with one request in flight.
// An open in a partly filled catalog therefore lacks only the last components of its path.
func (l *Lister) runCatalogFill() {
	fill := &catalogFill{entryBytes: typicalEntryBytes, lastNames: map[string]string{}, activityTime: l.monitor.Now()}
	for entryLimit := max(minFillEntries, l.config.CacheSize/cacheBytesPerEntry); !l.monitor.IsClosed(); {
		if len(l.listings) > 0 || l.catalog.CountListedEntries() >= entryLimit {
			l.monitor.FillDue().Wait()
			continue
		}
		if l.monitor.ReleaseMutexDuring(l.catalog.PrepareListUnlisted()); l.monitor.IsClosed() {
			return
		}
		request := &api.ListRequest{EntryLimit: l.computeFillEntries(fill)}
		directoryIDs, hasMore := l.catalog.ListUnlisted(min(int(request.GetEntryLimit())/entriesPerDirectory+1, maxFillDirectories))
		request.Directories = l.listFillStarts(fill, directoryIDs)
		switch {
		case len(directoryIDs) == 0 && hasMore:
			l.monitor.Sleep(time.Millisecond) // lets users' calls in
		case len(request.GetDirectories()) == 0:
			l.monitor.FillDue().Wait()
		case l.fetchFillPages(fill, request) != nil:
			l.monitor.Sleep(hubsession.HeartbeatInterval)
		}
	}
}

func (l *Lister) computeFillEntries(fill *catalogFill) uint32 {
	if count := l.nodes.LastID() + l.hub.BlockingCallCount(); count != fill.activityCount {
		fill.activityCount, fill.activityTime = count, l.monitor.Now()
	}
	responseBytes := busyFillBytes
	if l.monitor.Now()-fill.activityTime >= fillIdleDelay {
		responseBytes = idleFillBytes
	}
	return uint32(min(responseBytes/fill.entryBytes+1, maxFillEntries))
}

// listFillStarts returns where to continue those of directoryIDs whose shards can answer.
func (l *Lister) listFillStarts(fill *catalogFill, directoryIDs []string) (starts []*api.Key) {
	for _, directoryID := range slices.Sorted(maps.Keys(fill.lastNames)) {
		if fill.resetCount != l.hub.ResetCount() || l.catalog.IsListed(directoryID) {
			delete(fill.lastNames, directoryID)
		}
	}
	fill.resetCount = l.hub.ResetCount()
	for _, directoryID := range directoryIDs {
		if shard := l.hub.GetShard(directoryID); shard.Cursor() != 0 && shard.IsConnected() {
			starts = append(starts, &api.Key{DirectoryId: directoryID, Name: fill.lastNames[directoryID]})
		}
	}
	// The first directory may take the whole response, so a large one must not stay first.
	fill.requestCount++
	firstIndex := fill.requestCount % max(len(starts), 1)
	return slices.Concat(starts[firstIndex:], starts[:firstIndex])
}

// fetchFillPages blocks until the pages are durable, so that the fill cannot outrun the standby.
func (l *Lister) fetchFillPages(fill *catalogFill, request *api.ListRequest) error {
	pages, err := l.CallList(request)
	if err != nil || fill.resetCount != l.hub.ResetCount() {
		return err
	}
	byteCount, entryCount := 0, 0
	for _, page := range pages {
		l.entryWriter.PutPage(page)
		if next := GetNextPageStart(page); !page.GetLast() {
			fill.lastNames[next.DirectoryID] = next.Name
		}
		byteCount, entryCount = byteCount+proto.Size(page), entryCount+len(page.GetEntries())
	}
	if entryCount > 0 {
		fill.entryBytes = byteCount / entryCount
	}
	return l.monitor.WaitDurable(l.primaryTerm.Apply())
}
