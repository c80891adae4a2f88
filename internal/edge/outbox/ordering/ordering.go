// Package ordering says which uncommitted saves must reach the hub before a lease leaves or another save commits, and when a wait for them
// must be refused.
//
// Invariant: it changes no record that is in the log.
package ordering

import (
	"cmp"
	"math"
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
)

// Every grant orders the reads of its own directory: it brings the earlier commits there, or is valid only once the change
// feed has (IsLeaseValid). Programs also use a name as a mutex for files anywhere, as a lock file or with flock(2).
//
// Invariant: the next holder of such a mutex reads what its earlier holders had saved, unless a link fails or those saves
// wait for another office. No wait of this file depends on another office for long, so offices cannot deadlock.

// Order has the critical sections, and the state of the commits that cannot proceed.
type Order struct {
	config       *host.Config
	log          *oplog.Log
	fileSets     *fileset.Table
	dispatcher   *committer.Dispatcher
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	hub          *hubsession.Sessions
	tree         *tree.Tree
	edits        *edits.Table
	policy       *apppolicy.Policy
	participants *participants.Table

	failingCommits map[*oplog.Group]failingCommit
	commitTime     time.Duration                  // of the last attempt that succeeded
	outdatedUntil  time.Duration                  // an adapter may cache what the change feed has replaced
	sections       []*criticalSection             // oldest first
	leaseWaits     map[*oplog.Group]time.Duration // since when each commit has needed a lease; see BeginLeaseWait
}

// New returns an Order with its collaborators.
func New(
	config *host.Config, log *oplog.Log, fileSets *fileset.Table, dispatcher *committer.Dispatcher, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, policy *apppolicy.Policy, participants *participants.Table,
) *Order {
	return &Order{
		config: config, log: log, fileSets: fileSets, dispatcher: dispatcher, monitor: monitor, nodes: nodes, hub: hub, tree: tree,
		edits: edits, policy: policy, participants: participants,
		failingCommits: map[*oplog.Group]failingCommit{}, leaseWaits: map[*oplog.Group]time.Duration{},
	}
}

// OutdatedUntil returns until when an adapter may cache what the change feed has replaced.
func (o *Order) OutdatedUntil() time.Duration { return o.outdatedUntil }

// NoteOutdatedNode follows a change of the catalog's entry for key.
func (o *Order) NoteOutdatedNode(key namespace.Key) {
	if linked := o.nodes.GetLinked(key); linked != nil {
		o.outdatedUntil = max(o.outdatedUntil, linked.AttributesCachedUntil()-nodes.CacheTimeout+filesystem.CacheLifetime+nodes.CacheGranularity)
	}
}

// PrecedesUnlock reports whether record, or one that it has superseded, may be from before the last release of the mutex held.
// A save can be logged after its close has returned.
func PrecedesUnlock(record *oplog.Record, held *leaseclient.Lease) bool {
	return cmp.Or(record.SupersededTime, record.AppendTime) <= held.UnlockTime+idletime.Linger
}

// GuardsUncommittedSaves reports whether held is a mutex of which any holder has uncommitted saves from before sequence and its release.
func (o *Order) GuardsUncommittedSaves(held *leaseclient.Lease, sequence uint64) bool {
	isGuarded := func(record *oplog.Record) bool { return PrecedesUnlock(record, held) && o.isFinishedSave(record) }
	return held != nil && held.IsMutex && slices.ContainsFunc(held.MutexUIDs, func(uid uint32) bool {
		return o.hasUncommittedSave(uid, sequence, isGuarded, math.MaxUint64)
	})
}

// isFinishedSave is false for a temporary file that is open, or that may replace a document which is. Any other commits within seconds.
func (o *Order) isFinishedSave(record *oplog.Record) bool {
	own := o.edits.GetSession(record.Key())
	return !record.IsTemporary || (own == nil || !own.State().HasFileOpen()) && !o.log.GetLast(record.Key()).IsDeletion() &&
		o.edits.FindSession(editsession.WithReplacement(record.Key()), func(removed *edits.Session) bool {
			return removed.State().HasFileOpen() && o.edits.IsDocumentMissing(removed)
		}) == nil
}

// BeginLeaseWait precedes the steps of a commit that may recall another office's lease. That office may keep it as a mutex.
func (o *Order) BeginLeaseWait(group *oplog.Group) {
	if _, isWaiting := o.leaseWaits[group]; !isWaiting {
		o.leaseWaits[group] = o.monitor.Now()
	}
}

// EndLeaseWait follows the steps of BeginLeaseWait.
func (o *Order) EndLeaseWait(group *oplog.Group) { delete(o.leaseWaits, group) }

// isBlockedByOtherOffice reports whether the commit of group waits for a lease that it is not about to get.
func (o *Order) isBlockedByOtherOffice(group *oplog.Group) bool {
	startTime, isWaiting := o.leaseWaits[group]
	return isWaiting && o.monitor.Now()-startTime > apppolicy.MaxRecallStall || o.dispatcher.IsPaused(group)
}

// hasUncommittedSave reports whether the log has a save by uid from before sequence that satisfies isMatch and is on its way to the hub:
// its group and those before it have no record from endSequence on, and wait for neither an application nor another office.
func (o *Order) hasUncommittedSave(uid uint32, sequence uint64, isMatch func(*oplog.Record) bool, endSequence uint64) bool {
	verdicts := map[*oplog.Group]bool{}
	isHeldBack := func(record *oplog.Record) bool {
		edited := o.edits.GetSession(record.Key())
		return record.Mutation.GetSequence() >= endSequence ||
			!record.Group().IsSealed && (edited != nil && edited.State().HasFileOpen() && record.Draft.GetSize() == 0 || o.policy.IsAwaitingApplication(record))
	}
	var canCommit func(*oplog.Group) bool
	canCommit = func(group *oplog.Group) bool {
		if _, isKnown := verdicts[group]; !isKnown {
			verdicts[group] = false
			verdicts[group] = !o.isBlockedByOtherOffice(group) && !slices.ContainsFunc(group.Records, isHeldBack) &&
				!slices.ContainsFunc(o.log.ListPredecessors(group), func(predecessor *oplog.Group) bool { return !canCommit(predecessor) })
		}
		return verdicts[group]
	}
	for record := range o.log.Records {
		if record.Mutation.GetSequence() >= sequence {
			break
		}
		if record.Mutation.GetUser().GetUid() == uid && !record.Mutation.GetCompanion() && isMatch(record) && canCommit(record.Group()) {
			o.policy.HastenSetSaves(record)
			return true
		}
	}
	return false
}
