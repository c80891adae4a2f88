package resolve

import (
	"fmt"
	"slices"

	"leasefs/api"
	"leasefs/internal/admin/filer/share"
)

// findModel returns the model that a file at sharePath would be a member of, or nil.
func (r *Resolver) findModel(sharePath string) (*share.Model, error) {
	file, err := r.view.Locate(sharePath)
	if err != nil || file.Parent == nil {
		return nil, err
	}
	if model := r.view.FindModelOfChild(file.Parent, file.Name); model != nil {
		return model, nil
	}
	return r.view.FindModel(file.Parent, file.Name), nil
}

// checkWholeModel fails if members, the conflicts of one set, would replace a part of a model and leave the rest.
func (r *resolution) checkWholeModel(members []*api.Conflict) error {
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
			// The copy of a set has all that its side had in one directory.
			isReplaced := slices.ContainsFunc(members, func(other *api.Conflict) bool {
				return share.IsSamePath(other.GetOriginalPath(), original.Path) || slices.ContainsFunc(other.GetUnmatchedHeads(), func(head *api.Entry) bool {
					return share.IsSamePath(formatSiblingPath(other, head), original.Path)
				})
			})
			if !isReplaced {
				return fmt.Errorf("nothing was done, because the copy is only a part of the model %q, and does not fit its %q; keep the original or both, "+
					"or return the whole model to an earlier state with `leasefs restore %q --at TIME`", model.FormatPrimaryPath(), original.Name, model.FormatPrimaryPath())
			}
		}
		return nil
	}
	return nil
}
