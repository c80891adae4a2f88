package fuse

import (
	"cmp"
	"math"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/smbd"
)

func convertKind(kind api.Kind) uint32 {
	switch kind {
	case api.Kind_KIND_DIRECTORY:
		return unix.S_IFDIR
	case api.Kind_KIND_SYMLINK:
		return unix.S_IFLNK
	default:
		return unix.S_IFREG
	}
}

func convertTime(nanoseconds int64) gofuse.SxTime {
	instant := time.Unix(0, nanoseconds)
	return gofuse.SxTime{Sec: uint64(instant.Unix()), Nsec: uint32(instant.Nanosecond())}
}

func (a *adapter) convertAttributes(attributes filesystem.Attributes) gofuse.Attr {
	inode, size := attributes.Inode, attributes.Size
	blockBytes := uint32(maxRequestBytes)
	if inode.GetKind() != api.Kind_KIND_FILE {
		blockBytes = statfsBlockBytes // readdir(3) reads this much ahead, and the entries must not expire before their use
	}
	access, modify := convertTime(inode.GetAccessTime()), convertTime(a.breaker.GetReportedModifyTime(attributes))
	// A new root has no times, and Samba rounds every time to seconds if the root's have no fraction.
	change := convertTime(cmp.Or(inode.GetChangeTime(), 1))
	return gofuse.Attr{
		Ino: filesystem.ComputeInodeNumber(inode.GetFileId(), attributes.Generation), Size: size, Blocks: (size + 511) / 512, Blksize: blockBytes,
		Atime: access.Sec, Atimensec: access.Nsec, Mtime: modify.Sec, Mtimensec: modify.Nsec, Ctime: change.Sec, Ctimensec: change.Nsec,
		Mode: convertKind(inode.GetKind()) | inode.GetMode()&0o7777, Owner: gofuse.Owner{Uid: inode.GetUid(), Gid: inode.GetGid()},
		Nlink: 1, // for a directory, 1 tells find(1) that subdirectories are not counted
	}
}

// GetAttr fails the reads of an outdated file that the kernel would answer without a READ, from cached pages or at the end of the file.
// It first refreshes expired attributes with the reader's handle, which fstat(2) does not pass.
func (a *adapter) GetAttr(cancel <-chan struct{}, in *gofuse.GetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	if in.Flags()&gofuse.FUSE_GETATTR_FH != 0 && a.files.get(in.Fh()).lock.isOutdated.Load() {
		return gofuse.Status(unix.ESTALE)
	}
	if wait := a.restarts.takeWait(in.Pid, filesystem.NodeID(in.NodeId)); wait != nil {
		origin := a.requests.parseRequest(cancel, &in.InHeader)
		if err := wait(origin.caller.IsInterrupted); err != nil {
			return a.errnos.convertError(origin, err)
		}
	}
	attributes, err := a.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	if err != nil {
		return a.errnos.convertError(a.requests.parseRequest(cancel, &in.InHeader), err)
	}
	out.Attr = a.convertAttributes(attributes)
	out.SetTimeout(a.selectAttributeTimeout(attributes))
	return gofuse.OK
}

func (a *adapter) Statx(cancel <-chan struct{}, in *gofuse.StatxIn, out *gofuse.StatxOut) gofuse.Status {
	attributes, err := a.fileSystem.GetAttributes(filesystem.NodeID(in.NodeId))
	if err != nil {
		return a.errnos.convertError(a.requests.parseRequest(cancel, &in.InHeader), err)
	}
	out.SetTimeout(a.selectAttributeTimeout(attributes))
	basic, inode := a.convertAttributes(attributes), attributes.Inode
	out.Statx = gofuse.Statx{
		Mask: unix.STATX_BASIC_STATS | unix.STATX_BTIME, Ino: basic.Ino, Size: basic.Size, Blocks: basic.Blocks,
		Blksize: basic.Blksize, Nlink: basic.Nlink, Uid: basic.Uid, Gid: basic.Gid, Mode: uint16(basic.Mode),
		Atime: convertTime(inode.GetAccessTime()), Mtime: gofuse.SxTime{Sec: basic.Mtime, Nsec: basic.Mtimensec},
		Ctime: convertTime(inode.GetChangeTime()), Btime: convertTime(inode.GetBirthTime()),
	}
	return gofuse.OK
}

