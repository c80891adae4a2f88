package stream

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

const (
	// senderTaskCount lets one group of saves cross the LAN while the standby fsyncs the previous one.
	senderTaskCount = 2
	// CaughtUpRoundDuration bounds the round of catching up after which a standby counts, except the last of maxCatchUpRoundCount.
	CaughtUpRoundDuration = 200 * time.Millisecond
	maxCatchUpRoundCount  = 8
)

var errLogTrimmed = errors.New("the standby lags by more than the log holds")

// Hooks are all that a Sender asks of its primary term. None blocks.
type Hooks struct {
	// AdoptRecords applies records that only the standby had.
	AdoptRecords func(records []replica.Record)
	// ReplaceDamagedDrafts applies records with intact copies of damaged drafts, and ends the primary term.
	ReplaceDamagedDrafts func(records []replica.Record)
	// IsStandbyRedundant reports that the hub has every acknowledged save, and a floor above the standby's rank.
	IsStandbyRedundant func() bool
	// OnCaughtUp must apply the batch from which acknowledgements wait for the standby.
	OnCaughtUp func()
	OnSynced   func() // DurablePosition has advanced
	OnEnded    func()
}

// Sender is the primary's end of a stream.
type Sender struct {
	config  Config
	hooks   Hooks
	log     *batchlog.Log
	id      uint64
	isEnded bool

	startTime time.Duration
	useTime   time.Duration // of the last write-open or save
	snapshot  kv.Snapshot   // open while it is copied
	// The standby has applied the batches up to receivedPosition, and fsynced those up to durablePosition.
	receivedPosition, durablePosition uint64
	// Calls overlap, and each carries the batches after sentPosition. One task at a time prepares its call.
	sentPosition uint64
	isPreparing  bool
	// requestedPosition is that of the latest call that waits for an fsync.
	requestedPosition uint64
	// One confirmation is in progress at a time. Callers that arrive meanwhile share nextConfirmation.
	isConfirming     bool
	nextConfirmation *confirmation
	// memberPosition is the batch from which acknowledgements wait for the standby, or 0 while it catches up.
	memberPosition uint64
	sendsHolds     bool
	holdCallCount  int
}

// NewSender returns a Sender of the batches in log, which it trims. It sends nothing before Start.
func NewSender(config Config, log *batchlog.Log, hooks Hooks) *Sender {
	return &Sender{config: config, hooks: hooks, log: log, id: config.Monitor.GenerateID(), startTime: config.Monitor.Now()}
}

// ID is never 0.
func (s *Sender) ID() uint64 { return s.id }

// DurablePosition is that of the last batch that the standby has fsynced.
func (s *Sender) DurablePosition() uint64 { return s.durablePosition }

// IsMember reports whether acknowledgements wait for the standby. s may be nil.
func (s *Sender) IsMember() bool { return s != nil && s.memberPosition != 0 }

// IsPaired reports whether the standby is a member, and has fsynced the batch that made it one. s may be nil.
func (s *Sender) IsPaired() bool { return s.IsMember() && s.durablePosition >= s.memberPosition }

func (s *Sender) hasEnded() bool { return s.isEnded }

func (s *Sender) isIdle() bool { return s.config.Monitor.Now()-max(s.startTime, s.useTime) > IdleDelay }

// RecordUse restores the faster heartbeat after a write-open or a save.
func (s *Sender) RecordUse() {
	if s.isIdle() {
		s.config.Monitor.RoleChanged.Broadcast()
	}
	s.useTime = s.config.Monitor.Now()
}

// Start blocks to ask the partner to follow this machine, which self describes and whose batches have writer. It returns false if s has ended instead.
func (s *Sender) Start(self *api.PairMember, writer uint64) bool {
	join := &api.PairJoin{Nonce: s.config.Partner.Member().GetNonce(), Sender: self, Writer: writer, History: s.config.Store.State().GetHistory()}
	response := s.callStandby(&api.PairRequest{Body: &api.PairRequest_Join{Join: join}}, partnerlink.CallTimeout+partnerlink.OverloadGrace)
	if response == nil {
		return false
	}
	s.config.Store.SetPartnerDiskID(response.GetMember().GetDiskId())
	s.config.Content.SetRole(content.RolePrimary)
	s.config.Monitor.Spawn(func() { s.sendBatches(response.GetMember().GetHead()) })
	return true
}

