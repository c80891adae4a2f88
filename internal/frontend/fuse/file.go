package fuse

import (
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/procinfo"
)

func convertOpenFlags(flags uint32) filesystem.OpenFlags {
	isTruncating := flags&unix.O_TRUNC != 0
	return filesystem.OpenFlags{
		Write: flags&unix.O_ACCMODE != unix.O_RDONLY || isTruncating, Truncate: isTruncating, Append: flags&unix.O_APPEND != 0,
		WriteOnly: flags&unix.O_ACCMODE == unix.O_WRONLY,
	}
}

func (a *adapter) Create(cancel <-chan struct{}, in *gofuse.CreateIn, name string, out *gofuse.CreateOut) gofuse.Status {
	origin, flags := a.requests.parseRequest(cancel, &in.InHeader), convertOpenFlags(in.Flags)
	a.inheritGroup(&origin)
	flags.Exclusive = in.Flags&unix.O_EXCL != 0
	mode := in.Mode & 0o7777
	return a.makeName(origin, name, &out.EntryOut, func(origin request) (filesystem.Attributes, error) {
		defer a.requests.limitOpenWait(&origin, name)()
		attributes, result, err := a.fileSystem.Create(origin.caller, origin.node, name, mode, flags)
		a.requests.recordOpenResult(origin, name, err)
		if err == nil {
			cached := a.caches.trackCaching(origin, attributes.Node, result.Handle, flags.Write)
			releaseMachine, _ := a.sharedMemories.admitMachine(origin, attributes.Node) // the kernel locks the directory until the reply
			out.Fh, out.OpenFlags = a.files.add(origin, attributes.Node, result.Handle, true, cached, releaseMachine), a.selectUncachedFlags(origin)
		}
		return attributes, err
	})
}

func (a *adapter) Open(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	origin, flags := a.requests.parseRequest(cancel, &in.InHeader), convertOpenFlags(in.Flags)
	a.restarts.remove(origin.threadID) // this request ends the system call
	defer a.requests.limitOpenWait(&origin, "")()
	a.requests.requireSambaCheck(&origin)
	a.caches.trackSizeReport(origin, a.breaker.DiscardSizeReport)
	a.files.abandonDisconnectedWriters(origin.node, origin.caller.Client)
	var result filesystem.OpenResult
	releaseMachine, err := a.sharedMemories.admitMachine(origin, origin.node)
	if err == nil {
		result, err = a.openWithPromptRetry(origin, flags)
	} else {
		a.fileSystem.NoteRefusedOpen(origin.caller, origin.node, flags, err)
	}
	if flags.Write {
		defer func() { a.caches.prepareRepeatedOpen(origin, err) }()
	}
	if err != nil {
		releaseMachine()
		return a.errnos.convertNodeError(origin, err)
	}
	if flags.Write {
		a.connection.InvalidateAttributes(uint64(origin.node)) // the grant may have brought newer times
	}
	cached := a.caches.trackCaching(origin, origin.node, result.Handle, flags.Write)
	if err = a.caches.checkCaches(origin, cached, flags.Write); err == nil && in.Mode&gofuse.OPEN_KILL_SUIDGID != 0 {
		err = a.clearSetIDBits(origin)
	}
	if err != nil {
		cached.Remove()
		a.fileSystem.Release(result.Handle)
		releaseMachine()
		return a.errnos.convertError(origin, err)
	}
	out.Fh, out.OpenFlags = a.files.add(origin, origin.node, result.Handle, flags.Write, cached, releaseMachine), gofuse.FOPEN_KEEP_CACHE
	if origin.isSamba && flags.Write {
		a.smbd.RecordWriteOpen(origin.threadID, origin.node, out.Fh)
	}
	if flags.Write || result.NeedsDirectIO {
		out.OpenFlags = a.selectUncachedFlags(origin)
	} else if cached.NeedsDirectIO() || origin.isSamba && a.isLarge(origin.node) {
		out.OpenFlags |= gofuse.FOPEN_DIRECT_IO
	}
	if origin.isSamba && !flags.Write && !cached.NeedsFlush() { // Samba unlocks its ranges before a close
		out.OpenFlags |= gofuse.FOPEN_NOFLUSH
	}
	return gofuse.OK
}

// isLarge reports whether an SMB client reads node in requests that the page cache would only split and copy.
func (a *adapter) isLarge(node filesystem.NodeID) bool {
	const maxCachedBytes = 256 << 10
	attributes, err := a.fileSystem.GetAttributes(node)
	return err == nil && attributes.Size > maxCachedBytes
}

