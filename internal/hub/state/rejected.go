package state

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// rejection decides what takes effect of a rejected group, and keeps its other saves.
type rejection struct {
	*change
	copies        *copyWriter
	group         *group
	writer        *mutationWriter
	sessionCopies *sessionCopier
	sets          *setChecker
	preserver     *preserver
	setCopies     *setCopier
	sharedCopies  *sharedCopier
}

// keepSaves turns the saves of a rejected group into conflict copies. It returns true if each key that
// is not a companion ends as the group intended.
func (r *rejection) keepSaves() (tookEffect bool) {
	tookEffect = true
	var keys []namespace.Key
	byKey := map[namespace.Key][]*mutation{}
	for _, m := range r.group.mutations {
		if m.isCompanion {
			continue
		}
		if byKey[m.key] == nil {
			keys = append(keys, m.key)
		}
		byKey[m.key] = append(byKey[m.key], m)
	}
	if r.group.isWhole = r.isUncontested(byKey); r.group.isWhole {
		r.applyUncontested(keys, byKey)
		r.setCopies.copyAppliedSets()
		return true
	}
	if r.canApplyWhole(byKey) {
		r.applyWhole(keys, byKey)
		r.setCopies.copyAppliedSets()
		return true
	}
	if r.group.revision < 2 {
		r.promoteRenames(keys, byKey)
	} else {
		r.promoteUnkeptContents(byKey)
	}
	if r.changesSharedSet() && !r.group.salvaged { // a salvage can have gaps, and lacks the deletions
		r.sharedCopies.copySets(ListSharedSaves(r.groupMutations), byKey)
	} else if r.group.sharedSaves != nil {
		r.sharedCopies.copySets(r.group.sharedSaves, byKey)
	}
	r.keepSets(byKey)
	for _, key := range keys {
		tookEffect = byKey[key] != nil && r.keepSavesOfKey(key, byKey[key]) && tookEffect
	}
	for _, key := range keys {
		r.removeSavedSource(byKey[key])
	}
	for _, set := range r.group.sets {
		if set.isSingleFile() {
			r.setCopies.recordSingleCopy(set)
		}
	}
	return tookEffect
}

// removeSavedSource applies the deletion that ends mutations if it renames a leased file, such as a published temporary one, into a save on a branch.
func (r *rejection) removeSavedSource(mutations []*mutation) {
	if len(mutations) == 0 || r.group.revision < 3 || r.group.salvaged || r.isResent {
		return
	}
	removal := mutations[len(mutations)-1]
	head := r.getName(removal.key).Head
	if removal.Inode != nil || removal.Mode != api.Mutation_NORMAL || !removal.isFenceCurrent || head.Inode.GetKind() != api.Kind_KIND_FILE ||
		head.VersionId != removal.BaseVersionId {
		return
	}
	isSaved := false
	for _, m := range r.group.mutations {
		if m.key == removal.key || m.isCompanion || m.Inode.GetFileId() != head.Inode.FileId {
			continue
		}
		if !m.isSave {
			return // its contents stay only under this name; see canDiscard
		}
		isSaved = isSaved || m.IsSave && m.Mode == api.Mutation_BRANCH
	}
	if isSaved {
		r.writer.applyMutation(removal, removal.Fence)
	}
}

// keepSets copies the file sets, and takes their members out of byKey. A rename out of a set's copy counts as a save.
func (r *rejection) keepSets(byKey map[namespace.Key][]*mutation) {
	pending := slices.DeleteFunc(slices.Clone(r.group.sets), (*fileSet).isSingleFile)
	for len(pending) > 0 {
		// A set that needs no copy so far comes last, because a rename from another may give it a save.
		index := max(slices.IndexFunc(pending, func(set *fileSet) bool {
			return r.sets.findSaveToCopy(set) != nil || r.hasKey(r.sets.formatBranchKey(set))
		}), 0)
		set := pending[index]
		pending = slices.Delete(pending, index, index+1)
		displaced := r.setCopies.copySet(set)
		for name := range set.mutations {
			delete(byKey, set.getKey(name))
		}
		for _, m := range r.group.mutations { // as in keepSavesOfKey
			if r.precedesRestore(m.Fence) && slices.Contains(set.mutations[m.key.Name], m) {
				r.preserver.preserveVersions(m)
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
func (r *rejection) promoteUnkeptContents(byKey map[namespace.Key][]*mutation) {
	keysByContent := map[string][]namespace.Key{}
	for key := range byKey {
		id := getContentIdentity(r.getName(key).Head.Inode)
		keysByContent[id] = append(keysByContent[id], key)
	}
	// A promoted put can replace the head that another one relies on.
	for isPromoted := true; isPromoted; {
		isPromoted = false
		for _, m := range r.group.mutations {
			if m.MustBeKept && !m.isSave && !m.isCompanion && namespace.HasContents(m.Inode) && !r.canDiscard(m, byKey, keysByContent[getContentIdentity(m.Inode)]) {
				m.isSave, isPromoted = true, true
			}
		}
	}
}

// getContentIdentity is equal for inodes that namespace.HaveSameContents.
func getContentIdentity(inode *api.Inode) string {
	return cmp.Or(inode.GetContentId(), inode.GetFileId())
}

// canDiscard reports whether m puts back what its name had before the group, or replaces no file and one of candidates
// that no save replaces has its contents.
func (r *rejection) canDiscard(m *mutation, byKey map[namespace.Key][]*mutation, candidates []namespace.Key) bool {
	replacesHead := func(other *mutation) bool { return other.isSave || namespace.IsDirectory(other.Inode) }
	var base *api.Inode
	if baseID := byKey[m.key][0].BaseVersionId; baseID != "" {
		base = r.findVersion(m.key, baseID).GetInode()
	}
	if !slices.ContainsFunc(byKey[m.key], replacesHead) && namespace.HaveSameContents(base, m.Inode) {
		return true
	}
	if head := r.getName(m.key).Head.Inode; r.group.revision >= 4 && (base != nil || head != nil) && !namespace.HaveSameContents(head, m.Inode) {
		return false // a rename onto a file may end a save, whatever the filer has guessed
	}
	for _, key := range candidates {
		if mutations := byKey[key]; !slices.ContainsFunc(mutations, replacesHead) && r.isUncontended(mutations[0]) && namespace.HaveSameContents(r.getName(key).Head.Inode, m.Inode) {
			return true
		}
	}
	return false
}

// promoteRenames applies to log entries before revision 2. It turns a rename into a save if a save takes the
// place of its source, as the head or in a session's copy.
func (r *rejection) promoteRenames(keys []namespace.Key, byKey map[namespace.Key][]*mutation) {
	replaceable := map[namespace.Key][]*api.Inode{}
	for _, key := range keys {
		replaceable[key] = []*api.Inode{r.getName(key).Head.Inode}
		for _, m := range byKey[key] {
			replaceable[key] = append(replaceable[key], r.sessionCopies.getCopiedInode(m))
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
