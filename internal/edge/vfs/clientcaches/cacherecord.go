package clientcaches

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// This file records the caches that remote clients keep across a reconnect or a failover. No invalidation
// reaches such a cache, so a file that has changed gets another inode number.

const (
	cacheRecordPrefix = replica.PrefixUser + "client-cache/1/" // followed by the CacheID; 1 is the format version
	maxCacheRecords   = 1 << 16
)

type cacheRecord struct {
	*api.ClientCacheRecord
	handles    []filesystem.HandleID // through which invalidations reach the cache
	isDetached bool                  // the client may have handles that the filer does not know
	isOutdated bool                  // it was outdated when a handle was attached again
}

type cacheRecordTable struct {
	recordsByID     *simplelru.LRU[filesystem.CacheID, *cacheRecord]
	recordsByNumber map[uint64]map[*cacheRecord]bool
}

// LoadCacheRecords requires the service clock.
func (t *Tracker) LoadCacheRecords() {
	table := &t.cacheRecords
	table.recordsByNumber = map[uint64]map[*cacheRecord]bool{}
	table.recordsByID, _ = simplelru.NewLRU(maxCacheRecords, func(id filesystem.CacheID, removed *cacheRecord) { // fails only for a size below 1
		table.unindexRecord(removed)
		t.primaryTerm.Apply(replica.NewDeletion(cacheRecordPrefix + string(id)))
	})
	var records []replica.Record
	replica.ScanPrefix(t.primaryTerm, cacheRecordPrefix, func(record replica.Record) { records = append(records, record) })
	for _, stored := range records {
		id, record := filesystem.CacheID(strings.TrimPrefix(stored.Key, cacheRecordPrefix)), &cacheRecord{isDetached: true}
		if table.setRecord(id, record, replica.Decode[api.ClientCacheRecord](stored)); record.GetServiceHour()+observed.ObservationRetentionHours < t.observed.GetServiceHours() {
			table.recordsByID.Remove(id)
		}
	}
}

func (t *cacheRecordTable) setRecord(id filesystem.CacheID, record *cacheRecord, value *api.ClientCacheRecord) {
	t.unindexRecord(record)
	if record.ClientCacheRecord = value; t.recordsByNumber[value.GetInodeNumber()] == nil {
		t.recordsByNumber[value.GetInodeNumber()] = map[*cacheRecord]bool{}
	}
	t.recordsByNumber[value.GetInodeNumber()][record] = true
	t.recordsByID.Add(id, record)
}

func (t *cacheRecordTable) unindexRecord(record *cacheRecord) {
	number := record.GetInodeNumber()
	if delete(t.recordsByNumber[number], record); len(t.recordsByNumber[number]) == 0 {
		delete(t.recordsByNumber, number)
	}
}

// hasMissedChange reports whether file differs from a cache that no invalidation reaches.
func (r *cacheRecord) hasMissedChange(file *nodes.Node) bool {
	return r.isDetached && len(r.handles) == 0 &&
		(r.GetInodeNumber() != file.GetInodeNumber() || r.GetContentId() != file.Inode().GetContentId() || workingcopy.Get(file).HasNewContent())
}

// RecordCache implements filesystem.CacheRecorder.
func (t *Tracker) RecordCache(id filesystem.HandleID, cache filesystem.CacheID) (waitDurable func()) {
	var position uint64
	isHandleOutdated := t.IsOutdated(id)
	_ = t.runner.RunOnHandle(id, func(open *opens.Handle) error { // a closed handle fills no cache
		record, isFound := t.cacheRecords.recordsByID.Get(cache)
		if !isFound {
			record = &cacheRecord{}
		}
		record.isOutdated = record.isOutdated || record.hasMissedChange(open.Node())
		getCacheState(open).isInvalidated = getCacheState(open).isInvalidated || record.isOutdated
		if !slices.Contains(record.handles, id) {
			record.handles = append(record.handles, id)
		}
		value := &api.ClientCacheRecord{
			InodeNumber: open.Node().GetInodeNumber(), ContentId: open.Node().Inode().GetContentId(), Uid: open.UID(), ServiceHour: t.observed.GetServiceHours(),
		}
		if open.Node().Link() != nodes.LinkHistoric &&
			(!isFound || !isHandleOutdated && !getCacheState(open).isInvalidated && !proto.Equal(value, record.ClientCacheRecord)) {
			t.cacheRecords.setRecord(cache, record, value)
			position = t.primaryTerm.Apply(replica.NewRecord(cacheRecordPrefix+string(cache), value))
		}
		return nil
	})
	return func() {
		// Without a standby the wait would include the uploads of earlier saves, and the hub would not store the record.
		if position != 0 && t.primaryTerm.State().Mode == replica.ModePaired {
			_ = t.primaryTerm.WaitDurable(position) // a machine that is alone serves reads too
		}
	}
}

