// Package writethrough stores a primary's save records at the hub while it has no standby, and lets its partner
// continue from them. It follows the locking rule of package monitor.
//
// Invariants:
//   - The hub never gets a floor that this machine's disk is below.
//   - A record reaches the hub without its bytes only if those were in two places before, or are corrupt.
//   - The updates in flight have consecutive sequences, and the hub applies each only after the one before it.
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
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/replica"
)

const (
	// MaxUploadFailureCount gives up waiting for a draft although the registry answers, as when the object store is down.
	MaxUploadFailureCount = 2
	// heartbeatInterval is far below registryclient.HolderTimeout.
	heartbeatInterval = 500 * time.Millisecond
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
	// NumberUpdate sets the epoch and the sequence of update, and returns it.
	NumberUpdate func(update *api.RegistryUpdate) *api.RegistryUpdate
	// SendUpdate is called by several tasks at a time. failureCount is that of registryclient.Client.Call.
	SendUpdate func(update *api.RegistryUpdate, failureCount int) (isAccepted bool)
	// GetDurablePosition returns the position of the last batch that is fsynced in two places.
	GetDurablePosition func() uint64
	OnStored           func() // StoredPosition may have advanced
	OnWorkingChanged   func()
}

// Writer maintains one set of records at the hub.
type Writer struct {
	config  Config
	hooks   Hooks
	pending *pendingKeys
	isEnded bool

	window          window
	awaitedPosition uint64
	sentPosition    uint64 // the hub has the batches up to here once it has all updates in flight
	storedPosition  uint64
	storedHistory   *api.PairHistory // of storedPosition, while the set is drained and no later record has been taken
	hasFailed       bool             // an update has, and none has been started since
	wasDrained      bool
	isUploadFailing bool
	isWorking       bool
}

