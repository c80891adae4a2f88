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

	"google.golang.org/protobuf/proto"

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
	// silenceTimeout is how long the store may complete no request before the archive counts as failing.
	silenceTimeout = 20 * time.Second

	// On a slow store an awaited increment overlaps those in progress, so that a commit waits for about one PUT instead of two.
	// It starts a quarter of the last PUT's duration after the previous one, and at least minOverlapDelay after it.
	minOverlapDelay = 250 * time.Millisecond
	maxOverlapCount = 8
	maxOverlapBytes = 16 << 20

	partBytes         = 4 << 20
	maxIncrementBytes = 64 << 20
)

var (
	errSuperseded = errors.New("another hub has been restored from this object store; this one must be shut down")
	errSilent     = fmt.Errorf("the object store has completed no request for %s", silenceTimeout)
	errDiverged   = errors.New("the hub nodes' disks are older than the archive; empty them all to restore it")
)

// writer archives the group during one term.
type writer struct {
	*Archiver
	store    groupStore
	progress *progressStore // the objects of store
	cancel   func()
	term     uint64
	// firstHeader is the state at the start of the term. Only run uses it and isCompared.
	firstHeader *api.ArchiveHeader
	isCompared  bool

	changed         sched.Cond
	chain           chain
	isChainKnown    bool // chain is complete, and of this generation
	awaitedSequence uint64
	listing         listingState
	isSnapshotting  bool
	lastError       error
	puts            incrementPuts
}

// listingState describes the listings that check the chain.
type listingState struct {
	startTime time.Duration // of the last one that has succeeded
	isAwaited bool
	isRunning bool // in checkChain
}

// incrementPuts describes the PUTs of increments, which run in tasks.
type incrementPuts struct {
	runningCount, runningBytes int
	sentSequence               uint64 // of the last increment, while any is running
	sendTime                   time.Duration
	lastDuration               time.Duration
	err                        error // of an increment that no other has replaced; run has yet to handle it
}

// findFailureLocked returns nil unless the last attempt has failed, or the store has been silent for silenceTimeout.
func (w *writer) findFailureLocked() error {
	if w.lastError == nil && w.progress.measureSilence() >= silenceTimeout {
		return errSilent
	}
	return w.lastError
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

// AwaitUnlessFailing is Await, except that it returns the error at once while the archive fails.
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
	w.awaitedSequence, w.listing.isAwaited = max(w.awaitedSequence, header.Sequence), w.listing.isAwaited || mustList
	w.changed.Broadcast()
	for deadline := start + timeout; ; {
		remaining, failure := deadline-a.config.Scheduler.Now(), w.findFailureLocked()
		switch {
		case w.isStopped():
			return multiraft.ErrNotLeader
		case w.isChainKnown && w.chain.sequence >= header.Sequence && (!mustList || w.listing.startTime >= start):
			return nil
		case mayFail && failure != nil:
			return failure
		case remaining <= 0:
			return errors.Join(fmt.Errorf("timeout waiting for the archive of group %d", a.config.Group), failure)
		case mayFail:
			remaining = min(remaining, silenceTimeout-w.progress.measureSilence())
		}
		w.changed.WaitTimeout(remaining)
	}
}

func (w *writer) run() {
	scheduler, retryDelay := w.config.Scheduler, minRetryDelay
	for !w.isStopped() {
		err := w.advanceArchive()
		w.mutex.Lock()
		w.changed.Broadcast()
		if err == nil {
			err = w.awaitNextRoundLocked()
		}
		if err == nil {
			retryDelay = minRetryDelay
		} else {
			if !w.isStopped() && !errors.Is(err, multiraft.ErrNotLeader) && (w.lastError == nil || w.lastError.Error() != err.Error()) {
				w.config.Logger.Error("cannot use the archive; retrying", "is_loaded", w.IsLoaded(), "error", err)
			}
			w.isChainKnown, retryDelay = false, min(2*retryDelay, maxRetryDelay)
			sched.WaitUntil(scheduler, w.changed, retryDelay, w.isStopped)
			w.lastError, w.puts.err, w.puts.sentSequence = err, nil, 0
			w.changed.Broadcast()
		}
		w.mutex.Unlock()
	}
}

// awaitNextRoundLocked blocks until advanceArchive is due, or returns the error of an increment.
func (w *writer) awaitNextRoundLocked() error {
	scheduler, puts := w.config.Scheduler, &w.puts
	if w.lastError != nil { // only a stored increment ends a failure
		for puts.runningCount > 0 && w.chain.sequence < puts.sentSequence && puts.err == nil && !w.isStopped() {
			w.changed.Wait()
		}
		if puts.err != nil {
			return puts.err
		}
		w.lastError = nil
	}
	for periodEnd := scheduler.Now() + incrementInterval; !w.isStopped() && puts.err == nil; {
		isAwaited, dueTime := w.awaitedSequence > max(w.chain.sequence, puts.sentSequence), periodEnd
		switch {
		case !w.isChainKnown || puts.runningCount == 0 && (isAwaited || w.listing.isAwaited && !w.isSnapshotting && !w.listing.isRunning):
			return nil
		case puts.runningCount == 0:
		case isAwaited && puts.runningCount < maxOverlapCount && puts.runningBytes < maxOverlapBytes:
			dueTime = puts.sendTime + max(minOverlapDelay, puts.lastDuration/4)
		default:
			w.changed.Wait()
			continue
		}
		if scheduler.Now() >= dueTime {
			return nil
		}
		w.changed.WaitTimeout(dueTime - scheduler.Now())
	}
	return puts.err
}

