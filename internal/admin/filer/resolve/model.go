package resolve

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
)

// findModel returns the model that a file at sharePath would be a member of, or nil.
func (r *Resolver) findModel(sharePath string) (*share.Model, error) {
	file, err := r.view.Locate(sharePath)
	if errors.Is(err, filesystem.ErrNotDirectory) {
		return nil, nil
	} else if err != nil || file.Parent == nil {
		return nil, err
	}
	if model := r.view.FindModelOfChild(file.Parent, file.Name); model != nil {
		return model, nil
	}
	return r.view.FindModel(file.Parent, file.Name), nil
}

// isBesideModel reports whether member is the copy of a primary file or of a sibling, in the copy of a whole model.
func isBesideModel(member *api.Conflict) bool {
	return member.GetTreeId() != "" && member.GetCopyHead() != nil && member.GetCopy().GetDirectoryId() == member.GetOriginal().GetDirectoryId()
}

// isReplaced reports whether members, the conflicts of one set, have a copy of original or list it as a file that the copy lacks.
func isReplaced(members []*api.Conflict, original *share.Location) bool {
	return slices.ContainsFunc(members, func(member *api.Conflict) bool {
		return share.IsSamePath(member.GetOriginalPath(), original.Path) || slices.ContainsFunc(member.GetUnmatchedHeads(), func(head *api.Entry) bool {
			return share.IsSamePath(formatSiblingPath(member, head), original.Path)
		})
	})
}

// compareModels is compareTrees for the copy of a whole model. It finds the members that only the original has, and that the hub does not list.
func (r *Resolver) compareModels(members []*api.Conflict) (difference treeDifference, err error) {
	defer r.view.ForgetSince(r.view.CountReferences())
	model, err := r.findModel(members[slices.IndexFunc(members, isBesideModel)].GetOriginalPath())
	if err != nil || model == nil {
		return treeDifference{}, err
	}
	originals, err := r.view.ListModelMembers(model)
	if err != nil {
		return treeDifference{}, err
	}
	hasDirectoryCopy := slices.ContainsFunc(members, func(member *api.Conflict) bool { return !isBesideModel(member) })
	for _, original := range originals {
		if isReplaced(members, original) || hasDirectoryCopy && original.Parent != model.Parent || share.IsSamePath(original.Path, model.FormatPrimaryPath()) {
			continue
		}
		head, err := r.history.ReadHeadAtTime(original.GetKey(), math.MaxInt64)
		if err != nil {
			return treeDifference{}, err
		} else if head != nil {
			difference.originalFiles = append(difference.originalFiles, treeFile{original.Path, head})
		}
	}
	return difference, nil
}

// checkModelDirectory fails if members are the copy of a whole model, and the directory of the original is no longer beside its primary file.
func (r *resolution) checkModelDirectory(members []*api.Conflict) error {
	index := slices.IndexFunc(members, isBesideModel)
	if index < 0 {
		return nil
	}
	model, err := r.findModel(members[index].GetOriginalPath())
	if err != nil || model == nil {
		return err
	}
	expectedPath := path.Join("/", model.Parent.Path, model.Stem+model.DirectorySuffix)
	for _, member := range members {
		if directoryPath := path.Dir("/" + share.CleanPath(member.GetOriginalPath())); !isBesideModel(member) && !share.IsSamePath(directoryPath, expectedPath) {
			return fmt.Errorf("nothing was done, because %q has been moved to %q; move the model back, or keep both and rename the copy", expectedPath, directoryPath)
		}
	}
	return nil
}

// checkWholeModel fails if members, the conflicts of one set, would replace a part of a model and leave the rest.
func (r *resolution) checkWholeModel(members []*api.Conflict) error {
	if err := r.checkModelDirectory(members); err != nil {
		return err
	}
	for _, member := range members {
		model, err := r.findModel(member.GetOriginalPath())
		if err != nil {
			return err
		} else if model == nil {
			continue
		}
		originals, err := r.view.ListModelMembers(model)
		if err != nil || !slices.ContainsFunc(originals, func(original *share.Location) bool { return original.Parent == model.Parent }) {
			return err
		}
		for _, original := range originals {
			if !isReplaced(members, original) && !slices.ContainsFunc(r.difference.originalFiles, func(file treeFile) bool {
				return share.IsSamePath(path.Join(r.difference.originalRoot, file.path), original.Path)
			}) {
				return fmt.Errorf("nothing was done, because the copy is only a part of the model %q, and does not fit its %q; keep the original or both, "+
					"or return the whole model to an earlier state with `leasefs restore %q --at TIME`", model.FormatPrimaryPath(), original.Name, model.FormatPrimaryPath())
			}
		}
		return nil
	}
	return nil
}
