package edits

import (
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// A write-open returns only when its edit session would survive the loss of the primary. It stores the edit
// Session before it asks the standby to confirm the lease, so that one round trip does both. For an existing document
// it also waits for the fsync, because both filers may crash.

// Opening is a write-open in progress. The stored edit session of its name counts it as a handle.
type Opening struct {
	session      *Session // not in the table; stored if the name has no edit session
	position     uint64   // of the first record that has this write-open
	isReplicated bool
	isRemote     bool
}

// Position returns that of the first record that has this write-open.
func (o *Opening) Position() uint64 { return o.position }

// IsReplicated reports whether a second party has the record.
func (o *Opening) IsReplicated() bool { return o.isReplicated }

// SetReplicated changes IsReplicated.
func (o *Opening) SetReplicated(isReplicated bool) { o.isReplicated = isReplicated }

// openingState has the write-open of an operation.
type openingState struct {
	opening *Opening // may be nil
}

func getOpeningState(op *call.Operation) *openingState {
	return attachment.Get[openingState](&op.Attachments)
}

// FindOpening returns the opening of op if it has the present fence and head of name, and otherwise nil.
func (t *Table) FindOpening(op *call.Operation, name *call.Name) *Opening {
	if stored := getOpeningState(op).opening; stored != nil && stored.session.base.Key == name.Key && stored.session.base.Fence == name.Fence &&
		stored.session.base.Head.GetVersionId() == t.catalog.Get(name.Key).GetVersionId() {
		return stored
	}
	return nil
}

// AddOpening stores the write-open of op, which has none, with the edit session that it would begin.
func (t *Table) AddOpening(op *call.Operation, begun *Session) *Opening {
	added := &Opening{session: begun, isRemote: op.IsRemote}
	getOpeningState(op).opening, t.openings[begun.base.Key] = added, append(t.openings[begun.base.Key], added)
	t.storeSessionRecord(begun.base.Key)
	return added
}

// AdvanceOpenings follows a commit of key. A failover would otherwise recover an edit session on the version before it.
func (t *Table) AdvanceOpenings(key namespace.Key) {
	for _, pending := range t.openings[key] {
		pending.session.base.Head = t.catalog.Get(key)
	}
	if len(t.openings[key]) > 0 {
		t.storeSessionRecord(key)
	}
}

// RemoveOpening ends the opening of op, and takes it out of the stored record if no handle has come of it.
func (t *Table) RemoveOpening(op *call.Operation) {
	state := getOpeningState(op)
	if state.opening == nil {
		return
	}
	key := state.opening.session.base.Key
	if t.openings[key] = slices.DeleteFunc(t.openings[key], func(other *Opening) bool { return other == state.opening }); len(t.openings[key]) == 0 {
		delete(t.openings, key)
	}
	state.opening = nil
	if joined := t.GetSession(key); joined == nil || !joined.base.IsOpenBy(op.UID) {
		t.storeSessionRecord(key)
	}
}
