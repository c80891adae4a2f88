// Package lifecycle begins, continues and ends edit sessions, and tells the other components of each end in a fixed order.
//
// Invariant: every component has learned of the end of an edit session before the mutex is released.
package lifecycle

import (
	"cmp"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
)

// Driver sends events to the edit sessions and carries out their effects.
type Driver struct {
	config       *host.Config
	primaryTerm  replica.PrimaryTerm
	log          *oplog.Log
	leaseTable   *leaseclient.Table
	fileSets     *fileset.Table
	hints        *idletime.Tracker
	monitor      *monitor.Monitor
	hub          *hubsession.Sessions
	nameLocks    *namelocks.Table
	tree         *tree.Tree
	edits        *edits.Table
	leases       *leases.Manager
	sets         *filesets.Index
	branches     *filesets.Branches
	observed     *observed.Store
	policy       *apppolicy.Policy
	participants *participants.Table
	idleLeases   *idle.Releaser
}

// New returns a Driver with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, log *oplog.Log, leaseTable *leaseclient.Table, fileSets *fileset.Table,
	hints *idletime.Tracker, monitor *monitor.Monitor, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree,
	edits *edits.Table, leases *leases.Manager, sets *filesets.Index, branches *filesets.Branches, observed *observed.Store,
	policy *apppolicy.Policy, participants *participants.Table, idleLeases *idle.Releaser,
) *Driver {
	return &Driver{
		config: config, primaryTerm: primaryTerm, log: log, leaseTable: leaseTable, fileSets: fileSets, hints: hints, monitor: monitor,
		hub: hub, nameLocks: nameLocks, tree: tree, edits: edits, leases: leases, sets: sets, branches: branches, observed: observed,
		policy: policy, participants: participants, idleLeases: idleLeases,
	}
}

// AttachHandle makes a write handle keep an edit session in use.
func (d *Driver) AttachHandle(writer *opens.Handle, joined *edits.Session, kind editsession.EventKind) {
	if !edits.KeepsSession(writer, joined) {
		joined.AddWriter(writer)
		d.NotifySession(joined, kind, writer.UID())
	}
}

// DetachHandle lets the handle's edit sessions end.
func (d *Driver) DetachHandle(writer *opens.Handle) {
	for _, released := range edits.ListKeptSessions(writer) {
		d.ReleaseSession(released, writer)
	}
}

// ReleaseSession takes one edit session from a handle.
func (d *Driver) ReleaseSession(released *edits.Session, writer *opens.Handle) {

	if !edits.KeepsSession(writer, released) {
		return
	}
	// The kernel sends the release after close(2) has returned, so the program's next call can precede it.
	apppolicy.GetEvidence(released).NoteClose(cmp.Or(writer.FlushTime(), d.monitor.Now()))
	d.observed.NoteEditEnd(released, writer)
	released.RemoveWriter(writer)
	d.noteSessionStep(released)
	event := editsession.Event{Kind: editsession.Close, UID: writer.UID(), Hints: d.policy.AdviseMember(released, writer.UID())}
	event.IsHandleLost = writer.IsLost() || writer.IsRemote() && d.config.IsSambaRunning != nil && !d.config.IsSambaRunning()
	d.StepSession(released, event)
}

