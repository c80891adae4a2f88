package pair

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
)

var (
	errUnknownStream   = errors.New("this machine does not follow the stream")
	errPayloadsRefused = errors.New("cannot log the payloads")
)

// following is the standby's side of a stream.
type following struct {
	streamID    uint64
	contactTime time.Duration
	isMember    bool       // the primary's acknowledgements wait for this machine
	incoming    *recordSet // the snapshot that is arriving
	pageCount   uint64
	isIdle      bool // as of the primary's last request
	// isPrimaryDamaged is set while the bytes of a save are intact on this machine only.
	isPrimaryDamaged bool
}

// computeProbeTime returns when the standby asks a silent primary whether it still sends.
func (f *following) computeProbeTime() time.Duration {
	if f.isIdle {
		return f.contactTime + idleSilenceTimeout
	}
	return f.contactTime + silenceTimeout
}

// Handle serves a request from the partner's Peer. It may block.
func (m *Machine) Handle(request *api.PairRequest) *api.PairResponse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.handleLocked(request); err != nil {
		isFull := errors.Is(err, content.ErrNoSpace)
		return &api.PairResponse{Error: err.Error(), IsStorageError: isFull || errors.Is(err, errPayloadsRefused), IsFull: isFull}
	}
	response := &api.PairResponse{Member: m.describeLocked(), BootId: m.config.Scheduler.BootID(), Clock: int64(m.now())}
	if collect := request.GetCollect(); collect != nil {
		response.Records, response.NextKey = m.listUnmatchedUserRecordsLocked(collect)
	}
	return response
}

func (m *Machine) handleLocked(request *api.PairRequest) error {
	switch {
	case request.GetFormatVersion() > streamVersion:
		return fmt.Errorf("the request has format version %d, above %d", request.GetFormatVersion(), streamVersion)
	case m.isClosed:
		return errClosed
	case !m.disk.isAvailable():
		return errors.New("the disk has not completed an fsync in time")
	case m.isHandingOverLocked():
		return errStarved
	case request.GetBody() == nil:
		return nil
	case request.GetJoin() != nil:
		return m.handleJoinLocked(request.GetStreamId(), request.GetJoin())
	}
	f := m.following
	if f == nil || f.streamID != request.GetStreamId() {
		return errUnknownStream
	}
	if f.isIdle && !request.GetIsIdle() {
		m.roleChanged.Broadcast()
	}
	m.partner.timeout.Observe(m.now(), m.now()-f.computeProbeTime())
	f.contactTime, f.isIdle, f.isPrimaryDamaged = m.now(), request.GetIsIdle(), request.GetHasDamagedDrafts()
	m.storePartnerSalvageCountLocked(request.GetSalvageCount())
	switch {
	case request.GetCopy() != nil:
		return m.handleCopyLocked(f, request.GetCopy())
	case request.GetAppend() != nil:
		return m.handleAppendLocked(f, request.GetAppend())
	}
	return nil
}

func (m *Machine) handleJoinLocked(streamID uint64, join *api.PairJoin) error {
	if m.following != nil && m.following.streamID == streamID {
		return nil
	}
	if join.GetNonce() != m.nonce {
		return errors.New("this machine has changed its role since the probe")
	}
	if m.outranksLocked(join.GetSender()) {
		return errors.New("this machine has the higher rank")
	}
	m.endPrimaryTermLocked(errOutranked)
	m.stopFollowingLocked(errors.New("the primary has started a new stream"))
	m.logger.Info("following the partner")
	m.following, m.nonce, m.hub = &following{streamID: streamID, contactTime: m.now()}, m.generateID(), hubView{}
	m.partner.member, m.partner.absentTime, m.partner.verifiedProcessID = join.GetSender(), m.now(), 0
	m.state.PartnerDiskId = join.GetSender().GetDiskId()
	m.storeWitnessLocked(nil) // the partner's records replace this machine's
	m.idleDrafts.Purge()      // their bytes may be gone, and may arrive again
	m.config.Content.SetRole(content.RoleStandby)
	m.notifyLocked()
	return nil
}

// stopFollowingLocked ends all acknowledgements and confirmations of the stream.
func (m *Machine) stopFollowingLocked(cause error) {
	f := m.following
	if f == nil {
		return
	}
	m.logger.Warn("no longer following the partner", "cause", cause)
	if f.incoming != nil {
		m.commitLocked(m.stageClearLocked(f.incoming, "", keyLimit))
	}
	m.following, m.nonce, m.partner.member = nil, m.generateID(), nil
	m.config.Content.SetRole(content.RoleSolo)
	m.notifyLocked()
}

