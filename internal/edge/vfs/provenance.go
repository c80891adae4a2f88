package vfs

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

// This file passes the file operations to package provenance, and its verdicts to the mutations.

// trackedHandle is a handle's part in that.
type trackedHandle struct {
	path         clientPath // at the open
	openedKey    namespace.Key
	openedParent *node
	departures   []departure        // that the open may have overlapped
	access       *provenance.Access // shared by one client's write handles on a node; nil for a version from the history
	isWriteOnly  bool
	usesLog      bool // the client has written through the handle while it had the file's write-ahead log open
	isCached     bool // the kernel may serve reads, and none has arrived yet
	// hasUnconfirmedLoad says that the client has loaded an empty version, unless it writes through the handle.
	hasUnconfirmedLoad bool
	// cachedReads is set if the client has a cache, and is shared by its handles on a node as that cache is.
	// Its reads prove nothing, because it reads ahead of its program.
	cachedReads *provenance.Access
	claim       *inodeClaim // set with cachedReads
	// formerName stands for the name that another client has renamed the file from. It is in no table.
	formerName *node
	loadedHandle
}

// getContentID also identifies a symlink or an imported file.
func getContentID(inode *api.Inode) string { return cmp.Or(inode.GetContentId(), inode.GetFileId()) }

func (fs *FileSystem) describeVersion(uid uint32, inode *api.Inode, size uint64) provenance.Version {
	return provenance.Version{ContentID: getContentID(inode), Size: size, IsBlind: inode.GetBlind(), IsOwn: fs.isAuthor(uid, inode)}
}

func (fs *FileSystem) isAuthor(uid uint32, inode *api.Inode) bool {
	return inode.GetAuthor().GetOffice() == fs.config.Office && inode.GetAuthor().GetUid() == uid
}

// describeOpenVersion returns the version that a handle reads.
func (fs *FileSystem) describeOpenVersion(reader *handle) provenance.Version {
	read := reader.node
	version := fs.describeVersion(reader.uid, read.inode, read.file.Size())
	version.HeadContentID = version.ContentID
	if read.link != linkCurrent {
		version.HeadContentID = fs.describeHead(reader.uid, read.key).ContentID
	}
	if entry := fs.getView(read.key).entry; getContentID(entry.GetInode()) == version.ContentID && entry.GetUser().GetOffice() != fs.config.Office {
		shard := fs.getShard(read.key.DirectoryID)
		if !fs.hasRecentContact(shard) {
			shard.outages.NoteInterruption()
		}
		version.IsFromOutage = shard.outages.Contains(entry.GetPosition())
	}
	return version
}

// describeHead returns the last acknowledged version of a name.
func (fs *FileSystem) describeHead(uid uint32, key namespace.Key) provenance.Version {
	current := fs.getView(key)
	if linked := fs.linkedNodes[key]; linked != nil && linked.flushed != nil {
		current = view{inode: linked.flushed.Mutation.GetInode(), draft: linked.flushed.Draft, versionID: linked.flushed.Mutation.GetVersionId()}
	}
	head := fs.describeVersion(uid, current.inode, current.getSize())
	head.ID, head.IsSymlink = current.versionID, current.inode.GetKind() == api.Kind_KIND_SYMLINK
	head.IsCommitted = current.entry.GetInode() != nil
	if session := fs.getSession(key); current.inode.GetBackup() && session != nil && session.IsCompanion() && !fs.isRenamedLikeBackup(key.Name, current.inode) {
		head.Size = 0 // it has been judged under its document's name
	}
	return head
}

