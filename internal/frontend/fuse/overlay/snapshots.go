package overlay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

const (
	// SnapshotsName is the unlisted directory that shows its parent at earlier times.
	SnapshotsName = ".snapshots"
	// SnapshotLayout names a snapshot as Windows does, in UTC. Any past second can be looked up, and
	// includes the commits made during that second.
	SnapshotLayout = "@GMT-2006.01.02-15.04.05"
)

// IsSnapshotName reports whether name may have SnapshotLayout.
func IsSnapshotName(name string) bool { return strings.HasPrefix(name, "@GMT-") }

// referenceDirectory returns a computed directory with the given name and the permissions of inode, which shows the past
// of the directory base.
func (f *FileSystem) referenceDirectory(inode *api.Inode, name string, base filesystem.NodeID, directoryID string, second int64) filesystem.Attributes {
	inode = proto.CloneOf(inode)
	inode.Name = name
	directory := &node{attributes: filesystem.Attributes{Inode: inode}, base: base, directoryID: directoryID, second: second}
	return f.referenceNode(directory, directoryID, fmt.Sprint(base, second), name, describePermissions(inode))
}

func (f *FileSystem) lookupSnapshots(parent filesystem.NodeID) (filesystem.Attributes, error) {
	attributes, err := f.FileSystem.GetAttributes(parent)
	if err != nil {
		return filesystem.Attributes{}, err
	}
	return f.referenceDirectory(attributes.Inode, SnapshotsName, parent, attributes.Inode.GetFileId(), 0), nil
}

// checkSymlinks returns ErrPermission if one of symlinks had another target or kind at second. Samba resolves the directories
// of an earlier version's path in the present tree, and would serve the past of the present target.
func (f *FileSystem) checkSymlinks(symlinks []filesystem.NodeID, second int64) error {
	for _, id := range symlinks {
		key, keyErr := f.GetKey(id) // fails for a symlink in a snapshot, and for one that the kernel has forgotten
		if keyErr != nil {
			continue
		}
		present, presentErr := f.FileSystem.GetAttributes(id)
		past, err := f.history.findVersion(namespace.DecodeKey(key), second)
		switch {
		case presentErr != nil || errors.Is(err, filesystem.ErrNotFound): // as in hasOtherDirectoryAt
		case err != nil:
			return err
		case !bytes.Equal(past.GetInode().GetSymlinkTarget(), present.Inode.GetSymlinkTarget()):
			return filesystem.ErrPermission
		}
	}
	return nil
}

func (f *FileSystem) lookupInSnapshots(caller filesystem.Caller, parent *node, name string) (filesystem.Attributes, error) {
	if parent.second == 0 {
		instant, err := time.Parse(SnapshotLayout, name)
		if err == nil && instant.Unix() > 0 && caller.IsRemote {
			if err := f.checkSymlinks(caller.Symlinks, instant.Unix()); err != nil {
				return filesystem.Attributes{}, err
			}
		}
		// Before the directory was made, Samba looks in the parent's snapshot, which may have a predecessor.
		isTooEarly := parent.directoryID != namespace.RootID && instant.Unix() < toSecond(parent.attributes.Inode.GetBirthTime())
		if err != nil || isTooEarly || instant.Unix() <= 0 || time.Until(instant) > time.Hour {
			return filesystem.Attributes{}, filesystem.ErrNotFound
		}
		// Its clients ask for a path, so the same applies if another directory had that path.
		if caller.IsRemote {
			if isOther, err := f.history.hasOtherDirectoryAt(f.ListPath(parent.base), instant.Unix()); isOther || err != nil {
				return filesystem.Attributes{}, cmp.Or(err, filesystem.ErrNotFound)
			}
		}
		attributes := f.referenceDirectory(parent.attributes.Inode, name, parent.base, parent.directoryID, instant.Unix())
		attributes.IsUncacheable = true
		return attributes, nil
	}
	version, err := f.history.findVersion(namespace.NewKey(parent.directoryID, name), parent.second)
	if err != nil {
		return filesystem.Attributes{}, err
	}
	// Samba asks for an earlier version by the present spelling, which a rename may have changed.
	return f.referenceVersion(caller, parent.identity, version, name, parent.second)
}

// referenceVersion returns the node that shows version, which is from the history at second, under name.
func (f *FileSystem) referenceVersion(caller filesystem.Caller, parentIdentity string, version *api.Entry, name string, second int64) (filesystem.Attributes, error) {
	limited, dependsOnCaller, err := f.limitVersion(caller, version, second)
	if err != nil {
		return filesystem.Attributes{}, err
	}
	inode := limited.GetInode()
	inode.Name = name
	candidate := &node{attributes: filesystem.Attributes{Inode: proto.CloneOf(inode)}, source: version}
	if namespace.IsDirectory(inode) {
		candidate.directoryID, candidate.second = inode.GetFileId(), second
	} else {
		opened := f.OpenVersion(limited)
		candidate.attributes.Size, candidate.version = opened.Size, opened.Node
	}
	attributes := f.referenceNode(candidate, parentIdentity, version.GetVersionId(), name, describePermissions(inode))
	attributes.IsUncacheable = dependsOnCaller
	return attributes, nil
}

func (f *FileSystem) readSnapshots(caller filesystem.Caller, directory *node) ([]filesystem.DirectoryEntry, error) {
	var entries []filesystem.DirectoryEntry
	if directory.second == 0 {
		seconds, err := f.history.listChangeSeconds(directory.directoryID, caller.UID)
		for _, second := range seconds {
			name := time.Unix(second, 0).UTC().Format(SnapshotLayout)
			entries = append(entries, filesystem.DirectoryEntry{Name: name, Kind: api.Kind_KIND_DIRECTORY, FileID: identifier.Derive(directory.identity, name)})
		}
		return entries, err
	}
	if err := f.checkPresentLimits(caller, directory); err != nil {
		return nil, err
	}
	versions, err := f.history.listVersions(directory.directoryID, directory.second)
	for _, version := range versions {
		if inode := version.GetInode(); inode != nil && !version.GetHidden() {
			entries = append(entries, filesystem.DirectoryEntry{Name: inode.GetName(), Kind: inode.GetKind(), FileID: version.GetVersionId()})
		}
	}
	return entries, err
}

// describePermissions is part of a node's identity, so that a change of permissions gives a new node.
func describePermissions(inode *api.Inode) string {
	return fmt.Sprintf("%o %d %d %x", inode.GetMode(), inode.GetUid(), inode.GetGid(), access.GetACL(inode))
}
