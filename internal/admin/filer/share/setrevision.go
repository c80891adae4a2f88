package share

import (
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// UnknownRevision equals no computed revision.
const UnknownRevision = "unknown"

// ComputeSetRevision returns a digest of the present versions of the file set of the file at sharePath.
func (v *View) ComputeSetRevision(sharePath string) (string, error) {
	defer v.ForgetSince(v.CountReferences())
	target, err := v.Locate(sharePath)
	if err != nil {
		return "", err
	}
	var versions []string
	if document := FindDocumentDirectory(target); document != nil {
		versions, err = v.listMemberVersions(document, func(string) bool { return true }, true)
	} else if target.Parent != nil && target.Parent.IsDirectory() {
		stem := target.Parent.getStem(target.Name)
		companions := v.Companions.ListStemCompanions(stem)
		versions, err = v.listMemberVersions(target.Parent, func(name string) bool {
			return target.Parent.getStem(name) == stem && !slices.Contains(companions, name)
		}, false)
		if model := v.FindModel(target.Parent, target.Name); model != nil && err == nil {
			var directory *Location
			var children []string
			if directory, err = v.LocateModelDirectory(model); directory != nil {
				children, err = v.listMemberVersions(directory, model.HasChild, false)
			}
			versions = append(versions, children...)
		}
	}
	slices.Sort(versions)
	return identifier.Derive(versions...), err
}

// listMemberVersions returns the folded path and the version ID of each file in directory whose folded name isMember accepts.
func (v *View) listMemberVersions(directory *Location, isMember func(name string) bool, isRecursive bool) (versions []string, err error) {
	if !directory.IsDirectory() {
		return nil, nil
	}
	entries, err := v.FileSystem.ReadDirectory(v.FsCaller, directory.Attributes.Node)
	if err != nil {
		return nil, directory.WrapError(err)
	}
	for _, entry := range entries {
		name := namespace.FoldName(entry.Name)
		if !isMember(name) || entry.Kind == api.Kind_KIND_DIRECTORY && !isRecursive ||
			entry.Kind != api.Kind_KIND_DIRECTORY && (v.Companions.IsLockFile(name) || namespace.IsSharedMemoryName(name)) {
			continue
		}
		child, err := v.LocateChild(directory, entry.Name)
		if err != nil {
			return nil, err
		}
		if child.IsDirectory() {
			nested, err := v.listMemberVersions(child, isMember, isRecursive)
			if err != nil {
				return nil, err
			}
			versions = append(versions, nested...)
		} else if child.Attributes != nil {
			label, err := v.FileSystem.GetLabel(child.Attributes.Node)
			if err != nil {
				return nil, child.WrapError(err)
			}
			versions = append(versions, path.Join(namespace.FoldName(child.Path), label.VersionID))
		}
	}
	return versions, nil
}
