package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// keepSaves turns the saves of a rejected group into conflict copies. It returns true if each key that
// is not a companion ends as the group intended.
func (g *group) keepSaves() (tookEffect bool) {
	tookEffect = true
	var keys []namespace.Key
	byKey := map[namespace.Key][]*mutation{}
	for _, m := range g.mutations {
		if m.isCompanion {
			continue
		}
		if byKey[m.key] == nil {
			keys = append(keys, m.key)
		}
		byKey[m.key] = append(byKey[m.key], m)
	}
	if g.isWhole = g.isUncontested(byKey); g.isWhole {
		g.applyUncontested(keys, byKey)
		copyAppliedSets(g)
		return true
	}
	if g.canApplyWhole(byKey) {
		g.applyWhole(keys, byKey)
		copyAppliedSets(g)
		return true
	}
	if g.revision < 2 {
		g.promoteRenames(keys, byKey)
	} else {
		g.promoteUnkeptContents(byKey)
	}
	g.keepSets(byKey)
	for _, key := range keys {
		tookEffect = byKey[key] != nil && g.keepSavesOfKey(key, byKey[key]) && tookEffect
	}
	for _, key := range keys {
		g.removeSavedSource(byKey[key])
	}
	for _, set := range g.sets {
		if set.isSingleFile() {
			g.recordSingleCopy(set)
		}
	}
	return tookEffect
}

// removeSavedSource applies the deletion that ends mutations if it renames a leased file, such as a published temporary one, into a save on a branch.
func (g *group) removeSavedSource(mutations []*mutation) {
	if len(mutations) == 0 || g.revision < 3 || g.salvaged || g.isResent {
		return
	}
	removal := mutations[len(mutations)-1]
	head := g.getName(removal.key).Head
	if removal.Inode != nil || removal.Mode != api.Mutation_NORMAL || !removal.isFenceCurrent || head.Inode.GetKind() != api.Kind_KIND_FILE ||
		head.VersionId != removal.BaseVersionId {
		return
	}
	isSaved := false
	for _, m := range g.mutations {
		if m.key == removal.key || m.isCompanion || m.Inode.GetFileId() != head.Inode.FileId {
			continue
		}
		if !m.isSave {
			return // its contents stay only under this name; see canDiscard
		}
		isSaved = isSaved || m.IsSave && m.Mode == api.Mutation_BRANCH
	}
	if isSaved {
		g.applyMutation(removal, removal.Fence)
	}
}

// keepSets copies the file sets, and takes their members out of byKey. A rename out of a set's copy counts as a save.
func (g *group) keepSets(byKey map[namespace.Key][]*mutation) {
	pending := slices.DeleteFunc(slices.Clone(g.sets), (*fileSet).isSingleFile)
	for len(pending) > 0 {
		// A set that needs no copy so far comes last, because a rename from another may give it a save.
		index := max(slices.IndexFunc(pending, func(set *fileSet) bool { return g.findSaveToCopy(set) != nil || g.hasKey(g.formatBranchKey(set)) }), 0)
		set := pending[index]
		pending = slices.Delete(pending, index, index+1)
		displaced := g.copySet(set)
		for name := range set.mutations {
			delete(byKey, set.getKey(name))
		}
		for _, m := range g.mutations { // as in keepSavesOfKey
			if g.precedesRestore(m.Fence) && slices.Contains(set.mutations[m.key.Name], m) {
				g.preserveVersions(m)
			}
		}
		for _, mutations := range byKey {
			last := mutations[len(mutations)-1]
			last.isSave = last.isSave || slices.ContainsFunc(displaced, func(inode *api.Inode) bool {
				return inode.Kind == last.Inode.GetKind() && inode.ContentId == last.Inode.ContentId
			})
		}
	}
}

// promoteUnkeptContents turns each put with MustBeKept into a save, unless discarding it leaves its contents in a file.
func (g *group) promoteUnkeptContents(byKey map[namespace.Key][]*mutation) {
	keysByContent := map[string][]namespace.Key{}
	for key := range byKey {
		id := getContentIdentity(g.getName(key).Head.Inode)
		keysByContent[id] = append(keysByContent[id], key)
	}
	// A promoted put can replace the head that another one relies on.
	for isPromoted := true; isPromoted; {
		isPromoted = false
		for _, m := range g.mutations {
			if m.MustBeKept && !m.isSave && !m.isCompanion && namespace.HasContents(m.Inode) && !g.canDiscard(m, byKey, keysByContent[getContentIdentity(m.Inode)]) {
				m.isSave, isPromoted = true, true
			}
		}
	}
}

