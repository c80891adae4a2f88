package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	// incrementInterval is how far the archive lags while nobody waits for it.
	incrementInterval = 2 * time.Second
	// listInterval is how soon the leader notices that objects are missing.
	listInterval = time.Minute
	// firstListTimeout bounds how long a store that does not answer delays a node's first service of a group.
	firstListTimeout = time.Second
	minRetryDelay    = 100 * time.Millisecond
	maxRetryDelay    = 5 * time.Second

	partBytes         = 4 << 20
	maxIncrementBytes = 64 << 20
)

var (
	errSuperseded = errors.New("another hub has been restored from this object store; this one must be shut down")
	errDiverged   = errors.New("the hub nodes' disks are older than the archive; empty them all to restore it")
)

// writer archives the group during one term.
type writer struct {
	*Archiver
	store  groupStore
	cancel func()
	term   uint64
	// firstHeader is the state at the start of the term. Only run uses it and isCompared.
	firstHeader *api.ArchiveHeader
	isCompared  bool

	changed         sched.Cond
	chain           chain
	isChainKnown    bool // chain is complete, and of this generation
	awaitedSequence uint64
	listTime        time.Duration
	isListAwaited   bool
	isSnapshotting  bool
	lastError       error
}

func (w *writer) isStopped() bool { return w.store.ctx.Err() != nil }

// readState calls read with the applied state. It fails after the term.
func (w *writer) readState(read func(state kv.Reader, header *api.ArchiveHeader) error) error {
	state, err := w.group.NewLeaderSnapshot(w.term)
	if err != nil {
		return err
	}
	defer state.Close()
	return read(state, readHeader(state))
}

func (w *writer) readHeader() (header *api.ArchiveHeader, err error) {
	err = w.readState(func(_ kv.Reader, read *api.ArchiveHeader) error {
		header = read
		return nil
	})
	return header, err
}

// Await blocks until the archive holds all that this leader has applied.
func (a *Archiver) Await(timeout time.Duration) error { return a.awaitWriter(timeout, untilArchived) }

// AwaitUnlessFailing is Await, except that it returns the error at once while the archive fails. A timeout counts as a failure.
func (a *Archiver) AwaitUnlessFailing(timeout time.Duration) error {
	return a.awaitWriter(timeout, untilArchivedOrFailing)
}

// AwaitListed is Await after a new listing, which finds missing objects and a hub that has replaced this one.
func (a *Archiver) AwaitListed(timeout time.Duration) error {
	return a.awaitWriter(timeout, untilListed)
}

type waitCondition int

const (
	untilArchived waitCondition = iota
	untilArchivedOrFailing
	untilListed
)

func (a *Archiver) awaitWriter(timeout time.Duration, condition waitCondition) (err error) {
	mustList, mayFail := condition == untilListed, condition == untilArchivedOrFailing
	a.mutex.Lock()
	defer a.mutex.Unlock()
	w, start := a.writer, a.config.Scheduler.Now()
	if w == nil {
		return multiraft.ErrNotLeader
	}
	var header *api.ArchiveHeader
	if sched.RunUnlocked(&a.mutex, func() { header, err = w.readHeader() }); err != nil {
		return err
	}
	w.awaitedSequence, w.isListAwaited = max(w.awaitedSequence, header.Sequence), w.isListAwaited || mustList
	w.changed.Broadcast()
	if !sched.WaitUntil(a.config.Scheduler, w.changed, timeout, func() bool {
		return w.isStopped() || mayFail && w.lastError != nil || w.isChainKnown && w.chain.sequence >= header.Sequence && (!mustList || w.listTime >= start)
	}) {
		if err = errors.Join(fmt.Errorf("timeout waiting for the archive of group %d", a.config.Group), w.lastError); mayFail {
			w.lastError = err // until the request in progress ends
			w.changed.Broadcast()
		}
		return err
	}
	switch {
	case w.isStopped():
		return multiraft.ErrNotLeader
	case !w.isChainKnown || w.chain.sequence < header.Sequence:
		return w.lastError
	}
	return nil
}

