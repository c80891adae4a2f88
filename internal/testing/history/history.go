// Package history records what clients sent and got back during a fault test, and checks the record
// against the five promises.
//
// The checks use only what a user can observe: system calls with their times and results, labels, and the
// final tree. They share no code with the protocol.
//
// Invariant: a check reports a violation only if no order of the events within their recorded intervals
// explains the record.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// FormatVersion is the version of the record file: one JSON Event per line.
const FormatVersion = 1

// Time is a wall-clock reading in nanoseconds since 1970.
type Time = time.Duration

// Now reads the clock of the record.
func Now() Time { return Time(time.Now().UnixNano()) }

// Event is one line of a record. It has one of its pointers set.
type Event struct {
	Format   int       `json:"format"`
	Settings *Settings `json:"settings,omitempty"`
	Session  *Session  `json:"session,omitempty"`
	Save     *Save     `json:"save,omitempty"`
	Read     *Read     `json:"read,omitempty"`
	Creation *Creation `json:"creation,omitempty"`
	Move     *Move     `json:"move,omitempty"`
	SetRead  *SetRead  `json:"set_read,omitempty"`
	Step     *Step     `json:"step,omitempty"`
	Leftover *Leftover `json:"leftover,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Final    *Final    `json:"final,omitempty"`
}

// Settings describes the deployment under test.
type Settings struct {
	LeaseTerm   time.Duration
	RegrantWait time.Duration
	// ClockSkew bounds the difference between the clocks of the machines that made the record.
	ClockSkew time.Duration
}

// Call is a sequence of system calls.
type Call struct {
	Start, End Time
	Error      string `json:",omitempty"`
}

// Client says who made a call, and where.
type Client struct {
	Document string
	Office   string
	Machine  string
	User     int
}

// Content identifies the bytes that a client read.
type Content struct {
	Save      string `json:",omitempty"` // the ID in the header; empty if there is no header
	IsTorn    bool   `json:",omitempty"` // the bytes are not exactly those of that save
	IsMissing bool   `json:",omitempty"` // the name did not exist
	// HasWrongSize reports that fstat returned another size than the number of bytes that the handle then read.
	HasWrongSize bool `json:",omitempty"`
}

// Label is what the file system said of a version.
type Label struct {
	VersionID                           string
	MayBeStale, IsUncommitted, IsBranch bool `json:",omitempty"`
}

// Session is one attempt to open a document for editing, and its first read.
type Session struct {
	Client
	ID      string
	Style   string
	HasLock bool // it is a write-open; otherwise the editor only reads, and later replaces the file
	Open    Call
	Content *Content `json:",omitempty"` // nil if nothing was read
	End     Time     // when the close returned; 0 in the record made at the open
}

// Save is one attempt to save. It is recorded before it starts, and again with its outcome.
type Save struct {
	Call
	ID             string
	Document       string
	Session        string // empty for the first version, which is committed before any client starts
	Parent         string // the save that it modifies
	IsInPlace      bool   `json:",omitempty"`
	IsAcknowledged bool
	// IsDisconnected reports that the save failed because its machine stopped serving.
	IsDisconnected bool `json:",omitempty"`
	// IsRefused reports that a step of the save was refused because the office lacked a lease.
	IsRefused bool `json:",omitempty"`
	// IsWriteProtected reports that a step failed with EROFS. That is a refusal too, unless the filer may have lacked a second party.
	IsWriteProtected bool `json:",omitempty"`
	// HasKeptName reports that the save failed before its removal of the document, or because that was refused.
	HasKeptName bool `json:",omitempty"`
	// RecoveryTime is when the user of a failed save by rename has found the document, or has saved it again.
	RecoveryTime Time `json:",omitempty"`
	// IsUncooperative reports that the save follows no real program's sequence.
	IsUncooperative bool `json:",omitempty"`
	// MayHaveDeleted reports that the save failed after it had tried to delete the document, with the work of its parent.
	MayHaveDeleted bool `json:",omitempty"`
	// Known is the save that an uncooperative editor's client had last written or read as a whole; empty if uncertain.
	Known string `json:",omitempty"`
	// Members has, for a save of one member of a file set, the save in each member afterwards.
	Members []string `json:",omitempty"`
}

// Read is a read-only open with a read of the whole document.
type Read struct {
	Client
	Call
	Content *Content `json:",omitempty"`
	Label   *Label   `json:",omitempty"`
}

// FaultKind classifies a fault by what it may excuse.
type FaultKind string

// The kinds of fault.
const (
	FaultCut         FaultKind = "cut"          // nothing passes between the office and the hub
	FaultLink        FaultKind = "link"         // a one-way, flapping or lossy link
	FaultFiler       FaultKind = "filer"        // any of the office's machines, or their LAN
	FaultFailover    FaultKind = "failover"     // one machine or the LAN of a pair that was in sync; excuses only the takeover
	FaultHub         FaultKind = "hub"          // a majority of the hub nodes
	FaultHubMinority FaultKind = "hub-minority" // excuses only an election at its start and at its end
	FaultObjectStore FaultKind = "object-store" // the object store does not answer
)

// Fault is in effect at most from Start to End, and at least from Injected to Removed.
type Fault struct {
	Kind                          FaultKind
	Office                        string `json:",omitempty"`
	Description                   string
	Start, Injected, Removed, End Time
	// RenewalTime, if known, is a time at or after which the office last renewed before the fault.
	RenewalTime Time `json:",omitempty"`
}

// Final is what one office served for a document after all faults were removed and all saves committed.
type Final struct {
	Document string
	Office   string
	Path     string `json:",omitempty"` // differs from Document after a move
	Head     Content
	Copies   []Copy `json:",omitempty"`
	// MovedSaves are in the copies of other names in the directory, where the renames of a failed save have left them.
	MovedSaves []string `json:",omitempty"`
	Error      string   `json:",omitempty"` // why the document could not be read or opened for writing
}

// Copy is a conflict copy or a recovery copy.
type Copy struct {
	Name        string
	Content     Content
	IsRecovery  bool `json:",omitempty"`
	IsApplied   bool `json:",omitempty"`
	IsDisplaced bool `json:",omitempty"` // it is listed as a head that somebody replaced without having seen it
}

// History is a record in memory.
type History struct {
	Settings  Settings
	Sessions  map[string]*Session
	Saves     map[string]*Save
	Reads     []*Read
	Creations []*Creation
	Moves     []*Move
	SetReads  []*SetRead
	Steps     []*Step
	Leftovers []*Leftover
	Faults    []*Fault
	Finals    []*Final
}

// New returns an empty history.
func New() *History {
	return &History{Sessions: make(map[string]*Session), Saves: make(map[string]*Save)}
}

// Add appends event. A session or save replaces an earlier one with the same ID.
func (h *History) Add(event Event) {
	switch {
	case event.Settings != nil:
		h.Settings = *event.Settings
	case event.Session != nil:
		h.Sessions[event.Session.ID] = event.Session
	case event.Save != nil:
		h.Saves[event.Save.ID] = event.Save
	case event.Read != nil:
		h.Reads = append(h.Reads, event.Read)
	case event.Creation != nil:
		h.Creations = append(h.Creations, event.Creation)
	case event.Move != nil:
		h.Moves = append(h.Moves, event.Move)
	case event.SetRead != nil:
		h.SetReads = append(h.SetReads, event.SetRead)
	case event.Step != nil:
		h.Steps = append(h.Steps, event.Step)
	case event.Leftover != nil:
		h.Leftovers = append(h.Leftovers, event.Leftover)
	case event.Fault != nil:
		h.Faults = append(h.Faults, event.Fault)
	case event.Final != nil:
		h.Finals = append(h.Finals, event.Final)
	}
}

// Load adds the events of a record file. It ignores a last line that a killed client left incomplete.
func (h *History) Load(input io.Reader) error {
	decoder := json.NewDecoder(bufio.NewReader(input))
	for index := 1; ; index++ {
		var event Event
		err := decoder.Decode(&event)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err == nil && event.Format != FormatVersion {
			err = fmt.Errorf("format version is %d, expected %d", event.Format, FormatVersion)
		}
		if err != nil {
			return fmt.Errorf("event %d: %w", index, err)
		}
		h.Add(event)
	}
}
