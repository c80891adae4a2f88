package vfs

import (
	"cmp"
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

// maxLogRecords bounds the memory of an office that is cut off.
const maxLogRecords = 1_000_000

// intent says why an operation locks a name.
type intent int

const (
	intentChange     intent = iota // remove the name
	intentMake                     // put anything but a regular file there; the name is neither temporary nor a companion
	intentPlaceFile                // rename a regular file to the name
	intentOpen                     // open or create a file for writing
	intentAttributes               // Samba sets attributes as root on behalf of the session's user
)

// lockedName is a name that an operation may change until it releases the mutex for good.
type lockedName struct {
	directory *node
	spelling  string
	key       namespace.Key
	intent    intent
	source    namespace.Key // of a file that is renamed to the name

	fence      uint64 // 0 if the name is used without a lease
	role       editsession.Role
	isBackup   bool // admitted without a lease by mayChangeAsBackup
	isFileLock bool // the operation is flock(2)
	wasAbsent  bool // see expectsAbsence
	wasBranch  bool // the name had a branch when the operation was admitted
	// followsSaveStep stays set while the operation waits, since the client can take no other step meanwhile.
	followsSaveStep bool
	// isTermUnconfirmed says that the standby has not vouched for the lease, so this machine's clock may have been frozen.
	isTermUnconfirmed bool
}

func newName(directory *node, spelling string, purpose intent) *lockedName {
	return &lockedName{directory: directory, spelling: spelling, key: namespace.NewKey(directory.inode.GetFileId(), spelling), intent: purpose}
}

// hasLostDirectory reports whether this office has removed the name's directory, or given it a new ID.
func (n *lockedName) hasLostDirectory() bool {
	return n.directory != nil && (n.directory.link == linkRemoved || n.directory.inode.GetFileId() != n.key.DirectoryID)
}

// lockNames blocks until op may change all of names. It takes them in the order of their lease keys and holds no later name
// while it waits, so two offices cannot deadlock. It returns ErrStale if a name then differs from what the caller has checked.
func (fs *FileSystem) lockNames(op *operation, names ...*lockedName) error {
	if fs.log.Len() >= maxLogRecords {
		return content.ErrNoSpace
	}
	names = slices.SortedFunc(slices.Values(names), func(a, b *lockedName) int {
		return cmp.Or(fs.findLeaseKey(a.key).Compare(fs.findLeaseKey(b.key)), a.key.Compare(b.key))
	})
	for _, name := range names {
		fs.noteRetry(op, name.key)
		fs.sustainSessions(op, name.key)
		name.wasAbsent = name.wasAbsent || fs.expectsAbsence(op, name)
	}
	for _, name := range names {
		if err := fs.verifySymlinks(op, name); err != nil {
			return err
		}
	}
	for {
		fs.unlockNames(op)
		for _, name := range names {
			if err := fs.lockName(op, name); errors.Is(err, filesystem.ErrStale) || err == nil && name.hasLostDirectory() {
				return fs.expectPathRetry(op, name)
			} else if err != nil {
				return err
			}
			if err := fs.enterMutex(op, name); err != nil {
				return err
			}
		}
		if !slices.ContainsFunc(names, fs.hasLockLapsed) {
			fs.finishPathRetry(op)
			fs.noteUnexpectedFiles(op, names)
			if unchecked := fs.findUncheckedName(op, names); unchecked != nil {
				return fs.expectRetry(op, unchecked.key, 0)
			}
			if op.IsDryRun {
				return fs.finishDryRun(op, names)
			}
			return nil
		}
	}
}

// hasLockLapsed reports whether the grounds for a lock vanished while the mutex was released.
func (fs *FileSystem) hasLockLapsed(name *lockedName) bool {
	switch {
	case name.hasLostDirectory(), name.intent == intentOpen && !name.wasBranch && fs.hasBranch(name.key):
		return true
	case fs.getSession(name.key) != nil || (name.role != editsession.Document || name.isBackup) && name.fence == 0:
		return false
	case name.fence == 0:
		return !fs.isProvisional(name.key) && !fs.isOnBranch(name.key)
	}
	return fs.leases.GetFence(name.key) != name.fence
}

// hasBranch reports whether key has an edit session that has lost its lease.
func (fs *FileSystem) hasBranch(key namespace.Key) bool {
	edited := fs.getSession(key)
	return edited != nil && edited.IsBranch()
}

func (fs *FileSystem) markNameLocked(op *operation, key namespace.Key) {
	fs.nameLockCounts[key]++
	op.lockedKeys = append(op.lockedKeys, key)
	fs.invalidateLocalChange(op, key)
}

func (fs *FileSystem) unlockLastName(op *operation) {
	key := op.lockedKeys[len(op.lockedKeys)-1]
	op.lockedKeys = op.lockedKeys[:len(op.lockedKeys)-1]
	fs.invalidateLocalChange(op, key)
	fs.noteUnlock(key)
	if fs.nameLockCounts[key]--; fs.nameLockCounts[key] == 0 {
		delete(fs.nameLockCounts, key)
		if left := fs.getSession(key); left != nil && len(left.Members) == 0 {
			fs.endSession(left)
		}
	}
	if fs.recalls[key] != nil {
		if held := fs.leases.Get(key); held != nil {
			held.ReservedUntil = 0
		}
		fs.changed.Broadcast()
	}
}

func (fs *FileSystem) unlockNames(op *operation) {
	for len(op.lockedKeys) > 0 {
		fs.unlockLastName(op)
	}
	fs.unlockSets(op)
}

// lockName blocks until it has locked name, under a lease or under one of the rules that need none.
func (fs *FileSystem) lockName(op *operation, name *lockedName) error {
	key := name.key
	shard := fs.getShard(key.DirectoryID)
	isGranted := false // the hub has confirmed the lease during this operation
	isSetLocked := !fs.isInSet(key)
	for {
		name.fence, name.role, name.isBackup = 0, editsession.Document, false
		needsNoLease, err := fs.classifyName(op, name)
		if err == nil && !needsNoLease {
			needsNoLease, err = fs.followsBranch(op, name)
		}
		if err != nil {
			return err
		}
		if name.wasBranch = fs.hasBranch(key); needsNoLease {
			fs.markNameLocked(op, key)
			return fs.confirmEpoch(op, name)
		}
		fs.sustainTargets(op, key) // a slow save has published its temporary file, which may now wait for a lease
		if !isSetLocked {
			if err := fs.lockSet(op, name); errors.Is(err, filesystem.ErrCutOff) {
				return fs.lockWhileCutOff(op, name)
			} else if err != nil {
				return err
			}
			isSetLocked = true
			continue // the mutex may have been released
		}
		switch {
		case fs.isConnected(shard) && fs.isBehindOthers(key):
			fs.drainName(key)
			fs.drainBranch(key)
			fs.sealGroupHeldByCaller(op, key)
			probe := fs.newStallProbe(key)
			err = fs.waitForHandOff(op, shard, fs.changed, func() bool { return !fs.isBehindOthers(key) || fs.detectStall(probe) })
			// A recall whose commits fail is about to be refused too, and this office then keeps the lease.
			if probe.refusal != nil && (!probe.refusal.Refusal.GetIsCommitFailing() || fs.hasRecordsToBeRejected(key) || fs.isBranchEnding(key)) {
				return probe.refusal
			}
		case fs.coverName(key) != nil && fs.isLeaseValid(key) && !fs.hasRecordsToBeRejected(key):
			name.fence = fs.leases.GetFence(key)
			fs.markNameLocked(op, key)
			if err = fs.confirmLease(op, name, isGranted); errors.Is(err, filesystem.ErrCutOff) {
				return fs.lockWhileCutOff(op, name)
			} else if !errors.Is(err, replica.ErrNotPaired) && !errors.Is(err, replica.ErrTermExpired) {
				return err
			}
			fs.unlockLastName(op)
			err = fs.acquireForUser(op, key)
			isGranted = err == nil
		case fs.isInsideUnsentDirectory(key):
			if err := fs.verifyPath(op, name.directory, 0); err != nil && !errors.Is(err, filesystem.ErrCutOff) {
				return err
			}
			fs.markNameLocked(op, key)
			return fs.confirmEpoch(op, name)
		case fs.leases.Get(key) != nil && fs.catalog.Get(key) != nil && !fs.hasRecordsToBeRejected(key):
			err = fs.waitUntil(op, shard, fs.changed, func() bool { return fs.leases.Get(key) == nil || fs.catalog.Get(key) == nil || fs.isLeaseValid(key) })
		default:
			err = fs.acquireForUser(op, key)
			isGranted = err == nil
		}
		if session := fs.getSession(key); isRefusal(err) && session != nil && session.HasMember(op.UID) && (!name.wasBranch || !session.IsBranch()) {
			fs.markLost(session) // the name went to another office during the wait
			continue
		}
		busy, isBusy := errors.AsType[*filesystem.BusyError](err)
		isHolderUnreachable := isBusy && busy.Refusal.GetUnreachable()
		if (isHolderUnreachable || errors.Is(err, filesystem.ErrCutOff)) && fs.isOwnTemporary(op.UID, key) {
			name.role = editsession.Temporary // a slow save has published it
			return fs.lockWhileCutOff(op, name)
		}
		if isHolderUnreachable && (fs.findDocumentSession(key) != nil && name.role == editsession.Companion || fs.mayChangeAsBackup(op, name)) {
			return fs.lockWhileCutOff(op, name) // neither an owner file nor a backup fails its document
		}
		if errors.Is(err, filesystem.ErrCutOff) {
			if fs.coverName(key) != nil && fs.isLeaseValid(key) && !fs.hasRecordsToBeRejected(key) && name.fence == 0 {
				continue
			}
			return fs.lockWhileCutOff(op, name)
		}
		if err != nil {
			return err
		}
	}
}

// isOwnTemporary reports whether a user has put a file under a temporary name in a save that may still be in progress.
// However long that save has stalled, a file that the hub has never had is nobody else's.
func (fs *FileSystem) isOwnTemporary(uid uint32, key namespace.Key) bool {
	current, last := fs.getView(key), fs.log.GetLast(key)
	placer, isUnpublished := current.entry.GetUser(), last != nil && fs.catalog.Get(key).GetInode() == nil
	if last != nil {
		placer = last.Mutation.GetUser()
	} else if temporary := fs.hints.GetTemporary(key); temporary == nil || temporary.UID != uid || current.entry.GetConflictId() != "" {
		return false // an earlier save has left it, or the hub has placed it
	}
	return current.inode.GetKind() == api.Kind_KIND_FILE && placer.GetOffice() == fs.config.Office && placer.GetUid() == uid &&
		fs.config.Patterns.IsTemporary(key.Name) && (isUnpublished || fs.isEditingBeside(uid, key))
}

// classifyName may block. It applies the rules under which a name is used without asking for its lease.
func (fs *FileSystem) classifyName(op *operation, name *lockedName) (needsNoLease bool, err error) {
	if isAdmitted, err := fs.requestAdmission(op, name); isAdmitted || err != nil {
		return isAdmitted, err
	}
	if name.intent == intentMake {
		return false, nil
	}
	key := name.key
	document := fs.findDocumentSession(key)
	isNewFile := (name.intent == intentOpen || name.intent == intentPlaceFile) && fs.getView(key).inode == nil
	switch {
	case document == nil && fs.isOwnerFileOfClosedDocument(key): // LibreOffice creates it before it opens the document
		name.role = editsession.Companion
		return false, nil
	case document != nil && fs.config.Patterns.IsOwnerFile(key.Name):
		// Its creation must succeed in one office only. The lease has usually come with the document's.
		name.role = editsession.Companion
		fs.updateLoss(document)
		return !isNewFile || document.IsBranch(), nil
	case document != nil && document.HasMember(op.UID) && name.intent != intentOpen:
		name.role = editsession.Companion
		// Another office may be editing the backup. Its lease has usually come with the document's.
		if fs.updateLoss(document); fs.getLiveInode(key) != nil && fs.coverName(key) == nil && !document.IsBranch() {
			return false, nil
		}
	case fs.isUnpublishedTemporary(key) || isNewFile && fs.getSession(key) == nil && fs.isTemporaryName(op.UID, key):
		name.role = editsession.Temporary
	}
	return name.role != editsession.Document, nil
}

// isOwnerFileOfClosedDocument reports whether key is an owner file even if no document has an edit session.
// A file such as "~$x.xlsx" is a document itself if there is no "x.xlsx".
func (fs *FileSystem) isOwnerFileOfClosedDocument(key namespace.Key) bool {
	if !fs.config.Patterns.HasOwnerPrefix(key.Name) {
		return false
	}
	document := namespace.Key{DirectoryID: key.DirectoryID, Name: fs.config.Patterns.FindOwnedDocument(key.Name)}
	return document.Name == "" || fs.getLiveInode(document) != nil
}

// requestAdmission may block. It reports whether the edit session on name, if there is one, lets op proceed without a lease.
func (fs *FileSystem) requestAdmission(op *operation, name *lockedName) (isAdmitted bool, err error) {
	shard := fs.getShard(name.key.DirectoryID)
	// The answer to a write-open of a branch depends on whether the link works, and on handles that are about to be released.
	if err := fs.waitUntil(op, nil, fs.changed, func() bool {
		edited := fs.getSession(name.key)
		if edited == nil {
			return true
		}
		name.followsSaveStep = name.followsSaveStep || name.intent == intentOpen && fs.followsSaveStep(op, edited)
		if fs.updateLoss(edited); edited.IsBranch() && edited.isPlaceholder() {
			fs.endSession(edited)
		}
		switch {
		case name.intent != intentOpen:
			return true
		case !fs.isConnected(shard): // a handle that its client has closed must not admit the next one
			return name.followsSaveStep || !fs.mayHaveExpired(shard) || !edited.hasWriterOf(op.Client) ||
				!edited.isBeingReleased() && (!fs.isBeingClosed(edited) || fs.now()-op.start > maxHandOffDelay)
		}
		return !edited.IsBranch() || fs.isOpen(shard) && (!fs.isBeingClosed(edited) || fs.now()-op.start > releaseGrace)
	}); err != nil {
		return false, err
	}
	edited := fs.getSession(name.key)
	if edited == nil {
		return false, nil
	}
	event := editsession.Event{Kind: editsession.RequestChange, UID: op.UID, Hints: fs.adviseSession(edited)}
	switch name.intent {
	case intentAttributes:
		event.Kind = editsession.RequestAttributes
	case intentOpen:
		isOnBranch, _ := fs.followsBranch(op, name) // lockName reports a refusal
		event = fs.newOpenRequest(op, edited, name.followsSaveStep || isOnBranch)
		// A restored hub renews the term of an office before it serves it.
		event.MayBeExpired = !event.IsConnected && (fs.mayHaveExpired(shard) || shard.hasListedLeases && fs.leases.GetFence(name.key) != edited.Fence)
		event.IsLatest = edited.IsBranch() && fs.isDescendedFrom(edited, fs.catalog.Get(name.key))
	}
	switch fs.stepSession(edited, event) {
	case editsession.Refuse:
		return false, &filesystem.BusyError{Refusal: edited.newRefusal()}
	case editsession.Admit:
		if edited.IsBranch() && name.intent == intentOpen && slices.Contains(edited.unconfirmedUIDs, op.UID) {
			return false, &filesystem.BusyError{Refusal: edited.newRefusal()}
		}
		name.role = edited.Role
		return true, nil
	}
	return false, nil
}

// newOpenRequest returns the event for a write-open of edited by op.
func (fs *FileSystem) newOpenRequest(op *operation, edited *editSession, followsSaveStep bool) editsession.Event {
	request := editsession.Event{Kind: editsession.RequestOpen, UID: op.UID, Hints: fs.adviseSession(edited)}
	request.IsConnected, request.HasClientHandle = fs.isConnected(fs.getShard(edited.Key.DirectoryID)), edited.hasWriterOf(op.Client)
	request.FollowsSaveStep = followsSaveStep
	return request
}

// isBehindOthers reports whether a new lock on key must wait for a hand-off, or for the outcome of
// saves that will not become the head.
func (fs *FileSystem) isBehindOthers(key namespace.Key) bool {
	running := fs.recalls[key]
	return running != nil && running.isAccepted || fs.hasRecordsToBeRejected(key) || fs.isBranchEnding(key)
}

// sealGroupHeldByCaller precedes a wait of op for the commits of key. A group that also removes another name is
// held back for the next step of that name's session, which its user cannot take until op returns.
func (fs *FileSystem) sealGroupHeldByCaller(op *operation, key namespace.Key) {
	last := fs.log.GetLast(key)
	if last != nil && slices.ContainsFunc(last.Group().Records, func(record *oplog.Record) bool {
		holder := fs.getSession(record.Key())
		return record.IsDeletion() && record.Key() != key && holder != nil && holder.HasMember(op.UID)
	}) {
		fs.log.Seal(last.Group())
	}
}

// hasRecordsToBeRejected reports whether key has uncommitted records of an ended session that the hub will reject,
// or an rmdir, which it may refuse. Opening them would not show the latest commit.
func (fs *FileSystem) hasRecordsToBeRejected(key namespace.Key) bool {
	queue := fs.log.GetQueue(key)
	if len(queue) == 0 || fs.getSession(key) != nil {
		return false
	}
	if entry := fs.catalog.Get(key); entry != nil && !isDirectory(queue[0].Mutation.GetInode()) &&
		entry.GetVersionId() != queue[0].Mutation.GetBaseVersionId() && !fs.isUncommittedVersion(key, entry.GetVersionId()) {
		return true
	}
	return slices.ContainsFunc(queue, func(record *oplog.Record) bool {
		fence := record.Mutation.GetFence()
		return record.Mutation.GetMode() != api.Mutation_NORMAL || record.RemovedDirectoryID != "" || fence != 0 && fence != fs.leases.GetFence(key)
	})
}

// isUncommittedVersion reports whether a record of key has versionID. The feed can bring a version
// before its commit's response does.
func (fs *FileSystem) isUncommittedVersion(key namespace.Key, versionID string) bool {
	return slices.ContainsFunc(fs.log.GetQueue(key), func(record *oplog.Record) bool {
		return record.Group().OperationID != "" && record.Mutation.GetVersionId() == versionID
	})
}

// isInsideUnsentDirectory reports whether key is a new name in a directory that no other office can know of yet.
func (fs *FileSystem) isInsideUnsentDirectory(key namespace.Key) bool {
	parent := fs.log.GetNewDirectory(key.DirectoryID)
	return parent != nil && parent.Group().OperationID == "" && fs.isProvisional(key)
}

// isProvisional reports whether key has never existed at the hub as far as this office knows.
func (fs *FileSystem) isProvisional(key namespace.Key) bool {
	entry := fs.catalog.Get(key)
	return entry != nil && entry.GetInode() == nil && !slices.ContainsFunc(fs.log.GetQueue(key), func(record *oplog.Record) bool {
		return record.Mutation.GetFence() != 0 || record.Mutation.GetMode() != api.Mutation_NORMAL || record.Group().OperationID != ""
	})
}

// lockWhileCutOff lets open edit sessions keep saving, and new names be created provisionally.
func (fs *FileSystem) lockWhileCutOff(op *operation, name *lockedName) error {
	session := fs.getSession(name.key)
	mayContinue := session != nil && session.HasMember(op.UID) && !slices.Contains(session.unconfirmedUIDs, op.UID)
	if mayContinue && name.intent == intentOpen &&
		(fs.mayHaveExpired(fs.getShard(name.key.DirectoryID)) || name.isTermUnconfirmed && !session.IsOpenBy(op.UID)) {
		request := fs.newOpenRequest(op, session, name.followsSaveStep || fs.followsSaveStep(op, session))
		request.IsConnected = false // the call has failed to reach the hub, so another office may have committed
		mayContinue = session.MayReopen(request)
	}
	switch {
	case mayContinue, name.role != editsession.Document && !fs.isForeignOwnerFile(name):
	case fs.mayChangeAsBackup(op, name):
		name.isBackup = true
	case !fs.isProvisional(name.key) || session != nil && session.Fence != 0:
		return fs.findCutOffCause(name.key)
	default:
		// An expired lease on the absent name must not make the new file look leased.
		if held := fs.leases.Get(name.key); held != nil {
			fs.surrenderLeases(held.Ref)
		}
	}
	name.fence = 0
	fs.markNameLocked(op, name.key)
	return fs.confirmEpoch(op, name)
}

// findCutOffCause may block. It returns replica.ErrNoQuorum if the lease on key is valid and no second party is left
// to confirm it, and otherwise filesystem.ErrCutOff.
func (fs *FileSystem) findCutOffCause(key namespace.Key) error {
	if fs.primaryTerm.State().Mode != replica.ModePaired && fs.isLeaseValid(key) {
		if err := fs.runUnlocked(func() error { return fs.primaryTerm.Confirm(replica.ClockReading{}, 0) }); errors.Is(err, replica.ErrNoQuorum) {
			return err
		}
	}
	return filesystem.ErrCutOff
}

// isForeignOwnerFile reports whether name is a committed file that only looks like a companion of one of this office's edits.
func (fs *FileSystem) isForeignOwnerFile(name *lockedName) bool {
	return name.role == editsession.Companion && fs.findDocumentSession(name.key) == nil && fs.log.GetLast(name.key) == nil &&
		fs.getView(name.key).inode != nil
}

// acquireForUser blocks on the lease for op.
func (fs *FileSystem) acquireForUser(op *operation, key namespace.Key) error {
	if !fs.isConnected(fs.getShard(key.DirectoryID)) {
		return filesystem.ErrCutOff
	}
	fs.blockingCallCount++
	return fs.acquireLease(op, key, op.user)
}

// confirmLease blocks until a second party agrees that the lease is valid, and the path still leads to the name.
func (fs *FileSystem) confirmLease(op *operation, name *lockedName, isGranted bool) error {
	if !isGranted {
		shard := fs.getShard(name.key.DirectoryID)
		standby, term := shard.term.StandbyStart, shard.term.GetStandbyDuration()
		if err := fs.confirmAtStandby(op, name, standby, term); err != nil {
			name.isTermUnconfirmed = true
			// A standby that has merely restarted cannot vouch for the term either.
			if standby == shard.term.StandbyStart && fs.hasStandbyPassedTerm(shard) {
				fs.endTerm(shard)
			}
			return err
		}
	}
	// No directory moves above an unexpired lease unless its holder has acknowledged the announcement.
	movableUntil := fs.getShard(name.key.DirectoryID).revivalTime
	if isGranted {
		movableUntil = fs.now()
	}
	if err := fs.confirmDirectory(op, name); err != nil {
		return err
	}
	if err := fs.replicateOpening(op, name); err != nil {
		return err
	}
	return fs.verifyPath(op, name.directory, movableUntil)
}

// confirmEpoch may block. An operation that needs no lease still needs a second party.
func (fs *FileSystem) confirmEpoch(op *operation, name *lockedName) error {
	if name.intent != intentOpen && fs.primaryTerm.State().Mode != replica.ModeAlone {
		return nil // the operation waits until it is durable in two places
	}
	err := fs.confirmAtStandby(op, name, replica.ClockReading{}, 0)
	if errors.Is(err, replica.ErrNotPaired) {
		return fs.replicateOpening(op, name)
	}
	return err
}