func (w *writer) run() {
	scheduler, retryDelay := w.config.Scheduler, minRetryDelay
	for !w.isStopped() {
		err := w.advanceArchive()
		w.mutex.Lock()
		w.changed.Broadcast()
		if err == nil {
			retryDelay = minRetryDelay
			sched.WaitUntil(scheduler, w.changed, incrementInterval, func() bool {
				return w.isStopped() || w.isListAwaited && !w.isSnapshotting || w.awaitedSequence > w.chain.sequence
			})
		} else {
			if !w.isStopped() && !errors.Is(err, multiraft.ErrNotLeader) && (w.lastError == nil || w.lastError.Error() != err.Error()) {
				w.config.Logger.Error("cannot use the archive; retrying", "is_loaded", w.IsLoaded(), "error", err)
			}
			w.isChainKnown, retryDelay = false, min(2*retryDelay, maxRetryDelay)
			sched.WaitUntil(scheduler, w.changed, retryDelay, w.isStopped)
		}
		w.lastError = err
		w.mutex.Unlock()
	}
}

// advanceArchive blocks until the archive holds the state as of the call.
func (w *writer) advanceArchive() error {
	header, err := w.readHeader()
	if err == nil && header.Generation == 0 {
		if err = w.loadGroup(); err == nil {
			header, err = w.readHeader()
		}
	}
	if err != nil {
		return err
	}
	w.firstHeader = cmp.Or(w.firstHeader, header)
	if header.HasDiverged {
		err = errDiverged
	} else {
		err = w.listIfDue(header.Generation)
	}
	if isOutdated := errors.Is(err, errDiverged) || errors.Is(err, errSuperseded); isOutdated || err == nil {
		w.isOutdated.Store(isOutdated)
	}
	// A node's first listing precedes its service, but an unavailable store stops nothing.
	if !w.IsLoaded() && !w.isStopped() {
		w.config.OnLoaded(w.group)
		w.isLoaded.Store(true)
	}
	if err != nil {
		return err
	}
	return w.readState(w.writeIncrement)
}

// listIfDue blocks. It clears isChainKnown if the archive needs a snapshot.
func (w *writer) listIfDue(generation uint64) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.config.Scheduler.Now()
	// A listing that overlaps the pruning of a snapshot could show a gap.
	if w.isChainKnown && (w.isSnapshotting || !w.isListAwaited && now-w.listTime < listInterval) {
		return nil
	}
	w.isListAwaited = false
	var found chain
	var manifest *api.ArchiveObject
	sched.RunUnlocked(&w.mutex, func() {
		store := w.store
		if !w.IsLoaded() {
			var cancel func()
			store.ctx, cancel = context.WithTimeout(store.ctx, firstListTimeout)
			defer cancel()
		}
		var listed []listedObject
		listed, err = store.listObjects()
		if found = findChain(listed); err == nil && found.snapshot.generation == generation {
			manifest, _ = w.store.getObject(w.store.formatKey(found.snapshot)) // a new snapshot replaces an unreadable one
			err = w.checkDivergence(found)
		}
	})
	if err != nil {
		return err
	}
	if found.snapshot.generation > generation {
		return errSuperseded
	}
	w.isCompared = true
	w.chain, w.listTime, w.isChainKnown = found, now, manifest != nil && manifest.PartCount == found.partCount && !found.hasGap
	return nil
}

// checkDivergence may block. Earlier leaders archived only entries that this one had applied at the start of
// its term, unless the group has been started from old disks. A deposed leader cannot record its verdict.
func (w *writer) checkDivergence(found chain) error {
	if w.isCompared || found.sequence <= w.firstHeader.Sequence {
		return nil
	}
	return cmp.Or(w.proposeCommand(&api.ArchiveCommand{HasDiverged: true}), errDiverged)
}

// collectChanges returns nil if only a snapshot can follow the sequence previous.
func collectChanges(state kv.Reader, previous, sequence uint64) *api.ArchiveObject {
	if sequence-previous > ringSize {
		return nil
	}
	isChanged := map[string]bool{}
	for changed := previous + 1; changed <= sequence; changed++ {
		encoded, _ := state.Get(formatChangeKey(changed))
		for _, key := range wire.MustUnmarshal("change ring", encoded, &api.ArchiveChange{}).Keys {
			isChanged[string(key)] = true
		}
	}
	increment, byteCount := &api.ArchiveObject{}, 0
	for _, key := range slices.Sorted(maps.Keys(isChanged)) {
		value, isFound := state.Get(key)
		if byteCount += len(key) + len(value); byteCount > maxIncrementBytes {
			return nil
		}
		increment.Writes = append(increment.Writes, &api.ArchiveWrite{Key: []byte(key), Value: value, Delete: !isFound})
	}
	return increment
}

