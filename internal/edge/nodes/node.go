package nodes

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
)

// MaxPathDepth bounds walks along parent pointers, which a stale catalog could make circular.
const MaxPathDepth = 2048

// LinkState says how a node relates to its name.
type LinkState int

// The link states.
const (
	LinkCurrent    LinkState = iota
	LinkSuperseded           // another office's version has the name now
	LinkRemoved              // this office removed or replaced the name; writes stay private
	LinkOrphaned             // its writer lost the name to another user; saves become a conflict copy
	LinkHistoric             // a read-only version from history
)

// Node is a file, directory or symlink that an adapter knows.
type Node struct {
	id             filesystem.NodeID
	referenceCount uint64
	key            namespace.Key
	parent         *Node
	link           LinkState
	inode          *api.Inode // immutable; replaced on each change
	size           uint64     // while file is nil
	writeTime      int64      // not yet in inode
	committedInode *api.Inode // equals inode while that has the node's contents in full
	versionID      string
	versionNumber  uint64
	generation     uint64
	lockGeneration uint64
	// The state of that version when the node last had its name, for the label of a superseded node.
	isUncommitted, isRejected bool
	label                     labelState
	revisions                 revisionState
	times                     derivedTimes // of a directory
	// An adapter may reach the node by its present name until cachedUntil without a Lookup, and a
	// directory by a name that another office has taken from it until formerNameUntil.
	cachedUntil, formerNameUntil time.Duration
	// Remote clients may cache nothing through the handles up to lastInvalidatedHandle, on this node or beneath it.
	lastInvalidatedHandle filesystem.HandleID

	file        content.File // while handles are open
	handleCount int
	attachments attachment.Set
}

// ID returns the ID by which the adapter knows the node.
func (n *Node) ID() filesystem.NodeID { return n.id }

// Key returns the name that leads to the node, or last did.
func (n *Node) Key() namespace.Key { return n.key }

// Parent returns nil for the root and for a version from the history.
func (n *Node) Parent() *Node { return n.parent }

// SetParent follows a move that keeps the node's key, or the replacement of its directory's node.
func (n *Node) SetParent(parent *Node) { n.parent = parent }

// Link returns how the node relates to its name.
func (n *Node) Link() LinkState { return n.link }

// Inode returns the attributes without the time of an unsaved write. The caller must not change them; see EditInode.
func (n *Node) Inode() *api.Inode { return n.inode }

// SetInode replaces the attributes.
func (n *Node) SetInode(inode *api.Inode) { n.inode = inode }

// WriteTime returns the time of a write that Inode lacks, or 0.
func (n *Node) WriteTime() int64 { return n.writeTime }

// SetWriteTime records a write at writeTime.
func (n *Node) SetWriteTime(writeTime int64) { n.writeTime = writeTime }

// CommittedInode equals Inode while that has the node's contents in full.
func (n *Node) CommittedInode() *api.Inode { return n.committedInode }

// VersionID returns the ID of the last version that the node has had, or "" for a new file.
func (n *Node) VersionID() string { return n.versionID }

// SetVersionID follows the withdrawal of a record, or a rename of the last saved version.
func (n *Node) SetVersionID(versionID string) { n.versionID = versionID }

// VersionNumber returns the number of the last committed version of the node's name.
func (n *Node) VersionNumber() uint64 { return n.versionNumber }

// Generation returns the generation from which the inode number derives.
func (n *Node) Generation() uint64 { return n.generation }

// IsUncommitted reports whether the node's version was uncommitted when the node last had its name.
func (n *Node) IsUncommitted() bool { return n.isUncommitted }

// IsRejected reports whether the node's contents have gone to a conflict copy.
func (n *Node) IsRejected() bool { return n.isRejected }

// CachedUntil returns until when an adapter may reach the node by its present name without a Lookup.
func (n *Node) CachedUntil() time.Duration { return n.cachedUntil }

// FormerNameUntil returns until when an adapter may reach a directory by a name that another office has taken from it.
func (n *Node) FormerNameUntil() time.Duration { return n.formerNameUntil }

// LastInvalidatedHandle returns the last ID through which remote clients may cache nothing of this node or beneath it.
func (n *Node) LastInvalidatedHandle() filesystem.HandleID { return n.lastInvalidatedHandle }

// File returns the contents while handles are open, and otherwise nil.
func (n *Node) File() content.File { return n.file }

// HandleCount returns the number of open handles.
func (n *Node) HandleCount() int { return n.handleCount }

// Attachments returns the state that other packages keep with the node.
func (n *Node) Attachments() *attachment.Set { return &n.attachments }

// Revision returns the present revision of the permissions and extended attributes.
func (n *Node) Revision() filesystem.Revision { return n.revisions.revision }

// RevisionTime returns when the present revision began.
func (n *Node) RevisionTime() time.Duration { return n.revisions.revisionTime }

// AttributesCachedUntil returns until when an adapter may use the attributes.
func (n *Node) AttributesCachedUntil() time.Duration { return n.revisions.attributesCachedUntil }

// FormerRevisionUntil returns until when an adapter may use the attributes of a former revision.
func (n *Node) FormerRevisionUntil() time.Duration { return n.revisions.formerRevisionUntil }

