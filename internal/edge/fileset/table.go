// Package fileset tracks the file sets that an office edits, and keeps its own state of those that it edits across a
// lost lease. The hub compares that state with the heads, and then applies the office's changes whole or keeps them whole.
//
// It reads no clock and never blocks. The caller serializes all calls.
//
// Invariant: a branch is stored before the catalog forgets any version in it. From then on only the office's own
// commits change its members.
//
// Key layout:
//
//	s/b/<directory>/<stem>/         api.FileSetBranch without members
//	s/b/<directory>/<stem>/<name>   api.Entry of a member
//	s/r/<shard>                     api.LeaseRevival; format 6 has it under l/revival/<shard>
package fileset

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica"
)

// Table has the edited sets and the branches of an office.
type Table struct {
	store    replica.Store
	edited   map[namespace.SetID]*editedSet
	branches map[namespace.SetID]*Branch
	stems    map[string]map[string]bool // of the branches, by directory ID
	trees    map[string]*tree           // by ID
	revivals []*api.LeaseRevival        // by shard
}

type editedSet struct {
	names             []string // sorted; they have an edit session
	documentDirectory *api.Key
}

// Load reads the table in store. nextSequence is that of the operation log, which starts again when it is empty.
func Load(store replica.Store, shardCount uint32, nextSequence uint64) *Table {
	var records []replica.Record
	replica.ScanPrefix(store, branchPrefix, func(record replica.Record) {
		record.Value = slices.Clone(record.Value)
		records = append(records, record)
	})
	table := &Table{store: store, edited: map[namespace.SetID]*editedSet{}, branches: DecodeBranches(records), stems: map[string]map[string]bool{}, trees: map[string]*tree{}}
	for _, branch := range table.branches {
		table.indexBranch(branch)
	}
	for shard := range shardCount {
		revival := cmp.Or(replica.Load[api.LeaseRevival](store, formatRevivalKey(shard)),
			replica.Load[api.LeaseRevival](store, fmt.Sprintf("%srevival/%d", replica.PrefixLease, shard)), &api.LeaseRevival{})
		if table.revivals = append(table.revivals, revival); revival.GetSequence() > nextSequence {
			revival.Sequence = nextSequence
			table.storeRevival(shard)
		}
	}
	return table
}

func formatRevivalKey(shard uint32) string { return fmt.Sprintf("%s%d", replica.PrefixRevival, shard) }

func (t *Table) storeRevival(shard uint32) {
	t.store.Apply(replica.NewRecord(formatRevivalKey(shard), t.revivals[shard]))
}

// GetRevival returns a record without a sequence number if no lease session of the shard has expired during an edit.
func (t *Table) GetRevival(shard uint32) *api.LeaseRevival { return t.revivals[shard] }

// FollowsLastOpen reports whether the hub has neither opened the shard's lease session nor revoked a lease between the last NoteOpen and opened.
func (t *Table) FollowsLastOpen(shard uint32, opened *api.OpenSessionResponse) bool {
	last := t.revivals[shard]
	return !opened.GetMustResynchronize() && opened.GetGeneration() == last.GetGeneration()+1 && opened.GetRevocationCursor() == last.GetRevocationCursor()
}

// NoteOpen records that the shard's lease session has been opened. revivalSequence is the log's next sequence number if
// the session had expired during an edit, and otherwise 0.
func (t *Table) NoteOpen(shard uint32, opened *api.OpenSessionResponse, revivalSequence uint64) {
	revival := t.revivals[shard]
	if revival.Generation, revival.RevocationCursor = opened.GetGeneration(), opened.GetRevocationCursor(); revivalSequence != 0 {
		revival.Sequence, revival.FeedPosition = revivalSequence, opened.GetFeedPosition()
	}
	t.storeRevival(shard)
}

// AddEditedName records an edit session on key. documentDirectory is nil unless its directory is one document.
func (t *Table) AddEditedName(key namespace.Key, documentDirectory *api.Key) {
	id := namespace.NewSetID(key, documentDirectory != nil)
	set := cmp.Or(t.edited[id], &editedSet{documentDirectory: documentDirectory})
	if index, isFound := slices.BinarySearch(set.names, key.Name); !isFound {
		t.edited[id], set.names = set, slices.Insert(set.names, index, key.Name)
	}
}

