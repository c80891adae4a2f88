// Package pins keeps the files beneath pinned directories in the cache.
//
// Invariant: at most maxPinnedFiles files are pinned.
package pins

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/shares"
)

// Each file beneath a pinned directory has a record whose draft is pinned. The pair retains the drafts of
// records on both machines and after every restart, and the content store does the rest.

const (
	// cachePinPrefix holds the path of each pinned directory by its ID. An unpinned one keeps an empty
	// record, because the pair would adopt a deleted one from a returning machine.
	cachePinPrefix   = replica.PrefixUser + "pin/"
	pinnedFilePrefix = replica.PrefixUser + "pinned/"
	maxCachePins     = 1000
	// maxPinnedFiles bounds the manifests that both machines hold in memory, a few KB each.
	maxPinnedFiles = 100_000
)

// Pinner follows the pinned directories.
type Pinner struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	monitor     *monitor.Monitor
	hubCalls    *hubcall.Caller
	listings    *listing.Lister
	prefetcher  *prefetcher.Prefetcher
	shares      *shares.Table

	cachePins cachePinTable
}

// New returns a Pinner with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, monitor *monitor.Monitor, hubCalls *hubcall.Caller,
	listings *listing.Lister, prefetcher *prefetcher.Prefetcher, shares *shares.Table,
) *Pinner {
	return &Pinner{
		config: config, primaryTerm: primaryTerm, catalog: catalog, monitor: monitor, hubCalls: hubCalls, listings: listings,
		prefetcher: prefetcher, shares: shares,
	}
}

// cachePinTable is what the last walks of the pinned directories found.
type cachePinTable struct {
	trees          map[string][]string      // the directories of each pin
	directories    map[string]bool          // of all pins
	subdirectories map[namespace.Key]string // the ID under each name that leads to one of those
	pathNames      map[namespace.Key]string // the directory ID under each name on the path of a pin
	fileCount      int
	isOverLimit    bool
	// The table is current when a walk has finished that started after the last change.
	changeCount, walkedChangeCount uint64
	reads                          []*directoryRead // in progress

}

// directoryRead is what the store had of a directory.
type directoryRead struct {
	directoryID string
	entries     []*api.Entry    // in name order
	pinnedKeys  []string        // of its records below pinnedFilePrefix
	changedKeys []namespace.Key // by the feed, during the read
}

// scanPrefix blocks. visit runs without the mutex.
func (p *Pinner) scanPrefix(prefix string, visit func(replica.Record)) {
	p.monitor.ReleaseMutexDuring(func() { replica.ScanPrefix(p.primaryTerm, prefix, visit) })
}

// loadCachePins blocks.
func (p *Pinner) loadCachePins() (paths map[string]string) {
	paths = map[string]string{}
	p.scanPrefix(cachePinPrefix, func(record replica.Record) {
		if path := replica.Decode[wrapperspb.BytesValue](record).GetValue(); len(path) > 0 {
			paths[strings.TrimPrefix(record.Key, cachePinPrefix)] = string(path[1:])
		}
	})
	return paths
}

// storeCachePin blocks until the change is durable. An empty absolutePath unpins.
func (p *Pinner) storeCachePin(directoryID, absolutePath string) error {
	position := p.primaryTerm.Apply(replica.NewRecord(cachePinPrefix+directoryID, wrapperspb.Bytes([]byte(absolutePath))))
	p.InvalidateCachePins()
	return p.monitor.WaitDurable(position)
}

// InvalidateCachePins starts a new walk of the pinned directories.
func (p *Pinner) InvalidateCachePins() {
	p.cachePins.changeCount++
	p.monitor.FillDue().Broadcast()
}

// AddPin blocks until directory is pinned durably. It fails if the pins would exceed a limit.
func (p *Pinner) AddPin(op *call.Operation, directory *nodes.Node) error {
	if err := p.shares.CheckAccess(directory.ID()); err != nil {
		return err
	}
	directoryID, paths := directory.Inode().GetFileId(), p.loadCachePins()
	if _, isPinned := paths[directoryID]; !isPinned {
		if len(paths) >= maxCachePins {
			return fmt.Errorf("%d directories are pinned, which is the limit", len(paths))
		}
		if err := p.checkPinLimits(op, append(slices.Sorted(maps.Keys(paths)), directoryID)); err != nil {
			return err
		}
	}
	return p.storeCachePin(directoryID, "/"+strings.TrimSuffix(directory.JoinPath(""), "/"))
}

