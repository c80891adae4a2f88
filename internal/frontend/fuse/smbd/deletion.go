package smbd

import (
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// An SMB client deletes a file by closing a handle that has the right to delete, and ignores an error of that close.
// Before it grants such a handle, Samba lists the file's streams, and a failure of that listing fails the open.
//
//	Purpose of a listing of streams   Evidence
//	A query through a handle          Each of the process's descriptors of the file belongs to a handle.
//	The open of a missing stream      The thread's last read of an extended attribute has missed that stream.
//	An open with the right to delete  Neither

// RecordXattrRead follows each read of an extended attribute of node.
func (o *Observer) RecordXattrRead(threadID uint32, node filesystem.NodeID, isMissingStream bool) {
	if !isMissingStream {
		node = 0
	}
	o.streamMisses.set(threadID, uint32(node))
}

// FinishXattrListing follows a listing of extended attributes that Samba does not repeat with a larger buffer.
func (o *Observer) FinishXattrListing(threadID uint32) { o.streamMisses.set(threadID, 0) }

// IsOpeningForDeletion is called while the thread lists the extended attributes of file. countHandles returns the number of
// SMB handles that the thread's process has on it, or false if that is unknown or no open can succeed.
func (o *Observer) IsOpeningForDeletion(threadID uint32, file filesystem.Attributes, countHandles func(inodeNumber uint64) (int, bool)) bool {
	if o.streamMisses.get(threadID) == uint32(file.Node) {
		return false
	}
	if number, _ := procinfo.ReadSystemCall(threadID); number != unix.SYS_LISTXATTR {
		return false // the descriptor has data access, so its open has finished
	}
	inodeNumber := filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation)
	handleCount, isKnown := countHandles(inodeNumber)
	return isKnown && (handleCount == 0 || procinfo.CountInodeDescriptors(threadID, inodeNumber) > handleCount)
}
