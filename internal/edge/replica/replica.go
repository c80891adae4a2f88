// Package replica is the contract between the file system of an edge and the pair that replicates it.
//
// Invariant: every acknowledgement and every write-open needs two of {primary, standby, hub}
// under the current pair epoch.
package replica

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
)

// The prefix of a record's key selects where the record is replicated. The standby gets all of them.
const (
	// PrefixSave records hold the operation log and edit sessions. Without a standby the hub stores them.
	PrefixSave = "s/"
	// PrefixWriteMarker records are the PrefixSave records that say who has unsaved writes. A needless one is harmless, so
	// a new lease session keeps those of this machine and the hub, and gets the partner's before the mode is ModePaired.
	PrefixWriteMarker = PrefixSave + "w/"
	// PrefixHoldGuard records are the PrefixSave records that PrimaryTerm.Hold requires; see FormatGuardKey.
	PrefixHoldGuard = PrefixSave + "h/"
	// PrefixRevival records are the PrefixSave records that say whether the lease session has expired during the others. They are never salvaged.
	PrefixRevival = PrefixSave + "r/"
	// PrefixLease records hold the lease table. A machine that takes over without being in sync drops them.
	PrefixLease = "l/"
	// PrefixCache records can be fetched again, and have no drafts. A machine that takes over without being in sync drops them.
	PrefixCache = "c/"
	// PrefixUser records hold which versions each user knows, and constants of the deployment. They are too many
	// for the hub, and an old copy is better than none, so a machine that takes over keeps the ones it has.
	PrefixUser = "u/"
	// PrefixObservedVersions records are the PrefixUser records of package provenance. A pair that re-forms merges them.
	PrefixObservedVersions = PrefixUser + "seen/"
)

// MaxBatchBytes is the size of a batch, with RecordOverheadBytes for each record, that a standby can follow beside the usual traffic.
// After a larger one it needs a snapshot, and saves wait for that in an outage.
const (
	MaxBatchBytes       = 24 << 20
	RecordOverheadBytes = 300
)

// FormatGuardKey returns the key of the guard of the hold under key.
func FormatGuardKey(key string) string { return PrefixHoldGuard + key }

// Errors of a PrimaryTerm.
var (
	ErrNoQuorum = errors.New("neither the other filer nor the hub is reachable")
	// ErrUnconfirmed is ErrNoQuorum for records that the standby may have received, and may take over with.
	ErrUnconfirmed = fmt.Errorf("%w, and the standby has not answered", ErrNoQuorum)
	ErrTermExpired = errors.New("the lease term has expired by the standby's clock")
	ErrNotPaired   = errors.New("there is no standby; the hub must confirm")
)

// Mode says which second party a primary has.
type Mode int

// The modes of a serving machine.
const (
	ModeAlone        Mode = iota // serves labeled reads only
	ModePaired                   // the standby is in sync
	ModeWriteThrough             // the hub replaces the standby
)

func (m Mode) String() string { return [...]string{"alone", "paired", "write-through"}[m] }

// Record is one replicated key. The pair retains Draft on each machine while the record exists, and
// keeps its bytes in two places across changes of mode. A record loaded from the hub has an equivalent Draft.
type Record struct {
	Key    string
	Value  []byte
	Draft  *api.Draft
	Delete bool
	End    string // with Delete: delete the range [Key, End), which holds no drafts
	// KeepsStamp is for a PrefixObservedVersions record. A pair that re-forms merges it only if it would have merged the value that it replaces.
	KeepsStamp bool
}

// State can change at any time during a PrimaryTerm.
type State struct {
	Mode  Mode
	Epoch uint64 // 0 while the machine has no epoch that it may present to the hub
}

// ClockReading is a reading of one machine's monotonic clock.
type ClockReading struct {
	Machine string
	BootID  string
	Time    time.Duration
}

// PrimaryTerm is the replicated store during one uninterrupted period in which a machine serves and no other
// machine changes the records. Only ReplicateDraft, WaitDurable, WaitHeld and Confirm block; across a change of mode
// they wait a few seconds for a new second party before they return ErrNoQuorum.
type PrimaryTerm interface {
	// LeaseSessionID names the office's lease session. It changes only when a machine takes over
	// although acknowledged saves may be missing from its records.
	LeaseSessionID() string
	State() State
	// ReadRunTime reads a clock that slows down while this process gets too little CPU time. Timeouts that
	// blame a peer or the link use it. Lease terms must not.
	ReadRunTime() time.Duration

	Get(key string) (Record, bool)
	// Scan visits the keys in [start, end) in order until visit returns false.
	Scan(start, end string, visit func(Record) bool)
	// Apply makes records visible atomically and returns their position. Batches become durable in order,
	// within milliseconds, whether or not anybody waits.
	Apply(records ...Record) (position uint64)

	// ReplicateDraft makes the bytes of a retained draft durable in two places. Call it before applying a record
	// with a new draft, so that a large save does not delay the batches behind it. The bytes of a small draft,
	// and the last ones that go to the hub, become durable only with its record.
	ReplicateDraft(draft *api.Draft) error
	// WaitDurable waits until the batches up to position, with their drafts, are fsynced in two places.
	// Without a second party it still waits for this machine's disk.
	WaitDurable(position uint64) error

	// StartSync begins the fsyncs that WaitDurable(position) would wait for.
	StartSync(position uint64)
	// Hold keeps a PrefixSave record with a retained draft outside the batches, in place of the earlier one with its key. The batch
	// at guardPosition has its guard, whose deletion ends the hold. A guard's key is never used again.
	// If this primary term ends first, the next has either the last record that WaitHeld has confirmed, or a later one, and no guard.
	// Or else it has the guard, and each machine that has the hold salvages it.
	Hold(record Record, guardPosition uint64)
	// WaitHeld waits until the guard of key is durable, and its hold is in the standby's memory or, without a standby, on this
	// machine's disk. Each machine fsyncs its holds when it loses its partner. If the hold has ended, it waits for all batches.
	WaitHeld(key string) error

	// ReadStandbyClock returns the latest reading received from the standby, or the zero value.
	// A renewal sent after this call counts from that reading on the standby.
	ReadStandbyClock() ClockReading
	// Confirm asks the standby, in one round trip that starts after the call, to confirm the epoch and
	// that its clock is before renewal.Time + term. A zero term confirms only the epoch.
	// In ModeWriteThrough it returns ErrNotPaired.
	Confirm(renewal ClockReading, term time.Duration) error
	// IsTermConfirmed reports whether Confirm would have succeeded at the standby's latest response.
	IsTermConfirmed(renewal ClockReading, term time.Duration) bool
}