func (m *Machine) handleCopyLocked(f *following, page *api.PairCopy) error {
	drafts, err := m.checkDraftsLocked(f, page.GetRecords())
	defer m.releaseDraftsLocked(drafts...)
	if err != nil || page.GetPageIndex() < f.pageCount {
		return err
	}
	if page.GetPageIndex() > f.pageCount {
		return fmt.Errorf("received page %d of the snapshot, expected page %d", page.GetPageIndex(), f.pageCount)
	}
	if f.pageCount++; f.incoming == nil {
		f.incoming = newRecordSet(!m.state.GetUsesSecondCopy())
	}
	m.commitLocked(m.stageRecordsLocked(f.incoming, page.GetRecords()))
	if page.GetHistory() == nil {
		return nil
	}
	// The rank stays until the primary waits for this machine, because the hub may hold later saves.
	unmatched := m.listUnmatchedLocked(page.GetHistory(), f.incoming.listSaveRecords(m.config.Store))
	writes := m.stageSalvageLocked(unmatched, m.findAbandonedSessionLocked(page.GetHistory()))
	writes = append(writes, m.stageClearLocked(m.records, "", keyLimit)...)
	m.records, f.incoming, m.disk.lacksDrafts = f.incoming, nil, false
	m.state.UsesSecondCopy, m.state.History = !m.state.GetUsesSecondCopy(), page.GetHistory()
	m.commitLocked(writes)
	return nil
}

// handleAppendLocked accepts overlapping requests in any order: replaying batches up to a later position
// gives the state at that position.
func (m *Machine) handleAppendLocked(f *following, request *api.PairAppend) error {
	if len(request.GetPayloads()) > 0 {
		var err error
		if sched.RunUnlocked(&m.mutex, func() { err = m.config.Content.StorePayloads(request.GetPayloads()) }); err != nil {
			return fmt.Errorf("%w: %w", errPayloadsRefused, err)
		}
	}
	sched.WaitUntil(m.config.Scheduler, m.streamMoved, standbySyncTimeout*m.runClock.getSlowdown(), func() bool {
		return m.following != f || m.getPositionLocked() >= request.GetPreviousPosition()
	})
	if m.following != f {
		return errUnknownStream
	}
	if position := getHead(request.GetHistory()).GetPosition(); position > m.getPositionLocked() {
		drafts, err := m.checkDraftsLocked(f, request.GetRecords())
		defer m.releaseDraftsLocked(drafts...)
		if position > m.getPositionLocked() || m.following != f {
			if err != nil {
				return err
			}
			if request.GetPreviousPosition() > m.getPositionLocked() {
				return fmt.Errorf("received the batches after position %d, but have only position %d", request.GetPreviousPosition(), m.getPositionLocked())
			}
			m.state.History = request.GetHistory()
			if request.GetRank() != nil {
				m.state.Rank, m.state.Primary, m.state.PartnerRank = request.GetRank(), m.config.Partner, request.GetSyncedRank()
				f.isMember, m.state.IsDiskCopied, m.state.MayLackSaves = true, false, false
			}
			m.storeLocked(m.stageRecordsLocked(m.records, request.GetRecords()))
			m.streamMoved.Broadcast()
		}
	}
	if request.GetWaitForSync() && !m.waitForSyncLocked() {
		return errClosed
	}
	return nil
}

// checkDraftsLocked holds the drafts of records, and blocks to check that their bytes have arrived.
// It fails if f ends meanwhile. The caller releases drafts, also after an error.
func (m *Machine) checkDraftsLocked(f *following, records []*api.PairRecord) (drafts []*heldDraft, err error) {
	for _, record := range records {
		if record.GetDraft() != nil && !record.GetIsDraftMissing() {
			drafts = append(drafts, m.holdDraftLocked(record.GetDraft()))
		}
	}
	for index := 0; index < len(drafts) && err == nil; index++ {
		if !m.logDraftLocked(drafts[index]) {
			err = m.syncDraftLocked(drafts[index])
		}
	}
	if m.following != f {
		err = errUnknownStream
	}
	return drafts, err
}
