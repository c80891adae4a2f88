package fuse

import (
	"errors"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

// The kernel holds a file's lock during a change of its attributes, and a rename or removal of that file waits for the lock
// while it holds its directory's. So such a change does not wait for another office either (see directorylock.go). It returns
// ESTALE, and waits in the LOOKUP with which the kernel repeats the call. A call through a descriptor is not repeated.

// changeAttributes runs change, which the kernel has requested under the lock of origin.node.
func (m *restartManager) changeAttributes(origin request, change func(filesystem.Caller) error) error {
	previous := m.get(origin.threadID)
	if previous != nil && previous.revision != 0 {
		origin.caller.IsChecked = func(revision filesystem.Revision) bool {
			return revision == previous.revision || uint64(revision) == uint64(origin.node) // the kernel may have looked it up anew
		}
	}
	origin.caller.IsNonblocking = !m.remove(origin.threadID) && origin.threadID != 0 && !origin.isSamba
	err := change(origin.caller)
	if errors.Is(err, filesystem.ErrStale) && previous != nil && (previous.revision != 0 || previous.awaited.Node != 0) {
		return &filesystem.BusyError{} // another office has changed the file again, and the kernel makes no third attempt
	} else if !errors.Is(err, filesystem.ErrWouldBlock) {
		return err
	}
	if awaited, lookupErr := m.fileSystem.GetAttributes(origin.node); lookupErr == nil && procinfo.IsChangingAttributesByPath(origin.threadID) {
		m.add(origin.threadID, &restart{awaited: awaited})
		return err
	}
	origin.caller.IsNonblocking = false
	return change(origin.caller)
}

// lookUpAfterWait is the FileSystem's Lookup, but it first waits for the lease if its thread is repeating a change of that file.
func (m *restartManager) lookUpAfterWait(origin request, name string) (filesystem.Attributes, error) {
	attributes, err := m.fileSystem.Lookup(origin.caller, origin.node, name)
	waiting := m.get(origin.threadID)
	if err != nil || waiting == nil || waiting.awaited.Parent != origin.node || waiting.awaited.Inode.GetName() != attributes.Inode.GetName() {
		return attributes, err
	}
	m.remove(origin.threadID)
	caller := origin.caller
	caller.IsDryRun = true
	_, err = m.fileSystem.Open(caller, attributes.Node, filesystem.OpenFlags{Write: true, Append: true})
	if m.fileSystem.Forget(attributes.Node, 1); errors.Is(err, filesystem.ErrInterrupted) { // the change itself reports any other error
		return filesystem.Attributes{}, err
	}
	if attributes, err = m.fileSystem.Lookup(origin.caller, origin.node, name); err == nil {
		m.add(origin.threadID, &restart{revision: attributes.Revision})
	}
	return attributes, err
}
