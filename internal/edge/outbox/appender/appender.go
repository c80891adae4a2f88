// Package appender puts records in the operation log, with the permissions, sets, origins and orders that the hub needs to judge them.
//
// Invariant: only a save that was acknowledged whole enters the log as a version of its name.
package appender

import (
	"cmp"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
)

// Appender completes records and appends them.
type Appender struct {
	config     *host.Config
	catalog    *catalog.Catalog
	log        *oplog.Log
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	hub        *hubsession.Sessions
	tree       *tree.Tree
	edits      *edits.Table
	leases     *leases.Manager
	branches   *filesets.Branches
	observed   *observed.Store
	ordering   *ordering.Order
	lifecycle  *lifecycle.Driver
	loadedSets *loadedsets.Table

	lastPosition uint64 // of the newest log record
}

// New returns an Appender with its collaborators.
func New(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions,
	tree *tree.Tree, edits *edits.Table, leases *leases.Manager, branches *filesets.Branches, observed *observed.Store,
	ordering *ordering.Order, lifecycle *lifecycle.Driver, loadedSets *loadedsets.Table,
) *Appender {
	return &Appender{
		config: config, catalog: catalog, log: log, monitor: monitor, nodes: nodes, hub: hub, tree: tree, edits: edits, leases: leases,
		branches: branches, observed: observed, ordering: ordering, lifecycle: lifecycle, loadedSets: loadedSets,
	}
}

// LastPosition returns the position of the last write to the log, or 0.
func (a *Appender) LastPosition() uint64 { return a.lastPosition }

// SetLastPosition follows a withdrawal or a rewrite of records.
func (a *Appender) SetLastPosition(lastPosition uint64) { a.lastPosition = lastPosition }

// AppendRecords adds the records of one operation to the log.
func (a *Appender) AppendRecords(records []*oplog.Record, endsGroup bool, otherWrites ...replica.Record) (position uint64) {
	a.nodes.NoteLocalLinks(records)
	a.loadedSets.NoteMemberRecords(records)
	a.branches.MarkSetMembers(records...)
	a.markPermissionChanges(records)
	a.markPathLimits(records)
	a.ordering.MarkCommitOrders(records)
	for _, record := range records {
		record.Mutation.EpochPosition = cmp.Or(record.Mutation.GetEpochPosition(), a.edits.GetEpochPosition(record.Key()))
		record.KeepsContents = namespace.HaveSameContents(a.tree.GetView(record.Key()).Inode, record.Mutation.GetInode())
		a.lifecycle.NoteSetStep(record)
		a.lifecycle.NoteLeaseUse(record, a.tree.GetView(record.Key()).Inode)
	}
	a.lastPosition = a.log.Append(records, endsGroup, otherWrites...)
	a.monitor.WorkDue().Broadcast()
	return a.lastPosition
}

// LogDisplacedVersion logs a record that only has the hub keep the version in replaced beside the file at key.
func (a *Appender) LogDisplacedVersion(user *api.User, key namespace.Key, stored replica.Record, replaced *api.ReplacedVersion) {
	if last := a.log.GetLast(key); last != nil {
		a.log.Seal(last.Group()) // the record waits for it
	}
	inode := &api.Inode{Kind: api.Kind_KIND_FILE, Name: replaced.GetDisplaced().GetInode().GetName(), FileId: a.monitor.GenerateID()}
	mutation := &api.Mutation{
		Key: key.Encode(), VersionId: a.monitor.GenerateID(), Inode: inode, User: user, SaveTime: a.monitor.ReadWallTime(), Mode: api.Mutation_RECOVERY, Companion: true,
		Replaced: replaced, DocumentRoot: a.tree.FindDocumentRootOfPath(strings.TrimPrefix(stored.Key, observed.PrefixDeletedPath)),
	}
	a.AppendRecords([]*oplog.Record{{Mutation: mutation, Draft: content.NewDraft(nil), AppendTime: a.monitor.Now()}}, true,
		a.observed.ListConsumingWrites(key, stored)...)
}

// SealGroupsOfThirdShard precedes the append of records. The hub commits a group on at most two shards.
func (a *Appender) SealGroupsOfThirdShard(records []*oplog.Record) {
	shards := map[*hubsession.Shard]bool{}
	for _, record := range records {
		shards[a.hub.GetShard(record.Key().DirectoryID)] = true
	}
	for _, record := range records {
		last := a.log.GetLast(record.Key())
		if last == nil || last.Group().IsSealed {
			continue
		}
		for _, other := range last.Group().Records {
			shards[a.hub.GetShard(other.Key().DirectoryID)] = true
		}
		if len(shards) > 2 {
			a.log.Seal(last.Group())
		}
	}
}

// AppendGroups logs records in as few groups as possible.
func (a *Appender) AppendGroups(records []*oplog.Record, maxRecords int) (position uint64) {
	for group := range slices.Chunk(records, maxRecords) {
		position = a.AppendRecords(group, true)
	}
	return position
}
