package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"os"
	"time"
)

// Event kinds.
const (
	kindConnect = "connect"  // A failed attempt to connect.
	kindOpen    = "open"     // A write-open. End is the return of the open call; Content is set if the client read the file.
	kindClose   = "close"    // The client is about to close its write handle.
	kindAbort   = "abort"    // That close has failed.
	kindWrite   = "write"    // The client is about to write Content, which it derived from Parent.
	kindSave    = "save"     // The result of that write. Without Error, it is acknowledged.
	kindRead    = "read"     // A read-only open, and the read of the whole file.
	kindMkdir   = "mkdir"    // The creation of the pool directory whose ID is Content.
	kindRename  = "rename"   // The move of a pool entry from Path to Target.
	kindUnlink  = "unlink"   // The client is about to remove a pool entry.
	kindRemove  = "remove"   // The result of that removal.
	kindMarker  = "marker"   // A lookup of the offline marker.
	kindFault   = "fault"    // A fault, from before its injection until after its repair. Detail is its type.
	kindOldDisk = "old-disk" // Within a fault, the node Target has got an earlier copy of its disk.

	kindVacate      = "vacate"      // A rename or deletion within a save, which takes Content away from Path.
	kindPermit      = "permit"      // A change of the mode or the ACL to Content.
	kindPermissions = "permissions" // The mode or the ACL in Content, as a write-open or the survey found it.
	kindQuery       = "query"       // The first query of a SQLite connection. Content is the last row.
	kindTransaction = "transaction" // A SQLite transaction, which adds the row Content after the row Parent.

	kindSetOpen  = "set-open"  // The write-opens and reads of all members of the file set whose stem is Path. Content is its state.
	kindSetWrite = "set-write" // The client is about to change the set from the state Parent to Content.
	kindSetSave  = "set-save"  // The result of that write.

	kindUnflushed = "unflushed" // An SMB write of the segment Content, without a flush.
	kindLogWrite  = "log-write" // A write of the segment Content to the log of a shared model.
	kindAssembly  = "assembly"  // The creation of the parts in the directory Path.
	kindBurst     = "burst"     // Consecutive write-opens of Size files in the directory Path.

	kindBlock       = "block"        // `leasefs user block`, for the user of Transport.
	kindUnblock     = "unblock"      // `leasefs user unblock`.
	kindBlockable   = "blockable"    // That user's creation of a file, or with Target a save through its handle.
	kindOriginal    = "original"     // A save that a revert must restore or keep.
	kindDamage      = "damage"       // Changes that a revert must undo.
	kindRevert      = "revert"       // `leasefs revert` of the directory Path, during the faults.
	kindLastRevert  = "last-revert"  // Its repetition after them.
	kindQuotaSet    = "quota-set"    // `leasefs quota set` for the directory Path.
	kindQuotaRemove = "quota-remove" // `leasefs quota remove`.

	kindEntry    = "entry"    // A file or directory in an office's final tree.
	kindDatabase = "database" // A final database or a copy of one, with its Rows.
	kindVersion  = "version"  // A line of `leasefs history`. Start is the save time and End the commit time.
	kindConflict = "conflict" // A line of `leasefs conflicts list --all`. Target is the copy and Detail the cause.
	kindLease    = "lease"    // A lease on the document or directory Path, from the hub's audit log.
	kindProbe    = "probe"    // A final check that must succeed, such as a write-open or `leasefs fsck`.
)

// Causes of conflict copies.
const (
	causeUnseenHead  = "unseen-head"
	causePermissions = "permissions"
	causeLeaseLost   = "lease-lost"
	causeRecovery    = "recovery"
	causeDeletion    = "deletion"
)

// Fault types.
const (
	faultCut     = "cut"      // Both directions of Office's link.
	faultLink    = "link"     // One direction of Office's link, or a flapping link.
	faultFiler   = "filer"    // Office's primary, both of its filers, or their LAN.
	faultStandby = "standby"  // Office's standby alone.
	faultHubNode = "hub-node" // A minority of the hub.
	faultHub     = "hub"      // A majority of the hub.
	faultStore   = "store"    // The object store.
)

// event is one line of a record. Start and End are nanoseconds since the Unix epoch.
type event struct {
	Kind          string        `json:"kind"`
	Start         time.Duration `json:"start"`
	End           time.Duration `json:"end"`
	Office        string        `json:"office,omitzero"`
	Transport     string        `json:"transport,omitzero"`
	User          string        `json:"user,omitzero"`
	Session       string        `json:"session,omitzero"`
	Path          string        `json:"path,omitzero"`
	Target        string        `json:"target,omitzero"`
	Content       string        `json:"content,omitzero"`
	Parent        string        `json:"parent,omitzero"`
	Size          int           `json:"size,omitzero"`
	SharedSize    int           `json:"shared_size,omitzero"`     // The bytes of a save that the other versions of Path can have too.
	Mode          fs.FileMode   `json:"mode,omitzero"`            // Of a save, the mode with which it creates its file.
	Rows          string        `json:"rows,omitzero"`            // IDs, separated by spaces.
	KeepsLeases   bool          `json:"keeps_leases,omitzero"`    // The fault affects one filer of a pair that is in sync.
	MayLoseMemory bool          `json:"may_lose_memory,omitzero"` // The fault affects both filers, or a pair that is not in sync.
	Torn          bool          `json:"torn,omitzero"`
	Listed        bool          `json:"listed,omitzero"` // The conflict copy is absent from its directory.
	InSet         bool          `json:"in_set,omitzero"` // The conflict copy is one of a file set.
	Label         label         `json:"label,omitzero"`
	Fence         uint64        `json:"fence,omitzero"`
	Error         string        `json:"error,omitzero"`
	Detail        string        `json:"detail,omitzero"`
}

// label is what the filer says about the version that it served.
type label struct {
	Known       bool `json:"known,omitzero"`
	Version     int  `json:"version,omitzero"`
	Stale       bool `json:"stale,omitzero"`
	Uncommitted bool `json:"uncommitted,omitzero"`
	Branch      bool `json:"branch,omitzero"`
}

func (e event) String() string {
	line, _ := json.Marshal(e)
	return string(line)
}

func getTime() time.Duration { return time.Duration(time.Now().UnixNano()) }

// recordEvent completes e with err and the current time, and writes it to standard output. The write is
// unbuffered, so a killed client loses no event.
func recordEvent(e event, err error) {
	e.End = cmp.Or(e.End, getTime())
	e.Start = cmp.Or(e.Start, e.End)
	if err != nil {
		e.Error, e.Detail = getErrorCode(err), err.Error()
	}
	if _, err := fmt.Println(e); err != nil {
		log.Fatalf("write the record: %v", err)
	}
}

// readRecords returns the events of all files in paths.
func readRecords(paths []string) ([]event, error) {
	var events []event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(file); err == nil && decoder.More(); {
			events = append(events, event{})
			err = decoder.Decode(&events[len(events)-1])
		}
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
	}
	return events, nil
}
