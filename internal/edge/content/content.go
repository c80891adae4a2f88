// Package content is the contract between an edge's protocol code and the storage of file bytes.
//
// Invariant: the bytes of a retained Draft or an open File are never evicted, and bytes that fail
// verification are never returned.
package content

import (
	"errors"
	"io"
	"sync/atomic"

	"leasefs/api"
)

// Errors that callers distinguish.
var (
	ErrNoSpace     = errors.New("no space for uncommitted data")
	ErrUnavailable = errors.New("content is not cached and the hub is unreachable")
	// ErrCorrupt reports bytes of which no reachable copy passes verification.
	ErrCorrupt = errors.New("content is corrupt or missing in every reachable copy")
)

// Store holds one machine's staged and cached bytes. It is safe for concurrent use.
// Open, Retain, Release and Prefetch return without waiting for a disk or the network.
type Store interface {
	// Open returns a private working copy of draft.
	Open(draft *api.Draft) File
	// Retain keeps the staged bytes of draft until the matching Release. Calls are counted.
	Retain(draft *api.Draft)
	// Release undoes one Retain. Staged bytes without references are deleted.
	Release(draft *api.Draft)
	// Upload makes draft durable in the object store and leaves its bytes in the cache. It returns an
	// error when the hub makes no progress for a few seconds; another call resumes by chunk.
	// A draft without staged changes returns its base at once.
	Upload(draft *api.Draft, transfer *Transfer) (*api.Content, error)
	// Prefetch starts to fetch content in the background. A chunk that several calls or readers need is fetched
	// once, at the highest of their priorities.
	Prefetch(content *api.Content, urgency Urgency) Fetch
	// GetUsage returns the limit of the cache and the bytes that can still be staged.
	GetUsage() (totalBytes, freeBytes uint64)
	// GetCacheSpace returns, without blocking, the size of the cache less its pins, and how much of that can
	// be filled without an eviction.
	GetCacheSpace() (capacityBytes, freeBytes uint64)
	// GetPinLimit returns the total size of the bases of pinned drafts that the cache can hold.
	GetPinLimit() uint64
	// GetPinProgress returns, without blocking, how much of the base of a retained, pinned draft is cached,
	// and whether it is left out because the others fill the limit.
	GetPinProgress(base *api.Content) (cachedBytes uint64, isOverLimit bool)
}

// File is a mutable file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	// Truncate sets the size. It does not block.
	Truncate(size uint64)
	// ZeroRange turns the part of [start, end) that is within the size into a hole. It does not block.
	ZeroRange(start, end uint64)
	// Size does not block.
	Size() uint64
	// Snapshot returns the present state, retained once for the caller. It does not block.
	Snapshot() *api.Draft
	// Close discards what no snapshot retains. It does not block, and calls in progress may finish or fail.
	Close()
}

// Urgency says why content is fetched before it is read.
type Urgency int

// The urgencies, lowest first. With the first two, short files arrive in the order of the requests. The others
// compete with reads, the shortest remainder first.
const (
	UrgencyIdle     Urgency = iota // uses only idle link time
	UrgencyExpected                // a running program will probably read it soon
	UrgencyOpening                 // a user waits to open it; only the first few MiB that are missing are fetched
	UrgencyAwaited                 // a user waits for its upload
)

// Fetch is one call of Prefetch. The caller may drop it.
type Fetch interface {
	// Cancel stops the downloads that nobody else needs. It does not block, and may be repeated.
	Cancel()
	// Wait blocks until the content is cached, a download has failed, or all calls for this content and urgency
	// are canceled. It returns the size of the chunks that those calls requested from the hub.
	Wait() (requestedBytes uint64, err error)
}

// FinishedFetch is a Fetch that ended without a download.
type FinishedFetch struct{ Err error }

// Cancel implements Fetch.
func (FinishedFetch) Cancel() {}

// Wait implements Fetch.
func (f FinishedFetch) Wait() (requestedBytes uint64, err error) { return 0, f.Err }

// Transfer lets the caller steer and observe an Upload in progress.
type Transfer struct {
	IsAwaited      atomic.Bool   // a person waits for the upload
	RemainingBytes atomic.Uint64 // written by the Store
	// Partial is the prefix of the file that is durable so far, written by the Store. An office that
	// waits for the file passes it to Prefetch, and so downloads while the holder uploads.
	Partial atomic.Pointer[api.Content]
	// IgnoreStored makes the Store upload chunks again instead of reusing their packs.
	IgnoreStored bool
	// Parent is set for one of several concurrent uploads. It is awaited with its Parent, and adds to its RemainingBytes.
	Parent *Transfer
}

// HasWaiter reports whether t or its Parent is awaited.
func (t *Transfer) HasWaiter() bool {
	return t.IsAwaited.Load() || t.Parent != nil && t.Parent.HasWaiter()
}

// SetRemainingBytes changes RemainingBytes, and that of the Parent by as much.
func (t *Transfer) SetRemainingBytes(byteCount uint64) {
	if previous := t.RemainingBytes.Swap(byteCount); t.Parent != nil {
		t.Parent.AddRemainingBytes(int64(byteCount - previous))
	}
}

// AddRemainingBytes adds difference to RemainingBytes and to that of the Parent. Neither falls below 0,
// since a pipelined upload may still be running when the next one sets them.
func (t *Transfer) AddRemainingBytes(difference int64) {
	for isStored := false; !isStored; {
		previous := t.RemainingBytes.Load()
		isStored = t.RemainingBytes.CompareAndSwap(previous, uint64(max(int64(previous)+difference, 0)))
	}
	if t.Parent != nil {
		t.Parent.AddRemainingBytes(difference)
	}
}

// SentFunc is called when a request that is sent now should reach the hub as the last of packIDs becomes durable.
// root is the result of the upload unless that fails.
type SentFunc func(root *api.Content, packIDs []string)

// PipelinedUploader saves a round trip for a request that lets the hub wait for packs.
type PipelinedUploader interface {
	// UploadPipelined is Store.Upload. Before it returns, it calls onSent at most once, unless that is nil.
	UploadPipelined(draft *api.Draft, transfer *Transfer, onSent SentFunc) (*api.Content, error)
}

// NewDraft returns the Draft of committed content.
func NewDraft(content *api.Content) *api.Draft {
	return &api.Draft{Size: content.GetSize(), Base: content}
}

// ChunkLister is implemented by each Store whose manifests can have a depth above 0.
type ChunkLister interface {
	// ListChunks blocks, and returns the data chunks and holes of root in order.
	ListChunks(root *api.Content) ([]*api.ChunkRef, error)
}

// ChunkReceiver is implemented by a Store that can take chunks from a response of the hub.
type ChunkReceiver interface {
	// AddChunks blocks. It caches those of chunks that root lists and that have their hash.
	AddChunks(root *api.Content, chunks []*api.EncodedChunk)
}
