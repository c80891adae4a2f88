// Package nodes keeps the identity of the files, directories and symlinks that an adapter knows: their IDs, names, parents,
// attributes, revisions and inode numbers. Package tree decides which node a name leads to.
//
// Invariant: a name leads to at most one node, and a node stays in the table while it has a reference or a handle.
package nodes

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/replica"
)

// CacheGranularity is two ticks of the slowest kernel clock.
const CacheGranularity = 20 * time.Millisecond

// CacheTimeout allows for the delay between a Lookup and the start of the adapter's timer.
const CacheTimeout = filesystem.CacheLifetime + 400*time.Millisecond

// Table has the nodes by ID, by name and by directory ID.
type Table struct {
	config      *host.Config
	primaryTerm replica.PrimaryTerm
	monitor     *monitor.Monitor

	root              *Node
	nodes             map[filesystem.NodeID]*Node
	linkedNodes       map[namespace.Key]*Node // the node that each name currently leads to
	directoryNodes    map[string]*Node        // by directory ID
	nextID            uint64                  // the last ID of a node, a revision or a handle
	fileGenerations   map[string]uint64       // by file ID; a new one changes the file's inode number
	lockGenerations   map[string]uint64       // by file ID; see EndGeneration
	clientCaches      filesystem.ClientCaches // nil if no client caches
	newDirectoryCount uint64                  // of the nodes ever created for directories
}

// New returns a Table with its collaborators.
func New(config *host.Config, primaryTerm replica.PrimaryTerm, monitor *monitor.Monitor) *Table {
	return &Table{
		config: config, primaryTerm: primaryTerm, monitor: monitor, nodes: map[filesystem.NodeID]*Node{},
		linkedNodes: map[namespace.Key]*Node{}, directoryNodes: map[string]*Node{}, fileGenerations: map[string]uint64{},
		lockGenerations: map[string]uint64{},
	}
}

// Root returns the root directory.
func (t *Table) Root() *Node { return t.root }

// Find returns the node with id, or nil.
func (t *Table) Find(id filesystem.NodeID) *Node { return t.nodes[id] }

// GetLinked returns the node that key leads to, or nil. It may be outdated.
func (t *Table) GetLinked(key namespace.Key) *Node { return t.linkedNodes[key] }

// GetDirectoryByID returns the node of a directory, or nil.
func (t *Table) GetDirectoryByID(directoryID string) *Node { return t.directoryNodes[directoryID] }

// LastID returns the last ID of a node, a revision or a handle. They share one rising sequence.
func (t *Table) LastID() uint64 { return t.nextID }

// GetFileGeneration returns the generation that gives a file its inode number.
func (t *Table) GetFileGeneration(fileID string) uint64 { return t.fileGenerations[fileID] }

// GetLockGeneration returns the generation of a file's locks; see EndGeneration.
func (t *Table) GetLockGeneration(fileID string) uint64 { return t.lockGenerations[fileID] }

// ClientCaches returns nil if no client caches.
func (t *Table) ClientCaches() filesystem.ClientCaches { return t.clientCaches }

// SetClientCaches sets the receiver of invalidations.
func (t *Table) SetClientCaches(clientCaches filesystem.ClientCaches) { t.clientCaches = clientCaches }

// NewDirectoryCount returns the number of nodes that have ever been created for directories.
func (t *Table) NewDirectoryCount() uint64 { return t.newDirectoryCount }

// InvalidateNode ends caching for the handles that are now open on a file, or beneath a directory.
func (t *Table) InvalidateNode(changed *Node) {
	changed.lastInvalidatedHandle = filesystem.HandleID(t.nextID)
	if namespace.IsDirectory(changed.inode) {
		t.clientCaches.Invalidate(filesystem.RootNode)
	} else if changed.handleCount > 0 {
		t.clientCaches.Invalidate(changed.id)
	}
}

// LoadRoot creates the node of the root directory.
func (t *Table) LoadRoot() {
	root := &Node{id: filesystem.RootNode, key: namespace.RootKey, inode: namespace.NewRootInode(), referenceCount: 1}
	root.revisions.revision, root.times.record = filesystem.Revision(filesystem.RootNode), t.loadDirectoryTime(namespace.RootID)
	t.root, t.nextID = root, uint64(root.id)
	t.nodes[root.id], t.linkedNodes[root.key], t.directoryNodes[namespace.RootID] = root, root, root
}

