package writethrough

import (
	"maps"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/replica"
	"leasefs/internal/storage/kv"
)

// maxBacklogUploadCount leaves the link to the saves that callers wait for.
const maxBacklogUploadCount = 4

// pendingKeys selects the records of the next update, and starts the uploads of their bytes. No method blocks.
//
// The backlog is the records and drafts that were in two places before the set was started. They go to the hub
// later, so that no new save waits for them. The set is drained when all have arrived.
type pendingKeys struct {
	records *recordset.Set
	drafts  *drafttable.Table

	changedKeys  map[string]struct{} // the hub may not have the present state of these
	backlogKeys  map[string]struct{} // the hub lacks these, or their bytes
	backlogQueue []string            // backlogKeys in the order of their uploads, and keys that have left it
	readyQueue   []string            // likewise, those that need no upload
	delta        delta
	takeCount    int // of the calls of takeChanges
}

func newPendingKeys(records *recordset.Set, drafts *drafttable.Table, backlogPosition uint64) *pendingKeys {
	p := &pendingKeys{
		records: records, drafts: drafts, changedKeys: map[string]struct{}{}, backlogKeys: map[string]struct{}{},
		delta: delta{stamps: map[string]*api.PairStamp{}, partnerKeys: map[string]struct{}{}},
	}
	records.ScanStamps(replica.PrefixSave, kv.ComputePrefixEnd(replica.PrefixSave), func(key string, stamp *api.PairStamp) {
		p.delta.setStamp(key, stamp)
		p.delta.partnerKeys[key] = struct{}{}
		switch held := records.GetEntry(key); {
		case stamp.GetPosition() > backlogPosition:
			p.changedKeys[key] = struct{}{}
		case held != nil && held.Uploaded() == nil:
			p.backlogKeys[key], p.backlogQueue = struct{}{}, append(p.backlogQueue, key)
		default:
			p.backlogKeys[key], p.readyQueue = struct{}{}, append(p.readyQueue, key)
		}
	})
	return p
}

func (p *pendingKeys) hasChanges() bool { return len(p.changedKeys)+len(p.readyQueue) > 0 }

func (p *pendingKeys) hasBacklog() bool { return len(p.backlogKeys) > 0 }

func (p *pendingKeys) markChanged(record replica.Record) {
	if record.End == "" {
		p.changedKeys[record.Key] = struct{}{}
		return
	}
	p.records.ScanValues(record.Key, record.End, func(key string, _ []byte) bool {
		p.changedKeys[key] = struct{}{}
		return true
	})
}

func (p *pendingKeys) extendDelta(changes []*api.PairRecord) {
	for _, record := range changes {
		if key := string(record.GetKey()); strings.HasPrefix(key, replica.PrefixSave) {
			p.changedKeys[key], p.delta.partnerKeys[key] = struct{}{}, struct{}{}
		}
	}
}

// uploadChanges reports whether a changed record has to wait for its bytes, and whether those fail to upload.
func (p *pendingKeys) uploadChanges(durablePosition uint64) (isBlocked, isFailing bool) {
	uploadCount := 0
	for _, key := range slices.Sorted(maps.Keys(p.changedKeys)) {
		held := p.records.GetEntry(key)
		if held == nil || !held.NeedsUploadBeforeRecord(durablePosition) {
			continue
		}
		isBlocked, isFailing = true, isFailing || held.UploadFailureCount() >= MaxUploadFailureCount
		if uploadCount++; uploadCount <= drafttable.MaxParallelCopyCount {
			p.drafts.StartUpload(held, true)
		}
	}
	return isBlocked, isFailing
}

// uploadBacklog keeps uploads of the backlog in progress, and queues the keys whose bytes have arrived.
func (p *pendingKeys) uploadBacklog() {
	for index := 0; index < min(len(p.backlogQueue), maxBacklogUploadCount); {
		key := p.backlogQueue[index]
		_, isInBacklog := p.backlogKeys[key]
		if held := p.records.GetEntry(key); isInBacklog && held != nil {
			if held.Uploaded() != nil {
				p.readyQueue = append(p.readyQueue, key)
			} else if !held.IsCorrupt() {
				p.drafts.StartUpload(held, false)
				index++
				continue
			}
		}
		p.backlogQueue[index] = p.backlogQueue[0]
		p.backlogQueue = p.backlogQueue[1:]
	}
}

// takeChanges returns the changed records in the hub's form, and about backlogBytes of the backlog's.
// The hub needs awaitedPackIDs before any of them.
func (p *pendingKeys) takeChanges(backlogBytes int) (records []*api.PairRecord, awaitedPackIDs []string) {
	p.takeCount++
	var deletions []*api.PairRecord
	takeRecord := func(key string) (byteCount int) {
		delete(p.backlogKeys, key)
		record := p.records.ReadRecord(key)
		if p.delta.setStamp(key, record.GetStamp()); record == nil {
			deletions = append(deletions, &api.PairRecord{Key: []byte(key), Delete: true})
			return 0
		}
		if held := p.records.GetEntry(key); held != nil {
			var packIDs []string
			record.Draft, packIDs = held.GetHubDraft()
			if awaitedPackIDs = append(awaitedPackIDs, packIDs...); record.Draft == nil {
				digest := held.Digest()
				record.IsDraftMissing, record.DraftDigest, p.backlogKeys[key] = true, digest[:], struct{}{}
				p.backlogQueue = append(p.backlogQueue, key)
			}
		}
		records = append(records, record)
		return batchlog.EstimateSize(record)
	}
	for _, key := range slices.Sorted(maps.Keys(p.changedKeys)) {
		takeRecord(key)
	}
	clear(p.changedKeys)
	for byteCount := 0; len(p.readyQueue) > 0 && byteCount < backlogBytes; p.readyQueue = p.readyQueue[1:] {
		if _, isInBacklog := p.backlogKeys[p.readyQueue[0]]; isInBacklog {
			byteCount += takeRecord(p.readyQueue[0])
		}
	}
	// Deletions go last, so that a partial transfer never removes a save without its successor.
	return append(records, deletions...), slices.Compact(slices.Sorted(slices.Values(awaitedPackIDs)))
}

// returnChanges has records, which the hub has not accepted, taken again.
func (p *pendingKeys) returnChanges(records []*api.PairRecord) {
	for _, record := range records {
		p.changedKeys[string(record.GetKey())] = struct{}{}
	}
}
