package fuse

import (
	"errors"
	"math"
	"slices"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/rangelock"
	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/procinfo"
)

// This file implements the locks of fcntl(2) within the office, which must have the file's lease. A local program's range of a file
// with a mutex's name counts as a flock instead, which also orders the saves of its holders.
//
// A request does not say whether its owner is a process or an open file description, so only the system call shows that.

// descriptionReleaseTimeout replaces releaseTimeout for a lock that has outlasted a close by its own process.
const descriptionReleaseTimeout = 500 * time.Millisecond

// viewerRange has the bytes that Windows programs lock to open a compound file, even for viewing. Through a read-only handle,
// which keeps its version, these locks bind only the office. So viewing a document takes no lease, and works in an outage.
var viewerRange = rangelock.Range{Start: 0x7FFFFF00, End: 0x7FFFFFFF}

func isViewerLock(lock rangelock.Lock) bool {
	return viewerRange.Start <= lock.Start && lock.End <= viewerRange.End
}

func parseRangeLock(in *gofuse.LkIn) rangelock.Lock {
	lock := rangelock.Lock{Range: rangelock.Range{Start: in.Lk.Start, End: in.Lk.End}, Owner: in.Owner, Node: in.NodeId, Handle: in.Fh, ProcessID: in.Lk.Pid}
	switch in.Lk.Typ {
	case unix.F_RDLCK:
		lock.Kind = rangelock.Shared
	case unix.F_WRLCK:
		lock.Kind = rangelock.Exclusive
	}
	return lock
}

// isDescriptionRequest reports whether the thread is blocked in a request for a lock of an open file description.
func isDescriptionRequest(threadID uint32) bool {
	_, arguments := procinfo.ReadSystemCall(threadID)
	return slices.Contains([]uint32{unix.F_OFD_GETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLKW}, uint32(arguments[1]))
}

// rangeLockManager serves the byte-range locks of one mount.
type rangeLockManager struct {
	fileSystem filesystem.FileSystem
	connection *device.Connection
	errnos     *errorConverter
	files      *fileTable
	flocks     *flockManager
	breaker    *clientcache.Breaker

	table rangeTable
}

// queryLock sets out to the lock that conflicts with in, if any.
func (m *rangeLockManager) queryLock(in *gofuse.LkIn, out *gofuse.LkOut) error {
	if out.Lk.Typ = unix.F_UNLCK; m.table.isEmpty() {
		return nil
	}
	file, err := m.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	if err != nil {
		return err
	}
	for startTime := time.Now(); ; {
		conflict := m.table.findConflict(file, parseRangeLock(in))
		if conflict == nil {
			return nil
		} else if waitForRelease(conflict, startTime) {
			continue
		}
		out.Lk = gofuse.FileLock{Start: conflict.held.Start, End: conflict.held.End, Typ: unix.F_RDLCK, Pid: conflict.held.ProcessID}
		if conflict.held.Kind == rangelock.Exclusive {
			out.Lk.Typ = unix.F_WRLCK
		}
		return nil
	}
}

func (m *rangeLockManager) setRangeLock(cancel <-chan struct{}, origin request, in *gofuse.LkIn, isBlocking bool) gofuse.Status {
	startTime := time.Now()
	file, err := m.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return m.errnos.convertError(origin, err)
	}
	m.unlockFormerDescription(origin, file, parseRangeLock(in))
	if !isBlocking && (origin.isSamba || !file.HasMutexName()) {
		origin.caller.MaxWait = maxReaderWait
	}
	for {
		switch conflict, err := m.tryRangeLock(origin, file, in); {
		case errors.Is(err, filesystem.ErrStale): // no retry can succeed, and the kernel makes none
			return gofuse.Status(unix.ESTALE)
		case conflict == nil && !isLockRefusal(err):
			return m.errnos.convertError(origin, err)
		case isBlocking:
			if status := m.waitForRange(cancel, origin, conflict); !status.Ok() {
				return status
			}
		case conflict == nil || !waitForRelease(conflict, startTime):
			return gofuse.EAGAIN
		}
	}
}

// tryRangeLock returns neither result if it has applied the request.
func (m *rangeLockManager) tryRangeLock(origin request, file filesystem.Attributes, in *gofuse.LkIn) (*rangeConflict, error) {
	lock := parseRangeLock(in)
	if lock.Kind == rangelock.Unlocked {
		return m.table.setLock(file, lock, nil, nil)
	}
	if !origin.isSamba {
		if err := m.breaker.EndWriteCaching(origin.node, origin.caller.IsInterrupted); err != nil {
			return nil, err
		}
	}
	if isViewerLock(lock) {
		return m.table.setLock(file, lock, nil, nil)
	}
	if conflict := m.table.findConflict(file, lock); conflict != nil {
		return conflict, nil
	}
	if file.HasMutexName() && !origin.isSamba {
		officeLock := &fileLock{}
		if err := m.flocks.takeOfficeLock(origin, m.files.get(in.Fh), officeLock, in.Lk.Typ, true); err != nil {
			return nil, err
		}
		return m.table.setLock(file, lock, func() { m.flocks.releaseOfficeLock(officeLock) }, nil)
	}
	leased, err := m.fileSystem.LockRange(origin.caller, m.files.get(in.Fh).handle)
	if err != nil {
		return nil, err
	}
	if !origin.isSamba {
		m.failSupersededReads(leased.SupersededHandles)
	}
	return m.table.setLock(file, lock, nil, leased.Release)
}

