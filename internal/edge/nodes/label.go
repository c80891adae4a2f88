package nodes

import (
	"cmp"
	"time"
)

// formerLabel is the version number of a document that a save has renamed to its backup.
type formerLabel struct {
	versionNumber uint64
	contentID     string
	cachedUntil   time.Duration // of the node at that rename
}

// KeepFormerLabel precedes the rename of a node. becomesBackup says that its new name is that of a backup.
func (n *Node) KeepFormerLabel(becomesBackup bool) {
	if n.label.formerLabel = (formerLabel{}); becomesBackup {
		n.label.formerLabel = formerLabel{n.versionNumber, GetContentID(n.inode), n.cachedUntil}
	}
}

// KeepOpenedVersionNumber makes number the label of the node until its handles are closed, unless it has such a number already.
func (n *Node) KeepOpenedVersionNumber(number uint64) {
	n.label.openedVersionNumber = cmp.Or(n.label.openedVersionNumber, number)
}

// GetLabelNumber returns the version number of what a caller has opened.
func (n *Node) GetLabelNumber() uint64 {
	return cmp.Or(n.label.openedVersionNumber, n.GetFormerVersionNumber(), n.versionNumber)
}

// GetFormerVersionNumber returns 0 once the node has been looked up under the backup's name. Until then a call may have come by the document's.
func (n *Node) GetFormerVersionNumber() uint64 {
	if n.label.formerLabel.cachedUntil != n.cachedUntil || n.label.formerLabel.contentID != GetContentID(n.inode) {
		return 0
	}
	return n.label.formerLabel.versionNumber
}
