package changefeed

import (
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// The path of a deleted version can get a file without a call that completes here: another office creates it, or the filer
// dies during a directory's rename. So the records of deleted versions are also compared with the committed tree.

// deletedPathPageInterval limits a sweep to ObservationSweepRecords records in that time.
const deletedPathPageInterval = time.Second

type deletedPathSweep struct {
	isDue, isRunning bool
}

// requestDeletedPathSweep starts a sweep of all records, after the one in progress.
func (r *Receiver) requestDeletedPathSweep() {
	sweep := &r.deletedPaths
	if sweep.isDue = true; sweep.isRunning || r.observed.LacksDeletedPaths() {
		return
	}
	sweep.isRunning = true
	r.monitor.Spawn(func() {
		for sweep.isDue && !r.observed.LacksDeletedPaths() && !r.monitor.IsClosed() {
			sweep.isDue = false
			r.observed.SetLacksDeletedPaths(true)
			r.sweepDeletedPaths()
		}
		sweep.isRunning = false
	})
}

// sweepDeletedPaths blocks.
func (r *Receiver) sweepDeletedPaths() {
	for page := r.readRecordPage(observed.PrefixDeletedPath, ""); len(page) > 0; page = r.readRecordPage(observed.PrefixDeletedPath, page[len(page)-1].Key+"\x00") {
		r.observed.SetLacksDeletedPaths(false)
		for _, stored := range page {
			r.reconcileDeletedPath(stored)
		}
		r.monitor.Sleep(deletedPathPageInterval)
	}
}

// reconcileDeletedPath may block. It keeps the version in stored if its path has a committed file, and drops an expired record.
func (r *Receiver) reconcileDeletedPath(stored replica.Record) {
	deleted := replica.Decode[api.DeletedVersion](stored)
	key, isFound := r.resolveFilePath(strings.TrimPrefix(stored.Key, observed.PrefixDeletedPath))
	if r.monitor.IsClosed() || !r.observed.IsStillStored(stored) {
		return
	}
	head, deletedKey := r.catalog.Get(key).GetInode(), namespace.DecodeKey(deleted.GetVersion().GetKey())
	switch {
	case !isFound:
		if deleted.GetServiceHour()+observed.DeletedPathRetentionHours < r.observed.GetServiceHours() {
			r.primaryTerm.Apply(replica.NewDeletion(stored.Key))
		}
	case !namespace.HasContents(head) || r.log.GetLast(key) != nil || r.log.GetLast(deletedKey) != nil:
		r.deletedPaths.isDue = true
	case r.catalog.Get(deletedKey).GetInode() != nil: // the hub has kept it for the next file of its own name
		r.primaryTerm.Apply(replica.NewDeletion(stored.Key))
	default:
		replaced := observed.EncodeDisplacedVersion(deleted.GetUid(), deleted)
		replaced.Visible = replaced.GetVisible() && r.nodes.IsAuthor(deleted.GetUid(), head)
		r.appender.LogDisplacedVersion(&api.User{Office: r.config.Office, Uid: deleted.GetUid()}, key, stored, replaced)
	}
}

// SweepObservedVersions blocks. It advances the service clock, and deletes the expired records among a few from a random key on.
func (r *Receiver) SweepObservedVersions() {
	r.observed.AdvanceServiceClock()
	r.observed.SetLacksDeletedPaths(false) // a pair that re-forms adopts records
	r.requestDeletedPathSweep()
	r.sweepDirectoryRecords(observed.PrefixMovedDirectory, observed.DeletedPathRetentionHours)
	r.sweepDirectoryRecords(observed.PrefixMoveDestinations, observed.DeletedPathRetentionHours)
	r.sweepDirectoryRecords(observed.PrefixRecordedPaths, observed.ObservationRetentionHours)
	hours := r.observed.GetServiceHours()
	if hours <= observed.ObservationRetentionHours {
		return
	}
	var deletions []replica.Record
	start, visitedCount := replica.PrefixObservedVersions+r.monitor.GenerateID(), 0
	err := r.monitor.RunUnlocked(func() error {
		r.primaryTerm.Scan(start, kv.ComputePrefixEnd(replica.PrefixObservedVersions), func(record replica.Record) bool {
			if replica.Decode[api.ObservedVersions](record).GetServiceHour()+observed.ObservationRetentionHours < hours {
				deletions = append(deletions, replica.NewDeletion(record.Key))
			}
			visitedCount++
			return visitedCount < observed.ObservationSweepRecords
		})
		return nil
	})
	if err == nil && len(deletions) > 0 {
		r.primaryTerm.Apply(deletions...)
	}
}

// sweepDirectoryRecords blocks. It deletes the expired api.MovedDirectory records with prefix, among a few from a random key on.
func (r *Receiver) sweepDirectoryRecords(prefix string, retentionHours uint64) {
	if hours := r.observed.GetServiceHours(); hours > retentionHours {
		for _, stored := range r.readRecordPage(prefix, prefix+r.monitor.GenerateID()) {
			if replica.Decode[api.MovedDirectory](stored).GetServiceHour()+retentionHours < hours && r.observed.IsStillStored(stored) {
				r.primaryTerm.Apply(replica.NewDeletion(stored.Key))
			}
		}
	}
}
