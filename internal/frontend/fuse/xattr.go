package fuse

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/smbd"
)

// Computed extended attributes. They are read-only and unlisted, so no copy carries them along.
const (
	XattrAdminSocket = computedPrefix + "admin_socket" // the path of the edge's admin socket
	XattrNode        = computedPrefix + "node"         // the decimal filesystem.NodeID
	XattrVersion     = computedPrefix + "version"      // the decimal Label.VersionNumber
	XattrVersionID   = computedPrefix + "version_id"
	XattrStale       = computedPrefix + "stale" // this and the next two are "true" or "false"
	XattrUncommitted = computedPrefix + "uncommitted"
	XattrBranch      = computedPrefix + "branch"

	computedPrefix = "user.leasefs."
	// xattrVersionStream is where Samba's streams_xattr module keeps the stream FILE:version.
	xattrVersionStream = streamPrefix + "version:$DATA"
)

var labelFormatters = map[string]func(filesystem.Label) string{
	XattrVersion:       func(label filesystem.Label) string { return strconv.FormatUint(label.VersionNumber, 10) },
	XattrVersionID:     func(label filesystem.Label) string { return label.VersionID },
	XattrStale:         func(label filesystem.Label) string { return strconv.FormatBool(label.MayBeStale) },
	XattrUncommitted:   func(label filesystem.Label) string { return strconv.FormatBool(label.IsUncommitted) },
	XattrBranch:        func(label filesystem.Label) string { return strconv.FormatBool(label.IsBranch) },
	xattrVersionStream: formatVersionStream,
}

func formatVersionStream(label filesystem.Label) string {
	text := fmt.Sprintf("Version %d\r\n", label.VersionNumber)
	if label.IsUncommitted {
		text += "It has changes that other offices cannot see yet.\r\n"
	}
	if label.MayBeStale {
		text += "It may be stale: another office may have saved a newer version.\r\n"
	}
	if label.IsBranch {
		text += "The lease was lost: saves go to a conflict copy.\r\n"
	}
	return text + "\x00" // streams_xattr drops the last byte
}

// checkXattrWritable refuses computed attributes, and those that the kernel would not enforce here.
func checkXattrWritable(name string) gofuse.Status {
	switch {
	case strings.HasPrefix(name, computedPrefix), name == xattrVersionStream:
		return gofuse.EPERM
	case name == "security.capability",
		!strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "trusted.") && !strings.HasPrefix(name, "security."):
		return gofuse.ENOTSUP
	}
	return gofuse.OK
}

func replyWithBytes(destination, value []byte) (uint32, gofuse.Status) {
	if len(value) > len(destination) {
		return uint32(len(value)), gofuse.ERANGE
	}
	return uint32(copy(destination, value)), gofuse.OK
}

func (a *adapter) GetXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string, destination []byte) (uint32, gofuse.Status) {
	origin := a.requests.parseRequest(cancel, header)
	if origin.isSamba { // it reads the DOS attributes at each open
		a.breaker.ExpectGrant(origin.node)
	}
	value, err := a.readXattr(origin, name)
	if origin.isSamba {
		a.smbd.RecordXattrRead(origin.threadID, origin.node, err != nil && strings.HasPrefix(name, streamPrefix))
		if name != "security.capability" { // the kernel's own read
			a.smbd.RecordStreamStep(origin.threadID, origin.node, strings.HasPrefix(name, streamPrefix))
		}
	}
	// After ENODATA, `ls -l` asks for both of these on every file. After ENOTSUP it asks no more.
	if !origin.isSamba && errors.Is(err, filesystem.ErrNoXattr) && (name == "security.selinux" || strings.HasPrefix(name, "system.")) {
		return 0, gofuse.ENOTSUP
	}
	if err != nil {
		return 0, a.errnos.convertError(origin, err)
	}
	return replyWithBytes(destination, value)
}

func (a *adapter) readXattr(origin request, name string) ([]byte, error) {
	if formatLabel, isLabel := labelFormatters[name]; isLabel {
		label, err := a.fileSystem.GetLabel(origin.node)
		return []byte(formatLabel(label)), err
	}
	if spelling, isRealName := strings.CutPrefix(name, smbd.RealNamePrefix); isRealName && origin.isSamba {
		return a.findRealName(origin, spelling)
	}
	switch name {
	case "security.capability": // the kernel asks at each truncation, and no file has it
		return nil, filesystem.ErrNoXattr
	case XattrAdminSocket:
		return []byte(a.adminSocket), nil
	case XattrNode:
		return strconv.AppendUint(nil, uint64(origin.node), 10), nil
	}
	attributes, err := a.fileSystem.GetAttributes(origin.node)
	if err != nil {
		return nil, err
	}
	if name == ntacl.XattrName && origin.isSamba {
		a.recordSambaCheck(origin, attributes)
		return a.rights.restrictDeletion(attributes), nil
	}
	if name == access.DOSXattrName && origin.isSamba {
		a.caches.trackDOSRead(origin, attributes)
		if committed := attributes.Inode.GetContent(); a.isCached != nil && committed.GetSize() == attributes.Size && !a.isCached(committed) {
			return access.SetOfflineAttribute(findXattr(attributes.Inode, name).GetValue(), true), nil
		}
	}
	if xattr := findXattr(attributes.Inode, name); xattr != nil {
		return xattr.GetValue(), nil
	}
	return nil, filesystem.ErrNoXattr
}

