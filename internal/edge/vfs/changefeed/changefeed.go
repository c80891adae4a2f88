// Package changefeed applies other offices' commits to the catalog, and passes them to the components in a fixed order.
//
// Invariant: a shard's cursor advances only after the catalog has the changes before it.
package changefeed

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/feed"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/pins"
)

// Receiver implements feed.Office.
type Receiver struct {
	config       *host.Config
	primaryTerm  replica.PrimaryTerm
	catalog      *catalog.Catalog
	log          *oplog.Log
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	hub          *hubsession.Sessions
	nameLocks    *namelocks.Table
	tree         *tree.Tree
	hubCalls     *hubcall.Caller
	leases       *leases.Manager
	branches     *filesets.Branches
	entryWriter  *entrywriter.Writer
	listings     *listing.Lister
	notifier     *notifier.Notifier
	prefetcher   *prefetcher.Prefetcher
	pins         *pins.Pinner
	observed     *observed.Store
	policy       *apppolicy.Policy
	readerLocks  *readerlocks.Table
	participants *participants.Table
	ordering     *ordering.Order
	appender     *appender.Appender

	follower     *feed.Follower
	deletedPaths deletedPathSweep
}

// New returns a Receiver with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, monitor *monitor.Monitor,
	nodes *nodes.Table, hub *hubsession.Sessions, nameLocks *namelocks.Table, tree *tree.Tree, hubCalls *hubcall.Caller,
	leases *leases.Manager, branches *filesets.Branches, entryWriter *entrywriter.Writer, listings *listing.Lister,
	notifier *notifier.Notifier, prefetcher *prefetcher.Prefetcher, pins *pins.Pinner, observed *observed.Store, policy *apppolicy.Policy,
	readerLocks *readerlocks.Table, participants *participants.Table, ordering *ordering.Order, appender *appender.Appender,
) *Receiver {
	return &Receiver{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, monitor: monitor, nodes: nodes, hub: hub, nameLocks: nameLocks,
		tree: tree, hubCalls: hubCalls, leases: leases, branches: branches, entryWriter: entryWriter, listings: listings, notifier: notifier,
		prefetcher: prefetcher, pins: pins, observed: observed, policy: policy, readerLocks: readerLocks, ordering: ordering,
		participants: participants, appender: appender,
	}
}

// IsConnected implements feed.Office.
func (r *Receiver) IsConnected(index uint32) bool { return r.hub.Shards()[index].IsConnected() }

// StartFeed follows the loading of the shards. A shard is polled once its lease session is open.
func (r *Receiver) StartFeed() {
	var progress []*feed.Progress
	for _, shard := range r.hub.Shards() {
		progress = append(progress, shard.Progress())
	}
	r.follower = feed.New(r, r.config.Scheduler, r.monitor.GetMutex(), progress)

}

// StopFeed ends each poll after its call.
func (r *Receiver) StopFeed() { r.follower.Close() }

// RestartFeed replaces the poll of a shard.
func (r *Receiver) RestartFeed(shard *hubsession.Shard) { r.follower.Restart(shard.Index()) }

// NoteFeedRenewal takes the feed position and the freshness term from the response to a heartbeat sent at sendTime.
func (r *Receiver) NoteFeedRenewal(renewal *api.ShardRenewal, sendTime time.Duration) {
	r.follower.NoteRenewal(renewal, sendTime)
	if r.catalog.HasUnorderedMarks() && r.hub.IsCatalogFresh() {
		r.catalog.ForgetUnorderedMarks()
		r.monitor.Changed().Broadcast()
	}
}

// Watch implements feed.Office.
func (r *Receiver) Watch(request *api.WatchRequest, timeout time.Duration) (*api.WatchResponse, error) {
	response, err := r.hubCalls.CallOnce(r.hub.Shards()[request.GetShard()], &api.HubRequest{Body: &api.HubRequest_Watch{Watch: request}}, timeout)
	return response.GetWatch(), err
}

