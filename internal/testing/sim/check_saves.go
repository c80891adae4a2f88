package sim

// P1: an acknowledged save survives. P5: a save under a lost lease is kept as a conflict copy.
// Also: every conflict copy has a cause.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/idletime"
)

func containsSave(contents []*save, expected *save) bool {
	return slices.ContainsFunc(contents, func(content *save) bool { return content.contains(expected) })
}

// checkSavesSurvive requires each acknowledged save to be an ancestor of a file in the final tree, of a
// conflict copy, or of a file that a user deleted after reading it. Backups and history do not count.
func (s *simulation) checkSavesSurvive(final *finalState) {
	survivors := slices.Concat(s.history.deleted, final.visibleSaves)
	var copies []*save
	for _, conflict := range final.conflicts {
		latest, _ := final.getCopy(conflict)
		copies = append(copies, s.findSave(latest))
	}
	for _, saved := range slices.Backward(s.history.saves) {
		switch {
		case saved.acknowledgeTime == 0:
		case saved.isBranch && !containsSave(copies, saved) && !containsSave(s.history.deleted, saved):
			s.fail("P5", "%s was made under a lost lease and is in no conflict copy", saved)
		case !containsSave(survivors, saved) && !containsSave(copies, saved):
			check := "P1"
			if saved.office.expiryTime > saved.openTime {
				check = "P5"
			}
			s.fail(check, "%s was acknowledged at %s and is in no file and no conflict copy", saved, saved.acknowledgeTime)
		}
	}
}

func (s *simulation) checkConflictsHaveCause(final *finalState) {
	for _, conflict := range final.conflicts {
		s.counts[fmt.Sprint("conflict ", conflict.GetCause(), map[bool]string{false: ", visible", true: ", applied or listed"}[conflict.GetApplied()])]++
		_, version := final.getCopy(conflict)
		content := s.findSave(version)
		isUncooperative := strings.Contains(conflict.GetOriginal().GetName(), "draft") || content != nil && slices.Contains(s.history.uncooperativePaths, content.path)
		isExclusiveCreate := strings.HasPrefix(conflict.GetOriginal().GetName(), "~$book") // it belongs to no open document
		switch {
		case !isUncooperative && !isExclusiveCreate && conflict.GetListedVersionNumber() == 0 && namepattern.NewDefaultPatterns().IsOwnerFile(conflict.GetOriginal().GetName()):
			s.fail("causeless-conflict", "an owner file became the conflict copy %s", conflict.GetCopyPath())
		case content == nil:
		case conflict.GetCause() == api.Conflict_UNSEEN_HEAD:
			if !s.isPreservedForLostHub(conflict) {
				s.checkReplacedHeadCopy(final, conflict, content)
			}
		case isUncooperative && conflict.GetCause() == api.Conflict_RECOVERY && s.hasRecoveryCause(content, conflict.GetUser().GetOffice()):
		case namepattern.NewDefaultPatterns().IsBackup(conflict.GetOriginal().GetName(), strings.ToLower(path.Base(content.path))) &&
			slices.ContainsFunc(s.offices, func(o *office) bool { return o.getOutageTime() > 0 }): // an unreachable office held the name
		case conflict.GetListedVersionNumber() != 0 && path.Ext(conflict.GetOriginalPath()) == ".bak": // a companion is saved without waiting for its lease
		case !s.hasCause(final, conflict, content):
			s.fail("causeless-conflict", "%s became the conflict copy %s with cause %s", content, conflict.GetCopyPath(), conflict.GetCause())
		}
	}
}

// hasRecoveryCause reports whether an earlier save in an office may have replaced the file that saved was written to,
// or a failed one has withdrawn its flush.
func (s *simulation) hasRecoveryCause(saved *save, officeName string) bool {
	return slices.ContainsFunc(s.history.saves, func(other *save) bool {
		return other.path == saved.path && other.office.name == officeName && other.uid >= firstSharedUID &&
			(other.id < saved.id || other.hasFailed || other.parent == saved)
	})
}

func (s *simulation) hasCause(final *finalState, conflict *api.Conflict, content *save) bool {
	// A new file can meet the same name, or the same directory, made by another office while that was cut off.
	isNewFile := conflict.GetCause() == api.Conflict_NAME_COLLISION || len(splitPath(content.path)) > 2
	// So can a journal, which is created without a lease and takes its database with it.
	isNewFile = isNewFile || content.setState != nil && s.history.fileSet.HasJournal && slices.ContainsFunc(final.conflicts, func(other *api.Conflict) bool {
		return other.GetSetId() == conflict.GetSetId() && strings.HasSuffix(other.GetOriginalPath(), "-wal")
	})
	if isNewFile && slices.ContainsFunc(s.offices, func(o *office) bool { return o.getOutageTime() > 0 }) {
		return true
	}
	o := s.offices[slices.IndexFunc(s.offices, func(o *office) bool { return o.name == conflict.GetUser().GetOffice() })]
	if conflict.GetApplied() && o.fenceReplacementTime > content.startTime { // a restored hub whose wall clock is ahead takes the term for lapsed
		return true
	}
	isAfterFailure := content.findAncestor(func(ancestor *save) bool {
		return ancestor.hasFailed || ancestor.acknowledgeTime == 0 && !ancestor.isBlind
	}) != nil
	// A flush need not end a save, so a failure of the next one through that handle withdraws it.
	isAfterFailure = isAfterFailure || conflict.GetCause() == api.Conflict_RECOVERY &&
		slices.ContainsFunc(s.history.saves[content.id:], func(next *save) bool { return next.parent == content && next.hasFailed })
	// A blind save may pass through a temporary name that was created provisionally.
	isProvisional := s.isProvisional(content) || content.isBlind || content.office != o
	// A save is rejected together with its rename to a provisional name.
	isProvisional = isProvisional || slices.ContainsFunc(final.conflicts, func(other *api.Conflict) bool {
		return other.GetOriginalPath() != "/"+content.path && s.findSave(final.getHead(other.GetCopy())).contains(content)
	})
	// The edit session of an interrupted save waits for its user, who finds the document missing and may create it on that branch.
	sessionLinger := maxLockLinger
	hasSameEditor := func(other *save) bool {
		return other.office == content.office && other.uid == content.uid && other.path == content.path
	}
	if content.parent == nil && slices.ContainsFunc(s.history.saves[:content.id], func(other *save) bool {
		return other.acknowledgeTime == 0 && hasSameEditor(other) && !slices.ContainsFunc(s.history.saves[other.id:content.id], func(later *save) bool {
			return later.acknowledgeTime != 0 && hasSameEditor(later)
		})
	}) {
		sessionLinger += idletime.FailedSaveTimeout
	}
	return isAfterFailure || o.getLeaseRiskTime() > max(content.openTime-sessionLinger, 0) || o.getOutageTime() > 0 && isProvisional
}
