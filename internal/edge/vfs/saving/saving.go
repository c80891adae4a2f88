// Package saving has the calls on an open handle, and makes changes durable in two places before they are acknowledged.
//
// A save travels in one direction: write.go, saving.go, package records (the flush record), package appender (the log) and package outbox.
//
// Invariant: a save that has been refused never reaches the log as a version of its name.
package saving

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

const (
	// ownerFileDelay lets an application finish writing an owner file that it keeps open.
	ownerFileDelay = 100 * time.Millisecond
)

// Saver implements filesystem.HandleCalls.
type Saver struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	log         *oplog.Log
	hints       *idletime.Tracker
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	tree        *tree.Tree
	edits       *edits.Table
	hubCalls    *hubcall.Caller
	notifier    *notifier.Notifier
	prefetcher  *prefetcher.Prefetcher
	branches    *filesets.Branches
	observed    *observed.Store
	policy      *apppolicy.Policy
	ordering    *ordering.Order
	lifecycle   *lifecycle.Driver
	loadedSets  *loadedsets.Table
	appender    *appender.Appender
	checkpoints *records.Checkpoints
	markers     *records.Markers
	flushes     *records.Flushes
	judge       *verdict.Judge
	runner      *runner.Runner

	dueCheckpoints []dueCheckpoint // ascending by time
}

// New returns a Saver with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, log *oplog.Log, hints *idletime.Tracker, monitor *monitor.Monitor,
	nodes *nodes.Table, opens *opens.Table, tree *tree.Tree, edits *edits.Table, hubCalls *hubcall.Caller, notifier *notifier.Notifier,
	prefetcher *prefetcher.Prefetcher, branches *filesets.Branches, observed *observed.Store, policy *apppolicy.Policy,
	ordering *ordering.Order, lifecycle *lifecycle.Driver, loadedSets *loadedsets.Table, appender *appender.Appender,
	checkpoints *records.Checkpoints, markers *records.Markers, flushes *records.Flushes, judge *verdict.Judge, runner *runner.Runner,
) *Saver {
	return &Saver{
		config: config, primaryTerm: primaryTerm, log: log, hints: hints, monitor: monitor, nodes: nodes, opens: opens, tree: tree,
		edits: edits, hubCalls: hubCalls, notifier: notifier, prefetcher: prefetcher, branches: branches, observed: observed, policy: policy,
		ordering: ordering, lifecycle: lifecycle, loadedSets: loadedSets, appender: appender, checkpoints: checkpoints, markers: markers,
		flushes: flushes, judge: judge, runner: runner,
	}
}

// saveProgress has the background work on the writes to a node.
type saveProgress struct {
	isPublishScheduled    bool
	isCheckpointScheduled bool
}

func getSaveProgress(n *nodes.Node) *saveProgress {
	return attachment.Get[saveProgress](n.Attachments())
}

// handleProgress has what earlier calls on a handle have made durable.
type handleProgress struct {
	durableMarkerPosition uint64
	hasInheritedSave      bool // the close by another process than the opener has saved changes
}

func getHandleProgress(h *opens.Handle) *handleProgress {
	return attachment.Get[handleProgress](h.Attachments())
}

// saveNode blocks until the node's present state is durable in two places, and publishes it if asked to or if it is final.
// Publication comes second, so that a save that is refused never reaches the log.
func (s *Saver) saveNode(saved *nodes.Node, shouldPublish bool) error {
	working := workingcopy.Get(saved)
	if err := s.hubCalls.WaitInTask(func() bool { return !working.IsSaving() }); err != nil {
		return err
	}
	if !working.IsTorn() && working.HasAbandonedWrites(working.UnsavedWriters()...) {
		if err := s.flushes.DiscardAbandonedWrites(saved); err != nil {
			return err
		}
	}
	if err := working.CheckComplete(); err != nil {
		return err
	}
	if working.ChangeSerial() != working.SavedSerial() && saved.Link() != nodes.LinkRemoved && !working.IsTorn() {
		if err := s.flushChanges(saved, shouldPublish); err != nil {
			return err
		}
	}
	if shouldPublish || working.FlushRecord() != nil && working.FlushState() == workingcopy.FlushFinal { // a later failure would withdraw it
		return s.finishSave(saved)
	}
	return nil
}

