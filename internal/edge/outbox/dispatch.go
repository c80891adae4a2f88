package outbox

import (
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/workingcopy"
)

// memberWriteTimeout is how long unpublished writes to one member hold back the saves of the others.
const memberWriteTimeout = 5 * time.Second

// Scheduler starts the commits, and implements committer.Office.
type Scheduler struct {
	config     *host.Config
	log        *oplog.Log
	leaseTable *leaseclient.Table
	dispatcher *committer.Dispatcher
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	hub        *hubsession.Sessions
	nameLocks  *namelocks.Table
	tree       *tree.Tree
	edits      *edits.Table
	sets       *filesets.Index
	branches   *filesets.Branches
	policy     *apppolicy.Policy
	ordering   *ordering.Order
	idleLeases *idle.Releaser
	lifecycle  *lifecycle.Driver
	changeFeed *changefeed.Receiver
	acquirer   *acquire.Acquirer
	commits    *Committer

	earlyUploads earlyUploads
}

// NewScheduler returns a Scheduler with its collaborators.
func NewScheduler(
	config *host.Config, log *oplog.Log, leaseTable *leaseclient.Table, dispatcher *committer.Dispatcher, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree, edits *edits.Table, sets *filesets.Index,
	branches *filesets.Branches, policy *apppolicy.Policy, ordering *ordering.Order, idleLeases *idle.Releaser, lifecycle *lifecycle.Driver,
	changeFeed *changefeed.Receiver, acquirer *acquire.Acquirer, commits *Committer,
) *Scheduler {
	return &Scheduler{
		config: config, log: log, leaseTable: leaseTable, dispatcher: dispatcher, monitor: monitor, nodes: nodes, hub: hub,
		nameLocks: nameLocks, tree: tree, edits: edits, sets: sets, branches: branches, policy: policy, ordering: ordering,
		idleLeases: idleLeases, lifecycle: lifecycle, changeFeed: changeFeed, acquirer: acquirer, commits: commits,
	}
}

// StartDispatcher begins to commit the log.
func (s *Scheduler) StartDispatcher() { s.monitor.Spawn(s.runDispatcher) }

// runDispatcher starts the commits that are ready and runs the timers of leases.
func (s *Scheduler) runDispatcher() {
	s.branches.ReviewRecoveredBranches()
	timerTime, sweepTime := s.monitor.Now(), s.monitor.Now()
	for !s.monitor.IsClosed() {
		if s.monitor.Now()-timerTime >= monitor.PollInterval {
			timerTime = s.monitor.Now()
			s.idleLeases.ReturnIdleDirectoryLeases()
			s.idleLeases.ReturnTransientLeases()
		}
		if isSweeping := s.idleLeases.IsSweeping(); s.monitor.Now()-sweepTime >= s.getSweepDelay() {
			sweepTime = s.monitor.Now()
			if s.idleLeases.ReturnIdleLeases(); !isSweeping {
				s.monitor.Spawn(s.changeFeed.SweepObservedVersions)
			}
		}
		timeout := s.getSweepDelay()
		if s.leaseTable.HasDirectoryLeases() || s.leaseTable.HasTransientLeases() || s.log.Len() > 0 {
			timeout = min(timeout, monitor.PollInterval)
		}
		s.monitor.WorkDue().WaitTimeout(s.dispatcher.Dispatch(s, s.monitor.Now(), timeout))
	}
}

func (s *Scheduler) getSweepDelay() time.Duration {
	if s.idleLeases.IsSweeping() {
		return idle.SweepStepInterval
	}
	return idle.LeaseSweepInterval
}

// IsShardReady is false in an outage, and while a restored hub grants nothing.
func (s *Scheduler) IsShardReady(index uint32) bool {
	shard := s.hub.Shards()[index]
	return (shard.IsCatalogFresh() || s.monitor.Now()-shard.ContactTime() <= hubsession.HeartbeatTimeout) && shard.IsOpen() && !shard.IsRecovering() &&
		shard.Term().Duration != 0
}

// IsFeedBehind implements committer.Office.
func (s *Scheduler) IsFeedBehind(key namespace.Key) bool {
	shard := s.hub.GetShard(key.DirectoryID)
	return shard.IsConnected() && shard.Cursor() < s.commits.preparer.catalog.Get(key).GetPosition()
}

// IsDeferred implements committer.Office.
func (s *Scheduler) IsDeferred(record *oplog.Record) bool {
	return s.lifecycle.IsCommitDeferred(record) || s.ordering.IsBehindEarlierSaves(record)
}

// HasSharedWriter implements committer.Office.
func (s *Scheduler) HasSharedWriter(record *oplog.Record) bool {
	return s.lifecycle.HasSharedWriter(record) || s.lifecycle.AwaitsSharedBurst(record)
}

// IsOpen implements committer.Office.
func (s *Scheduler) IsOpen(record *oplog.Record) bool {
	edited := s.edits.GetSession(record.Key())
	return edited != nil && edited.State().HasFileOpen()
}

// IsBehindEarlierSaves implements committer.Office.
func (s *Scheduler) IsBehindEarlierSaves(record *oplog.Record) bool {
	return s.ordering.IsBehindEarlierSaves(record)
}

