package fileset

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

const branchPrefix = replica.PrefixSave + "b/"

// Branch is an office's state of one file set, apart from its uncommitted mutations.
type Branch struct {
	ID       namespace.SetID
	store    replica.Store
	header   *api.FileSetBranch
	members  map[string]*api.Entry // absent ones included
	isClosed map[string]bool       // an edit session on the member has ended in this primary term
	tree     *tree                 // nil outside an api.DocumentTree
}

func newBranch(header *api.FileSetBranch) *Branch {
	id := namespace.SetID{DirectoryID: header.GetSet().GetDirectoryId(), Stem: header.GetSet().GetStem()}
	return &Branch{ID: id, header: header, members: map[string]*api.Entry{}, isClosed: map[string]bool{}}
}

// DecodeBranches returns the branches among records, which are in key order. They cannot be changed.
func DecodeBranches(records []replica.Record) map[namespace.SetID]*Branch {
	branches := map[namespace.SetID]*Branch{}
	var last *Branch
	for _, record := range records {
		switch {
		case !strings.HasPrefix(record.Key, branchPrefix):
		case strings.HasSuffix(record.Key, "/"):
			last = newBranch(replica.Decode[api.FileSetBranch](record))
			branches[last.ID] = last
		case last != nil && strings.HasPrefix(record.Key, last.formatKey("")):
			member := replica.Decode[api.Entry](record)
			last.members[member.GetKey().GetName()] = member
		}
	}
	return branches
}

// FormatBranchKey returns the store key of the header of a branch, which is a prefix of the keys of its members.
func FormatBranchKey(id namespace.SetID) string {
	return branchPrefix + id.DirectoryID + "/" + id.Stem + "/"
}

// GetBranchKey returns the key of the branch that storeKey belongs to, or "".
func GetBranchKey(storeKey string) string {
	if !strings.HasPrefix(storeKey, branchPrefix) {
		return ""
	}
	return storeKey[:strings.LastIndex(storeKey, "/")+1]
}

func (b *Branch) formatKey(name string) string { return FormatBranchKey(b.ID) + name }

// HasCopy reports whether the hub has kept changes of the branch in a conflict copy.
func (b *Branch) HasCopy() bool { return b.header.GetSet().GetKept() }

// MarkKept makes HasCopy true.
func (b *Branch) MarkKept() {
	b.header.Set.Kept = true
	b.storeMembers()
}

// ClearMembers makes each file absent, except lock files. If there was one, the branch differs from the heads, and is kept as a copy.
func (b *Branch) ClearMembers() {
	for name, member := range b.members {
		if namespace.HasContents(member.GetInode()) && !namespace.HasMutexExtension(name) {
			b.members[name], b.header.Set.Kept = &api.Entry{Key: member.GetKey()}, true
		}
	}
	b.storeMembers(b.ListNames()...)
}

func (b *Branch) storeMembers(names ...string) {
	records := []replica.Record{replica.NewRecord(b.formatKey(""), b.header)}
	for _, name := range names {
		records = append(records, replica.NewRecord(b.formatKey(name), b.members[name]))
	}
	b.store.Apply(records...)
}

// putMember reports whether the branch had room for entry.
func (b *Branch) putMember(entry *api.Entry) bool {
	name := entry.GetKey().GetName()
	if b.members[name] == nil && len(b.members) >= namespace.MaxSetMembers {
		return false
	}
	b.members[name] = entry
	return true
}

// Contains reports whether key is a member, present or absent.
func (b *Branch) Contains(key namespace.Key) bool {
	return b.ID.Contains(key) && !slices.Contains(b.header.GetSet().GetIgnoredNames(), key.Name)
}

// IsDiverged reports whether the heads are known to differ from the branch, or from another of its tree. b may be nil.
func (b *Branch) IsDiverged() bool {
	return slices.ContainsFunc(b.ListTree(), func(other *Branch) bool { return other.HasCopy() || len(other.header.GetDifferingNames()) > 0 })
}

// GetFeedPosition returns the position of the catalog when the branch began.
func (b *Branch) GetFeedPosition() uint64 { return b.header.GetSet().GetFeedPosition() }

// GetMember returns nil for a name whose state the branch does not know.
func (b *Branch) GetMember(name string) *api.Entry { return b.members[name] }

// ListNames returns the sorted names whose state the branch knows.
func (b *Branch) ListNames() []string { return slices.Sorted(maps.Keys(b.members)) }

// MarkClosed records the end of an edit session on a member.
func (b *Branch) MarkClosed(name string) {
	if len(b.isClosed) < namespace.MaxSetMembers {
		b.isClosed[name] = true
	}
}

// WasClosed reports whether MarkClosed has been called for name.
func (b *Branch) WasClosed(name string) bool {
	return b.isClosed[name] || len(b.isClosed) >= namespace.MaxSetMembers
}

// AddOmittedMember gives a sparse branch the state that a member had before another office changed it. base may be nil.
func (b *Branch) AddOmittedMember(base *api.Entry) {
	if name := base.GetKey().GetName(); base.GetInode() != nil && b.header.GetSet().GetIsSparse() && b.members[name] == nil && b.putMember(base) {
		b.storeMembers(name)
	}
}

