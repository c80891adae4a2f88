package vfs

import (
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// maxPathDepth bounds walks along parent pointers, which a stale catalog could make circular.
const maxPathDepth = 2048

type nodeTable struct {
	root                 *node
	nodes                map[filesystem.NodeID]*node
	linkedNodes          map[namespace.Key]*node // the node that each name currently leads to
	directoryNodes       map[string]*node        // by directory ID
	handles              map[filesystem.HandleID]*handle
	nextID               uint64
	fileGenerations      map[string]uint64 // by file ID; see orphanWriters and applyInodeClaims
	lockGenerations      map[string]uint64 // by file ID; see endGeneration
	staleReads           *simplelru.LRU[threadKey, *staleRead]
	isExpiringStaleReads bool
	pendingDeletions     map[*node]*pendingDeletion
	fileLocks            map[namespace.Key]*fileLock
	inodeClaimTable
	renameCount int // the renames between directories that are in progress
}

// linkState says how a node relates to its name.
type linkState int

const (
	linkCurrent    linkState = iota
	linkSuperseded           // another office's version has the name now
	linkRemoved              // this office removed or replaced the name; writes stay private
	linkOrphaned             // its writer lost the name to another user; saves become a conflict copy
	linkHistoric             // a read-only version from history
)

// node is a file, directory or symlink that an adapter knows.
type node struct {
	id             filesystem.NodeID
	referenceCount uint64
	key            namespace.Key
	parent         *node
	link           linkState
	inode          *api.Inode // immutable; replaced on each change
	size           uint64     // while file is nil
	committedInode *api.Inode // equals inode while that has the node's contents in full
	versionID      string
	versionNumber  uint64
	generation     uint64
	lockGeneration uint64
	// openedVersionNumber is the number that the version had before a rename, while handles from that time may be open.
	openedVersionNumber uint64
	streamRevisions     []streamRevision // oldest first
	formerLabel         formerLabel
	departures          []departure // oldest first
	// The state of that version when the node last had its name, for the label of a superseded node.
	isUncommitted, isRejected bool
	times                     derivedTimes // of a directory
	// An adapter may reach the node by its present name until cachedUntil without a Lookup, and a
	// directory by a name that another office has taken from it until formerNameUntil.
	cachedUntil, formerNameUntil time.Duration
	knownPaths                   []string     // under which users may have records of the names in this directory, newest first
	formerEntry                  *formerEntry // of a directory; may be nil
	mayBeCached                  bool         // the kernel has read from it
	revision                     filesystem.Revision
	revisionTime                 time.Duration
	// An adapter may use the attributes until attributesCachedUntil, and those of a former revision until formerRevisionUntil.
	attributesCachedUntil, formerRevisionUntil time.Duration
	// Remote clients may cache nothing through the handles up to lastInvalidatedHandle, on this node or beneath it.
	lastInvalidatedHandle filesystem.HandleID

	file           content.File // while handles are open
	handleCount    int
	writers        []*handle
	releasingCount int // the writers whose Release is in progress
	workingState
}

// workingState is what a node has beyond its name's last record.
type workingState struct {
	// changeSerial counts writes and truncations; those up to savedSerial are in a record.
	changeSerial, savedSerial uint64
	activeWriteCount          int // the writes that readers may see before changeSerial counts them
	hasNewContent             bool
	writeTime                 int64 // not yet in inode
	editor                    *api.User
	editorClient              filesystem.ClientID
	isSaving                  bool
	unsavedWriters            []*handle // those that wrote after savedSerial
	unreplicatedBytes         int       // written since the last throttleWrites upload began
	isReplicating             bool
	isPublishScheduled        bool
	flushed                   *oplog.Record // acknowledged and not yet published
	flushState                flushState
	isRewritten               bool          // the unpublished changes include a truncation to 0
	isOnlyAppended            bool          // see hasOnlyAppends
	hasUnsavedReads           bool          // a client has read the file while it had another client's unsaved writes
	flushedWriters            []*handle     // those that wrote the content of flushed
	withdrawn                 *oplog.Record // a former value of flushed, whose changes are unsaved again
	failure                   *saveFailure
	markers                   []writeMarker
	formerKnowledge           []replica.Record // undoes what flushed has added to the records of package provenance
	orphanedSet               *orphanedSet     // nil unless other members of its file set were orphaned with it
	orphanSessionID           string
}

// hasUnpublishedChanges reports whether the node is ahead of the log.
func (n *node) hasUnpublishedChanges() bool {
	return n.changeSerial != n.savedSerial || n.flushed != nil
}

// isUnchangedSince reports whether no write has begun, succeeded or failed after serial.
func (n *node) isUnchangedSince(serial uint64) bool {
	return n.changeSerial == serial && n.activeWriteCount == 0 && n.failure == nil
}

// isTorn reports whether all unsaved bytes come from clients that disconnected before they had finished.
func (n *node) isTorn() bool {
	return len(n.unsavedWriters) > 0 && !n.hasOnlyAppends() && !slices.ContainsFunc(n.unsavedWriters, func(writer *handle) bool { return !writer.isAbandoned })
}

// editInode replaces the node's inode with a copy, which the caller may change until it releases the mutex.
func (n *node) editInode() *api.Inode {
	n.inode = proto.CloneOf(n.inode)
	if n.writeTime != 0 {
		n.inode.ModifyTime, n.inode.ChangeTime, n.writeTime = n.writeTime, n.writeTime, 0
	}
	return n.inode
}

func (n *node) getAttributes() filesystem.Attributes {
	if n.writeTime != 0 {
		n.editInode()
	}
	attributes := filesystem.Attributes{Node: n.id, Inode: n.times.apply(n.inode), Size: n.size, Revision: n.revision, Generation: n.generation, LockGeneration: n.lockGeneration}
	if n.parent != nil {
		attributes.Parent = n.parent.id
	}
	if n.file != nil {
		attributes.Size = n.file.Size()
	}
	return attributes
}

// listAncestors returns a directory and its ancestors below the root, nearest first.
func (n *node) listAncestors() []*node {
	var ancestors []*node
	for ancestor := n; ancestor != nil && ancestor.id != filesystem.RootNode && len(ancestors) < maxPathDepth; ancestor = ancestor.parent {
		ancestors = append(ancestors, ancestor)
	}
	return ancestors
}

func (n *node) listAncestorIDs() []string {
	var directoryIDs []string
	for _, ancestor := range n.listAncestors() {
		directoryIDs = append(directoryIDs, ancestor.inode.GetFileId())
	}
	return directoryIDs
}

// joinPath returns the path of a name in this directory, relative to the root.
func (n *node) joinPath(spelling string) string {
	for _, ancestor := range n.listAncestors() {
		spelling = ancestor.inode.GetName() + "/" + spelling
	}
	return spelling
}

// newOwnName returns the name that leads to the node.
func (n *node) newOwnName(purpose intent) *lockedName {
	return &lockedName{directory: n.parent, spelling: n.inode.GetName(), key: n.key, intent: purpose}
}

func isDirectory(inode *api.Inode) bool { return inode.GetKind() == api.Kind_KIND_DIRECTORY }

// view is the published state of a name in this office.
type view struct {
	inode         *api.Inode // nil if the name does not exist
	draft         *api.Draft
	versionID     string
	entry         *api.Entry // the committed state that the view derives from; nil if it is unknown
	isUncommitted bool
	isRejected    bool // entry is a session's save that the hub has kept only as a conflict copy
}

func (v view) getSize() uint64 {
	if v.inode.GetKind() == api.Kind_KIND_SYMLINK {
		return uint64(len(v.inode.GetSymlinkTarget()))
	}
	return v.draft.GetSize()
}

// getView returns the last uncommitted record of key, or else its session's head, or else the catalog's entry.
func (fs *FileSystem) getView(key namespace.Key) view {
	var current view
	if session := fs.getSession(key); session != nil && !session.isPlaceholder() {
		current.entry, current.isRejected = session.head, session.isHeadRejected()
	} else {
		current.entry = fs.getBaseEntry(key)
		current.isRejected = current.entry.GetInode() != nil && current.entry.GetPosition() == 0
	}
	if last := fs.log.GetLast(key); last != nil {
		current.inode, current.draft, current.versionID = last.Mutation.GetInode(), last.Draft, last.Mutation.GetVersionId()
		current.isUncommitted = true
		return current
	}
	current.inode, current.versionID = current.entry.GetInode(), current.entry.GetVersionId()
	if current.inode.GetKind() == api.Kind_KIND_FILE {
		current.draft = content.NewDraft(current.inode.GetContent())
	}
	if current.inode == nil && key == namespace.RootKey {
		current.inode = newRootInode()
	}
	return current
}

// newRootInode returns the root's attributes until an administrator sets them.
func newRootInode() *api.Inode {
	return &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: namespace.RootKey.Name, FileId: namespace.RootID, Mode: 0o777}
}

