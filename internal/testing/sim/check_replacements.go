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
		isNewName := len(heads) == 0 || deletion != nil && deletion.GetPosition() != version.GetPosition()
		if isNewName && version.GetInode().GetContent().GetSize() == 0 && !s.history.isSavedVersion[version.GetVersionId()] {
			continue // a new name appears while its creator is still writing
		}
		if deletion != nil && len(heads) > 0 && !proto.Equal(deletion.GetUser(), version.GetUser()) {
			removedHeads = append(removedHeads, heads[len(heads)-1])
		}
		deletion = nil
		head := s.findSave(version)
		if head == nil {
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
	if known == heads[last] || !slices.Contains(heads[:last], known) {
		return false
	}
	// The user's own version counts only if the head's author knew what it replaced.
	return known.uid != replacement.uid || heads[last].known == heads[last-1] && heads[last-1].uid != heads[last].uid
}

// mayPartnerMissRefusal reports whether the partner of the machine that refused a save took over before it had to know of the
// refusal, which an acknowledged later save would have brought along.
func (s *simulation) mayPartnerMissRefusal(refused *save) bool {
	return slices.ContainsFunc(refused.refusedBy.partner.termStartTimes, func(takeoverTime time.Duration) bool {
		return takeoverTime >= refused.startTime && !slices.ContainsFunc(s.history.saves, func(later *save) bool {
			return later.office == refused.office && later.startTime > refused.refusalTime && later.acknowledgeTime != 0 && later.acknowledgeTime < takeoverTime
		})
	})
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
	case replacement == nil:
	case !isVisible && replacesJournalWithoutProof(replacement, content):
		return
	case !replacement.contains(content) && (!isVisible || !replacement.readsNothing):
		return
	case !isVisible && (replacement.isBlind || replacement.parent.isBlind): // a client without a write handle has no proof
		return
	case !isVisible && "/"+replacement.path != conflict.GetOriginalPath(): // a move onto the name has no proof
		return
	case replacement.office.getOutageTime() > 0: // the office may not know that its user has read the head
		if isVisible {
			s.counts["needless visible copies after an outage"]++
		}
		return
	}
	s.fail("needless-copy", "%s became the copy %s when %s replaced it", content, conflict.GetCopyPath(), replacement)
}

// replacesJournalWithoutProof reports whether replacement, or a save that it has superseded, made a new journal after
// a checkpoint had deleted replaced, or read the journal without a lease.
func replacesJournalWithoutProof(replacement, replaced *save) bool {
	return replacement.findAncestor(func(ancestor *save) bool {
		return ancestor.path == replaced.path && ancestor.id > replaced.id && (ancestor.isNewJournal || ancestor.loadedUncommittedJournal)
	}) != nil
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