// selectUncachedFlags bypasses the page cache, because the FileSystem learns from a handle's reads which version
// its client knows. Before Linux 6.6 such a handle cannot be mapped, so there it only starts with an empty cache.
func (a *adapter) selectUncachedFlags(origin request) uint32 {
	if origin.isSamba {
		// Dropping the pages would wait for another user's download into them, and stall the client's connection.
		// Parallel writes share checkpoints. The kernel still serializes those that extend the file.
		return gofuse.FOPEN_DIRECT_IO | gofuse.FOPEN_KEEP_CACHE | gofuse.FOPEN_PARALLEL_DIRECT_WRITES
	}
	if a.connection.HasCapability(gofuse.CAP_DIRECT_IO_ALLOW_MMAP) {
		return gofuse.FOPEN_DIRECT_IO
	}
	return 0
}

// Read fails rather than show the holder of a lock a version from before its lock.
func (a *adapter) Read(cancel <-chan struct{}, in *gofuse.ReadIn, buffer []byte) (gofuse.ReadResult, gofuse.Status) {
	file := a.files.get(in.Fh)
	if file.lock.isOutdated.Load() {
		return nil, gofuse.Status(unix.ESTALE)
	}
	a.files.prepareFirstAccess(filesystem.NodeID(in.NodeId), file)
	if file.cached.PrepareAccess(); file.cached.MustFailRead(in.Offset + uint64(in.Size)) {
		return nil, gofuse.EIO
	}
	byteCount, err := a.fileSystem.Read(file.handle, buffer[:in.Size], int64(in.Offset))
	if err == nil {
		err = file.cached.RecordRead(in.Offset, buffer[:byteCount])
	}
	if err != nil {
		return nil, a.errnos.convertError(a.requests.parseRequest(cancel, &in.InHeader), err)
	}
	return gofuse.ReadResultData(buffer[:byteCount]), gofuse.OK
}

func (a *adapter) Write(cancel <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	origin, offset := a.requests.parseRequest(cancel, &in.InHeader), in.Offset
	if in.WriteFlags&gofuse.WRITE_KILL_SUIDGID != 0 {
		if err := a.clearSetIDBits(origin); err != nil {
			return 0, a.errnos.convertError(origin, err)
		}
	}
	if in.Flags&unix.O_APPEND != 0 && in.WriteFlags&gofuse.WRITE_CACHE == 0 {
		// The kernel serializes appends, but takes the offset from its cached size.
		attributes, err := a.fileSystem.GetAttributes(origin.node)
		if err != nil {
			return 0, a.errnos.convertError(origin, err)
		}
		if offset != attributes.Size && !procinfo.IsWritingAtOffset(origin.threadID) {
			offset = attributes.Size
		}
	}
	cached := a.files.get(in.Fh).cached
	if cached.PrepareAccess(); cached.MustFailWrite(offset, data) {
		return 0, gofuse.EIO
	}
	cached.RecordOwnSize(offset + uint64(len(data)))
	handle, write := a.files.getModifiedHandle(origin.node, in.Fh), a.fileSystem.Write
	if in.WriteFlags&gofuse.WRITE_CACHE != 0 {
		write = a.fileSystem.WriteMapped
	} else if partLength := computePartLength(in); origin.isSamba && partLength > 0 {
		write, data = a.fileSystem.WritePart, data[:partLength]
	}
	byteCount, err := cached.MergeWrite(offset, data, // the kernel's inode lock excludes local writes
		func(present []byte) (int, error) { return a.fileSystem.Read(handle, present, int64(offset)) },
		func(merged []byte) (int, error) { return write(handle, merged, int64(offset)) })
	// The kernel sends no fsync after a direct write. O_SYNC includes O_DSYNC, and so do RWF_SYNC and RWF_DSYNC.
	if err == nil && in.Flags&unix.O_DSYNC != 0 {
		if status := a.syncFile(origin, a.files.get(in.Fh)); !status.Ok() {
			return 0, status
		}
	}
	return uint32(byteCount), a.errnos.convertError(origin, err)
}

// computePartLength returns how many bytes to accept of a write that the kernel may have split off a larger one, or else 0.
// Nothing marks the last of such writes. After a short count, Samba writes the rest of its client's request before it replies.
func computePartLength(in *gofuse.WriteIn) uint64 {
	pageBytes := uint64(unix.Getpagesize())
	// A request has a maximum number of pages, and the buffer may start anywhere in the first.
	if uint64(in.Size) <= maxRequestBytes-pageBytes || in.Flags&(unix.O_APPEND|unix.O_DSYNC) != 0 {
		return 0
	}
	return (in.Offset+uint64(in.Size)-1)/pageBytes*pageBytes - in.Offset
}