func (fs *FileSystem) describeSave(saver filesystem.Caller, name *lockedName, start *api.Stamp) provenance.Save {
	uid, client := saver.UID, saver.Client
	save := provenance.Save{
		Client: uint64(client), IsRemote: saver.IsRemote, Head: fs.describeHead(uid, name.key), Start: start, Term: fs.knowledge.stampTerm,
		MayLackRecords: fs.mayLackKnowledge(), ServiceHour: fs.knowledge.serviceClock.GetHours(),
	}
	session := fs.getSession(name.key)
	save.Fence, save.IsBranch = fs.getSessionFence(name.key), session != nil && session.IsBranch()
	save.WasLocal = session != nil && session.wasLocal
	for _, open := range fs.knowledge.clientHandles[clientPath{formatKnowledgeKey(uid, name.directory.joinPath(name.key.Name)), client}] {
		if former := open.node; former.link != linkCurrent && former.key == open.openedKey && former.file.Size() > 0 {
			save.OpenVersions = append(save.OpenVersions, fs.describeVersion(uid, former.inode, former.file.Size()))
		}
	}
	return save
}

// getSessionFence gives a file that exists only in this office provenance.LocalFence, and sets wasLocal.
func (fs *FileSystem) getSessionFence(key namespace.Key) uint64 {
	session := fs.getSession(key)
	switch {
	case session == nil:
		return 0
	case session.Fence == 0 && fs.getView(key).entry.GetInode() == nil,
		session.Lease == editsession.Provisional && !session.IsCompanion() && fs.log.GetLast(key) != nil:
		session.wasLocal = !session.IsCompanion()
		return provenance.LocalFence
	case session.Lease == editsession.Provisional && session.Role == editsession.Document:
		return fs.leases.GetFence(key) // the name was committed under a lease that the office already had
	}
	return session.Fence
}

// hasTemporaryBeside reports whether the last temporary file of a handle's client is still beside its file. The client
// may be about to copy it over that file, and then a read in between is no load.
func (fs *FileSystem) hasTemporaryBeside(reader *handle) bool {
	key := reader.node.key
	temporary, isFound := fs.knowledge.lastTemporaries.Peek(clientDirectory{reader.uid, reader.client, key.DirectoryID})
	return isFound && temporary != key && fs.getLiveInode(temporary) != nil
}

// trackHandle starts to follow a new handle, which is not yet among its node's writers.
func (fs *FileSystem) trackHandle(op *operation, opened *handle) {
	file := opened.node
	opened.path = clientPath{formatKnowledgeKey(op.UID, file.parent.joinPath(file.key.Name)), op.Client}
	opened.openedKey, opened.openedParent, opened.access = file.key, file.parent, provenance.NewAccess(getContentID(file.inode))
	file.openedVersionNumber = cmp.Or(file.openedVersionNumber, file.getFormerVersionNumber())
	opened.departures = listOverlappingDepartures(op, file)
	opened.setFormerName(op)
	if !opened.isWriter() || op.readsContent && !opened.isWriteOnly {
		fs.noteEmptyLoad(opened)
	}
	if op.Client == 0 {
		return
	}
	fs.knowledge.clientHandles[opened.path] = append(fs.knowledge.clientHandles[opened.path], opened)
	fs.trackMember(opened)
	if opened.isWriter() && fs.config.Patterns.IsTemporary(file.key.Name) {
		fs.knowledge.lastTemporaries.Add(clientDirectory{op.UID, op.Client, file.key.DirectoryID}, file.key)
	}
	for _, writer := range file.writers {
		if opened.isWriter() && writer.uid == op.UID && writer.client == op.Client {
			opened.access = writer.access
		}
	}
}

// noteEmptyLoad follows an open with read access. If the head is an empty document, the client knows its size and sends no read.
func (fs *FileSystem) noteEmptyLoad(reader *handle) {
	read := reader.node
	if read.link != linkCurrent || read.file.Size() > 0 || namespace.IsJournalName(read.key.Name) || fs.config.Patterns.IsLockFile(read.key.Name) {
		return
	}
	if head := fs.describeHead(reader.uid, read.key); head.Size == 0 && head.ContentID == getContentID(read.inode) {
		fs.updateKnowledge(reader.uid, read.parent, read.key.Name, func(record provenance.Record) {
			reader.hasUnconfirmedLoad = record.NoteEmptyLoad(uint64(reader.client), head, reader.isWriter(), fs.newStamp())
		})
		fs.updateFormerKnowledge(reader, func(record provenance.Record, version provenance.Version) {
			record.NoteEmptyLoad(uint64(reader.client), version, reader.isWriter(), fs.newStamp())
		})
	}
}

