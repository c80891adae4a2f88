// Package notifier tells Samba of the changes that it has not made itself, and ends the caching of changed files by its clients.
//
// Invariant: each queue has at most maxNotifications changes, and the subscriber is called without the mutex.
package notifier

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	maxNotifications = 4096
	// pathLookupInterval bounds the requests to the hub for the paths of directories without a node.
	pathLookupInterval = 500 * time.Millisecond
)

// Notifier has the changes that the subscriber has yet to get.
type Notifier struct {
	catalog  *catalog.Catalog
	monitor  *monitor.Monitor
	nodes    *nodes.Table
	hub      *hubsession.Sessions
	tree     *tree.Tree
	hubCalls *hubcall.Caller

	notifications notificationQueue
}

// New returns a Notifier with its collaborators.
func New(
	catalog *catalog.Catalog, monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree,
	hubCalls *hubcall.Caller,
) *Notifier {
	return &Notifier{catalog: catalog, monitor: monitor, nodes: nodes, hub: hub, tree: tree, hubCalls: hubCalls}
}

// notificationQueue carries the changes that Samba has not made itself to the subscriber.
type notificationQueue struct {
	notify                    filesystem.Subscriber
	changes                   []filesystem.RemoteChange
	unresolved                []unresolvedChange
	knownDirectoryCount       uint64 // at the last FlushUnresolvedChanges
	isDelivering, isResolving bool
}

// unresolvedChange has a path relative to a directory without a node. A recursive watch may cover it.
type unresolvedChange struct {
	filesystem.RemoteChange
	directoryID string
}

// watchedName is a name that a local program's call has locked, with its inode before that call.
type watchedName struct {
	key   namespace.Key
	inode *api.Inode
}

// watchList has the names whose changes by an operation are to be reported.
type watchList struct {
	watchedNames []watchedName
}

func getWatchList(op *call.Operation) *watchList { return attachment.Get[watchList](&op.Attachments) }

// Subscribe implements filesystem.FileSystem.
func (n *Notifier) Subscribe(notify filesystem.Subscriber) {
	n.monitor.Lock()
	defer n.monitor.Unlock()
	n.notifications.notify = notify
}

// QueueNotifications reports the visible changes by other offices among changes.
func (n *Notifier) QueueNotifications(changes []catalog.Change) {
	if n.notifications.notify == nil {
		return
	}
	var visible []nameChange
	for _, change := range changes {
		if !n.nodes.IsOwnChange(change.Entry) && !change.Entry.GetHidden() && change.Previous.GetVersionId() != change.Entry.GetVersionId() {
			visible = append(visible, nameChange{directoryID: change.Entry.GetKey().GetDirectoryId(), before: change.Previous.GetInode(), after: change.Entry.GetInode()})
		}
	}
	for _, change := range joinRenames(visible) {
		n.queueNotification(change, false)
	}
}

// watchLocalChange precedes a change of key by op.
func (n *Notifier) watchLocalChange(op *call.Operation, key namespace.Key) {
	if n.notifications.notify != nil && op.User != nil && !op.IsRemote &&
		!slices.ContainsFunc(getWatchList(op).watchedNames, func(watched watchedName) bool { return watched.key == key }) {
		getWatchList(op).watchedNames = append(getWatchList(op).watchedNames, watchedName{key, n.tree.GetLiveInode(key)})
	}
}

// QueueLocalChanges follows op.
func (n *Notifier) QueueLocalChanges(op *call.Operation) {
	if n.monitor.IsClosed() {
		return
	}
	var changes []nameChange
	for _, watched := range getWatchList(op).watchedNames {
		if inode := n.tree.GetLiveInode(watched.key); !proto.Equal(inode, watched.inode) {
			changes = append(changes, nameChange{directoryID: watched.key.DirectoryID, before: watched.inode, after: inode})
		}
	}
	for _, change := range joinRenames(changes) {
		n.queueLocalChange(change)
	}
}

// QueueLocalNotification reports that a local program has changed a name in directoryID from before to after.
func (n *Notifier) QueueLocalNotification(directoryID string, before, after *api.Inode) {
	n.queueLocalChange(nameChange{directoryID: directoryID, before: before, after: after})
}

func (n *Notifier) queueLocalChange(change nameChange) {
	if directory := n.nodes.GetDirectoryByID(change.directoryID); n.notifications.notify != nil && directory != nil {
		n.queueNotification(change, !n.hasPublicPath(directory))
	}
}

// hasPublicPath reports whether everybody may list directory and those above it. Samba gives a recursive watch each name without a check.
func (n *Notifier) hasPublicPath(directory *nodes.Node) bool {
	return !slices.ContainsFunc(directory.ListAncestors(), func(ancestor *nodes.Node) bool { return restrictsListing(n.tree.GetCurrentInode(ancestor)) })
}

