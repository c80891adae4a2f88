package fuse

import (
	"slices"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// descriptorScanTimeout ends a scan of /proc that waits for a process in execve(2), which may itself wait for the close.
const descriptorScanTimeout = time.Second

// isLastClose is called while the opener of file is blocked in close(2). The kernel reports the last close only after it has returned.
// A descendant counts only while the file is empty, because it may have yet to write.
func (a *adapter) isLastClose(origin request, file *openFile) bool {
	return !a.hasDescriptor(origin.threadID, origin.node, file, true)
}

// isHeldByOpener is called while another process than the opener of file is blocked in close(2).
func (a *adapter) isHeldByOpener(origin request, file *openFile) bool {
	return a.hasDescriptor(file.openerProcessID, origin.node, file, false)
}

// hasDescriptor reports whether threadID, a thread of the opener of file, is known to have a descriptor of it.
func (a *adapter) hasDescriptor(threadID uint32, node filesystem.NodeID, file *openFile, includesDescendantsIfEmpty bool) bool {
	attributes, err := a.fileSystem.GetAttributes(node)
	if err != nil {
		return false
	}
	otherFiles := slices.DeleteFunc(a.localWriters.list(node), func(other *openFile) bool { return other == file || other.opener != file.opener })
	counts := make(chan int, 1)
	go func() {
		inodeNumber := filesystem.ComputeInodeNumber(attributes.Inode.GetFileId(), attributes.Generation)
		counts <- procinfo.CountWriteDescriptors(threadID, inodeNumber, includesDescendantsIfEmpty && attributes.Size == 0)
	}()
	select {
	case descriptorCount := <-counts:
		return descriptorCount > len(otherFiles)
	case <-time.After(descriptorScanTimeout):
		return false
	}
}