func (fs *FileSystem) untrackHandle(closed *handle) {
	if file := closed.node; closed.hasUnconfirmedLoad && file.link == linkCurrent && closed.access.IsUnchanged() {
		fs.updateKnowledge(closed.uid, file.parent, file.key.Name, func(record provenance.Record) {
			record.ConfirmEmptyLoad(uint64(closed.client))
		})
	}
	fs.releaseClaim(closed.claim)
	fs.untrackMember(closed)
	handles := fs.knowledge.clientHandles
	if handles[closed.path] = slices.DeleteFunc(handles[closed.path], func(open *handle) bool { return open == closed }); len(handles[closed.path]) == 0 {
		delete(handles, closed.path)
	}
}

// trackReader is trackHandle for a read-only handle.
func (fs *FileSystem) trackReader(op *operation, reader *handle) (needsDirectIO bool) {
	read := reader.node
	if read.link == linkHistoric {
		return false
	}
	fs.trackHandle(op, reader)
	fs.updateKnowledge(op.UID, read.parent, read.key.Name, func(record provenance.Record) {
		needsDirectIO = record.NoteOpen(uint64(op.Client), fs.describeOpenVersion(reader), read.mayBeCached, fs.newStamp())
	})
	fs.updateFormerKnowledge(reader, func(record provenance.Record, version provenance.Version) {
		needsDirectIO = record.NoteOpen(uint64(op.Client), version, read.mayBeCached, fs.newStamp()) || needsDirectIO
	})
	if source, _ := fs.findRenameSource(reader); source != nil && !fs.isAuthor(op.UID, read.inode) {
		needsDirectIO = true // the kernel's cache would hide its reads
	}
	reader.isCached = !needsDirectIO && !read.mayBeCached
	return needsDirectIO
}

// noteRead records a successful read of the range [start, end).
func (fs *FileSystem) noteRead(reader *handle, start, end uint64) {
	read := reader.node
	if reader.access == nil || reader.isAppend || read.file == nil {
		return
	}
	if isPastHalf := start <= read.file.Size()/2 && read.file.Size()/2 < end; start == 0 || isPastHalf {
		fs.noteUnsavedRead(reader, isPastHalf)
	}
	isChanging := len(read.unsavedWriters) > 0 || read.isSaving || read.activeWriteCount > 0
	isFirstRead := reader.access.GetFirstRead() == nil
	isLearned := reader.access.NoteRead(getContentID(read.inode), read.file.Size(), start, end, isChanging, fs.newStamp())
	if reader.cachedReads != nil {
		isLearned = reader.cachedReads.NoteRead(getContentID(read.inode), read.file.Size(), start, end, isChanging, fs.newStamp()) || isLearned
	}
	if read.mayBeCached = true; !isLearned && !reader.isCached && !isFirstRead {
		return
	}
	client, version := uint64(reader.client), fs.describeOpenVersion(reader)
	fs.noteRenamedRead(reader, version, isLearned)
	fs.updateKnowledge(reader.uid, read.parent, read.key.Name, func(record provenance.Record) {
		switch {
		case !isLearned && !reader.isCached:
			record.NoteSample(client, version)
		case !isLearned:
			record.NoteOpen(client, version, true, fs.newStamp())
		case reader.isWriter() && read.link == linkCurrent:
			fence := fs.getSessionFence(read.key)
			if reader.cachedReads != nil || fs.hasTemporaryBeside(reader) {
				fence = 0
			}
			record.NoteWriterRead(client, version, fence, fs.newStamp())
		default:
			record.NoteRead(client, version, reader.access.GetFirstRead())
		}
	})
	if isLearned { // its program saves to the name that it opened
		fs.updateFormerKnowledge(reader, func(record provenance.Record, version provenance.Version) {
			record.NoteRead(client, version, reader.access.GetFirstRead())
		})
	}
	reader.isCached = false
}

