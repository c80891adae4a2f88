package committer

import (
	"cmp"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// No call tells where the save of a file set ends. These timers and patterns therefore only choose among states that
// the set has had in this office.
const (
	// MemberGap is the longest pause between two members of one save, unless Office.MaySaveContinue allows more.
	MemberGap = 300 * time.Millisecond
	// maxDocumentGap is that pause in a long save of a document directory, whose calls may also wait for the hub.
	maxDocumentGap = 3 * time.Second
	// maxStepGap is the longest time from a deferred step, such as a deletion, to the next member of the same save.
	maxStepGap = 1500 * time.Millisecond
	// maxStepWait outlasts the deferral of a step on a closed file. One on an open file can last for minutes, and gets only maxStepGap
	// unless the members are valid only together.
	maxStepWait = 11 * time.Second
	// maxSetDelay bounds the wait for a set in which the same members are saved without a pause.
	maxSetDelay = 30 * time.Second
	// maxSaveDuration bounds the wait for a save that makes progress.
	maxSaveDuration = time.Hour
)

// minSharedWaitGroups is the number of groups from which a document directory is in Dispatcher.waitingSaves.
const minSharedWaitGroups = 16

// SetActivity is what a user is doing with the members of a file set.
type SetActivity int

// The activities, in rising order.
const (
	SetIdle       SetActivity = iota
	SetEdited                 // another member exists, or has an edit session
	SetWritten                // a member is being opened, or has recent writes that are not in the log
	SetUnfinished             // that member is one without which the others are not valid, and has no recent save
)

// sealIfComplete returns the sealed groups with the save of group, in the order of their commits, or nil while that save continues.
func (d *Dispatcher) sealIfComplete(group *oplog.Group, state *groupState, now time.Duration) []*oplog.Group {
	if !group.IsSealed && (d.isHeldByStep(group, state, now) || group.IsClaimed() || group.IsSealed) { // IsDeferred may append
		return nil
	}
	defer d.getState(group) // drops the state of a group that has been merged into another
	if leaseKey, isFound := d.findSaveKey(group); isFound {
		return d.sealSave(group, leaseKey, state, now)
	}
	if group.IsSealed {
		return []*oplog.Group{group}
	}
	if together := d.gatherSets(group, nil, nil, state, now); together != nil {
		return []*oplog.Group{d.log.SealTogether(together)}
	}
	return nil
}

// gatherSets returns group and the open groups of its sets and of otherSets that commit with it, or nil while more members are expected.
// sealed are the other groups of the same save.
func (d *Dispatcher) gatherSets(group *oplog.Group, otherSets []namespace.SetID, sealed []*oplog.Group, state *groupState, now time.Duration) []*oplog.Group {
	wasSealed := group.IsSealed
	together, isIncomplete := d.collectGroups(group, otherSets, now)
	if slices.ContainsFunc(together, func(other *oplog.Group) bool {
		return other.IsClaimed() || other.IsSealed && (other != group || !wasSealed)
	}) {
		return nil // IsDeferred has changed the log
	}
	all, firstTime, lastTime := slices.Concat(sealed, together), now, time.Duration(0)
	for _, other := range all {
		firstTime, lastTime = min(firstTime, other.Records[0].AppendTime), max(lastTime, getAppendTime(other))
	}
	documentGap := min(max(lastTime-firstTime, MemberGap), maxDocumentGap)
	if slices.ContainsFunc(all, (*oplog.Group).IsFull) {
		documentGap = maxDocumentGap
	}
	latestSaves := listLatestSaves(all)
	isIncomplete = isIncomplete || slices.ContainsFunc(latestSaves, func(record *oplog.Record) bool { return d.expectsMember(record, now, documentGap) })
	switch {
	case group.Transfer.IsAwaited.Load():
	case slices.ContainsFunc(latestSaves, d.office.AwaitsRepeatedSave) && d.mayDelaySave(all):
		d.resetDeadlines(all)
		d.awaitQuietSet(group, state, together, now)
		return nil
	case isIncomplete && now < d.advanceDeadline(state, all, now):
		return nil
	// This wait ends before the deadline, so that a set which is saved again and again still commits in a gap between two saves.
	case slices.ContainsFunc(latestSaves, d.office.MaySaveContinue) && d.mayDelaySave(all) && now < d.advanceDeadline(state, all, now)-idletime.SetSaveGap:
		d.awaitQuietSet(group, state, together, now)
		return nil
	}
	return together
}

// listExaminedRecords returns the records of group that tell whether its save continues. A save can have hundreds of full groups.
func listExaminedRecords(group *oplog.Group) []*oplog.Record {
	if group.IsFull() && len(group.Records) > namespace.MaxGroupMutations {
		return group.Records[len(group.Records)-namespace.MaxGroupMutations:]
	}
	return group.Records
}

// listLatestSaves returns the records of groups, but only the last two members of each user in each directory of a document.
// The activity of a set omits the member of its record, so two members cover all.
func listLatestSaves(groups []*oplog.Group) (selected []*oplog.Record) {
	type saver struct {
		id  namespace.SetID
		uid uint32
	}
	var records []*oplog.Record
	for _, group := range groups {
		records = append(records, listExaminedRecords(group)...)
	}
	slices.SortStableFunc(records, func(a, b *oplog.Record) int { return cmp.Compare(a.AppendTime, b.AppendTime) })
	namesBySaver := map[saver][]string{}
	for _, record := range slices.Backward(records) {
		if id, isMember := record.SetID(); isMember && id.Stem == "" {
			key := saver{id, record.Mutation.GetUser().GetUid()}
			if len(namesBySaver[key]) == 2 || slices.Contains(namesBySaver[key], record.Key().Name) {
				continue
			}
			namesBySaver[key] = append(namesBySaver[key], record.Key().Name)
		}
		selected = append(selected, record)
	}
	return selected
}

// advanceDeadline returns the end of the wait for the rest of the save in groups. The wait starts again while the save makes progress:
// it has reached a further dependent member, or is still writing one. It does not once groups have the saves of several users.
func (d *Dispatcher) advanceDeadline(state *groupState, groups []*oplog.Group, now time.Duration) time.Duration {
	isUnfinished, omittedCount := false, 0
	members, saverUIDs := map[namespace.Key]bool{}, map[uint32]bool{}
	var byteCount uint64
	for _, group := range groups {
		examined := listExaminedRecords(group)
		byteCount, omittedCount = byteCount+countBytes(group), omittedCount+len(group.Records)-len(examined)
		for _, record := range examined {
			if isDependent(record) && !record.KeepsContents { // Samba sets attributes as root
				saverUIDs[record.Mutation.GetUser().GetUid()] = true
			}
			if isDependent(record) && !members[record.Key()] {
				// The activity omits the member of its record, so two members cover all.
				isUnfinished = isUnfinished || len(members) < 2 && d.office.GetSetActivity(record) == SetUnfinished
				members[record.Key()] = true
			}
		}
	}
	if state.setDeadline == 0 {
		state.setDeadline, state.setWaitTime = now+maxSetDelay, now
	}
	if memberCount := len(members) + omittedCount; (memberCount > state.memberCount || isUnfinished) && len(saverUIDs) <= 1 {
		state.setDeadline, state.memberCount = min(now+maxSetDelay, state.setWaitTime+maxSaveDuration), max(memberCount, state.memberCount)
	}
	if now >= state.setWaitTime+maxSetDelay && !d.office.CanDelayCommit(byteCount) {
		return now
	}
	return state.setDeadline
}

func isDependent(record *oplog.Record) bool {
	return !record.IsTemporary && namespace.IsDependentMember(record.Key().Name, record.DocumentDirectory != nil)
}

// collectGroups returns group and the open groups of its sets and of otherSets that can commit, and whether one is awaited that cannot.
func (d *Dispatcher) collectGroups(group *oplog.Group, otherSets []namespace.SetID, now time.Duration) (together []*oplog.Group, isIncomplete bool) {
	together = []*oplog.Group{group}
	isCollected, isSetCollected := map[*oplog.Group]bool{group: true}, map[namespace.SetID]bool{}
	// The first pass takes every group of otherSets, whatever their number.
	for index := 0; index < len(together) && len(together) < namespace.MaxGroupMutations; index, otherSets = index+1, nil {
		for _, id := range slices.Concat(together[index].Sets, otherSets) {
			if isSetCollected[id] {
				continue
			}
			open := d.log.ListOpenGroups(id)
			for _, other := range open {
				switch {
				case isCollected[other]:
				case !d.hasDeferredStep(other):
					together, isCollected[other] = append(together, other), true
				case len(other.Records) > namespace.MaxGroupMutations || d.hasClosedDependency(other, together[index]): // a wait that ends early takes it along
					together, isCollected[other], isIncomplete = append(together, other), true, true
				case !d.hasOpenDependency(other, together[index], id):
					isIncomplete = isIncomplete || d.awaitsStep(other, together[index], id, now)
				case d.isStepFinal(other, group, now):
					together, isCollected[other] = append(together, other), true
				default:
					isIncomplete = isIncomplete || now-getAppendTime(other) < maxSetDelay
				}
			}
			isSetCollected[id] = !slices.ContainsFunc(open, func(other *oplog.Group) bool { return !isCollected[other] })
		}
	}
	return together, isIncomplete
}

// hasClosedDependency reports whether deferred only has steps by the user of saved on closed members, such as deletions, without which saved is not valid.
func (d *Dispatcher) hasClosedDependency(deferred, saved *oplog.Group) bool {
	return slices.ContainsFunc(deferred.Records, func(step *oplog.Record) bool {
		return isDependent(step) && slices.ContainsFunc(saved.Records, func(member *oplog.Record) bool {
			return isDependent(member) && member.Mutation.GetUser().GetUid() == step.Mutation.GetUser().GetUid()
		})
	}) && !slices.ContainsFunc(deferred.Records, func(step *oplog.Record) bool {
		return d.office.IsOpen(step) || d.office.IsBehindEarlierSaves(step) || d.office.IsBeingReplaced(step)
	})
}

// hasOpenDependency reports whether the user of saved has changed, in deferred, an open member without which saved is not valid.
func (d *Dispatcher) hasOpenDependency(deferred, saved *oplog.Group, id namespace.SetID) bool {
	return !slices.ContainsFunc(deferred.Records, d.office.IsBehindEarlierSaves) && slices.ContainsFunc(deferred.ListSetRecords(id), func(step *oplog.Record) bool {
		return isDependent(step) && d.office.IsOpen(step) && slices.ContainsFunc(saved.Records, func(member *oplog.Record) bool {
			return isDependent(member) && member.Mutation.GetUser().GetUid() == step.Mutation.GetUser().GetUid()
		})
	})
}

// isStepFinal reports whether the steps of deferred commit with saved, because nothing has followed them for as long as a closed file gets.
func (d *Dispatcher) isStepFinal(deferred, saved *oplog.Group, now time.Duration) bool {
	age := now - getAppendTime(deferred)
	return (age >= maxStepWait || age >= maxStepGap && saved.Transfer.IsAwaited.Load()) && !slices.ContainsFunc(deferred.Records, d.office.IsBeingReplaced)
}

// isHeldByStep reports whether group has a step of a save that is still in progress. The many saves in the group of a
// large document wait for it only as long as for another member.
func (d *Dispatcher) isHeldByStep(group *oplog.Group, state *groupState, now time.Duration) bool {
	if !slices.ContainsFunc(slices.Clone(group.Records), d.office.IsDeferred) {
		return false
	}
	return len(group.Records) <= namespace.MaxGroupMutations || now < d.advanceDeadline(state, []*oplog.Group{group}, now) && !group.Transfer.IsAwaited.Load()
}

// hasDeferredStep reports whether a record keeps group from committing. A journal never does, because
// its database is not valid without it.
func (d *Dispatcher) hasDeferredStep(group *oplog.Group) bool {
	return slices.ContainsFunc(slices.Clone(group.Records), func(record *oplog.Record) bool {
		return !namespace.IsJournalName(record.Key().Name) && d.office.IsDeferred(record)
	})
}

// awaitsStep reports whether deferred has changed a member of a set just before saved did, or since, for the same user,
// and is likely to be released soon.
func (d *Dispatcher) awaitsStep(deferred, saved *oplog.Group, id namespace.SetID, now time.Duration) bool {
	if slices.ContainsFunc(deferred.Records, d.office.IsBehindEarlierSaves) {
		return false
	}
	maxWait := maxStepWait
	if slices.ContainsFunc(deferred.Records, d.office.IsOpen) {
		maxWait = maxStepGap
	}
	return len(saved.Records) > 0 && slices.ContainsFunc(deferred.ListSetRecords(id), func(step *oplog.Record) bool {
		last := saved.Records[len(saved.Records)-1]
		return !step.IsTemporary && step.AppendTime > last.AppendTime-maxStepGap && now-step.AppendTime < maxWait &&
			step.Mutation.GetUser().GetUid() == last.Mutation.GetUser().GetUid()
	})
}

// expectsMember reports whether the save that made record is likely to change another member.
func (d *Dispatcher) expectsMember(record *oplog.Record, now, documentGap time.Duration) bool {
	id, isMember := record.SetID()
	if !isMember {
		return false
	}
	activity := d.office.GetSetActivity(record)
	// A suffix reveals a new set at its first member.
	hasOtherMembers, age := activity == SetEdited || namespace.HasMultiFileSuffix(record.Key().Name), now-record.AppendTime
	return activity >= SetWritten || hasOtherMembers && age < MemberGap || id.Stem == "" && age < documentGap
}
