package share

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// Location is a path of the share, whose last components need not exist.
type Location struct {
	Path       string // with the stored spelling where it exists
	Parent     *Location
	Name       string
	Attributes *filesystem.Attributes // nil if the name does not exist
	files      PresentFiles           // see ListPresentFiles
	// See RecallSets:
	locks            map[string][]string      // the folded names that are yet to be recalled, by stem
	refusals         map[string][]nameRefusal // by stem
	directoryRefusal error
}

// GetInode returns nil if the name does not exist.
func (l *Location) GetInode() *api.Inode {
	if l.Attributes == nil {
		return nil
	}
	return l.Attributes.Inode
}

// IsDirectory is false if the name does not exist.
func (l *Location) IsDirectory() bool { return namespace.IsDirectory(l.GetInode()) }

// IsDocumentDirectory judges by the name alone.
func (l *Location) IsDocumentDirectory() bool {
	return namespace.IsDocumentDirectory(namespace.FoldName(l.Name))
}

// ListInodes returns the inodes of an existing name and of its ancestors.
func (l *Location) ListInodes() (inodes []*api.Inode) {
	for ancestor := l; ancestor != nil; ancestor = ancestor.Parent {
		inodes = append(inodes, ancestor.GetInode())
	}
	return inodes
}

// SetSpelling replaces the name as it was typed.
func (l *Location) SetSpelling(spelling string) {
	l.Name, l.Path = spelling, path.Join(l.Parent.Path, spelling)
}

// GetKey requires an existing parent.
func (l *Location) GetKey() *api.Key {
	return namespace.NewKey(l.Parent.GetDirectoryID(), l.Name).Encode()
}

// GetDirectoryID requires an existing directory.
func (l *Location) GetDirectoryID() string {
	if l.Parent == nil {
		return namespace.RootID
	}
	return l.Attributes.Inode.GetFileId()
}

// WrapError prefixes err with the path.
func (l *Location) WrapError(err error) error { return fmt.Errorf("%q: %w", "/"+l.Path, err) }

// Locate resolves a path without following symlinks.
func (v *View) Locate(sharePath string) (*Location, error) {
	root, err := v.FileSystem.GetAttributes(filesystem.RootNode)
	if err != nil {
		return nil, err
	}
	current := &Location{Attributes: &root}
	names := splitPath(sharePath)
	if len(names) > MaxPathDepth {
		return nil, fmt.Errorf("path of %d components exceeds the limit of %d", len(names), MaxPathDepth)
	}
	for _, name := range names {
		if current, err = v.LocateChild(current, name); err != nil {
			return nil, err
		}
	}
	return current, nil
}

// LocateExisting is Locate, but fails with filesystem.ErrNotFound if the name does not exist.
func (v *View) LocateExisting(sharePath string) (*Location, error) {
	target, err := v.Locate(sharePath)
	if err == nil && target.Attributes == nil {
		return nil, target.WrapError(filesystem.ErrNotFound)
	}
	return target, err
}

// LocateChild resolves name in parent, which the caller must be able to search if it exists.
func (v *View) LocateChild(parent *Location, name string) (*Location, error) {
	child := &Location{Path: path.Join(parent.Path, name), Parent: parent, Name: name}
	if err := namespace.ValidateName(name); err != nil {
		return nil, err
	}
	if parent.Attributes == nil {
		return child, nil
	}
	if !parent.IsDirectory() {
		return nil, parent.WrapError(filesystem.ErrNotDirectory)
	}
	if err := v.CheckAccess(parent.Attributes.Inode, access.Search); err != nil {
		return nil, parent.WrapError(err)
	}
	attributes, err := v.FileSystem.Lookup(v.FsCaller, parent.Attributes.Node, name)
	if errors.Is(err, filesystem.ErrNotFound) {
		return child, nil
	} else if err != nil {
		return nil, child.WrapError(err)
	}
	v.Attach(child, attributes)
	return child, nil
}

// Attach records a node that the file system returned with one reference.
func (v *View) Attach(target *Location, attributes filesystem.Attributes) {
	v.AddReference(attributes.Node)
	target.Attributes = &attributes
	target.SetSpelling(attributes.Inode.GetName())
}

// CanSee reports whether the caller can list the directory that holds sharePath.
func (v *View) CanSee(sharePath string) bool {
	if v.Caller.IsAdministrator() {
		return true
	}
	directoryPath := path.Dir("/" + sharePath)
	isVisible, found := v.visibility[directoryPath]
	if !found {
		defer v.ForgetSince(v.CountReferences())
		directory, err := v.LocateExisting(directoryPath)
		isVisible = err == nil && v.CheckAccess(directory.Attributes.Inode, access.Read|access.Search) == nil
		v.visibility[directoryPath] = isVisible
	}
	return isVisible
}

// CanDiscover is CanSee for a caller who has named only knownPath: each other name of sharePath must be listable too.
func (v *View) CanDiscover(knownPath, sharePath string) bool {
	for v.CanSee(sharePath) {
		if sharePath = CleanPath(path.Dir(sharePath)); sharePath == "" || v.Caller.IsAdministrator() || namespace.IsWithin(knownPath, sharePath) {
			return true
		}
	}
	return false
}

func splitPath(sharePath string) []string {
	return strings.FieldsFunc(path.Clean("/"+sharePath), func(character rune) bool { return character == '/' })
}

// CleanPath returns sharePath without a leading slash and without redundant components.
func CleanPath(sharePath string) string { return path.Join(splitPath(sharePath)...) }

// IsSamePath compares paths as the share does, by their folded names.
func IsSamePath(first, second string) bool {
	return namespace.IsWithin(first, second) && namespace.IsWithin(second, first)
}

// IsCompanion reports whether a folded name is a lock file, or an owner file or a backup of document. It is in no set.
func (v *View) IsCompanion(name, document string) bool {
	return v.Companions.IsLockFile(name) || slices.Contains(v.Companions.ListCompanions(document), name) || slices.Contains(v.Companions.ListCompanions(name), document)
}

// The file set of a document directory includes its subdirectories.

// FindDocumentDirectory returns the outermost document directory above target, or nil.
func FindDocumentDirectory(target *Location) (document *Location) {
	for ancestor := target.Parent; ancestor != nil; ancestor = ancestor.Parent {
		if ancestor.IsDocumentDirectory() {
			document = ancestor
		}
	}
	return document
}