// NewNode adds a node without a name or a reference.
func (t *Table) NewNode(inode *api.Inode) *Node {
	t.nextID++
	created := &Node{id: filesystem.NodeID(t.nextID), inode: inode}
	created.revisions.revision = filesystem.Revision(t.nextID)
	t.nodes[created.id] = created
	if namespace.IsDirectory(inode) {
		t.newDirectoryCount++
		created.times.record = t.loadDirectoryTime(inode.GetFileId())
		t.directoryNodes[inode.GetFileId()] = created

	}
	return created
}

// GetNode returns filesystem.ErrStale if no node has id.
func (t *Table) GetNode(id filesystem.NodeID) (*Node, error) {
	if found := t.nodes[id]; found != nil {
		return found, nil
	}
	return nil, filesystem.ErrStale
}

// GetDirectory is GetNode for a directory that this office has not removed.
func (t *Table) GetDirectory(id filesystem.NodeID) (*Node, error) {
	directory, err := t.GetNode(id)
	switch {
	case err != nil:
		return nil, err
	case !namespace.IsDirectory(directory.inode):
		return nil, filesystem.ErrNotDirectory
	case directory.link == LinkRemoved:
		return nil, filesystem.ErrNotFound
	}
	return directory, nil
}

// UnlinkNode takes its name from a node, for the reason state.
func (t *Table) UnlinkNode(unlinked *Node, state LinkState) {
	if t.linkedNodes[unlinked.key] == unlinked {
		delete(t.linkedNodes, unlinked.key)
	}
	unlinked.link, unlinked.formerNameUntil = state, unlinked.cachedUntil
	if state != LinkCurrent && unlinked.handleCount > 0 && t.clientCaches != nil {
		t.InvalidateNode(unlinked)
	}
}

// NoteCachedEntry follows a reply that lets the adapter reach a node by its name without a Lookup.
func (t *Table) NoteCachedEntry(cached *Node) { cached.cachedUntil = t.monitor.Now() + CacheTimeout }

// NewHistoricNode returns a referenced node for a read-only version.
func (t *Table) NewHistoricNode(version *api.Entry) *Node {
	historic := t.NewNode(version.GetInode())
	historic.key, historic.link, historic.referenceCount = namespace.DecodeKey(version.GetKey()), LinkHistoric, 1
	historic.adoptView(View{
		Inode: version.GetInode(), VersionID: version.GetVersionId(), Entry: version,
	})
	return historic
}

// PutLink makes key in directory lead to a node, which loses any other name.
func (t *Table) PutLink(linked *Node, directory *Node, key namespace.Key) {
	t.UnlinkNode(linked, LinkCurrent)
	linked.key, linked.parent, linked.lockGeneration = key, directory, t.lockGenerations[linked.inode.GetFileId()]
	t.AdoptGeneration(linked)
	t.linkedNodes[key] = linked
}

// ForgetDirectoryID makes directoryID lead to no node.
func (t *Table) ForgetDirectoryID(directoryID string) { delete(t.directoryNodes, directoryID) }

// ReplaceDirectoryInode gives a directory an inode that may have another ID.
func (t *Table) ReplaceDirectoryInode(directory *Node, inode *api.Inode) {
	t.ForgetDirectoryID(directory.inode.GetFileId())
	directory.inode, t.directoryNodes[inode.GetFileId()] = inode, directory
}

// DropNodeIfUnused removes a node that has neither a reference nor a handle.
func (t *Table) DropNodeIfUnused(unused *Node) {
	if unused.referenceCount > 0 || unused.handleCount > 0 {
		return
	}
	t.UnlinkNode(unused, LinkSuperseded)
	delete(t.nodes, unused.id)
	if t.directoryNodes[unused.inode.GetFileId()] == unused {
		delete(t.directoryNodes, unused.inode.GetFileId())
	}
}

// AddHandleReference counts a new handle on a node, and returns its ID.
func (t *Table) AddHandleReference(opened *Node) filesystem.HandleID {
	opened.handleCount++
	t.nextID++
	return filesystem.HandleID(t.nextID)
}

// RemoveHandleReference ends a reference from AddHandleReference. The last one closes the node's contents.
func (t *Table) RemoveHandleReference(closed *Node) {
	if closed.handleCount--; closed.handleCount == 0 {
		closed.size, closed.label.openedVersionNumber = closed.file.Size(), 0
		closed.CloseFile()
		t.DropNodeIfUnused(closed)
	}
}

// RemoveReferences ends count references from AddReference.
func (t *Table) RemoveReferences(released *Node, count uint64) {
	released.referenceCount -= min(count, released.referenceCount)
	t.DropNodeIfUnused(released)
}
