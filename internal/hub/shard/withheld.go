package shard

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

const (
	// maxWithheldBytes bounds the withheld records in memory. Polls read the others from the stored feed.
	maxWithheldBytes = 4 << 20
	// withheldArchiveTimeout bounds one wait for the archive of commits whose calls have ended.
	withheldArchiveTimeout = 5 * time.Minute
)

// withheldFeed has the applied records that feed does not have yet: the first commit that the archive lacks, and all after it.
// So the position of feed, which polls, heartbeats and barriers use, never includes a commit that a rebuilt hub would lack.
// Reads get the previous heads of those commits. A new leader withholds nothing from earlier terms; see journal/archived-commits.md.
//
// It wraps the shard's Archive, and learns from each wait how far that is.
type withheldFeed struct {
	Archive // nil: nothing is withheld
	term    *term
	feed    *feed

	appliedPosition, archivedPosition uint64
	commitPositions                   []uint64         // of the commits above archivedPosition, ascending
	records                           []withheldRecord // the last ones up to appliedPosition
	recordBytes                       int
	heads                             []*withheldHead            // in the order of their positions
	headsByDirectory                  map[string][]*withheldHead // likewise
	changed                           sched.Cond                 // appliedPosition or the position of feed has risen
}

type withheldRecord struct {
	record          *api.FeedRecord
	byteCount       int
	hasAnnouncement bool
}

// withheldHead is a withheld change of one name, other than its announcement.
type withheldHead struct {
	key      namespace.Key
	position uint64
	author   lease.Holder
	previous *api.Entry // nil if the change only waits behind a commit, so that reads may return it
	// isConcurrent: the leases of other names in the directory need not follow the change.
	isConcurrent bool
	isMove       bool // a directory has left the name
	isExpired    bool // the lease session of author has expired, so no recall orders the leases of set after the change
	set          namespace.SetID
}

// precedesLease reports whether a holder other than the author must have the change before it uses the lease on key, in the same directory.
func (h *withheldHead) precedesLease(key namespace.Key) bool {
	return !h.isConcurrent || h.key == key || h.isExpired && (key.Name == "" || h.set.Contains(key))
}

func newWithheldFeed(t *term, feed *feed) *withheldFeed {
	return &withheldFeed{
		Archive: t.Archive, term: t, feed: feed, appliedPosition: feed.getPositionLocked(),
		headsByDirectory: map[string][]*withheldHead{}, changed: t.newCond(),
	}
}

func (w *withheldFeed) wakeAllLocked() { w.changed.Broadcast() }

// observeResultLocked takes a result with a record of the feed.
func (w *withheldFeed) observeResultLocked(result *state.Result) {
	w.appliedPosition = result.Position
	defer w.changed.Broadcast()
	// A participant finishes only what the archive has as prepared and decided. An import confirms its commits in bulk.
	author := lease.DecodeHolder(result.Requester)
	isUnarchived := w.Archive != nil && (result.Commit != nil || result.Decision != nil) && len(result.PreviousHeads) > 0 &&
		author.Office != state.ImportOffice && result.Position > w.archivedPosition
	if isUnarchived {
		w.commitPositions = append(w.commitPositions, result.Position)
	}
	if len(w.commitPositions) == 0 {
		w.feed.appendRecordLocked(result.Feed, result.HasAnnouncement)
		return
	}
	for _, previous := range result.PreviousHeads {
		head := &withheldHead{key: namespace.DecodeKey(previous.Entry.Key), position: result.Position, author: author, isConcurrent: isUnarchived}
		if isUnarchived {
			head.previous, head.isMove = previous.Entry, previous.IsMoved
			head.set = namespace.NewSetID(head.key, previous.HasDirectorySet)
		}
		w.heads, w.headsByDirectory[head.key.DirectoryID] = append(w.heads, head), append(w.headsByDirectory[head.key.DirectoryID], head)
	}
	byteCount := proto.Size(result.Feed)
	w.records, w.recordBytes = append(w.records, withheldRecord{result.Feed, byteCount, result.HasAnnouncement}), w.recordBytes+byteCount
	for w.recordBytes > maxWithheldBytes {
		w.popRecordLocked()
	}
}

func (w *withheldFeed) popRecordLocked() (first withheldRecord) {
	first, w.records[0] = w.records[0], withheldRecord{}
	w.records, w.recordBytes = w.records[1:], w.recordBytes-first.byteCount
	return first
}

// observeExpiryLocked orders the commits of holder before the next leases of their file sets.
func (w *withheldFeed) observeExpiryLocked(holder lease.Holder) {
	for _, head := range w.heads {
		head.isExpired = head.isExpired || head.author == holder
	}
}

// Await implements Archive.
func (w *withheldFeed) Await(timeout time.Duration) error {
	return w.releaseAfter(w.Archive.Await, timeout)
}