// getContentIdentity is equal for inodes that namespace.HaveSameContents.
func getContentIdentity(inode *api.Inode) string {
	return cmp.Or(inode.GetContentId(), inode.GetFileId())
}

// canDiscard reports whether m puts back what its name had before the group, or one of candidates that no save replaces has its contents.
func (g *group) canDiscard(m *mutation, byKey map[namespace.Key][]*mutation, candidates []namespace.Key) bool {
	replacesHead := func(other *mutation) bool { return other.isSave || namespace.IsDirectory(other.Inode) }
	if baseID := byKey[m.key][0].BaseVersionId; baseID != "" && !slices.ContainsFunc(byKey[m.key], replacesHead) &&
		namespace.HaveSameContents(g.findVersion(m.key, baseID).GetInode(), m.Inode) {
		return true
	}
	for _, key := range candidates {
		if mutations := byKey[key]; !slices.ContainsFunc(mutations, replacesHead) && g.isUncontended(mutations[0]) && namespace.HaveSameContents(g.getName(key).Head.Inode, m.Inode) {
			return true
		}
	}
	return false
}

// splitFileID keeps two files from sharing an ID after a contested group has applied a rename without its deletion.
// The office's later saves of the file may still have the former ID.
func (g *group) splitFileID(m *mutation, version *api.Entry) {
	if g.revision < 2 || !namespace.HasContents(m.Inode) {
		return
	}
	headID, splitID := g.getName(m.key).Head.Inode.GetFileId(), namespace.DeriveSplitFileID(m.Inode.FileId, m.key)
	maySplit := g.outcome.Rejected && !g.isWhole && !m.isCompanion && (m.Inode.Origin != nil || !g.salvaged || g.known != nil)
	// Another office may have renamed the file that a companion's mutation builds on.
	maySplit = maySplit || m.isCompanion && headID == "" && m.BaseVersionId != ""
	if headID == splitID || headID != m.Inode.FileId && (maySplit || g.staysAsCompanion(m)) {
		version.Inode = proto.CloneOf(m.Inode)
		version.Inode.FileId = splitID
	}
}

// staysAsCompanion reports whether the file of m is the head of a companion whose mutations cannot be applied.
func (g *group) staysAsCompanion(m *mutation) bool {
	return slices.ContainsFunc(g.mutations, func(other *mutation) bool {
		if !other.isCompanion || other.Inode != nil || other.key == m.key {
			return false
		}
		first := g.mutations[slices.IndexFunc(g.mutations, func(candidate *mutation) bool { return candidate.key == other.key })]
		head := g.getName(other.key).Head
		return head.Inode.GetFileId() == m.Inode.FileId && (!first.isFenceCurrent || head.VersionId != first.BaseVersionId)
	})
}

// promoteRenames applies to log entries before revision 2. It turns a rename into a save if a save takes the
// place of its source, as the head or in a session's copy.
func (g *group) promoteRenames(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	replaceable := map[namespace.Key][]*api.Inode{}
	for _, key := range keys {
		replaceable[key] = []*api.Inode{g.getName(key).Head.Inode}
		for _, m := range byKey[key] {
			replaceable[key] = append(replaceable[key], g.getCopiedInode(m))
		}
	}
	isDisplaced := func(source namespace.Key, renamed *api.Inode) bool {
		wasPresent := slices.ContainsFunc(replaceable[source], func(inode *api.Inode) bool { return haveSameContents(inode, renamed) })
		isReplaced := false
		for _, m := range byKey[source] {
			if haveSameContents(m.Inode, renamed) {
				wasPresent, isReplaced = true, isReplaced && !m.isSave
			} else if m.isSave || namespace.IsDirectory(m.Inode) {
				isReplaced = true
			}
		}
		return wasPresent && isReplaced
	}
	// A promoted rename can displace the source of another.
	for isPromoted := true; isPromoted; {
		isPromoted = false
		for _, key := range keys {
			last := byKey[key][len(byKey[key])-1]
			if last.isSave || last.Inode == nil || namespace.IsDirectory(last.Inode) {
				continue
			}
			last.isSave = slices.ContainsFunc(keys, func(source namespace.Key) bool { return source != key && isDisplaced(source, last.Inode) })
			isPromoted = isPromoted || last.isSave
		}
	}
}

func haveSameContents(a, b *api.Inode) bool {
	return a.GetFileId() == b.GetFileId() && a.GetContentId() == b.GetContentId()
}
