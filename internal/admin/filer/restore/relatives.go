package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const commitTimeout = time.Minute

// relative is a name of the file set of a restored file.
type relative struct {
	spelling string
	// formerKey is its name beside the restored version, which differs if the set has been renamed or moved since.
	formerKey namespace.Key
	past      *api.Entry   // of formerKey, at the restored time; nil if there was none
	changes   []*api.Entry // since then
}

// findRelatives returns the other members that the restoration of the file target to version changes, as they were at
// wallTime. In a document directory those are all. Elsewhere they are the files of its set that have been saved, created
// or deleted together with it since, or with another of these, and the journals or the database of each.
func (r *restoration) findRelatives(target *share.Location, version *api.Entry, wallTime int64, isInDocument bool) (members []setMember, err error) {
	relatives, err := r.listSetNames(target, namespace.DecodeKey(version.GetKey()), wallTime, isInDocument)
	if err != nil {
		return nil, err
	}
	ownName := namespace.FoldName(target.Name)
	relatives[ownName].past = version
	names := slices.Sorted(maps.Keys(relatives))
	if !isInDocument && len(names) > 1 {
		if err := r.waitForCommits(target, relatives); err != nil {
			return nil, err
		}
		for _, name := range names {
			if err := r.loadChanges(target.Parent, relatives[name], wallTime); err != nil {
				return nil, err
			}
		}
		names = selectDependent(relatives, ownName)
	}
	var spellings []string
	var versions []*api.Entry
	for _, name := range names {
		switch other := relatives[name]; {
		case name == ownName:
		case other.past == nil:
			members = append(members, setMember{spelling: other.spelling})
		default:
			spellings, versions = append(spellings, other.spelling), append(versions, other.past)
		}
	}
	described, err := r.pages.describeNames(versions...)
	for index, past := range described {
		members = append(members, setMember{spelling: spellings[index], past: past})
	}
	return members, err
}

// listSetNames returns the names that the set of target has, and those that it had at wallTime, when target had formerKey.
// They are indexed by their present folded names.
func (r *restoration) listSetNames(target *share.Location, formerKey namespace.Key, wallTime int64, isInDocument bool) (map[string]*relative, error) {
	key := namespace.DecodeKey(target.GetKey())
	relatives := map[string]*relative{key.Name: {spelling: target.Name, formerKey: formerKey}}
	present, err := r.view.ListPresentFiles(target.Parent)
	if err != nil {
		return nil, err
	}
	versions, err := r.history.ReadSetAtTime(namespace.NewSetID(formerKey, isInDocument), wallTime)
	if err != nil {
		return nil, err
	}
	for _, past := range versions {
		historicalKey, spelling := namespace.DecodeKey(past.GetKey()), past.GetInode().GetName()
		if historicalKey == formerKey || r.isTransient(target.Parent, past) || namespace.IsSharedMemoryName(historicalKey.Name) || r.view.IsCompanion(historicalKey.Name, formerKey.Name) {
			continue
		}
		if !isInDocument {
			spelling = ConvertMemberName(spelling, formerKey.Name, target.Name)
		}
		if name := namespace.FoldName(spelling); relatives[name] == nil && namespace.ValidateName(spelling) == nil {
			relatives[name] = &relative{spelling: spelling, formerKey: historicalKey, past: past}
		}
	}
	set := namespace.NewSetID(key, isInDocument)
	for _, name := range present.ListNames() {
		if relatives[name] != nil || !set.Contains(namespace.Key{DirectoryID: key.DirectoryID, Name: name}) || r.view.IsCompanion(name, key.Name) {
			continue
		}
		relatives[name] = &relative{spelling: present[name]}
		if isInDocument || namespace.IsJournalName(name) {
			continue
		}
		other, err := r.view.LocateChild(target.Parent, present[name])
		if err != nil {
			return nil, err
		}
		switch past, err := r.history.FindVersionAtTime(other, wallTime); { // it may have been renamed before target
		case errors.Is(err, history.ErrAbsentThen):
		case err != nil:
			return nil, err
		case !namespace.IsDirectory(past.GetInode()):
			relatives[name].past = past
		}
	}
	return relatives, nil
}

// wasInDocument reports whether target is in a document directory, and version is from one.
func (r *restoration) wasInDocument(target *share.Location, version *api.Entry) (bool, error) {
	formerID := version.GetKey().GetDirectoryId()
	if isInDocument := target.Parent.IsDocumentDirectory(); !isInDocument || formerID == target.Parent.GetDirectoryID() {
		return isInDocument, nil
	}
	former, err := r.view.LocateDirectory(formerID)
	return namespace.IsDocumentDirectory(namespace.FoldName(path.Base(former.Path))), err
}

// ConvertMemberName returns the name that member would have if its set were renamed like the file formerName to name.
func ConvertMemberName(member, formerName, name string) string {
	if index := slices.Index(namespace.ListJournalNames(formerName), namespace.FoldName(member)); index >= 0 {
		return namespace.ListJournalNames(name)[index]
	}
	formerStem, suffix := namespace.SplitSetName(member)
	if stem, _ := namespace.SplitSetName(name); !share.IsSamePath(stem, formerStem) {
		return stem + suffix
	}
	return member
}

// checkChangeAllowed checks that the caller may write the file target, or create it if it is missing.
func (r *restoration) checkChangeAllowed(target *share.Location) error {
	if target.GetInode().GetKind() != api.Kind_KIND_FILE {
		return r.view.CheckLink(target)
	}
	if err := r.view.CheckAccess(target.GetInode(), access.Write); err != nil {
		return target.WrapError(err)
	}
	return nil
}

// waitForCommits returns once this office has an uncommitted change of at most one of relatives. Only the commits show
// which changes belong together.
func (r *restoration) waitForCommits(target *share.Location, relatives map[string]*relative) error {
	directory := target.Parent
	var pending []string
	for _, name := range slices.Sorted(maps.Keys(relatives)) {
		pending = append(pending, relatives[name].spelling)
	}
	for deadline := time.Now().Add(commitTimeout); r.view.Ctx.Err() == nil; time.Sleep(share.RetryInterval) {
		var err error
		pending = slices.DeleteFunc(pending, func(spelling string) bool {
			isUncommitted, checkErr := r.isUncommitted(directory, spelling)
			err = cmp.Or(err, checkErr)
			return !isUncommitted
		})
		if err != nil || len(pending) < 2 {
			return err
		}
		if time.Now().After(deadline) {
			return directory.WrapError(fmt.Errorf("%q and %q may belong together, and their saves are not committed after %s; repeat the command later",
				pending[0], pending[1], commitTimeout))
		}
		if err := r.checkChangeAllowed(target); err != nil {
			return err
		}
		// This ends the set's wait for the repetition of a failed save. The next iteration checks the outcome.
		_, _ = r.view.FileSystem.WaitCommittedBeneath(r.view.FsCaller, directory.Attributes.Node, pending[0], time.Second)
	}
	return r.view.Ctx.Err()
}

// isUncommitted reports whether this office has saved, created or deleted a file, and the hub lacks that.
func (r *restoration) isUncommitted(directory *share.Location, spelling string) (bool, error) {
	defer r.view.ForgetSince(r.view.CountReferences())
	target, err := r.view.LocateChild(directory, spelling)
	if err != nil {
		return false, err
	}
	if target.Attributes != nil {
		label, err := r.view.FileSystem.GetLabel(target.Attributes.Node)
		return label.IsUncommitted, err
	}
	if _, err = r.view.ReadHead(target); errors.Is(err, filesystem.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
