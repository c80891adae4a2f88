package outbox

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/tree/notifier"
)

// Outcomes applies the hub's answers, and isolates the records that it refuses.
type Outcomes struct {
	config       *host.Config
	primaryTerm  replica.PrimaryTerm
	catalog      *catalog.Catalog
	log          *oplog.Log
	leaseTable   *leaseclient.Table
	dispatcher   *committer.Dispatcher
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	hub          *hubsession.Sessions
	tree         *tree.Tree
	edits        *edits.Table
	branches     *filesets.Branches
	entryWriter  *entrywriter.Writer
	notifier     *notifier.Notifier
	observed     *observed.Store
	participants *participants.Table
	appender     *appender.Appender

	commitFailures map[*oplog.Group]*commitFailure
}

// NewOutcomes returns an Outcomes with its collaborators.
func NewOutcomes(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	dispatcher *committer.Dispatcher, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree,
	edits *edits.Table, branches *filesets.Branches, entryWriter *entrywriter.Writer, notifier *notifier.Notifier, observed *observed.Store,
	participants *participants.Table, appender *appender.Appender,
) *Outcomes {
	return &Outcomes{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, dispatcher: dispatcher, monitor: monitor,
		nodes: nodes, hub: hub, tree: tree, edits: edits, branches: branches, entryWriter: entryWriter, notifier: notifier, observed: observed,
		participants: participants, appender: appender, commitFailures: map[*oplog.Group]*commitFailure{},
	}
}

// checkRestrictionOutcome precedes the removal of record, a restriction, from the log. It was sent as restriction, and later
// follow it in its group. If it has not taken effect, nothing that relied on it may: a directory above does not open,
// and the files that were saved beneath it become conflict copies that have it.
func (o *Outcomes) checkRestrictionOutcome(record *oplog.Record, restriction *api.Mutation, later []*api.Mutation) {
	if len(later) > 0 && later[len(later)-1].GetVersionId() == o.catalog.Get(record.Key()).GetVersionId() {
		return
	}
	expected, head := restriction.GetInode(), o.catalog.Get(record.Key()).GetInode()
	var present []*api.Inode
	if head.GetFileId() == expected.GetFileId() {
		if present = append(present, head); access.IsWithin(head, expected) {
			return
		}
	}
	o.log.FailRevocation(record)
	if namespace.IsDirectory(expected) && access.WidensSearch([]*api.Inode{expected}, present) {
		o.log.KeepRejectedRestriction(record)
		for edited := range o.edits.SelectSessions(editsession.Beneath(expected.GetFileId())) {
			if edited.State().HasHandle() || edited.HasSaved() && o.log.GetLast(edited.Key()) != nil {
				edited.AddRejectedRestriction(expected)
			}
		}
	}
}

// noteFailedRevocations precedes the removal of group from the log. A revocation has failed if the hub has not applied it, or
// has put the replaced version in a visible copy.
func (o *Outcomes) noteFailedRevocations(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	hasVisibleCopy := slices.ContainsFunc(outcome.GetEntries(), func(entry *api.Entry) bool {
		return entry.GetConflictId() != "" && !entry.GetHidden() && entry.GetInode() != nil &&
			!slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.Key() == namespace.DecodeKey(entry.GetKey()) })
	})
	isContested := outcome.GetRejected() && !outcome.GetAppliedWhole()
	for index, record := range group.Records {
		mutation := mutations[index]
		if mutation.GetIsRestriction() {
			o.checkRestrictionOutcome(record, mutation, listLaterMutations(mutations, index))
		}
		if record.KeepsContents || namespace.IsDirectory(mutation.GetInode()) || !hasVisibleCopy && !isContested && !mutation.GetCompanion() ||
			mutation.GetMode() == api.Mutation_RECOVERY || o.config.Patterns.IsOwnerFile(record.Key().Name) {
			continue
		}
		head, last := o.catalog.Get(record.Key()), mutation
		if later := listLaterMutations(mutations, index); len(later) > 0 {
			last = later[len(later)-1]
		}
		isApplied := head.GetVersionId() == last.GetVersionId()
		if last.GetInode() == nil { // the name of a contested deletion may be absent because the file has been renamed
			isApplied = head.GetInode() == nil && !isContested
		}
		if hasVisibleCopy || !isApplied {
			o.log.FailRevocation(record)
		}
	}
}

// applyOutcome moves a group from the log to the catalog and to its names' edit sessions.
func (o *Outcomes) applyOutcome(group *oplog.Group, mutations []*api.Mutation, outcome *api.CommitResponse) {
	o.notifier.QueueNotifications(o.entryWriter.Put(outcome.GetEntries()...))
	for index, mutation := range mutations {
		key := namespace.DecodeKey(mutation.GetKey())
		if !outcome.GetRejected() && !mutation.GetCompanion() {
			o.leaseTable.MarkExplicit(leaseclient.DecodeRef(mutation))
		}
		if outcome.GetRejected() && mutation.GetMode() != api.Mutation_RECOVERY {
			o.participants.NoteRejection(key)
		}
		isLastOfName := !slices.ContainsFunc(group.Records[index+1:], func(later *oplog.Record) bool { return later.Key() == key })
		if session := o.edits.GetSession(key); session != nil && isLastOfName && mutation.GetMode() != api.Mutation_RECOVERY {
			o.edits.AdvanceSession(session, mutation, outcome.GetRejected())
		}
		o.edits.AdvanceOpenings(key)
		o.observed.NoteSaveOutcome(mutation, listLaterMutations(mutations, index), outcome)
	}
	if outcome.GetRejected() {
		o.config.Logger.Warn("commit rejected; its saves are kept as conflict copies", "name", group.Records[0].Key().String())
	}
	o.noteFailedRevocations(group, mutations, outcome)
	o.branches.RemoveGroup(group, mutations, outcome)
	for _, mutation := range mutations {
		if linked := o.nodes.GetLinked(namespace.DecodeKey(mutation.GetKey())); linked != nil && !namespace.IsDirectory(linked.Inode()) {
			o.tree.AdoptSplitFileID(linked)
			o.tree.RefreshNode(linked) // its label must show the outcome before another version supersedes it
		}
	}
}

// listLaterMutations returns the mutations of the same name that follow the one at index.
func listLaterMutations(mutations []*api.Mutation, index int) []*api.Mutation {
	key := namespace.DecodeKey(mutations[index].GetKey())
	return slices.DeleteFunc(slices.Clone(mutations[index+1:]), func(later *api.Mutation) bool { return namespace.DecodeKey(later.GetKey()) != key })
}