// RemovePin blocks until a directory is unpinned durably.
func (p *Pinner) RemovePin(directoryID string) error { return p.storeCachePin(directoryID, "") }

// checkPinLimits blocks. It stops at the limit, so pinning a huge tree fails quickly.
func (p *Pinner) checkPinLimits(op *call.Operation, rootIDs []string) error {
	fileCount, totalBytes, limitBytes := 0, uint64(0), p.config.Content.GetPinLimit()
	_, err := p.walkDirectories(op, rootIDs, func(read *directoryRead) error {
		for _, entry := range read.entries {
			if draft := newPinnedDraft(entry); draft != nil {
				fileCount, totalBytes = fileCount+1, totalBytes+min(draft.GetSize(), limitBytes+1)
			}
			if fileCount > maxPinnedFiles || totalBytes > limitBytes {
				return fmt.Errorf("the pinned directories would exceed %d files or %d bytes, which is half of the cache size", maxPinnedFiles, limitBytes)
			}
		}
		return nil
	})
	return err
}

// DescribePins blocks, and returns the progress of each pin.
func (p *Pinner) DescribePins() (pins []filesystem.Pin, err error) {
	paths, table := p.loadCachePins(), &p.cachePins
	trees, isOverLimit, isOutdated := table.trees, table.isOverLimit, table.walkedChangeCount != table.changeCount
	err = p.monitor.RunUnlocked(func() error { // table.trees is replaced, never changed
		for _, directoryID := range slices.Sorted(maps.Keys(paths)) {
			pin := filesystem.Pin{DirectoryID: directoryID, Path: paths[directoryID], IsOverLimit: isOverLimit, IsListing: trees[directoryID] == nil || isOutdated}
			for _, memberID := range trees[directoryID] {
				p.addPinProgress(&pin, memberID)
			}
			pins = append(pins, pin)
		}
		return nil
	})
	return pins, err
}

func (p *Pinner) addPinProgress(pin *filesystem.Pin, directoryID string) {
	replica.ScanPrefix(p.primaryTerm, formatPinnedFileKey(namespace.Key{DirectoryID: directoryID}), func(record replica.Record) {
		cachedBytes, isOverLimit := p.config.Content.GetPinProgress(record.Draft.GetBase())
		pin.FileCount++
		pin.TotalBytes += record.Draft.GetSize()
		pin.CachedBytes += cachedBytes
		pin.IsOverLimit = pin.IsOverLimit || isOverLimit
	})
}

func formatPinnedFileKey(key namespace.Key) string { return pinnedFilePrefix + key.String() }

// newPinnedDraft returns nil for an entry without bytes to keep.
func newPinnedDraft(entry *api.Entry) *api.Draft {
	root := entry.GetInode().GetContent()
	if root.GetSize() == 0 || entry.GetHidden() {
		return nil
	}
	return &api.Draft{Size: root.GetSize(), IsPinned: true, Base: &api.Content{Size: root.GetSize(), Depth: root.GetDepth(), Chunks: root.GetChunks()}}
}

func getSubdirectoryID(entry *api.Entry) string {
	if namespace.IsDirectory(entry.GetInode()) {
		return entry.GetInode().GetFileId()
	}
	return ""
}

