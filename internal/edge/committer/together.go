package committer

import (
	"cmp"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// No call tells where the save of a file set ends. These timers and patterns therefore only choose among states that
// the set has had in this office.
const (
	// memberGap is the longest pause between two members of one save.
	memberGap = 300 * time.Millisecond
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

// minSharedWaitGroups is the number of groups from which a document directory is in Dispatcher.waitingDocuments.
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

// sealIfComplete returns the sealed group with the records of an open one, or nil while its save continues.
func (d *Dispatcher) sealIfComplete(group *oplog.Group, state *groupState, now time.Duration) *oplog.Group {
	if d.isHeldByStep(group, state, now) || group.IsClaimed() || group.IsSealed { // IsDeferred may append
		return nil
	}
	together := d.gatherSets(group, state, now)
	if together == nil {
		return nil
	}
	merged := d.log.SealTogether(together)
	d.getState(group) // drops the state of a group that has been merged into another
	return merged
}

// sealContinuations reports whether a sealed group can start. A full one waits for the rest of its save, which commits in the same request.
func (d *Dispatcher) sealContinuations(group *oplog.Group, now time.Duration) bool {
	parts := append([]*oplog.Group{group}, d.log.ListContinuations(group)...)
	if !parts[len(parts)-1].IsFull() || len(parts) > namespace.MaxContinuations {
		return true
	}
	var byteCount uint64
	for _, part := range parts {
		byteCount += countBytes(part)
	}
	open := d.log.ListOpenGroups(group.Sets[0])
	if len(open) == 0 || !d.office.CanDelayCommit(byteCount) {
		return true
	}
	if group.Transfer.IsAwaited.Load() {
		d.Prioritize(open[0])
	}
	return d.sealIfComplete(open[0], d.getState(open[0]), now) != nil || group.Transfer.IsAwaited.Load()
}

// gatherSets returns group and the open groups that commit with it, or nil while more members are expected.
func (d *Dispatcher) gatherSets(group *oplog.Group, state *groupState, now time.Duration) []*oplog.Group {
	root := namespace.DecodeKey(group.Records[0].Mutation.GetDocumentRoot())
	if wait := d.waitingDocuments[root]; now < wait.expiry && wait.group != group && !wait.group.IsClaimed() && !wait.group.IsSealed && !group.Transfer.IsAwaited.Load() {
		return nil
	}
	documentSets := d.listDocumentSets(group)
	together, isIncomplete := d.collectGroups(group, documentSets, now)
	if documentSets != nil {
		// A group with a predecessor may depend on another directory's, and the two would then wait for each other.
		if blocker := d.findBlocker(together); blocker != nil {
			together, isIncomplete = d.collectGroups(group, nil, now)
			isIncomplete = isIncomplete || blocker.IsClaimed()
		}
	}
	if slices.ContainsFunc(together, func(other *oplog.Group) bool { return other.IsClaimed() || other.IsSealed }) {
		return nil // IsDeferred has changed the log
	}
	firstTime, lastTime := now, time.Duration(0)
	for _, other := range together {
		firstTime, lastTime = min(firstTime, other.Records[0].AppendTime), max(lastTime, getAppendTime(other))
	}
	documentGap := min(max(lastTime-firstTime, memberGap), maxDocumentGap)
	if d.log.FollowsFullGroup(group) {
		documentGap = maxDocumentGap
	}
	isIncomplete = isIncomplete || slices.ContainsFunc(listLatestSaves(together), func(record *oplog.Record) bool { return d.expectsMember(record, now, documentGap) })
	if isIncomplete && now < d.advanceDeadline(state, together, now) && !group.Transfer.IsAwaited.Load() {
		if documentSets != nil && len(together) >= minSharedWaitGroups {
			d.waitingDocuments[root] = timer{group, now + 2*pollInterval}
		}
		return nil
	}
	return together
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
		records = append(records, group.Records...)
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
	isUnfinished := false
	members, saverUIDs := map[namespace.Key]bool{}, map[uint32]bool{}
	var byteCount uint64
	for _, group := range groups {
		for _, record := range group.Records {
			if byteCount += record.Draft.GetSize(); isDependent(record) && !record.KeepsContents { // Samba sets attributes as root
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
	if (len(members) > state.memberCount || isUnfinished) && len(saverUIDs) <= 1 {
		state.setDeadline, state.memberCount = min(now+maxSetDelay, state.setWaitTime+maxSaveDuration), max(len(members), state.memberCount)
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
	isCollected := map[*oplog.Group]bool{group: true}
	// The first pass takes every group of otherSets, whatever their number.
	for index := 0; index < len(together) && len(together) < namespace.MaxGroupMutations; index, otherSets = index+1, nil {
		for _, id := range slices.Concat(together[index].Sets, otherSets) {
			for _, other := range d.log.ListOpenGroups(id) {
				switch {
				case isCollected[other]:
				case !d.hasDeferredStep(other):
					together, isCollected[other] = append(together, other), true
				case !d.hasOpenDependency(other, together[index], id):
					isIncomplete = isIncomplete || d.awaitsStep(other, together[index], id, now)
				case d.isStepFinal(other, group, now):
					together, isCollected[other] = append(together, other), true
				default:
					isIncomplete = isIncomplete || now-getAppendTime(other) < maxSetDelay
				}
			}
		}
	}
	return together, isIncomplete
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
	return activity >= SetWritten || hasOtherMembers && age < memberGap || id.Stem == "" && age < documentGap
}
