package vfs

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/savehint"
)

type editSessionTable struct {
	sessions             *editsession.Table[*editSession]
	hints                savehint.Tracker
	openings             map[namespace.Key][]*opening
	expectedRetries      map[namespace.Key][]*expectedRetry
	areIdleTimersRunning bool
}

// editSession is an edit session, with the versions and handles that belong to it. Only stepSession changes its State.
type editSession struct {
	editsession.Session
	saveEvidence
	// id is new in each primary term. The hub orders an edit session's saves by sequence number, and two machines
	// that continued the same ID could each make the other's saves look like duplicates.
	id       string
	user     *api.User
	hasSaved bool
	// beganAbsent says that the name had no file when the edit session began. It is not stored.
	beganAbsent bool
	// head is what the name holds for this edit session, apart from uncommitted records. The feed does not change it.
	head        *api.Entry
	encodedHead headEncoding
	// replaced is the document that this edit session last removed from the name.
	replaced *api.Inode
	// epochPosition is the api.Mutation.EpochPosition of its records.
	epochPosition uint64
	// rejectedRestrictions are the directories above the name, as a user had restricted them before the hub rejected that.
	rejectedRestrictions []*api.Inode
	// idsBySaver holds the ID under which each user has last saved, by UID.
	idsBySaver map[uint32]saverID
	// unconfirmedUIDs are the members whose write-open may not have returned before a failover. They keep the lock,
	// but need a valid lease to open the file.
	unconfirmedUIDs []uint32

	writers          []*handle
	timers           map[uint32]*savehint.Timer // of the members without a handle, by UID
	publicationTimer savehint.Timer             // of a new file
	isRemovalAwaited bool                       // by the next holder of a mutex
	openTime         int64
	activityTime     time.Duration
	beginTime        time.Duration // in this primary term
	hasOtherMembers  atomic.Bool   // the file set of the name has other files, or findOtherMembers is running
	needsMemberProbe bool
}

// isPlaceholder reports whether the edit session only keeps the lock on a new file that a failover has lost.
// It must not hide a file that another office creates after the lease has expired.
func (s *editSession) isPlaceholder() bool {
	return s.head.GetInode() == nil && s.HasFileOpen() && !s.HasHandle() && !s.hasSaved && s.Content == editsession.Intact
}

// hasOnlyNewFile reports whether the edit session has neither found a file under its name nor replaced one.
func (s *editSession) hasOnlyNewFile() bool {
	return s.replaced == nil && (s.beganAbsent || s.head.GetInode() == nil)
}

func (s *editSession) hasWriterOf(client filesystem.ClientID) bool {
	return slices.ContainsFunc(s.writers, func(writer *handle) bool { return writer.client == client })
}

func (s *editSession) newRefusal() *api.Refusal {
	return &api.Refusal{User: s.user, OpenTime: s.openTime}
}

// isHeadRejected reports whether head is a save that the hub has kept only as a conflict copy.
func (s *editSession) isHeadRejected() bool { return s.IsBranch() && s.head.GetPosition() == 0 }

func (fs *FileSystem) getSession(key namespace.Key) *editSession { return fs.sessions.Get(key) }

// newSession returns the edit session that op would begin on a locked name.
func (fs *FileSystem) newSession(op *operation, name *lockedName) *editSession {
	begun := &editSession{id: fs.generateID(), user: op.user, openTime: fs.readWallTime(), head: fs.getBaseEntry(name.key), epochPosition: fs.findEpochPosition(name)}
	begun.beganAbsent = fs.getView(name.key).inode == nil
	begun.Session = editsession.Session{
		State: editsession.NewState(name.role, name.fence), Key: name.key,
		Path: name.directory.joinPath(name.spelling), AncestorIDs: name.directory.listAncestorIDs(),
	}
	if fs.isOnBranch(name.key) && !begun.IsAuxiliary() {
		begun.Lease = editsession.Branched
	}
	if former := fs.findSessionAtPath(op.UID, begun.Path); former != nil && !begun.IsAuxiliary() && fs.isSaveOfMovedDocument(op, name, former) {
		// The directory of the user's document has been moved away, so this save is not for the file that has its path now.
		begun.Lease, begun.head = editsession.Branched, former.head
	}
	return begun
}

