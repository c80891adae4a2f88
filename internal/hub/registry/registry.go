// Package registry is the hub's witness of edge pairs. It assigns epochs by compare-and-swap, records the
// lowest rank that is in sync, and stores the save records of a machine that has no standby.
//
// It reads no clock: a machine decides that the holder of an epoch is dead by watching the entry's revision.
//
// Invariants: an office's epoch and floor never decrease. A claim fences every later update under an older
// epoch. Stored records are deleted only once both machines, or a newer drained set, hold their saves.
//
// Keys:
//
//	"e" office                            RegistryEntry
//	"g"                                   the last Restoration
//	"r" office NUL epoch round key        PairRecord; epoch and round are 8 bytes each, big-endian
package registry

import (
	"encoding/binary"
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	formatVersion = 1
	maxPageBytes  = 1 << 20
)

// ErrOutOfOrder refuses a pipelined update whose predecessor is not applied.
var ErrOutOfOrder = errors.New("the registry lacks the previous update")

// StateMachine implements multiraft.StateMachine. The zero value is ready for use.
type StateMachine struct{}

// Apply implements multiraft.StateMachine. The result is an *api.RegistryResponse, or ErrOutOfOrder.
func (StateMachine) Apply(transaction multiraft.Transaction, encoded []byte) any {
	command := wire.MustUnmarshal("log entry", encoded, &api.RegistryCommand{})
	if command.GetFormatVersion() > formatVersion {
		panic(fmt.Sprintf("registry command has format version %d, above %d", command.GetFormatVersion(), formatVersion))
	}
	office := command.GetOffice()
	entry, response := loadEntry(transaction, office), &api.RegistryResponse{}
	if claim := command.GetRequest().GetClaim(); claim != nil {
		response.IsAccepted, response.Entry = applyClaim(entry, claim, loadEpochBase(transaction)), entry
	} else if update := command.GetRequest().GetUpdate(); lacksPredecessor(update, entry.GetEpoch(), entry.GetSequence()) {
		return ErrOutOfOrder
	} else {
		response.IsAccepted = applyUpdate(transaction, office, entry, update)
	}
	if response.IsAccepted {
		entry.Revision++
		transaction.Set(formatEntryKey(office), wire.MustMarshal(entry))
	}
	return response
}

func applyClaim(entry *api.RegistryEntry, claim *api.RegistryClaim, epochBase uint64) (isAccepted bool) {
	if claim.GetClaimId() == entry.GetClaimId() {
		return true
	}
	// Two machines that are both in sync must not take the epoch from each other before either can use it.
	knowsLastClaim := claim.GetMachine() == entry.GetHolder() || claim.GetRank().GetEpoch() >= entry.GetEpoch()
	isUncontested := knowsLastClaim && !claim.GetIsOutOfSync() && claim.GetRank().Compare(entry.GetFloor()) >= 0
	if !isUncontested && claim.GetExpectedRevision() != entry.GetRevision() {
		return false
	}
	// The machine's own epoch is the higher one if the hub was restored from a backup.
	entry.Epoch = max(entry.GetEpoch(), claim.GetRank().GetEpoch(), epochBase) + 1
	entry.Holder, entry.ClaimId, entry.Sequence = claim.GetMachine(), claim.GetClaimId(), 0
	return true
}

// lacksPredecessor reports whether update must wait for another, given the epoch and the sequence of the last one.
func lacksPredecessor(update *api.RegistryUpdate, epoch, sequence uint64) bool {
	return update.GetIsPipelined() && update.GetEpoch() == epoch && update.GetSequence() > sequence+1
}

func applyUpdate(transaction multiraft.Transaction, office string, entry *api.RegistryEntry, update *api.RegistryUpdate) (isAccepted bool) {
	if update.GetEpoch() != entry.GetEpoch() || update.GetEpoch() < loadEpochBase(transaction) {
		return false
	}
	if update.GetSequence() <= entry.GetSequence() {
		return true
	}
	entry.Sequence = update.GetSequence()
	if update.GetFloor().Compare(entry.GetFloor()) > 0 {
		entry.Floor = update.GetFloor()
	}
	officePrefix, setPrefix := formatOfficePrefix(office), formatSetPrefix(office, update.GetFloor())
	for _, record := range update.GetRecords() {
		if key := setPrefix + string(record.GetKey()); record.GetDelete() {
			transaction.Delete(key)
		} else {
			transaction.Set(key, wire.MustMarshal(record))
		}
	}
	if update.GetIsPaired() {
		deleteRangeIfUsed(transaction, officePrefix, kv.ComputePrefixEnd(officePrefix))
	} else if update.GetIsDrained() {
		deleteRangeIfUsed(transaction, officePrefix, setPrefix)
	}
	entry.IsDrained, entry.History, entry.DiskIds = update.GetIsDrained(), update.GetHistory(), update.GetDiskIds()
	return true
}

// deleteRangeIfUsed avoids a range tombstone for each heartbeat.
func deleteRangeIfUsed(transaction multiraft.Transaction, start, end string) {
	isUsed := false
	transaction.Scan(start, end, func(string, []byte) bool {
		isUsed = true
		return false
	})
	if isUsed {
		transaction.DeleteRange(start, end)
	}
}

// ListRecords answers a list request of office from the registry's applied state.
func ListRecords(state kv.Reader, office string, list *api.RegistryList) *api.RegistryResponse {
	response := &api.RegistryResponse{IsAccepted: loadEntry(state, office).GetEpoch() == list.GetEpoch()}
	if !response.IsAccepted {
		return response
	}
	prefix, pageBytes := formatOfficePrefix(office), 0
	state.Scan(prefix+string(list.GetCursor()), kv.ComputePrefixEnd(prefix), func(key string, value []byte) bool {
		if pageBytes >= maxPageBytes {
			response.Cursor = []byte(key[len(prefix):])
			return false
		}
		pageBytes += len(value)
		response.Records = append(response.Records, wire.MustUnmarshal(key, value, &api.PairRecord{}))
		return true
	})
	return response
}

func loadEntry(state kv.Reader, office string) *api.RegistryEntry {
	entry := &api.RegistryEntry{FormatVersion: formatVersion}
	if value, isFound := state.Get(formatEntryKey(office)); isFound {
		wire.MustUnmarshal(formatEntryKey(office), value, entry)
	}
	return entry
}

func formatEntryKey(office string) string     { return "e" + office }
func formatOfficePrefix(office string) string { return "r" + office + "\x00" }

func formatSetPrefix(office string, floor *api.PairRank) string {
	prefix := binary.BigEndian.AppendUint64([]byte(formatOfficePrefix(office)), floor.GetEpoch())
	return string(binary.BigEndian.AppendUint64(prefix, floor.GetRound()))
}
