// Package apppolicy guesses from names and idle times whether an application is in the middle of a save.
//
// Invariant: its advice may delay a release, group commits, refuse an open, or choose between a listed and a visible copy.
// It never grants a fence or discards a version.
package apppolicy

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// Policy collects evidence from the calls, and gives advice.
type Policy struct {
	config     *host.Config
	catalog    *catalog.Catalog
	log        *oplog.Log
	fileSets   *fileset.Table
	hints      *idletime.Tracker
	dispatcher *committer.Dispatcher
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	hub        *hubsession.Sessions
	nameLocks  *namelocks.Table
	tree       *tree.Tree
	edits      *edits.Table
	retries    *kernelcompat.Retries
	leases     *leases.Manager
	sets       *filesets.Index
	branches   *filesets.Branches
	observed   *observed.Store

	drainCount    int // callers of WaitCommitted
	partialDrains []*Scope
	setSaves      *setSaves
}

// New returns a Policy with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, fileSets *fileset.Table, hints *idletime.Tracker,
	dispatcher *committer.Dispatcher, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table,
	tree *tree.Tree, edits *edits.Table, retries *kernelcompat.Retries, leases *leases.Manager, sets *filesets.Index,
	branches *filesets.Branches, observed *observed.Store,
) *Policy {
	return &Policy{
		config: config, catalog: catalog, log: log, fileSets: fileSets, hints: hints, dispatcher: dispatcher, monitor: monitor, nodes: nodes,
		hub: hub, nameLocks: nameLocks, tree: tree, edits: edits, retries: retries, leases: leases, sets: sets, branches: branches,
		observed: observed, setSaves: newSetSaves(config, hints, monitor, sets),
	}
}

// IsBranchEnding reports whether a new edit of key must wait, because the office still shows a branch that nobody uses.
func (p *Policy) IsBranchEnding(key namespace.Key) bool {
	branch := p.fileSets.FindBranch(key)
	return branch.IsDiverged() && p.edits.GetSession(key) == nil && !slices.ContainsFunc(p.sets.ListBranchSessions(branch), p.IsInUse)
}

// BeginDrain ends the delays of commits until EndDrain.
func (p *Policy) BeginDrain() {
	p.drainCount++
	p.dispatcher.WakeQuietSets()
}

// EndDrain follows BeginDrain.
func (p *Policy) EndDrain() { p.drainCount-- }

// IsDraining reports whether somebody waits for all commits.
func (p *Policy) IsDraining() bool { return p.drainCount > 0 }

// BeginPartialDrain is BeginDrain for the steps of saves in scope. A file set still waits for its members.
func (p *Policy) BeginPartialDrain(scope *Scope) { p.partialDrains = append(p.partialDrains, scope) }

// EndPartialDrain follows BeginPartialDrain.
func (p *Policy) EndPartialDrain(scope *Scope) {
	p.partialDrains = slices.DeleteFunc(p.partialDrains, func(other *Scope) bool { return other == scope })
}

// isDrained reports whether somebody waits for all commits, or for those of a subtree with key.
func (p *Policy) isDrained(key namespace.Key) bool {
	return p.IsDraining() || slices.ContainsFunc(p.partialDrains, func(scope *Scope) bool { return scope.Contains(key) })
}

// AdviseMember returns the hints that say whether the user uid is in a save of edited.
func (p *Policy) AdviseMember(edited *edits.Session, uid uint32) editsession.Hints {
	evidence := GetEvidence(edited)
	if edited.State().IsAuxiliary() {
		return editsession.Hints{}
	}
	isOutdated := edited.State().IsBranch() && p.hub.GetShard(edited.Key().DirectoryID).IsConnected()
	observed := savehint.Observation{
		IsUrgent: isOutdated || p.isDrained(edited.Key()), HasReplacement: p.edits.IsMidSave(edited) && !p.isRemovalDrained(edited),
		HasBackup: evidence.backup.Name != "" && p.edits.IsDocumentMissing(edited) && p.tree.GetLiveInode(evidence.backup) != nil,
	}
	observed.IsDeletedByReader = evidence.isDeletedByReader && evidence.mayBeRecreated && p.edits.IsDocumentMissing(edited)
	observed.Member, _ = edited.State().FindMember(uid)
	if timer := evidence.timers[uid]; timer != nil {
		observed.IdleTime = p.hints.MeasureIdleTime(timer, p.monitor.Now())
	}
	hasTemporary := false
	for _, temporary := range p.hints.ListTemporaries(edited.Key().DirectoryID, uid) {
		if !temporary.MayReplace(edited.Key()) {
			continue
		}
		linked, isUnpublished := p.nodes.GetLinked(temporary.Key()), p.edits.IsUnpublishedTemporary(temporary.Key())
		hasTemporary, observed.HasUnpublishedTemporary = true, observed.HasUnpublishedTemporary || isUnpublished
		observed.HasOpenTemporary = observed.HasOpenTemporary || linked != nil && len(opens.ListWriters(linked)) > 0
		observed.HasFlushingTemporary = observed.HasFlushingTemporary || isUnpublished && linked != nil && workingcopy.Get(linked).IsSaving()
		observed.IsSavePending = observed.IsSavePending || p.isSavePending(edited, temporary) && p.observed.DescribeHead(uid, temporary.Key()).Size > 0
		observed.HasRecentTemporary = observed.HasRecentTemporary || isUnpublished && p.hints.IsRecent(temporary, p.monitor.Now())
	}
	// The program removes its owner file until it has created its temporary file, which is empty at first.
	observed.IsSavingClosed = evidence.closesBeforeSaving && hasTemporary && (observed.HasRecentTemporary ||
		slices.ContainsFunc(p.listClosingOwnerKeys(edited.Key()), func(owner namespace.Key) bool { return p.tree.GetLiveInode(owner) != nil }))
	observed.AwaitsReopen = edited.State().IsBranch() && evidence.awaitsReopen() &&
		(p.edits.HasOwnerFile(edited, uid) || evidence.ownerFileWriter != 0 && evidence.isHandleReplaced())
	observed.HasOpenCompanion = p.edits.HasOpenCompanion(edited, uid)
	return observed.Advise(p.config.Patterns.GetTimeouts(edited.Key().Name, evidence.closesBeforeSaving))
}