func (a *adapter) SetAttr(cancel <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	origin := a.requests.parseChangeRequest(cancel, &in.InHeader)
	change := filesystem.Change{
		Mode: selectValue(in.GetMode()), UID: selectValue(in.GetUID()), GID: selectValue(in.GetGID()), Size: selectValue(in.GetSize()),
		AccessTime: clampTime(selectValue(in.GetATime())), ModifyTime: clampTime(selectValue(in.GetMTime())),
	}
	if in.Valid&gofuse.FATTR_KILL_SUIDGID != 0 && change.Mode == nil {
		change.Mode = a.computeUnprivilegedMode(origin.node)
	}
	a.caches.trackSizeReport(origin, a.breaker.RecordAttributeChange)
	var handle filesystem.HandleID
	if number, hasHandle := in.GetFh(); hasHandle && change.Size != nil {
		handle = a.files.getModifiedHandle(origin.node, number)
		a.files.get(number).cached.RecordOwnSize(*change.Size)
		a.files.get(number).cached.EndPageTracking()
	}
	var attributes filesystem.Attributes
	err := a.changeAttributes(origin, func(caller filesystem.Caller) (err error) {
		attributes, err = a.fileSystem.SetAttributes(caller, origin.node, handle, change)
		return err
	})
	if err != nil {
		return a.errnos.convertNodeError(origin, err)
	}
	if change.ModifyTime != nil {
		a.breaker.RecordModifyTime(attributes)
	}
	if origin.isSamba && handle != 0 && *change.Size == 0 {
		a.smbd.RecordEmptying(origin.threadID, origin.node, in.Fh)
	}
	out.Attr = a.convertAttributes(attributes)
	out.SetTimeout(a.selectAttributeTimeout(attributes))
	return gofuse.OK
}

func selectValue[T any](value T, isSet bool) *T {
	if !isSet {
		return nil
	}
	return &value
}

// clampTime limits instant to the years 1678 to 2262, which is the range of a stored time.
func clampTime(instant *time.Time) *time.Time {
	earliest, latest := time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)
	switch {
	case instant != nil && instant.Before(earliest):
		return &earliest
	case instant != nil && instant.After(latest):
		return &latest
	}
	return instant
}

// computeUnprivilegedMode returns the mode without the set-ID bits that a write or chown clears,
// or nil if it has none.
func (a *adapter) computeUnprivilegedMode(node filesystem.NodeID) *uint32 {
	attributes, err := a.fileSystem.GetAttributes(node)
	mode := attributes.Inode.GetMode() &^ unix.S_ISUID
	if mode&unix.S_IXGRP != 0 {
		mode &^= unix.S_ISGID
	}
	return selectValue(mode, err == nil && mode != attributes.Inode.GetMode())
}

func (a *adapter) clearSetIDBits(origin request) error {
	mode := a.computeUnprivilegedMode(origin.node)
	if mode == nil {
		return nil
	}
	_, err := a.fileSystem.SetAttributes(origin.caller, origin.node, 0, filesystem.Change{Mode: mode})
	return err
}

// isRevised reports whether the kernel may have other permissions for a node than attributes has.
func isRevised(attributes filesystem.Attributes) bool {
	return uint64(attributes.Revision) > uint64(attributes.Node)
}

// selectAttributeTimeout keeps other replies from refreshing a node whose GETATTR a restart, an outdated flock or
// finishSambaDeletion needs. The kernel refuses a deletion by a cached sticky bit without a refresh.
func (a *adapter) selectAttributeTimeout(file filesystem.Attributes) time.Duration {
	if a.restarts.mayHaveDryRun(file.Node) || a.flocks.mayHaveOutdatedFile(file.Node) || a.breaker != nil && file.Inode.GetMode()&unix.S_ISVTX != 0 {
		return 0
	}
	return filesystem.CacheLifetime
}

// changeAttributes runs change, which the kernel has requested under the lock of origin.node.
func (a *adapter) changeAttributes(origin request, change func(filesystem.Caller) error) error {
	releaseMachine, err := a.sharedMemories.admitMachine(origin, origin.node)
	if err != nil {
		return err
	}
	defer releaseMachine()
	if origin.isSamba {
		defer smbd.LimitChangeWait(origin.threadID, &origin.caller)()
	}
	return a.restarts.changeAttributes(origin, change)
}