// NoteHead compares the head of a member, which this office did not write, with the branch.
func (b *Branch) NoteHead(head *api.Entry) {
	name := head.GetKey().GetName()
	var added []string
	if b.members[name] == nil {
		base := head
		if head.GetPosition() > b.header.GetSet().GetFeedPosition() {
			base = &api.Entry{Key: head.GetKey()}
		}
		if !b.putMember(base) {
			return
		}
		if added = append(added, name); base != head {
			b.header.UnknownNames = append(b.header.UnknownNames, name)
		}
	}
	b.setDiffering(name, b.members[name].GetVersionId() != head.GetVersionId())
	b.storeMembers(added...)
}

func (b *Branch) setDiffering(name string, isDiffering bool) {
	b.header.DifferingNames = slices.DeleteFunc(b.header.DifferingNames, func(other string) bool { return other == name })
	if isDiffering {
		b.header.DifferingNames = append(b.header.DifferingNames, name)
	}
}

// NoteOutcome moves the mutations of a commit into the branch.
func (b *Branch) NoteOutcome(mutations []*api.Mutation, outcome *api.CommitResponse) {
	var names []string
	for _, last := range listLastMutations(b.header.GetSet(), mutations) {
		name, entry := last.GetKey().GetName(), findAppliedEntry(last, outcome)
		if entry != nil {
			b.setDiffering(name, false)
		} else {
			entry = &api.Entry{Key: last.GetKey(), Inode: last.GetInode(), VersionId: last.GetVersionId(), VersionNumber: b.members[name].GetVersionNumber()}
		}
		if b.putMember(entry) {
			names = append(names, name)
		}
	}
	b.header.UnknownNames = slices.DeleteFunc(b.header.UnknownNames, func(name string) bool { return slices.Contains(names, name) })
	b.header.Set.Kept = IsKept(b.header.GetSet(), mutations, outcome)
	b.storeMembers(names...)
}

// Encode returns the set for a commit request, without its tree. recorded supplies the members that the branch does not know.
func (b *Branch) Encode(recorded []*api.FileSetMember) *api.FileSet {
	set := proto.CloneOf(b.header.GetSet())
	set.Tree = nil
	for _, name := range b.ListNames() {
		if member := b.members[name]; namespace.IsDirectory(member.GetInode()) { // it has a set of its own
			set.Members = append(set.Members, &api.FileSetMember{Name: name})
		} else if !slices.Contains(b.header.GetUnknownNames(), name) {
			set.Members = append(set.Members, &api.FileSetMember{Name: name, VersionId: member.GetVersionId(), ContentId: member.GetInode().GetContentId()})
		}
	}
	set.Members = MergeMembers(set.GetMembers(), recorded)
	return set
}

// MergeMembers returns preferred, and those of others that have another name, up to the limit of a set.
func MergeMembers(preferred, others []*api.FileSetMember) []*api.FileSetMember {
	merged := slices.Clone(preferred)
	for _, other := range others {
		if !slices.ContainsFunc(preferred, func(member *api.FileSetMember) bool { return member.GetName() == other.GetName() }) {
			merged = append(merged, other)
		}
	}
	return merged[:min(len(merged), namespace.MaxSetMembers)]
}

// IsKept reports whether changes of set have failed to become the heads, in the commit with outcome or an earlier one.
func IsKept(set *api.FileSet, mutations []*api.Mutation, outcome *api.CommitResponse) bool {
	return set.GetKept() || outcome.GetRejected() &&
		slices.ContainsFunc(listLastMutations(set, mutations), func(last *api.Mutation) bool { return findAppliedEntry(last, outcome) == nil })
}

// listLastMutations returns the last mutation of each member of set.
func listLastMutations(set *api.FileSet, mutations []*api.Mutation) (selected []*api.Mutation) {
	branch, isSelected := newBranch(&api.FileSetBranch{Set: set}), map[string]bool{}
	for _, mutation := range slices.Backward(mutations) {
		if key := namespace.DecodeKey(mutation.GetKey()); branch.Contains(key) && !mutation.GetCompanion() && !isSelected[key.Name] {
			selected, isSelected[key.Name] = append(selected, mutation), true
		}
	}
	return selected
}

// findAppliedEntry returns the head in outcome if it is what mutation intended, and otherwise nil.
func findAppliedEntry(mutation *api.Mutation, outcome *api.CommitResponse) *api.Entry {
	for _, entry := range outcome.GetEntries() {
		if namespace.DecodeKey(entry.GetKey()) == namespace.DecodeKey(mutation.GetKey()) && entry.GetVersionId() == mutation.GetVersionId() {
			return entry
		}
	}
	return nil
}

// DescribeDocument returns the DocumentDirectory of a set. Without its inode, the copy takes the permissions of the head.
func DescribeDocument(key *api.Key, inode *api.Inode) *api.Entry {
	if !namespace.IsDirectory(inode) {
		inode = &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: key.GetName(), FileId: key.GetDirectoryId()}
	}
	return &api.Entry{Key: key, Inode: inode}
}

// NewBranchAt returns a branch whose members have the state of a feed position. It cannot be changed.
func NewBranchAt(id namespace.SetID, branchID string, feedPosition uint64, documentDirectory *api.Key) *Branch {
	set := &api.FileSet{DirectoryId: id.DirectoryID, Stem: id.Stem, BranchId: branchID, FeedPosition: feedPosition}
	if documentDirectory != nil {
		set.DocumentDirectory = DescribeDocument(documentDirectory, nil)
	}
	return newBranch(&api.FileSetBranch{Set: set})
}
