package apppolicy

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
)

// Scope is all that is beneath directory, or only the file set of its entry name.
type Scope struct {
	nodes     *nodes.Table
	directory *nodes.Node
	name      string
}

// NewScope returns the scope of directory, or of its entry name unless that is empty.
func NewScope(nodes *nodes.Table, directory *nodes.Node, name string) *Scope {
	return &Scope{nodes, directory, name}
}

// Contains also accepts the directories that lead to the scope. It is false for a name whose directory is not in memory.
func (s *Scope) Contains(key namespace.Key) bool {
	parent := s.nodes.GetDirectoryByID(key.DirectoryID)
	switch {
	case slices.ContainsFunc(s.directory.ListAncestors(), func(ancestor *nodes.Node) bool { return ancestor.Key() == key }):
		return true
	case s.name != "" && s.directory.FindDocumentRoot() == nil:
		return parent == s.directory && namespace.NewSetID(namespace.NewKey(key.DirectoryID, s.name), false).Contains(key)
	}
	return s.directory.ID() == filesystem.RootNode || slices.Contains(parent.ListAncestors(), s.directory)
}

// MayContain is Contains, but true for a name whose directory is not in memory.
func (s *Scope) MayContain(key namespace.Key) bool {
	return s.nodes.GetDirectoryByID(key.DirectoryID) == nil || s.Contains(key)
}
