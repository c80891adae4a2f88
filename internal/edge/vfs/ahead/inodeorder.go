package ahead

// Programs that use fts(3), such as rm, chmod and find, visit a directory of over 10,000 entries in the order of its inode numbers.

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/vfs/acquire"
)

const (
	// The inode numbers of minOrderedSteps files rise by chance once in 40,320 times.
	minOrderedSteps = 8
	// maxOrderedCount is the number of entries that fts(3) sorts together.
	maxOrderedCount = 100_000
)

// inodeOrder is the last steps of a burst that were in one directory and had rising inode numbers.
type inodeOrder struct {
	directoryID string
	stepCount   int
	lastNumber  uint64
	lowestName  string

	files    []numberedFile // by inode number
	isLoaded bool
}

type numberedFile struct {
	inodeNumber uint64
	name        string
	entryBytes  int
}

func computeInodeNumber(inode *api.Inode) uint64 {
	return filesystem.ComputeInodeNumber(inode.GetFileId(), 0)
}

// followSteps returns the order that includes next, a step on a new name. A visit to a subdirectory does not end o.
func (o *inodeOrder) followSteps(next step) *inodeOrder {
	isInside := func(key namespace.Key) bool { return key.DirectoryID == o.directoryID }
	switch {
	case next.inodeNumber > o.lastNumber && isInside(next.key):
		o.stepCount, o.lastNumber, o.lowestName = o.stepCount+1, next.inodeNumber, min(o.lowestName, next.key.Name)
	case o.stepCount < minOrderedSteps || next.inodeNumber != 0 && isInside(next.key) || !slices.ContainsFunc(next.path, isInside):
		return &inodeOrder{directoryID: next.key.DirectoryID, stepCount: 1, lastNumber: next.inodeNumber, lowestName: next.key.Name}
	}
	return o
}

// restartOrderedWalk reports whether the last miss of b continues an inodeOrder. If so, the walk follows that order.
func (b *burst) restartOrderedWalk() bool {
	w, order := &b.walk, b.order
	if order.stepCount < minOrderedSteps || b.lastMiss.key.DirectoryID != order.directoryID {
		return false
	}
	if w.order == nil { // the leases of the other walk would use up the budget
		clear(b.held)
		b.heldCount = 0
	}
	w.pending, w.order, w.lastNumber, w.scanCount, w.serial = nil, order, order.lastNumber, 0, w.serial+1
	return true
}

// visitOrderedFiles may block. It asks for the leases of the next files in the order of the walk.
func (p *Planner) visitOrderedFiles(b *burst) {
	w, order := &b.walk, b.walk.order
	if !order.isLoaded {
		order.files, order.isLoaded = p.loadOrderedFiles(b, order), true
		return
	}
	batch := acquire.Batch{DirectoryID: order.directoryID, User: b.user, IncludesCompanions: b.scope.opensFiles, RecallsIdle: true}
	files, byteCount := w.listOrderedFiles(), 0
	for _, file := range files[:min(len(files), pageLength, b.getBudget()-1)] {
		if w.lastNumber = file.inodeNumber; p.isNeeded(b, namespace.Key{DirectoryID: order.directoryID, Name: file.name}) {
			batch.Names, byteCount = append(batch.Names, file.name), byteCount+file.entryBytes
		}
		if byteCount >= maxRequestBytes {
			break
		}
	}
	if w.scanCount += pageLength; len(batch.Names) > 0 {
		w.scanCount = 0
		p.startRequest(b, batch, 0)
	}
}

// listOrderedFiles returns the files that an ordered walk has yet to visit.
func (w *walk) listOrderedFiles() []numberedFile {
	index, _ := slices.BinarySearchFunc(w.order.files, w.lastNumber+1, func(file numberedFile, number uint64) int { return cmp.Compare(file.inodeNumber, number) })
	return w.order.files[index:]
}

// loadOrderedFiles blocks. Of a directory beyond maxOrderedCount, it returns the files from about the lowest name of order on.
func (p *Planner) loadOrderedFiles(b *burst, order *inodeOrder) (files []numberedFile) {
	position := walkPosition{Key: namespace.Key{DirectoryID: order.directoryID}}
	for b.isActive && (len(files) < maxOrderedCount || files[pageLength].name < order.lowestName) {
		if len(files) >= maxOrderedCount {
			files = files[pageLength:]
		}
		entries, err := p.readPage([]walkPosition{position}, pageLength)
		for _, entry := range entries {
			if position.Name = entry.GetKey().GetName(); entry.GetInode() != nil && !entry.GetHidden() && b.scope.includes(entry) {
				files = append(files, numberedFile{computeInodeNumber(entry.GetInode()), position.Name, proto.Size(entry)})
			}
		}
		if err != nil || len(entries) < pageLength {
			break
		}
	}
	slices.SortFunc(files, func(a, b numberedFile) int { return cmp.Compare(a.inodeNumber, b.inodeNumber) })
	return files
}