// restrictsListing reports whether the mode or ACL of directory keeps anybody from searching or listing it, or directory is unknown.
func restrictsListing(directory *api.Inode) bool {
	const listingBits = 0o555
	return directory.GetMode()&listingBits != listingBits || !access.AllowsRightsToAll(directory, ntacl.ReadData)
}

func (n *Notifier) queueNotification(changed nameChange, isPrivate bool) {
	queue, directoryID, before, after := &n.notifications, changed.directoryID, changed.before, changed.after
	if queue.notify == nil || n.monitor.IsClosed() || len(queue.changes) == maxNotifications {
		return
	}
	change := filesystem.RemoteChange{Path: cmp.Or(after, before).GetName(), IsCreated: before == nil, IsDeleted: after == nil, FormerName: changed.formerName, IsPrivate: isPrivate}
	if directory := n.nodes.GetDirectoryByID(directoryID); directory != nil {
		n.queueResolvedChange(directory.JoinPath(""), change)
		return
	}
	queue.unresolved = append(queue.unresolved[max(len(queue.unresolved)+1-maxNotifications, 0):], unresolvedChange{change, directoryID})
	if !queue.isResolving {
		queue.isResolving = true
		n.monitor.Spawn(n.resolveNotifications)
	}
}

func (n *Notifier) queueResolvedChange(prefix string, change filesystem.RemoteChange) {
	queue := &n.notifications
	if change.Path = prefix + change.Path; len(queue.changes) < maxNotifications {
		queue.changes = append(queue.changes, change)
	}
	if !queue.isDelivering {
		queue.isDelivering = true
		n.monitor.Spawn(n.deliverNotifications)
	}
}

// resolveNotifications blocks. It takes the directory of the newest change first, so that a backlog delays no later change.
func (n *Notifier) resolveNotifications() {
	queue := &n.notifications
	for ; len(queue.unresolved) > 0 && !n.monitor.IsClosed(); n.monitor.Sleep(pathLookupInterval) {
		newest := queue.unresolved[len(queue.unresolved)-1]
		prefix, isPrivate := n.fetchDirectoryPath(namespace.NewKey(newest.directoryID, newest.Path))
		n.resolveChanges(newest.directoryID, prefix, isPrivate)
	}
	queue.unresolved, queue.isResolving = nil, false
}

// resolveChanges queues the unresolved changes of directoryID under prefix, or drops them if prefix is empty.
func (n *Notifier) resolveChanges(directoryID, prefix string, isPrivate bool) {
	n.notifications.unresolved = slices.DeleteFunc(n.notifications.unresolved, func(change unresolvedChange) bool {
		if change.directoryID == directoryID && prefix != "" {
			change.IsPrivate = isPrivate
			n.queueResolvedChange(prefix, change.RemoteChange)
		}
		return change.directoryID == directoryID
	})
}

// FlushUnresolvedChanges follows each call. It queues the changes in the directories that have just got a node, so that a watch
// that begins later gets no earlier change.
func (n *Notifier) FlushUnresolvedChanges() {
	queue := &n.notifications
	if queue.knownDirectoryCount == n.nodes.NewDirectoryCount() {
		return
	}
	queue.knownDirectoryCount = n.nodes.NewDirectoryCount()
	for index := 0; index < len(queue.unresolved); {
		directoryID := queue.unresolved[index].directoryID
		if directory := n.nodes.GetDirectoryByID(directoryID); directory != nil {
			n.resolveChanges(directoryID, directory.JoinPath(""), !n.hasPublicPath(directory))
		} else {
			index++
		}
	}
}

// fetchDirectoryPath blocks. It returns the path of the directory of key with a final slash, or "" if it is unknown.
// isPrivate is set unless everybody may list it and those above it.
func (n *Notifier) fetchDirectoryPath(key namespace.Key) (prefix string, isPrivate bool) {
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
	response, err := n.hubCalls.Call(&call.Operation{}, n.hub.GetShard(key.DirectoryID), request, hubcall.CallTimeout)
	if err != nil {
		return "", false
	}
	for _, ancestor := range response.GetLookup().GetPath() {
		directory := n.catalog.Get(namespace.DecodeKey(ancestor)).GetInode()
		if directory == nil {
			return "", false
		}
		prefix, isPrivate = prefix+directory.GetName()+"/", isPrivate || restrictsListing(directory)
	}
	return prefix, isPrivate
}

func (n *Notifier) deliverNotifications() {
	queue := &n.notifications
	for len(queue.changes) > 0 && queue.notify != nil {
		change, notify := queue.changes[0], queue.notify
		queue.changes = queue.changes[1:]
		if n.monitor.RunUnlocked(func() error { notify(change); return nil }) != nil {
			return
		}
	}
	queue.changes, queue.isDelivering = nil, false
}