// Fallocate reserves no space, which only a write can do. It changes the size and the bytes as specified.
func (a *adapter) Fallocate(cancel <-chan struct{}, in *gofuse.FallocateIn) gofuse.Status {
	const zeroingModes = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_ZERO_RANGE
	if in.Mode&^(unix.FALLOC_FL_KEEP_SIZE|zeroingModes) != 0 {
		return gofuse.ENOTSUP
	}
	origin, handle, end := a.requests.parseRequest(cancel, &in.InHeader), a.files.getModifiedHandle(filesystem.NodeID(in.NodeId), in.Fh), in.Offset+in.Length
	a.files.get(in.Fh).cached.EndPageTracking()
	attributes, err := a.fileSystem.GetAttributes(origin.node)
	if err == nil && in.Mode&zeroingModes != 0 {
		err = a.fileSystem.ZeroRange(handle, in.Offset, in.Length)
	}
	if err == nil && in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 && end > attributes.Size {
		_, err = a.fileSystem.SetAttributes(origin.caller, origin.node, handle, filesystem.Change{Size: &end})
	}
	return a.errnos.convertError(origin, err)
}

func (a *adapter) Flush(cancel <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	defer a.ranges.unlockRangesAtClose(in)
	file := a.files.get(in.Fh)
	if !file.isWritable && !file.cached.NeedsFlush() {
		return gofuse.OK
	}
	origin := a.requests.parseRequest(cancel, &in.InHeader)
	if file.samba != nil && !file.samba.IsOwnedBy(origin.threadID) {
		return gofuse.OK // a helper program of Samba closes its inherited descriptor
	}
	a.caches.recordClose(origin, file)
	if file.samba.DetectCleanup(origin.threadID, origin.caller.UID) {
		a.fileSystem.Abandon(file.handle)
		if file.samba.IsModified() {
			return gofuse.EIO
		}
	}
	a.files.forgetSambaWriter(origin.node, file)
	if file.isWritable && file.samba == nil && !procinfo.IsThreadOf(origin.threadID, file.openerProcessID) {
		err := a.fileSystem.FlushInherited(file.handle, func() bool { return a.files.isHeldByOpener(origin, file) })
		if err == nil {
			err = a.fileSystem.FinishClose(file.handle, func() bool { return a.files.isLastCloseOfEmptyFile(origin, file) })
		}
		return a.errnos.convertError(origin, err)
	}
	err := a.fileSystem.Flush(file.handle)
	if err == nil && file.isWritable && origin.isSamba == (file.samba != nil) {
		err = a.fileSystem.FinishClose(file.handle, func() bool { return a.files.isLastClose(origin, file) })
	}
	return a.errnos.convertError(origin, err)
}

func (a *adapter) Fsync(cancel <-chan struct{}, in *gofuse.FsyncIn) gofuse.Status {
	origin, file := a.requests.parseRequest(cancel, &in.InHeader), a.files.get(in.Fh)
	// Linux's SMB client sends a flush as a part of each open with O_TRUNC. Its program has not asked for it, and is about to write.
	if !file.isSynced.Swap(true) && file.samba.IsModified() {
		if attributes, err := a.fileSystem.GetAttributes(origin.node); err == nil && attributes.Size == 0 && file.cached.IsLinuxClient() {
			return gofuse.OK
		}
	}
	return a.syncFile(origin, file)
}

func (a *adapter) syncFile(origin request, file *openFile) gofuse.Status {
	defer file.cached.RecordSave()
	return a.errnos.convertSyncError(origin, a.fileSystem.Fsync(file.handle))
}

func (a *adapter) Release(_ <-chan struct{}, in *gofuse.ReleaseIn) {
	a.ranges.unlockRangesAtRelease(in)
	file := a.files.remove(filesystem.NodeID(in.NodeId), in.Fh)
	a.flocks.releaseFileLock(file)
	file.cached.Remove()
	if file.cached.PinsModifyTime() {
		a.connection.InvalidateAttributes(in.NodeId)
	}
	a.fileSystem.Release(file.handle)
	file.releaseMachine()
	a.pruner.recordUse(in.NodeId)
}

func (a *adapter) GetLk(cancel <-chan struct{}, in *gofuse.LkIn, out *gofuse.LkOut) gofuse.Status {
	if err := a.ranges.queryLock(in, out); err != nil {
		return a.errnos.convertError(a.requests.parseRequest(cancel, &in.InHeader), err)
	}
	return gofuse.OK
}

func (a *adapter) SetLk(cancel <-chan struct{}, in *gofuse.LkIn) gofuse.Status {
	origin := a.requests.parseRequest(cancel, &in.InHeader)
	if in.LkFlags&gofuse.LK_FLOCK == 0 {
		return a.ranges.setRangeLock(cancel, origin, in, false)
	}
	return a.flocks.setFileLock(cancel, origin, a.files.get(in.Fh), in.Lk.Typ, time.After(releaseTimeout))
}

func (a *adapter) SetLkw(cancel <-chan struct{}, in *gofuse.LkIn) gofuse.Status {
	origin := a.requests.parseRequest(cancel, &in.InHeader)
	if in.LkFlags&gofuse.LK_FLOCK == 0 {
		return a.ranges.setRangeLock(cancel, origin, in, true)
	}
	return a.flocks.setFileLock(cancel, origin, a.files.get(in.Fh), in.Lk.Typ, nil)
}
