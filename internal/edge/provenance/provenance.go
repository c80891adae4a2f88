// Package provenance decides what becomes of the head that a save replaces. The filer cannot see an application's
// buffer, so it decides from what each client has read and written. The package performs no I/O and reads no clock.
//
// A Record is durable, and holds the version that one user and each of that user's clients know under one path.
// An Access follows one client's reads and writes of one open file. Outages holds the commits that an office missed.
//
// Invariants:
//   - The verdict on a replacement is History only for an empty head, or if the saving client wrote the head, or knew no
//     older version and read more than half of the head through a write handle under the present lease, before the save began.
//   - Without that proof, the verdict on a patch is History only if it appends, continues a patch whose head has been
//     kept, or overwrites bytes that the client has read from the head and either knew no older version, or shares an open database
//     and has asked for exactly those bytes.
//   - A transaction of a database needs neither; see transaction.go.
//   - A missing or outdated record is no proof, so no operation waits until a record is durable.
//   - Only stamps order events.
//   - A Record, an Access and Outages have a bounded size.
package provenance

import (
	"cmp"
	"math"

	"leasefs/api"
)

// ClientID is a filesystem.ClientID. Zero is an unknown process, which has no record of its own.
type ClientID = uint64

// Verdict says what a replaced head becomes. A higher one keeps it more prominently.
type Verdict int

// The verdicts.
const (
	History Verdict = iota
	ListedCopy
	VisibleCopy
)

func (v Verdict) String() string { return [...]string{"history", "listed copy", "visible copy"}[v] }

// Version describes the contents of a file to one user. The zero value is an absent file.
type Version struct {
	ID            string
	ContentID     string // equal in versions that differ only in their attributes
	Size          uint64
	IsBlind       bool   // see api.Inode.Blind
	IsOwn         bool   // the user wrote it
	IsCommitted   bool   // the hub has had a file under the name since it was last absent
	IsSymlink     bool   // its reads are not recorded, so nothing shows that a client does not know it
	HeadContentID string // of the name now, for a version that is being read
	IsFromOutage  bool   // another office committed it while this one was cut off
	IsReadLocally bool   // its reader is a local process, which unlike an SMB connection continues no earlier client
}

// LocalFence stands for the lease on a file that exists only in this office. No lease has it.
const LocalFence = math.MaxUint64

// Save describes a save when it is judged.
type Save struct {
	Client ClientID
	Head   Version
	Start  *api.Stamp // its first write, its truncation or the creation of its temporary file; nil if unknown
	// FirstWrite is set for a temporary file. A version that is read between its creation and its first write may be
	// its source, since git reads a file after it has created the lock file that will replace it.
	FirstWrite *api.Stamp
	Term       uint64 // of the stamps that are issued now
	Fence      uint64 // of the office's lease on the name, or 0
	// WasLocal says that the file has existed only in this office during the edit session, so reads under LocalFence still count.
	WasLocal bool
	// IsBranch says that the lease is lost. The saved version then counts like a foreign one, because the head will lack it.
	IsBranch    bool
	IsRemote    bool   // the client may be a reconnect of any earlier one
	ServiceHour uint64 // see api.ServiceClock
	// MayLackRecords says that a takeover has lost records, so that a user without one may know an older version.
	MayLackRecords bool
	// OpenVersions are the versions of the path that the client has open.
	OpenVersions []Version
}

// isBefore treats an unset stamp as the beginning of time, an unset limit as unknown, and two past terms as unordered.
func (s Save) isBefore(stamp, limit *api.Stamp) bool {
	switch {
	case stamp == nil || limit == nil:
		return stamp == nil
	case stamp.GetTerm() == limit.GetTerm():
		return stamp.GetSequence() < limit.GetSequence()
	}
	return limit.GetTerm() == s.Term
}

// Evidence is what a Record says of a Save.
type Evidence struct {
	Verdict Verdict // if the save replaces Head
	Head    Version
	Start   *api.Stamp
	Origin  Origin // of the saved file, which the save may only continue
	// JournalVersionIDs are the versions of the file's journals when a save outside a transaction began, or nil.
	JournalVersionIDs []string
	// known is how the client, or without a record its user, knew Head at Start, or nil.
	known              *api.Observation
	olderContentID     string // the last version other than Head that the client itself has known
	isBranch, isRemote bool
	// HasOlderOpen says that the client has a version open that precedes Head, and no proof.
	HasOlderOpen bool
	isDiverged   bool // the client was editing another version when it lost the lease, and has not replaced a head since
	mayHaveBase  bool // the client has loaded the file, or may have, so it is no blind writer
	hasSampled   bool // the client has read some of Head
	isKept       bool // a copy has all that other clients wrote in Head
	mayHoldOlder bool // the client knew a version before Head, or its user did and another user wrote Head
	isPartial    bool // the save leaves bytes of Head that the client has not overwritten
}

