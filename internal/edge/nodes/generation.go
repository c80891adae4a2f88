package nodes

import (
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// MaxFileGenerations bounds fileGenerations. Beyond it no number is taken over until the next primary term.
const MaxFileGenerations = 1 << 18

// GetFoldedPath returns the path of the node in the form in which names are compared.
func (n *Node) GetFoldedPath() string { return namespace.FoldName(n.parent.JoinPath(n.key.Name)) }

// GetInodeNumber returns the inode number that the adapter reports.
func (n *Node) GetInodeNumber() uint64 {
	return filesystem.ComputeInodeNumber(n.inode.GetFileId(), n.generation)
}

// RenumberFile gives a new inode number to the nodes that the file gets from now on.
func (t *Table) RenumberFile(fileID string) {
	t.fileGenerations[fileID] = t.config.Scheduler.Uint64() >> 2
}

// SetInodeNumber gives number to the nodes that the file gets from now on.
func (t *Table) SetInodeNumber(fileID string, number uint64) {
	t.fileGenerations[fileID] = number ^ filesystem.ComputeInodeNumber(fileID, 0)
}

// AdoptGeneration gives a node the present inode number of its file.
func (t *Table) AdoptGeneration(file *Node) {
	file.generation = t.fileGenerations[file.inode.GetFileId()]
}

// CountGenerations returns the number of files whose inode numbers have changed.
func (t *Table) CountGenerations() int { return len(t.fileGenerations) }

// EndGeneration ends the share modes and locks of a file's present nodes. A mere change of its inode number keeps the locks.
func (t *Table) EndGeneration(fileID string) {
	t.fileGenerations[fileID]++
	t.lockGenerations[fileID]++
}