// finishSave may block. It publishes the node's flush record, which has proved to end a save.
func (s *Saver) finishSave(saved *nodes.Node) error {
	if workingcopy.Get(saved).IsUnchangedSince(workingcopy.Get(saved).SavedSerial()) {
		s.markers.DeleteWriteMarkers(saved)
	}
	if position := s.flushes.PublishFlushed(saved); position != 0 {
		return s.monitor.WaitDurable(position)
	}
	return nil
}

// flushChanges blocks until the node's bytes, and then their record, are durable in two places.
func (s *Saver) flushChanges(saved *nodes.Node, isFinal bool) error {
	working := workingcopy.Get(saved)
	serial, hasNewContent, writers := working.BeginSave()
	defer func() {
		working.EndSave()
		s.monitor.Changed().Broadcast()
	}()
	draft, startTime := saved.File().Snapshot(), s.monitor.Now()
	defer s.config.Content.Release(draft)

	err := s.monitor.RunUnlocked(func() error { return s.primaryTerm.ReplicateDraft(draft) })
	if err == nil {
		err = s.hubCalls.WaitForRenewal(saved.Key().DirectoryID)
	}
	if err == nil && working.Failure() == nil {
		var markerDeletions []replica.Record
		state := s.flushes.ClassifyFlush(saved, draft, writers, isFinal)
		if working.IsUnchangedSince(serial) && state != workingcopy.FlushUnfinished {
			markerDeletions = records.TakeMarkerDeletions(saved)
		}
		err = s.waitForChange(s.recordChanges(saved, draft, hasNewContent, writers, state,
			append(markerDeletions, s.checkpoints.SupersedeCheckpoint(saved, serial)...)))
	}
	if err == nil && working.Failure() == nil {
		if working.AcknowledgeSave(serial); s.monitor.Now()-startTime > idletime.Linger {
			s.hints.NoteWrite(saved.Key(), s.monitor.Now()) // its application has not been idle
		}
		return nil
	}
	working.AbortSave(hasNewContent, writers)
	if working.Failure() != nil {
		return working.Failure().Cause() // of a concurrent write
	}
	err = fmt.Errorf("save %q: %w", saved.Inode().GetName(), err)
	if hasNewContent && !s.monitor.IsClosed() {
		s.flushes.FailSave(saved, workingcopy.NewRewritableFailure(err))
		_ = s.monitor.WaitDurable(s.primaryTerm.Apply()) // even if it fails, this machine's disk has the withdrawal
	}
	return err
}

// waitForChange blocks until a change that a failure withdraws is durable. The withdrawal may not reach a standby that has the change.
func (s *Saver) waitForChange(position uint64) error {
	err := s.monitor.WaitDurable(position)
	if errors.Is(err, replica.ErrUnconfirmed) {
		return fmt.Errorf("%w: %w", filesystem.ErrOutcomeUnknown, err)
	}
	return err
}

