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