// noteUnsavedRead ends the proof of a client that reads another client's unfinished save.
// That save may never become a version, and the reader's buffer may now derive from it. If isPastHalf is set and the
// save is another user's, the reader is also no plotter.
func (fs *FileSystem) noteUnsavedRead(reader *handle, isPastHalf bool) {
	read := reader.node
	isOtherClient := read.isSaving && read.editorClient != reader.client || slices.ContainsFunc(read.unsavedWriters, func(writer *handle) bool {
		return writer.client != reader.client && !writer.isAppend
	})
	if !isOtherClient {
		return
	}
	fs.updateKnowledge(reader.uid, read.parent, read.key.Name, func(record provenance.Record) {
		if record.EndProof(uint64(reader.client)); isPastHalf && read.editor.GetUid() != reader.uid {
			record.NoteForeignRead(uint64(reader.client))
		}
	})
}

// expectsAbsence reports whether op creates a file at name, or renames one there while the name is absent.
func (fs *FileSystem) expectsAbsence(op *operation, name *lockedName) bool {
	return slices.Contains(op.names, name) && (name.intent == intentOpen || name.intent == intentPlaceFile && fs.getLiveInode(name.key) == nil)
}

// noteUnexpectedFiles follows the locking of names. A caller that has found a name absent, and meets another office's
// file there, repeats its call. If that replaces the file, the copy must be visible.
func (fs *FileSystem) noteUnexpectedFiles(op *operation, names []*lockedName) {
	for _, name := range names {
		if !name.wasAbsent {
			continue
		}
		if inode := fs.getLiveInode(name.key); inode.GetKind() == api.Kind_KIND_FILE && inode.GetAuthor().GetOffice() != fs.config.Office {
			fs.updateKnowledge(op.UID, name.directory, name.key.Name, func(record provenance.Record) { record.NoteAbsence(uint64(op.Client)) })
		}
	}
}

// beginSave takes the evidence for a save through writer, unless one is in progress. discardsAll says that the
// save begins with an empty file.
func (fs *FileSystem) beginSave(writer *handle, discardsAll bool) {
	written, access := writer.node, writer.access
	contentID := getContentID(written.inode)
	written.editorClient = writer.client
	if !access.NeedsEvidence(contentID) || written.link != linkCurrent {
		return
	}
	_, record := fs.findKnowledge(listKnowledgeKeys(writer.uid, written.parent, written.key.Name))
	saver := filesystem.Caller{UID: writer.uid, Client: writer.client, IsRemote: writer.isRemote}
	evidence := record.Judge(fs.describeSave(saver, written.newOwnName(intentOpen), cmp.Or(access.GetStart(), fs.newStamp())))
	if origin := record.FindOrigin(contentID); origin.Start != nil && !discardsAll { // a temporary file may be written in several passes
		evidence.Origin = origin
	}
	access.Begin(contentID, evidence)
}

// checkDeltaBase refuses a change in place by a process that reads an older version through another handle, as rsync does.
// On a local disk the two handles have one file. Here the result would be a mixture of two versions.
func (fs *FileSystem) checkDeltaBase(writer *handle) error {
	if !writer.isWriteOnly || writer.isAppend || writer.isRemote {
		return nil
	}
	if len(fs.knowledge.clientHandles[writer.path]) > 1 {
		fs.beginSave(writer, false)
	}
	if writer.access.PatchesOlderVersion() {
		return filesystem.ErrStale
	}
	return nil
}

func (fs *FileSystem) noteWrite(writer *handle, start, end uint64) {
	fs.beginSave(writer, false)
	if writer.isAppend && !writer.hasMappedWrites && start == writer.node.file.Size() {
		writer.access.NoteAppend(start, end, fs.newStamp())
		return
	}
	if writer.access.NoteWrite(start, end, fs.newStamp()); writer.hasMappedWrites {
		writer.access.NoteMappedWrite()
	}
	fs.noteCheckpointWrite(writer)
	writer.access.CheckSharedWrite(func() bool { return fs.isOpenDatabase(writer.node.key) })
}