// recordChanges stores draft as the node's flush record, or as a recovery copy if the node has lost its name.
func (s *Saver) recordChanges(
	saved *nodes.Node, draft *api.Draft, hasNewContent bool, writers []*opens.Handle, state workingcopy.FlushState, otherWrites []replica.Record) (position uint64,
) {
	working := workingcopy.Get(saved)
	inode := saved.EditInode()
	var replaced *api.ReplacedVersion
	if inode.Content = nil; hasNewContent {
		previousID := nodes.GetContentID(inode)
		replaced, inode.Author = s.judge.JudgeSave(saved, inode, writers), working.Editor()
		s.observed.AdvanceSharedBranch(saved, previousID)
	}
	for _, writer := range writers {
		if writer.IsMovedInSave() && replaced != nil { // the verdict is on the version under the former name
			replaced.VersionId = s.tree.GetView(saved.Key()).VersionID
		}
		writer.SetMovedInSave(false)
	}
	session := s.edits.GetSession(saved.Key())
	switch {
	case saved.Link() == nodes.LinkRemoved:
		return s.primaryTerm.Apply(otherWrites...)
	case saved.Link() != nodes.LinkCurrent || session == nil:
		for _, writer := range writers {
			s.observed.NoteMissedName(writer, saved.Key())
		}
		return s.flushes.AppendRecoveryCopy(saved, inode, draft, otherWrites...)
	}
	record := s.lifecycle.NewRecord(session, working.Editor(), inode, draft)
	record.Mutation.Coauthors = working.ListCoauthors()
	if record.Mutation.Replaced, record.Mutation.Client = replaced, uint64(working.EditorClient()); hasNewContent {
		s.flushes.KeepUnderFormerName(writers, inode, draft)
		isPatching := slices.ContainsFunc(writers, func(writer *opens.Handle) bool { return verdict.GetTrackedHandle(writer).Access().IsPatching() })
		s.edits.MarkAsSave(record, session, working.EditorClient(), replaced != nil || isPatching)
	}
	if previous := cmp.Or(working.FlushRecord(), working.WithdrawnRecord()); previous != nil {
		record.Mutation.IsSave = record.Mutation.GetIsSave() || previous.Mutation.GetIsSave()
		record.Mutation.Replaced = cmp.Or(previous.Mutation.GetReplaced(), replaced)
	}
	working.PutFlushRecord(record, state, hasNewContent, writers)
	record.Mutation.Sequence = s.log.GetNextSequence() // see Salvage
	s.branches.MarkSetMembers(record)
	return s.primaryTerm.Apply(append(otherWrites, working.EncodeFlushRecord())...)
}

// SyncMetadata implements filesystem.FileSystem.
func (s *Saver) SyncMetadata() error {
	return s.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		if s.appender.LastPosition() == 0 {
			return nil
		}
		return s.monitor.WaitDurable(s.appender.LastPosition())
	})
}

// confirmFlush blocks until the node's flush record would survive a failover as a version.
func (s *Saver) confirmFlush(saved *nodes.Node) error {
	workingcopy.Get(saved).SetFlushState(workingcopy.FlushTentative)
	err := s.waitForChange(s.primaryTerm.Apply(append(records.TakeMarkerDeletions(saved), workingcopy.Get(saved).EncodeFlushRecord())...))
	if err != nil {
		s.flushes.FailSave(saved, workingcopy.NewRewritableFailure(err))
		_ = s.monitor.WaitDurable(s.primaryTerm.Apply()) // even if it fails, this machine's disk has the withdrawal
	}
	return err
}

// SaveForRename may block. It saves the source of a rename, unless another program is in the middle of that save.
func (s *Saver) SaveForRename(op *call.Operation, moved *nodes.Node, destination *call.Name) error {
	if err := s.hubCalls.WaitInTask(func() bool { return !workingcopy.Get(moved).IsSaving() }); err != nil || moved.File() == nil {
		return err
	}
	replaced := s.edits.GetSession(destination.Key)
	// A script lets a child process put its file in place. A document that becomes a backup is not being put in place.
	completesSave := s.config.Patterns.IsTemporary(moved.Key().Name) || !s.config.Patterns.IsBackup(destination.Key.Name, moved.Key().Name) &&
		(s.tree.GetLiveInode(destination.Key) != nil || replaced != nil && s.edits.IsDocumentMissing(replaced))
	if workingcopy.Get(moved).Failure() == nil && s.flushes.IsSavedByOthers(moved, func(writer *opens.Handle) bool {
		return writer.UID() == op.UID && (writer.Client() == op.Client || completesSave)
	}) {
		return nil
	}
	s.flushes.ProtectSharedSave(moved, op.UID)
	return s.saveNode(moved, true)
}
