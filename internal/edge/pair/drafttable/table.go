// Package drafttable counts a machine's references to drafts, and tracks where the bytes of each are durable:
// on this disk, on the standby or at the hub. It follows the locking rule of package monitor.
//
// Invariant: a draft stays retained until no crash can restore a record that has it.
package drafttable

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/net/wire"
)

const (
	// MaxParallelCopyCount bounds the drafts that one task copies to the standby or the hub at a time.
	MaxParallelCopyCount = 8
	// maxIdleCount bounds the drafts that are remembered between ReplicateDraft and Apply.
	// An evicted one is replicated again.
	maxIdleCount = 4096
)

// Content holds the bytes of drafts.
type Content interface {
	content.Staging
	content.PipelinedUploader
}

// Table has an Entry for each draft that a record or a task refers to.
type Table struct {
	monitor     *monitor.Monitor
	content     Content
	onDiskError func(error)

	held      map[Digest]*Entry
	idle      *simplelru.LRU[Digest, *Entry]
	nextFlush Flush
	damaged   []*Entry // failed their verification
	// lacksBytes lasts from the detection of a damaged draft until a repair or a snapshot.
	lacksBytes bool
}

// New returns an empty Table. onDiskError must close the monitor, because a retried fsync can succeed without the data.
func New(monitor *monitor.Monitor, content Content, onDiskError func(error)) (*Table, error) {
	idle, err := simplelru.NewLRU[Digest, *Entry](maxIdleCount, nil)
	if err != nil {
		return nil, err
	}
	return &Table{monitor: monitor, content: content, onDiskError: onDiskError, held: map[Digest]*Entry{}, idle: idle}, nil
}

// Hold returns the Entry of draft, with a reference that the caller releases.
func (t *Table) Hold(draft *api.Draft) *Entry {
	digest := Digest(sha256.Sum256(wire.MustMarshal(draft)))
	held := t.held[digest]
	if held == nil {
		if held, _ = t.idle.Peek(digest); held == nil {
			held = &Entry{draft: draft, digest: digest, firstPosition: math.MaxUint64}
			if len(draft.GetSegments()) == 0 {
				held.isSynced, held.uploaded = true, draft
			}
		}
		t.idle.Remove(digest)
		t.held[digest] = held
		t.content.Retain(draft)
	}
	held.referenceCount++
	return held
}

// Release drops one reference to each of entries.
func (t *Table) Release(entries ...*Entry) {
	for _, held := range entries {
		if held.referenceCount--; held.referenceCount == 0 {
			delete(t.held, held.digest)
			t.idle.Add(held.digest, held)
			t.content.Release(held.draft)
		}
	}
}

// Find returns nil unless the draft with digest is held.
func (t *Table) Find(digest Digest) *Entry { return t.held[digest] }

// CountHeld returns the number of drafts with references.
func (t *Table) CountHeld() int { return len(t.held) }

// ForgetIdle discards what is known of the drafts without references.
func (t *Table) ForgetIdle() { t.idle.Purge() }

// Sync blocks until the draft is fsynced on this machine.
func (t *Table) Sync(held *Entry) (err error) {
	if held.isSynced {
		return nil
	}
	t.monitor.RunUnlocked(func() { err = t.content.Sync(held.draft) })
	if err == nil {
		held.isSynced = true
		return nil
	}
	err = fmt.Errorf("fsync a draft of %d bytes: %w", held.draft.GetSize(), err)
	if !errors.Is(err, content.ErrCorrupt) && !errors.Is(err, content.ErrNoSpace) {
		t.onDiskError(err)
	}
	return err
}

// Log may block. It reports whether the bytes of held become durable with the next batch.
func (t *Table) Log(held *Entry) bool {
	if !held.isSynced {
		var isLogged bool
		t.monitor.RunUnlocked(func() { isLogged = t.content.Log(held.draft) })
		if isLogged {
			held.isLogged, held.isSynced = true, true
		}
	}
	return held.isLogged
}
