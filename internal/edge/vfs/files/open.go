// Package files has the calls that open a file, and those that read and change its attributes.
//
// Invariant: a write-open returns only when its edit session would survive the loss of the primary.
package files

import (
	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/filelock"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
)

// Opener implements filesystem.OpenCalls.
type Opener struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	leaseTable  *leaseclient.Table
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	hub         *hubsession.Sessions
	tree        *tree.Tree
	edits       *edits.Table
	retries     *kernelcompat.Retries
	hubCalls    *hubcall.Caller
	prefetcher  *prefetcher.Prefetcher
	leases      *leases.Manager
	sets        *filesets.Index
	policy      *apppolicy.Policy
	readerLocks *readerlocks.Table
	ordering    *ordering.Order
	lifecycle   *lifecycle.Driver
	markers     *records.Markers
	judge       *verdict.Judge
	resolver    *locking.Resolver
	locker      *locking.Locker
	runner      *runner.Runner
	saver       *saving.Saver
	fileLocks   *filelock.Locks
}

// NewOpener returns an Opener with its collaborators.
func NewOpener(
	config *host.Config, primaryTerm replica.PrimaryTerm, leaseTable *leaseclient.Table, monitor *monitor.Monitor, nodes *nodes.Table,
	opens *opens.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table, retries *kernelcompat.Retries,
	hubCalls *hubcall.Caller, prefetcher *prefetcher.Prefetcher, leases *leases.Manager, sets *filesets.Index, policy *apppolicy.Policy,
	readerLocks *readerlocks.Table, ordering *ordering.Order, lifecycle *lifecycle.Driver, markers *records.Markers, judge *verdict.Judge,
	resolver *locking.Resolver, locker *locking.Locker, runner *runner.Runner, saver *saving.Saver, fileLocks *filelock.Locks,
) *Opener {
	return &Opener{
		config: config, primaryTerm: primaryTerm, leaseTable: leaseTable, monitor: monitor, nodes: nodes, opens: opens, hub: hub, tree: tree,
		edits: edits, retries: retries, hubCalls: hubCalls, prefetcher: prefetcher, leases: leases, sets: sets, policy: policy,
		readerLocks: readerLocks, ordering: ordering, lifecycle: lifecycle, markers: markers, judge: judge, resolver: resolver, locker: locker,
		runner: runner, saver: saver, fileLocks: fileLocks,
	}
}

// Create implements filesystem.FileSystem.
func (o *Opener) Create(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, mode uint32, flags filesystem.OpenFlags,
) (attributes filesystem.Attributes, result filesystem.OpenResult, err error) {
	err = o.runner.RunChange(caller, func(op *call.Operation) (err error) {
		name, err := o.resolver.ResolveName(op, parent, spelling, call.IntentOpen)
		if err != nil {
			return err
		}
		defer func() { o.markers.NoteOpenResult(caller, name.Key, flags, err) }()
		if flags.Exclusive && o.tree.GetLiveInode(name.Key) != nil && o.hub.GetShard(name.Key.DirectoryID).IsCatalogFresh() {
			return filesystem.ErrExists
		}
		if flags.Exclusive {
			if err := o.locker.AcquireInMergingDirectory(op, name); err != nil {
				return err
			}
		}
		if err := o.locker.AcquirePredictableName(op, name, flags); err != nil {
			return err
		}
		if err := o.locker.LockNames(op, name); err != nil {
			return err
		}
		if existing := o.tree.GetLinkedNode(name.Directory, name.Key); existing != nil {
			if o.nodes.DropNodeIfUnused(existing); flags.Exclusive {
				return filesystem.ErrExists
			}
			return o.retries.ExpectRetry(op, name.Key, 0)
		}
		o.retries.FinishRetry(op, name.Key)
		if err := o.sets.CheckMemberReads(op, name.Key); err != nil {
			return err
		}
		guard, err := o.markers.SelectResumeGuard(op, name.Key, flags)
		if err != nil {
			return err
		}
		o.markers.ForgetUnreadDatabase(caller, name.Key)
		o.ordering.BeginCriticalSection(op.UID, name)
		o.judge.KeepInterruptedDocument(op, name)
		opened := o.nodes.NewNode(o.NewInode(op, api.Kind_KIND_FILE, spelling, mode))
		access.Inherit(opened.Inode(), o.tree.GetCurrentInode(name.Directory))
		o.tree.LinkNode(opened, name.Directory, name.Key)
		o.nodes.AdvanceDirectoryTime(name.Key.DirectoryID, opened.Inode().GetLinkTime())
		workingcopy.Get(opened).NoteCreation(op.User)
		opened.AddReference()
		writer := o.openForWriting(op, opened, name, flags)
		result.Handle = writer.ID()
		writer.SetCreator(true)
		records.SetGuard(writer, guard)
		if o.judge.NoteTruncation(writer, 0); flags.Append {
			verdict.GetTrackedHandle(writer).Access().NoteAppendingCreation()
		}
		if op.IsRemote && guard == records.GuardNone {
			// The marker becomes durable while the first write is on its way, which reports a failure.
			o.primaryTerm.StartSync(o.markers.StoreWriteMarker(writer))
		}
		attributes = o.nodes.ExportAttributes(opened)
		return nil
	})
	return attributes, result, err
}

