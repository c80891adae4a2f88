package sim

// A save that replaces a head derives from it, or that head is kept as a copy. The copy is visible if the client knew
// an older version. Only a whole save that has not been refused becomes a head.

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// listHeads returns the saves that have been the head of a name in a fixed directory, oldest first, and those
// of them that somebody else had removed before the next was saved.
func (s *simulation) listHeads(final *finalState, name string) (heads, removedHeads []*save) {
	directoryID := final.getHead(namespace.NewKey(namespace.RootID, path.Dir(name)).Encode()).GetInode().GetFileId()
	var deletion *api.Entry // of the last of heads
	for _, version := range slices.Backward(final.getHistory(namespace.NewKey(directoryID, path.Base(name)))) {
		if version.GetInode() == nil {
			deletion = cmp.Or(deletion, version)
			continue
		}
		isNewName := len(heads) == 0 || deletion != nil && deletion.GetPosition() != version.GetPosition() ||
			s.history.isNewName[version.GetVersionId()] // a restore can lose the deletion before it
		if isNewName && version.GetInode().GetContent().GetSize() == 0 && !s.history.isSavedVersion[version.GetVersionId()] {
			continue // a new name appears while its creator is still writing
		}
		if deletion != nil && len(heads) > 0 && !proto.Equal(deletion.GetUser(), version.GetUser()) {
			removedHeads = append(removedHeads, heads[len(heads)-1])
		}
		deletion = nil
		head := s.findSave(version)
		if head == nil && s.isMistakenForCompanion(version) {
			continue // an owner file is published while it is being written
		} else if head == nil {
			s.fail("torn", "version %d of %s is %q, which is no whole save", version.GetVersionNumber(), name, s.universe.GetBytes(version.GetInode().GetContent()))
		}
		if head.refusedBy != nil && !s.mayPartnerMissRefusal(head) {
			s.fail("refused-head", "version %d of %s is %s, which was refused", version.GetVersionNumber(), name, head)
		}
		heads = append(heads, head)
	}
	return slices.Compact(heads), removedHeads
}

func (s *simulation) checkReplacements(final *finalState, name string) {
	heads, removedHeads := s.listHeads(final, name)
	for index := 1; index < len(heads); index++ {
		replaced, replacement := heads[index-1], heads[index]
		if replacement.contains(replaced) || replaced.acknowledgeTime == 0 {
			continue
		}
		s.counts["heads replaced unseen"]++
		// The history omits a deletion that commits together with the next file.
		wasDeleted := slices.ContainsFunc(s.history.deleted, func(failed *save) bool {
			return failed.contains(replaced) && failed.office == replacement.office && failed.startTime < replacement.acknowledgeTime
		})
		if wasDeleted || slices.Contains(removedHeads, replaced) || !needsVisibleCopy(replacement, heads[:index]) {
			continue
		}
		s.counts["heads that need a visible copy"]++
		if !containsSave(final.visibleSaves, replaced) {
			s.fail("hidden-copy", "%s replaced %s, which is in no visible copy, although the client knew the older %s", replacement, replaced, replacement.known)
		}
	}
}

// needsVisibleCopy reports whether the client of replacement knew a version that precedes the last of heads.
func needsVisibleCopy(replacement *save, heads []*save) bool {
	last, known := len(heads)-1, replacement.known
	if parent := replacement.parent; parent != nil && parent.isBranch && parent.acknowledgeTime != 0 && parent.author == replacement.author {
		return true // whatever the client has read since its save went to a branch
	}
	if known == heads[last] || !slices.Contains(heads[:last], known) {
		return false
	}
	// The user's own version does not count if both clients are plotters.
	return replacement.followsLoad() || heads[last].followsLoad()
}

// followsLoad reports whether the client of s had read another user's version at any earlier time.
func (s *save) followsLoad() bool {
	return s.known != nil && (s.known.uid != s.uid || s.known.followsLoad())
}

// isReload reports whether replaced is another user's or was saved under another name, and the user of replacement had read or written another version of name.
func (s *simulation) isReload(name string, replacement, replaced *save) bool {
	return (replacement.uid != replaced.uid || replaced.path != name) && (slices.ContainsFunc(s.history.saves[:replacement.id], func(other *save) bool {
		return other.uid == replacement.uid && other.author != replacement.author && (other.path == name || slices.Contains(other.movedTo, name) ||
			replaced.path != name && other != replaced && replaced.contains(other)) // its directory may have moved
	}) || slices.ContainsFunc(s.history.reads[userPath{replacement.uid, name}], func(read observedRead) bool {
		return read.content != replaced && read.time <= replacement.startTime
	}))
}