// failSupersededReads follows a lock by the process that has opened handles. That lock covers all its descriptors of the file,
// so the process would read an earlier version through them without a request of their own.
func (m *rangeLockManager) failSupersededReads(handles []filesystem.NodeHandle) {
	for _, superseded := range handles {
		if file, isFound := m.files.findByHandle(superseded.Handle); isFound {
			m.flocks.failReads(file, superseded.Node)
		}
	}
}

// waitForRange blocks until another attempt may succeed. conflict is nil if another office has refused the last one.
func (m *rangeLockManager) waitForRange(cancel <-chan struct{}, origin request, conflict *rangeConflict) gofuse.Status {
	var changed <-chan struct{}
	var retry <-chan time.Time
	switch {
	case conflict == nil:
		retry = time.After(leasePollInterval)
	case !isDescriptionRequest(origin.threadID) && !m.table.addWait(conflict):
		return gofuse.Status(unix.EDEADLK)
	default:
		defer m.table.removeWait(conflict)
		changed = conflict.changed
	}
	select {
	case <-changed:
	case <-retry:
	case <-m.connection.Ended():
		return gofuse.EINTR
	case <-cancel:
		return gofuse.EINTR
	}
	return gofuse.OK
}

// waitForRelease reports whether the locks have changed. It waits only just after a close of the conflicting lock's descriptor:
// the lock of an open file description ends with its release, which the kernel sends after close(2) has returned.
func waitForRelease(conflict *rangeConflict, startTime time.Time) bool {
	timeout := min(time.Until(conflict.held.ReleaseDeadline), descriptionReleaseTimeout-time.Since(startTime))
	if timeout <= 0 {
		return false
	}
	select {
	case <-conflict.changed:
		return true
	case <-time.After(timeout):
		return false
	}
}

// unlockFormerDescription removes the locks of a closed description whose owner ID the kernel has reused for that of request.
func (m *rangeLockManager) unlockFormerDescription(origin request, file filesystem.Attributes, request rangelock.Lock) {
	isFormer := func(held rangelock.Lock) bool {
		return held.Owner == request.Owner && held.Handle != request.Handle && !held.ReleaseDeadline.IsZero()
	}
	isFound := false
	m.table.accessFile(file, func(locked *rangeLockedFile) bool {
		isFound = slices.ContainsFunc(locked.ListLocks(), isFormer)
		return false
	})
	if isFound && isDescriptionRequest(origin.threadID) {
		m.table.accessFile(file, func(locked *rangeLockedFile) bool { return locked.RemoveLocks(isFormer) })
	}
}

// accessRanges is rangeTable.accessFile, unless no file has a lock.
func (m *rangeLockManager) accessRanges(node filesystem.NodeID, access func(*rangeLockedFile) (hasChanged bool)) {
	if !m.table.isEmpty() {
		file, _ := m.fileSystem.GetAttributes(node) // the node alone leads to its own locks
		file.Node = node
		m.table.accessFile(file, access)
	}
}

// unlockRangesAtClose follows each close of a descriptor, which ends the locks of its process on that file.
func (m *rangeLockManager) unlockRangesAtClose(in *gofuse.FlushIn) {
	m.accessRanges(filesystem.NodeID(in.NodeId), func(file *rangeLockedFile) bool {
		hasChanged := file.RemoveLocks(func(held rangelock.Lock) bool { return held.Owner == in.LockOwner })
		if index := slices.IndexFunc(file.ListLocks(), func(held rangelock.Lock) bool { return held.Handle == in.Fh }); index >= 0 {
			timeout := releaseTimeout
			if procinfo.IsThreadOf(in.Pid, file.ListLocks()[index].ProcessID) {
				timeout = descriptionReleaseTimeout
			}
			file.SetReleaseDeadline(in.Fh, time.Now().Add(timeout))
		}
		return hasChanged
	})
}

func (m *rangeLockManager) unlockRangesAtRelease(in *gofuse.ReleaseIn) {
	m.accessRanges(filesystem.NodeID(in.NodeId), func(file *rangeLockedFile) bool {
		return file.RemoveLocks(func(held rangelock.Lock) bool { return held.Handle == in.Fh })
	})
}

func (m *rangeLockManager) hasRangeLock(file filesystem.Attributes) bool {
	return m.table.findConflict(file, rangelock.Lock{Range: rangelock.Range{Kind: rangelock.Exclusive, End: math.MaxInt64}}) != nil
}

func (m *rangeLockManager) unlockAll() { m.table.unlockAll() }
