package fuse

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/device"
)

// This file implements flock(2) within the office. The FileSystem arbitrates between the offices.
// An exclusive lock also takes the lease of the file's name, which keeps other offices' writers out.

const (
	// releaseTimeout delays the refusal of a non-blocking request. The kernel reports the close that frees a lock
	// only after close(2) has returned.
	releaseTimeout = 50 * time.Millisecond
	// maxReaderWait bounds the wait of a non-blocking request for a byte range, or for a shared flock on a document, for the uploads of
	// the last holder. The request then fails with EAGAIN. It exceeds the time to detect an outage, in which the lock may be granted.
	maxReaderWait = 10 * time.Second
	// leasePollInterval is how often a blocking request asks for a file that another office has open.
	leasePollInterval = 500 * time.Millisecond
)

// flockTable arbitrates between the open files of one mount. The zero value is empty.
type flockTable struct {
	mutex sync.Mutex
	files map[string]*lockedFile // by file ID, which all versions of a file share
}

type lockedFile struct {
	isExclusiveByHolder map[*fileLock]bool
	released            chan struct{} // closed and replaced when a holder leaves
}

// fileLock is the flock state of one open file.
type fileLock struct {
	mutex  sync.Mutex // held during a request
	fileID string     // empty until the first request
	// unlockInOffices is set while the FileSystem has a lock of heldType.
	unlockInOffices func()
	heldType        uint32
	// leaseHandle keeps the lease for a lock on a file that is not open for writing.
	leaseHandle filesystem.HandleID
	// isOutdated fails the reads of a file that another office has changed between the open and a lock.
	isOutdated   atomic.Bool
	outdatedNode filesystem.NodeID // set with isOutdated
	isReleased   bool
}

// tryLock replaces the holder's lock with one of lockType. On a conflict it leaves the holder without a lock, as
// Linux does, and returns a channel that is closed when another attempt may succeed.
func (t *flockTable) tryLock(holder *fileLock, lockType uint32) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files == nil {
		t.files = map[string]*lockedFile{}
	}
	file := t.files[holder.fileID]
	if file == nil {
		file = &lockedFile{isExclusiveByHolder: map[*fileLock]bool{}, released: make(chan struct{})}
		t.files[holder.fileID] = file
	}
	if _, isHolder := file.isExclusiveByHolder[holder]; isHolder {
		delete(file.isExclusiveByHolder, holder)
		close(file.released)
		file.released = make(chan struct{})
	}
	if lockType == unix.F_UNLCK {
		if len(file.isExclusiveByHolder) == 0 {
			delete(t.files, holder.fileID)
		}
		return nil
	}
	for _, isExclusive := range file.isExclusiveByHolder {
		if isExclusive || lockType == unix.F_WRLCK {
			return file.released
		}
	}
	file.isExclusiveByHolder[holder] = lockType == unix.F_WRLCK
	return nil
}

// flockManager serves the flocks of one mount.
type flockManager struct {
	fileSystem filesystem.FileSystem
	connection *device.Connection
	errnos     *errorConverter

	table flockTable
	// outdatedCounts counts the open files that have fileLock.isOutdated, by node modulo its length.
	outdatedCounts [1024]atomic.Int32
}

func (m *flockManager) getOutdatedCount(node filesystem.NodeID) *atomic.Int32 {
	return &m.outdatedCounts[node%filesystem.NodeID(len(m.outdatedCounts))]
}

// mayHaveOutdatedFile reports whether a read of node may have to fail in its GETATTR.
func (m *flockManager) mayHaveOutdatedFile(node filesystem.NodeID) bool {
	return m.getOutdatedCount(node).Load() > 0
}

// setFileLock blocks until it succeeds or a signal arrives, if timeout is nil.
func (m *flockManager) setFileLock(cancel <-chan struct{}, origin request, file *openFile, lockType uint32, timeout <-chan time.Time) gofuse.Status {
	attributes, err := m.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return m.errnos.convertError(origin, err)
	}
	isLockFile := attributes.IsLockFile()
	if timeout != nil && lockType == unix.F_RDLCK && !isLockFile {
		origin.caller.MaxWait = maxReaderWait
	}
	for {
		var retry <-chan time.Time
		released, err := m.tryFileLock(origin, file, formatLockKey(attributes), lockType, isLockFile)
		if isLockRefusal(err) {
			if retry = time.After(leasePollInterval); timeout != nil {
				return gofuse.EAGAIN
			}
		} else if released == nil {
			return m.errnos.convertError(origin, err)
		}
		select {
		case <-released:
		case <-retry:
		case <-timeout:
			return gofuse.EAGAIN
		case <-m.connection.Ended():
			return gofuse.EINTR
		case <-cancel:
			return gofuse.EINTR
		}
	}
}

// isLockRefusal reports whether another office, or an outage, prevents a lock for now.
func isLockRefusal(err error) bool {
	_, isBusy := errors.AsType[*filesystem.BusyError](err)
	return isBusy || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, filesystem.ErrPending)
}

