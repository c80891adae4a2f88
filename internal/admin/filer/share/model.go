package share

import (
	"path"
	"strings"

	"leasefs/internal/core/namespace"
)

// Model is a file set that is shared, or that has members in a directory beside its primary file. Each of its
// members is valid only together with all the others.
type Model struct {
	namespace.SetProfile
	// Parent is the directory of the primary file.
	Parent *Location
	// Stem precedes the suffixes of the names in Parent.
	Stem string
}

// FindModel returns the model that a file with spelling in parent would be the primary file or a sibling of, or nil.
func (v *View) FindModel(parent *Location, spelling string) *Model {
	rules := v.Companions.GetSetRules()
	set, stem, isFound := rules.FindSetProfile(rules.GetLeaseKey(namespace.NewKey("", spelling), nil))
	if !isFound || !set.IsShared() && len(set.ChildSuffixes) == 0 || namespace.IsJournalName(namespace.FoldName(spelling)) {
		return nil
	}
	return &Model{SetProfile: set, Parent: parent, Stem: spellStem(stem, spelling)}
}

// FindModelOfChild returns the model that a file with spelling in directory would be a member of by the name of directory, or nil.
func (v *View) FindModelOfChild(directory *Location, spelling string) *Model {
	if directory.Parent == nil || namespace.IsConflictName(namespace.FoldName(spelling)) {
		return nil
	}
	rules := v.Companions.GetSetRules()
	leaseKey := rules.GetLeaseKey(namespace.NewKey(directory.Path, spelling), []namespace.Key{namespace.NewKey("", directory.Name)})
	if set, stem, _ := rules.FindSetProfile(leaseKey); leaseKey.DirectoryID == "" && len(set.ChildSuffixes) > 0 && len(leaseKey.Name) <= namespace.MaxNameBytes {
		return &Model{SetProfile: set, Parent: directory.Parent, Stem: spellStem(stem, directory.Name)}
	}
	return nil
}

// spellStem returns the prefix of spelling that folds to stem.
func spellStem(stem, spelling string) string {
	suffix := strings.TrimPrefix(namespace.FoldName(spelling), stem)
	if prefix := spelling[:max(len(spelling)-len(suffix), 0)]; namespace.FoldName(prefix) == stem {
		return prefix
	}
	return stem
}

// FormatPrimaryPath returns the absolute share path of the primary file.
func (m *Model) FormatPrimaryPath() string {
	return path.Join("/", m.Parent.Path, m.Stem+m.PrimarySuffix)
}

// ListSiblingSuffixes returns the suffixes of the members in Parent, including the primary file.
func (m *Model) ListSiblingSuffixes() []string {
	return append([]string{m.PrimarySuffix}, m.SiblingSuffixes...)
}

// HasChild reports whether spelling is the name of a member in the directory of the model. The conflict copy of one is none.
func (m *Model) HasChild(spelling string) bool {
	name := namespace.FoldName(spelling)
	return m.ContainsChild(name, 0) && !namespace.IsConflictName(name)
}

// LocateModelDirectory returns the name that has the directory of model, whether or not that exists. It returns nil if the model can have none.
func (v *View) LocateModelDirectory(model *Model) (*Location, error) {
	if name := model.Stem + model.DirectorySuffix; len(model.ChildSuffixes) > 0 && namespace.ValidateName(name) == nil {
		return v.LocateChild(model.Parent, name)
	}
	return nil, nil
}

// ListModelChildren returns the spellings of the present members of model in directory, which may be nil.
func (v *View) ListModelChildren(model *Model, directory *Location) (spellings []string, err error) {
	if directory == nil || !directory.IsDirectory() {
		return nil, nil
	}
	present, err := v.ListPresentFiles(directory)
	for _, name := range present.ListNames() {
		if model.HasChild(name) {
			spellings = append(spellings, present[name])
		}
	}
	return spellings, err
}

// ListModelMembers returns the present members of model.
func (v *View) ListModelMembers(model *Model) (members []*Location, err error) {
	addMember := func(directory *Location, spelling string) {
		if err != nil || namespace.ValidateName(spelling) != nil {
			return
		}
		var member *Location
		if member, err = v.LocateChild(directory, spelling); err == nil && member.Attributes != nil && !member.IsDirectory() {
			members = append(members, member)
		}
	}
	directory, err := v.LocateModelDirectory(model)
	if err != nil {
		return nil, err
	}
	children, err := v.ListModelChildren(model, directory)
	for _, suffix := range model.ListSiblingSuffixes() {
		addMember(model.Parent, model.Stem+suffix)
	}
	for _, spelling := range children {
		addMember(directory, spelling)
	}
	return members, err
}
