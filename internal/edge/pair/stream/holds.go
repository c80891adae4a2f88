package stream

import (
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/holds"
	"leasefs/internal/edge/pair/partnerlink"
)

// maxHoldCallCount leaves the standby handlers for the batches that holds wait for.
const maxHoldCallCount = 32

var errLacksBlocks = errors.New("the standby lacks blocks that it has fsynced")

// SendsHolds reports whether the standby must get each hold before it is answered. s may be nil.
func (s *Sender) SendsHolds() bool { return s != nil && s.sendsHolds }

// SendHold blocks until the standby has the present state of hold in memory, hold is dropped, or s ends.
// One call of a hold is in progress at a time, so the states that arrive meanwhile share the next.
func (s *Sender) SendHold(hold *holds.Hold) error {
	for serial := hold.Serial(); !s.isEnded && s.config.Holds.Contains(hold) && !hold.IsConfirmed(s.id, serial); {
		switch {
		case s.sentPosition < hold.GuardPosition():
			s.config.Store.Flusher().StartFlush()
			s.config.Monitor.StreamMoved.Wait()
		case hold.IsSending() || s.holdCallCount >= maxHoldCallCount:
			s.config.Monitor.HoldSent.Wait()
		default:
			if err := s.sendLatest(hold); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendLatest blocks. It returns only content.ErrCorrupt, and ends s after any other failure.
func (s *Sender) sendLatest(hold *holds.Hold) error {
	message, draft := hold.BeginSend(), hold.Draft()
	draft.Retain()
	s.holdCallCount++
	err := s.callWithHold(message, draft)
	if err != nil || s.isEnded {
		message = nil
	}
	s.holdCallCount--
	s.config.Drafts.Release(draft)
	hold.EndSend(s.id, message)
	s.config.Monitor.HoldSent.Broadcast()
	if err == nil || errors.Is(err, content.ErrCorrupt) {
		return err
	}
	s.End(fmt.Errorf("%w: copy unsaved writes: %w", partnerlink.ErrStorage, err))
	return nil
}

func (s *Sender) callWithHold(message *api.PairHold, draft *drafttable.Entry) error {
	request := &api.PairHoldRequest{Hold: message}
	isAnswered := func() bool {
		return s.isEnded || !s.callStandby(&api.PairRequest{Body: &api.PairRequest_Hold{Hold: request}}, standbySyncTimeout).GetLacksBlocks()
	}
	if err := s.copyBytes(func() (err error) {
		request.Blocks, err = s.config.Content.Push(draft.Draft())
		return err
	}); err != nil || isAnswered() {
		return err
	}
	request = &api.PairHoldRequest{Hold: message}
	if err := s.copyBytes(func() error { return s.config.Content.Replicate(draft.Draft()) }); err != nil || isAnswered() {
		return err
	}
	return errLacksBlocks
}

// sendAllHolds blocks until the standby has every hold that has been answered. No further one is answered without it.
func (s *Sender) sendAllHolds() {
	var drafts []*drafttable.Entry
	for _, hold := range s.config.Holds.List() {
		hold.Draft().Retain()
		drafts = append(drafts, hold.Draft())
	}
	s.replicateDrafts(drafts) // writers wait only for the rest
	s.config.Drafts.Release(drafts...)
	s.sendsHolds = true
	if answered := s.config.Holds.List(); len(answered) > 0 && s.sendDurableAppend() {
		for _, hold := range answered {
			if err := s.SendHold(hold); err != nil {
				s.config.Monitor.Logger.Error("the standby does not get damaged unsaved writes", "error", err)
			}
		}
	}
}

// HandleHold may block. It returns false if this machine lacks blocks of the hold, and so ignores it.
func (r *Receiver) HandleHold(request *api.PairHoldRequest) (hasBlocks bool, err error) {
	draft := r.config.Drafts.Hold(request.GetHold().GetRecord().GetDraft())
	defer r.config.Drafts.Release(draft)
	r.config.Monitor.RunUnlocked(func() { hasBlocks, err = r.config.Content.Receive(draft.Draft(), request.GetBlocks()) })
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrPayloadsRefused, err)
	}
	position := request.GetHold().GetGuardPosition()
	if r.waitForPosition(position); r.isEnded {
		return false, ErrUnknownStream
	}
	if r.config.Store.Position() < position {
		return false, fmt.Errorf("received a hold whose guard is at position %d, but have only position %d", position, r.config.Store.Position())
	}
	if hasBlocks {
		r.config.Holds.Receive(request.GetHold(), r.streamID)
	}
	return hasBlocks, nil
}
