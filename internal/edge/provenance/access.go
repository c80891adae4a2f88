package provenance

import (
	"cmp"
	"math"

	"leasefs/api"
)

// Change says how a save relates to the head.
type Change int

// The kinds of change.
const (
	Patch       Change = iota // it changes at most half of the head in place
	Replacement               // it replaces the head
)

// phase is the state of an Access.
type phase int

const (
	unchanged phase = iota // the client has not changed the present contents
	writing                // a save has begun
	patched                // the client's saves have left most of evidence.Head as it was
	replaced               // the client has written the present contents
)

// Access follows one client's use of one open file. The zero value is ready for use.
type Access struct {
	phase          phase
	contentID      string // the file's saved contents at the last event
	read           rangeSet
	readBoundaries offsetSet // the starts and ends of the reads
	firstRead      *api.Stamp
	isKnown        bool // NoteRead has returned true for contentID

	evidence Evidence
	// overwritten spans all saves since evidence, so that an overwrite with an fsync after each part is no series of patches.
	overwritten   rangeSet
	hasBlindWrite bool // the client has overwritten bytes of the head that it had not read
	// mayHaveImplicitRead says that the client has written through a mapping, to a range that is not delimited by its reads,
	// or to a shared file that is no database.
	mayHaveImplicitRead bool
	// isAppending and isExtending say that a write has covered the offset of the head's end, and any later offset.
	isAppending, isExtending bool
	isShared                 bool // another client has saved the file while this one had it open
	// hasPositionedChange says that the save has a write or truncation other than those of NoteAppend and NoteAppendingCreation.
	hasPositionedChange bool
	// changeCount counts the writes and emptyings since evidence, and copiedPageCount those of NoteCopiedPage.
	changeCount, copiedPageCount int
	journalID                    string // see NoteTransaction
	connection                   connection
}

// NewAccess returns the Access of a client that opens contentID.
func NewAccess(contentID string) *Access { return &Access{contentID: contentID} }

// followContents starts afresh if another client has saved the file.
func (a *Access) followContents(contentID string) {
	if a.contentID != contentID && a.phase != writing {
		*a = Access{contentID: contentID, isShared: a.contentID != "", connection: a.connection}
	}
}

// NoteRead records a read of the range [start, end) from a file of size bytes. It returns true when the client comes to
// know contentID, which it cannot while isChanging says that the file has unsaved writes.
func (a *Access) NoteRead(contentID string, size, start, end uint64, isChanging bool, now *api.Stamp) (isLearned bool) {
	a.followContents(contentID)
	if isChanging && a.phase != writing {
		return false
	}
	a.read.add(start, end)
	a.readBoundaries.add(start)
	a.readBoundaries.add(end)
	a.firstRead = cmp.Or(a.firstRead, now)
	isLearned = !isChanging && a.phase != writing && !a.isKnown && a.read.byteCount > size/2
	a.isKnown = a.isKnown || isLearned
	return isLearned
}

// GetFirstRead returns when the client began to read the file after another client's last save.
func (a *Access) GetFirstRead() *api.Stamp { return a.firstRead }

// NeedsEvidence reports whether Begin must precede the next write to contentID, or the next Finish.
func (a *Access) NeedsEvidence(contentID string) bool {
	return a.phase != writing || a.contentID != contentID
}

// IsUnchanged reports whether the client has not changed the present contents.
func (a *Access) IsUnchanged() bool { return a.phase == unchanged }

// IsPatching reports whether the client has saved changes to a head without proof, and more of them would replace that head.
func (a *Access) IsPatching() bool {
	return a.phase == patched && a.evidence.Verdict != History && a.CountOverwritten() > 0
}

// GetStart returns the start of the save in progress, or nil.
func (a *Access) GetStart() *api.Stamp {
	if a.phase != writing {
		return nil
	}
	return a.evidence.Start
}

// Begin starts a save of contentID, or continues one after another client's save.
func (a *Access) Begin(contentID string, evidence Evidence) {
	a.followContents(contentID)
	switch {
	case a.phase == writing && !a.hasPositionedChange: // the other client has saved the same file, of which this one discards nothing
		*a = Access{contentID: contentID, evidence: evidence, firstRead: a.firstRead, isShared: true, connection: a.connection}
	case a.phase == writing:
		evidence.JournalVersionIDs = a.evidence.JournalVersionIDs // later journals may belong to this client's unsaved writes
		a.contentID, a.evidence, a.read, a.isKnown, a.hasBlindWrite = contentID, evidence, rangeSet{}, false, true
		a.isShared, a.readBoundaries = true, nil
		a.changeCount++ // its earlier pages had another base
	case a.IsPatching() && evidence.Verdict != History:
	default:
		if a.phase == replaced { // also without a record
			evidence.Verdict = History
		}
		a.evidence, a.overwritten, a.hasBlindWrite, a.isAppending, a.isExtending = evidence, rangeSet{}, false, false, false
		a.mayHaveImplicitRead, a.hasPositionedChange, a.changeCount, a.copiedPageCount = false, false, 0, 0
	}
	a.phase, a.journalID = writing, ""
}

// NoteWrite records a write to the range [start, end).
func (a *Access) NoteWrite(start, end uint64, now *api.Stamp) {
	a.evidence.Origin.FirstWrite = cmp.Or(a.evidence.Origin.FirstWrite, now)
	if size := a.evidence.Head.Size; end > size {
		a.isAppending, a.isExtending = a.isAppending || start <= size, true
	}
	if end := min(end, a.evidence.Head.Size); start < end && (!a.readBoundaries[start] || !a.readBoundaries[end]) {
		a.mayHaveImplicitRead = true
	}
	a.addOverwritten(start, end)
	a.changeCount++
}

