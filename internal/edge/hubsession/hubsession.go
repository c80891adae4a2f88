// Package hubsession keeps the office's lease sessions with the hub's shards: their generations, terms and last contacts,
// and the lists of open files. Package heartbeat sends the requests that change them.
//
// Invariant: a term counts from before its renewal was sent, so a delayed response extends nothing.
package hubsession

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/feed"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

const officeListKey = replica.PrefixLease + "offices"

// Sessions has the lease session of each shard.
type Sessions struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	catalog     *catalog.Catalog
	monitor     *monitor.Monitor

	shards            []*Shard
	blockingCallCount uint64
	officeList        *api.OfficeList // that of the first shard, or nil
	resetCount        uint64          // counts catalog resets and hub restores, which invalidate responses in flight
	lateness          ownLateness
}

// New returns a Sessions with its collaborators.
func New(config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, monitor *monitor.Monitor) *Sessions {
	return &Sessions{config: config, primaryTerm: primaryTerm, catalog: catalog, monitor: monitor}
}

// Shards returns the shards in index order. The caller must not change the slice.
func (h *Sessions) Shards() []*Shard { return h.shards }

// BlockingCallCount returns how often a user has waited for the hub.
func (h *Sessions) BlockingCallCount() uint64 { return h.blockingCallCount }

// OfficeList returns the offices that the first shard has reported, or nil.
func (h *Sessions) OfficeList() *api.OfficeList { return h.officeList }

// ResetCount counts the resets of the catalog and the restores of the hub, which invalidate the responses in flight.
func (h *Sessions) ResetCount() uint64 { return h.resetCount }

// IsSessionError reports whether code says that the hub no longer accepts a lease session.
func IsSessionError(code api.HubError_Code) bool {
	return code == api.HubError_STALE_EPOCH || code == api.HubError_SESSION_INACTIVE
}

// ListFeedPositions returns the position of the catalog in each shard. After a takeover those of records may be later.
func (h *Sessions) ListFeedPositions(records ...*oplog.Record) []uint64 {
	positions := make([]uint64, len(h.shards))
	for index, shard := range h.shards {
		positions[index] = shard.Cursor()
		for _, record := range records {
			if recorded := record.Mutation.GetFeedPositions(); len(recorded) == len(positions) {
				positions[index] = max(positions[index], recorded[index])
			}
		}
	}
	return positions
}

func formatShardLeaseKey(index uint32) string {
	return fmt.Sprintf("%sshard/%d", replica.PrefixLease, index)
}

// LoadLink loads the terms and the cursors that the previous primary term has stored.
func (h *Sessions) LoadLink(shardCount uint32) {
	h.deleteUnarchivedCommits()
	h.officeList = replica.Load[api.OfficeList](h.primaryTerm, officeListKey)

	for index := range shardCount {
		// The hub is presumed reachable at first, so that operations wait for it instead of failing.
		shard := &Shard{config: h.config, index: index, progress: &feed.Progress{Cursor: h.catalog.LoadCursor(index)}}
		shard.contact.contactTime, shard.contact.contactRunTime = h.monitor.Now(), h.primaryTerm.ReadRunTime()
		stored := replica.Load[api.ShardLease](h.primaryTerm, formatShardLeaseKey(index))
		shard.revocationCursor, shard.lastGeneration, shard.requiredCursor = stored.GetRevocationCursor(), stored.GetGeneration(), stored.GetRequiredCursor()
		shard.restores.epochStart = stored.GetEpochStart()
		shard.lastRenewalTime, shard.lastLeaseTerm = stored.GetLastRenewalTime(), stored.GetTerm()
		if primary := stored.GetPrimary(); primary.GetMachine() == h.config.Machine && primary.GetBootId() == h.config.Scheduler.BootID() {
			shard.term.Duration, shard.term.Start = time.Duration(stored.GetTerm()), time.Duration(primary.GetTime())
			shard.term.StandbyStart, shard.term.IsStandbyStartOld = decodeClock(stored.GetStandby()), stored.GetIsStandbyClockOld()
		} else if primary.GetMachine() != h.config.Machine {
			shard.term.StandbyStart, shard.term.IsStandbyStartOld = decodeClock(primary), true
		}
		if standby := stored.GetStandby(); standby.GetMachine() == h.config.Machine && standby.GetBootId() == h.config.Scheduler.BootID() {
			shard.formerTermEnd = time.Duration(standby.GetTime() + stored.GetTerm())
		}
		h.shards = append(h.shards, shard)
	}
}

func decodeClock(clock *api.MachineClock) replica.ClockReading {
	return replica.ClockReading{Machine: clock.GetMachine(), BootID: clock.GetBootId(), Time: time.Duration(clock.GetTime())}
}

func (h *Sessions) encodeShardLease(shard *Shard) replica.Record {
	return replica.NewRecord(formatShardLeaseKey(shard.index), &api.ShardLease{
		RevocationCursor: shard.revocationCursor,
		Generation:       shard.lastGeneration,
		RequiredCursor:   shard.requiredCursor,
		LastRenewalTime:  shard.lastRenewalTime,
		Term:             int64(shard.term.Duration),
		Primary:          &api.MachineClock{Machine: h.config.Machine, BootId: h.config.Scheduler.BootID(), Time: int64(shard.term.Start)},
		Standby: &api.MachineClock{Machine: shard.term.StandbyStart.Machine, BootId: shard.term.StandbyStart.BootID,
			Time: int64(shard.term.StandbyStart.Time)},

		EpochStart:        shard.restores.epochStart,
		IsStandbyClockOld: shard.term.IsStandbyStartOld,
	})
}

// GetShard returns the shard that has the names in a directory.
func (h *Sessions) GetShard(directoryID string) *Shard {
	return h.shards[namespace.SelectShard(directoryID, uint32(len(h.shards)))]
}

// CountBlockingCall records that a user waits for the hub.
func (h *Sessions) CountBlockingCall() { h.blockingCallCount++ }

// NoteReset invalidates the responses in flight. It follows a reset of the catalog and a restore of the hub.
func (h *Sessions) NoteReset() { h.resetCount++ }

// StoreShardLease stores the term and the cursors of shard.
func (h *Sessions) StoreShardLease(shard *Shard) (position uint64) {
	return h.primaryTerm.Apply(h.encodeShardLease(shard))
}

// StoreShardLeases is StoreShardLease for all shards, in one write.
func (h *Sessions) StoreShardLeases() (position uint64) {
	var records []replica.Record
	for _, shard := range h.shards {
		records = append(records, h.encodeShardLease(shard))
	}
	return h.primaryTerm.Apply(records...)
}

// HasCommitsBefore reports whether the catalog has the commits of all shards from before grantTime.
func (h *Sessions) HasCommitsBefore(grantTime time.Duration) bool {
	return !slices.ContainsFunc(h.shards, func(shard *Shard) bool { return shard.CurrentTime() < grantTime })
}

// IsCatalogFresh reports whether the catalog is fresh in all shards.
func (h *Sessions) IsCatalogFresh() bool {
	return !slices.ContainsFunc(h.shards, func(shard *Shard) bool { return !shard.IsCatalogFresh() })
}

// deleteUnarchivedCommits removes the copies of answered commits that format 5 kept.
func (h *Sessions) deleteUnarchivedCommits() {
	var deletions []replica.Record
	replica.ScanPrefix(h.primaryTerm, replica.PrefixUser+"unarchived/",
		func(record replica.Record) { deletions = append(deletions, replica.NewDeletion(record.Key)) })
	if deletions != nil {
		h.primaryTerm.Apply(deletions...)
	}
}