// DetachCache implements filesystem.CacheRecorder.
func (t *Tracker) DetachCache(id filesystem.HandleID, cache filesystem.CacheID, reason filesystem.DetachReason) {
	_ = t.runner.RunOnHandle(id, func(*opens.Handle) error { // fails only after the primary term
		if record, isFound := t.cacheRecords.recordsByID.Peek(cache); isFound {
			record.handles = slices.DeleteFunc(record.handles, func(other filesystem.HandleID) bool { return other == id })
			record.isDetached = record.isDetached || reason == filesystem.DetachDisconnected
			if reason == filesystem.DetachInvalidated || !record.isDetached && len(record.handles) == 0 {
				t.cacheRecords.recordsByID.Remove(cache)
			}
		}
		return nil
	})
}

// CheckDetachedCaches implements filesystem.CacheRecorder.
func (t *Tracker) CheckDetachedCaches(id filesystem.HandleID) error {
	return t.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		open := t.opens.Get(id) // nil for a file that the adapter computes
		if open == nil || t.cacheRecords.recordsByID.Len() == 0 || open.Node().Link() == nodes.LinkHistoric {
			return nil
		}
		file := open.Node()
		outdated := slices.DeleteFunc(slices.Collect(maps.Keys(t.cacheRecords.recordsByNumber[file.GetInodeNumber()])),
			func(record *cacheRecord) bool { return !record.hasMissedChange(file) })
		if len(outdated) == 0 {
			return nil
		}
		if t.tree.RenumberNode(file, 1) {
			return filesystem.ErrStale
		}
		isAttached := t.judge.HasClientCache(open)
		if open.IsWriter() && !isAttached && slices.ContainsFunc(outdated, func(record *cacheRecord) bool { return record.GetUid() == open.UID() }) {
			return &filesystem.BusyError{Refusal: &api.Refusal{User: open.User()}}
		}
		return nil
	})
}

// RenumberClosedFile implements filesystem.CacheRecorder.
func (t *Tracker) RenumberClosedFile(id filesystem.NodeID) (isRenumbered bool) {
	_ = t.runner.Run(filesystem.Caller{}, func(*call.Operation) error { // fails only after the primary term
		if file := t.nodes.Find(id); file != nil && file.Link() != nodes.LinkHistoric && file.HandleCount() == 0 {
			isRenumbered = t.tree.RenumberNode(cmp.Or(t.nodes.GetLinked(file.Key()), file), 0)
		}
		return nil
	})
	return isRenumbered
}

// RenumberGrownFile implements filesystem.CacheRecorder.
func (t *Tracker) RenumberGrownFile(id filesystem.HandleID, hasOtherHandles bool) error {
	return t.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		switch open := t.opens.Get(id); {
		case open == nil || open.Node().Link() == nodes.LinkHistoric:
			return nil
		case !hasOtherHandles && t.tree.RenumberNode(open.Node(), 1):
			return filesystem.ErrStale
		case !open.IsWriter() && len(opens.ListWriters(open.Node())) > 0: // the file may have grown again at each further attempt
			return nil
		default:
			return &filesystem.BusyError{Refusal: &api.Refusal{User: open.User()}}
		}
	})
}
