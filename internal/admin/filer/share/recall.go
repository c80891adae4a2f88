package share

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// An office that holds a lease may have acknowledged saves that it is still uploading. A restoration or a resolution therefore recalls
// the leases of a file set before it compares the members with their past.

// nameRefusal is the error of the recall of one folded name.
type nameRefusal struct {
	spelling string
	err      error
}

// RecallSets takes the leases that any office has in the sets of spellings, and records in directory why a set's are refused.
func (v *View) RecallSets(directory *Location, spellings []string) error {
	if len(spellings) == 0 {
		return nil
	}
	if directory.locks == nil {
		if err := v.loadLocks(directory, spellings); err != nil {
			return err
		}
	}
	for _, spelling := range spellings {
		stem := directory.getStem(spelling)
		if len(directory.locks[stem]) == 0 {
			continue
		}
		for _, name := range directory.locks[stem] {
			if err := v.recallName(directory, name); err != nil {
				directory.refusals[stem] = append(directory.refusals[stem], nameRefusal{name, err})
			}
		}
		delete(directory.locks, stem)
		directory.files = nil
	}
	return v.Ctx.Err()
}

// loadLocks fills directory.locks. It first recalls a directory lease, which does not say which of its names are in use.
func (v *View) loadLocks(directory *Location, spellings []string) error {
	request := &api.ListLocksRequest{Key: &api.Key{DirectoryId: directory.GetDirectoryID()}, IncludeIdle: true, Limit: admin.MaxPageLength}
	list, err := v.ReadLocks(request)
	isLeased := func(name string) bool {
		return slices.ContainsFunc(list.GetLocks(), func(lock *api.Lock) bool { return lock.GetKey().GetName() == name })
	}
	var directoryRefusal error
	if err == nil && isLeased("") {
		index := slices.IndexFunc(spellings, func(spelling string) bool { return !isLeased(namespace.FoldName(spelling)) })
		directoryRefusal = v.recallName(directory, spellings[max(index, 0)])
		list, err = v.ReadLocks(request)
	}
	if err == nil { // a lease may have been returned with a commit that the catalog lacks
		err = v.CatchUp()
	}
	if err != nil {
		return directory.WrapError(err)
	}
	isOpenHere := map[uint64]bool{}
	for _, session := range v.ListSessions() {
		isOpenHere[session.Fence] = isOpenHere[session.Fence] || IsSamePath(path.Dir("/"+session.Path), "/"+directory.Path)
	}
	directory.locks, directory.refusals, directory.files = map[string][]string{}, map[string][]nameRefusal{}, nil
	for _, lock := range list.GetLocks() {
		switch name := lock.GetKey().GetName(); {
		case name == "" && lock.GetUnreachable():
			directory.directoryRefusal = directoryRefusal
		case name != "" && !isOpenHere[lock.GetFence()] && !v.Companions.IsLockFile(name):
			directory.locks[directory.getStem(name)] = append(directory.locks[directory.getStem(name)], name)
		}
	}
	if list.GetMore() || list.GetIncomplete() {
		entries, err := v.ListPresentFiles(directory)
		for _, name := range entries.ListNames() {
			directory.locks[directory.getStem(name)] = append(directory.locks[directory.getStem(name)], name)
		}
		return err
	}
	return nil
}

// RecallDirectoryLease asks for the lease of a file in directory. That recalls a directory lease, also one that stays with a shared set.
func (v *View) RecallDirectoryLease(directory *Location) error {
	entries, err := v.FileSystem.ReadDirectory(v.FsCaller, directory.Attributes.Node)
	if err != nil {
		return directory.WrapError(err)
	}
	if index := slices.IndexFunc(entries, func(entry filesystem.DirectoryEntry) bool { return entry.Kind != api.Kind_KIND_DIRECTORY }); index >= 0 {
		_ = v.recallName(directory, entries[index].Name) // after a refusal the hub still lists the lease
	}
	return nil
}

// recallName returns once this office has the lease on name, and with it the last commit.
func (v *View) recallName(directory *Location, name string) error {
	err := v.FileSystem.ReplaceFiles(v.FsCaller, filesystem.Replacement{Parent: directory.Attributes.Node, Name: name, IsKept: true})
	if errors.Is(err, filesystem.ErrNotFound) {
		return nil
	}
	return err
}

// MarkUnused records that no other office has used the directory, so that it has no lease to recall.
func (l *Location) MarkUnused() { l.locks = map[string][]string{} }

// getStem returns the stem of the file set that spelling has in the directory.
func (l *Location) getStem(spelling string) string {
	return namespace.NewSetID(namespace.NewKey(l.GetDirectoryID(), spelling), l.IsDocumentDirectory()).Stem
}

// GetRefusal returns why RecallSets could not take the leases of the set of spelling, or nil.
func (l *Location) GetRefusal(spelling string) error {
	refusals := l.refusals[l.getStem(spelling)]
	if index := slices.IndexFunc(refusals, func(refusal nameRefusal) bool { return refusal.spelling == namespace.FoldName(spelling) }); index >= 0 {
		return refusals[index].err
	} else if len(refusals) > 0 {
		return fmt.Errorf("belongs with %q: %w", refusals[0].spelling, refusals[0].err)
	}
	return l.directoryRefusal
}

// LimitRefusals forgets the refusals of the names that are neither among spellings nor their journals. An office that saves
// such a name together with a member has the member's lease too.
func (l *Location) LimitRefusals(spellings []string) {
	for stem, refusals := range l.refusals {
		l.refusals[stem] = slices.DeleteFunc(refusals, func(refusal nameRefusal) bool {
			return !slices.ContainsFunc(spellings, func(spelling string) bool {
				name := namespace.FoldName(spelling)
				return refusal.spelling == name || slices.Contains(namespace.ListJournalNames(name), refusal.spelling)
			})
		})
	}
}

// PresentFiles has the spellings of the files and symlinks in a directory, by folded name.
type PresentFiles map[string]string

// ListNames returns the folded names, sorted.
func (p PresentFiles) ListNames() []string { return slices.Sorted(maps.Keys(p)) }

// ListPresentFiles reads directory once, and returns it as it was then.
func (v *View) ListPresentFiles(directory *Location) (PresentFiles, error) {
	if directory.files == nil {
		entries, err := v.FileSystem.ReadDirectory(v.FsCaller, directory.Attributes.Node)
		if err != nil {
			return nil, directory.WrapError(err)
		}
		directory.files = PresentFiles{}
		for _, entry := range entries {
			if entry.Kind != api.Kind_KIND_DIRECTORY {
				directory.files[namespace.FoldName(entry.Name)] = entry.Name
			}
		}
	}
	return directory.files, nil
}