// Follow implements feed.Office.
func (r *Receiver) Follow(request *api.FollowRequest, timeout time.Duration) (*api.FollowResponse, error) {
	response, err := r.hubCalls.CallAllShards(&api.HubRequest{Body: &api.HubRequest_Follow{Follow: request}}, timeout)
	return response.GetFollow(), err
}

// StoreChanges implements feed.Office.
func (r *Receiver) StoreChanges(index uint32, watch *api.WatchResponse) {
	if watch.GetResetCatalog() {
		r.branches.BranchBeforeReset(r.hub.Shards()[index])
		r.catalog.Reset(index)
		r.hub.NoteReset()
	}
	for _, entry := range watch.GetEntries() {
		r.vetoMove(index, entry)
		r.leases.ExcludeConflictCopy(entry)
	}
	changes := r.storeEntries(watch.GetEntries())
	r.notifier.InvalidateRemoteChanges(watch)
	r.prefetchChanges(changes)
	r.pins.FollowPinnedChanges(watch)
	if !r.follower.HasVetoes(index) { // otherwise the next primary term must get the announcement again
		r.catalog.SetCursor(index, watch.GetCursor())
	}
	if len(watch.GetEntries()) > 0 {
		r.requestDeletedPathSweep()
	}
	r.monitor.Changed().Broadcast()
	if watch.GetResetCatalog() || slices.ContainsFunc(watch.GetEntries(), func(entry *api.Entry) bool { return namespace.IsDirectory(entry.GetInode()) }) {
		r.monitor.FillDue().Broadcast()
	}
}

func (r *Receiver) prefetchChanges(changes []catalog.Change) {
	r.participants.PrefetchChanges(changes)
	r.prefetcher.PrefetchChanges(changes)
}

// storeEntries puts entries of the change feed in the catalog.
func (r *Receiver) storeEntries(entries []*api.Entry) []catalog.Change {
	changes := r.entryWriter.Put(entries...)
	for _, entry := range entries {
		if r.tree.NoteRemoteRename(entry); !r.nodes.IsOwnChange(entry) {
			r.ordering.NoteOutdatedNode(namespace.DecodeKey(entry.GetKey()))
		}
	}
	r.nodes.NoteCommittedLinks(entries, changes)
	r.notifier.QueueNotifications(changes)
	return changes
}

// StoreEarlierChanges takes the entries that a grant brings ahead of the change feed. The response to
// a commit of this office brings that commit's, together with the end of its records.
func (r *Receiver) StoreEarlierChanges(entries []*api.Entry) {
	entries = slices.DeleteFunc(slices.Clone(entries), r.nodes.IsOwnChange)
	r.prefetchChanges(r.storeEntries(entries))
	r.notifier.InvalidateRemoteChanges(&api.WatchResponse{Entries: entries})
}

// SyncCatalog implements feed.Office.
func (r *Receiver) SyncCatalog() {
	_ = r.monitor.WaitDurable(r.primaryTerm.Apply()) // without a second party it has waited for this machine's disk
}

// vetoMove refuses another office's announced move of a directory that has an edit session or a pending deletion beneath it.
func (r *Receiver) vetoMove(index uint32, entry *api.Entry) {
	if !feed.IsMoveAnnouncement(entry) || r.nameLocks.CountNameLocks(namespace.DecodeKey(entry.GetKey())) > 0 {
		return
	}
	veto := &api.MoveVeto{Key: entry.GetKey(), Position: entry.GetPosition()}
	if session := r.policy.FindSessionBeneath(entry.GetInode().GetFileId(), nil); session != nil {
		veto.Refusal = session.NewRefusal()
	} else if deletion := r.readerLocks.FindPendingDeletionBeneath(entry.GetInode().GetFileId()); deletion != nil {
		veto.Refusal = deletion.Refusal()
	} else {
		return
	}
	r.follower.VetoMove(index, veto)
}