// End does nothing if s is nil or has ended.
func (s *Sender) End(cause error) {
	if s == nil || s.isEnded {
		return
	}
	s.config.Monitor.Logger.Warn("lost the standby", "cause", cause)
	s.closeSnapshot()
	s.isEnded = true
	s.config.Partner.ObserveStandbyLoss(cause, s.startTime)
	s.config.Content.SetRole(content.RoleSolo)
	s.hooks.OnEnded()
}

// callStandby blocks for one call. It returns nil if s has ended, and ends s if the call fails.
func (s *Sender) callStandby(request *api.PairRequest, timeout time.Duration) *api.PairResponse {
	request.StreamId, request.IsIdle, request.IsSlow = s.id, s.isIdle(), s.config.Partner.IsSlow()
	request.SalvageCount, request.HasDamagedDrafts = s.config.Salvage.CountRecords(), s.config.Drafts.HasDamaged()
	queryTime := s.config.Monitor.Now()
	response, err := s.config.Partner.Call(request, timeout)
	if err != nil {
		if s.config.Monitor.Now()-queryTime >= standbySyncTimeout {
			err = fmt.Errorf("%w: %w", partnerlink.ErrStorage, err) // it still answers heartbeats
		}
		s.End(err)
	}
	if s.isEnded {
		return nil
	}
	s.config.Partner.ObserveMember(response.GetMember(), queryTime)
	return response
}

// SendHeartbeats blocks until s ends.
func (s *Sender) SendHeartbeats() {
	for !s.isEnded {
		interval := HeartbeatInterval
		if s.isIdle() {
			interval = IdleHeartbeatInterval
		}
		if remaining := s.config.Partner.QueryTime() + interval - s.config.Monitor.Now(); remaining > 0 {
			s.config.Monitor.RoleChanged.WaitTimeout(remaining)
			continue
		}
		s.sendEmptyAppend()
	}
}

// sendBatches brings a standby whose last batch is head up to date, and keeps it so until s ends.
func (s *Sender) sendBatches(head *api.PairStamp) {
	monitor, store := s.config.Monitor, s.config.Store
	if s.config.Drafts.RepairDamaged(s.hasEnded); s.isEnded {
		return
	}
	monitor.Spawn(s.retryRepairs)
	needsSpace := s.config.Partner.IsFull() && head.GetWriter() != uploadedSnapshotWriter && s.hooks.IsStandbyRedundant()
	if s.receivedPosition = head.GetPosition(); needsSpace || !batchlog.IncludesBatch(store.State().GetHistory(), head) || s.receivedPosition < s.log.StartPosition() {
		s.copyRecords(needsSpace)
	}
	for roundCount := 1; !s.isEnded && s.memberPosition == 0; roundCount++ {
		startTime := monitor.Now()
		if s.sendDurableAppend() && (monitor.Now()-startTime < CaughtUpRoundDuration || roundCount == maxCatchUpRoundCount) {
			if s.sendAllHolds(); !s.isEnded {
				s.memberPosition = store.Position() + 1
				s.hooks.OnCaughtUp()
			}
		}
	}
	for range senderTaskCount - 1 {
		monitor.Spawn(s.sendDueBatches)
	}
	s.sendDueBatches()
}

// sendDueBatches blocks until s ends. Each call carries all the batches that have gathered.
func (s *Sender) sendDueBatches() {
	for !s.isEnded {
		if s.requestedPosition >= s.config.Store.Flusher().DuePosition() {
			s.config.Monitor.WorkDue.Wait()
		} else {
			s.sendDurableAppend()
		}
	}
}
