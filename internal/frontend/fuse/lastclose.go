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
func (t *fileTable) isLastClose(origin request, file *openFile) bool {
	return !t.hasDescriptor(origin.threadID, origin.node, file, true)
}

// isHeldByOpener is called while another process than the opener of file is blocked in close(2).
func (t *fileTable) isHeldByOpener(origin request, file *openFile) bool {
	return t.hasDescriptor(file.openerProcessID, origin.node, file, false)
}

// hasDescriptor reports whether threadID, a thread of the opener of file, is known to have a descriptor of it.
func (t *fileTable) hasDescriptor(threadID uint32, node filesystem.NodeID, file *openFile, includesDescendantsIfEmpty bool) bool {
	attributes, err := t.fileSystem.GetAttributes(node)
	if err != nil {
		return false
	}
	otherFiles := slices.DeleteFunc(t.localWriters.list(node), func(other *openFile) bool { return other == file || other.opener != file.opener })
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
