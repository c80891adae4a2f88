package restore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// A share.Model is restored whole, through its primary file or a sibling of that, and never through a member in its directory.

// addModelMembers adds to members, which are in parent, the other members of their models.
func (r *restoration) addModelMembers(parent *share.Location, members []setMember) ([]setMember, error) {
	isAdded := map[string]bool{} // by the folded name of the primary file
	for _, member := range members {
		model := r.view.FindModel(parent, member.spelling)
		if model == nil || member.past.version == nil || isAdded[namespace.FoldName(model.Stem+model.PrimarySuffix)] {
			continue
		}
		isAdded[namespace.FoldName(model.Stem+model.PrimarySuffix)] = true
		siblings, err := r.listModelSiblings(model, member.past.version, members)
		if err != nil {
			return nil, err
		}
		children, err := r.listModelChildren(model, member.past.version)
		if err != nil {
			return nil, err
		}
		members = slices.Concat(members, siblings, children)
	}
	return members, nil
}

// findFormerKey returns the name with suffix that model had beside version, which is one of its members in Parent.
func (r *restoration) findFormerKey(model *share.Model, version *api.Entry, suffix string) *api.Key {
	if former := r.view.FindModel(nil, version.GetKey().GetName()); former != nil {
		model = former
	}
	return namespace.NewKey(version.GetKey().GetDirectoryId(), model.Stem+suffix).Encode()
}

// listModelSiblings returns the members of model in its Parent that are not among known, as they were beside version.
func (r *restoration) listModelSiblings(model *share.Model, version *api.Entry, known []setMember) (members []setMember, err error) {
	for _, suffix := range model.ListSiblingSuffixes() {
		member := setMember{spelling: model.Stem + suffix}
		if namespace.ValidateName(member.spelling) != nil ||
			slices.ContainsFunc(known, func(other setMember) bool {
				return other.directory == nil && share.IsSamePath(other.spelling, member.spelling)
			}) {
			continue
		}
		if err := r.view.RecallSets(model.Parent, []string{member.spelling}); err != nil {
			return nil, err
		}
		past, err := r.history.ReadHeadAtTime(r.findFormerKey(model, version, suffix), r.pages.time)
		if err != nil {
			return nil, err
		}
		if past != nil && !namespace.IsDirectory(past.GetInode()) {
			names, err := r.pages.describeNames(past)
			if err != nil {
				return nil, err
			}
			if member.past = names[0]; share.IsSamePath(past.GetInode().GetName(), member.spelling) {
				member.spelling = past.GetInode().GetName()
			}
		}
		members = append(members, member)
	}
	return members, nil
}

// findModelDirectory returns the present directory of model, and the one that it had beside version at wallTime. Either may be nil.
func (r *restoration) findModelDirectory(model *share.Model, version *api.Entry, wallTime int64) (directory *share.Location, past *api.Entry, err error) {
	if directory, err = r.view.LocateModelDirectory(model); directory == nil {
		return nil, nil, err
	}
	past, err = r.history.ReadHeadAtTime(r.findFormerKey(model, version, model.DirectorySuffix), wallTime)
	if err == nil && past == nil && directory.IsDirectory() { // it may have been renamed after the primary file
		if past, err = r.history.FindVersionAtTime(directory, wallTime); errors.Is(err, history.ErrAbsentThen) {
			err = nil
		}
	}
	if !namespace.IsDirectory(past.GetInode()) {
		past = nil
	}
	return directory, past, err
}

