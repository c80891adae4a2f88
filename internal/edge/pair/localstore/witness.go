package localstore

import (
	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
)

// Witness keeps one stamp for each disk ID in memory that outlives the process, and that no restore of the disk changes.
// It may lose a stamp, as it does at a reboot, but never returns one that has been replaced.
type Witness interface {
	LoadStamp(diskID uint64) *api.PairStamp // nil if there is none
	// StoreStamp with a nil stamp removes the stored one.
	StoreStamp(diskID uint64, stamp *api.PairStamp)
}

// RecordWriteThrough records that the batch with stamp is on this disk and not on the partner's, before its acknowledgement.
func (s *Store) RecordWriteThrough(stamp *api.PairStamp) {
	s.storeWitness(stamp)
	if !s.state.GetHistory().GetAreLeasesUnwitnessed() {
		s.state.History = batchlog.MarkLeasesUnwitnessed(s.state.GetHistory(), true)
		s.Commit(nil)
	}
}

func (s *Store) storeWitness(stamp *api.PairStamp) {
	if s.config.Witness != nil {
		s.config.Witness.StoreStamp(s.state.GetDiskId(), stamp)
	}
}

// checkWitness decides at the start, without the hub, whether the disk of a machine that has written through is current.
func (s *Store) checkWitness() {
	if s.config.Witness == nil {
		return
	}
	if stamp := s.config.Witness.LoadStamp(s.state.GetDiskId()); batchlog.IncludesBatch(s.state.GetHistory(), stamp) {
		s.state.History = batchlog.MarkLeasesUnwitnessed(s.state.GetHistory(), false)
	} else if stamp != nil {
		s.config.Monitor.Logger.Warn("the data directory lacks changes that this machine has acknowledged, so it is an old one")
		s.state.IsDiskCopied = true
	}
}

// checkFingerprint detects a data directory that was copied by file.
func (s *Store) checkFingerprint() {
	database, isFingerprinted := s.config.Database.(interface{ Fingerprint() string })
	if !isFingerprinted {
		return
	}
	if previous := s.state.GetDiskFingerprint(); previous != "" && previous != database.Fingerprint() {
		s.config.Monitor.Logger.Warn("the data directory is a copy, so it may be an old one")
		s.state.IsDiskCopied, s.state.DiskId = true, s.config.Monitor.GenerateID()
	}
	s.state.DiskFingerprint = database.Fingerprint()
}