// NewInode returns an inode that the user of op creates now.
func (o *Opener) NewInode(op *call.Operation, kind api.Kind, spelling string, mode uint32) *api.Inode {
	now := o.monitor.ReadWallTime()
	return &api.Inode{
		Kind: kind, Name: spelling, FileId: o.monitor.GenerateID(), Mode: mode & 0o7777, Uid: op.UID, Gid: op.GID,
		AccessTime: now, ModifyTime: now, ChangeTime: now, BirthTime: now, LinkTime: now, Author: op.User,
	}
}

// Open implements filesystem.FileSystem.
func (o *Opener) Open(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags) (result filesystem.OpenResult, err error) {
	if flags.LockOnly {
		return o.openLockHandle(caller, id)
	}
	if !flags.Write && !flags.Truncate {
		err = o.runner.Run(caller, func(op *call.Operation) (err error) {
			result, err = o.openForReading(op, id)
			o.noteOpenResult(caller, id, flags, err)
			return err
		})
		return result, err
	}
	err = o.runner.RunChange(caller, func(op *call.Operation) (err error) {
		defer func() { o.noteOpenResult(caller, id, flags, err) }()
		if err := o.resolver.PreloadNodeObservedVersions(op, id); err != nil {
			return err
		}
		op.ReadsContent, op.TruncatesFile = !flags.Truncate && !flags.Append, flags.Truncate
		requested, err := o.nodes.GetNode(id)
		if err != nil {
			return err
		}
		if flags.Truncate {
			if err := o.markers.CheckReplacement(caller, requested.Key()); err != nil {
				return err
			}
		}
		o.prefetcher.NoteOpenStart(op, requested)
		requestedKey, requestedSpelling := requested.Key(), requested.Inode().GetName()
		opened, name, err := o.locker.LockNode(op, id, call.IntentOpen)
		if err != nil {
			return err
		}
		if opened.Inode().GetKind() != api.Kind_KIND_FILE {
			return filesystem.ErrIsDirectory
		}
		if err := o.sets.CheckEpochAccess(op, opened); err != nil {
			return err
		}
		if err := o.sets.CheckMemberReads(op, name.Key); err != nil {
			return err
		}
		guard, err := o.markers.SelectResumeGuard(op, name.Key, flags)
		if err != nil {
			return err
		}
		writer := o.openForWriting(op, opened, name, flags)
		if name.Key != requestedKey && !flags.Append { // a rename has overtaken the open
			writer.SetFormerName(nodes.NewFormerName(requestedKey, requestedSpelling))
		}
		result.Handle = writer.ID()
		records.SetGuard(writer, guard)
		return nil
	})
	return result, err
}

