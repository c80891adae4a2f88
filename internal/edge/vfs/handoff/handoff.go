// Package handoff gives a recalled lease to another office once its saves have committed, or refuses the recall.
//
// Invariant: a lease leaves only when its name has no edit session, and the hub applies the release only after an outcome for each of its records.
// The exception is a name that only a lost branch uses, whose records need no lease.
package handoff

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/filelock"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	maxSaveSteps = 64
	// progressInterval is how soon the waiting office hears of uploaded chunks.
	progressInterval = 20 * time.Millisecond
	// recallTimeout abandons a recall that the hub has stopped repeating.
	recallTimeout = 4 * time.Second
)

// Server answers the recalls.
type Server struct {
	log          *oplog.Log
	leaseTable   *leaseclient.Table
	monitor      *monitor.Monitor
	hub          *hubsession.Sessions
	nameLocks    *namelocks.Table
	tree         *tree.Tree
	edits        *edits.Table
	hubCalls     *hubcall.Caller
	leases       *leases.Manager
	sets         *filesets.Index
	policy       *apppolicy.Policy
	readerLocks  *readerlocks.Table
	participants *participants.Table
	ordering     *ordering.Order
	idleLeases   *idle.Releaser
	lifecycle    *lifecycle.Driver
	acquirer     *acquire.Acquirer
	fileLocks    *filelock.Locks

	handedOver *simplelru.LRU[namespace.Key, formerLease]
}

// New returns a Server with its collaborators.
func New(
	log *oplog.Log, leaseTable *leaseclient.Table, monitor *monitor.Monitor, hub *hubsession.Sessions, nameLocks *namelocks.Table,
	tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, leases *leases.Manager, sets *filesets.Index, policy *apppolicy.Policy,
	readerLocks *readerlocks.Table, participants *participants.Table, ordering *ordering.Order, idleLeases *idle.Releaser, lifecycle *lifecycle.Driver,
	acquirer *acquire.Acquirer, fileLocks *filelock.Locks,
) *Server {
	handedOver, _ := simplelru.NewLRU[namespace.Key, formerLease](maxFormerLeases, nil) // fails only for a size below 1
	return &Server{
		log: log, leaseTable: leaseTable, monitor: monitor, hub: hub, nameLocks: nameLocks, tree: tree, edits: edits, hubCalls: hubCalls,
		leases: leases, sets: sets, policy: policy, readerLocks: readerLocks, ordering: ordering, idleLeases: idleLeases, lifecycle: lifecycle,
		participants: participants, acquirer: acquirer, fileLocks: fileLocks, handedOver: handedOver,
	}
}

// recallPolls identifies the present polls for a shard's recalls.
type recallPolls struct {
	recallPollSerial uint64 // ends the polls of an earlier start
}

func getRecallPolls(s *hubsession.Shard) *recallPolls {
	return attachment.Get[recallPolls](s.Attachments())
}

// RestartRecallPolls replaces the polls for the recalls of shard.
func (s *Server) RestartRecallPolls(shard *hubsession.Shard) {
	getRecallPolls(shard).recallPollSerial++
	serial := getRecallPolls(shard).recallPollSerial
	for range lease.RecallPollCount {
		s.monitor.SpawnUrgent(func() {
			for hasFailed := false; !s.monitor.IsClosed() && serial == getRecallPolls(shard).recallPollSerial && shard.IsOpen() && shard.IsConnected(); {
				followsFailure := hasFailed
				if hasFailed = !s.pollRecalls(shard, followsFailure); hasFailed && followsFailure {
					s.monitor.Sleep(2 * hubcall.RetryInterval)
				}
			}
		})
	}
}

