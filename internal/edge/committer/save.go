package committer

// The save of a file set can need several groups: it exceeds the limits of one, or the log has sealed a part of it early.
// They start together, and the hub commits all or none; see api.SavePart.

import (
	"cmp"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// sealSave is sealIfComplete for a group without predecessors whose set has leaseKey.
func (d *Dispatcher) sealSave(group *oplog.Group, leaseKey namespace.Key, state *groupState, now time.Duration) []*oplog.Group {
	isAwaited := group.Transfer.IsAwaited.Load()
	if wait := d.waitingSaves[leaseKey]; now < wait.expiry && wait.group != group && !wait.group.IsClaimed() && !isAwaited {
		return nil
	}
	groups, groupCount := d.gatherSave(group, leaseKey, state, now)
	parts, blocker := d.orderParts(groups)
	if blocker != nil && isAwaited {
		d.Prioritize(blocker)
	}
	if blocker != nil || parts == nil {
		if groupCount >= minSharedWaitGroups {
			d.waitingSaves[leaseKey] = timer{group, now + 2*pollInterval}
		}
		return nil
	}
	return d.sealParts(parts)
}

// sealParts seals the open ones of parts, and merges those that fit in one commit. It returns all that remain.
func (d *Dispatcher) sealParts(parts []*oplog.Group) []*oplog.Group {
	isOpen := func(group *oplog.Group) bool { return !group.IsSealed && !group.IsClaimed() }
	sealed := slices.DeleteFunc(slices.Clone(parts), isOpen)
	for {
		if parts = slices.DeleteFunc(parts, func(group *oplog.Group) bool { return !isOpen(group) }); len(parts) == 0 {
			return sealed
		}
		sealed = append(sealed, d.log.SealTogether(parts))
	}
}

// gatherSave returns group and the others of its save, or nil while that continues. groupCount is the number that it has examined.
func (d *Dispatcher) gatherSave(group *oplog.Group, leaseKey namespace.Key, state *groupState, now time.Duration) (groups []*oplog.Group, groupCount int) {
	if groups = d.log.ListSharedGroups(group); groups != nil {
		return groups, len(groups)
	}
	ids, isListed := slices.Concat(d.setsByDocument[leaseKey], group.Sets), map[*oplog.Group]bool{group: true}
	var sealed []*oplog.Group
	for _, id := range ids {
		groupCount += len(d.log.ListOpenGroups(id))
		for _, other := range d.log.ListSealedGroups(id) {
			if !isListed[other] {
				sealed, isListed[other] = append(sealed, other), true
			}
		}
	}
	if groupCount += len(sealed); slices.ContainsFunc(sealed, (*oplog.Group).IsClaimed) {
		return nil, groupCount // an earlier save is in progress
	}
	if together := d.gatherSets(group, d.setsByDocument[leaseKey], sealed, state, now); together != nil {
		groups = slices.Concat(together, sealed)
	}
	return groups, groupCount
}

// IsResolution reports whether group resolves a conflict. The hub must be able to reject it by itself, so it is no part of a save.
func IsResolution(group *oplog.Group) bool {
	return slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Mutation.GetResolution() != nil })
}

// commitOrder is when a group commits, relative to a save.
type commitOrder int

const (
	beforeSave commitOrder = iota + 1
	inSave
	afterSave
)

// orderParts returns groups with each after its predecessors, and any group that they must wait for, such as a mkdir.
// It omits those behind a group that itself waits for the save, such as the removal of a directory that was then made again.
func (d *Dispatcher) orderParts(groups []*oplog.Group) (parts []*oplog.Group, blocker *oplog.Group) {
	isPart, orders := map[*oplog.Group]bool{}, map[*oplog.Group]commitOrder{}
	for _, group := range groups {
		isPart[group] = !IsResolution(group)
	}
	var findOrder func(group *oplog.Group) commitOrder
	findOrder = func(group *oplog.Group) commitOrder {
		if group.IsClaimed() {
			return beforeSave
		} else if order := orders[group]; order != 0 {
			return order
		}
		orders[group] = afterSave
		var awaited *oplog.Group
		for _, predecessor := range d.log.ListPredecessors(group) {
			if order := findOrder(predecessor); order == beforeSave {
				awaited = predecessor
			} else if order == afterSave || !isPart[group] {
				return afterSave
			}
		}
		if isPart[group] {
			if group.HasTentativeRecord() {
				awaited = group
			}
			orders[group], parts, blocker = inSave, append(parts, group), cmp.Or(blocker, awaited)
		} else if !d.mayAwaitOtherGroups(group) {
			orders[group] = beforeSave
		}
		return orders[group]
	}
	for _, group := range groups {
		findOrder(group)
	}
	return parts, blocker
}

// mayAwaitOtherGroups reports whether group can wait without a time limit for others than its predecessors.
func (d *Dispatcher) mayAwaitOtherGroups(group *oplog.Group) bool {
	_, isFound := d.findSaveKey(group)
	return isFound || !group.IsSealed && slices.ContainsFunc(group.Records, d.office.IsBehindEarlierSaves)
}

// findSaveKey returns the lease key of group if other groups may have the rest of its save.
func (d *Dispatcher) findSaveKey(group *oplog.Group) (leaseKey namespace.Key, isFound bool) {
	if group.IsFull() || slices.ContainsFunc(group.Sets, func(id namespace.SetID) bool { return id.Stem == "" }) {
		return d.office.FindSaveKey(group)
	}
	return leaseKey, false
}