// isReloadAfterMove is isReload for the names other than name that replaced or its ancestors have had.
func (s *simulation) isReloadAfterMove(name string, replacement, replaced *save) bool {
	return replaced.findAncestor(func(ancestor *save) bool {
		return slices.ContainsFunc(append([]string{ancestor.path}, ancestor.movedTo...), func(formerName string) bool {
			return formerName != name && formerName != "" && s.isReload(formerName, replacement, replaced)
		})
	}) != nil
}

// isReloadOfOwnVersion reports whether the user of both saves has saved name in between, in the office of replacement and in a
// version that replacement lacks. That save was rejected, and the user may still hold it.
func (s *simulation) isReloadOfOwnVersion(name string, replacement, replaced *save) bool {
	return replacement.uid == replaced.uid && slices.ContainsFunc(s.history.saves[:replacement.id], func(other *save) bool {
		return other.id > replaced.id && other.hasUserOf(replacement) && other.author != replacement.author && other.path == name &&
			other.acknowledgeTime != 0 && !replacement.contains(other)
	})
}

// isReloadOfSuccessor reports whether a user moved a file away from name and at once created the first version of replaced there, and the
// moved file descends from a save by the user of replacement. Those are the calls of a save, so that user knows an older version of the document.
func (s *simulation) isReloadOfSuccessor(name string, replacement, replaced *save) bool {
	created := replaced.findCreation()
	precedesCreation := func(read observedRead) bool {
		return read.content == nil && read.time <= created.startTime && created.startTime-read.time <= maxLockLinger
	}
	return created.path == name && slices.ContainsFunc(s.history.saves[:created.id], func(moved *save) bool {
		arrivalIndex := slices.Index(moved.movedTo, name)
		return arrivalIndex >= 0 && moved.findAncestor(replacement.hasUserOf) != nil && slices.ContainsFunc(moved.movedTo[arrivalIndex+1:], func(destination string) bool {
			return slices.ContainsFunc(s.history.reads[userPath{created.uid, destination}], precedesCreation)
		})
	})
}

// isLoadAfterCollision reports whether the user of replacement found name absent, and then met replaced when creating it.
// That user may hold a new document, which counts as an older version.
func (s *simulation) isLoadAfterCollision(name string, replacement, replaced *save) bool {
	return replaced.office != replacement.office && slices.ContainsFunc(s.history.saves[:replacement.id], func(other *save) bool {
		return other.hasUserOf(replacement) && other.path == name && other.collisionTime > replaced.startTime && other.collisionTime <= replacement.startTime
	})
}

// hasUserOf reports whether s and other were made by one user in one office, and so share what that user knows.
func (s *save) hasUserOf(other *save) bool { return s.uid == other.uid && s.office == other.office }

// mayPartnerMissRefusal reports whether the partner of the machine that refused a save took over before it had to know of the
// refusal, which an acknowledged later save would have brought along.
func (s *simulation) mayPartnerMissRefusal(refused *save) bool {
	return slices.ContainsFunc(refused.refusedBy.partner.termStartTimes, func(takeoverTime time.Duration) bool {
		return takeoverTime >= refused.startTime && !slices.ContainsFunc(s.history.saves, func(later *save) bool {
			return later.office == refused.office && later.startTime > refused.refusalTime && later.acknowledgeTime != 0 && later.acknowledgeTime < takeoverTime
		})
	})
}

// isBesideDatabase reports whether conflict is the journal of another copy.
func isBesideDatabase(final *finalState, conflict *api.Conflict) bool {
	database, isJournal := namespace.GetDatabaseKey(namespace.DecodeKey(conflict.GetCopy()))
	return isJournal && slices.ContainsFunc(final.conflicts, func(other *api.Conflict) bool { return namespace.DecodeKey(other.GetCopy()) == database })
}

