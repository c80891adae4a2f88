package verdict

import (
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// This file passes the file operations to package provenance, and its verdicts to the mutations.

// TrackedHandle is a handle's part in that.
type TrackedHandle struct {
	path         clientPath // at the open
	openedKey    namespace.Key
	openedParent *nodes.Node
	departures   []departure        // that the open may have overlapped
	access       *provenance.Access // shared by one client's write handles on a node; nil for a version from the history

	usesLog  bool // the client has written through the handle while it had the file's write-ahead log open
	isCached bool // the kernel may serve reads, and none has arrived yet
	// hasUnconfirmedLoad says that the client has loaded an empty version, unless it writes through the handle.
	hasUnconfirmedLoad bool
	// cachedReads is set if the client has a cache, and is shared by its handles on a node as that cache is.
	// Its reads prove nothing, because it reads ahead of its program.
	cachedReads *provenance.Access
	claim       *tree.InodeClaim // set with cachedReads

}

// OpenedKey returns the name that the file had at the open.
func (t *TrackedHandle) OpenedKey() namespace.Key { return t.openedKey }

// OpenedParent returns the directory of OpenedKey.
func (t *TrackedHandle) OpenedParent() *nodes.Node { return t.openedParent }

// Access returns the reads and writes of the handle's client, or nil for a version from the history.
func (t *TrackedHandle) Access() *provenance.Access { return t.access }

// GetTrackedHandle returns the part of h in the verdicts.
func GetTrackedHandle(h *opens.Handle) *TrackedHandle {
	return attachment.Get[TrackedHandle](h.Attachments())
}

// trackedNode is a node's part in the verdicts.
type trackedNode struct {
	departures  []departure // oldest first
	mayBeCached bool        // the kernel has read from it
}

func getTrackedNode(n *nodes.Node) *trackedNode { return attachment.Get[trackedNode](n.Attachments()) }

// describeOpenVersion returns the version that a handle reads.
func (j *Judge) describeOpenVersion(reader *opens.Handle) provenance.Version {
	read := reader.Node()
	version := j.observed.DescribeVersion(reader.UID(), read.Inode(), read.File().Size())
	version.HeadContentID, version.IsReadLocally = version.ContentID, !reader.IsRemote()
	if read.Link() != nodes.LinkCurrent {
		version.HeadContentID = j.observed.DescribeHead(reader.UID(), read.Key()).ContentID
	}
	if entry := j.tree.GetView(read.Key()).Entry; nodes.GetContentID(entry.GetInode()) == version.ContentID && entry.GetUser().GetOffice() != j.config.Office {
		version.IsFromOutage = observed.IsFromOutage(j.hub.GetShard(read.Key().DirectoryID), entry.GetPosition())
	}
	return version
}

// hasTemporaryBeside reports whether the last temporary file of a handle's client is still beside its file. The client
// may be about to copy it over that file, and then a read in between is no load.
func (j *Judge) hasTemporaryBeside(reader *opens.Handle) bool {
	key := reader.Node().Key()
	temporary, isFound := j.lastTemporaries.Peek(opens.ClientDirectory{UID: reader.UID(), Client: reader.Client(), DirectoryID: key.DirectoryID})
	return isFound && temporary != key && j.tree.GetLiveInode(temporary) != nil
}

// TrackHandle starts to follow a new handle, which is not yet among its node's writers.
func (j *Judge) TrackHandle(op *call.Operation, opened *opens.Handle) {
	tracked := GetTrackedHandle(opened)
	file := opened.Node()
	tracked.path = clientPath{observed.FormatObservationKey(op.UID, file.Parent().JoinPath(file.Key().Name)), op.Client}
	tracked.openedKey, tracked.openedParent, tracked.access = file.Key(), file.Parent(), provenance.NewAccess(nodes.GetContentID(file.Inode()))
	file.KeepOpenedVersionNumber(file.GetFormerVersionNumber())
	tracked.departures = listOverlappingDepartures(op, file)
	setFormerName(opened, op)
	if !opened.IsWriter() || op.ReadsContent && !opened.IsWriteOnly() {
		j.noteEmptyLoad(opened)
	}
	if op.Client == 0 {
		return
	}
	j.clientHandles[tracked.path] = append(j.clientHandles[tracked.path], opened)
	j.loadedSets.TrackMember(opened)
	if opened.IsWriter() && j.config.Patterns.IsTemporary(file.Key().Name) {
		j.lastTemporaries.Add(opens.ClientDirectory{UID: op.UID, Client: op.Client, DirectoryID: file.Key().DirectoryID}, file.Key())
	}
	for _, writer := range opens.ListWriters(file) {
		if opened.IsWriter() && writer.UID() == op.UID && writer.Client() == op.Client {
			tracked.access = GetTrackedHandle(writer).access
		}
	}
}

// noteEmptyLoad follows an open with read access. If the head is an empty document, the client knows its size and sends no read.
func (j *Judge) noteEmptyLoad(reader *opens.Handle) {
	read := reader.Node()
	if read.Link() != nodes.LinkCurrent || read.File().Size() > 0 || namespace.IsJournalName(read.Key().Name) || j.config.Patterns.IsLockFile(read.Key().Name) {
		return
	}
	if head := j.observed.DescribeHead(reader.UID(), read.Key()); head.Size == 0 && head.ContentID == nodes.GetContentID(read.Inode()) {
		j.observed.UpdateObservedVersions(reader.UID(), read.Parent(), read.Key().Name, func(record provenance.Record) {
			GetTrackedHandle(reader).hasUnconfirmedLoad = record.NoteEmptyLoad(uint64(reader.Client()), head, reader.IsWriter(), j.observed.NewStamp())
		})
		j.updateFormerObservedVersions(reader, func(record provenance.Record, version provenance.Version) {
			record.NoteEmptyLoad(uint64(reader.Client()), version, reader.IsWriter(), j.observed.NewStamp())
		})
	}
}

// UntrackHandle follows the release of a handle.
func (j *Judge) UntrackHandle(closed *opens.Handle) {
	tracked := GetTrackedHandle(closed)
	if file := closed.Node(); tracked.hasUnconfirmedLoad && file.Link() == nodes.LinkCurrent && tracked.access.IsUnchanged() {
		j.observed.UpdateObservedVersions(closed.UID(), file.Parent(), file.Key().Name, func(record provenance.Record) {
			record.ConfirmEmptyLoad(uint64(closed.Client()))
		})
	}
	j.tree.ReleaseClaim(tracked.claim)
	j.loadedSets.UntrackMember(closed)
	handles := j.clientHandles
	if handles[tracked.path] = slices.DeleteFunc(handles[tracked.path], func(open *opens.Handle) bool { return open == closed }); len(handles[tracked.path]) == 0 {
		delete(handles, tracked.path)
	}
}

// ListSiblingHandles returns the handles that the client of open has opened by the same path, including open, oldest first.
func (j *Judge) ListSiblingHandles(open *opens.Handle) []*opens.Handle {
	return j.clientHandles[GetTrackedHandle(open).path]
}

// HasClientCache reports whether the client of open caches the file under its path.
func (j *Judge) HasClientCache(open *opens.Handle) bool {
	return slices.ContainsFunc(j.ListSiblingHandles(open), func(other *opens.Handle) bool { return GetTrackedHandle(other).cachedReads != nil })
}

// TrackClientCache records that the client of marked caches what it reads.
func (j *Judge) TrackClientCache(marked *opens.Handle) {
	tracked := GetTrackedHandle(marked)
	if tracked.cachedReads != nil || marked.Node().Link() == nodes.LinkHistoric {
		return
	}
	reads := &provenance.Access{}
	for _, other := range j.ListSiblingHandles(marked) {
		if shared := GetTrackedHandle(other).cachedReads; other.Node() == marked.Node() && shared != nil {
			reads = shared
		}
	}
	tracked.cachedReads, tracked.claim = reads, j.tree.AddClaim(marked.Node())
}

// TrackReader is TrackHandle for a read-only handle.
func (j *Judge) TrackReader(op *call.Operation, reader *opens.Handle) (needsDirectIO bool) {
	read := reader.Node()
	if read.Link() == nodes.LinkHistoric {
		return false
	}
	j.TrackHandle(op, reader)
	j.observed.UpdateObservedVersions(op.UID, read.Parent(), read.Key().Name, func(record provenance.Record) {
		needsDirectIO = record.NoteOpen(uint64(op.Client), j.describeOpenVersion(reader), getTrackedNode(read).mayBeCached, j.observed.NewStamp())
	})
	j.updateFormerObservedVersions(reader, func(record provenance.Record, version provenance.Version) {
		needsDirectIO = record.NoteOpen(uint64(op.Client), version, getTrackedNode(read).mayBeCached, j.observed.NewStamp()) || needsDirectIO
	})
	if source, _ := j.findRenameSource(reader); source != nil && !j.nodes.IsAuthor(op.UID, read.Inode()) {
		needsDirectIO = true // the kernel's cache would hide its reads
	}
	GetTrackedHandle(reader).isCached = !needsDirectIO && !getTrackedNode(read).mayBeCached
	return needsDirectIO
}

// NoteRead records a successful read of the range [start, end).
func (j *Judge) NoteRead(reader *opens.Handle, start, end uint64) {
	tracked := GetTrackedHandle(reader)
	read := reader.Node()
	working := workingcopy.Get(read)
	if tracked.access == nil || reader.IsAppend() || read.File() == nil {
		return
	}
	if isPastHalf := start <= read.File().Size()/2 && read.File().Size()/2 < end; start == 0 || isPastHalf {
		j.noteUnsavedRead(reader, isPastHalf)
	}
	isChanging := len(working.UnsavedWriters()) > 0 || working.IsSaving() || working.ActiveWriteCount() > 0
	isFirstRead := tracked.access.GetFirstRead() == nil
	isLearned := tracked.access.NoteRead(nodes.GetContentID(read.Inode()), read.File().Size(), start, end, isChanging, j.observed.NewStamp())
	if tracked.cachedReads != nil {
		tracked.access.NoteLock() // a client with a cache sends no locks
		isLearned = tracked.cachedReads.NoteRead(nodes.GetContentID(read.Inode()), read.File().Size(), start, end, isChanging, j.observed.NewStamp()) || isLearned
	}
	if getTrackedNode(read).mayBeCached = true; !isLearned && !tracked.isCached && !isFirstRead {
		return
	}
	client, version := uint64(reader.Client()), j.describeOpenVersion(reader)
	j.noteRenamedRead(reader, version, isLearned)
	j.observed.UpdateObservedVersions(reader.UID(), read.Parent(), read.Key().Name, func(record provenance.Record) {
		switch {
		case !isLearned && !tracked.isCached:
			record.NoteSample(client, version)
		case !isLearned:
			record.NoteOpen(client, version, true, j.observed.NewStamp())
		case reader.IsWriter() && read.Link() == nodes.LinkCurrent:
			fence := j.getSessionFence(read.Key())
			if tracked.cachedReads != nil || j.hasTemporaryBeside(reader) {
				fence = 0
			}
			record.NoteWriterRead(client, version, fence, j.observed.NewStamp())
		default:
			record.NoteRead(client, version, tracked.access.GetFirstRead())
		}
	})
	if isLearned { // its program saves to the name that it opened
		j.updateFormerObservedVersions(reader, func(record provenance.Record, version provenance.Version) {
			record.NoteRead(client, version, tracked.access.GetFirstRead())
		})
	}
	tracked.isCached = false
}

// noteUnsavedRead ends the proof of a client that reads another client's unfinished save.
// That save may never become a version, and the reader's buffer may now derive from it. If isPastHalf is set and the
// save is another user's, the reader is also no blind writer.
func (j *Judge) noteUnsavedRead(reader *opens.Handle, isPastHalf bool) {
	read := reader.Node()
	working := workingcopy.Get(read)
	isOtherClient := working.IsSaving() && working.EditorClient() != reader.Client() ||
		slices.ContainsFunc(working.UnsavedWriters(), func(writer *opens.Handle) bool {
			return writer.Client() != reader.Client() && !writer.IsAppend()
		})
	if !isOtherClient {
		return
	}
	j.observed.UpdateObservedVersions(reader.UID(), read.Parent(), read.Key().Name, func(record provenance.Record) {
		if record.EndProof(uint64(reader.Client())); isPastHalf && working.Editor().GetUid() != reader.UID() {
			record.NoteForeignRead(uint64(reader.Client()))
		}
	})
}

// ListClientHandles returns the handles of a client on name, oldest first.
func (j *Judge) ListClientHandles(uid uint32, client filesystem.ClientID, directory *nodes.Node, name string) []*opens.Handle {
	return j.clientHandles[clientPath{observed.FormatObservationKey(uid, directory.JoinPath(name)), client}]
}

// NoteOvertakenRead records a read of the range [start, end) during which the file was saved, so that its version is unknown.
func (j *Judge) NoteOvertakenRead(reader *opens.Handle, start, end uint64) {
	read := reader.Node()
	if GetTrackedHandle(reader).access == nil || reader.IsWriter() || read.File() == nil || workingcopy.Get(read).EditorClient() == reader.Client() {
		return
	}
	if middle := read.File().Size() / 2; start <= middle && middle < end {
		j.observed.UpdateObservedVersions(reader.UID(), read.Parent(), read.Key().Name, func(record provenance.Record) { record.NoteForeignRead(uint64(reader.Client())) })
	}
}
