package clientcache

import (
	"fmt"
	"slices"
	"sync"

	"leasefs/internal/core/filesystem"
)

// Samba grants write caching although a local program has the file open. The break follows the client's first request, so one call
// of its program can still change a cached page, which the client then writes back whole. A local write cannot wait for that,
// because it holds the inode lock that the write-back needs. So the write-back changes only the bytes that the client has changed.
// That call begins before the break, which precedes the reply to the page's read. So it is concurrent with every local write
// that the page lacks. Nothing proves that of a page that the client has not read, so such a page is written as it is.

// maxCachedPages bounds the reads of one file between a break and its acknowledgement.
const maxCachedPages = 64 << 20 / clientPageBytes

// cachedPages is what one connection has cached of a file that a local program writes, until it has given up write caching.
type cachedPages struct {
	mutex sync.Mutex
	pages map[uint64][]byte // by offset; the bytes of the first read since the client last wrote that page
}

// listSiblings returns the handles that share the client's cache with f, and f itself.
func (f *File) listSiblings() []*File {
	f.breaker.mutex.Lock()
	defer f.breaker.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(f.breaker.filesByNode[f.open.Node]), func(other *File) bool { return other.processID != f.processID })
}

// startPageTracking precedes the first access of a client that caches writes beside a local program.
func (f *File) startPageTracking() {
	siblings, tracked := f.listSiblings(), &cachedPages{pages: map[uint64][]byte{}}
	for _, sibling := range siblings {
		if existing := sibling.pages.Load(); existing != nil {
			tracked = existing
		}
	}
	for _, sibling := range siblings {
		sibling.pages.Store(tracked)
	}
}

// EndPageTracking precedes a truncation or a fallocate by the client, which has written back its pages before it.
func (f *File) EndPageTracking() {
	if f != nil {
		for _, sibling := range f.listSiblings() {
			sibling.pages.Store(nil)
		}
	}
}

// getCachedPages returns nil unless the client can still write back an outdated page.
func (f *File) getCachedPages() *cachedPages {
	if f == nil || f.pages.Load() == nil {
		return nil
	}
	grants, err := f.breaker.server.ListGrants(f.open.Inode)
	if f.breaker.logError(err); !slices.ContainsFunc(grants, func(grant Grant) bool { return grant.ProcessID == f.processID && grant.State&Write != 0 }) {
		f.EndPageTracking()
	}
	return f.pages.Load()
}

// RecordRead precedes the reply to a read at offset.
func (f *File) RecordRead(offset uint64, data []byte) error {
	cached := f.getCachedPages()
	if cached == nil || offset%clientPageBytes != 0 {
		return nil
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	for page := range slices.Chunk(data, clientPageBytes) {
		if len(cached.pages) >= maxCachedPages {
			return fmt.Errorf("an SMB client has read %d pages and not acknowledged its break: %w", maxCachedPages, filesystem.ErrUnavailable)
		}
		if cached.pages[offset] == nil {
			cached.pages[offset] = slices.Clone(page)
		}
		offset += clientPageBytes
	}
	return nil
}

// MergeWrite follows PrepareAccess, and requires that no local write runs. It calls write with data, in which the file's present
// bytes replace those that the client writes back unchanged. It reads them with read.
func (f *File) MergeWrite(offset uint64, data []byte, read, write func([]byte) (int, error)) (byteCount int, err error) {
	cached := f.getCachedPages()
	if cached == nil {
		return write(data)
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	merged := data
	if offset%clientPageBytes == 0 && len(cached.pages) > 0 {
		merged = make([]byte, len(data))
		if _, err := read(merged); err != nil {
			return 0, err
		}
		for start := 0; start < len(data); start += clientPageBytes {
			end := min(start+clientPageBytes, len(data))
			mergePage(cached.pages[offset+uint64(start)], data[start:end], merged[start:end])
		}
	}
	byteCount, err = write(merged)
	end := offset + uint64(byteCount)
	for pageOffset := offset - offset%clientPageBytes; pageOffset < end; pageOffset += clientPageBytes {
		delete(cached.pages, pageOffset)
	}
	return byteCount, err
}

// mergePage copies to present the bytes of written that differ from original, which the client has read of that page.
func mergePage(original, written, present []byte) {
	isWriteBack := len(written) >= len(original)
	for index, value := range written {
		if !isWriteBack || index >= len(original) || value != original[index] {
			present[index] = value
		}
	}
}