// advanceArchive blocks until the archive holds the state as of the call, or the PUT of that increment has started.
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
	isChainKnown := false
	if header.HasDiverged {
		err = errDiverged
	} else {
		isChainKnown, err = w.listIfDue(header.Generation)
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
	return w.readState(func(state kv.Reader, header *api.ArchiveHeader) error {
		return w.writeIncrement(state, header, isChainKnown)
	})
}

// listIfDue blocks if the chain is unknown. isChainKnown is false if the archive needs a snapshot.
func (w *writer) listIfDue(generation uint64) (isChainKnown bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := w.config.Scheduler.Now()
	if w.isChainKnown {
		// A listing that overlaps the pruning of a snapshot could show a gap.
		if !w.isSnapshotting && !w.listing.isRunning && (w.listing.isAwaited || now-w.listing.startTime >= listInterval) {
			sequence := w.chain.sequence
			w.listing.isRunning, w.listing.isAwaited = true, false
			w.config.Scheduler.Go(func() { w.checkChain(generation, sequence, now) })
		}
		return true, nil
	}
	w.listing.isAwaited = false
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
		return false, err
	}
	if found.snapshot.generation > generation {
		return false, errSuperseded
	}
	w.isCompared = true
	w.chain, w.listing.startTime, w.isChainKnown, w.puts.sentSequence = found, now, found.isComplete(manifest), 0
	return w.isChainKnown, nil
}

// checkChain blocks while increments continue. It clears isChainKnown unless the store has a chain of generation up to sequence.
func (w *writer) checkChain(generation, sequence uint64, startTime time.Duration) {
	listed, err := w.store.listObjects()
	// The pages of a listing can have a concurrent increment without its predecessor.
	found := findChain(slices.DeleteFunc(listed, func(object listedObject) bool { return object.kind == kindIncrement && object.sequence > sequence }))
	var manifest *api.ArchiveObject
	if err == nil && found.snapshot.generation == generation && found.sequence >= sequence {
		manifest, _ = w.store.getObject(w.store.formatKey(found.snapshot)) // listIfDue handles each failure
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.listing.isRunning = false; found.isComplete(manifest) {
		w.listing.startTime = max(w.listing.startTime, startTime)
	} else {
		w.isChainKnown = false
	}
	w.changed.Broadcast()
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

// writeIncrement starts the PUT of an increment. If none can continue the chain, it blocks on a snapshot instead.
func (w *writer) writeIncrement(state kv.Reader, header *api.ArchiveHeader, isChainKnown bool) error {
	w.mutex.Lock()
	previous, sentSequence := w.chain.sequence, w.puts.sentSequence
	w.mutex.Unlock()
	if isChainKnown && max(previous, sentSequence) >= header.Sequence {
		return nil
	}
	var increment *api.ArchiveObject
	if isChainKnown {
		increment = collectChanges(state, previous, header.Sequence)
	}
	if increment == nil {
		return w.writeSnapshot(state, header)
	}
	name, byteCount := objectName{header.Generation, kindIncrement, header.Sequence, previous}, proto.Size(increment)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	puts := &w.puts
	puts.runningCount, puts.runningBytes = puts.runningCount+1, puts.runningBytes+byteCount
	puts.sentSequence, puts.sendTime = header.Sequence, w.config.Scheduler.Now()
	w.config.Scheduler.Go(func() { w.putIncrement(name, increment, byteCount) })
	return nil
}

// putIncrement blocks. byteCount is its part of incrementPuts.runningBytes.
func (w *writer) putIncrement(name objectName, increment *api.ArchiveObject, byteCount int) {
	startTime := w.config.Scheduler.Now()
	storedBytes, err := w.store.putObject(w.store.formatKey(name), increment)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.changed.Broadcast()
	c, puts := &w.chain, &w.puts
	puts.runningCount, puts.runningBytes = puts.runningCount-1, puts.runningBytes-byteCount
	if puts.runningCount == 0 {
		puts.sentSequence = 0
	}
	switch {
	case err != nil && name.sequence > c.sequence:
		puts.err = err
	case err == nil && w.isChainKnown && name.number <= c.sequence: // a listing may have found its predecessor missing
		puts.lastDuration = w.config.Scheduler.Now() - startTime
		c.sequence, c.increments, c.incrementBytes = max(c.sequence, name.sequence), append(c.increments, name), c.incrementBytes+storedBytes
		if !w.isSnapshotting && !w.listing.isRunning && c.isSnapshotDue() {
			w.isSnapshotting = true
			w.config.Scheduler.Go(w.compactArchive)
		}
	}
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