// NewWriter starts a set. The save records up to backlogPosition are its backlog. It sends nothing before Run.
func NewWriter(config Config, backlogPosition uint64, hooks Hooks) *Writer {
	return &Writer{
		config: config, hooks: hooks, window: newWindow(config.Monitor.Now() - heartbeatInterval),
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

// WasDrained reports that the set has been drained, so no acknowledged save depends on the partner's disk. w may be nil.
func (w *Writer) WasDrained() bool { return w != nil && w.wasDrained }

// ExtendDelta follows NewWriter, and adds changes, which the partner may lack.
func (w *Writer) ExtendDelta(changes []*api.PairRecord) { w.pending.extendDelta(changes) }

// End makes Run return, and discards the responses to the updates in flight. w may be nil.
func (w *Writer) End() {
	if w != nil {
		w.isEnded = true
	}
}

// Hasten has the batches up to position sent although updates are in flight. w may be nil.
func (w *Writer) Hasten(position uint64) {
	if w != nil && position > w.awaitedPosition {
		w.awaitedPosition = position
		w.config.Monitor.WorkDue.Broadcast()
	}
}

// Run blocks until w ends.
func (w *Writer) Run() {
	monitor := w.config.Monitor
	for !w.isEnded {
		if w.hasFailed {
			w.probeHub()
			continue
		}
		w.pending.uploadBacklog()
		var isBlocked bool
		isBlocked, w.isUploadFailing = w.pending.uploadChanges(w.hooks.GetDurablePosition())
		switch delay := w.computeSendTime(!isBlocked && w.pending.hasChanges()) - monitor.Now(); {
		case delay > 0:
			monitor.WorkDue.WaitTimeout(delay)
		case isBlocked:
			w.sendHeartbeat()
		default:
			w.sendChanges()
		}
	}
}

// computeSendTime returns when the next update is due, unless something changes before.
func (w *Writer) computeSendTime(hasChanges bool) time.Duration {
	switch isIdle := len(w.window.updates) == 0; {
	case isIdle && (hasChanges || w.config.Partner.AwaitsVerification()):
		return w.window.sendTime
	case isIdle:
		return w.window.sendTime + heartbeatInterval
	case hasChanges && w.awaitedPosition > w.sentPosition && w.window.hasRoom(0):
		return w.window.computeNextSendTime()
	}
	return w.config.Monitor.Now() + heartbeatInterval
}

// probeHub follows a failure. It tries only a heartbeat, because the changes may be the whole backlog.
func (w *Writer) probeHub() {
	monitor := w.config.Monitor
	monitor.WaitUntil(monitor.RoleChanged, registryclient.RetryDelay, func() bool { return w.isEnded })
	w.hasFailed, w.isUploadFailing = false, false
	for w.sendHeartbeat(); len(w.window.updates) > 0 && !w.isEnded; {
		monitor.WorkDue.Wait()
	}
}

func (w *Writer) setWorking(isWorking bool) {
	if w.isWorking != isWorking {
		w.isWorking = isWorking
		w.hooks.OnWorkingChanged()
	}
}

// sendChanges blocks until updates are in flight that bring the hub's set up to the present position, and add a part of the backlog.
func (w *Writer) sendChanges() {
	state, head := w.config.Store.State(), w.config.Store.Head()
	history, delta := state.GetHistory(), &w.pending.delta
	records, awaitedPackIDs := w.pending.takeChanges(w.window.maxBytes/2 - w.window.byteCount)
	if len(records) > 0 {
		w.storedHistory = nil
	}
	last, digest := w.newUpdate(head.GetPosition(), history, !w.pending.hasBacklog()), delta.digest
	for {
		page := records[:countPageRecords(records, w.window.maxBytes)]
		update, isLast := last, len(page) == len(records)
		completed := &api.PairDelta{RecordDigest: digest[:], DiskId: state.GetPartnerDiskId(), Floor: last.GetFloor(), History: history}
		if !isLast {
			update, completed = w.newUpdate(w.sentPosition, nil, false), nil
		}
		update.AwaitedPackIds, awaitedPackIDs = awaitedPackIDs, nil
		update.Records = slices.Concat(page, delta.listRecords(page, head, completed))
		if !w.startUpdate(&sentUpdate{update: update, page: page, completesBatch: isLast, takeCount: w.pending.takeCount}) {
			w.pending.returnChanges(records)
			return
		}
		if isLast {
			w.sentPosition = head.GetPosition()
			return
		}
		records = records[len(page):]
	}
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

// sendHeartbeat starts an update that changes no record. No other may be in flight.
func (w *Writer) sendHeartbeat() {
	w.startUpdate(&sentUpdate{update: w.newUpdate(w.storedPosition, w.storedHistory, w.IsDrained())})
}

func (w *Writer) newUpdate(position uint64, history *api.PairHistory, isDrained bool) *api.RegistryUpdate {
	state := w.config.Store.State()
	update := &api.RegistryUpdate{Floor: state.GetRank().WithPosition(position), History: &api.PairHistory{LeaseSessionId: state.GetHistory().GetLeaseSessionId()}}
	if isDrained {
		update.IsDrained, update.History, update.DiskIds = true, history, []uint64{state.GetDiskId(), state.GetPartnerDiskId()}
	}
	return update
}

// startUpdate blocks for room in the window, and for the local disk, so that a restart never finds that below the floor.
// It sends nothing if an earlier update fails meanwhile.
func (w *Writer) startUpdate(sent *sentUpdate) (isStarted bool) {
	store, monitor := w.config.Store, w.config.Monitor
	sent.head, sent.byteCount = store.Head(), sumSizes(sent.page)
	isSynced := store.Flusher().WaitForSync()
	for !w.window.hasRoom(sent.byteCount) && !w.isEnded {
		monitor.WorkDue.Wait()
	}
	if !isSynced || w.isEnded || w.hasFailed {
		return false
	}
	w.hooks.NumberUpdate(sent.update)
	failureCount := w.window.add(sent, monitor.Now())
	monitor.Spawn(func() {
		isAccepted := !w.isEnded && w.hooks.SendUpdate(sent.update, failureCount)
		if w.isEnded || !slices.Contains(w.window.updates, sent) {
			return
		}
		if isAccepted {
			w.handleAcceptance(sent)
		} else {
			w.handleFailure(sent)
		}
		monitor.WorkDue.Broadcast()
	})
	return true
}

// handleAcceptance also finishes the updates before sent, since the hub applies them in order.
func (w *Writer) handleAcceptance(sent *sentUpdate) {
	w.config.Store.RecordWriteThrough(sent.head)
	for _, accepted := range w.window.removeAccepted(sent, w.config.Monitor.Now()) {
		if accepted.completesBatch {
			w.storedPosition = accepted.update.GetFloor().GetPosition()
			w.wasDrained = w.wasDrained || accepted.update.GetIsDrained()
		}
	}
	if sent.completesBatch && sent.takeCount == w.pending.takeCount {
		if w.storedHistory = nil; sent.update.GetIsDrained() {
			w.storedHistory = sent.update.GetHistory()
		}
	}
	w.hooks.OnStored()
	w.setWorking(!w.isUploadFailing)
}

// handleFailure gives up all updates in flight. The hub may apply any prefix of them, until it has a later one.
func (w *Writer) handleFailure(sent *sentUpdate) {
	isPackCollected := w.config.Registry.IsPackCollected()
	for _, record := range sent.page {
		if held := w.config.Store.Records().GetEntry(string(record.GetKey())); isPackCollected && held != nil && held.Uploaded() != nil {
			held.ForgetUpload()
		}
	}
	for _, abandoned := range w.window.removeAll(w.config.Monitor.Now(), !isPackCollected) {
		w.pending.returnChanges(abandoned.page)
	}
	w.hasFailed, w.sentPosition = true, w.storedPosition
	w.setWorking(false)
}
