package drafttable

import (
	"crypto/sha256"

	"leasefs/api"
)

// Digest identifies a draft by its encoding.
type Digest [sha256.Size]byte

// Entry says where the staged bytes of a draft are durable. Equal drafts share one.
type Entry struct {
	draft          *api.Draft
	digest         Digest
	referenceCount int // the draft is retained while this is positive
	// firstPosition is that of the first batch with the draft, or 0 if that precedes the primary term.
	firstPosition uint64

	isSynced  bool
	isLogged  bool
	isCorrupt bool

	replicatingTo, replicatedTo uint64 // stream IDs

	isUploading        bool
	uploaded           *api.Draft
	uploadFailureCount int
	ignoresStored      bool       // the next upload reuses no pack
	sent               *api.Draft // the result of the upload in progress, once only sentPackIDs are in flight
	sentPackIDs        []string
	wasSent            bool // sent has been set
}

// Draft returns the same address for the life of the Entry. It needs no mutex.
func (e *Entry) Draft() *api.Draft { return e.draft }

// Digest is the argument of Table.Find.
func (e *Entry) Digest() Digest { return e.digest }

// Retain adds a reference to an Entry that has one.
func (e *Entry) Retain() { e.referenceCount++ }

// ResetFirstPosition makes the draft precede all batches of a new primary term.
func (e *Entry) ResetFirstPosition() { e.firstPosition = 0 }

// IsSynced reports that a record that is applied now cannot become durable on this machine without the bytes.
func (e *Entry) IsSynced() bool { return e.isSynced }

// IsLogged reports whether Table.Log has moved the bytes into the store of the records.
func (e *Entry) IsLogged() bool { return e.isLogged }

// IsCorrupt reports bytes that no retry can copy. They must not block other saves.
func (e *Entry) IsCorrupt() bool { return e.isCorrupt }

// SetCorrupt records the outcome of the latest attempt to copy the bytes.
func (e *Entry) SetCorrupt(isCorrupt bool) { e.isCorrupt = isCorrupt }

// IsReplicatedTo reports whether the stream with streamID has nothing more to copy of the draft.
func (e *Entry) IsReplicatedTo(streamID uint64) bool {
	return len(e.draft.GetSegments()) == 0 || e.replicatedTo == streamID
}

// BeginReplication returns true at most once for each stream. The caller must then copy the bytes, or end the stream.
func (e *Entry) BeginReplication(streamID uint64) bool {
	if e.IsReplicatedTo(streamID) || e.replicatingTo == streamID {
		return false
	}
	e.replicatingTo = streamID
	return true
}

// MarkReplicated makes IsReplicatedTo return true.
func (e *Entry) MarkReplicated(streamID uint64) { e.replicatedTo = streamID }