// walkDirectories blocks. It visits each directory at or beneath rootIDs once, and returns their IDs. It omits the shares that exclude the office.
func (p *Pinner) walkDirectories(op *call.Operation, rootIDs []string, visit func(*directoryRead) error) ([]string, error) {
	var queue []string
	isQueued := map[string]bool{"": true}
	enqueue := func(directoryID string) {
		if !isQueued[directoryID] && !p.shares.IsExcludedRoot(directoryID) {
			isQueued[directoryID], queue = true, append(queue, directoryID)
		}
	}
	for _, rootID := range rootIDs {
		if isQueued[rootID] {
			continue
		} else if isExcluded, err := p.shares.IsExcluded(rootID); err != nil {
			return nil, err
		} else if !isExcluded {
			enqueue(rootID)
		}
	}
	for index := 0; index < len(queue); index++ {
		var isListed bool
		if p.monitor.ReleaseMutexDuring(func() { isListed = p.catalog.IsListed(queue[index]) }); !isListed {
			following := queue[index:min(index+prefetcher.ListingLookahead, len(queue))]
			p.monitor.ReleaseMutexDuring(func() {
				for _, directoryID := range following {
					p.hubCalls.PreloadDirectory(directoryID)
				}
			})
			for _, directoryID := range following {
				p.listings.StartListing(directoryID)
			}
		}
		if err := p.listings.LoadDirectory(op, queue[index]); err != nil {
			return nil, err
		}
		read, err := p.readPinnableDirectory(queue[index])
		if err != nil {
			return nil, err
		}
		for _, entry := range read.entries {
			enqueue(getSubdirectoryID(entry))
		}
		if err := visit(read); err != nil {
			return nil, err
		}
	}
	return queue, nil
}

// readPinnableDirectory blocks. Its result includes what the feed has brought meanwhile.
func (p *Pinner) readPinnableDirectory(directoryID string) (*directoryRead, error) {
	table, read, start := &p.cachePins, &directoryRead{directoryID: directoryID}, namespace.Key{DirectoryID: directoryID}
	table.reads = append(table.reads, read)
	err := p.monitor.RunUnlocked(func() error {
		read.entries = p.catalog.ListEntries(start, math.MaxInt)
		replica.ScanPrefix(p.primaryTerm, formatPinnedFileKey(start), func(record replica.Record) { read.pinnedKeys = append(read.pinnedKeys, record.Key) })
		for _, entry := range read.entries {
			p.primaryTerm.Get(formatPinnedFileKey(namespace.DecodeKey(entry.GetKey())))
		}
		return nil
	})
	table.reads = slices.DeleteFunc(table.reads, func(other *directoryRead) bool { return other == read })
	for _, key := range read.changedKeys {
		index, isFound := slices.BinarySearchFunc(read.entries, key.Name, func(entry *api.Entry, name string) int {
			return strings.Compare(entry.GetKey().GetName(), name)
		})
		if entry := p.catalog.Get(key); entry != nil && isFound {
			read.entries[index] = entry
		} else if entry != nil {
			read.entries = slices.Insert(read.entries, index, entry)
		}
	}
	return read, err
}

// StartCachePins begins to keep the pinned directories cached.
func (p *Pinner) StartCachePins() { p.monitor.Spawn(p.runCachePins) }

// runCachePins walks the pinned directories at the start and after each change of their structure.
func (p *Pinner) runCachePins() {
	table := &p.cachePins
	table.directories, table.subdirectories = map[string]bool{}, map[namespace.Key]string{}
	for table.changeCount++; !p.monitor.IsClosed(); {
		changeCount, startTime := table.changeCount, p.monitor.Now()
		if changeCount == table.walkedChangeCount {
			p.monitor.FillDue().Wait()
		} else if err := p.reconcileCachePins(); err != nil {
			p.monitor.Sleep(hubsession.HeartbeatInterval)
		} else {
			table.walkedChangeCount = changeCount
			p.monitor.Sleep(min(4*(p.monitor.Now()-startTime), listing.ListTimeout))
		}
	}
}

// reconcileCachePins blocks until the records match the catalog.
func (p *Pinner) reconcileCachePins() error {
	table, trees := &p.cachePins, map[string][]string{}
	directories, subdirectories := map[string]bool{}, map[namespace.Key]string{}
	table.fileCount, table.isOverLimit = 0, false
	paths := p.loadCachePins()
	table.pathNames = map[namespace.Key]string{}
	for _, rootID := range slices.Sorted(maps.Keys(paths)) {
		successorID, err := p.resolvePinnedPath(paths[rootID])
		if err != nil {
			return err
		}
		tree, err := p.walkDirectories(&call.Operation{}, []string{rootID, successorID}, func(read *directoryRead) error {
			if !directories[read.directoryID] {
				// FollowPinnedChanges takes over each directory at once.
				directories[read.directoryID], table.directories[read.directoryID] = true, true
				p.hubCalls.SetPreloadedPrefix(new(pinnedFilePrefix))
				p.reconcilePinnedDirectory(read, subdirectories)
			}
			return nil
		})
		if err != nil {
			return err
		}
		trees[rootID] = tree
	}
	table.trees, table.directories, table.subdirectories = trees, directories, subdirectories
	if len(directories) == 0 {
		p.hubCalls.SetPreloadedPrefix(nil)
	}
	var deletions []replica.Record
	p.scanPrefix(pinnedFilePrefix, func(record replica.Record) {
		if directoryID, _, _ := strings.Cut(strings.TrimPrefix(record.Key, pinnedFilePrefix), "/"); !directories[directoryID] {
			deletions = append(deletions, replica.NewDeletion(record.Key))
		}
	})
	p.prefetcher.ApplyInBatches(deletions)
	return nil
}