func getLogKey(database namespace.Key) namespace.Key {
	return namespace.Key{DirectoryID: database.DirectoryID, Name: database.Name + "-wal"}
}

// noteCheckpointWrite counts a write as a page from the file's write-ahead log, if its client has that open for writing.
// The pages of an outdated log derive from an earlier version of the file.
func (fs *FileSystem) noteCheckpointWrite(writer *handle) {
	log := fs.linkedNodes[getLogKey(writer.node.key)]
	if log == nil || !slices.ContainsFunc(log.writers, func(other *handle) bool { return other.client == writer.client }) {
		return
	}
	if writer.usesLog = true; log.inode.GetFileId() != writer.node.inode.GetOutdatedLogId() {
		writer.access.NoteCopiedPage()
	}
}

// findOutdatedLogID returns api.Inode.OutdatedLogId for new contents under key that no checkpoint has written.
// The lease of key covers its log, so the office knows the latest one.
func (fs *FileSystem) findOutdatedLogID(key namespace.Key) string {
	if logKey := getLogKey(key); fs.describeHead(0, logKey).Size > 0 {
		return fs.getLiveInode(logKey).GetFileId()
	}
	return ""
}

// isOpenDatabase reports whether key is a journal or lock file, or a file whose SQLite journal or Access lock file is being edited.
func (fs *FileSystem) isOpenDatabase(key namespace.Key) bool {
	stem := strings.TrimSuffix(key.Name, path.Ext(key.Name))
	return namespace.IsJournalName(key.Name) || fs.config.Patterns.IsLockFile(key.Name) ||
		slices.ContainsFunc(append(namespace.ListJournalNames(key.Name), stem+".laccdb", stem+".ldb"), func(name string) bool {
			return fs.getSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name}) != nil
		})
}

func (fs *FileSystem) noteTruncation(writer *handle, size uint64) {
	fs.beginSave(writer, size == 0)
	writer.access.NoteTruncation(size)
}

