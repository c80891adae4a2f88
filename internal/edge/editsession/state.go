// Package editsession decides who may change a name that an office is editing, and when that edit ends.
//
// Step is a pure function: it reads no clock and performs no I/O. Timers and name patterns reach it only as
// Timeout events and Hints.
//
// Invariants, for all Hints and for a Timeout at any step:
//   - An edit session neither ends nor allows a hand-off while it has a write handle, unless it is terminated.
//   - An edit session that has lost its lease, or has saved without a valid one, is Branched until it ends.
//   - Only a member can open a branch. While connected, or after the term, that also needs a save in progress.
//   - A Failover keeps the lock of every user who had a document open.
package editsession

import "slices"

// Role is what a name is used for.
type Role uint8

// The roles.
const (
	Document  Role = iota
	Temporary      // created without a lease, and not published yet
	Companion      // an owner file or a backup of a document
	Directory
)

// Lease is the relation between an edit session and the lease on its name.
type Lease uint8

// The lease states.
const (
	Provisional Lease = iota // begun without a lease
	Leased
	Branched // its saves become a conflict copy
)

// Content says whether the edit session has taken the document from its name.
type Content uint8

// The content states.
const (
	Intact    Content = iota
	Replacing         // deleted or renamed away, and not replaced yet
)

// Phase is the progress of one user's edit.
type Phase uint8

// The phases.
const (
	Closed    Phase = iota // no write handle; the application may be in a save
	Open                   // at least one write handle
	Reopening              // an editor has replaced the document while it was closed
	Finished               // the last call was one that ends an edit
	Suspended              // idle; the user may finish a save, but a write-open begins a new edit
	Recovered              // the write handle was lost in a failover
)

// Member is one user of an edit session. Only a member may continue it without a valid lease.
type Member struct {
	UID          uint32
	Phase        Phase
	IsEditor     bool // the user has opened the document to edit it, and not merely to copy over it
	HadOwnerFile bool // Recovered only because the user had the owner file open
	HadShareMode bool // Recovered from an SMB handle, whose share mode the new Samba lacks
	HandleCount  int
	CallCount    int // calls in progress on the name or its companions
}

// HasFileOpen reports whether the member has a write handle, or had one at the last failover.
func (m Member) HasFileOpen() bool { return m.Phase == Open || m.Phase == Recovered }

// State is the edit session of one name. The users of an office who have a file open together share it.
type State struct {
	Role    Role
	Lease   Lease
	Content Content
	Fence   uint64   // 0 if the edit session has never had a lease
	Members []Member // immutable
}

// NewState returns an edit session without members, which is Provisional if fence is 0.
func NewState(role Role, fence uint64) State {
	if fence == 0 {
		return State{Role: role}
	}
	return State{Role: role, Lease: Leased, Fence: fence}
}

// IsTemporary reports whether the name is an unpublished temporary file.
func (s State) IsTemporary() bool { return s.Role == Temporary }

// IsCompanion reports whether the name is an owner file or a backup.
func (s State) IsCompanion() bool { return s.Role == Companion }

// IsAuxiliary reports whether the name is temporary or a companion.
func (s State) IsAuxiliary() bool { return s.IsTemporary() || s.IsCompanion() }

// IsBranch reports whether saves become a conflict copy.
func (s State) IsBranch() bool { return s.Lease == Branched }

// FindMember returns the member with uid.
func (s State) FindMember(uid uint32) (member Member, isFound bool) {
	if index := s.findMemberIndex(uid); index >= 0 {
		return s.Members[index], true
	}
	return Member{}, false
}

func (s State) findMemberIndex(uid uint32) int {
	return slices.IndexFunc(s.Members, func(member Member) bool { return member.UID == uid })
}

// HasMember reports whether uid is a member.
func (s State) HasMember(uid uint32) bool { return s.findMemberIndex(uid) >= 0 }

// IsOpenBy reports whether uid is a member who has the file open.
func (s State) IsOpenBy(uid uint32) bool {
	member, _ := s.FindMember(uid)
	return member.HasFileOpen()
}

// HasFileOpen reports whether any member has the file open.
func (s State) HasFileOpen() bool { return slices.ContainsFunc(s.Members, Member.HasFileOpen) }

// HasHandle reports whether any member has a write handle in this primary term.
func (s State) HasHandle() bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.Phase == Open })
}

// IsInUse reports whether the edit session refuses other offices.
func (s State) IsInUse(hints Hints) bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.HasFileOpen() || member.CallCount > 0 || hints.IsSaving })
}
