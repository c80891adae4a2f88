package overlay

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/procinfo"
)

const (
	// limitsLifetime is how long a lookup may reuse the limits of a version. An open or a listing never does.
	limitsLifetime  = time.Second
	maxCachedLimits = 8192
	limitsBatchSize = 256
)

type versionKey struct {
	namespace.Key
	number uint64
}

func getVersionKey(version *api.Entry) versionKey {
	return versionKey{namespace.DecodeKey(version.GetKey()), version.GetVersionNumber()}
}

type cachedLimits struct {
	*api.VersionLimits
	fetchTime time.Time
}

// fetchLimits returns the limits of the first of versions, and caches those of the others too.
func (f *FileSystem) fetchLimits(versions ...*api.Entry) (*api.VersionLimits, error) {
	refs := make([]*api.VersionRef, len(versions))
	for index, version := range versions {
		refs[index] = &api.VersionRef{Key: version.GetKey(), VersionNumber: version.GetVersionNumber()}
	}
	var limits []*api.VersionLimits
	if err := f.history.runLimited(func() (err error) {
		limits, err = f.ReadLimits(refs)
		return err
	}); err != nil {
		return nil, err
	}
	for index, versionLimits := range limits {
		f.history.limits.Add(getVersionKey(versions[index]), cachedLimits{versionLimits, time.Now()})
	}
	return limits[0], nil
}

// getLimits returns the limits of version. If it is in a cached listing of second, the names that follow it there are
// about to be looked up too.
func (f *FileSystem) getLimits(version *api.Entry, second int64) (*api.VersionLimits, error) {
	key := getVersionKey(version)
	if cached, _ := f.history.limits.Get(key); time.Since(cached.fetchTime) < limitsLifetime {
		return cached.VersionLimits, nil
	}
	listing, _ := f.history.getCached(query{namespace.Key{DirectoryID: key.DirectoryID}, second}, 0)
	next, _ := slices.BinarySearchFunc(listing, key.Name+"\x00", compareName)
	return f.fetchLimits(slices.Concat([]*api.Entry{version}, listing[next:min(len(listing), next+limitsBatchSize)])...)
}

func compareName(version *api.Entry, name string) int {
	return cmp.Compare(version.GetKey().GetName(), name)
}

func identifyUser(caller filesystem.Caller) access.User {
	return access.User{UID: caller.UID, GID: caller.GID, Groups: procinfo.ReadGroups(caller.ThreadID)}
}

// limitVersion returns a copy of version whose inode is within the later permissions of its document, which the kernel or
// Samba then checks. They do not pass through the document's directories, so it checks those itself.
func (f *FileSystem) limitVersion(caller filesystem.Caller, version *api.Entry, second int64) (limited *api.Entry, dependsOnCaller bool, err error) {
	limits, err := f.getLimits(version, second)
	if err != nil {
		return nil, false, err
	}
	if dependsOnCaller = access.HasDirectoryLimits(limits); dependsOnCaller && !access.CanReach(limits, identifyUser(caller)) {
		return nil, false, filesystem.ErrPermission
	}
	limited = proto.CloneOf(version)
	limited.Inode = access.ApplyLimits(version.GetInode(), limits.GetFiles(), access.RootUID)
	return limited, dependsOnCaller, nil
}

// checkPresentLimits precedes the reading of a node. Its permissions have been checked, but may have changed since its lookup.
func (f *FileSystem) checkPresentLimits(caller filesystem.Caller, opened *node) error {
	if opened.source == nil || caller.UID == access.RootUID {
		return nil
	}
	limits, err := f.fetchLimits(opened.source)
	if err != nil {
		return err
	}
	user, inode := identifyUser(caller), access.ApplyLimits(opened.source.GetInode(), limits.GetFiles(), access.RootUID)
	if !access.CanReach(limits, user) || !access.HaveEqualPermissions(inode, opened.attributes.Inode) && !access.Allows(inode, user, access.Read) {
		return filesystem.ErrPermission
	}
	return nil
}

// guardAppliedCopy takes the result of a lookup, and refuses an applied copy to a caller who cannot reach its original.
// The hub keeps the copy's own permissions within the original's.
func (f *FileSystem) guardAppliedCopy(caller filesystem.Caller, attributes filesystem.Attributes) (filesystem.Attributes, error) {
	version := f.FindAppliedCopy(attributes.Node)
	if attributes.IsUncacheable = attributes.IsUncacheable || version != nil; version == nil || caller.UID == access.RootUID {
		return attributes, nil
	}
	if _, _, err := f.limitVersion(caller, version, 0); err != nil {
		f.FileSystem.Forget(attributes.Node, 1)
		return filesystem.Attributes{}, err
	}
	return attributes, nil
}

// ReadCopyLimits implements filesystem.Past.
func (f *FileSystem) ReadCopyLimits(uid uint32, id filesystem.NodeID) (*api.VersionLimits, error) {
	if isComputed(id) {
		id = f.getNode(id).version
	}
	return f.FileSystem.ReadCopyLimits(uid, id)
}
