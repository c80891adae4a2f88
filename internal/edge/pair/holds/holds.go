// Package holds keeps the records of replica.PrimaryTerm.Hold, which are outside the ordered log. While the machines are paired
// a hold is in the memory of both. Otherwise each stores its own. It follows the locking rule of package monitor.
//
//	"h" KEY       PairHold
//
// Invariants:
//   - A stored hold with the machine's epoch, round and resumption is the last that was answered, or a later one. A primary
//     that answers any other has first raised the rank on both machines, or the registry's floor.
//   - A hold is discarded only if its guard is deleted, or the serving machine has it. Every other one is salvaged.
package holds

import (
	"maps"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/salvage"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

const keyPrefix = "h"

// Config holds the dependencies of a Table.
type Config struct {
	Monitor *monitor.Monitor
	Store   *localstore.Store
	Drafts  *drafttable.Table
	Salvage *salvage.Queue
}

// Table has the holds of one primary term, which may be the partner's or may have ended.
type Table struct {
	config       Config
	holds        map[string]*Hold // by the key of the record
	storingCount int
	// adoptionWriter is 0 unless this process has all holds of a stream. The other end finds it in the history, and needs no salvage.
	adoptionWriter uint64
	// adopted stay stored until the rank rises, because the partner may serve instead, and then fetches them.
	adopted []*Hold
}

// version is one state of a Hold, with a reference to its draft.
type version struct {
	message *api.PairHold // nil for no state; never modified
	draft   *drafttable.Entry
}

// Hold is the latest record under one key.
type Hold struct {
	key            string
	latest, stored version
	// streamID is the last stream that has carried the hold. It has confirmed confirmedSerial, if that is not 0.
	streamID, confirmedSerial uint64
	isSending                 bool

	dueRank     *api.PairRank // if set, latest is to be stored with it
	isStoring   bool
	storedCount uint64 // the flusher's AppliedCount with stored
	storeError  error  // of the last attempt
	isAbandoned bool   // it has left the Table, and is salvaged once it is stored
}

// Open loads the stored holds from reader, and holds their drafts.
func Open(config Config, reader kv.Reader) (*Table, error) {
	t := &Table{config: config, holds: map[string]*Hold{}}
	return t, recordset.ScanMessages(reader, keyPrefix, func(key string, message *api.PairHold) {
		hold := &Hold{key: key, latest: t.newVersion(message), stored: t.newVersion(message), streamID: message.GetStreamId()}
		t.holds[key] = hold
	})
}

func (t *Table) newVersion(message *api.PairHold) version {
	return version{message, t.config.Drafts.Hold(message.GetRecord().GetDraft())}
}

// Find returns nil if key has no hold.
func (t *Table) Find(key string) *Hold { return t.holds[key] }

// List returns the holds in the order of their keys.
func (t *Table) List() (holds []*Hold) {
	for _, key := range slices.Sorted(maps.Keys(t.holds)) {
		holds = append(holds, t.holds[key])
	}
	return holds
}

// Contains reports whether hold has been neither dropped nor resolved.
func (t *Table) Contains(hold *Hold) bool { return t.holds[hold.key] == hold }

// Put replaces the hold under the key of message, unless that has a later serial.
func (t *Table) Put(message *api.PairHold) *Hold {
	key := string(message.GetRecord().GetKey())
	hold := t.holds[key]
	if hold == nil {
		hold = &Hold{key: key, latest: t.newVersion(message)}
		t.holds[key] = hold
	} else if previous := hold.latest; previous.message.GetSerial() < message.GetSerial() {
		hold.latest = t.newVersion(message)
		t.config.Drafts.Release(previous.draft)
	}
	return hold
}

// Receive is Put on the standby of streamID. It ignores a hold that the deletion of its guard has overtaken.
func (t *Table) Receive(message *api.PairHold, streamID uint64) {
	if key := string(message.GetRecord().GetKey()); t.holds[key] != nil || t.hasGuard(key) {
		t.Put(message).streamID = streamID
	}
}

func (t *Table) hasGuard(key string) bool {
	_, isFound := t.config.Store.Records().ReadValue(replica.FormatGuardKey(key))
	return isFound
}

// DropUnguarded follows the application of batch.
func (t *Table) DropUnguarded(batch []*api.PairRecord) {
	for _, record := range batch {
		if len(t.holds) == 0 || !record.GetDelete() {
			continue
		}
		if key, isGuard := strings.CutPrefix(string(record.GetKey()), replica.PrefixHoldGuard); isGuard && t.holds[key] != nil {
			t.drop(t.holds[key])
		}
	}
}

func (t *Table) drop(hold *Hold) {
	t.remove(hold)
	t.deleteStored(hold)
}

func (t *Table) remove(hold *Hold) {
	delete(t.holds, hold.key)
	if !hold.isAbandoned {
		t.config.Drafts.Release(hold.latest.draft)
	}
	t.config.Monitor.HoldSent.Broadcast()
}

// Serial rises with each Put.
func (h *Hold) Serial() uint64 { return h.latest.message.GetSerial() }

// GuardPosition is that of the batch with the guard.
func (h *Hold) GuardPosition() uint64 { return h.latest.message.GetGuardPosition() }

// Draft is that of the latest record. It has a reference until the next Put.
func (h *Hold) Draft() *drafttable.Entry { return h.latest.draft }

// IsConfirmed reports whether the standby of streamID has the record with serial, or a later one.
func (h *Hold) IsConfirmed(streamID, serial uint64) bool {
	return h.streamID == streamID && h.confirmedSerial >= serial
}

// IsSending reports whether BeginSend has been called more often than EndSend.
func (h *Hold) IsSending() bool { return h.isSending }

// BeginSend returns the latest record. The caller must not modify it.
func (h *Hold) BeginSend() *api.PairHold {
	h.isSending = true
	return h.latest.message
}

// EndSend follows BeginSend. confirmed is its result if the standby of streamID has that, and otherwise nil.
func (h *Hold) EndSend(streamID uint64, confirmed *api.PairHold) {
	if h.isSending = false; confirmed != nil {
		h.streamID, h.confirmedSerial = streamID, confirmed.GetSerial()
	}
}
