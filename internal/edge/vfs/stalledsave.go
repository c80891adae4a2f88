package vfs

// A save that has stalled with its document missing holds back its group and that group's successors, for up to
// savehint.MaxPublicationDelay. A call or a recall that needs one of those groups is refused, like one for the document itself.

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// stallProbeInterval lets a removal commit because it is awaited, and bounds the cost of findStalledSave, which may visit the whole log.
const stallProbeInterval = 2 * time.Second

// stallProbe belongs to one wait for the commits of key.
type stallProbe struct {
	key     namespace.Key
	dueTime time.Duration
	refusal *filesystem.BusyError // nil until a stalled save or a failing commit is found
	// remainingWork counts the records and bytes of the awaited groups, and progressTime is when it last changed.
	remainingWork uint64
	progressTime  time.Duration
}

func (fs *FileSystem) newStallProbe(key namespace.Key) *stallProbe {
	return &stallProbe{key: key, dueTime: fs.now() + stallProbeInterval, progressTime: fs.now()}
}

// detectStall reports whether the wait of probe must end with its refusal.
func (fs *FileSystem) detectStall(probe *stallProbe) bool {
	if probe.refusal != nil || fs.now() <= probe.dueTime {
		return probe.refusal != nil
	}
	probe.dueTime = fs.now() + stallProbeInterval
	groups := fs.listAwaitedGroups(probe.key)
	var remainingWork uint64
	for _, group := range groups {
		remainingWork += uint64(len(group.Records)) + group.Transfer.RemainingBytes.Load()
	}
	if remainingWork != probe.remainingWork {
		probe.remainingWork, probe.progressTime = remainingWork, fs.now()
	}
	if stalled := fs.findStalledSave(groups); stalled != nil {
		probe.refusal = &filesystem.BusyError{Refusal: stalled.newRefusal()}
	} else if slices.ContainsFunc(groups, fs.isCommitFailing) || fs.now()-probe.progressTime > maxRecallStall && fs.isAnyCommitFailing() {
		// The second case covers the waits for other names, such as the saves that a mutex guards.
		probe.refusal = &filesystem.BusyError{Refusal: &api.Refusal{User: &api.User{Office: fs.config.Office}, IsCommitFailing: true}}
	}
	return probe.refusal != nil
}

// listAwaitedGroups returns the groups of key, of its journals and of its ending branch, and their predecessors.
func (fs *FileSystem) listAwaitedGroups(key namespace.Key) (groups []*oplog.Group) {
	var pending []*oplog.Group
	for _, awaited := range append(listJournalKeys(key), key) {
		for _, record := range fs.log.GetQueue(awaited) {
			pending = append(pending, record.Group())
		}
	}
	if fs.isBranchEnding(key) {
		pending = append(pending, fs.log.ListOpenGroups(fs.fileSets.FindBranch(key).ID)...)
	}
	for isVisited := map[*oplog.Group]bool{}; len(pending) > 0; pending = pending[1:] {
		if group := pending[0]; !isVisited[group] {
			if isVisited[group], groups = true, append(groups, group); !group.IsClaimed() {
				pending = append(pending, fs.log.ListPredecessors(group)...)
			}
		}
	}
	return groups
}

// findStalledSave returns the edit session whose unfinished save holds back one of groups, or nil.
func (fs *FileSystem) findStalledSave(groups []*oplog.Group) *editSession {
	for _, group := range groups {
		if group.IsClaimed() {
			continue
		}
		for _, record := range group.Records {
			removed := fs.getSession(record.Key())
			if removed != nil && fs.log.GetLast(removed.Key) == record && fs.isDocumentMissing(removed) && fs.isInUse(removed) &&
				fs.now()-removed.activityTime > fs.getStallTimeout(removed) && !fs.isRemovalFinal(removed, record) {
				return removed
			}
		}
	}
	return nil
}

// getStallTimeout returns the idle time after which a removal is a stalled save. A finished one first gets the time to commit.
func (fs *FileSystem) getStallTimeout(removed *editSession) time.Duration {
	if fs.isRemovalFinished(removed) {
		return max(maxRecallStall, savehint.RecreationGap)
	}
	return maxRecallStall
}
