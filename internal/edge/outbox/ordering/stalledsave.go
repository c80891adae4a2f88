package ordering

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/invariants"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/oplog"
)

// stallProbeInterval lets a removal commit because it is awaited, and bounds the cost of FindStalledSave, which may visit the whole log.
const stallProbeInterval = 2 * time.Second

// maxIdleProbes outlasts every timer that holds back an awaited group.
const maxIdleProbes = 90

// StallProbe belongs to one wait for the commits of key.
type StallProbe struct {
	key     namespace.Key
	dueTime time.Duration
	refusal *filesystem.BusyError // nil until a stalled save or a failing commit is found
	// remainingWork counts the records and bytes of the awaited groups, and progressTime is when it last changed.
	remainingWork  uint64
	progressTime   time.Duration
	idleProbeCount int // see checkProgress
	heldProbeCount int // of the consecutive probes that have found a group held back by a participant
}

// Refusal returns nil until a stalled save or a failing commit is found.
func (s *StallProbe) Refusal() *filesystem.BusyError { return s.refusal }

// NewStallProbe begins a wait for the commits of key.
func (o *Order) NewStallProbe(key namespace.Key) *StallProbe {
	return &StallProbe{key: key, dueTime: o.monitor.Now() + stallProbeInterval, progressTime: o.monitor.Now()}
}

// DetectStall reports whether the wait of probe must end with its refusal.
func (o *Order) DetectStall(probe *StallProbe) bool {
	if probe.refusal != nil || o.monitor.Now() <= probe.dueTime {
		return probe.refusal != nil
	}
	probe.dueTime = o.monitor.Now() + stallProbeInterval
	groups := o.listAwaitedGroups(probe.key)
	var remainingWork uint64
	for _, group := range groups {
		remainingWork += uint64(len(group.Records)) + group.Transfer.RemainingBytes.Load()
	}
	if remainingWork != probe.remainingWork {
		probe.remainingWork, probe.progressTime, probe.idleProbeCount = remainingWork, o.monitor.Now(), 0
	}
	heldIndex := slices.IndexFunc(groups, o.isHeldByParticipant)
	if probe.heldProbeCount++; heldIndex < 0 {
		probe.heldProbeCount = 0
	}
	switch stalled := o.policy.FindStalledSave(groups); {
	case stalled != nil:
		probe.refusal = &filesystem.BusyError{Refusal: stalled.NewRefusal()}
	case time.Duration(probe.heldProbeCount)*stallProbeInterval >= apppolicy.MaxRecallStall:
		held := groups[heldIndex].Records[0].Mutation
		probe.refusal = &filesystem.BusyError{Refusal: &api.Refusal{User: held.GetUser(), OpenTime: held.GetSaveTime()}}
	case slices.ContainsFunc(groups, o.isCommitFailing) || o.monitor.Now()-probe.progressTime > apppolicy.MaxRecallStall && o.isAnyCommitFailing():
		// The second case covers the waits for other names, such as the saves that a mutex guards.
		probe.refusal = o.newFailingCommitError()
	case invariants.Enabled:
		o.checkProgress(probe, groups)
	}
	return probe.refusal != nil
}

// isHeldByParticipant reports whether group cannot commit until a participant of its shared set closes a member.
func (o *Order) isHeldByParticipant(group *oplog.Group) bool {
	return !group.IsClaimed() && slices.ContainsFunc(group.Records, func(record *oplog.Record) bool {
		return o.participants.HasWriter(record.Mutation.GetSharedSet().GetKey())
	})
}

// checkProgress panics if a wait for groups has neither a refusal nor a commit in flight, although the hub accepts commits.
// It counts probes, because a pause of the process is no such wait.
func (o *Order) checkProgress(probe *StallProbe, groups []*oplog.Group) {
	isUnready := func(shard *hubsession.Shard) bool {
		return !shard.IsCatalogFresh() || !shard.IsOpen() || shard.IsRecovering()
	}
	if probe.idleProbeCount++; len(groups) == 0 || slices.ContainsFunc(groups, (*oplog.Group).IsClaimed) || slices.ContainsFunc(o.hub.Shards(), isUnready) {
		probe.idleProbeCount = 0
	} else if probe.idleProbeCount > maxIdleProbes {
		invariants.Failf("the wait for %q has had no deadline and no commit in flight for %d probes", probe.key, probe.idleProbeCount)
	}
}

func (o *Order) newFailingCommitError() *filesystem.BusyError {
	return &filesystem.BusyError{Refusal: &api.Refusal{User: &api.User{Office: o.config.Office}, IsCommitFailing: true}}
}

// DetectRecallStall is DetectStall for a recall. While no commit succeeds, it gives up at once on the removal of an advisory owner
// file. The other office then makes its own without the lease, and blocks that directory until it is told so.
func (o *Order) DetectRecallStall(probe *StallProbe) bool {
	if last := o.log.GetLast(probe.key); probe.refusal == nil && last != nil && last.IsDeletion() && o.policy.IsAdvisoryOwnerFile(probe.key.Name) &&
		o.monitor.Now()-o.commitTime > failingCommitTimeout && o.isAnyCommitFailing() {
		probe.refusal = o.newFailingCommitError()
	}
	return o.DetectStall(probe)
}

// listAwaitedGroups returns the groups of key, of its journals and of its ending branch, and their predecessors.
func (o *Order) listAwaitedGroups(key namespace.Key) (groups []*oplog.Group) {
	var pending []*oplog.Group
	for _, awaited := range append(edits.ListJournalKeys(key), key) {
		for _, record := range o.log.GetQueue(awaited) {
			pending = append(pending, record.Group())
		}
	}
	if o.policy.IsBranchEnding(key) {
		pending = append(pending, o.log.ListOpenGroups(o.fileSets.FindBranch(key).ID)...)
	}
	for isVisited := map[*oplog.Group]bool{}; len(pending) > 0; pending = pending[1:] {
		if group := pending[0]; !isVisited[group] {
			if isVisited[group], groups = true, append(groups, group); !group.IsClaimed() {
				pending = append(pending, o.log.ListPredecessors(group)...)
			}
		}
	}
	return groups
}