// NoteRefusedOpen implements filesystem.FileSystem.
func (o *Opener) NoteRefusedOpen(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags, cause error) {
	o.monitor.Run(func() { o.noteOpenResult(caller, id, flags, cause) })
}

func (o *Opener) noteOpenResult(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags, err error) {
	if file := o.nodes.Find(id); file != nil && file.Link() != nodes.LinkHistoric {
		o.markers.NoteOpenResult(caller, file.Key(), flags, err)
	}
}

func (o *Opener) openForReading(op *call.Operation, id filesystem.NodeID) (result filesystem.OpenResult, err error) {
	if err := o.resolver.PrepareReadOpen(op, id); err != nil {
		return result, err
	}
	opened, err := o.nodes.GetNode(id)
	if err != nil {
		return result, err
	}
	if opened.Inode().GetKind() != api.Kind_KIND_FILE {
		return result, filesystem.ErrIsDirectory
	}
	if err := o.sets.CheckEpochAccess(op, opened); err != nil {
		return result, err
	}
	if opened.Link() != nodes.LinkHistoric {
		if err := o.retries.CheckReadOpen(op, opened); err != nil {
			return result, err
		}
	}
	o.prefetcher.NoteOpenStart(op, opened)
	o.sets.NoteMemberRead(op, opened)
	reader := o.newHandle(op, opened, nil)
	result.Handle = reader.ID()
	result.NeedsDirectIO = o.judge.TrackReader(op, reader) || o.markers.IsUnreadDatabase(op.Caller, opened.Key()) ||
		workingcopy.Get(opened).Failure() != nil // the kernel's cache would hide its reads
	return result, nil
}

// newHandle opens the contents of a node if necessary, and adds a handle. flags is nil for a reader.
func (o *Opener) newHandle(op *call.Operation, opened *nodes.Node, flags *filesystem.OpenFlags) *opens.Handle {
	if opened.File() == nil {
		draft := content.NewDraft(opened.Inode().GetContent())
		if flushed := workingcopy.Get(opened).FlushRecord(); flushed != nil {
			draft = flushed.Draft
		} else if opened.Link() == nodes.LinkCurrent {
			draft = o.tree.GetView(opened.Key()).GetDraft()
		}
		opened.OpenFile(o.config.Content.Open(draft))
	}
	o.prefetcher.NoteOpen(op, opened)
	return o.opens.AddHandle(op, opened, flags)
}

func (o *Opener) openForWriting(op *call.Operation, opened *nodes.Node, name *call.Name, flags filesystem.OpenFlags) *opens.Handle {
	session := o.lifecycle.JoinSession(op, name)
	writer := o.newHandle(op, opened, &flags)
	o.judge.TrackHandle(op, writer)
	writer.AddWriter()
	kind := editsession.OpenToWrite
	if op.ReadsContent {
		kind = editsession.OpenToEdit
	}
	o.lifecycle.AttachHandle(writer, session, kind)
	if shard := o.hub.GetShard(session.Key().DirectoryID); session.State().Lease == editsession.Leased && !shard.IsTermValid() && !shard.IsConnected() {
		o.edits.MarkLost(session) // another office may have committed, and only a branch may show an older version to a writer
	}
	if isNewFile := o.policy.NoteWriteOpen(op, session, opened); isNewFile {
		o.saver.ScheduleNewFilePublication(op, session, opened)
	}
	if held := o.leaseTable.Get(name.Key); held != nil && !held.HasWriteOpen {
		held.HasWriteOpen = true
		o.fileLocks.SuspectForeignLocks(opened) // they may be from before the grant
	}
	if flags.Truncate {
		o.saver.TruncateFile(writer, 0)
	}
	return writer
}
