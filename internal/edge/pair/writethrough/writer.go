// Package writethrough stores a primary's save records at the hub while it has no standby, and lets its partner
// continue from them. It follows the locking rule of package monitor.
//
// Invariants:
//   - The hub never gets a floor that this machine's disk is below.
//   - A record reaches the hub without its bytes only if those were in two places before, or are corrupt.
package writethrough

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/edge/pair/batchlog"
	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/partnerlink"
	"leasefs/internal/edge/pair/recordset"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/replica"
)

const (
	// MaxUploadFailureCount gives up waiting for a draft although the registry answers, as when the object store is down.
	MaxUploadFailureCount = 2
	// heartbeatInterval is far below registryclient.HolderTimeout.
	heartbeatInterval = 500 * time.Millisecond
	// The size of an update follows the link, so that one takes less than slowUpdateDuration.
	minUpdateBytes, initialUpdateBytes = 8 << 10, 128 << 10
	slowUpdateDuration                 = registryclient.HolderTimeout / 2
)

// Config holds the dependencies of a Writer.
type Config struct {
	Monitor  *monitor.Monitor
	Store    *localstore.Store
	Drafts   *drafttable.Table
	Partner  *partnerlink.Link
	Registry *registryclient.Client
}

// Hooks are all that a Writer asks of its primary term. Only SendUpdate blocks.
type Hooks struct {
	// SendUpdate sets the epoch and the sequence of update. failureCount is that of registryclient.Client.Call.
	SendUpdate func(update *api.RegistryUpdate, failureCount int) (isAccepted bool)
	// GetDurablePosition returns the position of the last batch that is fsynced in two places.
	GetDurablePosition func() uint64
	OnStored           func() // StoredPosition has advanced
	OnWorkingChanged   func()
}

// Writer maintains one set of records at the hub.
type Writer struct {
	config  Config
	hooks   Hooks
	pending *pendingKeys
	isEnded bool

	updateBytes    int // limits the records of one update
	failureCount   int // of updates with records, since the last one that was not slow
	storedPosition uint64
	storedHistory  *api.PairHistory // of storedPosition, while the set is drained
	isWorking      bool
}

// NewWriter starts a set. The save records up to backlogPosition are its backlog. It sends nothing before Run.
func NewWriter(config Config, backlogPosition uint64, hooks Hooks) *Writer {
	return &Writer{
		config: config, hooks: hooks, updateBytes: initialUpdateBytes,
		pending: newPendingKeys(config.Store.Records(), config.Drafts, backlogPosition),
	}
}

// StoredPosition is that of the last batch that the hub has, or 0. w may be nil.
func (w *Writer) StoredPosition() uint64 {
	if w == nil {
		return 0
	}
	return w.storedPosition
}

// IsWorking reports that the last update was accepted, and no awaited upload keeps failing. w may be nil.
func (w *Writer) IsWorking() bool { return w != nil && w.isWorking }

// IsDrained reports whether the hub has all save records as of StoredPosition, with their bytes.
func (w *Writer) IsDrained() bool { return w.storedHistory != nil }

// MarkChanged precedes the application of a replica.PrefixSave record.
func (w *Writer) MarkChanged(record replica.Record) { w.pending.markChanged(record) }

// ExtendDelta follows NewWriter, and adds changes, which the partner may lack.
func (w *Writer) ExtendDelta(changes []*api.PairRecord) { w.pending.extendDelta(changes) }

// End makes Run return, and discards the response to an update in progress. w may be nil.
func (w *Writer) End() {
	if w != nil {
		w.isEnded = true
	}
}

// Run blocks until w ends. One update is in progress at a time.
func (w *Writer) Run() {
	monitor := w.config.Monitor
	for heartbeatTime, isAccepted := monitor.Now(), true; !w.isEnded; {
		// After a failure only a heartbeat is tried, because the changes may be the whole backlog.
		isBlocked, isFailing := true, false
		if isAccepted {
			w.pending.uploadBacklog()
			isBlocked, isFailing = w.pending.uploadChanges(w.hooks.GetDurablePosition())
		}
		if (isBlocked || !w.pending.hasChanges()) && !w.config.Partner.AwaitsVerification() && monitor.Now() < heartbeatTime {
			monitor.WorkDue.WaitTimeout(heartbeatTime - monitor.Now())
			continue
		}
		heartbeatTime = monitor.Now() + heartbeatInterval
		if isBlocked {
			isAccepted = w.sendHeartbeat()
		} else {
			isAccepted = w.storeChanges()
		}
		if w.setWorking(isAccepted && !isFailing); !isAccepted {
			heartbeatTime = monitor.Now()
			monitor.WaitUntil(monitor.RoleChanged, registryclient.RetryDelay, func() bool { return w.isEnded })
		}
	}
}

