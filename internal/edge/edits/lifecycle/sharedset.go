package lifecycle

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// HasSharedWriter reports whether record is of a shared set that a participant is still changing.
func (d *Driver) HasSharedWriter(record *oplog.Record) bool {
	return d.participants.HasWriter(record.Mutation.GetSharedSet().GetKey())
}

// AwaitsSharedBurst reports whether the group of record waits for the participants' next calls. The groups of a set commit
// one after another, so a hand-off would otherwise wait for two commits.
func (d *Driver) AwaitsSharedBurst(record *oplog.Record) bool {
	set, group, now := record.Mutation.GetSharedSet(), record.Group(), d.monitor.Now()
	return set != nil && !group.IsSealed && now-group.Records[0].AppendTime < edits.MaxHandOffDelay &&
		now < d.participants.GetBurstEnd(namespace.DecodeKey(set.GetKey()))
}

// NoteHoldEnd follows the removal of a hold. It ends a large group of the set at a state that other offices may see, so that the
// limit of a group does not fall within a synchronization. If the burst ends with this hold, the commit and the hand-off then begin at once.
func (d *Driver) NoteHoldEnd(leaseKey namespace.Key) {
	if group := d.log.GetLastSharedGroup(leaseKey); group != nil && !group.IsSealed && len(group.Records) >= namespace.MaxGroupMutations &&
		!slices.ContainsFunc(group.Records, d.IsCommitDeferred) {
		d.log.SealTogether([]*oplog.Group{group})
	}
	d.monitor.Spawn(func() { d.awaitBurstEnd(leaseKey) })
}

func (d *Driver) awaitBurstEnd(leaseKey namespace.Key) {
	if d.monitor.Sleep(idletime.HandOffDelay); d.monitor.IsClosed() || d.monitor.Now() < d.participants.GetBurstEnd(leaseKey) {
		return
	}
	if group := d.log.GetLastSharedGroup(leaseKey); group != nil {
		d.leases.WakeGroup(group)
	}
	d.monitor.Changed().Broadcast()
}