// isSaveOfMovedDocument reports whether op is a step of a save by the editor of former, whose document had the path of name.
// Any other call is meant for the file that has the path now.
func (fs *FileSystem) isSaveOfMovedDocument(op *operation, name *lockedName, former *editSession) bool {
	if !former.hasWriterOf(op.Client) && former.HasHandle() {
		return false
	}
	if name.intent != intentChange {
		return name.intent == intentPlaceFile
	}
	isRenamedAway := slices.ContainsFunc(op.names, func(other *lockedName) bool {
		isBackup := fs.config.Patterns.IsBackup
		return other.key != name.key && !isBackup(other.key.Name, name.key.Name) && !isBackup(other.directory.key.Name, name.key.Name)
	})
	return !isRenamedAway && slices.ContainsFunc(fs.hints.ListTemporaries(name.key.DirectoryID, op.UID), func(temporary *savehint.Temporary) bool {
		return temporary.Client == uint64(op.Client) && temporary.MayReplace(name.key)
	})
}

// joinSession returns the edit session on a locked name, and begins one if there is none.
func (fs *FileSystem) joinSession(op *operation, name *lockedName) *editSession {
	joined := fs.getSession(name.key)
	if joined == nil {
		if joined = fs.newSession(op, name); op.opening != nil {
			joined.openTime, joined.encodedHead = op.opening.session.openTime, op.opening.session.encodedHead
		}
		fs.indexSession(joined)
	}
	// The handle of a write-open adds a new member, with one stored record instead of two.
	if joined.HasMember(op.UID) || name.intent != intentOpen && (name.intent != intentAttributes || len(joined.Members) == 0) {
		fs.notifySession(joined, editsession.Join, op.UID)
	}
	if index := slices.Index(joined.unconfirmedUIDs, op.UID); index >= 0 && name.intent != intentAttributes {
		joined.unconfirmedUIDs = slices.Delete(joined.unconfirmedUIDs, index, index+1)
		fs.storeSession(joined)
	}
	fs.noteSessionStep(joined)
	if held := fs.leases.Get(name.key); held != nil {
		held.UseTime, held.ReservedUntil = fs.now(), 0
		for _, companion := range joined.Companions {
			if companionLease := fs.leases.Get(namespace.Key{DirectoryID: name.key.DirectoryID, Name: companion}); companionLease != nil {
				companionLease.UseTime = fs.now()
			}
		}
	}
	return joined
}

// findSessionAtPath returns the edit session of a document that a user opened by path and still has open, or nil.
func (fs *FileSystem) findSessionAtPath(uid uint32, path string) *editSession {
	return fs.sessions.Find(editsession.AtPath(path), func(other *editSession) bool { return other.IsOpenBy(uid) && other.head.GetInode() != nil })
}

func (fs *FileSystem) indexSession(added *editSession) {
	added.Companions, added.Shard = fs.config.Patterns.ListCompanions(added.Key.Name), fs.getShard(added.Key.DirectoryID).index
	added.timers = map[uint32]*savehint.Timer{}
	fs.sessions.Put(&added.Session, added)
	fs.noteSessionBegin(added)
}

// endSession ends an edit session that has no handle, whatever its hints say.
func (fs *FileSystem) endSession(ended *editSession) {
	fs.notifySession(ended, editsession.Terminate, 0)
}

func (fs *FileSystem) endSessionIfUnused(key namespace.Key) {
	if unused := fs.getSession(key); unused != nil && !unused.HasFileOpen() {
		fs.stepSession(unused, editsession.Event{Kind: editsession.Recall, Hints: fs.adviseSession(unused)})
	}
}

// dropSession carries out editsession.End.
func (fs *FileSystem) dropSession(ended *editSession) {
	fs.noteUnfinishedSave(ended)
	fs.sessions.Remove(&ended.Session)
	fs.hints.Stop(&ended.publicationTimer, fs.now())
	fs.storeSession(ended)
	fs.changed.Broadcast()
	fs.noteSessionEnd(ended)
	fs.noteUnlock(ended.Key)
	fs.returnIfMigratory(ended.Key)
}

// findLastDocument returns the last file that a session's name has held.
func (fs *FileSystem) findLastDocument(session *editSession) view {
	for _, record := range slices.Backward(fs.log.GetQueue(session.Key)) {
		if !record.IsDeletion() {
			return view{inode: record.Mutation.GetInode(), draft: record.Draft, versionID: record.Mutation.GetVersionId(), entry: session.head, isUncommitted: true}
		}
	}
	head := session.head
	return view{
		inode: head.GetInode(), draft: content.NewDraft(head.GetInode().GetContent()), versionID: head.GetVersionId(), entry: head,
		isRejected: session.isHeadRejected(),
	}
}