// resolvePinnedPath may block. It returns the ID of the directory that has the path of a pin now, or "". The pin covers that one too.
func (p *Pinner) resolvePinnedPath(path string) (string, error) {
	directoryID := namespace.RootID
	for spelling := range strings.SplitSeq(path, "/") {
		if spelling == "" || directoryID == "" {
			break
		}
		key := namespace.NewKey(directoryID, spelling)
		err := p.hubCalls.PreloadName(key)
		if err == nil && p.catalog.Get(key) == nil {
			err = p.listings.FetchEntry(&call.Operation{}, key)
		}
		if err != nil {
			return "", err
		}
		directoryID = getSubdirectoryID(p.catalog.Get(key))
		p.cachePins.pathNames[key] = directoryID
	}
	return directoryID, nil
}

func (p *Pinner) reconcilePinnedDirectory(read *directoryRead, subdirectories map[namespace.Key]string) {
	var records []replica.Record
	isListed := map[string]bool{}
	for _, entry := range read.entries {
		key := namespace.DecodeKey(entry.GetKey())
		if subdirectoryID := getSubdirectoryID(entry); subdirectoryID != "" {
			subdirectories[key], p.cachePins.subdirectories[key] = subdirectoryID, subdirectoryID
		}
		isListed[formatPinnedFileKey(key)] = true
		records = append(records, p.updatePinnedFile(key, entry, false)...)
	}
	for _, pinnedKey := range read.pinnedKeys {
		if !isListed[pinnedKey] {
			records = append(records, replica.NewDeletion(pinnedKey))
		}
	}
	p.prefetcher.ApplyInBatches(records)
}

// updatePinnedFile returns the change that makes the record of key match entry, if any.
// isCounted says whether an existing record is part of cachePinTable.fileCount.
func (p *Pinner) updatePinnedFile(key namespace.Key, entry *api.Entry, isCounted bool) []replica.Record {
	table, draft := &p.cachePins, newPinnedDraft(entry)
	stored, isStored := p.primaryTerm.Get(formatPinnedFileKey(key))
	if isStored && isCounted {
		table.fileCount--
	}
	if draft != nil && table.fileCount >= maxPinnedFiles {
		draft, table.isOverLimit = nil, true
	}
	if draft == nil {
		if isStored {
			return []replica.Record{replica.NewDeletion(stored.Key)}
		}
		return nil
	}
	if table.fileCount++; proto.Equal(stored.Draft, draft) {
		return nil
	}
	return []replica.Record{{Key: formatPinnedFileKey(key), Value: []byte{1}, Draft: draft}}
}

// FollowPinnedChanges is called with each part of the feed, once the catalog has it.
func (p *Pinner) FollowPinnedChanges(watch *api.WatchResponse) {
	table := &p.cachePins
	if watch.GetResetCatalog() {
		p.InvalidateCachePins()
	}
	for _, changed := range watch.GetEntries() {
		key := namespace.DecodeKey(changed.GetKey())
		if directoryID, isOnPath := table.pathNames[key]; isOnPath && getSubdirectoryID(changed) != directoryID {
			p.InvalidateCachePins()
		}
		if table.directories[key.DirectoryID] {
			entry := p.catalog.Get(key)
			p.prefetcher.ApplyInBatches(p.updatePinnedFile(key, entry, true))
			if getSubdirectoryID(entry) != table.subdirectories[key] {
				p.InvalidateCachePins()
			}
		}
	}
}
