package upload

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/chunk"
)

const (
	maxShortcutCount = 32
	maxRootSize      = 2 << 10 // with shortcuts; a root rides in Raft entries and in the change feed
)

// shortcutSelector chooses api.Content.shortcuts from a manifest's references. A reader with the previous
// version lacks exactly the new chunks, and one without it starts at the head of the file.
type shortcutSelector struct {
	newRefs, knownRefs []*api.ChunkRef // the first of each kind
}

func (s *shortcutSelector) add(ref *api.ChunkRef, isNew bool) {
	if chunk.IsHole(ref) {
		return
	}
	refs := &s.knownRefs
	if isNew {
		refs = &s.newRefs
	}
	if len(*refs) < maxShortcutCount {
		*refs = append(*refs, ref)
	}
}

// listNewChunks returns the hash prefixes of newRefs.
func (s *shortcutSelector) listNewChunks() (prefixes []uint64) {
	for _, ref := range s.newRefs {
		prefixes = append(prefixes, chunk.GetPrefix(ref.Hash))
	}
	return prefixes
}

func (s *shortcutSelector) attachTo(root *api.Content) {
	if root.Depth == 0 {
		return
	}
	for _, ref := range slices.Concat(s.newRefs, s.knownRefs) {
		if root.Shortcuts = append(root.Shortcuts, ref); proto.Size(root) > maxRootSize {
			root.Shortcuts = root.Shortcuts[:len(root.Shortcuts)-1]
			return
		}
	}
}
