package resolve

import (
	"fmt"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// addLaterCopies moves to the original's set the files that users have added to the copy of members. The copy of a single
// file may share its stem with other copies, so only its journals count.
func (r *resolution) addLaterCopies(members []*api.Conflict) error {
	first := members[0]
	directory, err := r.view.LocateExisting(path.Dir(first.GetCopyPath()))
	if err != nil {
		return err
	}
	copyName, isSet := first.GetCopy().GetName(), first.GetSetId() != ""
	if err := r.view.RecallSets(directory, []string{copyName}); err != nil {
		return err
	}
	if err := directory.GetRefusal(copyName); err != nil && isSet {
		return fmt.Errorf("nothing was done, because a file of the conflict cannot be changed: %w", err)
	}
	present, err := r.view.ListPresentFiles(directory)
	if err != nil {
		return err
	}
	isInDocument := first.GetCopy().GetDirectoryId() != first.GetOriginal().GetDirectoryId()
	set, isMember := namespace.NewSetID(namespace.DecodeKey(first.GetCopy()), isInDocument), map[string]bool{}
	for _, member := range members {
		isMember[member.GetCopy().GetName()] = true
	}
	for _, name := range present.ListNames() {
		isAdded := slices.Contains(namespace.ListJournalNames(copyName), name) || isSet && set.Contains(namespace.Key{DirectoryID: set.DirectoryID, Name: name})
		if !isAdded || isMember[name] || namespace.IsSharedMemoryName(name) ||
			slices.ContainsFunc(members, func(member *api.Conflict) bool { return r.view.IsCompanion(name, member.GetCopy().GetName()) }) {
			continue
		}
		spelling := present[name]
		if !isInDocument {
			spelling = restore.ConvertMemberName(spelling, copyName, path.Base(first.GetOriginalPath()))
		}
		if err := r.addLaterCopy(directory, present[name], path.Join(path.Dir(first.GetOriginalPath()), spelling)); err != nil {
			return err
		}
	}
	return nil
}

// hasLaterCopy reports whether a user has added a file for head, which is beside the original of member, to the copy.
func (r *Resolver) hasLaterCopy(member *api.Conflict, head *api.Entry) bool {
	defer r.view.ForgetSince(r.view.CountReferences())
	spelling := head.GetInode().GetName()
	if member.GetCopy().GetDirectoryId() == member.GetOriginal().GetDirectoryId() {
		spelling = restore.ConvertMemberName(spelling, member.GetOriginal().GetName(), path.Base(member.GetCopyPath()))
	}
	added, err := r.view.Locate(path.Join(path.Dir(member.GetCopyPath()), spelling))
	return err == nil && added.Attributes != nil
}

// addLaterCopy moves the file spelling of directory to originalPath. It supersedes another change of that path.
func (r *resolution) addLaterCopy(directory *share.Location, spelling, originalPath string) error {
	added, err := r.view.LocateChild(directory, spelling)
	if err != nil {
		return err
	}
	response, err := r.view.CallHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: added.GetKey()}}})
	head := response.GetLookup().GetEntry()
	switch {
	case err != nil:
		return err
	case head.GetInode() == nil || added.Attributes == nil:
		return added.WrapError(errConflictChanged)
	case head.GetConflictId() != "" && !namespace.IsJournalName(head.GetKey().GetName()): // the copy of another conflict
		return nil
	}
	original, err := r.view.Locate(originalPath)
	if err == nil {
		err = r.view.CheckLink(added)
	}
	if err != nil {
		return err
	}
	change, err := r.planFile(original, head.GetInode())
	if err != nil {
		return err
	}
	if !change.DisplacesDirectory {
		change.ExpectedVersionID = new("")
	}
	r.originalChanges = slices.DeleteFunc(r.originalChanges, func(other filesystem.Replacement) bool {
		isSame := other.Parent == change.Parent && share.IsSamePath(other.Name, change.Name)
		if isSame {
			change.ExpectedVersionID = other.ExpectedVersionID
		}
		return isSame
	})
	r.originalChanges = append(r.originalChanges, change)
	r.copyChanges = append(r.copyChanges, newRemoval(added, head))
	return nil
}