// judgeSave gives inode, the node's own, a new content ID for the changes of writers, and returns the verdict on the head.
func (fs *FileSystem) judgeSave(saved *node, inode *api.Inode, writers []*handle) *api.ReplacedVersion {
	previousID, contentID := getContentID(inode), fs.generateID()
	defer func() { inode.ContentId, inode.Backup = contentID, false }()
	if saved.link != linkCurrent {
		return nil
	}
	if inode.OutdatedLogId = ""; !slices.ContainsFunc(writers, func(writer *handle) bool { return writer.usesLog }) {
		inode.OutdatedLogId = fs.findOutdatedLogID(saved.key)
	}
	var savers []*handle
	for _, writer := range writers {
		if !slices.ContainsFunc(savers, func(other *handle) bool { return other.access == writer.access }) {
			savers = append(savers, writer)
		}
	}
	if index := slices.IndexFunc(saved.writers, func(writer *handle) bool { return writer.isCreator }); len(savers) == 0 && index >= 0 {
		savers = append(savers, saved.writers[index])
	}
	if session := fs.getSession(saved.key); session != nil {
		if session.editor = saved.editorClient; inode.GetContentId() == "" {
			continueDocument(inode, session.replaced, saved.key)
		}
	}
	if saved.flushed == nil {
		saved.formerKnowledge = nil
	}
	var worst provenance.Evidence
	// A companion is published even if it is incomplete. That replaces nothing acknowledged until its creator has saved it.
	if len(savers) == 0 || (fs.isCompanion(saved.key) || fs.isOwnerFileInUse(saved.key)) && (len(savers) > 1 || !savers[0].isCreator) {
		worst = provenance.NewRecord(nil).Judge(provenance.Save{Head: fs.describeHead(0, saved.key)})
		if worst.Verdict != provenance.History {
			fs.ensureCommit(saved, worst.Head.ID)
		}
	}
	var overwrittenCounts []uint64
	for _, writer := range savers {
		fs.beginSave(writer, false)
		fs.noteRunSave(newRunKey(writer.uid, writer.client, writer.isRemote), saved.key)
		overwrittenCounts = append(overwrittenCounts, writer.access.CountOverwritten())
	}
	isBlind := true
	for _, writer := range savers {
		evidence, change := writer.access.Finish(contentID, overwrittenCounts...)
		former := fs.updateKnowledge(writer.uid, saved.parent, saved.key.Name, func(record provenance.Record) {
			if fs.shareLoad(record, writer.client, writer.isRemote); len(savers) == 1 {
				record.NoteSave(uint64(writer.client), evidence, change, previousID, contentID)
			} else if change == provenance.Replacement {
				record.NotePlacement(uint64(writer.client), contentID)
			}
		})
		if !slices.ContainsFunc(saved.formerKnowledge, func(other replica.Record) bool { return other.Key == former.Key }) {
			saved.formerKnowledge = append(saved.formerKnowledge, former)
		}
		if evidence.Verdict != provenance.History || writer.access.IsPatching() {
			fs.ensureCommit(saved, evidence.Head.ID)
		}
		// An append derives from the head. Finish reports one to an empty head as a replacement.
		appendsToOther := writer.isAppend && evidence.Head.ContentID != "" && evidence.Head.Size == 0 && !evidence.Head.IsOwn
		if isBlind = isBlind && evidence.IsBlind(change) && !appendsToOther; evidence.Verdict > worst.Verdict {
			worst = evidence
		}
	}
	fs.judgeRewrittenStreams(saved, &worst)
	if inode.Blind = isBlind; saved.withdrawn != nil && saved.withdrawn.Mutation.GetVersionId() == worst.Head.ID {
		worst.Head.ID = fs.getView(saved.key).versionID
	}
	replaced, formerRecords := fs.addDisplacedVersion(saved.editor.GetUid(), saved.parent, saved.key, fs.encodeVerdict(saved.key, worst))
	saved.formerKnowledge = append(saved.formerKnowledge, formerRecords...)
	if earlier := cmp.Or(saved.flushed, saved.withdrawn); earlier != nil && replaced.GetVisible() && earlier.Mutation.GetReplaced().GetVersionId() == replaced.GetVersionId() {
		earlier.Mutation.Replaced = replaced // the next flush record inherits it
	}
	return replaced
}

// keepUnderFormerName makes a recovery copy of a save whose writer opened a document that another client has since renamed
// to a backup, or replaced. The bytes go to the renamed file, as on a local disk, but that may be a backup which is deleted next.
func (fs *FileSystem) keepUnderFormerName(writers []*handle, inode *api.Inode, draft *api.Draft) {
	for _, writer := range writers {
		if former := writer.formerName; former != nil &&
			(fs.getLiveInode(former.key) != nil || fs.config.Patterns.IsBackup(writer.node.key.Name, former.key.Name)) {
			copied := proto.CloneOf(inode)
			copied.Name, former.editor = former.inode.GetName(), writer.user
			fs.appendRecoveryCopy(former, copied, draft)
			fs.noteMissedName(writer, former.key)
		}
	}
}

// ensureCommit lets no later save supersede an uncommitted version of a node, because the hub can copy only what it has.
func (fs *FileSystem) ensureCommit(saved *node, versionID string) {
	if saved.flushed != nil && saved.flushed.Mutation.GetVersionId() == versionID {
		fs.publishFlushed(saved)
	}
	if last := fs.log.GetLast(saved.key); last != nil && last.Mutation.GetVersionId() == versionID {
		last.MayBeCopied = true
	}
}

// noteWithdrawal makes the writers of a flush record that will not become a version know what they knew before it.
func (fs *FileSystem) noteWithdrawal(failed *node) {
	fs.primaryTerm.Apply(failed.formerKnowledge...)
	failed.formerKnowledge = nil
}

