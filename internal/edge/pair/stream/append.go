package stream

import (
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/pair/drafttable"
)

type confirmation struct {
	isDone   bool
	response *api.PairResponse
}

// sendDurableAppend blocks until the standby has fsynced all batches so far, and returns false if s ends.
func (s *Sender) sendDurableAppend() bool {
	store := s.config.Store
	position, rank := store.Position(), store.State().GetRank()
	if s.requestedPosition = position; s.sendAppend(true, standbySyncTimeout) == nil {
		return false
	}
	if position < s.durablePosition {
		return true // a later call has overtaken this one
	}
	s.durablePosition = position
	s.log.TrimThrough(position)
	if s.IsMember() {
		store.SetPartnerRank(rank)
	}
	if s.IsPaired() {
		store.ClearMayLackSaves()
	}
	s.hooks.OnSynced()
	return true
}

// Confirm blocks for a round trip without an fsync that starts after the call, and after which the standby
// has applied all batches so far. It returns nil if s has ended.
func (s *Sender) Confirm() *api.PairResponse {
	if s.nextConfirmation == nil {
		s.nextConfirmation = &confirmation{}
	}
	shared := s.nextConfirmation
	for !s.isEnded && s.isConfirming && !shared.isDone {
		s.config.Monitor.ConfirmationEnded.Wait()
	}
	if !s.isEnded && !shared.isDone {
		s.isConfirming, s.nextConfirmation = true, nil
		shared.response = s.sendConfirmation()
		s.isConfirming, shared.isDone = false, true
		s.config.Monitor.ConfirmationEnded.Broadcast()
	}
	if s.isEnded {
		return nil
	}
	return shared.response
}

func (s *Sender) sendConfirmation() *api.PairResponse {
	if s.receivedPosition >= s.config.Store.Position() {
		return s.sendEmptyAppend()
	}
	return s.sendAppend(false, standbySyncTimeout) // it may follow large calls; heartbeats detect a dead standby
}

func (s *Sender) sendEmptyAppend() *api.PairResponse {
	return s.callStandby(newAppendRequest(&api.PairAppend{}), s.config.Partner.GetCallTimeout())
}

// sendAppend blocks to send the batches that s has not sent, with or after their bytes. It returns nil if s ends.
func (s *Sender) sendAppend(waitForSync bool, timeout time.Duration) *api.PairResponse {
	for !s.isEnded && s.isPreparing {
		s.config.Monitor.StreamMoved.Wait()
	}
	if s.isEnded {
		return nil
	}
	s.isPreparing = true
	position := s.config.Store.Position()
	request, drafts := s.buildAppend()
	defer s.config.Drafts.Release(drafts...)
	payloads, carried, others := s.readPayloads(drafts)
	if !s.replicateDrafts(others) {
		return nil
	}
	// The standby applies no later call before this one, and a failure ends s.
	for _, held := range carried {
		held.MarkReplicated(s.id)
	}
	s.sentPosition, s.isPreparing = position, false
	s.config.Monitor.StreamMoved.Broadcast()
	markCorruptDrafts(request.GetRecords(), drafts)
	request.Payloads, request.WaitForSync = payloads, waitForSync
	response := s.callStandby(newAppendRequest(request), timeout)
	if response != nil {
		s.receivedPosition = max(s.receivedPosition, position)
	}
	return response
}

func newAppendRequest(body *api.PairAppend) *api.PairRequest {
	return &api.PairRequest{Body: &api.PairRequest_Append{Append: body}}
}

// buildAppend merges the batches that s has not sent, and holds the draft of each record that
// has one, in order. It ends s if the log no longer has them.
func (s *Sender) buildAppend() (request *api.PairAppend, drafts []*drafttable.Entry) {
	store, previousPosition := s.config.Store, max(s.receivedPosition, s.sentPosition)
	records, isComplete := s.log.ListRecordsAfter(previousPosition)
	if !isComplete {
		s.End(errLogTrimmed)
		return nil, nil
	}
	request = &api.PairAppend{
		PreviousPosition: previousPosition, History: store.State().GetHistory(), SyncedRank: store.Flusher().SyncedRank(), Records: records[:0],
	}
	if s.IsMember() {
		request.Rank = store.State().GetRank()
	}
	for _, record := range records {
		if record.GetDraft() != nil {
			// The bytes of a replaced draft may be gone, and a later record of this request replaces it.
			held := store.Records().GetEntry(string(record.GetKey()))
			if held == nil || held.Draft() != record.GetDraft() {
				continue
			}
			held.Retain()
			drafts = append(drafts, held)
		}
		request.Records = append(request.Records, record)
	}
	return request, drafts
}

// markCorruptDrafts tells the standby not to expect some bytes. drafts has one element per record with a draft.
func markCorruptDrafts(records []*api.PairRecord, drafts []*drafttable.Entry) {
	for index, record := range records {
		if record.GetDraft() == nil {
			continue
		}
		if drafts[0].IsCorrupt() {
			records[index] = proto.CloneOf(record)
			records[index].IsDraftMissing = true
		}
		drafts = drafts[1:]
	}
}
