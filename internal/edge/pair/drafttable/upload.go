package drafttable

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

const uploadRetryDelay = 200 * time.Millisecond

// Uploaded returns an equivalent draft whose bytes are in the object store, or nil.
func (e *Entry) Uploaded() *api.Draft { return e.uploaded }

// GetHubDraft returns the draft for a record at the hub, or nil. The hub must not store that before it has awaitedPackIDs.
func (e *Entry) GetHubDraft() (draft *api.Draft, awaitedPackIDs []string) {
	if e.uploaded != nil {
		return e.uploaded, nil
	}
	return e.sent, e.sentPackIDs
}

// UploadFailureCount counts the failures since the last upload that succeeded.
func (e *Entry) UploadFailureCount() int { return e.uploadFailureCount }

// NeedsUploadBeforeRecord reports whether the hub must have the bytes before it stores a record with the draft, given that
// the batches up to durablePosition are in two places. A draft that is uploaded again may have had the hub as its second
// place, so its record there must not lose the bytes.
func (e *Entry) NeedsUploadBeforeRecord(durablePosition uint64) bool {
	return e.uploaded == nil && e.sent == nil && !e.isCorrupt && (e.firstPosition > durablePosition || e.ignoresStored || e.wasSent)
}

// ForgetUpload has the draft uploaded again, because it may name a condemned pack. A draft without staged
// bytes is given up the second time: it holds nothing that the hub did not have.
func (e *Entry) ForgetUpload() {
	e.isCorrupt = e.isCorrupt || e.ignoresStored && len(e.draft.GetSegments()) == 0
	e.uploaded, e.ignoresStored = nil, true
}

// StartUpload makes one attempt to upload the draft in the background.
func (t *Table) StartUpload(held *Entry, isAwaited bool) {
	if held.uploaded != nil || held.isUploading || held.isCorrupt {
		return
	}
	held.isUploading = true
	held.Retain()
	transfer := &content.Transfer{IgnoreStored: held.ignoresStored}
	transfer.IsAwaited.Store(isAwaited)
	var onSent content.SentFunc
	if isAwaited && held.uploadFailureCount == 0 && !held.ignoresStored {
		onSent = func(root *api.Content, packIDs []string) {
			t.monitor.Lock()
			defer t.monitor.Unlock()
			held.sent, held.sentPackIDs, held.wasSent = content.NewDraft(root), packIDs, true
			t.monitor.WorkDue.Broadcast()
			t.monitor.ProgressMade.Broadcast()
		}
	}
	t.monitor.Spawn(func() {
		var stored *api.Content
		var err error
		t.monitor.RunUnlocked(func() { stored, err = t.content.UploadPipelined(held.draft, transfer, onSent) })
		if held.sent, held.sentPackIDs = nil, nil; err == nil {
			held.uploaded, held.uploadFailureCount = content.NewDraft(stored), 0
		} else {
			t.monitor.Logger.Warn("cannot upload a save in write-through mode", "size", held.draft.GetSize(), "error", err)
			held.isCorrupt = errors.Is(err, content.ErrCorrupt)
			held.uploadFailureCount++
			t.monitor.Sleep(uploadRetryDelay)
		}
		held.isUploading = false
		t.Release(held)
		t.monitor.WorkDue.Broadcast()
		t.monitor.ProgressMade.Broadcast()
	})
}