// AwaitUnlessFailing implements Archive.
func (w *withheldFeed) AwaitUnlessFailing(timeout time.Duration) error {
	return w.releaseAfter(w.Archive.AwaitUnlessFailing, timeout)
}

// releaseAfter passes the records that await has archived to feed before it returns, so a commit is visible once it is answered.
func (w *withheldFeed) releaseAfter(await func(time.Duration) error, timeout time.Duration) (err error) {
	w.term.mutex.Lock()
	defer w.term.mutex.Unlock()
	position := w.appliedPosition
	if sched.RunUnlocked(&w.term.mutex, func() { err = await(timeout) }); err == nil && position > w.archivedPosition {
		w.archivedPosition = position
		w.releaseArchivedLocked()
	}
	return err
}

func (w *withheldFeed) releaseArchivedLocked() {
	archivedCount, _ := slices.BinarySearch(w.commitPositions, w.archivedPosition+1)
	end := w.appliedPosition
	if w.commitPositions = w.commitPositions[archivedCount:]; len(w.commitPositions) > 0 {
		end = w.commitPositions[0] - 1
	}
	if droppedEnd := min(end, w.appliedPosition-uint64(len(w.records))); droppedEnd > w.feed.getPositionLocked() {
		w.feed.skipToLocked(droppedEnd)
	}
	for w.feed.getPositionLocked() < end {
		released := w.popRecordLocked()
		w.feed.appendRecordLocked(released.record, released.hasAnnouncement)
	}
	for len(w.heads) > 0 && w.heads[0].position <= end {
		directoryID := w.heads[0].key.DirectoryID
		siblings := w.headsByDirectory[directoryID]
		w.heads[0], siblings[0] = nil, nil
		if w.heads, w.headsByDirectory[directoryID] = w.heads[1:], siblings[1:]; len(siblings) == 1 {
			delete(w.headsByDirectory, directoryID)
		}
	}
	w.changed.Broadcast()
}

// runReleases waits for the archive of the commits that stay withheld, because their calls may have ended or wait for the feed.
func (w *withheldFeed) runReleases() {
	for lastPosition := uint64(0); w.term.sleepWhileLeading(maintenanceInterval); {
		w.term.mutex.Lock()
		isStalled := len(w.commitPositions) > 0 && w.commitPositions[0] <= lastPosition
		lastPosition = w.appliedPosition
		w.term.mutex.Unlock()
		if isStalled {
			_ = w.Await(withheldArchiveTimeout) // the next iteration repeats it
		}
	}
}

// awaitAppliedLocked waits until this leader has observed the entries of a view at position.
func (w *withheldFeed) awaitAppliedLocked(c *call, position uint64) *api.HubError {
	return c.waitLocked(w.changed, "the applied entries", func() bool { return w.appliedPosition >= position })
}

// archivePosition is archiveCommit for a view at position, which may be ahead of this leader's memory.
func (w *withheldFeed) archivePosition(c *call, position uint64) *api.HubError {
	c.mutex.Lock()
	err := w.awaitAppliedLocked(c, position)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.archiveCommit()
}

// awaitChange waits until a record after position is applied, the term ends, or timeout has passed.
func (w *withheldFeed) awaitChange(position uint64, timeout time.Duration) {
	w.term.mutex.Lock()
	defer w.term.mutex.Unlock()
	sched.WaitUntil(w.term.Scheduler, w.changed, timeout, func() bool { return w.term.isClosed || w.appliedPosition > position })
}

// awaitReleaseLocked waits until feed has position. It fails while the archive does.
func (w *withheldFeed) awaitReleaseLocked(c *call, position uint64) *api.HubError {
	for w.feed.getPositionLocked() < position {
		if c.isClosed {
			return errRetry
		} else if err := c.checkArchiveWorks(); err != nil {
			return err
		} else if c.getRemainingTime() <= 0 {
			return state.NewError(api.HubError_UNAVAILABLE, "timeout waiting for the archive of feed position %d in shard %d", position, c.Machine.Shard)
		}
		w.changed.WaitTimeout(min(c.getRemainingTime(), recheckInterval))
	}
	return nil
}

// awaitEntries waits until feed has the changes in entries, which are from a view at viewPosition.
func (w *withheldFeed) awaitEntries(c *call, viewPosition uint64, entries []*api.Entry) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := w.awaitAppliedLocked(c, viewPosition); err != nil {
		return err
	}
	var position uint64
	for _, entry := range entries {
		key := namespace.DecodeKey(entry.Key)
		for _, head := range w.headsByDirectory[key.DirectoryID] {
			if head.key == key && head.position <= entry.Position {
				position = max(position, head.position)
			}
		}
	}
	return w.awaitReleaseLocked(c, position)
}

// archivedView turns the entries of a state.View into those that other offices may see.
type archivedView struct {
	position uint64                          // of the feed
	heads    map[namespace.Key]*withheldHead // of each name: its first unarchived change, or else another withheld one
}

