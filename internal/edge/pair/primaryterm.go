package pair

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/holds"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/pair/stream"
	"leasefs/internal/edge/pair/writethrough"
	"leasefs/internal/edge/replica"
)

const (
	// maxLogBytes keeps the whole log within one message. A standby that lags more gets a snapshot.
	maxLogBytes = partnerlink.MaxMessageBytes / 2
	// Batches with only replica.PrefixCache records are neither fsynced nor sent until another batch is, up to
	// maxDeferredBytes or localstore.DiskCheckInterval. The limit is small because a write-open sends them to the standby.
	maxDeferredBytes = 64 << 10
)

// PrimaryTerm implements replica.PrimaryTerm. After its end it stores nothing and acknowledges nothing.
type PrimaryTerm struct {
	monitor  *monitor.Monitor
	store    *localstore.Store
	drafts   *drafttable.Table
	partner  *partnerlink.Link
	registry *registryclient.Client
	holds    *holds.Table
	onEnded  func()

	leaseSessionID string
	records        *recordset.Set // the store's, which only a standby replaces
	writerID       uint64
	log            *batchlog.Log // nil after the end
	positions      termPositions
	adopted        []*api.PairRecord // the batch with the holds of the previous primary term, which the partner lacks
	holdSerial     uint64

	epoch          uint64 // claimed by this primary term and not known to be superseded, or 0
	updateSequence uint64
	sender         *stream.Sender       // nil without a stream
	writeThrough   *writethrough.Writer // set if the primary term has an epoch and no standby counts
	mode           termMode
}

// termPositions names the batches of a primary term on which its acknowledgements depend.
type termPositions struct {
	start uint64 // precedes the first batch
	// startAppliedCount is the flusher's at the start. A flush of no more may report a position of replaced records.
	startAppliedCount uint64
	// rank last raised the machine's rank, or is 0. Only the batches from there on count in the rank.
	rank uint64
	save uint64 // the last with a replica.PrefixSave record
	sent uint64 // the last that a standby may have received before it was lost
	// durable is fsynced in two places. It is 0 until that holds for a batch of this primary term.
	durable uint64
}

var _ replica.PrimaryTerm = (*PrimaryTerm)(nil)

// newPrimaryTerm requires the mutex. The primary term has no second party yet.
func newPrimaryTerm(config writethrough.Config, holdTable *holds.Table, onEnded func()) *PrimaryTerm {
	adopted := holdTable.Adopt()
	store, position := config.Store, config.Store.Position()
	store.BeginPrimaryTerm()
	t := &PrimaryTerm{
		monitor: config.Monitor, store: store, drafts: config.Drafts, partner: config.Partner, registry: config.Registry, onEnded: onEnded,
		holds: holdTable, adopted: adopted,
		leaseSessionID: store.State().GetHistory().GetLeaseSessionId(), records: store.Records(),
		writerID: config.Monitor.GenerateID(), log: batchlog.New(position, maxLogBytes),
		positions: termPositions{start: position, startAppliedCount: store.Flusher().AppliedCount()},
	}
	t.mode.quorumDeadline = t.monitor.RunClock().Now()
	t.monitor.Logger.Info("serving", "lease_session", t.leaseSessionID, "position", position)
	return t
}

func (t *PrimaryTerm) endLocked(cause error) {
	t.monitor.Logger.Info("no longer serving", "cause", cause)
	t.dropSecondPartyLocked(cause)
	t.log = nil
	t.onEnded()
	t.monitor.BroadcastAll()
}

func (t *PrimaryTerm) isCurrentLocked() bool { return t.log != nil }

// WaitForEnd blocks until the machine must stop serving with this PrimaryTerm.
func (t *PrimaryTerm) WaitForEnd() {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	for t.isCurrentLocked() {
		t.monitor.RoleChanged.Wait()
	}
}

// HasEnded does not block.
func (t *PrimaryTerm) HasEnded() bool {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	return !t.isCurrentLocked()
}

// LeaseSessionID implements replica.PrimaryTerm.
func (t *PrimaryTerm) LeaseSessionID() string { return t.leaseSessionID }

// ReadRunTime implements replica.PrimaryTerm.
func (t *PrimaryTerm) ReadRunTime() time.Duration {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	return t.monitor.RunClock().Now()
}

// Get implements replica.PrimaryTerm. The Store must still be open.
func (t *PrimaryTerm) Get(key string) (replica.Record, bool) {
	draft := t.getDraft(key)
	value, isFound := t.records.ReadValue(key)
	if !isFound {
		return replica.Record{}, false
	}
	return replica.Record{Key: key, Value: value, Draft: draft}, true
}

// Scan implements replica.PrimaryTerm. The Store must still be open. visit may use the PrimaryTerm.
func (t *PrimaryTerm) Scan(start, end string, visit func(replica.Record) bool) {
	t.records.ScanValues(start, end, func(key string, value []byte) bool {
		return visit(replica.Record{Key: key, Value: bytes.Clone(value), Draft: t.getDraft(key)})
	})
}

func (t *PrimaryTerm) getDraft(key string) *api.Draft {
	if strings.HasPrefix(key, replica.PrefixCache) || strings.HasPrefix(key, replica.PrefixObservedVersions) || strings.HasPrefix(key, replica.PrefixLease) {
		return nil // most reads, which then need no mutex
	}
	t.monitor.Lock()
	defer t.monitor.Unlock()
	return t.records.GetDraft(key)
}

// Apply implements replica.PrimaryTerm.
func (t *PrimaryTerm) Apply(records ...replica.Record) (position uint64) {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	if !t.isCurrentLocked() {
		return t.positions.durable + 1
	}
	t.applyLocked(records)
	return t.store.Position()
}

func (t *PrimaryTerm) applyLocked(records []replica.Record) {
	for _, record := range records {
		if !strings.HasPrefix(record.Key, replica.PrefixSave) {
			continue
		}
		t.positions.save = t.store.Position() + 1
		if t.sender != nil {
			t.sender.RecordUse()
		}
		if t.writeThrough != nil {
			t.writeThrough.MarkChanged(record)
		}
	}
	batch := t.store.AppendBatch(t.writerID, records, t.positions.rank != 0)
	t.log.AppendBatch(batch)
	t.holds.DropUnguarded(batch)
	if !t.sender.IsPaired() || len(records) == 0 || t.log.ByteCount() >= maxDeferredBytes {
		t.store.Flusher().StartFlush()
	} else if slices.ContainsFunc(records, func(record replica.Record) bool { return !strings.HasPrefix(record.Key, replica.PrefixCache) }) {
		t.store.Flusher().ScheduleFlush()
	}
}