// getLiveInode returns what key holds, including a file that has been created and not yet saved.
func (fs *FileSystem) getLiveInode(key namespace.Key) *api.Inode {
	if linked := fs.linkedNodes[key]; linked != nil && linked.hasUnpublishedChanges() {
		return linked.inode
	}
	return fs.getView(key).inode
}

func (fs *FileSystem) initNodes() {
	root := &node{id: filesystem.RootNode, key: namespace.RootKey, inode: newRootInode(), referenceCount: 1, revision: filesystem.Revision(filesystem.RootNode)}
	root.times.record = fs.loadDirectoryTime(namespace.RootID)
	fs.nodeTable = nodeTable{
		root: root, nextID: uint64(filesystem.RootNode), fileGenerations: map[string]uint64{}, lockGenerations: map[string]uint64{},
		nodes:            map[filesystem.NodeID]*node{root.id: root},
		linkedNodes:      map[namespace.Key]*node{root.key: root},
		directoryNodes:   map[string]*node{namespace.RootID: root},
		handles:          map[filesystem.HandleID]*handle{},
		pendingDeletions: map[*node]*pendingDeletion{},
		fileLocks:        map[namespace.Key]*fileLock{},
	}
	fs.staleReads, _ = simplelru.NewLRU(maxStaleReads, fs.releaseStaleRead) // fails only for a size below 1
}