func (a *adapter) findRealName(origin request, spelling string) ([]byte, error) {
	attributes, err := a.fileSystem.Lookup(origin.caller, origin.node, spelling)
	if errors.Is(err, filesystem.ErrNotFound) {
		return nil, filesystem.ErrNoXattr
	}
	if err != nil {
		return nil, err
	}
	a.fileSystem.Forget(attributes.Node, 1)
	return []byte(attributes.Inode.GetName() + "\x00"), nil
}

func (a *adapter) ListXAttr(cancel <-chan struct{}, header *gofuse.InHeader, destination []byte) (uint32, gofuse.Status) {
	attributes, err := a.fileSystem.GetAttributes(filesystem.NodeID(header.NodeId))
	if err != nil {
		return 0, a.errnos.convertError(a.requests.parseRequest(cancel, header), err)
	}
	var names []byte
	for _, xattr := range attributes.Inode.GetXattrs() {
		if header.Uid == 0 || !strings.HasPrefix(xattr.GetName(), "trusted.") {
			names = append(append(names, xattr.GetName()...), 0)
		}
	}
	return replyWithBytes(destination, names)
}

func (a *adapter) SetXAttr(cancel <-chan struct{}, in *gofuse.SetXAttrIn, name string, value []byte) gofuse.Status {
	if status := checkXattrWritable(name); !status.Ok() {
		return status
	}
	mode := filesystem.XattrSet
	if in.Flags&unix.XATTR_CREATE != 0 {
		mode = filesystem.XattrCreate
	} else if in.Flags&unix.XATTR_REPLACE != 0 {
		mode = filesystem.XattrReplace
	}
	if name == access.DOSXattrName { // clients write back the attributes that they have read
		value = access.SetOfflineAttribute(value, false)
	}
	origin := a.requests.parseChangeRequest(cancel, &in.InHeader)
	set := func(origin request) error {
		return a.changeAttributes(origin, func(caller filesystem.Caller) error {
			return a.fileSystem.SetXattr(caller, origin.node, name, slices.Clone(value), mode) // the request's buffer is reused after the reply
		})
	}
	err := set(origin)
	if errors.Is(err, filesystem.ErrStale) && origin.isSamba && !namespace.IsStreamName(name) {
		err = a.changeNewerVersion(origin, name, set)
	}
	if errors.Is(err, filesystem.ErrTooLarge) {
		return gofuse.Status(unix.ENOSPC)
	}
	status := a.errnos.convertNodeError(origin, err)
	if status == gofuse.EAGAIN { // setxattr(2) would return EOPNOTSUPP for it
		return a.errnos.convertError(origin, &filesystem.BusyError{})
	}
	return status
}

// changeNewerVersion follows a change of the extended attribute name through a handle that another office's save has outdated.
// Samba does not repeat it. Its checks hold for the newer version, unless that has other permissions or another value of name.
func (a *adapter) changeNewerVersion(origin request, name string, change func(request) error) error {
	err := filesystem.ErrStale
	visitNewerVersion(a.fileSystem, origin, func(opened, latest filesystem.Attributes) {
		if origin.caller.IsChecked(opened.Revision) && access.HaveEqualPermissions(opened.Inode, latest.Inode) &&
			proto.Equal(findXattr(opened.Inode, name), findXattr(latest.Inode, name)) {
			origin.node, origin.caller.IsChecked = latest.Node, func(revision filesystem.Revision) bool { return revision == latest.Revision }
			err = change(origin)
		}
	})
	return err
}

// findXattr returns nil if inode has no such attribute.
func findXattr(inode *api.Inode, name string) *api.Xattr {
	for _, xattr := range inode.GetXattrs() {
		if xattr.GetName() == name {
			return xattr
		}
	}
	return nil
}

func (a *adapter) RemoveXAttr(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	if status := checkXattrWritable(name); !status.Ok() {
		return status
	}
	origin := a.requests.parseChangeRequest(cancel, header)
	origin.node = a.findStreamOwner(origin, name)
	return a.errnos.convertNodeError(origin, a.removeXattr(origin, name))
}

func (a *adapter) removeXattr(origin request, name string) error {
	return a.changeAttributes(origin, func(caller filesystem.Caller) error { return a.fileSystem.RemoveXattr(caller, origin.node, name) })
}

// recordSambaCheck precedes the reply that gives Samba the ACL of a file.
func (a *adapter) recordSambaCheck(origin request, attributes filesystem.Attributes) {
	if isRevised(attributes) {
		a.connection.InvalidateAttributes(uint64(attributes.Node)) // the kernel checks the mode after Samba has checked the ACL
	}
	a.smbd.RecordCheck(origin.threadID, attributes)
}
