package fileset

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// tree has the branches of a document directory and of its subdirectories, in the order of their IDs.
type tree struct {
	branches []*Branch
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

// AddTreeBranch is AddBranch for a further directory in the tree of other.
func (t *Table) AddTreeBranch(other *Branch, set *api.FileSet, members map[string]*api.Entry) {
	set.Tree, set.BranchId = other.header.GetSet().GetTree(), namespace.DeriveTreeBranchID(other.GetTreeID(), set.GetDirectoryId())
	t.AddBranch(set, members)
}

// PutDirectory records a subdirectory that only b and its copy have, whatever the number of members.
func (b *Branch) PutDirectory(directory *api.Entry) {
	name := directory.GetKey().GetName()
	b.members[name] = directory
	b.storeMembers(name)
	for _, other := range b.ListTree() {
		if other.ID.DirectoryID == directory.GetInode().GetFileId() {
			other.header.Set.DocumentDirectory = DescribeDocument(directory.GetKey(), directory.GetInode())
			other.storeMembers()
		}
	}
}
