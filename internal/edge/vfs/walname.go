package vfs

import (
	"errors"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/savehint"
)

// A reader of a SQLite database in WAL mode creates the log and its index if they are absent, and has no lease on the database.
// If the writer's office made them without a lease, as it does a rollback journal, their collision would reject the database.

const (
	// walPublicationTimeout covers the time for which another office keeps a new file unpublished.
	walPublicationTimeout = 2 * savehint.SaveGap
	walRetryInterval      = 500 * time.Millisecond
	walHeaderBytes        = 32
)

// isWALName reports whether key is the log, or the log's index, of an existing database.
func (fs *FileSystem) isWALName(key namespace.Key) bool {
	database, isJournal := namespace.GetDatabaseKey(key)
	return isJournal && !strings.HasSuffix(key.Name, "-journal") && fs.getLiveInode(database).GetKind() == api.Kind_KIND_FILE
}

// acquireWALName may block, and precedes the creation of name. While connected, one office creates a database's log and index.
// A refusal waits until the file is visible, because SQLite then opens it read-only.
func (fs *FileSystem) acquireWALName(op *operation, name *lockedName) error {
	key := name.key
	database, _ := namespace.GetDatabaseKey(key)
	isVisible := func() bool { return fs.getLiveInode(key) != nil }
	if !fs.isWALName(key) || isVisible() || fs.getSession(key) != nil || fs.isOnBranch(key) {
		return nil
	}
	if edited := fs.getSession(database); edited != nil {
		if fs.updateLoss(edited); edited.IsBranch() {
			return nil
		}
	}
	for deadline := fs.now() + walPublicationTimeout; fs.coverName(key) == nil; {
		err := fs.acquireUnlessCutOff(op, key)
		if _, isBusy := errors.AsType[*filesystem.BusyError](err); !isBusy || isVisible() || fs.now() > deadline {
			return err
		}
		retryTime := fs.now() + walRetryInterval
		if err := fs.waitForHandOff(op, nil, fs.changed, func() bool { return isVisible() || fs.now() > retryTime }); err != nil {
			return err
		}
	}
	return nil
}

// publishWAL precedes the refusal of a recall by used. If that is on a log or its index, the reader in the other office waits until
// both are visible. A busy writer would otherwise keep them uncommitted for longer than walPublicationTimeout.
// A connection that ends within SaveGap publishes neither, so that the reader can create its own.
func (fs *FileSystem) publishWAL(used *editSession) {
	key := used.Key
	if !fs.isWALName(key) || fs.now()-used.beginTime < savehint.SaveGap || fs.catalog.Get(key).GetInode() != nil {
		return
	}
	database, _ := namespace.GetDatabaseKey(key)
	if fs.getView(getWALKey(database)).getSize() == walHeaderBytes {
		return // a reader of that version would wait for its first page until SQLite times out
	}
	for _, journal := range slices.DeleteFunc(listJournalKeys(database), func(journal namespace.Key) bool { return !fs.isWALName(journal) }) {
		if session, created := fs.getSession(journal), fs.linkedNodes[journal]; session != nil && created != nil {
			fs.publishNewFile(session.user, session, created)
		}
		if last := fs.log.GetLast(journal); last != nil && !last.IsDeletion() {
			fs.prioritizeGroup(last.Group())
		}
	}
}

// mayReplaceReadersJournal reports whether the first record of key was made without a lease, and may replace the head. A journal of
// the office that has the database's lease replaces the empty file that a reader elsewhere has made during an outage.
func (fs *FileSystem) mayReplaceReadersJournal(key namespace.Key) bool {
	database, isJournal := namespace.GetDatabaseKey(key)
	if !isJournal || fs.log.GetLast(key) == nil {
		return false
	}
	first, head := fs.log.GetQueue(key)[0], fs.catalog.Get(key)
	return first.Mutation.GetFence() == 0 && first.Mutation.GetMode() == api.Mutation_NORMAL && fs.isLeaseValid(database) &&
		head.GetInode().GetKind() == api.Kind_KIND_FILE && head.GetUser().GetOffice() != fs.config.Office && isCollisionHarmless(first, head)
}

// replaceReadersJournal follows the lease of a record that was made without one.
func (fs *FileSystem) replaceReadersJournal(record *oplog.Record, mutation *api.Mutation) {
	if key := record.Key(); mutation.GetFence() != 0 && fs.mayReplaceReadersJournal(key) && fs.log.GetQueue(key)[0] == record {
		mutation.BaseVersionId = fs.catalog.Get(key).GetVersionId()
	}
}

// isRefusedWAL reports whether record has pages of a log and is sent without a fence. The hub then makes a copy of it, which needs the database.
func (fs *FileSystem) isRefusedWAL(record *oplog.Record, fence uint64) bool {
	_, isWAL := findWALDatabase(record.Key())
	return isWAL && fence == 0 && record.Draft.GetSize() > 0 && !fs.log.GetLast(record.Key()).IsDeletion()
}

// extendWALHeader may block, and follows a write. SQLite synchronizes the header of a new log before it writes the first page, and
// a read-only connection retries on a log of walHeaderBytes until it times out. So that write is saved as if it were synchronous.
func (fs *FileSystem) extendWALHeader(writer *handle) error {
	wal := writer.node
	if _, isWAL := findWALDatabase(wal.key); !isWAL || !fs.isWALName(wal.key) || wal.link != linkCurrent ||
		fs.getView(wal.key).getSize() != walHeaderBytes || wal.file.Size() <= walHeaderBytes {
		return nil
	}
	return fs.saveThrough(writer, true)
}

// isReadersJournal reports whether the records of key are only the empty log, or the index, that a reader has made without a lease.
// Their collision is no conflict of the database, which this office has not changed.
func (fs *FileSystem) isReadersJournal(key namespace.Key) bool {
	database, _ := namespace.GetDatabaseKey(key)
	return fs.isWALName(key) && fs.log.GetLast(key) != nil && fs.fileSets.FindBranch(key) == nil &&
		fs.leases.Get(database) == nil && fs.getSession(database) == nil && fs.log.GetLast(database) == nil &&
		!slices.ContainsFunc(fs.log.GetQueue(key), func(record *oplog.Record) bool {
			return record.IsTemporary || record.IsDeletion() || record.Mutation.GetFence() != 0 || record.Mutation.GetMode() != api.Mutation_NORMAL ||
				record.Draft.GetSize() > 0 && !namespace.IsSharedMemoryName(key.Name)
		})
}

// demoteReadersJournals sends those as companions, which a collision does not turn into visible copies.
func (fs *FileSystem) demoteReadersJournals(mutations []*api.Mutation) {
	for _, mutation := range mutations {
		mutation.Companion = mutation.GetCompanion() || mutation.GetMode() == api.Mutation_NORMAL && fs.isReadersJournal(namespace.DecodeKey(mutation.GetKey()))
	}
}