// encodeVerdict makes no visible copy of an owner file, a backup or a temporary file that the hub has never had.
func (fs *FileSystem) encodeVerdict(key namespace.Key, evidence provenance.Evidence) *api.ReplacedVersion {
	session := fs.getSession(key)
	if session != nil && (session.IsCompanion() || session.IsTemporary() && fs.catalog.Get(key).GetInode() == nil) && !fs.isRenamedLikeBackup(key.Name, fs.getView(key).inode) {
		evidence.LimitToListedCopy()
	}
	replaced := evidence.Encode()
	// A database, or a program that locks its document with an owner file, has loaded what it read for writing, so its user means to undo an edit.
	if replaced.GetOlderContentId() != "" && evidence.IsReadByWriter() && session != nil && (fs.hasOwnerFile(session, session.user.GetUid()) || fs.isOpenDatabase(key)) {
		replaced.OlderContentId = ""
	}
	return replaced
}

// judgeRemoval precedes the deletion of a name or its rename to another, and returns the verdict on its head.
func (fs *FileSystem) judgeRemoval(op *operation, name *lockedName) (replaced *api.ReplacedVersion, origin provenance.Origin) {
	save := fs.describeSave(op.Caller, name, fs.newStamp())
	if save.Head.ContentID != "" {
		fs.updateKnowledge(op.UID, name.directory, name.key.Name, func(record provenance.Record) {
			evidence := record.Judge(save)
			fs.judgeDiscardedStreams(op.Caller, name, nil, &evidence)
			if (fs.getSession(name.key).IsTemporary() || fs.extendsEditedName(name.key)) && record.IsPlacedBy(save.Client, save.Head) {
				evidence.Verdict = provenance.History // a save has moved it here, and it has been judged under its document's name
			}
			fs.recordDeletedVersion(op.UID, name, name.directory.joinPath(name.key.Name), evidence)
			verdict := evidence.Verdict
			evidence.LimitToListedCopy() // the save that follows decides on a visible one
			replaced, origin = fs.encodeVerdict(name.key, evidence), record.FindOrigin(save.Head.ContentID)
			record.NoteRemoval(save.Head, verdict)
		})
	}
	return replaced, origin
}

// extendsEditedName reports whether key is a name such as "plan.c~" beside a document that is being edited.
func (fs *FileSystem) extendsEditedName(key namespace.Key) bool {
	return slices.ContainsFunc(savehint.ListExtendedNames(key.Name), func(name string) bool {
		return fs.getSession(namespace.Key{DirectoryID: key.DirectoryID, Name: name}) != nil
	})
}