// AdviseSession returns the hints that say whether an edit session without a handle is in use.
func (p *Policy) AdviseSession(edited *edits.Session) editsession.Hints {
	return editsession.Hints{IsSaving: slices.ContainsFunc(edited.State().Members, func(member editsession.Member) bool {
		return p.AdviseMember(edited, member.UID).IsSaving
	})}
}

// MeasureSessionIdleTime returns the shortest idle time of an edit session and its members.
func (p *Policy) MeasureSessionIdleTime(idle *edits.Session) time.Duration {
	idleTime := p.monitor.Now() - GetEvidence(idle).activityTime
	for _, timer := range GetEvidence(idle).timers {
		idleTime = min(idleTime, p.hints.MeasureIdleTime(timer, p.monitor.Now()))
	}
	return idleTime
}

// IsSaveExpected reports whether any member of an edit session seems to be in a save, or may resume one.
func (p *Policy) IsSaveExpected(edited *edits.Session) bool {
	return slices.ContainsFunc(edited.State().Members, func(member editsession.Member) bool {
		hints := p.AdviseMember(edited, member.UID)
		return hints.IsSaving || hints.MayResumeSave || member.CallCount > 0
	})
}

// IsSaveOfMovedDocument reports whether op is a step of a save by the editor of former, whose document had the path of name.
// Any other call is meant for the file that has the path now.
func (p *Policy) IsSaveOfMovedDocument(op *call.Operation, name *call.Name, former *edits.Session) bool {
	if !former.HasWriterOf(op.Client) && former.State().HasHandle() {
		return false
	}
	if name.Intent != call.IntentChange {
		return name.Intent == call.IntentPlaceFile
	}
	isRenamedAway := slices.ContainsFunc(op.Names, func(other *call.Name) bool {
		isBackup := p.config.Patterns.IsBackup
		return other.Key != name.Key && !isBackup(other.Key.Name, name.Key.Name) && !isBackup(other.Directory.Key().Name, name.Key.Name)
	})
	return !isRenamedAway && slices.ContainsFunc(p.hints.ListTemporaries(name.Key.DirectoryID, op.UID), func(temporary *idletime.Temporary) bool {
		return temporary.Client == uint64(op.Client) && temporary.MayReplace(name.Key)
	})
}

// IsInUse reports whether an edit session refuses other offices.
func (p *Policy) IsInUse(candidate *edits.Session) bool {
	return candidate.State().HasFileOpen() || candidate.State().IsInUse(p.AdviseSession(candidate))
}

// FindUserOfName returns the session that has key in use, itself or as a companion, or nil.
func (p *Policy) FindUserOfName(key namespace.Key) *edits.Session {
	for _, session := range []*edits.Session{p.edits.GetSession(key), p.edits.FindDocumentSession(key)} {
		if session != nil && p.IsInUse(session) {
			return session
		}
	}
	return nil
}

// FindSessionBeneath returns an edit session in use below a directory that is not exempt's, or nil.
func (p *Policy) FindSessionBeneath(directoryID string, exempt *api.User) *edits.Session {
	return p.edits.FindSession(editsession.Beneath(directoryID), func(edited *edits.Session) bool {
		directory := p.nodes.GetDirectoryByID(edited.Key().DirectoryID) // another office may have moved it during an outage
		return (directory == nil || slices.Contains(directory.ListAncestorIDs(), directoryID)) &&
			(exempt == nil || exempt.GetUid() != edited.User().GetUid()) && p.IsInUse(edited)
	})
}