// checkReplacedHeadCopy requires a cause for the copy of a head that a real program has replaced.
func (s *simulation) checkReplacedHeadCopy(final *finalState, conflict *api.Conflict, content *save) {
	replacement := s.findReplacement(content, final.getHistory(namespace.DecodeKey(conflict.GetOriginal())))
	for _, other := range final.conflicts { // rejected saves replace each other in the copy of their file set
		if replacement == nil && other.GetSetId() != "" && proto.Equal(other.GetOriginal(), conflict.GetOriginal()) {
			replacement = s.findReplacement(content, final.getHistory(namespace.DecodeKey(other.GetCopy())))
		}
	}
	isVisible := !conflict.GetApplied()
	switch {
	case slices.Contains(s.history.uncooperativePaths, content.path):
		if isVisible && replacement.contains(content) {
			s.counts["needless visible copies of uncooperative editors"]++
		}
		return
	case !isVisible && strings.Contains(conflict.GetOriginal().GetName(), "(conflict"):
		return // a member of a file set's copy that its branch has deleted, such as vim's backup
	case !isVisible && replacement == nil && s.isPathRefilled(content):
		return
	case isBesideDatabase(final, conflict): // checkFileSet requires that the two belong together
		return
	case replacement == nil:
	case !isVisible && s.isRecreatedJournal(content):
		return
	case !replacement.contains(content) && (!isVisible || !replacement.readsNothing):
		return
	case !isVisible && (replacement.isBlind || replacement.parent.isBlind): // a client without a write handle has no proof
		return
	case !isVisible && s.isReload(conflict.GetOriginalPath()[1:], replacement, content): // a reload is no proof
		return
	case !isVisible && s.isReloadAfterMove(conflict.GetOriginalPath()[1:], replacement, content):
		return
	case !isVisible && s.isReloadOfOwnVersion(conflict.GetOriginalPath()[1:], replacement, content):
		return
	case !isVisible && s.isReloadOfSuccessor(conflict.GetOriginalPath()[1:], replacement, content):
		return
	case !isVisible && s.isLoadAfterCollision(conflict.GetOriginalPath()[1:], replacement, content):
		return
	case !isVisible && isMovedOnto(conflict.GetOriginalPath()[1:], replacement, content): // a move onto the name has no proof
		return
	case replacement.office.getOutageTime() > 0: // the office may not know that its user has read the head
		if isVisible {
			s.counts["needless visible copies after an outage"]++
		}
		return
	}
	s.fail("needless-copy", "%s became the copy %s when %s replaced it", content, conflict.GetCopyPath(), replacement)
}

// isPathRefilled reports whether the file of moved was renamed, and one of its former paths then got another file. Those are
// the calls of a save that keeps a backup, even if that path now leads through another directory.
func (s *simulation) isPathRefilled(moved *save) bool {
	paths := slices.DeleteFunc(append([]string{moved.path}, moved.movedTo...), func(name string) bool { return name == "" }) // refused moves
	formerPaths := paths[:len(paths)-1]
	return slices.ContainsFunc(s.history.saves[moved.id+1:], func(later *save) bool { return later.parent == nil && slices.Contains(formerPaths, later.path) })
}

// isMovedOnto reports whether replacement, or a version that it has superseded, came to name by a move after replaced had been there.
func isMovedOnto(name string, replacement, replaced *save) bool {
	return replacement.path != name || replacement.findAncestor(func(ancestor *save) bool {
		paths := append([]string{ancestor.path}, ancestor.movedTo...)
		if ancestor == replaced {
			paths = paths[max(slices.Index(paths, name), 0):]
		}
		return ancestor.contains(replaced) && slices.Contains(paths[1:], name)
	}) != nil
}

// isRecreatedJournal reports whether a user's checkpoint deleted the journal replaced, and a new journal was made afterwards.
// The new one then replaces it without proof.
func (s *simulation) isRecreatedJournal(replaced *save) bool {
	later := s.history.saves[replaced.id:]
	index := slices.IndexFunc(later, func(checkpoint *save) bool { return checkpoint.parent == replaced && checkpoint.path != replaced.path })
	return index >= 0 && slices.ContainsFunc(later[index:], func(created *save) bool { return created.isNewJournal && created.path == replaced.path })
}

// findReplacement returns a save that follows content in versions, preferably one that lacks it, or nil.
func (s *simulation) findReplacement(content *save, versions []*api.Entry) (replacement *save) {
	var later *save
	for _, version := range versions { // newest first
		switch current := s.findSave(version); {
		case current == content && (replacement == nil || replacement.contains(content)):
			replacement = later
		case current != content && current != nil:
			later = current
		}
	}
	return replacement
}