// judgeRename precedes the records of a rename. It returns the verdicts on the heads of both names, and updates the
// inode of moved, which the caller has copied.
func (fs *FileSystem) judgeRename(op *operation, source, destination *lockedName, moved *node) (removed, replaced *api.ReplacedVersion) {
	for _, writer := range moved.writers {
		if writer.uid == op.UID && writer.client == op.Client || writer.formerName != nil && writer.formerName.key == destination.key {
			writer.formerName = nil
		} else if writer.formerName == nil && !writer.isCreator && !writer.isAppend {
			writer.formerName = newFormerName(source.key, source.spelling)
		}
		if writer.access.IsPatching() { // a version of the former name
			*writer.access = provenance.Access{}
		}
	}
	moved.inode.OutdatedLogId = fs.findOutdatedLogID(destination.key)
	fs.noteLostName(op, moved)
	fs.keepFormerLabel(moved, source, destination)
	fs.noteRunSave(newRunKey(op.UID, op.Client, op.IsRemote), destination.key)
	// An editor follows the rename of its document, but saves to no backup.
	isBackup, mayHaveEditors := fs.config.Patterns.IsBackup(destination.key.Name, source.key.Name), fs.mayHaveEditors(op, source, destination)
	staysOutdated := !isBackup && fs.isOutdatedClient(op, source)
	_, sourceRecord := fs.findKnowledge(listKnowledgeKeys(op.UID, source.directory, source.key.Name))
	if mayHaveEditors {
		fs.recordDeparture(op, moved, source)
		former := &api.FormerName{Key: source.key.Encode(), DocumentId: getDocumentID(moved.inode), Edited: !moved.inode.GetBlind()}
		moved.inode.FormerNames = append([]*api.FormerName{former}, moved.inode.GetFormerNames()...)
	}
	continueDocument(moved.inode, fs.getSession(destination.key).replaced, destination.key)
	returnsAsEdit := fs.recordRenameSource(op.UID, moved.inode, source.key, destination.key)
	removed, origin := fs.judgeRemoval(op, source)
	save := fs.describeSave(op.Caller, destination, nil)
	fs.updateKnowledge(op.UID, destination.directory, destination.key.Name, func(record provenance.Record) {
		fs.shareLoad(record, op.Client, op.IsRemote)
		evidence, isBlind := record.NoteRename(save, fs.describeHead(op.UID, source.key), origin)
		fs.judgeDiscardedStreams(op.Caller, destination, moved.inode, &evidence)
		if source.key.DirectoryID == destination.key.DirectoryID && destination.key.Name == source.key.Name+"~" {
			evidence.LimitToListedCopy() // an editor replaces its last backup
		}
		if replaced, moved.inode.Blind = fs.encodeVerdict(destination.key, evidence), isBlind && !returnsAsEdit; staysOutdated {
			record.NoteOutdatedPlacement(uint64(op.Client), getContentID(moved.inode))
		}
		if setDocument(record, moved.inode); mayHaveEditors && !isBackup {
			record.AddEditors(sourceRecord.FollowRename(getContentID(moved.inode), destination.key.DirectoryID, true))
		}
	})
	fs.moveStreamRecords(op.Caller, source, destination, moved.inode)
	replaced, _ = fs.addDisplacedVersion(op.UID, destination.directory, destination.key, replaced)
	moved.inode.Backup = fs.getSession(destination.key).IsCompanion() && source.key.DirectoryID == destination.key.DirectoryID &&
		slices.Contains(fs.config.Patterns.ListCompanions(source.key.Name), destination.key.Name)
	return removed, replaced
}

// judgeSymlink precedes the record that creates link. It returns the verdict on a file that the user has removed from the name,
// unless the listed copy that the hub makes by itself is enough.
func (fs *FileSystem) judgeSymlink(op *operation, name *lockedName, link *api.Inode) (replaced *api.ReplacedVersion) {
	if fs.isOutdatedClient(op, name) {
		fs.updateKnowledge(op.UID, name.directory, name.key.Name, func(record provenance.Record) {
			replaced = fs.encodeVerdict(name.key, record.Judge(fs.describeSave(op.Caller, name, fs.newStamp())))
			record.NotePlacement(uint64(op.Client), getContentID(link))
		})
	}
	replaced, _ = fs.addDisplacedVersion(op.UID, name.directory, name.key, replaced)
	return replaced
}

// isOutdatedClient reports whether a save by the client of op would make a visible copy of the head of name.
func (fs *FileSystem) isOutdatedClient(op *operation, name *lockedName) bool {
	_, record := fs.findKnowledge(listKnowledgeKeys(op.UID, name.directory, name.key.Name))
	return record.Judge(fs.describeSave(op.Caller, name, fs.newStamp())).Verdict == provenance.VisibleCopy
}

// judgeRestore precedes the record that puts an earlier version under a name, which its user has chosen to do.
func (fs *FileSystem) judgeRestore(op *operation, name *lockedName, restored *api.Inode) *api.ReplacedVersion {
	restored.Blind, restored.Backup = false, false
	fs.updateKnowledge(op.UID, name.directory, name.key.Name, func(record provenance.Record) {
		record.NotePlacement(uint64(op.Client), getContentID(restored))
	})
	evidence := provenance.NewRecord(nil).Judge(provenance.Save{Head: fs.describeHead(op.UID, name.key)})
	fs.judgeDiscardedStreams(op.Caller, name, restored, &evidence)
	return evidence.Encode()
}
