package stream

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/partnerlink"
)

// The bytes of a small draft are logged: they become durable in the same fsync as its record, and reach the standby
// in the same call. A save is then one round trip and one fsync on each machine, in parallel.
// The bytes of a large draft are copied and fsynced before its record is sent.

// maxAppendPayloadBytes bounds the time for which one call delays confirmations. Further drafts are copied like large ones.
const maxAppendPayloadBytes = 4 << 20

// readPayloads may block. It divides the drafts that s has not sent into those that payloads carry, and the others.
func (s *Sender) readPayloads(drafts []*drafttable.Entry) (payloads []*api.SegmentWrite, carried, others []*drafttable.Entry) {
	var logged []*drafttable.Entry
	isListed := map[*drafttable.Entry]bool{}
	for _, held := range drafts {
		switch {
		case isListed[held] || held.IsReplicatedTo(s.id):
		case held.IsLogged():
			logged = append(logged, held)
		default:
			others = append(others, held)
		}
		isListed[held] = true
	}
	if len(logged) == 0 {
		return nil, nil, others
	}
	s.config.Monitor.RunUnlocked(func() {
		byteCount := 0
		for index, held := range logged {
			if byteCount >= maxAppendPayloadBytes {
				others = append(others, logged[index:]...)
				return
			}
			own, err := s.config.Content.ReadPayloads(held.Draft())
			if err != nil { // Replicate repairs the bytes, or reports them as corrupt
				others = append(others, held)
				continue
			}
			for _, payload := range own {
				byteCount += len(payload.GetBlocks())
			}
			payloads, carried = append(payloads, own...), append(carried, held)
		}
	})
	return payloads, carried, others
}

// StartReplication copies the draft to the standby in the background, and then signals ProgressMade. A failure ends s.
func (s *Sender) StartReplication(held *drafttable.Entry) {
	if !held.BeginReplication(s.id) {
		return
	}
	held.Retain()
	s.config.Monitor.Spawn(func() {
		err := s.copyBytes(func() error { return s.config.Content.Replicate(held.Draft()) })
		s.config.Drafts.Release(held)
		if s.isEnded {
			return
		}
		if held.SetCorrupt(errors.Is(err, content.ErrCorrupt)); err != nil && !held.IsCorrupt() {
			s.End(fmt.Errorf("%w: copy a draft of %d bytes: %w", partnerlink.ErrStorage, held.Draft().GetSize(), err))
			return
		}
		if held.IsCorrupt() && s.adoptUploadedCopy(held) {
			return
		}
		held.MarkReplicated(s.id)
		s.config.Monitor.ProgressMade.Broadcast()
	})
}

// copyBytes blocks to run copyDraft without the mutex, and repeats it while a machine is starved.
func (s *Sender) copyBytes(copyDraft func() error) (err error) {
	_ = s.config.Partner.RetryWhileStarved(standbySyncTimeout, func(time.Duration) error {
		s.config.Monitor.RunUnlocked(func() { err = copyDraft() })
		if s.isEnded || errors.Is(err, content.ErrCorrupt) || errors.Is(err, content.ErrNoSpace) {
			return nil // a retry cannot change the outcome
		}
		return err
	})
	return err
}

// replicateDrafts blocks until the standby has drafts, and returns false if s ends first.
func (s *Sender) replicateDrafts(drafts []*drafttable.Entry) bool {
	for index, held := range drafts {
		for !s.isEnded && !held.IsReplicatedTo(s.id) {
			for _, next := range drafts[index:min(index+drafttable.MaxParallelCopyCount, len(drafts))] {
				s.StartReplication(next)
			}
			s.config.Monitor.ProgressMade.Wait()
		}
	}
	return !s.isEnded
}