// MaySaveContinue implements committer.Office.
func (s *Scheduler) MaySaveContinue(record *oplog.Record) bool {
	return s.policy.MaySetSaveContinue(record)
}

// AwaitsRepeatedSave implements committer.Office.
func (s *Scheduler) AwaitsRepeatedSave(record *oplog.Record) bool {
	return s.policy.AwaitsRepeatedSave(record)
}

// CanDelayCommit leaves twice byteCount free for what is written during the upload.
func (s *Scheduler) CanDelayCommit(byteCount uint64) bool {
	_, freeBytes := s.config.Content.GetUsage()
	return !s.policy.IsDraining() && byteCount <= freeBytes/2
}

// EstimateUploadWindow implements committer.Office.
func (s *Scheduler) EstimateUploadWindow(hubTime time.Duration) uint64 {
	if s.config.EstimateUploadWindow == nil {
		return 0
	}
	return s.config.EstimateUploadWindow(hubTime)
}

// StartCommit implements committer.Office.
func (s *Scheduler) StartCommit(groups []*oplog.Group) {
	for _, group := range groups {
		for _, record := range group.Records {
			if session := s.edits.GetSession(record.Key()); session != nil && session.State().IsTemporary() && !record.IsDeletion() {
				s.lifecycle.NotifySession(session, editsession.Publish, 0) // it has lasted, and gets a lease like any other name
			}
		}
	}
	s.monitor.Spawn(func() {
		s.commits.commitGroups(groups)
		s.dispatcher.Finish(groups[0])
		s.monitor.Changed().Broadcast()
		s.monitor.WorkDue().Broadcast()
	})
}

// FindSaveKey implements committer.Office.
func (s *Scheduler) FindSaveKey(group *oplog.Group) (leaseKey namespace.Key, isFound bool) {
	return s.commits.findSaveKey(group)
}

// GetSetActivity implements committer.Office.
func (s *Scheduler) GetSetActivity(record *oplog.Record) (activity committer.SetActivity) {
	id, _ := record.SetID()
	if own := s.edits.GetSession(record.Key()); own != nil && filesets.MayHaveOtherMembers(own) {
		activity = committer.SetEdited
	}
	for _, edited := range s.sets.ListDocumentSessions(id) {
		if edited.Key() == record.Key() || !edited.State().HasMember(record.Mutation.GetUser().GetUid()) ||
			edited.State().IsTemporary() && !namespace.IsJournalName(edited.Key().Name) && s.tree.GetLiveInode(edited.Key()) == nil {
			continue
		}
		if activity = max(activity, committer.SetEdited); !s.isMemberBeingWritten(edited.Key()) {
			continue
		}
		if activity = committer.SetWritten; s.monitor.Now()-max(apppolicy.GetEvidence(edited).SaveTime(), edited.BeginTime()) > memberWriteTimeout &&
			s.sets.IsDependentMember(edited.Key()) {
			return committer.SetUnfinished
		}
	}
	if activity == committer.SetWritten {
		return activity
	}
	isOtherMember := func(key namespace.Key) bool {
		return key != record.Key() && key.Name != "" && (key.DirectoryID == id.DirectoryID && id.Contains(key) || s.sets.IsInSameDocument(record, key.DirectoryID))
	}
	for key := range s.acquirer.AllPendingAcquisitions() {
		if isOtherMember(key) {
			return committer.SetWritten
		}
	}
	for key := range s.nameLocks.AllLockedNames() {
		if isOtherMember(key) {
			return committer.SetWritten
		}
	}
	return activity
}

// IsBeingReplaced implements committer.Office.
func (s *Scheduler) IsBeingReplaced(record *oplog.Record) bool {
	edited, linked := s.edits.GetSession(record.Key()), s.nodes.GetLinked(record.Key())
	if linked != nil && (record.IsDeletion() && s.log.GetLast(record.Key()) == record || workingcopy.Get(linked).IsSaving() ||
		workingcopy.Get(linked).ActiveWriteCount() > 0 || workingcopy.Get(linked).HasUnpublishedChanges()) {
		return true
	}
	// A failover has lost the evidence of a save in progress.
	return edited != nil && (s.edits.IsMidSave(edited) || edited.State().HasFileOpen() && !edited.State().HasHandle()) ||
		s.nameLocks.CountNameLocks(record.Key()) > 0
}

func (s *Scheduler) isMemberBeingWritten(key namespace.Key) bool {
	written := s.nodes.GetLinked(key)
	if written == nil || namespace.IsSharedMemoryName(key.Name) {
		return false
	}
	idleTime := time.Duration(s.monitor.ReadWallTime() - max(written.WriteTime(), written.Inode().GetChangeTime()))
	timeout := memberWriteTimeout
	if s.sets.IsDependentMember(key) {
		timeout = idletime.SetSaveGap
	}
	return workingcopy.Get(written).IsSaving() || workingcopy.Get(written).ActiveWriteCount() > 0 ||
		workingcopy.Get(written).HasUnpublishedChanges() && idleTime < timeout
}