// isInUse reports whether an edit session refuses other offices.
func (fs *FileSystem) isInUse(candidate *editSession) bool {
	return candidate.HasFileOpen() || candidate.IsInUse(fs.adviseSession(candidate))
}

// isDocumentMissing reports whether the session has renamed away or deleted its name, and not yet replaced it.
func (fs *FileSystem) isDocumentMissing(session *editSession) bool {
	last := fs.log.GetLast(session.Key)
	return last != nil && last.IsDeletion() && !last.Group().IsSealed
}

func (fs *FileSystem) isUnpublishedTemporary(key namespace.Key) bool {
	if session := fs.getSession(key); session != nil {
		return session.IsTemporary()
	}
	last := fs.log.GetLast(key)
	return last != nil && last.IsTemporary && !last.Group().IsSealed
}

// findDocumentSession returns the edit session of the document that key is a companion of, or nil.
func (fs *FileSystem) findDocumentSession(key namespace.Key) *editSession {
	return fs.sessions.Find(editsession.WithCompanion(key), nil)
}

// findUserOfName returns the session that has key in use, itself or as a companion, or nil.
func (fs *FileSystem) findUserOfName(key namespace.Key) *editSession {
	for _, session := range []*editSession{fs.getSession(key), fs.findDocumentSession(key)} {
		if session != nil && fs.isInUse(session) {
			return session
		}
	}
	return nil
}

// findSessionBeneath returns an edit session in use below a directory that is not exempt's, or nil.
func (fs *FileSystem) findSessionBeneath(directoryID string, exempt *api.User) *editSession {
	return fs.sessions.Find(editsession.Beneath(directoryID), func(edited *editSession) bool {
		directory := fs.directoryNodes[edited.Key.DirectoryID] // another office may have moved it during an outage
		return (directory == nil || slices.Contains(directory.listAncestorIDs(), directoryID)) &&
			(exempt == nil || exempt.GetUid() != edited.user.GetUid()) && fs.isInUse(edited)
	})
}

// updateSessionPaths follows this office's move of a directory.
func (fs *FileSystem) updateSessionPaths(directoryID string) {
	directory := fs.directoryNodes[directoryID]
	for _, moved := range fs.sessions.List(editsession.Beneath(directoryID)) {
		// A recovered edit session has no node for its own directory.
		depth, components := slices.Index(moved.AncestorIDs, directoryID), strings.Split(moved.Path, "/")
		if own := fs.directoryNodes[moved.Key.DirectoryID]; own != nil {
			moved.Path, moved.AncestorIDs = own.joinPath(path.Base(moved.Path)), own.listAncestorIDs()
		} else if directory != nil && depth < len(components) {
			moved.Path = directory.joinPath(path.Join(components[len(components)-1-depth:]...))
			moved.AncestorIDs = slices.Concat(moved.AncestorIDs[:depth], directory.listAncestorIDs())
		}
		fs.sessions.Put(&moved.Session, moved)
		fs.storeSession(moved)
	}
}

// isDescendedFrom reports whether entry is the session's base or one of its own versions.
func (fs *FileSystem) isDescendedFrom(session *editSession, entry *api.Entry) bool {
	return session.head.GetVersionId() == entry.GetVersionId() || fs.isUncommittedVersion(session.Key, entry.GetVersionId())
}

// updateLoss makes an edit session a branch if its lease has been revoked.
func (fs *FileSystem) updateLoss(edited *editSession) {
	if edited.Lease == editsession.Leased && fs.getShard(edited.Key.DirectoryID).hasListedLeases && fs.leases.GetFence(edited.Key) != edited.Fence {
		fs.markLost(edited)
	}
}

func (fs *FileSystem) markLost(lost *editSession) { fs.notifySession(lost, editsession.LoseLease, 0) }

// listLocalNames returns the sorted names of a directory that have an edit session or uncommitted records.
func (fs *FileSystem) listLocalNames(directoryID string) []string {
	names := fs.log.ListNames(directoryID)
	for edited := range fs.sessions.Select(editsession.InDirectory(directoryID)) {
		names = append(names, edited.Key.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