func (fs *FileSystem) newNode(inode *api.Inode) *node {
	fs.nextID++
	created := &node{id: filesystem.NodeID(fs.nextID), inode: inode, revision: filesystem.Revision(fs.nextID)}
	fs.nodes[created.id] = created
	if isDirectory(inode) {
		created.times.record = fs.loadDirectoryTime(inode.GetFileId())
		fs.directoryNodes[inode.GetFileId()] = created
		fs.flushUnresolvedChanges(created)
	}
	return created
}

func (fs *FileSystem) getNode(id filesystem.NodeID) (*node, error) {
	if found := fs.nodes[id]; found != nil {
		return found, nil
	}
	return nil, filesystem.ErrStale
}

func (fs *FileSystem) getDirectory(id filesystem.NodeID) (*node, error) {
	directory, err := fs.getNode(id)
	switch {
	case err != nil:
		return nil, err
	case !isDirectory(directory.inode):
		return nil, filesystem.ErrNotDirectory
	case directory.link == linkRemoved:
		return nil, filesystem.ErrNotFound
	}
	return directory, nil
}

func (fs *FileSystem) linkNode(linked *node, directory *node, key namespace.Key) {
	fs.unlinkNode(linked, linkCurrent)
	linked.key, linked.parent, linked.generation = key, directory, fs.fileGenerations[linked.inode.GetFileId()]
	linked.lockGeneration = fs.lockGenerations[linked.inode.GetFileId()]
	fs.linkedNodes[key] = linked
	fs.applyInodeClaims(linked)
}

