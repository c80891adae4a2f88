package localstore

import (
	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/edge/pair/batchlog"
)

// State is a read-only api.PairState.
type State interface {
	GetHistory() *api.PairHistory
	GetRank() *api.PairRank
	GetPrimary() string
	GetDiskId() uint64
	GetIsDiskCopied() bool
	GetMayLackSaves() bool
	GetPartnerRank() *api.PairRank
	GetPartnerDiskId() uint64
	GetPartnerSalvageCount() uint32
}

// State follows later changes. A change becomes durable with the next batch, unless its method commits it.
func (s *Store) State() State { return s.state }

// Head returns the stamp of the last batch, or nil.
func (s *Store) Head() *api.PairStamp { return batchlog.GetHead(s.state.GetHistory()) }

// Position is that of the last batch.
func (s *Store) Position() uint64 { return s.Head().GetPosition() }

// IsPrimary reports whether this machine is the primary of its rank.
func (s *Store) IsPrimary() bool { return s.state.GetPrimary() == s.config.Machine }

// Outranks is true on exactly one of two machines. Equal ranks have the same primary.
func (s *Store) Outranks(partner *api.PairMember) bool {
	if order := s.state.GetRank().Compare(partner.GetRank()); order != 0 {
		return order > 0
	}
	return s.IsPrimary()
}

// BeginPrimaryTerm precedes the first AppendBatch of a writer. It starts a lease session if the history has none.
func (s *Store) BeginPrimaryTerm() {
	if history := s.state.GetHistory(); history.GetLeaseSessionId() == "" {
		s.state.History = &api.PairHistory{Stamps: history.GetStamps(), LeaseSessionId: identifier.Generate(s.config.Monitor.Scheduler)}
	}
	s.config.Drafts.ForgetIdle()
	s.records.ResetFirstPositions()
}

// BeginFollowing precedes the first batch or snapshot of a stream from the disk with partnerDiskID.
func (s *Store) BeginFollowing(partnerDiskID uint64) {
	s.SetPartnerDiskID(partnerDiskID)
	s.storeWitness(nil)          // the partner's records replace this machine's
	s.config.Drafts.ForgetIdle() // their bytes may be gone, and may arrive again
}

// RaiseRank makes this machine the primary of a new rank. epoch is 0 if the machines pair without one.
func (s *Store) RaiseRank(epoch uint64) {
	switch rank := s.state.GetRank(); epoch {
	case 0:
		s.state.Rank = &api.PairRank{Epoch: rank.GetEpoch(), Round: rank.GetRound(), Position: rank.GetPosition(), Resumption: rank.GetResumption() + 1}
	case rank.GetEpoch():
		s.state.Rank = &api.PairRank{Epoch: epoch, Round: rank.GetRound() + 1}
	default:
		s.state.Rank = &api.PairRank{Epoch: epoch}
	}
	if epoch != 0 {
		s.state.History = batchlog.MarkLeasesUnwitnessed(s.state.GetHistory(), false)
	}
	s.state.Primary = s.config.Machine
}

// ClearDiskCopied follows a claim that the registry has accepted.
func (s *Store) ClearDiskCopied() { s.state.IsDiskCopied = false }

// ClearMayLackSaves commits that the partner has rejoined, and has reported what it salvages.
func (s *Store) ClearMayLackSaves() {
	if s.state.GetMayLackSaves() {
		s.state.MayLackSaves = false
		s.Commit(nil)
	}
}

// SetPartnerDiskID records the other end of a stream.
func (s *Store) SetPartnerDiskID(diskID uint64) { s.state.PartnerDiskId = diskID }

// SetPartnerRank records a rank that the standby has fsynced.
func (s *Store) SetPartnerRank(rank *api.PairRank) { s.state.PartnerRank = rank }

// SetPartnerSalvageCount commits recordCount, because the partner may stop before it has finished.
func (s *Store) SetPartnerSalvageCount(recordCount uint32) {
	if recordCount != s.state.GetPartnerSalvageCount() && !s.config.Monitor.IsClosed() {
		s.state.PartnerSalvageCount = recordCount
		s.Commit(nil)
	}
}
