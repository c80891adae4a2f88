// Package provenance decides what becomes of the head that a save replaces. The filer cannot see an application's
// buffer, so it decides from what each client has read and written. The package performs no I/O and reads no clock.
//
// A Record is durable, and holds the version that one user and each of that user's clients know under one path.
// An Access follows one client's reads and writes of one open file. Outages holds the commits that an office missed.
//
// Invariants:
//   - The verdict is History only for an empty head, or if the saving client wrote the head, or read more than half of
//     it through a write handle under the present lease, before the save began.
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
	IsSymlink     bool   // its reads are not recorded, so nothing shows that a client does not know it
	HeadContentID string // of the name now, for a version that is being read
	IsFromOutage  bool   // another office committed it while this one was cut off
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
	IsBranch bool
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
	// known is how the client, or without a record its user, knew Head at Start, or nil.
	known          *api.Knowledge
	isBranch       bool
	hasForeignBase bool // the client knew an older version by somebody else, so it is no plotter
}

// Judge applies the first rule that matches: a proof, then a sign of an outdated buffer, then a listed copy.
func (r Record) Judge(save Save) Evidence {
	if save.Head.ContentID == "" {
		save.Head = r.getRemoved()
	}
	head, own := save.Head, r.findClient(save.Client)
	evidence := Evidence{Verdict: ListedCopy, Head: head, Start: save.Start, Origin: Origin{Start: save.Start, FirstWrite: save.FirstWrite}}
	outdated := api.Knowledge_NONE
	last := cmp.Or(own, r.GetUser())
	isLearnedLate := save.Start != nil && !save.isBefore(last.GetLearned(), cmp.Or(save.FirstWrite, save.Start))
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
	for _, open := range save.OpenVersions {
		if open.ContentID != head.ContentID {
			outdated = max(outdated, classifyPredecessor(open.IsOwn))
		}
	}
	// A client's own branch counts as a foreign version, but does not show that the client reads the file.
	evidence.hasForeignBase = outdated == api.Knowledge_FOREIGN && last.GetSource() != api.Knowledge_WRITTEN
	evidence.isBranch = save.IsBranch
	isUnderLease := own.GetSource() == api.Knowledge_READ_UNDER_LEASE && (own.GetFence() == save.Fence || own.GetFence() == LocalFence && save.WasLocal && !save.IsBranch)
	isProven := own != nil && own == evidence.known && save.isBefore(own.GetProven(), save.Start) && (own.GetSource() == api.Knowledge_WRITTEN || isUnderLease)
	switch {
	case isProven || head.Size == 0:
		evidence.Verdict = History
	case head.IsSymlink:
	case outdated == api.Knowledge_FOREIGN || outdated == api.Knowledge_OWN && !head.IsBlind:
		evidence.Verdict = VisibleCopy
	}
	return evidence
}

func classifyPredecessor(isOwn bool) api.Knowledge_Predecessor {
	if isOwn {
		return api.Knowledge_OWN
	}
	return api.Knowledge_FOREIGN
}

// IsBlind returns api.Inode.Blind for the version that the save makes.
func (e Evidence) IsBlind(change Change) bool {
	if e.known.GetSource() == api.Knowledge_WRITTEN {
		return e.Head.IsBlind
	}
	return change == Replacement && e.known.GetSource() == api.Knowledge_OPENED && !e.hasForeignBase
}

// Encode returns api.Mutation.Replaced for a save that replaces the head.
func (e Evidence) Encode() *api.ReplacedVersion {
	if e.Verdict == History {
		return nil
	}
	return &api.ReplacedVersion{VersionId: e.Head.ID, Visible: e.Verdict == VisibleCopy}
}
