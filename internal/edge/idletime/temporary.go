package idletime

import (
	"math"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
)

const (
	// maxTemporariesPerUser bounds the files that are remembered for one user in one directory.
	maxTemporariesPerUser = 32
	// maxWriteCount is the most times that a save flushes its temporary file. A file that a program rewrites for ever is no save.
	maxWriteCount = 3
	// FormerClient is the Client of a file from before a failover.
	FormerClient = math.MaxUint64
)

// Temporary is a new file whose name looks temporary. Its Timer runs from its creation or its last counted write.
type Temporary struct {
	Timer
	Client         uint64 // its creator
	HasClientEnded bool
	IsSaveRefused  bool // a rename or deletion by Client in the directory has since been refused
	CreationTime   time.Duration
	target         namespace.Key
	writeCount     int
	priorAge       time.Duration // the idle time from its creation to the last restart of Timer
}

// IsRewritten reports whether the file has been flushed more often than a save would.
func (t *Temporary) IsRewritten() bool { return t.writeCount >= maxWriteCount }

// SetTarget records that the file is a save of document, and so of no other.
func (t *Temporary) SetTarget(document namespace.Key) { t.target = document }

// MayReplace reports whether the file can be a save of document. A database's journal replaces nothing.
func (t *Temporary) MayReplace(document namespace.Key) bool {
	if t.Key() == document || t.target != (namespace.Key{}) {
		return t.Key() != document && t.target == document
	}
	return !namespace.IsJournalName(t.Name) && !namespace.IsSharedMemoryName(t.Name)
}

type userDirectory struct {
	directoryID string
	uid         uint32
}

// Tracker is a Clock that also remembers the latest temporary files of each user. The zero value is ready for use.
type Tracker struct {
	Clock
	byKey  map[namespace.Key]*Temporary
	byUser map[userDirectory][]*Temporary
}

// AddTemporary remembers a new file, and starts its timer with a timeout of SaveGap.
func (t *Tracker) AddTemporary(added *Temporary, now time.Duration) {
	if t.byKey == nil {
		t.byKey, t.byUser = map[namespace.Key]*Temporary{}, map[userDirectory][]*Temporary{}
	}
	owner := userDirectory{added.DirectoryID, added.UID}
	t.RemoveTemporary(added.Key(), now)
	if len(t.byUser[owner]) == maxTemporariesPerUser {
		t.RemoveTemporary(t.byUser[owner][0].Key(), now)
	}
	t.byKey[added.Key()], t.byUser[owner] = added, append(t.byUser[owner], added)
	t.Restart(&added.Timer, SaveGap, now)
}

// RemoveTemporary forgets the file at key, if there is one.
func (t *Tracker) RemoveTemporary(key namespace.Key, now time.Duration) {
	removed := t.byKey[key]
	if removed == nil {
		return
	}
	t.Stop(&removed.Timer, now)
	delete(t.byKey, key)
	owner := userDirectory{key.DirectoryID, removed.UID}
	if t.byUser[owner] = slices.DeleteFunc(t.byUser[owner], func(other *Temporary) bool { return other == removed }); len(t.byUser[owner]) == 0 {
		delete(t.byUser, owner)
	}
}

// GetTemporary returns the file at key, or nil.
func (t *Tracker) GetTemporary(key namespace.Key) *Temporary { return t.byKey[key] }

// ListTemporaries returns a user's files in a directory, oldest first. The slice is valid until the next change.
func (t *Tracker) ListTemporaries(directoryID string, uid uint32) []*Temporary {
	return t.byUser[userDirectory{directoryID, uid}]
}

// NoteWrite records that the file at key, if it is remembered, has been flushed.
func (t *Tracker) NoteWrite(key namespace.Key, now time.Duration) {
	if written := t.byKey[key]; written != nil && written.writeCount < maxWriteCount {
		written.writeCount++
		written.priorAge = t.MeasureAge(written, now)
		t.Restart(&written.Timer, SaveGap, now)
	}
}

// MeasureAge returns the idle time since the creation of temporary.
func (t *Tracker) MeasureAge(temporary *Temporary, now time.Duration) time.Duration {
	return temporary.priorAge + t.MeasureIdleTime(&temporary.Timer, now)
}

// IsRecent reports whether temporary has been created or written within SaveGap.
func (t *Tracker) IsRecent(temporary *Temporary, now time.Duration) bool {
	return t.MeasureIdleTime(&temporary.Timer, now) < SaveGap
}
