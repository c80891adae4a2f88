package vfs

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
)

const (
	maxNotifications = 4096
	// pathLookupInterval bounds the requests to the hub for the paths of directories without a node.
	pathLookupInterval = 500 * time.Millisecond
)

// notificationQueue carries the changes that Samba has not made itself to the subscriber.
type notificationQueue struct {
	notify                    func(filesystem.RemoteChange)
	changes                   []filesystem.RemoteChange
	unresolved                []unresolvedChange
	isDelivering, isResolving bool
	clientCaches              filesystem.ClientCaches // nil if no client caches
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

// Subscribe implements filesystem.FileSystem.
func (fs *FileSystem) Subscribe(notify func(filesystem.RemoteChange)) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.notifications.notify = notify
}

func (fs *FileSystem) queueNotifications(changes []catalog.Change) {
	for _, change := range changes {
		if !fs.isOwnChange(change.Entry) && !change.Entry.GetHidden() && change.Previous.GetVersionId() != change.Entry.GetVersionId() {
			fs.queueNotification(change.Entry.GetKey().GetDirectoryId(), change.Previous.GetInode(), change.Entry.GetInode(), false)
		}
	}
}

// watchLocalChange precedes a change of key by op.
func (fs *FileSystem) watchLocalChange(op *operation, key namespace.Key) {
	if fs.notifications.notify != nil && op.user != nil && !op.IsRemote &&
		!slices.ContainsFunc(op.watchedNames, func(watched watchedName) bool { return watched.key == key }) {
		op.watchedNames = append(op.watchedNames, watchedName{key, fs.getLiveInode(key)})
	}
}

// queueLocalChanges follows op.
func (fs *FileSystem) queueLocalChanges(op *operation) {
	if fs.isClosed {
		return
	}
	for _, watched := range op.watchedNames {
		if inode := fs.getLiveInode(watched.key); !proto.Equal(inode, watched.inode) {
			fs.queueLocalNotification(watched.key.DirectoryID, watched.inode, inode)
		}
	}
}

// queueLocalNotification is queueNotification for a local program's change.
func (fs *FileSystem) queueLocalNotification(directoryID string, before, after *api.Inode) {
	if directory := fs.directoryNodes[directoryID]; fs.notifications.notify != nil && directory != nil {
		fs.queueNotification(directoryID, before, after, !fs.hasPublicPath(directory))
	}
}

// hasPublicPath reports whether everybody may list directory and those above it. Samba gives a recursive watch each name without a check.
func (fs *FileSystem) hasPublicPath(directory *node) bool {
	return !slices.ContainsFunc(directory.listAncestors(), func(ancestor *node) bool { return restrictsListing(fs.getCurrentInode(ancestor)) })
}

// restrictsListing reports whether the mode or ACL of directory keeps anybody from searching or listing it, or directory is unknown.
func restrictsListing(directory *api.Inode) bool {
	const listingBits = 0o555
	return directory.GetMode()&listingBits != listingBits || !access.AllowsRightsToAll(directory, ntacl.ReadData)
}

// queueNotification reports that a name in directoryID has changed from before to after. nil is an absent file.
func (fs *FileSystem) queueNotification(directoryID string, before, after *api.Inode, isPrivate bool) {
	queue := &fs.notifications
	if queue.notify == nil || fs.isClosed || len(queue.changes) == maxNotifications {
		return
	}
	change := filesystem.RemoteChange{Path: cmp.Or(after, before).GetName(), IsCreated: before == nil, IsDeleted: after == nil, IsPrivate: isPrivate}
	if directory := fs.directoryNodes[directoryID]; directory != nil {
		fs.queueResolvedChange(directory.joinPath(""), change)
		return
	}
	queue.unresolved = append(queue.unresolved[max(len(queue.unresolved)+1-maxNotifications, 0):], unresolvedChange{change, directoryID})
	if !queue.isResolving {
		queue.isResolving = true
		fs.spawn(fs.resolveNotifications)
	}
}

func (fs *FileSystem) queueResolvedChange(prefix string, change filesystem.RemoteChange) {
	queue := &fs.notifications
	if change.Path = prefix + change.Path; len(queue.changes) < maxNotifications {
		queue.changes = append(queue.changes, change)
	}
	if !queue.isDelivering {
		queue.isDelivering = true
		fs.spawn(fs.deliverNotifications)
	}
}

// resolveNotifications blocks. It takes the directory of the newest change first, so that a backlog delays no later change.
func (fs *FileSystem) resolveNotifications() {
	queue := &fs.notifications
	for ; len(queue.unresolved) > 0 && !fs.isClosed; fs.sleep(pathLookupInterval) {
		newest := queue.unresolved[len(queue.unresolved)-1]
		prefix, isPrivate := fs.fetchDirectoryPath(namespace.NewKey(newest.directoryID, newest.Path))
		fs.resolveChanges(newest.directoryID, prefix, isPrivate)
	}
	queue.unresolved, queue.isResolving = nil, false
}

// resolveChanges queues the unresolved changes of directoryID under prefix, or drops them if prefix is empty.
func (fs *FileSystem) resolveChanges(directoryID, prefix string, isPrivate bool) {
	fs.notifications.unresolved = slices.DeleteFunc(fs.notifications.unresolved, func(change unresolvedChange) bool {
		if change.directoryID == directoryID && prefix != "" {
			change.IsPrivate = isPrivate
			fs.queueResolvedChange(prefix, change.RemoteChange)
		}
		return change.directoryID == directoryID
	})
}

// flushUnresolvedChanges follows the creation of a directory's node, so that a watch that begins later gets no earlier change.
func (fs *FileSystem) flushUnresolvedChanges(directory *node) {
	if len(fs.notifications.unresolved) > 0 {
		fs.spawn(func() { // the node is linked by then
			fs.resolveChanges(directory.inode.GetFileId(), directory.joinPath(""), !fs.hasPublicPath(directory))
		})
	}
}

// fetchDirectoryPath blocks. It returns the path of the directory of key with a final slash, or "" if it is unknown.
// isPrivate is set unless everybody may list it and those above it.
func (fs *FileSystem) fetchDirectoryPath(key namespace.Key) (prefix string, isPrivate bool) {
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
	response, err := fs.call(&operation{}, fs.getShard(key.DirectoryID), request, callTimeout)
	if err != nil {
		return "", false
	}
	for _, ancestor := range response.GetLookup().GetPath() {
		directory := fs.catalog.Get(namespace.DecodeKey(ancestor)).GetInode()
		if directory == nil {
			return "", false
		}
		prefix, isPrivate = prefix+directory.GetName()+"/", isPrivate || restrictsListing(directory)
	}
	return prefix, isPrivate
}

func (fs *FileSystem) deliverNotifications() {
	queue := &fs.notifications
	for len(queue.changes) > 0 && queue.notify != nil {
		change, notify := queue.changes[0], queue.notify
		queue.changes = queue.changes[1:]
		if fs.runUnlocked(func() error { notify(change); return nil }) != nil {
			return
		}
	}
	queue.changes, queue.isDelivering = nil, false
}
