package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/state"
)

// resolveInterval is how often a participant asks the coordinator about a prepared transaction.
const resolveInterval = 500 * time.Millisecond

type preparedTransaction struct {
	id          string
	coordinator uint32
	position    uint64 // of its announcements; 0 if it was prepared in an earlier term
	veto        *api.MoveVeto
	resolveTime time.Duration
	isResolving bool
}

// transactionTable has the transactions that are prepared in this shard, and the calls that wait for their end.
type transactionTable struct {
	*term
	prepared       map[string]*preparedTransaction // by ID
	finishCount    uint64
	finished       sched.Cond // finishCount has risen, or isMoving has been cleared
	isMoving       bool
	finishedMoveID string
}

func newTransactionTable(t *term, view state.View) *transactionTable {
	table := &transactionTable{term: t, prepared: map[string]*preparedTransaction{}, finished: t.newCond()}
	for _, record := range view.Transactions().ListPrepared() {
		table.prepared[record.Part.TransactionId] = &preparedTransaction{id: record.Part.TransactionId, coordinator: record.Part.Coordinator}
	}
	return table
}

func (t *transactionTable) wakeAllLocked() { t.finished.Broadcast() }

func (t *transactionTable) observeResultLocked(result *state.Result) {
	if part := result.Prepared; part != nil {
		t.prepared[part.TransactionId] = &preparedTransaction{
			id: part.TransactionId, coordinator: part.Coordinator, position: result.Position, resolveTime: t.Scheduler.Now() + resolveInterval,
		}
	}
	if result.FinishedID != "" {
		delete(t.prepared, result.FinishedID)
		t.finishCount++
		t.finished.Broadcast()
	}
}

// findPrepared returns nil if transactionID is not prepared.
func (t *transactionTable) findPrepared(transactionID string) *preparedTransaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.prepared[transactionID]
}

// beginResolutionsLocked returns the transactions whose coordinators are to be asked now. Each needs an endResolution.
func (t *transactionTable) beginResolutionsLocked(now time.Duration) (due []*preparedTransaction) {
	for _, transactionID := range slices.Sorted(maps.Keys(t.prepared)) {
		if prepared := t.prepared[transactionID]; !prepared.isResolving && now >= prepared.resolveTime {
			prepared.isResolving, due = true, append(due, prepared)
		}
	}
	return due
}

func (t *transactionTable) endResolution(prepared *preparedTransaction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prepared.isResolving, prepared.resolveTime = false, t.Scheduler.Now()+resolveInterval
}

func (t *transactionTable) recordVetoLocked(veto *api.MoveVeto) {
	for _, prepared := range t.prepared {
		if prepared.position == veto.Position && prepared.veto == nil {
			prepared.veto = veto
		}
	}
}

// retryWhileBlocked repeats attempt after each finished transaction until it is no longer blocked.
func (t *transactionTable) retryWhileBlocked(c *call, attempt func() (isBlocked bool, err *api.HubError)) *api.HubError {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for {
		finishCount, isBlocked := t.finishCount, false
		var err *api.HubError
		sched.RunUnlocked(&t.mutex, func() { isBlocked, err = attempt() })
		if !isBlocked {
			return err
		}
		if err := c.waitLocked(t.finished, "a transaction", func() bool { return t.finishCount != finishCount }); err != nil {
			return err
		}
	}
}

// readUnlocked is readConfirmed on a state in which no transaction locks keys.
func (t *transactionTable) readUnlocked(c *call, keys []*api.Key, read func(state.View)) *api.HubError {
	if err := c.confirmLeadership(); err != nil {
		return err
	}
	return t.retryWhileBlocked(c, func() (isBlocked bool, err *api.HubError) {
		err = c.readState(func(view state.View) {
			if isBlocked = slices.ContainsFunc(keys, func(key *api.Key) bool { return view.IsLocked(namespace.DecodeKey(key)) }); !isBlocked {
				read(view)
			}
		})
		return isBlocked, err
	})
}

// awaitDirectoryTransactions waits until this shard has no prepared move or removal of one of directoryIDs.
func (t *transactionTable) awaitDirectoryTransactions(c *call, directoryIDs []string) *api.HubError {
	return t.retryWhileBlocked(c, func() (isBlocked bool, err *api.HubError) {
		err = c.readConfirmed(func(view state.View) {
			for _, prepared := range view.Transactions().ListPrepared() {
				directoryID := cmp.Or(prepared.Part.GetMoveDirectory().GetDirectoryId(), prepared.Part.GetRemoveDirectory().GetDirectoryId())
				isBlocked = isBlocked || directoryID != "" && slices.Contains(directoryIDs, directoryID)
			}
		})
		return isBlocked && err == nil, err
	})
}

// awaitPreparedChanges waits for the transactions that lock names in a directory now, and for its decided saves. Their commit times may have passed.
func (t *transactionTable) awaitPreparedChanges(c *call, directoryID string) *api.HubError {
	var awaitedIDs []string
	hasMark := false
	if err := c.readConfirmed(func(view state.View) {
		hasMark = view.Saves().HasMark(directoryID)
		for _, prepared := range view.Transactions().ListPrepared() {
			if slices.ContainsFunc(prepared.LockedKeys, func(key *api.Key) bool { return key.DirectoryId == directoryID }) {
				awaitedIDs = append(awaitedIDs, prepared.Part.TransactionId)
			}
		}
	}); err != nil || awaitedIDs == nil && !hasMark {
		return err
	}
	return t.retryWhileBlocked(c, func() (isBlocked bool, err *api.HubError) {
		err = c.readState(func(view state.View) {
			isBlocked = view.Saves().HasMark(directoryID) || slices.ContainsFunc(view.Transactions().ListPrepared(), func(prepared *api.PreparedRecord) bool {
				return slices.Contains(awaitedIDs, prepared.Part.TransactionId)
			})
		})
		return isBlocked && err == nil, err
	})
}

// beginMove waits until no other move is between its cycle check and its end.
func (t *transactionTable) beginMove(c *call) (finishedMoveID string, err *api.HubError) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := c.waitLocked(t.finished, "another directory move", func() bool { return !t.isMoving }); err != nil {
		return "", err
	}
	t.isMoving = true
	return t.finishedMoveID, nil
}

// endMove takes the ID of the move if all its participants have applied it, and otherwise "".
func (t *transactionTable) endMove(finishedMoveID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isMoving, t.finishedMoveID = false, finishedMoveID
	t.finished.Broadcast()
}
