package apppolicy

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// MaxRecallStall refuses a recall for which this office still cannot tell whether the name is in use, if a call
// waits for another office under the directory's lock. Two offices can each hold the lock that the other's recall waits for.
const MaxRecallStall = 8 * time.Second

// FindRefusingSession returns the edit session that keeps key from other offices, or nil. A branch keeps none of its
// document's companions, because the office that has the document needs them for each save.
func (p *Policy) FindRefusingSession(key namespace.Key) *edits.Session {
	session := p.FindUserOfName(key)
	if session == nil {
		return p.findOpenRemoval(key)
	}
	if session.Key() != key {
		if p.edits.UpdateLoss(session); session.State().IsBranch() {
			return nil
		}
	}
	return session
}

// IsUsedOnlyByLostBranch reports whether the office uses key only for saves that become a conflict copy: as the document of a branch
// that can no longer become its head, or as the backup of a branch whose document has moved. Such a use keeps no lease.
func (p *Policy) IsUsedOnlyByLostBranch(key namespace.Key) bool {
	used := p.edits.GetSession(key)
	if used != nil && !used.State().IsCompanion() {
		return p.edits.IsOvertakenBranch(used) && p.IsInUse(used)
	}
	document := p.edits.FindDocumentSession(key)
	if document == nil || p.config.Patterns.IsOwnerFile(key.Name) || !p.edits.HasLostDocument(document) ||
		slices.ContainsFunc(p.log.GetQueue(key), func(record *oplog.Record) bool { return !record.Mutation.GetCompanion() }) {
		return false
	}
	return used == nil || !slices.ContainsFunc(used.Writers(), func(writer *opens.Handle) bool {
		return writer.Node().Inode().GetFileId() != document.Replaced().GetFileId()
	})
}

// IsLockingOwnerFile reports whether name is the owner file of an application that closes its document to save it.
// Such an application takes that file for the lock.
func (p *Policy) IsLockingOwnerFile(name string) bool { return p.config.Patterns.IsClosingOwner(name) }

// IsAdvisoryOwnerFile reports whether name is an owner file that only tells other users who has the document open.
func (p *Policy) IsAdvisoryOwnerFile(name string) bool {
	return p.config.Patterns.IsOwnerFile(name) && !p.IsLockingOwnerFile(name)
}

func (p *Policy) listClosingOwnerKeys(document namespace.Key) (keys []namespace.Key) {
	for _, name := range p.config.Patterns.ListClosingOwners(document.Name) {
		keys = append(keys, namespace.Key{DirectoryID: document.DirectoryID, Name: name})
	}
	return keys
}

// findOpenRemoval returns the edit session of an open file whose removal drainForHandOff would await until its close, or nil.
func (p *Policy) findOpenRemoval(key namespace.Key) *edits.Session {
	for _, awaited := range append(edits.ListJournalKeys(key), p.listClosingOwnerKeys(key)...) {
		if removed := p.edits.GetSession(awaited); removed != nil && removed.State().HasFileOpen() && p.edits.IsDocumentMissing(removed) &&
			p.monitor.Now()-GetEvidence(removed).activityTime > idletime.Linger {
			return removed
		}
	}
	return nil
}

// ComputeHandOffDelay returns the least time until an application can be presumed to have finished with key,
// and the refusal that names its user. isStarved disregards its edit session.
func (p *Policy) ComputeHandOffDelay(key namespace.Key, isStarved bool) (time.Duration, *api.Refusal) {
	if retry := p.retries.FindExpectedRetry(key); retry != nil {
		return monitor.PollInterval, &api.Refusal{User: retry.User()}
	}
	session := p.edits.GetSession(key)
	if session == nil || isStarved {
		return 0, nil
	}
	var delay time.Duration
	closesBeforeSaving := GetEvidence(session).closesBeforeSaving
	for _, member := range session.State().Members {
		delay = max(delay, savehint.GetHandOffDelay(p.config.Patterns.GetTimeouts(key.Name, closesBeforeSaving), member.Phase, closesBeforeSaving))
	}
	if last := p.log.GetLast(key); last != nil && p.MaySetSaveContinue(last) {
		delay = max(delay, committer.MemberGap)
	}
	if GetEvidence(session).mayBeRecreated && p.edits.IsDocumentMissing(session) {
		delay = idletime.Linger
	}
	return delay - p.MeasureSessionIdleTime(session), session.NewRefusal()
}

// FindStalledSave returns the edit session whose unfinished save holds back one of groups, or nil.
func (p *Policy) FindStalledSave(groups []*oplog.Group) *edits.Session {
	for _, group := range groups {
		if group.IsClaimed() {
			continue
		}
		for _, record := range group.Records {
			removed := p.edits.GetSession(record.Key())
			if removed != nil && p.log.GetLast(removed.Key()) == record && p.edits.IsDocumentMissing(removed) && p.IsInUse(removed) &&
				p.monitor.Now()-GetEvidence(removed).activityTime > p.getStallTimeout(removed) && !p.IsRemovalFinal(removed, record) {
				return removed
			}
		}
	}
	return nil
}

// getStallTimeout returns the idle time after which a removal is a stalled save. A finished one first gets the time to commit.
func (p *Policy) getStallTimeout(removed *edits.Session) time.Duration {
	if p.IsRemovalFinished(removed) {
		return max(MaxRecallStall, idletime.RecreationGap)
	}
	return MaxRecallStall
}