// writeIncrement blocks. It writes a snapshot instead if no increment can continue the chain.
func (w *writer) writeIncrement(state kv.Reader, header *api.ArchiveHeader) error {
	w.mutex.Lock()
	isChainKnown, previous := w.isChainKnown, w.chain.sequence
	w.mutex.Unlock()
	if isChainKnown && previous >= header.Sequence {
		return nil
	}
	var increment *api.ArchiveObject
	if isChainKnown {
		increment = collectChanges(state, previous, header.Sequence)
	}
	if increment == nil {
		return w.writeSnapshot(state, header)
	}
	name := objectName{header.Generation, kindIncrement, header.Sequence, previous}
	byteCount, err := w.store.putObject(w.store.formatKey(name), increment)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c := &w.chain
	c.sequence, c.increments, c.incrementBytes = max(c.sequence, header.Sequence), append(c.increments, name), c.incrementBytes+byteCount
	if !w.isSnapshotting && c.isSnapshotDue() {
		w.isSnapshotting = true
		w.config.Scheduler.Go(w.compactArchive)
	}
	return nil
}

// compactArchive writes a snapshot while increments continue.
func (w *writer) compactArchive() {
	if err := w.readState(w.writeSnapshot); err != nil && !w.isStopped() {
		w.config.Logger.Warn("cannot write a snapshot to the archive", "error", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isSnapshotting = false
	w.changed.Broadcast()
}

// writeSnapshot blocks. It also deletes the objects that the snapshot replaces.
func (w *writer) writeSnapshot(state kv.Reader, header *api.ArchiveHeader) (err error) {
	snapshot := objectName{generation: header.Generation, kind: kindSnapshot, sequence: header.Sequence}
	manifest, snapshotBytes := &api.ArchiveObject{}, int64(0)
	for cursor, isLast := "", false; !isLast; manifest.PartCount++ {
		part, byteCount := &api.ArchiveObject{}, 0
		isLast = true
		state.Scan(cursor, "", func(key string, value []byte) bool {
			if byteCount >= partBytes {
				cursor, isLast = key, false
			} else if w.isArchived(key) {
				part.Writes, byteCount = append(part.Writes, &api.ArchiveWrite{Key: []byte(key), Value: bytes.Clone(value)}), byteCount+len(key)+len(value)
			}
			return isLast
		})
		storedBytes, err := w.store.putObject(w.store.formatKey(objectName{header.Generation, kindPart, header.Sequence, uint64(manifest.PartCount)}), part)
		if err != nil {
			return err
		}
		snapshotBytes += storedBytes
	}
	if _, err := w.store.putObject(w.store.formatKey(snapshot), manifest); err != nil {
		return err
	}
	if _, err := w.store.putObject(w.store.formatMarkerKey(), &api.ArchiveObject{}); err != nil {
		return err
	}
	w.mutex.Lock()
	if !w.isChainKnown {
		w.chain.sequence = 0 // of another generation, or beyond a gap
	}
	w.chain = chain{snapshot: snapshot, sequence: max(w.chain.sequence, header.Sequence), snapshotBytes: snapshotBytes}
	w.isChainKnown = true
	w.changed.Broadcast()
	w.mutex.Unlock()
	return w.pruneObjects(snapshot)
}

func (w *writer) pruneObjects(snapshot objectName) error {
	listed, err := w.store.listObjects()
	for _, object := range listed {
		isReplaced := object.sequence < snapshot.sequence || object.kind == kindIncrement && object.sequence == snapshot.sequence
		if err == nil && (object.generation < snapshot.generation || object.generation == snapshot.generation && object.kind != kindClaim && isReplaced) {
			err = w.store.deleteObject(object.objectName)
		}
	}
	return err
}
