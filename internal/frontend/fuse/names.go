package fuse

import (
	"errors"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/overlay"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

func (a *adapter) replyWithEntry(origin request, name string, attributes filesystem.Attributes, err error, out *gofuse.EntryOut) gofuse.Status {
	if err != nil {
		return a.errnos.convertError(origin, err)
	}
	a.fillEntry(attributes, name, out)
	return gofuse.OK
}

// fillEntry lets the kernel cache a name under its stored spelling only, because the kernel would take
// another spelling for another name, which outlives an unlink.
func (a *adapter) fillEntry(attributes filesystem.Attributes, name string, out *gofuse.EntryOut) {
	if a.restarts.dropFormerEntry(attributes); attributes.Inode.GetKind() != api.Kind_KIND_DIRECTORY {
		a.pruner.recordUse(uint64(attributes.Node))
	}
	out.NodeId, out.Attr = uint64(attributes.Node), a.convertAttributes(attributes)
	out.SetAttrTimeout(a.selectAttributeTimeout(attributes))
	if name == attributes.Inode.GetName() && !attributes.IsUncacheable && !a.breaker.NeedsLookups(attributes.Parent, name, out.Ino) {
		out.SetEntryTimeout(filesystem.CacheLifetime)
	}
}

// Lookup finds a name under any spelling, except for Samba, which asks for the stored spelling itself
// (see smbd.RealNamePrefix) and could not otherwise change a name's case.
func (a *adapter) Lookup(cancel <-chan struct{}, header *gofuse.InHeader, name string, out *gofuse.EntryOut) gofuse.Status {
	origin := a.requests.parseRequest(cancel, header)
	if origin.isSamba && overlay.IsSnapshotName(name) {
		origin.caller.Symlinks = a.requests.symlinks.listRecent(origin.threadID)
	}
	attributes, err := a.restarts.lookUpPreemptibly(origin, name)
	isMissing := errors.Is(err, filesystem.ErrNotFound)
	if err == nil && attributes.Inode.GetName() != name && (origin.isSamba || a.isRespelling(origin, name)) {
		a.fileSystem.Forget(attributes.Node, 1)
		err = filesystem.ErrNotFound
	}
	if origin.isSamba {
		if err == nil {
			a.breaker.PrepareOpen(origin.threadID, origin.node, name, filesystem.ComputeInodeNumber(attributes.Inode.GetFileId(), attributes.Generation))
		} else if isMissing {
			a.breaker.PrepareOpen(origin.threadID, origin.node, name, 0)
		}
		a.smbd.RecordLookup(origin.threadID, smbd.OpenTarget{Node: origin.node, Name: name}, err)
		if errors.Is(err, filesystem.ErrUnavailable) && smbd.IsResolvingParent(origin.threadID) {
			attributes, err = a.fileSystem.createPlaceholder(placeholderBit)
		} else if isMissing && smbd.IsResolvingParentWithoutTime(origin.threadID, name) {
			attributes, err = a.fileSystem.createPlaceholder(missingDirectoryBits)
		}
	}
	return a.replyWithEntry(origin, name, attributes, err, out)
}

// visitNewerVersion calls visit if the name of origin.node leads to another node of the same file.
func visitNewerVersion(fileSystem filesystem.FileSystem, origin request, visit func(opened, latest filesystem.Attributes)) {
	opened, err := fileSystem.GetAttributes(origin.node)
	if err != nil {
		return
	}
	latest, err := fileSystem.Lookup(origin.caller, opened.Parent, opened.Inode.GetName())
	if err != nil {
		return
	}
	defer fileSystem.Forget(latest.Node, 1)
	if latest.Node != opened.Node && latest.Inode.GetFileId() == opened.Inode.GetFileId() {
		visit(opened, latest)
	}
}

func (a *adapter) Forget(node, referenceCount uint64) {
	a.fileSystem.Forget(filesystem.NodeID(node), referenceCount)
}

// inheritGroup gives the creator the group of a set-group-ID parent, and reports whether it is one.
func (a *adapter) inheritGroup(origin *request) bool {
	parent, err := a.fileSystem.GetAttributes(origin.node)
	if err != nil || parent.Inode.GetMode()&unix.S_ISGID == 0 {
		return false
	}
	origin.caller.GID = parent.Inode.GetGid()
	return true
}

// makeName is changeNames for a change whose reply is the new entry.
func (a *adapter) makeName(origin request, name string, out *gofuse.EntryOut, create func(request) (filesystem.Attributes, error)) gofuse.Status {
	var attributes filesystem.Attributes
	err := a.restarts.changeNames(origin, func(origin request) (err error) {
		attributes, err = create(origin)
		return err
	})
	if origin.isSamba && err == nil {
		a.smbd.RecordCheck(origin.threadID, attributes)
		a.smbd.ForgetMiss(origin.threadID)
	}
	return a.replyWithEntry(origin, name, attributes, err, out)
}

func (a *adapter) Mkdir(cancel <-chan struct{}, in *gofuse.MkdirIn, name string, out *gofuse.EntryOut) gofuse.Status {
	origin, mode := a.requests.parseRequest(cancel, &in.InHeader), in.Mode&0o7777
	if a.inheritGroup(&origin) {
		mode |= unix.S_ISGID
	}
	return a.makeName(origin, name, out, func(origin request) (filesystem.Attributes, error) {
		return a.fileSystem.MakeDirectory(origin.caller, origin.node, name, mode)
	})
}

func (a *adapter) Symlink(cancel <-chan struct{}, header *gofuse.InHeader, target, name string, out *gofuse.EntryOut) gofuse.Status {
	origin := a.requests.parseRequest(cancel, header)
	a.inheritGroup(&origin)
	return a.makeName(origin, name, out, func(origin request) (filesystem.Attributes, error) {
		return a.fileSystem.MakeSymlink(origin.caller, origin.node, name, target)
	})
}

func (a *adapter) Readlink(cancel <-chan struct{}, header *gofuse.InHeader) ([]byte, gofuse.Status) {
	origin := a.requests.parseRequest(cancel, header)
	attributes, err := a.fileSystem.GetAttributes(origin.node)
	if !procinfo.IsReadingAttributesByPath(origin.threadID) { // a later call on that path reads the symlink again
		a.requests.symlinks.recordRead(origin.threadID, attributes)
	}
	return attributes.Inode.GetSymlinkTarget(), a.errnos.convertError(origin, err)
}

// Mknod creates regular files only.
func (a *adapter) Mknod(cancel <-chan struct{}, in *gofuse.MknodIn, name string, out *gofuse.EntryOut) gofuse.Status {
	if in.Mode&unix.S_IFMT != unix.S_IFREG {
		return gofuse.EPERM
	}
	origin, mode := a.requests.parseRequest(cancel, &in.InHeader), in.Mode&0o7777
	a.inheritGroup(&origin)
	return a.makeName(origin, name, out, func(origin request) (filesystem.Attributes, error) {
		attributes, result, err := a.fileSystem.Create(origin.caller, origin.node, name, mode,
			filesystem.OpenFlags{Write: true, Exclusive: true})
		if err == nil {
			a.fileSystem.Release(result.Handle)
		}
		return attributes, err
	})
}

// Link fails because a lease belongs to a name, and two names for one file would be two locks.
func (a *adapter) Link(<-chan struct{}, *gofuse.LinkIn, string, *gofuse.EntryOut) gofuse.Status {
	return gofuse.EPERM
}
