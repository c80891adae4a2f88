package pair

import (
	"leasefs/api"
	"leasefs/internal/edge/pair/holds"
	"leasefs/internal/edge/replica"
)

// Hold implements replica.PrimaryTerm.
func (t *PrimaryTerm) Hold(record replica.Record, guardPosition uint64) {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	if !t.isCurrentLocked() {
		return
	}
	if t.sender != nil {
		t.sender.RecordUse()
	}
	t.holdSerial++
	t.holds.Put(&api.PairHold{
		Record: &api.PairRecord{Key: []byte(record.Key), Value: record.Value, Draft: record.Draft},
		Writer: t.writerID, Serial: t.holdSerial, GuardPosition: guardPosition,
	})
}

// WaitHeld implements replica.PrimaryTerm.
func (t *PrimaryTerm) WaitHeld(key string) error {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	for hold := t.holds.Find(key); hold != nil && t.holds.Contains(hold); {
		if err := t.waitWithQuorumLocked(t.monitor.RoleChanged, func() bool {
			return t.mode.current == replica.ModePaired || t.mode.current == replica.ModeWriteThrough && !t.sender.SendsHolds()
		}); err != nil {
			return err
		}
		if isSafe, err := t.secureHoldLocked(hold); isSafe || err != nil {
			return err
		}
	}
	return t.waitForPositionLocked(t.store.Position()) // a batch has deleted the guard
}

// secureHoldLocked blocks to copy hold to the standby, or to this disk. It returns false if that was dropped or the mode has changed.
func (t *PrimaryTerm) secureHoldLocked(hold *holds.Hold) (isSafe bool, err error) {
	sender, serial, rankPosition := t.sender, hold.Serial(), t.positions.rank
	if t.mode.current == replica.ModePaired {
		err = sender.SendHold(hold)
		isSafe = hold.IsConfirmed(sender.ID(), serial)
	} else {
		err = t.holds.WaitStored(hold)
		isSafe = t.holds.Contains(hold)
	}
	if err == nil && isSafe { // the rank outdates what either machine has stored before
		err = t.waitForPositionLocked(max(hold.GuardPosition(), rankPosition))
	}
	isSameMode := t.isCurrentLocked() && t.positions.rank == rankPosition && (t.mode.current == replica.ModePaired && t.sender == sender || !t.sender.SendsHolds())
	return isSafe && isSameMode, err
}

func (t *PrimaryTerm) waitForPositionLocked(position uint64) (err error) {
	if !t.isCurrentLocked() || t.positions.durable < position {
		t.monitor.RunUnlocked(func() { err = t.WaitDurable(position) })
	}
	return err
}

// gatherHoldsLocked may block. It precedes a primary term, and stores this machine's holds and those that only the partner has.
func (m *Machine) gatherHoldsLocked() {
	if m.waitForStoredHoldsLocked(); m.partner.Member() == nil || !m.holds.LacksAny() {
		return
	}
	nonce, rank := m.nonce, m.store.State().GetRank()
	response, err := m.partner.Call(&api.PairRequest{Body: &api.PairRequest_ListHolds{ListHolds: rank}}, holdStoreTimeout)
	if err != nil {
		m.monitor.Logger.Warn("cannot fetch unflushed writes from the partner", "error", err)
	} else if m.nonce == nonce && m.holds.IsPresentRank(rank) && !m.monitor.IsClosed() {
		m.holds.Import(response.GetHolds())
		m.waitForStoredHoldsLocked()
	}
}

// exportHoldsLocked blocks to copy the bytes of the holds to a partner with rank, and returns those holds.
func (m *Machine) exportHoldsLocked(rank *api.PairRank) (messages []*api.PairHold, err error) {
	if !m.holds.IsPresentRank(rank) {
		return nil, nil
	}
	messages, drafts := m.holds.Export()
	defer m.drafts.Release(drafts...)
	m.monitor.RunUnlocked(func() {
		for index := 0; index < len(drafts) && err == nil; index++ {
			err = m.config.Content.Replicate(drafts[index].Draft())
		}
	})
	return messages, err
}
