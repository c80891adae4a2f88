package fileset

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// maxNewDirectories bounds those that the header of a branch records. A copy with more is incomplete anyway.
const maxNewDirectories = 1024

// tree has the branches of a document directory and of its subdirectories, in the order of their IDs.
type tree struct {
	branches  []*Branch
	sentCount int // this many new directories precede the request of a save in this primary term
}

func (t *Table) joinTree(branch *Branch) {
	if id := branch.GetTreeID(); id != "" {
		branch.tree = cmp.Or(t.trees[id], &tree{})
		branch.tree.branches, t.trees[id] = append(slices.Clone(branch.tree.branches), branch), branch.tree
		slices.SortFunc(branch.tree.branches, func(a, b *Branch) int { return cmp.Compare(a.ID.DirectoryID, b.ID.DirectoryID) })
	}
}

// FindRootlessTree returns a branch of a tree beneath root that has no branch of that directory itself, or nil.
func (t *Table) FindRootlessTree(root namespace.Key) *Branch {
	for _, id := range slices.Sorted(maps.Keys(t.trees)) {
		branches := t.trees[id].branches
		if namespace.DecodeKey(branches[0].header.GetSet().GetTree().GetRoot()) == root && !slices.ContainsFunc(branches, func(branch *Branch) bool {
			return namespace.DecodeKey(branch.header.GetSet().GetDocumentDirectory().GetKey()) == root
		}) {
			return branches[0]
		}
	}
	return nil
}

// GetTreeID returns "" for a branch that belongs to no api.DocumentTree. b may be nil.
func (b *Branch) GetTreeID() string {
	if b == nil {
		return ""
	}
	return b.header.GetSet().GetTree().GetId()
}

// GetTreePositions returns the feed positions at which the tree of b began, or nil. b may be nil.
func (b *Branch) GetTreePositions() []uint64 {
	if b == nil {
		return nil
	}
	return b.header.GetSet().GetTree().GetFeedPositions()
}

// ListTree returns the branches that diverge and end together with b, including b. b may be nil.
func (b *Branch) ListTree() []*Branch {
	switch {
	case b == nil:
		return nil
	case b.tree == nil:
		return []*Branch{b}
	}
	return b.tree.branches
}

// DescribeTree returns the tree for the set of b without a user, or nil.
func (b *Branch) DescribeTree() *api.DocumentTree {
	if b.tree == nil {
		return nil
	}
	described := &api.DocumentTree{Id: b.GetTreeID(), FeedPositions: b.GetTreePositions(), Root: b.header.GetSet().GetTree().GetRoot()}
	directory := b.header.GetSet().GetDocumentDirectory()
	for range min(len(b.tree.branches), namespace.MaxDocumentDirectories) {
		index := slices.IndexFunc(b.tree.branches, func(other *Branch) bool { return other.ID.DirectoryID == directory.GetKey().GetDirectoryId() })
		if index < 0 {
			break
		}
		directory = b.tree.branches[index].header.GetSet().GetDocumentDirectory()
		described.Ancestors = append(described.Ancestors, directory)
	}
	return described
}

// AddNewDirectory records a directory that the office has made in the tree whose root has the branch b. b may be nil.
func (b *Branch) AddNewDirectory(made *api.Entry) {
	if b.GetTreeID() != "" && len(b.header.NewDirectories) < maxNewDirectories {
		b.header.NewDirectories = append(b.header.NewDirectories, made)
		b.storeMembers()
	}
}

func (b *Branch) listNewDirectories() (directories []*api.Entry) {
	for _, other := range b.ListTree() {
		directories = append(directories, other.header.GetNewDirectories()...)
	}
	return directories
}

// HasNewDirectory reports whether AddNewDirectory has recorded directoryID. b may be nil.
func (b *Branch) HasNewDirectory(directoryID string) bool {
	return slices.ContainsFunc(b.listNewDirectories(), func(made *api.Entry) bool { return made.GetInode().GetFileId() == directoryID })
}

// NoteSaveRequest precedes the commit of a save in b. If the hub rejects it, the copy gets all new directories so far.
func (b *Branch) NoteSaveRequest() {
	if b.tree != nil {
		b.tree.sentCount = len(b.listNewDirectories())
	}
}

// KeepNewDirectories follows a commit in b that has taken effect. The new directories so far belong to the original.
func (b *Branch) KeepNewDirectories() {
	for _, other := range b.ListTree() {
		if other.header.NewDirectories != nil {
			other.header.NewDirectories, b.tree.sentCount = nil, 0
			other.storeMembers()
		}
	}
}

// ListCopiedDirectories returns the new directories that belong to the copy of the tree of b, each after its parent,
// and whether that copy is known to have them all.
func (b *Branch) ListCopiedDirectories() (directories []*api.Entry, isComplete bool) {
	if b.tree == nil || !slices.ContainsFunc(b.tree.branches, (*Branch).HasCopy) {
		return nil, true
	}
	directories = b.listNewDirectories()
	return directories, b.tree.sentCount == len(directories)
}
