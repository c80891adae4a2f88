package central

import (
	"context"
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// NewMemberError returns the reason why a member of a file set is left alone: name could not be changed with it.
func NewMemberError(name string) error {
	return fmt.Errorf("%q belongs with it, and stays as it is in the share", name)
}

// checkJournals sets the Err of a change that would replace or remove a database beside a journal whose name is not in isListed.
// An office commits a journal at the latest when it returns the lease on the database, so the caller must hold that.
func (s *Store) checkJournals(ctx context.Context, change *Change, isListed map[namespace.Key]bool) error {
	if change.Base.GetInode().GetKind() != api.Kind_KIND_FILE || namespace.IsJournalName(change.Key.Name) {
		return nil
	}
	for _, name := range namespace.ListJournalNames(change.Key.Name) {
		key := namespace.Key{DirectoryID: change.Key.DirectoryID, Name: name}
		if isListed[key] || !change.Set.Contains(key) || namespace.IsSharedMemoryName(name) || namespace.ValidateName(name) != nil {
			continue
		}
		journal, err := s.Lookup(ctx, key)
		if err != nil {
			return err
		}
		if journal.GetInode().GetKind() == api.Kind_KIND_FILE {
			change.Err = NewMemberError(journal.GetInode().GetName())
		}
	}
	return nil
}

// FailSets gives an Err to each change whose Set has a member with one.
func FailSets(changes []*Change) {
	failures := map[namespace.SetID]error{}
	for _, change := range changes {
		if change.Err != nil && change.Set.DirectoryID != "" && failures[change.Set] == nil {
			failures[change.Set] = fmt.Errorf("%w: %w", NewMemberError(change.Key.Name), change.Err)
		}
	}
	for _, change := range changes {
		if change.Err == nil {
			change.Err = failures[change.Set]
		}
	}
}

// SplitChanges cuts elements, in which the members of a set are adjacent, into parts of at most namespace.MaxGroupMutations.
// A part ends once isFull accepts it. A larger set is a part by itself.
func SplitChanges[T any](elements []T, getChange func(T) *Change, isFull func(part []T) bool) (parts [][]T) {
	start := 0
	for index := 0; index < len(elements); {
		end, set := index+1, getChange(elements[index]).Set
		for set.DirectoryID != "" && end < len(elements) && getChange(elements[end]).Set == set {
			end++
		}
		if end-start > namespace.MaxGroupMutations && index > start {
			parts, start = append(parts, elements[start:index]), index
		}
		if index = end; end == len(elements) || isFull(elements[start:end]) {
			parts, start = append(parts, elements[start:end]), end
		}
	}
	return parts
}