// listModelChildren returns the members in the directory of model as they were beside version, and the removals of later ones.
// It recreates a missing directory.
func (r *restoration) listModelChildren(model *share.Model, version *api.Entry) (members []setMember, err error) {
	directory, past, err := r.findModelDirectory(model, version, r.pages.time)
	if err != nil || directory == nil {
		return nil, err
	}
	if past != nil {
		name := historicalName{version: past}
		if past.GetKey() != nil {
			limits, err := r.history.ReadLimits(past)
			if err != nil {
				return nil, err
			}
			name.limits = limits[0]
		}
		if err := r.prepareDirectory(directory, name); err != nil {
			return nil, err
		}
		if members, _, err = r.readHistoricalChildren(directory, past.GetInode().GetFileId(), true); err != nil {
			return nil, err
		}
	}
	members = slices.DeleteFunc(members, func(member setMember) bool { return !model.HasChild(member.spelling) })
	present, err := r.view.ListModelChildren(model, directory)
	if err == nil && len(present) > 0 { // a recall may bring further members
		if err = r.view.RecallSets(directory, present); err == nil {
			present, err = r.view.ListModelChildren(model, directory)
		}
	}
	for _, spelling := range present {
		if !slices.ContainsFunc(members, func(member setMember) bool { return share.IsSamePath(member.spelling, spelling) }) {
			members = append(members, setMember{spelling: spelling})
		}
	}
	for index := range members {
		members[index].directory = directory
	}
	return members, err
}

// readModelChildren returns the members that the directory of model had beside version at wallTime.
func (r *restoration) readModelChildren(model *share.Model, version *api.Entry, wallTime int64) ([]*api.Entry, error) {
	_, past, err := r.findModelDirectory(model, version, wallTime)
	if err != nil || past == nil {
		return nil, err
	}
	files, err := r.history.ReadSetAtTime(namespace.SetID{DirectoryID: past.GetInode().GetFileId()}, wallTime)
	return slices.DeleteFunc(files, func(file *api.Entry) bool { return !model.HasChild(file.GetKey().GetName()) }), err
}

// checkModelChild fails if the file spelling in directory is a member of a model whose primary file exists, or did at wallTime.
// hadPrimary reports the latter.
func (r *restoration) checkModelChild(directory *share.Location, spelling string, wallTime int64) (hadPrimary bool, err error) {
	model := r.view.FindModelOfChild(directory, spelling)
	if model == nil {
		return false, nil
	}
	primary, err := r.view.LocateChild(model.Parent, model.Stem+model.PrimarySuffix)
	if err != nil {
		return false, err
	}
	parentIDs, err := r.history.ListDirectoriesAtTime(model.Parent, wallTime)
	var past *api.Entry
	if err == nil && len(parentIDs) > 0 {
		past, err = r.history.ReadHeadAtTime(namespace.NewKey(parentIDs[0], primary.Name).Encode(), wallTime)
	}
	if hadPrimary = past != nil && !namespace.IsDirectory(past.GetInode()); err != nil || !hadPrimary && (primary.Attributes == nil || primary.IsDirectory()) {
		return false, err
	}
	return hadPrimary, fmt.Errorf("belongs to the model %q, and fits no other state of it; restore the whole model with `leasefs restore %q --at %s`",
		model.FormatPrimaryPath(), model.FormatPrimaryPath(), time.Unix(0, wallTime).Format(time.RFC3339Nano))
}

// omitModelChildren returns those of files, which are in directory, that belong to no model. It records the others as
// failures, unless the restoration includes the parent of directory and that had the primary file.
func (r *restoration) omitModelChildren(directory *share.Location, files []setMember, includesParent bool) []setMember {
	return slices.DeleteFunc(files, func(file setMember) bool {
		if r.view.FindModelOfChild(directory, file.spelling) == nil {
			return false
		}
		if r.modelCheck.directory != directory {
			r.modelCheck.directory = directory
			r.modelCheck.hadPrimary, r.modelCheck.err = r.checkModelChild(directory, file.spelling, r.pages.time)
		}
		if err := r.modelCheck.err; err != nil && (!includesParent || !r.modelCheck.hadPrimary) {
			r.recordFailure(directory, file.spelling, fmt.Errorf("%q: %w", file.spelling, err))
		}
		return r.modelCheck.err != nil
	})
}

// modelCheck has the results of checkModelChild for the members in one directory.
type modelCheck struct {
	directory  *share.Location
	hadPrimary bool
	err        error
}
