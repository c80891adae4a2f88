package smbd

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"leasefs/internal/frontend/fuse/procinfo"
)

// Samba closes a file when its client asks, which completes a save, or in a cleanup, which interrupts one:
//
//	Cause of the cleanup                              Evidence
//	The connection ended, or the process was killed   At the close, the process has no TCP socket.
//	A logoff or a tree disconnect                     The close runs as root, and the stack may contain one of cleanupFunctions.
//	The client reconnected and replaced its session   The stack contains the functions of a logoff.
//
// Root alone is no evidence: a close that has waited for a read or a write runs as the user of the latest request, and an ECHO runs as root.

// File is a file that the process of a connection has opened for a user. A nil File is never closed by a cleanup.
type File struct {
	observer   *Observer
	processID  uint32
	isModified atomic.Bool
}

// NewFile returns nil if uid is root, as whom Samba opens files only for itself.
func (o *Observer) NewFile(processID, uid uint32) *File {
	if uid == 0 {
		return nil
	}
	return &File{observer: o, processID: processID}
}

// RecordModification is called for each change of the contents through the file, and reports whether it is the first.
func (f *File) RecordModification() (isFirst bool) { return f != nil && !f.isModified.Swap(true) }

// IsModified reports whether RecordModification was called.
func (f *File) IsModified() bool { return f != nil && f.isModified.Load() }

// HasLostConnection reports whether the cleanup of the file's connection has begun.
func (f *File) HasLostConnection() bool { return f.observer.hasLostConnection(f.processID) }

// DetectCleanup is called while threadID, running as uid, is blocked in close(2).
// If it returns true for a modified file, the close must fail.
func (f *File) DetectCleanup(threadID, uid uint32) bool {
	if !f.IsOwnedBy(threadID) {
		return false
	}
	if uid == 0 && f.observer.mayBeInCleanup(threadID) || f.observer.hasLostConnection(threadID) {
		return true
	}
	if !f.IsModified() || !f.observer.isInLogoff(threadID) {
		return false
	}
	// The client has left this connection. If an earlier logoff left the return addresses, a new process has none.
	CloseConnection(threadID)
	return true
}

// IsOwnedBy is false for a helper program of the process. It inherits the descriptor and closes it, which means nothing.
func (f *File) IsOwnedBy(threadID uint32) bool {
	return f != nil && procinfo.IsThreadOf(threadID, f.processID)
}

// IsCloseRequested is called like DetectCleanup. It returns true only if the client has asked for the close.
func (f *File) IsCloseRequested(threadID, uid uint32) bool {
	return (uid != 0 || !f.observer.mayBeInCleanup(threadID)) && !f.observer.hasLostConnection(threadID) && !f.observer.isInLogoff(threadID)
}

// hasLostConnection returns true only if it could examine all descriptors of the thread's process.
func (o *Observer) hasLostConnection(threadID uint32) bool {
	// Each process inherits its socket from one parent, so the number rarely differs.
	if isTCP, _ := procinfo.IsTCPSocket(threadID, int(o.socketDescriptor.Load())); isTCP {
		return false
	}
	descriptors, err := procinfo.ListDescriptors(threadID)
	for _, descriptor := range descriptors {
		if isTCP, err := procinfo.IsTCPSocket(threadID, descriptor); isTCP {
			o.socketDescriptor.Store(int32(descriptor))
			return false
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return err == nil
}
