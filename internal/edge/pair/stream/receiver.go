package stream

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/recordset"
)

// Errors of a standby.
var (
	ErrUnknownStream   = errors.New("this machine does not follow the stream")
	ErrPayloadsRefused = errors.New("cannot log the payloads")
)

// Receiver is the standby's end of a stream.
type Receiver struct {
	config   Config
	streamID uint64
	isEnded  bool

	contactTime      time.Duration
	isIdle           bool // as of the primary's last request
	isMember         bool
	isPrimaryDamaged bool

	incoming  *recordset.Set // the snapshot that is arriving
	pageCount uint64
}

// NewReceiver makes this machine the standby of the sender of join.
func NewReceiver(config Config, streamID uint64, join *api.PairJoin) *Receiver {
	primary := join.GetSender()
	config.Holds.BeginFollowing(join.GetWriter(), join.GetHistory())
	config.Partner.ObserveJoin(primary)
	config.Store.BeginFollowing(primary.GetDiskId())
	config.Content.SetRole(content.RoleStandby)
	return &Receiver{config: config, streamID: streamID, contactTime: config.Monitor.Now()}
}

// StreamID is the Sender's ID.
func (r *Receiver) StreamID() uint64 { return r.streamID }

// IsMember reports whether the primary's acknowledgements wait for this machine. r may be nil.
func (r *Receiver) IsMember() bool { return r != nil && r.isMember }

// IsPrimaryDamaged reports that the bytes of a save are intact on this machine only. r may be nil.
func (r *Receiver) IsPrimaryDamaged() bool { return r != nil && r.isPrimaryDamaged }

// ComputeProbeTime returns when the standby asks a silent primary whether it still sends.
func (r *Receiver) ComputeProbeTime() time.Duration {
	if r.isIdle {
		return r.contactTime + idleSilenceTimeout
	}
	return r.contactTime + SilenceTimeout
}

// ObserveProbe records the outcome of a probe that started at queryTime. primary is nil if the probe failed.
func (r *Receiver) ObserveProbe(primary *api.PairMember, queryTime time.Duration) (isPrimarySending bool) {
	if primary.GetStreamId() == r.streamID {
		r.contactTime = r.config.Monitor.Now()
		return true
	}
	return r.contactTime > queryTime
}

// End ends all acknowledgements and confirmations of the stream.
func (r *Receiver) End(cause error) {
	r.config.Monitor.Logger.Warn("no longer following the partner", "cause", cause)
	if r.incoming != nil {
		r.config.Store.DiscardSnapshot(r.incoming)
	}
	r.isEnded = true
	r.config.Holds.StoreAll()
	r.config.Partner.ObservePrimaryLoss()
	r.config.Content.SetRole(content.RoleSolo)
}

// Handle serves a request of the stream other than a join. It may block.
func (r *Receiver) Handle(request *api.PairRequest) error {
	if r.isIdle && !request.GetIsIdle() {
		r.config.Monitor.RoleChanged.Broadcast()
	}
	r.config.Partner.ObserveLateness(r.config.Monitor.Now() - r.ComputeProbeTime() - ProbeMargin)
	r.config.Partner.SetPrimarySlow(request.GetIsSlow())
	r.contactTime, r.isIdle, r.isPrimaryDamaged = r.config.Monitor.Now(), request.GetIsIdle(), request.GetHasDamagedDrafts()
	r.config.Store.SetPartnerSalvageCount(request.GetSalvageCount())
	switch {
	case request.GetCopy() != nil:
		return r.handleCopy(request.GetCopy())
	case request.GetAppend() != nil:
		return r.handleAppend(request.GetAppend())
	}
	return nil
}

func (r *Receiver) handleCopy(page *api.PairCopy) error {
	drafts, err := r.checkDrafts(page.GetRecords())
	defer r.config.Drafts.Release(drafts...)
	if err != nil || page.GetPageIndex() < r.pageCount {
		return err
	}
	if page.GetPageIndex() > r.pageCount {
		return fmt.Errorf("received page %d of the snapshot, expected page %d", page.GetPageIndex(), r.pageCount)
	}
	store := r.config.Store
	if r.pageCount++; r.incoming == nil {
		r.incoming = store.BeginSnapshot()
	}
	store.Commit(r.incoming.StageRecords(page.GetRecords()))
	if history := page.GetHistory(); history != nil {
		store.InstallSnapshot(r.incoming, history, r.config.Salvage.StageUnmatched(history, r.incoming.ListSaveRecords(), history))
		r.incoming = nil
	}
	return nil
}

// handleAppend accepts overlapping requests in any order: replaying batches up to a later position
// gives the state at that position.
func (r *Receiver) handleAppend(request *api.PairAppend) error {
	store := r.config.Store
	if len(request.GetPayloads()) > 0 {
		var err error
		if r.config.Monitor.RunUnlocked(func() { err = r.config.Content.StorePayloads(request.GetPayloads()) }); err != nil {
			return fmt.Errorf("%w: %w", ErrPayloadsRefused, err)
		}
	}
	if r.waitForPosition(request.GetPreviousPosition()); r.isEnded {
		return ErrUnknownStream
	}
	if position := batchlog.GetHead(request.GetHistory()).GetPosition(); position > store.Position() {
		drafts, err := r.checkDrafts(request.GetRecords())
		defer r.config.Drafts.Release(drafts...)
		if position > store.Position() || r.isEnded {
			if err != nil {
				return err
			}
			if request.GetPreviousPosition() > store.Position() {
				return fmt.Errorf("received the batches after position %d, but have only position %d", request.GetPreviousPosition(), store.Position())
			}
			store.ApplyAppend(request)
			if r.config.Holds.DropUnguarded(request.GetRecords()); !r.isMember && request.GetRank() != nil {
				r.isMember = true
				r.config.Holds.BecomeMember(r.streamID)
			}
			r.config.Monitor.StreamMoved.Broadcast()
		}
	}
	if request.GetWaitForSync() && !store.Flusher().WaitForSync() {
		return monitor.ErrClosed
	}
	return nil
}

// waitForPosition blocks until the batch at position is applied, r ends, or the sender has stopped waiting.
func (r *Receiver) waitForPosition(position uint64) {
	r.config.Monitor.WaitUntil(r.config.Monitor.StreamMoved, standbySyncTimeout*r.config.Monitor.RunClock().GetSlowdown(), func() bool {
		return r.isEnded || r.config.Store.Position() >= position
	})
}

// checkDrafts holds the drafts of records, and blocks to check that their bytes have arrived.
// It fails if r ends meanwhile. The caller releases drafts, also after an error.
func (r *Receiver) checkDrafts(records []*api.PairRecord) (drafts []*drafttable.Entry, err error) {
	table := r.config.Drafts
	for _, record := range records {
		if record.GetDraft() != nil && !record.GetIsDraftMissing() {
			drafts = append(drafts, table.Hold(record.GetDraft()))
		}
	}
	for index := 0; index < len(drafts) && err == nil; index++ {
		if !table.Log(drafts[index]) {
			err = table.Sync(drafts[index])
		}
	}
	if r.isEnded {
		err = ErrUnknownStream
	}
	return drafts, err
}