// NoteAppend is NoteWrite for an O_APPEND write at start, the file's present end. Other clients' unsaved bytes may precede it.
func (a *Access) NoteAppend(start, end uint64, now *api.Stamp) {
	if start < a.evidence.Head.Size { // some client has discarded these bytes of the head
		a.NoteWrite(start, end, now)
		return
	}
	a.evidence.Origin.FirstWrite = cmp.Or(a.evidence.Origin.FirstWrite, now)
	a.isAppending = a.isAppending || start == a.evidence.Head.Size
	a.changeCount++
}

// NoteAppendingCreation follows the NoteTruncation of a creation with O_APPEND.
func (a *Access) NoteAppendingCreation() { a.hasPositionedChange = false }

// NoteCopiedPage follows the NoteWrite of a client that has the file's write-ahead log open.
func (a *Access) NoteCopiedPage() { a.copiedPageCount++ }

// isCheckpoint reports whether the client has only copied pages from its log.
func (a *Access) isCheckpoint() bool {
	return a.copiedPageCount > 0 && a.copiedPageCount == a.changeCount
}

// NoteMappedWrite follows the NoteWrite of a page that the client may have changed through a mapping.
func (a *Access) NoteMappedWrite() { a.mayHaveImplicitRead = true }

// CheckSharedWrite follows NoteWrite. A buffered stream can overwrite exactly the block that it has read, as a database does.
// So a read from a shared file counts only if isDatabase returns true.
func (a *Access) CheckSharedWrite(isDatabase func() bool) {
	a.mayHaveImplicitRead = a.mayHaveImplicitRead || a.isShared && !isDatabase()
}

// PatchesOlderVersion reports whether the save in progress keeps bytes of the head, although the client has an older
// version open. A client that cannot read the head through its handle has then computed its changes from that version.
func (a *Access) PatchesOlderVersion() bool {
	return a.phase == writing && a.evidence.HasOlderOpen && a.evidence.Verdict != History && a.CountOverwritten() < a.evidence.Head.Size
}

func (a *Access) addOverwritten(start, end uint64) {
	a.overwritten.add(start, end)
	a.hasPositionedChange = true
	a.hasBlindWrite = a.hasBlindWrite || !a.read.contains(start, min(end, a.evidence.Head.Size))
}

// NoteTruncation records that the bytes from size on are discarded. The creation of a file is a truncation to 0.
func (a *Access) NoteTruncation(size uint64) {
	if a.addOverwritten(size, math.MaxInt64); size == 0 {
		a.changeCount++
	}
}

// CountOverwritten returns how many bytes of the head the client has overwritten.
func (a *Access) CountOverwritten() uint64 { return a.overwritten.countBelow(a.evidence.Head.Size) }

// Finish ends the save, whose result is contentID. If it has the writes of several clients, sharedCounts has the
// CountOverwritten of each, since an SMB client that reconnects in mid-save is two of them.
func (a *Access) Finish(contentID string, sharedCounts ...uint64) (Evidence, Change) {
	a.evidence.hasSampled = a.evidence.hasSampled || a.firstRead != nil
	evidence, change, size := a.evidence, Replacement, a.evidence.Head.Size
	evidence.isPartial = !a.overwritten.contains(0, size)
	a.phase, a.contentID = replaced, contentID
	var sharedCount uint64
	for _, count := range sharedCounts {
		sharedCount += count
	}
	switch {
	case size == 0:
	case a.IsInTransaction() && !a.connection.hasMissedSave && evidence.AcceptTransaction():
		a.phase, a.evidence.Verdict, change = patched, History, Patch
	case max(a.CountOverwritten(), sharedCount) <= size/2:
		a.phase, change, evidence.Verdict, evidence.olderContentID = patched, Patch, a.judgePatch(), ""
		if a.evidence.isKept = evidence.isKept || evidence.Verdict != History; evidence.Verdict == VisibleCopy {
			a.evidence.Verdict = History
		}
	case (!a.hasBlindWrite || a.isCheckpoint()) && evidence.Verdict != History && !evidence.isConflictFinal():
		// A database reads each page before it changes it, but writes the first before it has read the last.
		// A checkpoint writes the pages that other clients have read and changed.
		evidence.Verdict, evidence.known = ListedCopy, &api.Observation{Source: api.Observation_READ, ReloadedByWriter: true}
	}
	if a.connection.hasMissedSave = false; len(sharedCounts) > 1 {
		*a = Access{contentID: contentID, isShared: true, connection: a.connection}
	}
	return evidence, change
}

// judgePatch returns the verdict on a head of which the client has overwritten at most half.
func (a *Access) judgePatch() Verdict {
	evidence := a.evidence
	isBlind := a.hasBlindWrite || a.isExtending && !a.isAppending // it writes at the end of a longer version
	switch {
	case evidence.isConflictFinal() && (isBlind || a.CountOverwritten() > 0):
		return evidence.Verdict
	case evidence.isKept:
		return History
	case !isBlind && evidence.mayHoldOlder && (!a.isShared || a.mayHaveImplicitRead) && a.CountOverwritten() > 0:
		// A page fault, a buffered stream and a client's cache read bytes that the program never sees. Clients that
		// share a database alternate in each transaction, and read exactly the pages or records that they write.
		return min(evidence.Verdict, ListedCopy)
	case !isBlind:
		return History
	case evidence.hasSampled || a.isShared:
		// A database reads its header, but not the free pages that it overwrites. Clients that have a file open
		// together divide it by byte-range locks.
		return min(evidence.Verdict, ListedCopy)
	}
	return evidence.Verdict
}
