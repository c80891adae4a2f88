package manage

import (
	"fmt"
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/clientcaches"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// StatusReader implements filesystem.StatusCalls.
type StatusReader struct {
	config       *host.Config
	primaryTerm  replica.PrimaryTerm
	catalog      *catalog.Catalog
	log          *oplog.Log
	leaseTable   *leaseclient.Table
	dispatcher   *committer.Dispatcher
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	opens        *opens.Table
	hub          *hubsession.Sessions
	tree         *tree.Tree
	edits        *edits.Table
	hubCalls     *hubcall.Caller
	leases       *leases.Manager
	policy       *apppolicy.Policy
	readerLocks  *readerlocks.Table
	lifecycle    *lifecycle.Driver
	checkpoints  *records.Checkpoints
	locker       *locking.Locker
	runner       *runner.Runner
	clientCaches *clientcaches.Tracker
}

// NewStatusReader returns a StatusReader with its collaborators.
func NewStatusReader(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	dispatcher *committer.Dispatcher, monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table, hub *hubsession.Sessions,
	tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager, policy *apppolicy.Policy,
	readerLocks *readerlocks.Table, lifecycle *lifecycle.Driver, checkpoints *records.Checkpoints, locker *locking.Locker,
	runner *runner.Runner, clientCaches *clientcaches.Tracker,
) *StatusReader {
	return &StatusReader{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, dispatcher: dispatcher, monitor: monitor,
		nodes: nodes, opens: opens, hub: hub, tree: tree, edits: edits, hubCalls: hubCalls, leases: leases, policy: policy,
		readerLocks: readerLocks, lifecycle: lifecycle, checkpoints: checkpoints, locker: locker, runner: runner, clientCaches: clientCaches,
	}
}

// ListSessionContents returns the heads of the edit sessions. An open reads one of these in place of the
// catalog's head, even after the hub has replaced it, so garbage collection must keep them.
func (s *StatusReader) ListSessionContents() (contents []*api.Content) {
	s.monitor.Lock()
	defer s.monitor.Unlock()
	for _, open := range s.edits.ListSessions(editsession.All()) {
		if head := open.Head().GetInode().GetContent(); head.GetSize() > 0 {
			contents = append(contents, head)
		}
	}
	return contents
}

// GetLabel implements filesystem.FileSystem.
func (s *StatusReader) GetLabel(id filesystem.NodeID) (label filesystem.Label, err error) {
	err = s.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		labeled, err := s.hubCalls.LoadNode(id)
		if err != nil {
			return err
		}
		label = s.computeLabel(labeled)
		return nil
	})
	return label, err
}

func (s *StatusReader) computeLabel(labeled *nodes.Node) filesystem.Label {
	working := workingcopy.Get(labeled)
	s.tree.RefreshNode(labeled)
	label := filesystem.Label{
		VersionID: labeled.VersionID(), VersionNumber: labeled.GetLabelNumber(), MayBeStale: true,
		IsUncommitted: labeled.IsUncommitted() || working.HasUnpublishedChanges(), IsBranch: labeled.IsRejected() || labeled.Link() == nodes.LinkOrphaned,
	}
	if labeled.Link() != nodes.LinkCurrent {
		return label
	}
	if session := s.edits.GetSession(labeled.Key()); session != nil {
		s.edits.UpdateLoss(session)
		label.IsBranch = session.State().IsBranch()
	}
	label.IsUncommitted = working.ActiveWriteCount() > 0 || working.HasUnpublishedChanges() || s.log.GetLast(labeled.Key()) != nil
	shard := s.hub.GetShard(labeled.Key().DirectoryID)
	isNameKnown := s.tree.GetLiveInode(labeled.Key()) != nil // a reset of the catalog unlinks no node
	isFresh := isNameKnown && shard.IsCatalogFresh() && !slices.ContainsFunc(labeled.Parent().ListAncestors(), func(ancestor *nodes.Node) bool {
		return !s.hub.GetShard(ancestor.Key().DirectoryID).HasRecentContact() // the directory may have been moved
	})
	// A machine that is alone cannot know whether its partner has taken over.
	isCurrent := s.primaryTerm.State().Mode != replica.ModeAlone &&
		(isFresh || s.leases.IsLeaseValid(labeled.Key()) && shard.IsTermConfirmed())
	label.MayBeStale = label.IsBranch || s.tree.IsOnBranch(labeled.Key()) || s.locker.HasRecordsToBeRejected(labeled.Key()) || !isCurrent
	return label
}