// pollRecalls blocks on one long poll, and reports whether the hub has answered it.
func (s *Server) pollRecalls(shard *hubsession.Shard, followsFailure bool) bool {
	generation := shard.Generation()
	request := &api.WaitRecallsRequest{Shard: shard.Index(), Wait: int64(hubsession.LongPollWait), FollowsFailure: followsFailure}
	response, err := s.hubCalls.CallOnce(shard, &api.HubRequest{Body: &api.HubRequest_WaitRecalls{WaitRecalls: request}},
		hubsession.LongPollWait+hubcall.CallTimeout)
	if err != nil || generation != shard.Generation() {
		return err == nil
	}
	for _, notice := range response.GetWaitRecalls().GetLockNotices() {
		s.monitor.Spawn(func() { s.fileLocks.AnswerLockNotice(notice) })
	}
	s.takeLeasesBack(response.GetWaitRecalls().GetUneditedKeys())
	if recalled := response.GetWaitRecalls().GetIdleRecalls(); len(recalled) > 0 {
		s.monitor.Spawn(func() { s.serveIdleRecalls(recalled) })
	}
	for _, awaited := range response.GetWaitRecalls().GetAwaitedContents() {
		s.acquirer.FetchAwaited(namespace.DecodeKey(awaited.GetKey()), awaited.GetInode().GetContent())
	}
	for _, recalled := range response.GetWaitRecalls().GetRecalls() {
		ref := leaseclient.DecodeRef(recalled)
		if running := s.leases.GetRecall(ref.Key); running != nil {
			running.SetRepeatTime(s.monitor.Now())
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Progress: s.measureProgress(ref.Key)})
			continue
		}
		started := s.leases.BeginRecall(ref.Key)
		s.monitor.Spawn(func() { // not urgent: the release of a handle that is closed already may be waiting for the mutex
			s.handleRecall(ref, started)
			s.leases.EndRecall(ref.Key)
		})
	}
	return true
}

// handleRecall blocks until the lease is released, or the recall is refused or abandoned.
func (s *Server) handleRecall(ref leaseclient.Ref, running *leases.Recall) {
	key, start := ref.Key, s.monitor.Now()
	shard, stallTime, probe := s.hub.GetShard(key.DirectoryID), start, s.ordering.NewStallProbe(key)
	unusedTime := start // when no edit session last kept key
	var reported *api.Content
	var sequence uint64 // of the first log record after the name's last use
	for (key.Name == "" || s.hubCalls.PreloadName(key) == nil) && !s.monitor.IsClosed() && shard.IsConnected() &&
		s.monitor.Now()-running.RepeatTime() < recallTimeout {
		held := s.leaseTable.Get(key)
		if held == nil && key.Name != "" && !s.edits.IsUnpublishedTemporary(key) {
			held = s.leases.CoverRecalledName(key)
		}
		switch {
		case held != nil && held.Fence > ref.Fence:
			return
		case (held == nil || held.Fence < ref.Fence) && s.acquirer.IsAcquiring(key) && s.monitor.Now()-start < acquire.AcquireWait:
			// The recall has overtaken its grant.
			s.monitor.Changed().WaitTimeout(monitor.PollInterval)
			continue
		case held == nil && s.leaseTable.GetWaitingFence(key) != 0 && s.log.GetLast(key) != nil: // the hub waits for a commit
			if s.ordering.DetectRecallStall(probe) {
				s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: probe.Refusal().Refusal})
				return
			}
			s.monitor.Changed().WaitTimeout(monitor.PollInterval)
			continue
		case held == nil || held.Fence < ref.Fence || key.Name == "":
			s.leases.ReleaseLeases(ref)
			return
		case s.participants.DelaysRecall(key):
			running.SetAccepted(false)
			s.monitor.Changed().WaitTimeout(monitor.PollInterval)
			stallTime = s.monitor.Now()
			continue
		}
		members := s.sets.ListSetKeys(key)
		if held.SetKey.Name != "" {
			members = append(members, s.sets.ListSetKeys(held.SetKey)...)
		}
		edited := members
		if s.policy.IsUsedOnlyByLostBranch(key) {
			edited = slices.DeleteFunc(slices.Clone(members), func(member namespace.Key) bool { return member == key })
		}
		if session := findInSet(edited, s.policy.FindRefusingSession); session != nil && (session.IsBeingReleased() ||
			s.monitor.Now()-start < s.edits.GetReleaseTimeout(session) && s.edits.IsBeingClosed(session) ||
			s.monitor.Now()-unusedTime < s.edits.GetReleaseTimeout(session) && s.edits.IsCompanionOfBranch(session)) {
			s.monitor.Changed().WaitTimeout(monitor.PollInterval)
			continue
		} else if session != nil {
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: session.NewRefusal()})
			return
		}
		unusedTime = s.monitor.Now()
		if refusal := findInSet(members, s.readerLocks.FindFileLockRefusal); refusal != nil {
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: refusal})
			return
		}
		if deletion := findInSet(members, s.readerLocks.FindPendingDeletion); deletion != nil && s.monitor.Now()-start < readerlocks.DeletionRecallDelay {
			running.SetAccepted(false)
			s.monitor.Changed().WaitTimeout(monitor.PollInterval)
			continue
		} else if deletion != nil {
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: deletion.Refusal()})
			return
		}
		var delay time.Duration
		var refusal *api.Refusal
		isStarved := s.monitor.Now()-start > edits.MaxHandOffDelay && running.StepCount() > maxSaveSteps
		for _, member := range edited {
			if memberDelay, memberRefusal := s.policy.ComputeHandOffDelay(member, isStarved); memberDelay > delay {
				delay, refusal = memberDelay, memberRefusal
			}
		}
		if delay <= 0 {
			stallTime = s.monitor.Now()
		} else if s.monitor.Now()-stallTime > apppolicy.MaxRecallStall && s.nameLocks.CountLockedWaits(key.DirectoryID) > 0 {
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: refusal})
			return
		}
		delay = max(delay, held.ReservedUntil-s.monitor.Now())
		running.SetAccepted(delay <= 0)
		if !running.IsAccepted() || sequence == 0 || s.edits.GetSession(key) != nil {
			sequence = s.log.GetNextSequence()
		}
		if running.IsAccepted() {
			s.lifecycle.PublishStalledRemovals(held, sequence)
		}
		var sent []*oplog.Group
		if running.IsAccepted() && !slices.ContainsFunc(members, s.isNameLocked) && s.drainSet(edited, &sent) &&
			!s.ordering.GuardsUncommittedSaves(held, sequence) && s.fileLocks.FindUnorderedUser(s.tree.GetLiveInode(key).GetFileId()) == nil {
			s.noteHandOver(held)
			s.leases.ReleaseAfter(sent, append(s.idleLeases.ListSetLeases(held, sent...), s.idleLeases.ListCoveringTransientLease(held)...)...)
			return
		}
		if s.ordering.DetectRecallStall(probe) {
			s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Refusal: probe.Refusal().Refusal})
			return
		}
		if delay <= 0 {
			delay = monitor.PollInterval
		}
		if progress := s.measureProgress(key); progress.GetRemainingBytes() > 0 {
			if delay = min(delay, progressInterval); progress.GetPartial() != reported {
				reported = progress.GetPartial()
				s.hubCalls.AnswerRecall(ref, &api.AnswerRecallRequest{Progress: progress})
			}
		}
		s.monitor.Changed().WaitTimeout(min(delay, monitor.PollInterval))
	}
}

