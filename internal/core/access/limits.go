package access

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const searchBits = Search * 0o111

// MaxPathLimits bounds the distinct limits of an api.PathLimits.
const MaxPathLimits = 32

// MaxDiscardDelay bounds the time for which a save keeps the previous version in its temporary directory; see
// api.Move.temporary_directory_id. A file that stays longer has been restricted by that directory.
const MaxDiscardDelay = time.Minute

// ExtractPermissions returns a new inode with only the kind, the file ID and the permissions of inode.
func ExtractPermissions(inode *api.Inode) *api.Inode {
	extracted := &api.Inode{Kind: inode.GetKind(), FileId: inode.GetFileId()}
	CopyPermissions(extracted, inode)
	return extracted
}

// AppendLimit appends limit to limits, unless they have one with its kind and permissions.
func AppendLimit(limits []*api.Inode, limit *api.Inode) []*api.Inode {
	if slices.ContainsFunc(limits, func(other *api.Inode) bool {
		return other.GetKind() == limit.GetKind() && HaveEqualPermissions(other, limit)
	}) {
		return limits
	}
	return append(limits, ExtractPermissions(limit))
}

// AppendDirectoryLimit appends the mode and owners of directory to limits, unless everybody may search it.
func AppendDirectoryLimit(limits []*api.Inode, directory *api.Inode) []*api.Inode {
	if directory.GetMode()&searchBits == searchBits {
		return limits
	}
	return AppendLimit(limits, &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Uid: directory.GetUid(), Gid: directory.GetGid(), Mode: directory.GetMode()})
}

// ApplyLimits returns a copy of inode, restricted by each of limits. For trustedUID see Restrict.
func ApplyLimits(inode *api.Inode, limits []*api.Inode, trustedUID uint32) *api.Inode {
	limited := proto.CloneOf(inode)
	for _, limit := range slices.Backward(limits) {
		Restrict(limited, limit, trustedUID)
	}
	return limited
}

// HasDirectoryLimits reports whether CanReach can be false for limits.
func HasDirectoryLimits(limits *api.VersionLimits) bool {
	return len(limits.GetDirectories()) > 0 || len(limits.GetStartDirectories()) > 0 && len(limits.GetEndDirectories()) > 0
}

// AddExclusion makes limits refuse every user, root included, because the share shareName excludes the office.
// It is the only directory limit with a name, and never leaves the office.
func AddExclusion(limits *api.VersionLimits, shareName string) {
	limits.Directories = append(limits.Directories, &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: shareName})
}

// IsExcluded reports whether AddExclusion has been applied to limits.
func IsExcluded(limits *api.VersionLimits) bool {
	return slices.ContainsFunc(limits.GetDirectories(), func(directory *api.Inode) bool { return directory.GetName() != "" })
}

// CanReach reports whether the directories of limits let user reach their version.
func CanReach(limits *api.VersionLimits, user User) bool {
	canSearch := func(directories []*api.Inode) bool {
		return !slices.ContainsFunc(directories, func(directory *api.Inode) bool { return !Allows(directory, user, Search) })
	}
	if IsExcluded(limits) {
		return false
	}
	return user.UID == RootUID || canSearch(limits.GetDirectories()) && (canSearch(limits.GetStartDirectories()) || canSearch(limits.GetEndDirectories()))
}

// RestrictToDirectories restricts inode, which is about to be put beneath ancestors, to the users for whom CanReach is
// true. It leaves out each directory of limits whose restriction one of ancestors enforces. For trustedUID see Restrict.
func RestrictToDirectories(inode *api.Inode, limits *api.VersionLimits, ancestors []*api.Inode, trustedUID uint32) {
	listUnenforced := func(directories []*api.Inode) []*api.Inode {
		return slices.DeleteFunc(slices.Clone(directories), func(directory *api.Inode) bool {
			return slices.ContainsFunc(ancestors, func(ancestor *api.Inode) bool { return admitsOnlySearchersOf(ancestor, directory) })
		})
	}
	past := listUnenforced(limits.GetEndDirectories())
	if len(listUnenforced(limits.GetStartDirectories())) == 0 {
		past = nil
	}
	for _, directory := range slices.Concat(listUnenforced(limits.GetDirectories()), past) {
		// Each class that may search the directory keeps all its rights, and the others lose all.
		limit := &api.Inode{Kind: inode.GetKind(), Uid: directory.GetUid(), Gid: directory.GetGid(), Mode: directory.GetMode() & searchBits * 0o7}
		if namespace.IsDirectory(inode) || inode.GetKind() == api.Kind_KIND_FILE {
			Restrict(inode, limit, trustedUID)
		}
	}
}

// WidensSearch reports whether a user may be able to search all of the directories after, but not all of before.
func WidensSearch(before, after []*api.Inode) bool {
	return slices.ContainsFunc(before, func(limit *api.Inode) bool {
		return limit.GetMode()&searchBits != searchBits &&
			!slices.ContainsFunc(after, func(directory *api.Inode) bool { return admitsOnlySearchersOf(directory, limit) })
	})
}

func admitsOnlySearchersOf(directory, limit *api.Inode) bool {
	owner := directory.GetUid()
	return directory.GetMode()&(Search*0o11)&^getAllowedBits(limit, directory.GetGid()) == 0 &&
		(owner == RootUID || owner == limit.GetUid() || getCommonBits(limit)&Search != 0)
}
