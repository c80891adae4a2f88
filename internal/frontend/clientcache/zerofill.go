package clientcache

import (
	"errors"
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
)

// Linux 6.12's client takes the bytes beyond the size that it knew before an open for zeros, until it has processed a break.
// It has that size from an earlier query, or from its handle of an older version. It clips its reads to that size, sends
// none for a page beyond it, and writes such a page back whole.
//
// Samba reads a file's DOS attributes for each reply that has its size. It also does so once before it opens or closes
// a descriptor, and the client learns no size from that, nor from the replies to a rename or a change of attributes.

const (
	// breakProcessingTime stands for the acknowledgement, which the client sends only after its reads have ended.
	breakProcessingTime = 200 * time.Millisecond
	clientPageBytes     = 4096
	// sizeReportLifetime exceeds the usual values of actimeo. A client that has evicted a file opens it without a query.
	sizeReportLifetime = time.Minute
	// defaultReportLifetime exceeds the default of actimeo.
	defaultReportLifetime = 1500 * time.Millisecond
	maxSizeReports        = 1 << 17
)

type clientInode struct {
	client filesystem.ClientID
	inode  uint64
}

type sizeReport struct {
	size uint64
	time time.Time
}

type sizeReports struct {
	previous, latest sizeReport
	shorter          sizeReport // the last one before the file grew
	changeTime       time.Time  // of the client's last rename or change of attributes
}

func newClientInode(client filesystem.ClientID, file filesystem.Attributes) clientInode {
	return clientInode{client, filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)}
}

// updateSizeReports does nothing for a client that is known not to be Linux's.
func (b *Breaker) updateSizeReports(key clientInode, update func(*sizeReports)) {
	if !b.server.AllowsCaching() || !b.mayRetainCaches(key.client) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	reports, _ := b.sizeReports.Get(key)
	update(&reports)
	b.sizeReports.Add(key, reports)
}

func (r *sizeReports) discardLatest() { r.latest = r.previous }

// RecordSizeReport follows each read of the DOS attributes of file by the process of client.
func (b *Breaker) RecordSizeReport(client filesystem.ClientID, file filesystem.Attributes) {
	b.updateSizeReports(newClientInode(client, file), func(reports *sizeReports) {
		if reports.latest.size < file.Size {
			reports.shorter = reports.latest
		}
		reports.previous, reports.latest = reports.latest, sizeReport{file.Size, time.Now()}
	})
}

// RecordAttributeChange precedes a rename of file, or a change of its attributes, by the process of client.
func (b *Breaker) RecordAttributeChange(client filesystem.ClientID, file filesystem.Attributes) {
	b.updateSizeReports(newClientInode(client, file), func(reports *sizeReports) { reports.changeTime = time.Now() })
}

// DiscardSizeReport precedes each attempt by the process of client to open file.
func (b *Breaker) DiscardSizeReport(client filesystem.ClientID, file filesystem.Attributes) {
	b.updateSizeReports(newClientInode(client, file), (*sizeReports).discardLatest)
}

// RecordOwnSize notes that the handle's client has made the file at least size bytes long.
func (f *File) RecordOwnSize(size uint64) {
	if f != nil {
		f.breaker.updateSizeReports(f.getClientInode(), func(reports *sizeReports) {
			for _, report := range []*sizeReport{&reports.previous, &reports.latest, &reports.shorter} {
				report.size = max(report.size, size)
			}
		})
	}
}

func (f *File) getClientInode() clientInode { return clientInode{f.open.Client, f.open.Inode} }

// findKnownSize requires the mutex. It returns the size that the client of file knew before the open, but at most the present one.
func (b *Breaker) findKnownSize(file *File) uint64 {
	knownSize := file.open.Size
	if !file.connection.mayRetainCaches() { // its reports have not been updated since that is known
		return knownSize
	}
	reports, _ := b.sizeReports.Peek(file.getClientInode())
	if time.Since(reports.latest.time) < sizeReportLifetime {
		knownSize = min(knownSize, reports.latest.size)
	}
	if time.Since(reports.shorter.time) < defaultReportLifetime && reports.changeTime.After(reports.shorter.time) {
		knownSize = min(knownSize, reports.shorter.size)
	}
	for _, other := range b.filesByInode[file.open.Inode] {
		if other.processID == file.processID && other.open.Node != file.open.Node { // the client queries the size through that handle
			knownSize = min(knownSize, max(other.open.Size, reports.shorter.size))
		}
	}
	return knownSize
}

// mayFillZeros reports whether the handle's client needs a break to learn that the file has grown.
func (f *File) mayFillZeros() bool {
	return f.knownSize < f.open.Size && f.connection.hasOnlyLinuxKeys()
}

// checkKnownSize returns the error of an open after which the client would fill a page with zeros, without any request.
func (f *File) checkKnownSize() error {
	if knownPageCount := (f.knownSize + clientPageBytes - 1) / clientPageBytes; f.open.Size <= knownPageCount*clientPageBytes {
		return nil
	}
	grants, _ := f.breaker.server.ListGrants(f.open.Inode) // checkInode logs the error
	// The last close of any handle carries out a pending deletion, and an open named stream shows as a query-only handle of its file.
	hasOtherHandles := slices.ContainsFunc(grants, func(grant Grant) bool { return !grant.IsQueryOnly }) ||
		len(grants) > 0 && (f.open.HasStreams || f.breaker.IsDeletionPending(f.open.Inode))
	if err := f.breaker.control.RenumberGrownFile(f.open.Handle, hasOtherHandles); errors.Is(err, filesystem.ErrStale) || f.mayFillZeros() {
		return err
	}
	return nil
}

// MustFailRead may block, and follows PrepareAccess. It reports whether the client would append zeros to a read that ends at endOffset.
// The client repeats a failed read-ahead, by then with the right size. Any client may end one at a page's end, so that fails only once.
func (f *File) MustFailRead(endOffset uint64) bool {
	if f == nil || endOffset != f.knownSize || !f.mayFillZeros() {
		return false
	}
	// Samba's table shows the break of a read lease before the client has it.
	isCaching := time.Since(f.firstBreakTime) < breakProcessingTime || slices.Contains(f.breaker.checkInode(f.open.Inode).staleProcessIDs, f.processID)
	if !isCaching || endOffset%clientPageBytes == 0 && f.hasFailedRead.Swap(true) {
		return false
	}
	time.Sleep(breakProcessingTime)
	return true
}

// MustFailWrite follows PrepareAccess. It reports whether data appends to the file, and has zeros for the bytes of its last page.
// That needs the first handle of a connection, whose open precedes the lease key that identifies the client.
func (f *File) MustFailWrite(offset uint64, data []byte) bool {
	if f == nil || !f.mayFillZeros() {
		return false
	}
	size := f.open.Size
	pageOffset := size - size%clientPageBytes
	return pageOffset >= max(offset, f.knownSize) && pageOffset < size && size < offset+uint64(len(data)) && slices.Max(data[pageOffset-offset:size-offset]) == 0
}
