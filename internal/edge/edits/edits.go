// Package edits keeps the edit sessions, with their handles and their stored records. Package editsession has their rules, and
// package lifecycle sends them the events that can end them.
//
// Invariant: an edit session that has lost its lease keeps saving to its branch until it ends.
package edits

import (
	"iter"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
)

// Table has the edit sessions and the write-opens in progress.
type Table struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	log         *oplog.Log
	leaseTable  *leaseclient.Table
	hints       *idletime.Tracker
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	hub         *hubsession.Sessions
	nameLocks   *namelocks.Table
	tree        *tree.Tree

	sessions *editsession.Table[*Session]
	openings map[namespace.Key][]*Opening
}

// New returns a Table with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	hints *idletime.Tracker, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table,
	tree *tree.Tree,
) *Table {
	t := &Table{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, hints: hints, monitor: monitor,
		nodes: nodes, hub: hub, nameLocks: nameLocks, tree: tree, openings: map[namespace.Key][]*Opening{},
	}
	t.initSessions()
	return t
}

// AdvanceSession makes a committed or rejected mutation the session's head.
func (t *Table) AdvanceSession(session *Session, mutation *api.Mutation, isRejected bool) {
	entry := t.catalog.Get(session.base.Key)
	if entry.GetVersionId() == mutation.GetVersionId() || session.base.IsCompanion() && !session.base.HasHandle() || namespace.IsDirectory(mutation.GetInode()) {
		session.base.Head = entry
	} else {
		// Until the edit session ends, the office shows its branch under the name.
		session.base.Head = &api.Entry{
			Key: mutation.GetKey(), Inode: mutation.GetInode(), VersionId: mutation.GetVersionId(), VersionNumber: session.base.Head.GetVersionNumber(),
		}
		if isRejected && !session.base.IsCompanion() {
			t.MarkLost(session)
		}
	}
	t.StoreSession(session)
}

// AdoptReplacedFence moves an edit session to the fence that a restored shard has given its lease. Its earlier
// records keep the former fence, so the hub rejects them, and applies them only if nobody contests them.
func (t *Table) AdoptReplacedFence(grant *api.Grant) {
	former := leaseclient.Ref{Key: namespace.DecodeKey(grant.GetKey()), Fence: grant.GetFormerFence()}
	if edited := t.GetSession(former.Key); edited != nil && former.Fence != 0 && edited.base.Fence == former.Fence && t.leaseTable.IsHeld(former) {
		edited.base.Fence = grant.GetFence()
		t.StoreSession(edited)
	}
}

// GetSession returns the edit session on key, or nil.
func (t *Table) GetSession(key namespace.Key) *Session { return t.sessions.Get(key) }

// NewDetachedSession returns the edit session that op would begin on a locked name under its lease. It is in no table.
func (t *Table) NewDetachedSession(op *call.Operation, name *call.Name, epochPosition uint64) *Session {
	begun := &Session{user: op.User, base: editsession.Session{
		State: editsession.NewState(name.Role, name.Fence), Key: name.Key, Head: t.tree.GetBaseEntry(name.Key),
		Path: name.Directory.JoinPath(name.Spelling), AncestorIDs: name.Directory.ListAncestorIDs(),
	}}
	begun.ids.id, begun.start.openTime, begun.start.epochPosition = t.monitor.GenerateID(), t.monitor.ReadWallTime(), epochPosition
	begun.start.beganAbsent = t.tree.GetView(name.Key).Inode == nil
	return begun
}

// AddSession puts a new or decoded edit session in the table. It continues the write-open of op, which may be nil.
func (t *Table) AddSession(added *Session, op *call.Operation) {
	if op != nil {
		if pending := getOpeningState(op).opening; pending != nil {
			added.start.openTime, added.encodedHead = pending.session.start.openTime, pending.session.encodedHead
		}
	}
	added.base.Companions, added.base.Shard = t.config.Patterns.ListCompanions(added.base.Key.Name), t.hub.GetShard(added.base.Key.DirectoryID).Index()
	added.start.beginTime = t.monitor.Now()
	t.sessions.Put(&added.base, added)
	t.tree.OverlaySession(&added.base)
}

// RemoveSession takes an edit session that has ended from the table, and deletes its record.
func (t *Table) RemoveSession(ended *Session) {
	t.sessions.Remove(&ended.base)
	t.tree.RemoveOverlay(ended.base.Key)
	t.StoreSession(ended)
}