func (s *Server) isNameLocked(key namespace.Key) bool {
	return s.nameLocks.CountNameLocks(key)+s.nameLocks.CountSetLocks(key) > 0
}

// drainSet calls drainForHandOff for each of members, and reports whether all are drained.
func (s *Server) drainSet(members []namespace.Key, sent *[]*oplog.Group) bool {
	isDrained := true
	for _, member := range members {
		isDrained = s.drainForHandOff(member, sent) && isDrained
	}
	return isDrained
}

// drainForHandOff hastens the commits of key and its companions, and reports whether key has none left but those in flight, which it adds to sent.
// Of the companions, it waits only for the removal of an owner file that its application takes for a lock.
func (s *Server) drainForHandOff(key namespace.Key, sent *[]*oplog.Group) bool {
	for _, drained := range append(s.edits.ListCompanionKeys(key), key) {
		s.lifecycle.DrainName(drained)
	}
	isUnsent := func(last *oplog.Record) bool {
		if last == nil || slices.Contains(*sent, last.Group()) {
			return false
		} else if !leases.CanReleaseAfter(last.Group()) || len(*sent) == lease.MaxAwaitedCommits {
			return true
		}
		*sent = append(*sent, last.Group())
		return false
	}
	if slices.ContainsFunc(s.edits.ListCompanionKeys(key), func(other namespace.Key) bool {
		last := s.log.GetLast(other)
		return last != nil && last.IsDeletion() && s.policy.IsLockingOwnerFile(other.Name) && isUnsent(last)
	}) {
		return false
	}
	return s.leases.DrainRemoval(key.DirectoryID) && s.edits.GetSession(key) == nil && !isUnsent(s.log.GetLast(key))
}

func (s *Server) measureProgress(key namespace.Key) *api.RecallProgress {
	progress := &api.RecallProgress{}
	for _, record := range s.log.GetQueue(key) {
		if record.Group().IsClaimed() {
			progress.RemainingBytes += record.Group().Transfer.RemainingBytes.Load()
			progress.Partial = record.Group().Transfer.Partial.Load()
		} else {
			progress.RemainingBytes += record.Draft.GetSize()
		}
	}
	return progress
}

// findInSet returns the first result of find for keys that is not nil.
func findInSet[T any](keys []namespace.Key, find func(namespace.Key) *T) *T {
	for _, key := range keys {
		if found := find(key); found != nil {
			return found
		}
	}
	return nil
}