// NewRecord returns the mutation that puts inode, or nothing if it is nil, under the session's name.
func (d *Driver) NewRecord(session *edits.Session, user *api.User, inode *api.Inode, draft *api.Draft) *oplog.Record {
	d.noteRecord(session, user.GetUid(), inode)
	mutation := &api.Mutation{
		Key: session.Key().Encode(), Fence: session.State().Fence, BaseVersionId: d.tree.GetView(session.Key()).VersionID, Inode: inode,
		EditSessionId: session.ID(), User: user, SaveTime: d.monitor.ReadWallTime(), Companion: session.State().IsCompanion(), EpochPosition: session.EpochPosition(),
		DirectoryPath: d.edits.GetDirectoryPath(session, inode == nil), IsInRepository: namespace.IsInRepository(session.Path()),
	}
	if !session.State().IsAuxiliary() && !namespace.IsDirectory(inode) {
		mutation.SharedSet = d.participants.DescribeSet(session.Key())
	}
	if inode != nil {
		mutation.VersionId = d.monitor.GenerateID()
	} else { // the hub learns of the removal under the present ID only
		session.DropFormerIDs()
	}
	if session.State().IsCompanion() {
		mutation.Fence = 0 // a companion commits under whatever lease the office has then
	} else if session.State().IsBranch() {
		mutation.Mode, mutation.IsSave = api.Mutation_BRANCH, inode != nil && session.HasSaved()
	}
	return &oplog.Record{Mutation: mutation, Draft: draft, IsTemporary: session.State().IsTemporary(), SessionOpenTime: session.OpenTime(), AppendTime: d.monitor.Now()}

}

// NewSession returns the edit session that op would begin on a locked name.
func (d *Driver) NewSession(op *call.Operation, name *call.Name) *edits.Session {
	begun := d.edits.NewDetachedSession(op, name, d.sets.FindEpochPosition(name))
	if d.tree.IsOnBranch(name.Key) && !begun.State().IsAuxiliary() {
		begun.BeginAsBranch(begun.Head())
	}
	former := d.edits.FindSessionAtPath(op.UID, begun.Path())
	if former == nil || begun.State().IsAuxiliary() {
		return begun
	}
	for _, writer := range former.Writers() {
		if writer.UID() == op.UID && former.Key() != name.Key {
			d.observed.NoteLostPath(former, writer)
		}
	}
	if d.policy.IsSaveOfMovedDocument(op, name, former) {
		// The directory of the user's document has been moved away, so this save is not for the file that has its path now.
		begun.BeginAsBranch(former.Head())
	}
	return begun
}

// JoinSession returns the edit session on a locked name, and begins one if there is none.
func (d *Driver) JoinSession(op *call.Operation, name *call.Name) *edits.Session {
	joined := d.edits.GetSession(name.Key)
	if joined == nil {
		joined = d.NewSession(op, name)
		d.indexSession(joined, op)
	}
	// The handle of a write-open adds a new member, with one stored record instead of two.
	if joined.State().HasMember(op.UID) || name.Intent != call.IntentOpen && (name.Intent != call.IntentAttributes || len(joined.State().Members) == 0) {
		d.NotifySession(joined, editsession.Join, op.UID)
	}
	if name.Intent != call.IntentAttributes {
		d.edits.ConfirmMember(joined, op.UID)
	}
	d.noteSessionStep(joined)
	d.leases.NoteEditUse(joined)
	d.keepOwnedDocument(joined, name.Intent)
	return joined
}

func (d *Driver) indexSession(added *edits.Session, op *call.Operation) {
	d.edits.AddSession(added, op)
	d.sets.NoteSessionBegin(added)
}

// EndSession ends an edit session that has no handle, whatever its hints say.
func (d *Driver) EndSession(ended *edits.Session) {
	d.NotifySession(ended, editsession.Terminate, 0)
}

// EndSessionIfUnused ends the edit session on key, unless a handle, a call or a save keeps it in use.
func (d *Driver) EndSessionIfUnused(key namespace.Key) {
	if unused := d.edits.GetSession(key); unused != nil && !unused.State().HasFileOpen() {
		d.StepSession(unused, editsession.Event{Kind: editsession.Recall, Hints: d.policy.AdviseSession(unused)})
	}
}

// dropSession carries out editsession.End.
func (d *Driver) dropSession(ended *edits.Session) {
	d.observed.NoteUnfinishedSave(ended)
	d.policy.StopPublicationTimer(ended)
	d.edits.RemoveSession(ended)
	d.monitor.Changed().Broadcast()
	d.branches.NoteSessionEnd(ended)
	d.leases.NoteUnlock(ended.Key())
	d.idleLeases.ReturnIfMigratory(ended.Key())
}