func (fs *FileSystem) unlinkNode(unlinked *node, state linkState) {
	if fs.linkedNodes[unlinked.key] == unlinked {
		delete(fs.linkedNodes, unlinked.key)
	}
	unlinked.link, unlinked.formerNameUntil = state, unlinked.cachedUntil
	if state != linkCurrent && unlinked.handleCount > 0 && fs.notifications.clientCaches != nil {
		fs.invalidateNode(unlinked)
	}
}

func (n *node) adoptView(current view) {
	n.inode, n.size, n.versionID, n.versionNumber = current.inode, current.getSize(), current.versionID, current.entry.GetVersionNumber()
	n.isUncommitted, n.isRejected = current.isUncommitted, current.isRejected
	if !current.isUncommitted {
		n.committedInode = current.inode
	}
}

// refreshNode takes the attributes of the node's name, or unlinks the node if the name has other content now.
// A node whose name the catalog has forgotten stays as it is.
func (fs *FileSystem) refreshNode(refreshed *node) {
	if refreshed.link != linkCurrent || refreshed.hasUnpublishedChanges() || refreshed.isSaving {
		return
	}
	current := fs.getView(refreshed.key)
	switch {
	case current.inode.GetFileId() == refreshed.inode.GetFileId() && current.inode.GetContentId() == refreshed.inode.GetContentId():
		fs.refreshAttributes(refreshed, current)
	case len(refreshed.writers) > 0:
		fs.orphanNode(refreshed)
	case current.entry != nil || current.isUncommitted:
		fs.unlinkNode(refreshed, linkSuperseded)
	}
}

// orphanNode sends the later saves through a node's handles to a conflict copy.
func (fs *FileSystem) orphanNode(orphan *node) {
	fs.unlinkNode(orphan, linkOrphaned)
	orphan.orphanSessionID = fs.generateID()
}

// getLinkedNode returns the node that key leads to, creating it if necessary, or nil if the name does not exist.
func (fs *FileSystem) getLinkedNode(directory *node, key namespace.Key) *node {
	if linked := fs.linkedNodes[key]; linked != nil {
		if fs.refreshNode(linked); linked.link == linkCurrent {
			linked.parent = directory
			return linked
		}
	}
	current := fs.getView(key)
	if current.inode == nil {
		return nil
	}
	var linked *node
	if isDirectory(current.inode) {
		// The kernel has marked the node of a removed directory as dead, and cannot put one beneath itself.
		linked = fs.directoryNodes[current.inode.GetFileId()]
		if linked != nil && (linked.link == linkRemoved || slices.Contains(directory.listAncestors(), linked)) {
			fs.unlinkNode(linked, max(linked.link, linkSuperseded))
			linked = nil
		}
	}
	if linked == nil {
		linked = fs.newNode(current.inode)
	}
	fs.refreshAttributes(linked, current)
	fs.linkNode(linked, directory, key)
	return linked
}

// Forget implements filesystem.FileSystem.
func (fs *FileSystem) Forget(id filesystem.NodeID, referenceCount uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if forgotten := fs.nodes[id]; forgotten != nil && id != filesystem.RootNode {
		forgotten.referenceCount -= min(referenceCount, forgotten.referenceCount)
		fs.dropNodeIfUnused(forgotten)
	}
}

func (fs *FileSystem) dropNodeIfUnused(unused *node) {
	if unused.referenceCount > 0 || unused.handleCount > 0 {
		return
	}
	fs.unlinkNode(unused, linkSuperseded)
	delete(fs.nodes, unused.id)
	if fs.directoryNodes[unused.inode.GetFileId()] == unused {
		delete(fs.directoryNodes, unused.inode.GetFileId())
	}
}

func (fs *FileSystem) closeFiles() {
	fs.staleReads.Purge()
	for _, id := range slices.Sorted(maps.Keys(fs.handles)) {
		if open := fs.handles[id].node; open.file != nil {
			open.file.Close()
			open.file = nil
		}
	}
}