// ConfirmMember follows a call of uid that has had a valid lease.
func (t *Table) ConfirmMember(joined *Session, uid uint32) {
	if index := slices.Index(joined.unconfirmedUIDs, uid); index >= 0 {
		joined.unconfirmedUIDs = slices.Delete(joined.unconfirmedUIDs, index, index+1)
		t.StoreSession(joined)
	}
}

// SetReplacements stores the files that an unfinished save may still rename onto the session's name.
func (t *Table) SetReplacements(removed *Session, keys []namespace.Key) {
	removed.base.Replacements = keys
	t.sessions.Put(&removed.base, removed)
	t.StoreSession(removed)
}

// SetHead stores what the name holds for an edit session.
func (t *Table) SetHead(edited *Session, head *api.Entry) {
	edited.base.Head = head
	t.StoreSession(edited)
}

// ApplySessionEvent applies event to an edit session and stores it. It returns all effects, of which the caller carries out
// those on timers, and End.
func (t *Table) ApplySessionEvent(stepped *Session, event editsession.Event) []editsession.Effect {
	event.IsNameLocked = t.nameLocks.CountNameLocks(stepped.base.Key) > 0
	effects := t.sessions.Step(&stepped.base, event)
	for _, effect := range effects {
		switch effect.Kind {
		case editsession.Persist:
			t.StoreSession(stepped)
		case editsession.Branch:
			t.config.Logger.Warn("edit session lost its lease; its saves go to a conflict copy", "path", stepped.base.Path, "user", stepped.user.GetName())
		}
	}
	return effects
}

// NoteGrant gives a provisional edit session on key its fence, unless the name has changed since the session began.
func (t *Table) NoteGrant(key namespace.Key, fence uint64) {
	if edited := t.GetSession(key); edited != nil && edited.base.Lease == editsession.Provisional {
		entry := t.catalog.Get(key)
		facts := editsession.Facts{Fence: fence, IsLatest: entry != nil && t.IsDescendedFrom(edited, entry)}
		t.ApplySessionEvent(edited, editsession.Event{Kind: editsession.Grant, Facts: facts})
	}
}

func (t *Table) initSessions() { t.sessions = editsession.NewTable[*Session]() }

// FindSession returns the oldest edit session of a subset for which isMatch is true, or nil. A nil isMatch accepts any.
func (t *Table) FindSession(selector editsession.Selector, isMatch Filter) *Session {
	return t.sessions.Find(selector, isMatch)
}

// Filter selects edit sessions. It is not called after the function that takes it has returned.
type Filter func(*Session) bool

// ListSessions returns a subset of the edit sessions, oldest first.
func (t *Table) ListSessions(selector editsession.Selector) []*Session {
	return t.sessions.List(selector)
}

// SelectSessions iterates over ListSessions. The loop body must not change the table.
func (t *Table) SelectSessions(selector editsession.Selector) iter.Seq[*Session] {
	return t.sessions.Select(selector)
}

// UpdateSessionPaths follows this office's move of a directory.
func (t *Table) UpdateSessionPaths(directoryID string) {
	directory := t.nodes.GetDirectoryByID(directoryID)
	for _, moved := range t.ListSessions(editsession.Beneath(directoryID)) {
		// A recovered edit session has no node for its own directory.
		depth, components := slices.Index(moved.base.AncestorIDs, directoryID), strings.Split(moved.base.Path, "/")
		if own := t.nodes.GetDirectoryByID(moved.base.Key.DirectoryID); own != nil {
			moved.base.Path, moved.base.AncestorIDs = own.JoinPath(path.Base(moved.base.Path)), own.ListAncestorIDs()
		} else if directory != nil && depth < len(components) {
			moved.base.Path = directory.JoinPath(path.Join(components[len(components)-1-depth:]...))
			moved.base.AncestorIDs = slices.Concat(moved.base.AncestorIDs[:depth], directory.ListAncestorIDs())
		}
		t.sessions.Put(&moved.base, moved)
		t.StoreSession(moved)
	}
}

// UpdateLoss makes an edit session a branch if its lease has been revoked.
func (t *Table) UpdateLoss(edited *Session) {
	if edited.base.Lease == editsession.Leased && t.hub.GetShard(edited.base.Key.DirectoryID).HasListedLeases() && t.leaseTable.GetFence(edited.base.Key) != edited.base.Fence {
		t.MarkLost(edited)
	}
}

// MarkLost makes an edit session a branch.
func (t *Table) MarkLost(lost *Session) {
	t.ApplySessionEvent(lost, editsession.Event{Kind: editsession.LoseLease})
}