// labelState has the version numbers that a node reports in place of its own.
type labelState struct {
	// openedVersionNumber is the number that the version had before a rename, while handles from that time may be open.
	openedVersionNumber uint64
	formerLabel         formerLabel
}

// revisionState has the revisions of a node that an adapter may have checked.
type revisionState struct {
	revision        filesystem.Revision
	revisionTime    time.Duration
	streamRevisions []streamRevision // oldest first
	// An adapter may use the attributes until attributesCachedUntil, and those of a former revision until formerRevisionUntil.
	attributesCachedUntil, formerRevisionUntil time.Duration
}

// EditInode replaces the node's inode with a copy, which the caller may change until it releases the mutex.
func (n *Node) EditInode() *api.Inode {
	n.inode = proto.CloneOf(n.inode)
	if n.writeTime != 0 {
		n.inode.ModifyTime, n.inode.ChangeTime, n.writeTime = n.writeTime, n.writeTime, 0
	}
	return n.inode
}

// SetFileID follows the hub's assignment of another ID to the node's file.
func (n *Node) SetFileID(fileID string) { n.EditInode().FileId = fileID }

// OpenFile gives the node the contents that its handles share.
func (n *Node) OpenFile(file content.File) { n.file = file }

// ReplaceFile discards the node's contents for file, which has those of current.
func (n *Node) ReplaceFile(file content.File, current View) {
	n.file, n.writeTime = file, 0
	n.adoptView(current)
}

// CloseFile closes the node's contents if they are open.
func (n *Node) CloseFile() {
	if n.file != nil {
		n.file.Close()
		n.file = nil
	}
}

// GetAttributes returns the present attributes of the node.
func (n *Node) GetAttributes() filesystem.Attributes {
	if n.writeTime != 0 {
		n.EditInode()
	}
	attributes := filesystem.Attributes{Node: n.id, Inode: n.times.apply(n.inode), Size: n.size, Revision: n.revisions.revision, Generation: n.generation,
		LockGeneration: n.lockGeneration}
	if n.parent != nil {
		attributes.Parent = n.parent.id
	}
	if n.file != nil {
		attributes.Size = n.file.Size()
	}
	return attributes
}

// ListAncestors returns a directory and its ancestors below the root, nearest first.
func (n *Node) ListAncestors() []*Node { return n.appendAncestors(make([]*Node, 0, typicalDepth)) }

// typicalDepth sizes the slices that stay on a caller's stack.
const typicalDepth = 16

func (n *Node) appendAncestors(ancestors []*Node) []*Node {
	for ancestor := n; ancestor != nil && ancestor.id != filesystem.RootNode && len(ancestors) < MaxPathDepth; ancestor = ancestor.parent {
		ancestors = append(ancestors, ancestor)
	}
	return ancestors
}

// ListAncestorIDs returns the directory IDs of ListAncestors.
func (n *Node) ListAncestorIDs() []string {
	var directoryIDs []string
	for _, ancestor := range n.ListAncestors() {
		directoryIDs = append(directoryIDs, ancestor.inode.GetFileId())
	}
	return directoryIDs
}

// JoinPath returns the path of a name in this directory, relative to the root.
func (n *Node) JoinPath(spelling string) string {
	components := append(make([]string, 0, typicalDepth), spelling)
	for _, ancestor := range n.ListAncestors() {
		components = append(components, ancestor.inode.GetName())
	}
	slices.Reverse(components)
	return strings.Join(components, "/")
}

func (n *Node) adoptView(current View) {
	n.inode, n.size, n.versionID, n.versionNumber = current.Inode, current.GetSize(), current.VersionID, current.Entry.GetVersionNumber()
	n.isUncommitted, n.isRejected = current.IsUncommitted, current.IsRejected
	if !current.IsUncommitted {
		n.committedInode = current.Inode
	}
}

// NoteLoggedVersion follows a record that has put versionID under the node's name.
func (n *Node) NoteLoggedVersion(versionID string) { n.versionID, n.isUncommitted = versionID, true }

// NotePublishedSave is NoteLoggedVersion for new contents, whose label has their own version number.
func (n *Node) NotePublishedSave(versionID string) {
	n.NoteLoggedVersion(versionID)
	n.label.openedVersionNumber = 0
}

// MarkRejected records that the node's contents have gone to a conflict copy.
func (n *Node) MarkRejected() { n.isRejected = true }

// ForgetFormerName follows a move of a directory after which the adapter renames its own entry.
func (n *Node) ForgetFormerName() { n.formerNameUntil = 0 }

// SetDirectoryID moves the key of an unlinked node, which only says where its recovery copies go.
func (n *Node) SetDirectoryID(directoryID string) { n.key.DirectoryID = directoryID }

// AddReference keeps the node in the table until a call of RemoveReferences.
func (n *Node) AddReference() { n.referenceCount++ }

// NewFormerName returns a value for TrackedHandle.formerName.
func NewFormerName(key namespace.Key, spelling string) *Node {
	return &Node{key: key, inode: &api.Inode{Name: spelling}}
}

// FindDocumentRoot returns the name of the nearest document directory at or above n, or nil. n may be nil.
func (n *Node) FindDocumentRoot() *api.Key {
	for _, directory := range n.ListAncestors() {
		if namespace.IsDocumentDirectory(directory.key.Name) {
			return directory.key.Encode()
		}
	}
	return nil
}
