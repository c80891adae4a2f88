package records

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// A database can fail to open here where it would open on one file server: another office has it or has changed it, the link is down,
// or a failover has discarded writes. GDAL takes such a file for absent, deletes it and creates a new one. So a client that
// has had such an error cannot remove or truncate the database until it has read it.

const (
	maxUnreadDatabases = 16384
	// remoteUnreadTimeout ends that restriction for an SMB client, which stands for all programs of its user on one computer.
	remoteUnreadTimeout = 30 * time.Second
)

// clientDatabase identifies one client's use of the name of a database.
type clientDatabase struct {
	WriterKey
	client filesystem.ClientID
}

// unreadDatabase is the state of a clientDatabase since its last error.
type unreadDatabase struct {
	expiryTime time.Duration // 0 for a local process
	readBytes  uint64        // without a gap from offset 0
}

// newClientDatabase takes the key of a database or of one of its journals.
func newClientDatabase(caller filesystem.Caller, key namespace.Key) clientDatabase {
	if database, isJournal := namespace.GetDatabaseKey(key); isJournal {
		key = database
	}
	return clientDatabase{WriterKey{key, caller.UID}, caller.Client}
}

func getOpener(h *opens.Handle) filesystem.Caller {
	return filesystem.Caller{UID: h.UID(), Client: h.Client(), IsRemote: h.IsRemote()}
}

func (m *Markers) addUnreadDatabase(caller filesystem.Caller, key namespace.Key) {
	unread, used := &unreadDatabase{}, newClientDatabase(caller, key)
	if caller.IsRemote {
		unread.expiryTime = m.monitor.Now() + remoteUnreadTimeout
	}
	if caller.Client != 0 && m.tree.GetLiveInode(used.Key) != nil && !m.config.Patterns.IsLockFile(used.Key.Name) {
		m.unreadDatabases.Add(used, unread)
	}
}

// NoteOpenResult follows an open or a creation of key. It ignores the error of an open that is about to be repeated,
// and of one that may begin a replacement, which its program can retry. Samba's write-opens do not show whether they do.
func (m *Markers) NoteOpenResult(caller filesystem.Caller, key namespace.Key, flags filesystem.OpenFlags, err error) {
	if err == nil || m.monitor.IsClosed() {
		return
	}
	isRepeated := slices.ContainsFunc([]error{filesystem.ErrStale, filesystem.ErrWouldBlock, filesystem.ErrReady, filesystem.ErrPending, filesystem.ErrExists},
		func(target error) bool { return errors.Is(err, target) })
	mayReplace := flags.Truncate || flags.WriteOnly || flags.Write && caller.IsRemote
	if !isRepeated && (namespace.IsJournalName(key.Name) || !mayReplace && m.isDatabase(key)) {
		m.addUnreadDatabase(caller, key)
	}
}

// NoteLockResult follows a request for a byte-range lock. After a granted one the
// client reads the file, unless it would have to roll a journal back and cannot write.
func (m *Markers) NoteLockResult(locker *opens.Handle, err error) {
	if m.monitor.IsClosed() {
		return
	}
	used := newClientDatabase(getOpener(locker), locker.Node().Key())
	if err != nil {
		if m.isDatabase(used.Key) {
			m.addUnreadDatabase(getOpener(locker), used.Key)
		}
	} else if m.unreadDatabases.Contains(used) && (locker.IsWriter() || !slices.ContainsFunc(m.listJournals(used.Key), namespace.IsRollbackJournalName)) {
		m.unreadDatabases.Remove(used)
	}
}

// NoteReadResult follows a read of byteCount bytes at offset. A part proves nothing, since a program reads the header to
// identify what it is about to delete. Nor does the whole file over SMB, whose clients read ahead.
func (m *Markers) NoteReadResult(reader *opens.Handle, offset int64, byteCount int, err error) {
	read := reader.Node()
	m.NoteOpenResult(getOpener(reader), read.Key(), filesystem.OpenFlags{}, err)
	if err != nil || m.unreadDatabases.Len() == 0 || reader.IsRemote() || read.Link() != nodes.LinkCurrent {
		return
	}
	used := clientDatabase{GetWriterKey(reader), reader.Client()}
	if unread, isFound := m.unreadDatabases.Peek(used); isFound && uint64(offset) <= unread.readBytes {
		if unread.readBytes = max(unread.readBytes, uint64(offset)+uint64(byteCount)); unread.readBytes >= read.GetAttributes().Size {
			m.unreadDatabases.Remove(used)
		}
	}
}

// ForgetUnreadDatabase follows the creation of key by caller.
func (m *Markers) ForgetUnreadDatabase(caller filesystem.Caller, key namespace.Key) {
	m.unreadDatabases.Remove(clientDatabase{WriterKey{key, caller.UID}, caller.Client})
}

// IsUnreadDatabase reports whether caller has had an error from the database key, and has not read it since.
func (m *Markers) IsUnreadDatabase(caller filesystem.Caller, key namespace.Key) bool {
	unread, isFound := m.unreadDatabases.Peek(clientDatabase{WriterKey{key, caller.UID}, caller.Client})
	return isFound && (unread.expiryTime == 0 || m.monitor.Now() < unread.expiryTime) && m.tree.GetView(key).GetSize() > 0
}

// CheckReplacement precedes the deletion or truncation of the file at key, or a rename over it.
func (m *Markers) CheckReplacement(caller filesystem.Caller, key namespace.Key) error {
	if !m.IsUnreadDatabase(caller, key) {
		return nil
	}
	m.config.Logger.Warn("refusing to replace a database that this program has failed to open or lock", "name", key.Name, "uid", caller.UID)
	return fmt.Errorf("read %q before replacing it, since its last open or lock has failed: %w", key.Name, filesystem.ErrPermission)
}