// tryFileLock returns neither result if the file now has a lock of lockType.
func (m *flockManager) tryFileLock(origin request, file *openFile, fileID string, lockType uint32, isLockFile bool) (released <-chan struct{}, err error) {
	lock := &file.lock
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	if lock.fileID = fileID; lock.unlockInOffices != nil && lock.heldType == lockType {
		return nil, nil
	}
	m.releaseOfficeLock(lock)
	if released = m.table.tryLock(lock, lockType); released != nil || lockType == unix.F_UNLCK {
		return released, nil
	}
	if err = m.takeOfficeLock(origin, file, lock, lockType, isLockFile); err != nil {
		m.table.tryLock(lock, unix.F_UNLCK)
	}
	return nil, err
}

// takeOfficeLock makes lock bind the other offices. Like the functions that it calls, it requires exclusive access to lock.
func (m *flockManager) takeOfficeLock(origin request, file *openFile, lock *fileLock, lockType uint32, isLockFile bool) (err error) {
	if lockType != unix.F_WRLCK {
		err = m.takeSharedLock(origin, file, lock, isLockFile)
	} else if err = m.takeNameLease(origin, file, lock); err == nil {
		_, err = m.lockInOffices(origin, lock, lockType)
	}
	if err != nil {
		m.releaseOfficeLock(lock)
	}
	return err
}

// takeSharedLock may block. A cut-off office takes an exclusive lock on the strength of the name's
// lease, so a shared lock that the other offices do not know of keeps that lease. That of a lock file also orders its holders' saves.
func (m *flockManager) takeSharedLock(origin request, file *openFile, lock *fileLock, isLockFile bool) error {
	isConfirmed, err := m.lockInOffices(origin, lock, unix.F_RDLCK)
	if err == nil && (isLockFile || !isConfirmed) {
		err = m.takeNameLease(origin, file, lock)
		if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && isConfirmed && !busy.Refusal.GetUnreachable() {
			err = nil // a writer without a lock
		}
		if isConfirmed {
			m.releaseNameLease(lock)
		}
	}
	if err == nil && !file.isWritable && m.hasNewerVersion(origin) {
		m.markOutdated(&file.lock, origin.node)
	}
	return err
}

func (m *flockManager) lockInOffices(origin request, lock *fileLock, lockType uint32) (isConfirmed bool, err error) {
	held, err := m.fileSystem.LockFile(origin.caller, origin.node, lockType == unix.F_WRLCK)
	if errors.Is(err, filesystem.ErrReadOnly) { // no office can write this file
		return true, nil
	}
	lock.unlockInOffices, lock.heldType = held.Unlock, lockType
	return held.IsConfirmed, err
}

func (m *flockManager) takeNameLease(origin request, file *openFile, lock *fileLock) error {
	result, err := m.fileSystem.Open(origin.caller, origin.node, filesystem.OpenFlags{Write: true, LockOnly: true})
	switch {
	case file.isWritable: // its handle keeps the lease, and the call has only ordered the reads that follow
		if err == nil {
			m.fileSystem.Release(result.Handle)
		}
	case err == nil:
		if lock.leaseHandle = result.Handle; result.IsOutdated {
			m.markOutdated(&file.lock, origin.node)
		}
	case errors.Is(err, filesystem.ErrNotFound), errors.Is(err, filesystem.ErrReadOnly): // no office can write this file
	default:
		return err
	}
	return nil
}

func (m *flockManager) releaseOfficeLock(lock *fileLock) {
	if lock.unlockInOffices != nil {
		lock.unlockInOffices()
		lock.unlockInOffices = nil
	}
	m.releaseNameLease(lock)
}

func (m *flockManager) releaseNameLease(lock *fileLock) {
	if lock.leaseHandle != 0 {
		m.fileSystem.Release(lock.leaseHandle)
		lock.leaseHandle = 0
	}
}

// hasNewerVersion reports whether the office knows that another has changed the file of origin.node in place.
func (m *flockManager) hasNewerVersion(origin request) bool {
	hasOtherContents := false
	visitNewerVersion(m.fileSystem, origin, func(opened, latest filesystem.Attributes) {
		hasOtherContents = latest.Inode.GetContentId() != opened.Inode.GetContentId()
	})
	return hasOtherContents
}

func (m *flockManager) markOutdated(lock *fileLock, node filesystem.NodeID) {
	if !lock.isOutdated.Swap(true) {
		lock.outdatedNode = node
		m.getOutdatedCount(node).Add(1)
	}
	m.connection.WriteBackPages(uint64(node)) // drops the clean pages
}

// failReads marks file as outdated, unless it is released.
func (m *flockManager) failReads(file *openFile, node filesystem.NodeID) {
	file.lock.mutex.Lock()
	defer file.lock.mutex.Unlock()
	if !file.lock.isReleased && !file.lock.isOutdated.Load() {
		m.markOutdated(&file.lock, node)
	}
}

// releaseFileLock precedes the release of file.
func (m *flockManager) releaseFileLock(file *openFile) {
	file.lock.mutex.Lock()
	fileID := file.lock.fileID
	file.lock.isReleased = true
	if file.lock.isOutdated.Swap(false) {
		m.getOutdatedCount(file.lock.outdatedNode).Add(-1)
	}
	file.lock.mutex.Unlock()
	if fileID != "" {
		_, _ = m.tryFileLock(request{}, file, fileID, unix.F_UNLCK, false) // unlocking cannot fail
	}
}