// Judge applies the first rule that matches: a proof, then a sign of an outdated buffer, then a listed copy.
func (r Record) Judge(save Save) Evidence {
	if save.Head.ContentID == "" {
		save.Head = r.getRemoved()
	}
	head, own, facts := save.Head, r.findClient(save.Client), r.findFacts(save.Client)
	evidence := Evidence{
		Verdict: ListedCopy, Head: head, Start: save.Start, Origin: Origin{Start: save.Start, FirstWrite: save.FirstWrite},
		isBranch: save.IsBranch, isRemote: save.IsRemote,
		hasSampled: facts.GetSampledContentId() == head.ContentID, isKept: facts.GetPatchedContentId() == head.ContentID,
	}
	if evidence.olderContentID = own.GetContentId(); own.GetContentId() == head.ContentID {
		evidence.olderContentID = own.GetPredecessorContentId()
	}
	outdated := api.Observation_NONE
	last := r.findLast(save.Client)
	limit := cmp.Or(save.FirstWrite, save.Start)
	if own.GetReloadedByWriter() { // an editor reopens its document between the creation of its temporary file and the first write
		limit = save.Start
	}
	isLearnedLate := save.Start != nil && !save.isBefore(last.GetLearned(), limit)
	switch {
	case last == nil:
	case last.GetContentId() != head.ContentID:
		if outdated = classifyPredecessor(last.GetOwn()); isLearnedLate {
			outdated = max(outdated, last.GetPredecessor())
		}
	case isLearnedLate:
		outdated = last.GetPredecessor()
	default:
		evidence.known = last
	}
	if save.MayLackRecords && own == nil && !head.IsOwn && !last.GetOwn() && last.GetPredecessor() == api.Observation_NONE {
		outdated = max(outdated, api.Observation_OWN) // the user's record, if any, may have begun with another client's preview
	}
	evidence.mayHoldOlder = evidence.olderContentID != "" || !head.IsOwn && max(outdated, last.GetPredecessor()) != api.Observation_NONE
	olderOpen := api.Observation_NONE
	for _, open := range save.OpenVersions {
		if open.ContentID != head.ContentID {
			olderOpen = max(olderOpen, classifyPredecessor(open.IsOwn))
		}
	}
	hasLoaded := facts.GetHasLoaded() || r.hasSharedLoad(save)
	// A client's own branch counts as a foreign version, but does not show that the client reads the file.
	evidence.mayHaveBase = hasLoaded || max(outdated, olderOpen) == api.Observation_FOREIGN && last.GetSource() != api.Observation_WRITTEN
	isConflict := func(predecessor api.Observation_Predecessor) bool {
		return predecessor == api.Observation_FOREIGN || predecessor == api.Observation_OWN && (!head.IsBlind || hasLoaded)
	}
	isUnderLease := own.GetSource() == api.Observation_READ_UNDER_LEASE && (own.GetFence() == save.Fence || own.GetFence() == LocalFence && save.WasLocal && !save.IsBranch)
	isFirstLoad := isUnderLease && own.GetPredecessor() == api.Observation_NONE && olderOpen == api.Observation_NONE && !save.MayLackRecords
	isDiverged := r.isDiverged(save, facts)
	isProven := own != nil && own == evidence.known && save.isBefore(own.GetProven(), save.Start) &&
		(own.GetSource() == api.Observation_WRITTEN || isFirstLoad && !isDiverged)
	switch {
	case isProven || head.Size == 0:
		evidence.Verdict = History
	case head.IsSymlink:
	case isDiverged || isConflict(max(outdated, olderOpen)):
		evidence.Verdict, evidence.isDiverged, evidence.HasOlderOpen = VisibleCopy, isDiverged, isConflict(olderOpen)
	}
	return evidence
}

func classifyPredecessor(isOwn bool) api.Observation_Predecessor {
	if isOwn {
		return api.Observation_OWN
	}
	return api.Observation_FOREIGN
}

// isConflictFinal reports whether the copy is visible whatever the client has read of the head.
func (e Evidence) isConflictFinal() bool { return e.HasOlderOpen || e.isDiverged }

// IsBlind returns api.Inode.Blind for the version that the save makes.
func (e Evidence) IsBlind(change Change) bool {
	if e.known.GetSource() == api.Observation_WRITTEN {
		return e.Head.IsBlind && !e.mayHaveBase
	}
	return change == Replacement && e.known.GetSource() == api.Observation_OPENED && !e.mayHaveBase
}

// IsReadByWriter reports whether the client had read the head through a write handle when the save began.
func (e Evidence) IsReadByWriter() bool {
	return e.known.GetReloadedByWriter() || e.known.GetSource() == api.Observation_READ_UNDER_LEASE
}

// LimitToListedCopy rules out a visible copy.
func (e *Evidence) LimitToListedCopy() { e.Verdict, e.olderContentID = min(e.Verdict, ListedCopy), "" }

// Encode returns api.Mutation.Replaced for a save that replaces the head.
func (e Evidence) Encode() *api.ReplacedVersion {
	if e.Verdict == History {
		return nil
	}
	// A client that writes back what it has reread may still hold the older version, and its next save has proof.
	isPartial := e.isPartial || e.Verdict == ListedCopy && e.olderContentID != ""
	return &api.ReplacedVersion{VersionId: e.Head.ID, Visible: e.Verdict == VisibleCopy, OlderContentId: e.olderContentID, Partial: isPartial}
}