// RemoveEditedName reverts AddEditedName, and returns the set of key.
func (t *Table) RemoveEditedName(key namespace.Key) namespace.SetID {
	id := namespace.NewSetID(key, true)
	index, isFound := slices.BinarySearch(t.ListEditedNames(id), key.Name)
	if !isFound {
		id = namespace.NewSetID(key, false)
		index, isFound = slices.BinarySearch(t.ListEditedNames(id), key.Name)
	}
	if set := t.edited[id]; isFound {
		if set.names = slices.Delete(set.names, index, index+1); len(set.names) == 0 {
			delete(t.edited, id)
		}
	}
	return id
}

// ListEditedNames returns the sorted members of a set that have an edit session. The next change of the table invalidates them.
func (t *Table) ListEditedNames(id namespace.SetID) []string {
	if set := t.edited[id]; set != nil {
		return set.names
	}
	return nil
}

// ListEditedSets returns the sets with an edit session, in no particular order.
func (t *Table) ListEditedSets() []namespace.SetID { return slices.Collect(maps.Keys(t.edited)) }

// GetDocumentDirectory returns the name of a directory that is edited as one document, or nil.
func (t *Table) GetDocumentDirectory(directoryID string) *api.Key {
	id := namespace.SetID{DirectoryID: directoryID}
	if set := t.edited[id]; set != nil {
		return set.documentDirectory
	} else if branch := t.branches[id]; branch != nil {
		return branch.header.GetSet().GetDocumentDirectory().GetKey()
	}
	return nil
}

// GetBranch returns nil for a set without a branch.
func (t *Table) GetBranch(id namespace.SetID) *Branch { return t.branches[id] }

// ListBranchedSets iterates over the sets with a branch, in no particular order.
func (t *Table) ListBranchedSets() iter.Seq[namespace.SetID] { return maps.Keys(t.branches) }

// FindBranch returns the branch that key is a member of, or nil.
func (t *Table) FindBranch(key namespace.Key) *Branch {
	if len(t.branches) == 0 {
		return nil
	}
	if branch := cmp.Or(t.branches[namespace.NewSetID(key, true)], t.branches[namespace.NewSetID(key, false)]); branch != nil && branch.Contains(key) {
		return branch
	}
	return nil
}

// AddBranch stores a branch with the given state. set has no members.
func (t *Table) AddBranch(set *api.FileSet, members map[string]*api.Entry) *Branch {
	branch := newBranch(&api.FileSetBranch{Set: set})
	branch.members = members
	t.indexBranch(branch)
	branch.storeMembers(branch.ListNames()...)
	return branch
}

func (t *Table) indexBranch(branch *Branch) {
	if t.stems[branch.ID.DirectoryID] == nil {
		t.stems[branch.ID.DirectoryID] = map[string]bool{}
	}
	branch.store, t.branches[branch.ID], t.stems[branch.ID.DirectoryID][branch.ID.Stem] = t.store, branch, true
	t.joinTree(branch)
}

// ListDivergedNames returns the members of the diverged branches in a directory, in no particular order.
func (t *Table) ListDivergedNames(directoryID string) (names []string) {
	for stem := range t.stems[directoryID] {
		if branch := t.branches[namespace.SetID{DirectoryID: directoryID, Stem: stem}]; branch.IsDiverged() {
			names = slices.AppendSeq(names, maps.Keys(branch.members))
		}
	}
	return names
}

// RemoveBranch drops the branch of a set, if it has one, with the others of its tree.
func (t *Table) RemoveBranch(id namespace.SetID) {
	var deletions []replica.Record
	for _, branch := range t.branches[id].ListTree() {
		delete(t.branches, branch.ID)
		delete(t.trees, branch.GetTreeID())
		if delete(t.stems[branch.ID.DirectoryID], branch.ID.Stem); len(t.stems[branch.ID.DirectoryID]) == 0 {
			delete(t.stems, branch.ID.DirectoryID)
		}
		deletions = append(deletions, replica.NewDeletion(branch.formatKey("")))
		for _, name := range branch.ListNames() {
			deletions = append(deletions, replica.NewDeletion(branch.formatKey(name)))
		}
	}
	if deletions != nil {
		t.store.Apply(deletions...)
	}
}
