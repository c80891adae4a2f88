package kernelcompat

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/workingcopy"
)

// After ErrStale the kernel resolves the path again, but only once. The second attempt of a read-only open therefore takes
// effect at its lookup: it gets the contents and permissions that it has found there, whatever has changed since.

const maxStaleReads = 4096

// StaleRead is a read-only open that has returned ErrStale.
type StaleRead struct {
	key       namespace.Key
	node      filesystem.NodeID
	expiry    time.Duration
	foundNode filesystem.NodeID // the result of the second attempt's lookup
	contentID string            // of foundNode at that lookup
	draft     *api.Draft        // has those contents, and is retained; nil if they were unpublished
}

type threadKey struct{ uid, threadID uint32 }

func (r *Retries) initStaleReads() {
	r.staleReads, _ = simplelru.NewLRU(maxStaleReads, r.releaseStaleRead) // fails only for a size below 1
}

// ClearStaleReads releases the drafts of the expected second attempts.
func (r *Retries) ClearStaleReads() { r.staleReads.Purge() }

// GetStaleRead returns the open that op repeats, or nil.
func (r *Retries) GetStaleRead(op *call.Operation) *StaleRead {
	if first, exists := r.staleReads.Peek(threadKey{op.UID, op.ThreadID}); exists && op.Start < first.expiry {
		return first
	}
	return nil
}

// addStaleRead expects the thread of op to repeat an open within RetryGrace.
func (r *Retries) addStaleRead(op *call.Operation, added *StaleRead) {
	r.EndStaleRead(op)
	added.expiry = r.monitor.Now() + RetryGrace
	r.staleReads.Add(threadKey{op.UID, op.ThreadID}, added)
	if added.draft != nil && !r.isExpiringStaleReads {
		r.isExpiringStaleReads = true
		r.monitor.Spawn(r.expireStaleReads)
	}
}

// EndStaleRead follows the second attempt of an open, or a miss, which ends it.
func (r *Retries) EndStaleRead(op *call.Operation) {
	r.staleReads.Remove(threadKey{op.UID, op.ThreadID})
}

// expireStaleReads releases the drafts of the second attempts that the kernel has refused.
func (r *Retries) expireStaleReads() {
	for !r.monitor.IsClosed() && r.staleReads.Len() > 0 {
		if _, oldest, _ := r.staleReads.GetOldest(); oldest.expiry > r.monitor.Now() {
			r.monitor.Sleep(oldest.expiry - r.monitor.Now())
		} else {
			r.staleReads.RemoveOldest()
		}
	}
	r.isExpiringStaleReads = false
}

func (r *Retries) releaseStaleRead(_ threadKey, removed *StaleRead) {
	if removed.draft != nil {
		r.config.Content.Release(removed.draft)
	}
}

// NoteRepeatedLookup records the result of a lookup by the thread that repeats first, which may be nil.
func (r *Retries) NoteRepeatedLookup(op *call.Operation, first *StaleRead, found *nodes.Node) {
	if first == nil || first.key != found.Key() || first.foundNode == found.ID() {
		return
	}
	second := &StaleRead{key: first.key, node: first.node, foundNode: found.ID(), contentID: nodes.GetContentID(found.Inode())}
	if draft := r.tree.GetView(found.Key()).GetDraft(); draft != nil && found.Link() == nodes.LinkCurrent && !workingcopy.Get(found).HasUnpublishedChanges() {
		second.draft = draft
		r.config.Content.Retain(draft)
	}
	r.addStaleRead(op, second)
}

// CheckReadOpen returns ErrStale unless a read-only open may have the node. The caller must then open a handle.
func (r *Retries) CheckReadOpen(op *call.Operation, opened *nodes.Node) error {
	first := r.GetStaleRead(op)
	isRepeated := first != nil && (first.node == opened.ID() || first.foundNode == opened.ID()) // a descriptor needs no lookup
	isOutdated := r.tree.IsOutdated(opened)
	if isRepeated && isOutdated && opened.File() == nil && first.draft != nil && first.foundNode == opened.ID() &&
		first.contentID == nodes.GetContentID(opened.Inode()) {
		opened.OpenFile(r.config.Content.Open(first.draft))
	}
	isSuperseded := opened.Link() == nodes.LinkSuperseded || r.tree.IsOrphanOfLinkedFile(opened)
	isUsable := !isOutdated || opened.File() != nil && (isRepeated || !isSuperseded) ||
		isRepeated && opened.Link() != nodes.LinkCurrent && opened.Inode() == opened.CommittedInode()
	r.EndStaleRead(op)
	if isUsable && (isRepeated || r.HasCheckedNode(op, opened, r.findOwnRetry(op, namespace.Key{}) != nil)) {
		return nil
	}
	if !op.IsRemote { // Samba repeats its open as often as necessary
		r.addStaleRead(op, &StaleRead{key: opened.Key(), node: opened.ID()})
	}
	return filesystem.ErrStale
}
