// Package localstore is one machine's copy of the replicated log: its records, its api.PairState, and the group commit
// that makes both durable. It follows the locking rule of package monitor.
//
// Keys of the kv.Store:
//
//	"m"                 PairState
//	"0", "1"            records; see package recordset
//	"x"                 records that await salvage; see package salvage
//	"h"                 records outside the batches; see package holds
//	"p" SEGMENT         bytes of a small draft; drafttable.Content owns these keys
//
// Invariant: every batch is applied atomically with the PairState that describes it.
package localstore

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	// StateKey holds the api.PairState.
	StateKey = "m"
	// StateVersion 2 keeps a program that would ignore the log of package logkv from opening the store.
	// Version 3 has spare segment files. Later versions have the filer records of their number.
	StateVersion = 7
)

// Config holds the dependencies of a Store. See pair.Config.
type Config struct {
	Machine, Partner string
	Monitor          *monitor.Monitor
	Drafts           *drafttable.Table
	Database         kv.Store
	Witness          Witness // may be nil
}

// Store is the only writer of the kv.Store's records and state.
type Store struct {
	config  Config
	state   *api.PairState // its messages are replaced, never modified
	records *recordset.Set
	flusher *Flusher
}

// Open loads the state and holds the drafts of all records. It writes nothing before FinishRecovery.
func Open(config Config) (*Store, error) {
	state := &api.PairState{FormatVersion: StateVersion, DiskId: config.Monitor.GenerateID(), Primary: min(config.Machine, config.Partner)}
	if encoded, isFound := config.Database.Get(StateKey); isFound {
		if err := proto.Unmarshal(encoded, state); err != nil {
			return nil, fmt.Errorf("decode the pair state: %w", err)
		}
	}
	if version := state.GetFormatVersion(); version == 0 || version > StateVersion {
		return nil, fmt.Errorf("the pair state has format version %d; this program reads versions 1 to %d", version, StateVersion)
	}
	state.FormatVersion = StateVersion
	s := &Store{
		config: config, state: state, records: recordset.New(config.Database, config.Drafts, state.GetUsesSecondCopy()),
		flusher: &Flusher{monitor: config.Monitor, drafts: config.Drafts, database: config.Database, state: state},
	}
	s.checkFingerprint()
	s.checkWitness()
	if err := s.records.RecoverDrafts(); err != nil {
		return nil, err
	}
	return s, nil
}

// FinishRecovery stores the state, and deletes a snapshot that did not arrive in full.
func (s *Store) FinishRecovery() { s.DiscardSnapshot(s.BeginSnapshot()) }

// Records returns the present copy. InstallSnapshot replaces it.
func (s *Store) Records() *recordset.Set { return s.records }

// Flusher returns the group commit.
func (s *Store) Flusher() *Flusher { return s.flusher }

// Commit applies writes atomically with the present state, and starts their fsync.
func (s *Store) Commit(writes []kv.Write) {
	s.applyWrites(writes)
	s.flusher.StartFlush()
}

func (s *Store) applyWrites(writes []kv.Write) {
	s.config.Database.Apply(append(writes, kv.Write{Key: StateKey, Value: wire.MustMarshal(s.state)}))
	s.flusher.appliedCount++
}

// AppendBatch applies records as the next batch of writer, and returns them with their stamps. The batch counts in
// the rank if raisesRank is set. The caller starts the fsync.
func (s *Store) AppendBatch(writer uint64, records []replica.Record, raisesRank bool) []*api.PairRecord {
	s.state.History = batchlog.ExtendHistory(s.state.GetHistory(), writer)
	stamp := s.Head()
	if raisesRank {
		s.state.Rank = s.state.GetRank().WithPosition(stamp.GetPosition())
	}
	batch, messages := make([]*api.PairRecord, len(records)), make([]api.PairRecord, len(records))
	for index, record := range records {
		batch[index] = &messages[index]
		if batch[index].Key = []byte(record.Key); record.Delete {
			batch[index].Delete, batch[index].End = true, []byte(record.End)
		} else {
			batch[index].Value, batch[index].Draft, batch[index].Stamp = record.Value, record.Draft, stamp
		}
		if record.KeepsStamp {
			if former := s.records.ReadRecord(record.Key); former != nil {
				batch[index].Stamp = former.GetStamp()
			}
		}
	}
	s.applyWrites(s.records.StageRecords(batch))
	for _, record := range batch {
		if record.GetDraft() != nil { // a stream.Sender compares drafts by address
			record.Draft = cmp.Or(s.records.GetDraft(string(record.GetKey())), record.GetDraft())
		}
	}
	return batch
}

// ApplyAppend applies the primary's batches on the standby. The caller starts the fsync.
func (s *Store) ApplyAppend(request *api.PairAppend) {
	s.state.History = request.GetHistory()
	if request.GetRank() != nil {
		s.state.Rank, s.state.Primary, s.state.PartnerRank = request.GetRank(), s.config.Partner, request.GetSyncedRank()
		s.state.IsDiskCopied, s.state.MayLackSaves = false, false
	}
	s.applyWrites(s.records.StageRecords(request.GetRecords()))
}

// NewSnapshot returns a read-only copy of the present records. The caller closes snapshot.
func (s *Store) NewSnapshot() (records *recordset.Set, snapshot kv.Snapshot) {
	snapshot = s.config.Database.NewSnapshot()
	return s.records.CloneAt(snapshot), snapshot
}

// BeginSnapshot returns the unused copy of the records, for the pages of the primary's snapshot.
func (s *Store) BeginSnapshot() *recordset.Set {
	return recordset.New(s.config.Database, s.config.Drafts, !s.state.GetUsesSecondCopy())
}

// DiscardSnapshot deletes incoming, a result of BeginSnapshot.
func (s *Store) DiscardSnapshot(incoming *recordset.Set) {
	s.Commit(incoming.StageClear("", recordset.KeyLimit))
}

// InstallSnapshot replaces the records with incoming, atomically with writes. The rank stays until the primary waits
// for this machine, because the hub may hold later saves.
func (s *Store) InstallSnapshot(incoming *recordset.Set, history *api.PairHistory, writes []kv.Write) {
	writes = append(writes, s.records.StageClear("", recordset.KeyLimit)...)
	s.records, s.state.UsesSecondCopy, s.state.History = incoming, !s.state.GetUsesSecondCopy(), history
	s.config.Drafts.MarkBytesRestored()
	s.Commit(writes)
}

// ReplaceForTakeover replaces all but the replica.PrefixUser records with records, which continue history, and makes
// this machine the primary of epoch, atomically with writes.
func (s *Store) ReplaceForTakeover(epoch uint64, history *api.PairHistory, records []*api.PairRecord, writes []kv.Write) {
	if history.GetLeaseSessionId() != s.state.GetHistory().GetLeaseSessionId() {
		s.state.MayLackSaves = true // also if the partner started that lease session, and may not have finished its salvage
	}
	for _, prefix := range []string{replica.PrefixSave, replica.PrefixLease, replica.PrefixCache} {
		writes = append(writes, s.records.StageClear(prefix, kv.ComputePrefixEnd(prefix))...)
	}
	// A batch of its own keeps the partner from taking these records for a continuation of its own.
	s.state.History = batchlog.ExtendHistory(history, s.config.Monitor.GenerateID())
	s.state.Rank, s.state.Primary = &api.PairRank{Epoch: epoch}, s.config.Machine
	s.Commit(append(writes, s.records.StageRecords(records)...))
}
