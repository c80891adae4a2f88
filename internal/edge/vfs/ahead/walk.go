package ahead

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/vfs/acquire"
)

const (
	// One request has at most pageLength names, whose entries have about maxRequestBytes.
	pageLength      = 256
	maxRequestBytes = 512 << 10
	maxRequestCount = 64
	// A walk ends after maxScanCount entries in a row that the burst has no use for.
	maxScanCount = 4 * maxAheadCount
)

// walk visits the names of a burst's scope in the order of a depth-first traversal that continues after its last miss.
type walk struct {
	pending      []walkPosition
	isVisited    map[string]bool // by directory ID
	scanCount    int
	serial       int // rises with each restart
	isRunning    bool
	requestCount int
	// If order is set, the walk instead visits its files after lastNumber.
	order      *inodeOrder
	lastNumber uint64
}

// walkPosition is a directory, and the name after which the walk continues there.
type walkPosition struct {
	namespace.Key
	descends bool
}

// restartWalk continues the walk after the last miss of b, and then wraps around.
func (b *burst) restartWalk() {
	path, w := b.lastMiss.path, &b.walk
	top := b.scope.findTop(path)
	w.pending, w.isVisited, w.scanCount, w.serial = nil, map[string]bool{}, 0, w.serial+1
	w.order = nil
	var wrapped []walkPosition
	for index, key := range path[:max(top, 0)+1] {
		if w.isVisited[key.DirectoryID] = true; key.Name == "" && b.lastMiss.kind == stepDirectoryRemoval {
			continue
		}
		w.pending = append(w.pending, walkPosition{key, top >= 0})
		if key.Name != "" {
			wrapped = append(wrapped, walkPosition{key.Directory(), top >= 0})
		}
		if index == 0 { // a program opens files in any order
			for _, directoryID := range b.scope.openedIDs {
				w.pending = append(w.pending, walkPosition{Key: namespace.Key{DirectoryID: directoryID}})
			}
		}
	}
	w.pending = append(w.pending, wrapped...)
}

// continueWalk starts the task of the walk, if it has names to visit and the budget for a request.
func (p *Planner) continueWalk(b *burst) {
	if !b.walk.isRunning && canWalk(b) {
		b.walk.isRunning = true
		p.monitor.Spawn(func() {
			for canWalk(b) && !p.monitor.IsClosed() {
				if b.walk.order != nil {
					p.visitOrderedFiles(b)
				} else {
					p.visitPage(b)
				}
			}
			b.walk.isRunning = false
		})
	}
}

func canWalk(b *burst) bool {
	hasNames := len(b.walk.pending) > 0 || b.walk.order != nil && (!b.walk.order.isLoaded || len(b.walk.listOrderedFiles()) > 0)
	return b.isActive && hasNames && b.walk.scanCount < maxScanCount && b.walk.requestCount < maxRequestCount && b.getBudget() > pageLength/2
}

// visitPage blocks while it reads the next entries of the walk, and asks for their leases in the background.
func (p *Planner) visitPage(b *burst) {
	w := &b.walk
	position, serial, length := w.pending[0], w.serial, min(pageLength, b.getBudget()-1)
	entries, err := p.readPage(w.pending, length)
	if serial != w.serial {
		return
	}
	if w.pending = w.pending[1:]; err != nil {
		w.pending = nil
		return
	}
	batch := acquire.Batch{DirectoryID: position.DirectoryID, User: b.user, IncludesCompanions: b.scope.opensFiles, RecallsIdle: true}
	var next []walkPosition
	existingCount, byteCount, isFirstPage, isLastPage := 0, 0, position.Name == "", len(entries) < length
	for _, entry := range entries {
		if byteCount >= maxRequestBytes {
			isLastPage = false
			break
		}
		key, inode := namespace.DecodeKey(entry.GetKey()), entry.GetInode()
		if position.Name, w.scanCount = key.Name, w.scanCount+1; inode == nil || entry.GetHidden() {
			continue
		}
		if existingCount++; namespace.IsDirectory(inode) && position.descends && !w.isVisited[inode.GetFileId()] && (!b.isUsed[key] || !b.scope.removesTree) {
			w.isVisited[inode.GetFileId()], next = true, append(next, walkPosition{namespace.Key{DirectoryID: inode.GetFileId()}, true})
		}
		if b.scope.includes(entry) && p.isNeeded(b, key) {
			batch.Names, byteCount = append(batch.Names, key.Name), byteCount+proto.Size(entry)
		}
	}
	if !isLastPage {
		next = append(next, position)
	}
	w.pending = slices.Concat(next, w.pending)
	directoryCost := 0
	if isFirstPage && isLastPage && position.descends && b.scope.removesTree && p.canRequest(position.Directory()) {
		batch.IncludesDirectory, directoryCost = true, 1+existingCount-len(batch.Names)
	}
	if len(batch.Names) > 0 || batch.IncludesDirectory {
		w.scanCount = 0
		p.startRequest(b, batch, directoryCost)
	}
}

// isNeeded reports whether b should ask for key, a name in its scope.
func (p *Planner) isNeeded(b *burst, key namespace.Key) bool {
	return !b.isUsed[key] && p.canRequest(key) && !p.config.Patterns.IsMutex(key.Name) && !namespace.IsJournalName(key.Name)
}

// readPage blocks. It returns the entries after the first of positions. If that is not listed, it lists the next directories too.
func (p *Planner) readPage(positions []walkPosition, length int) (entries []*api.Entry, err error) {
	var unlistedIDs []string
	positions = slices.Clone(positions[:min(len(positions), maxRequestCount)])
	err = p.monitor.RunUnlocked(func() error {
		if p.catalog.IsListed(positions[0].DirectoryID) {
			entries = p.catalog.ListEntries(positions[0].Key, length)
			return nil
		}
		for _, position := range positions {
			if !p.catalog.IsListed(position.DirectoryID) {
				unlistedIDs = append(unlistedIDs, position.DirectoryID)
			}
		}
		return nil
	})
	if err != nil || unlistedIDs == nil {
		return entries, err
	}
	if err := p.listings.LoadDirectories(unlistedIDs); err != nil {
		return nil, err
	}
	err = p.monitor.RunUnlocked(func() error {
		entries = p.catalog.ListEntries(positions[0].Key, length)
		return nil
	})
	return entries, err
}
