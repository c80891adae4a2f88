package namespace

import (
	"slices"
	"strconv"

	"leasefs/internal/core/identifier"
)

// MaxSetMembers bounds the names of a file set that an office describes, absent ones included. The hub judges the others by their positions.
const MaxSetMembers = 4096

// MaxDocumentMutations takes the place of MaxGroupMutations for a group with the files of a document directory.
// The change feed delivers a commit in one response, and one of twice this size congests a link of 1 Mbit/s; see journal/set-versions.md.
const MaxDocumentMutations = 2048

// MaxDocumentDirectories bounds the directories of one document that an office describes, its own included. The hub adds the others.
const MaxDocumentDirectories = 64

// SetID identifies a file set: the files of a directory that have one stem, such as the parts of a shapefile or a
// database and its journal. With an empty Stem it is all the files of a document directory.
type SetID struct {
	DirectoryID string
	Stem        string // folded
}

// NewSetID returns the set of key. isInDocument says whether the directory of key is a document directory.
func NewSetID(key Key, isInDocument bool) SetID { return PresentStems.NewSetID(key, isInDocument) }

// Contains reports whether key has the directory and stem of the set.
func (s SetID) Contains(key Key) bool { return PresentStems.Contains(s, key) }

// ListCandidates returns where to search for members: each is among names or starts with prefix.
func (s SetID) ListCandidates() (names []string, prefix string) {
	return PresentStems.ListCandidates(s)
}

// SplitSetName splits a spelled or folded name before its extension. A journal has the stem of its database.
func SplitSetName(name string) (stem, suffix string) { return PresentStems.SplitName(name) }

// IsDocumentDirectory reports whether the files in a directory with this folded name are one document.
func IsDocumentDirectory(name string) bool {
	_, extension := SplitSetName(name)
	return slices.ContainsFunc(builtInSets.sets, func(set SetProfile) bool {
		return extension != "" && extension == set.DirectorySuffix && len(set.ChildSuffixes) == 0
	})
}

// IsDocumentSubdirectory reports whether a directory with this folded name belongs to the document directory above it.
func IsDocumentSubdirectory(name string) bool {
	return !IsDocumentDirectory(name) && !IsConflictName(name)
}

// IsDependentMember reports whether a folded name is that of a file that is useless without the rest of its set.
func IsDependentMember(name string, isInDocument bool) bool {
	return isInDocument && !HasMutexExtension(name) || HasMultiFileSuffix(name)
}

// DeriveTreeBranchID returns the branch ID of a directory in a document tree.
func DeriveTreeBranchID(treeID, directoryID string) string {
	return identifier.Derive("branch", treeID, directoryID)
}

// DeriveTreeCopyID returns the TreeId of the conflicts in the first copy of an office's tree.
func DeriveTreeCopyID(office, treeID string) string { return identifier.Derive("tree", office, treeID) }

// DeriveTreeSetID returns the SetId of the first copy of a directory in an office's tree.
func DeriveTreeSetID(office, treeID, directoryID string) string {
	return identifier.Derive("set", DeriveTreeCopyID(office, treeID), directoryID)
}

// DeriveCopyDirectoryID returns the ID of the directory that has the copy setID of directoryID. Both are in one shard.
func DeriveCopyDirectoryID(setID, directoryID string, shardCount uint32) string {
	return DeriveDirectoryIDInShard(setID, SelectShard(directoryID, shardCount), shardCount)
}

// DeriveDirectoryIDInShard returns an ID that depends only on its arguments, and for which SelectShard returns shard.
func DeriveDirectoryIDInShard(seed string, shard, shardCount uint32) (directoryID string) {
	for attempt := 0; directoryID == "" || SelectShard(directoryID, shardCount) != shard; attempt++ {
		directoryID = identifier.Derive(seed, strconv.Itoa(attempt), "directory")
	}
	return directoryID
}
