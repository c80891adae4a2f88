// Package packstore is the contract between an edge's file store and the hub's blob service.
//
// The Client owns scheduling, pacing, the choice of hub node, retries and stall detection. Time spent
// queued behind other transfers is not a stall.
//
// Invariant: a pack ID never stands for two different sets of chunks, so any call may be repeated.
package packstore

import (
	"context"
	"errors"
	"time"

	"leasefs/api"
)

// Errors that callers distinguish.
var (
	// ErrUnavailable reports that no hub node made progress for a few seconds.
	ErrUnavailable = errors.New("the blob service is unavailable")
	// ErrNotFound reports a requested chunk, or the base of an uploaded delta, that is missing or corrupt at the hub.
	ErrNotFound = errors.New("the chunk is not in the object store")
)

// Class orders transfers. A lower value goes first.
type Class int

// The classes of a transfer.
const (
	ClassAwaited  Class = iota // a person waits for the bytes
	ClassOrdinary              // a save
	ClassPrefetch
	ClassCount // of the classes above
)

// Priority orders transfers by Class, then by the shortest RemainingBytes of the whole file.
type Priority struct {
	Class          Class
	RemainingBytes uint64
}

// IsBefore reports whether p is more urgent than other.
func (p Priority) IsBefore(other Priority) bool {
	if p.Class != other.Class {
		return p.Class < other.Class
	}
	return p.RemainingBytes < other.RemainingBytes
}

// PriorityFunc returns a transfer's present priority, which can change in flight. It does not block.
type PriorityFunc func() Priority

// LinkEstimate is what the transfers so far have shown of the office's link. Rates are in bytes per second.
type LinkEstimate struct {
	UploadRate, DownloadRate float64
	RoundTrip                time.Duration
}

// ComputeUploadWindow returns the bytes in flight that fill the link if the hub answers after hubTime.
func (l LinkEstimate) ComputeUploadWindow(hubTime time.Duration) uint64 {
	return uint64(l.UploadRate * (l.RoundTrip + hubTime).Seconds())
}

// ComputeDownloadWindow is ComputeUploadWindow for the other direction.
func (l LinkEstimate) ComputeDownloadWindow(hubTime time.Duration) uint64 {
	return uint64(l.DownloadRate * (l.RoundTrip + hubTime).Seconds())
}

type sendHookKey struct{}

// WithSendHook makes a PutPack with the returned context call onSent when an attempt has put its last byte on the link.
// onSent does not block.
func WithSendHook(ctx context.Context, onSent func()) context.Context {
	return context.WithValue(ctx, sendHookKey{}, onSent)
}

// RunSendHook calls the function that WithSendHook has added to ctx, if any.
func RunSendHook(ctx context.Context) {
	if onSent, isSet := ctx.Value(sendHookKey{}).(func()); isSet {
		onSent()
	}
}

// Client reaches the blob service. It is safe for concurrent use.
type Client interface {
	// PutPack returns once chunks are verified and durable under packID. The hub expands deltas.
	// The caller never uses one packID for different chunks, so a repeated call is harmless. It does not use chunks after it returns.
	PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk, getPriority PriorityFunc) error
	// ReadChunks calls deliver once for each request as its chunk arrives, in any order, never concurrently
	// and never after returning. The requests, at most chunk.MaxPackChunkCount, may name several packs. The first
	// chunk arrives after one round trip. The caller verifies hashes. A chunk's Data is valid only during deliver.
	// An error from deliver ends the call.
	ReadChunks(ctx context.Context, requests []*api.ChunkRequest, getPriority PriorityFunc,
		deliver func(index int, chunk *api.EncodedChunk) error) error
}
