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
	attributes, err := t.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return true
	}
	isFound, _ := t.findDescriptor(origin.threadID, attributes, file, attributes.Size == 0)
	return !isFound
}

// isLastCloseOfEmptyFile is isLastClose for another process than the opener, whose close saves any other file by itself.
// The opener comes first: it usually has a descriptor while its child is in execve(2), where a scan of the child would wait.
func (t *fileTable) isLastCloseOfEmptyFile(origin request, file *openFile) bool {
	attributes, err := t.fileSystem.GetAttributes(origin.node)
	lacksDescriptor := func(threadID uint32, includesDescendants bool) bool {
		isFound, isKnown := t.findDescriptor(threadID, attributes, file, includesDescendants)
		return isKnown && !isFound
	}
	return err == nil && attributes.Size == 0 && lacksDescriptor(file.openerProcessID, false) &&
		lacksDescriptor(origin.threadID, true) && lacksDescriptor(file.openerProcessID, true)
}

// isHeldByOpener is called while another process than the opener of file is blocked in close(2).
func (t *fileTable) isHeldByOpener(origin request, file *openFile) bool {
	attributes, err := t.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return false
	}
	isFound, _ := t.findDescriptor(file.openerProcessID, attributes, file, false)
	return isFound
}

// findDescriptor reports whether the process of threadID has a descriptor of file, which has attributes. isKnown is false after a timeout.
func (t *fileTable) findDescriptor(threadID uint32, attributes filesystem.Attributes, file *openFile, includesDescendants bool) (isFound, isKnown bool) {
	otherFiles := slices.DeleteFunc(t.localWriters.list(attributes.Node), func(other *openFile) bool { return other == file || other.opener != file.opener })
	counts := make(chan int, 1)
	go func() {
		inodeNumber := filesystem.ComputeInodeNumber(attributes.Inode.GetFileId(), attributes.Generation)
		counts <- procinfo.CountWriteDescriptors(threadID, inodeNumber, includesDescendants)
	}()
	select {
	case descriptorCount := <-counts:
		return descriptorCount > len(otherFiles), true
	case <-time.After(descriptorScanTimeout):
		return false, false
	}
}