// GetKey implements filesystem.FileSystem.
func (s *StatusReader) GetKey(id filesystem.NodeID) (key *api.Key, err error) {
	err = s.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		found, err := s.nodes.GetNode(id)
		if err == nil {
			key = found.Key().Encode()
		}
		return err
	})
	return key, err
}

// GetSummary implements filesystem.FileSystem.
func (s *StatusReader) GetSummary() filesystem.Status {
	status := filesystem.Status{Office: s.config.Office, IsConnected: true, LeaseRemaining: math.MaxInt64}
	s.monitor.Lock()
	defer s.monitor.Unlock()
	for _, shard := range s.hub.Shards() {
		status.IsConnected = status.IsConnected && shard.IsOpen() && !shard.IsRecovering() &&
			(shard.IsCatalogFresh() || s.monitor.Now()-shard.ContactTime() < hubsession.HeartbeatTimeout) && shard.Cursor() != 0
		if shard.IsRenewing() {
			status.AwaitedOffice = max(status.AwaitedOffice, shard.AwaitedOffice())
		}
		status.SinceContact = max(status.SinceContact, s.monitor.Now()-shard.ContactTime())
		status.LeaseRemaining = min(status.LeaseRemaining, shard.GetRemainingTerm())
	}
	status.LeaseCount, status.BlockingCallCount, status.UncommittedCount = s.leaseTable.Len(), s.hub.BlockingCallCount(), s.log.Len()+len(s.checkpoints.RecoveredCheckpoints())
	return status
}

// GetStatus implements filesystem.FileSystem.
func (s *StatusReader) GetStatus() filesystem.Status {
	status := s.GetSummary()
	s.monitor.Lock()
	defer s.monitor.Unlock()
	var open []*edits.Session
	for _, shard := range s.hub.Shards() {
		open = slices.AppendSeq(open, s.edits.SelectSessions(editsession.EditedInShard(shard.Index())))
	}
	open = slices.DeleteFunc(open, func(edited *edits.Session) bool { return !s.policy.IsInUse(edited) })
	slices.SortFunc(open, func(a, b *edits.Session) int { return a.Key().Compare(b.Key()) })
	for _, session := range open {
		s.edits.UpdateLoss(session)
		status.OpenFiles = append(status.OpenFiles, filesystem.OpenFile{
			Key: session.Key().Encode(), Path: session.Path(), User: session.User(), OpenTime: time.Unix(0,
				session.OpenTime()), Fence: session.State().Fence, IsBranch: session.State().IsBranch(),
		})
	}
	status.OpenFiles = append(status.OpenFiles, s.readerLocks.DescribeReaderLocks()...)
	if oldest := s.log.GetOldest(); oldest != nil {
		status.UncommittedBytes, status.OldestUncommittedTime = s.log.CountBytes(), time.Unix(0, oldest.Mutation.GetSaveTime())
	}
	for _, recovered := range s.checkpoints.RecoveredCheckpoints() {
		status.UncommittedBytes += recovered.Record().Draft.GetSize()
		if saveTime := time.Unix(0, recovered.Record().Mutation.GetSaveTime()); status.OldestUncommittedTime.IsZero() ||
			saveTime.Before(status.OldestUncommittedTime) {
			status.OldestUncommittedTime = saveTime
		}
	}
	return status
}

// WaitCurrent implements filesystem.FileSystem.
func (s *StatusReader) WaitCurrent(timeout time.Duration) error {
	return s.runner.Run(filesystem.Caller{}, func(op *call.Operation) error {
		s.monitor.HeartbeatDue().Broadcast()
		isBehind := func(shard *hubsession.Shard) bool { return shard.CurrentTime() < op.Start }
		if !s.monitor.WaitForChange(timeout, func() bool { return s.monitor.IsClosed() || !slices.ContainsFunc(s.hub.Shards(), isBehind) }) {
			return fmt.Errorf("the catalog is not current after %s: %w", timeout, filesystem.ErrUnavailable)
		}
		// A session that lingers after its close would still show its own version.
		for _, session := range s.edits.ListSessions(editsession.All()) {
			if !session.State().HasFileOpen() && (session.State().IsBranch() || session.Head().GetVersionId() != s.catalog.Get(session.Key()).GetVersionId()) {
				s.lifecycle.EndSessionIfUnused(session.Key())
			}
		}
		s.monitor.Sleep(filesystem.CacheLifetime + nodes.CacheGranularity)
		if err := s.clientCaches.WaitForClientCaches(timeout - (s.monitor.Now() - op.Start)); err != nil {
			return err
		}
		return s.monitor.WaitDurable(s.primaryTerm.Apply()) // catalog records reach the standby lazily
	})
}