func (w *Writer) setWorking(isWorking bool) {
	if w.isWorking != isWorking {
		w.isWorking = isWorking
		w.hooks.OnWorkingChanged()
	}
}

// storeChanges blocks to bring the hub's set up to the present position, and to add a part of the backlog.
// After a failure, only the records that the hub has not accepted are sent again.
func (w *Writer) storeChanges() (isStored bool) {
	state, head := w.config.Store.State(), w.config.Store.Head()
	history, delta := state.GetHistory(), &w.pending.delta
	records := w.pending.takeChanges(w.updateBytes / 2)
	if len(records) > 0 {
		w.storedHistory = nil
	}
	last := w.newUpdate(head.GetPosition(), history, !w.pending.hasBacklog())
	for {
		page := records[:countPageRecords(records, w.updateBytes)]
		update, isLast := last, len(page) == len(records)
		completed := &api.PairDelta{RecordDigest: delta.digest[:], DiskId: state.GetPartnerDiskId(), Floor: last.GetFloor(), History: history}
		if !isLast {
			update, completed = w.newUpdate(w.storedPosition, nil, false), nil
		}
		update.Records = slices.Concat(page, delta.listRecords(page, head, completed))
		if !w.sendPage(update, page) {
			w.pending.returnChanges(records)
			return false
		}
		if isLast {
			break
		}
		records = records[len(page):]
		w.setWorking(true)
	}
	w.storedPosition, w.storedHistory = last.GetFloor().GetPosition(), last.GetHistory()
	w.hooks.OnStored()
	return true
}

// countPageRecords returns how many of the first records fit in maxBytes, and at least one if there is any.
func countPageRecords(records []*api.PairRecord, maxBytes int) int {
	for index, record := range records {
		if maxBytes -= batchlog.EstimateSize(record); maxBytes < 0 && index > 0 {
			return index
		}
	}
	return len(records)
}

// sendPage blocks for an update with the records of page, and adapts the size and the timeout of the next one.
func (w *Writer) sendPage(update *api.RegistryUpdate, page []*api.PairRecord) (isAccepted bool) {
	if len(page) == 0 {
		return w.sendUpdate(update, 0)
	}
	startTime, isFull := w.config.Monitor.Now(), countPageRecords(page, w.updateBytes/4) < len(page)
	isAccepted = w.sendUpdate(update, w.failureCount)
	switch duration := w.config.Monitor.Now() - startTime; {
	case !isAccepted && w.config.Registry.IsPackCollected():
		for _, record := range page {
			if held := w.config.Store.Records().GetEntry(string(record.GetKey())); held != nil && held.Uploaded() != nil {
				held.ForgetUpload()
			}
		}
	case duration >= slowUpdateDuration:
		if w.updateBytes = max(w.updateBytes/2, minUpdateBytes); !isAccepted {
			w.failureCount++
		}
	case isAccepted:
		if w.failureCount = 0; isFull && duration < slowUpdateDuration/3 {
			w.updateBytes = min(2*w.updateBytes, recordset.MaxPageBytes)
		}
	}
	return isAccepted
}

// sendHeartbeat blocks for an update that changes no record.
func (w *Writer) sendHeartbeat() bool {
	return w.sendUpdate(w.newUpdate(w.storedPosition, w.storedHistory, w.IsDrained()), 0)
}

func (w *Writer) newUpdate(position uint64, history *api.PairHistory, isDrained bool) *api.RegistryUpdate {
	state := w.config.Store.State()
	update := &api.RegistryUpdate{Floor: state.GetRank().WithPosition(position)}
	if isDrained {
		update.IsDrained, update.History, update.DiskIds = true, history, []uint64{state.GetDiskId(), state.GetPartnerDiskId()}
	}
	return update
}

// sendUpdate first waits for the local disk, so that a restart never finds it below the floor.
func (w *Writer) sendUpdate(update *api.RegistryUpdate, failureCount int) bool {
	store := w.config.Store
	head := store.Head()
	isAccepted := store.Flusher().WaitForSync() && !w.isEnded && w.hooks.SendUpdate(update, failureCount) && !w.isEnded
	if isAccepted {
		store.RecordWriteThrough(head)
	}
	return isAccepted
}