// getView returns the archivedView of the directories of keys in view.
func (w *withheldFeed) getView(c *call, view state.View, keys ...*api.Key) (archivedView, *api.HubError) {
	position := view.GetFeedPosition()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := w.awaitAppliedLocked(c, position); err != nil {
		return archivedView{}, err
	}
	archived := archivedView{position: min(position, w.feed.getPositionLocked()), heads: map[namespace.Key]*withheldHead{}}
	for _, key := range keys {
		for _, head := range slices.Backward(w.headsByDirectory[key.DirectoryId]) {
			if head.position <= position && (head.previous != nil || archived.heads[head.key] == nil) {
				archived.heads[head.key] = head
			}
		}
	}
	return archived, nil
}

// isWithheld reports whether version, a head or a part of a history, follows an unarchived commit of its name.
func (v archivedView) isWithheld(version *api.Entry) bool {
	if len(v.heads) == 0 {
		return false
	}
	head := v.heads[namespace.DecodeKey(version.GetKey())]
	return head != nil && head.previous != nil && version.Position >= head.position
}

// isMoveWithheld reports whether a directory has left key by a move that the archive lacks.
func (v archivedView) isMoveWithheld(key namespace.Key) bool {
	return v.heads[key] != nil && v.heads[key].isMove
}

// selectArchived returns entry, or a copy of the previous head if entry is withheld.
func (v archivedView) selectArchived(entry *api.Entry) *api.Entry {
	if !v.isWithheld(entry) {
		return entry
	}
	return proto.CloneOf(v.heads[namespace.DecodeKey(entry.Key)].previous)
}

// getEntry is state.View.GetEntry. Only announcements can separate an absent name from its state at the position of the feed,
// for which the office may wait.
func (v archivedView) getEntry(view state.View, key namespace.Key) *api.Entry {
	entry := v.selectArchived(view.GetEntry(key))
	if entry.Inode == nil && v.heads[key] == nil {
		entry.Position = min(entry.Position, v.position)
	}
	return entry
}

// findRequiredPositionLocked returns the position of the feed from which holder may use grant. holder's log has its own commits.
func (w *withheldFeed) findRequiredPositionLocked(holder lease.Holder, grant *api.Grant) uint64 {
	key, position := namespace.DecodeKey(grant.Key), min(grant.FeedPosition, w.feed.getPositionLocked())
	for _, head := range w.headsByDirectory[key.DirectoryID] {
		if head.author != holder && (head.precedesLease(key) || key.Name == "" && !slices.Contains(grant.Exclusions, head.key.Name)) {
			position = head.position
		}
	}
	return position
}

// orderGrantsLocked returns grants with the positions of findRequiredPositionLocked, and without other offices' unarchived heads.
func (w *withheldFeed) orderGrantsLocked(holder lease.Holder, grants []*api.Grant) []*api.Grant {
	if len(w.commitPositions) == 0 {
		return grants
	}
	grants = slices.Clone(grants)
	for index, grant := range grants {
		position := w.findRequiredPositionLocked(holder, grant)
		if position == grant.FeedPosition {
			continue
		}
		ordered, key := proto.CloneOf(grant), namespace.DecodeKey(grant.Key)
		grants[index], ordered.FeedPosition = ordered, position
		for _, head := range slices.Backward(w.headsByDirectory[key.DirectoryID]) {
			if head.key == key && head.previous != nil && head.position <= position && ordered.Entry != nil {
				ordered.Entry = head.previous
			}
		}
	}
	return grants
}

// awaitPredecessorsLocked waits until feed has the changes that precede the caller's lease on key. It is called before that is granted,
// so that a refusal leaves no lease.
func (w *withheldFeed) awaitPredecessorsLocked(c *call, key namespace.Key) *api.HubError {
	for _, head := range slices.Backward(w.headsByDirectory[key.DirectoryID]) {
		if head.author != c.holder && head.precedesLease(key) {
			return w.awaitOrRefuseLocked(c, key, head.position)
		}
	}
	return nil
}

// awaitOrRefuseLocked waits until feed has position, and returns BUSY for key if the archive fails first.
func (w *withheldFeed) awaitOrRefuseLocked(c *call, key namespace.Key, position uint64) *api.HubError {
	err := w.awaitReleaseLocked(c, position)
	if err == nil || err == errRetry || c.checkArchiveWorks() == nil {
		return err
	}
	err = state.NewError(api.HubError_BUSY, "%q follows a commit that the archive lacks: %s", key, err.Message)
	err.Refusal = &api.Refusal{User: &api.User{}, Unreachable: true, IsCommitFailing: true}
	for _, head := range w.headsByDirectory[key.DirectoryID] {
		if head.position == position {
			err.Refusal.User.Office = head.author.Office
		}
	}
	return err
}
