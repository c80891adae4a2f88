package revert

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// maxConcurrentReverts lets the round trips of the leases overlap.
const maxConcurrentReverts = 1024

// revertedGroup has names that change together or not at all: a file set, or the sets whose files have exchanged their names.
type revertedGroup struct{ members []*revertedName }

func newGroup(members []*revertedName) *revertedGroup {
	group := &revertedGroup{members}
	for _, member := range members {
		member.group = group
	}
	return group
}

// findPendingSource returns another group that must change first, or nil.
func (g *revertedGroup) findPendingSource() *revertedGroup {
	for _, member := range g.members {
		for _, source := range member.sources {
			if source.group != nil && source.group != g {
				return source.group
			}
		}
	}
	return nil
}

// mergeCycles joins the groups that wait for each other.
func mergeCycles(groups []*revertedGroup) (merged []*revertedGroup) {
	isVisited := map[*revertedGroup]bool{}
	for _, group := range groups {
		var chain []*revertedGroup
		for ; group != nil && !isVisited[group]; group = group.findPendingSource() {
			chain, isVisited[group] = append(chain, group), true
		}
		if start := slices.Index(chain, group); start >= 0 {
			var members []*revertedName
			for _, part := range chain[start:] {
				members = append(members, part.members...)
			}
			chain = append(chain[:start], newGroup(members))
			isVisited[chain[start]] = true
		}
		merged = append(merged, chain...)
	}
	return merged
}

// selectGroups returns the names that need a change, and records the outcome of the others.
func (r *reversion) selectGroups() (groups []*revertedGroup) {
	for _, set := range r.plan.sets {
		members := r.selectChanges(set)
		parts := [][]*revertedName{members}
		// The user's new files may be in a directory that has the name of a removed one, which can return only after they have gone.
		if slices.ContainsFunc(members, func(member *revertedName) bool { return r.plan.isRemovedDirectory(member.last.Key.DirectoryId) }) {
			parts = [][]*revertedName{
				slices.DeleteFunc(slices.Clone(members), func(member *revertedName) bool { return member.getEarlier() == nil }),
				slices.DeleteFunc(members, func(member *revertedName) bool { return member.getEarlier() != nil }),
			}
		}
		for _, part := range parts {
			if len(part) > 0 {
				groups = append(groups, newGroup(part))
			}
		}
	}
	return groups
}

// selectChanges returns the members that need a change, or none if one of them cannot change.
func (r *reversion) selectChanges(set *revertedSet) (changes []*revertedName) {
	var heldMember *revertedName
	for _, member := range set.members {
		isOwnerFile := member.getPresent() == nil && !member.isMoved && r.view.Companions.HasOwnerPrefix(member.last.Key.Name)
		switch {
		case member.isUnchanged() || isOwnerFile:
			member.isReverted = true
			r.recordUnchanged()
			r.recordInterruption(member)
		case member.keptReason != "":
			if r.recordKept(member.getPath(), member.keptReason); isAfter(member.last, set.otherChange) && member.last.Head.GetConflictId() == "" {
				heldMember = member
			}
		default:
			changes = append(changes, member)
		}
	}
	if index := slices.IndexFunc(changes, (*revertedName).isExpired); index >= 0 {
		r.recordOutcome(changes, fmt.Errorf("%q: %w", changes[index].last.Spelling, history.ErrExpired))
		return nil
	}
	if heldMember != nil {
		r.keepMembers(changes, heldMember, heldMember.keptReason)
		return nil
	}
	return changes
}

// keepMembers lists members, which stay as they are because reason applies to heldMember.
func (r *reversion) keepMembers(members []*revertedName, heldMember *revertedName, reason string) {
	for _, member := range members {
		if member == heldMember {
			r.recordKept(member.getPath(), reason)
		} else {
			r.recordKept(member.getPath(), fmt.Sprintf("belongs with %q, which %s", heldMember.last.Spelling, reason))
		}
	}
}

// waitsForDirectory reports whether group needs a directory that cannot be recreated yet, or a name that a directory has yet to leave.
func (r *reversion) waitsForDirectory(group *revertedGroup) (isWaiting bool) {
	for _, member := range group.members {
		if !r.isDryRun {
			// The first pass opens every parent while its path holds. planChange reports any other error.
			_, err := r.directories.openParent(member.last)
			isWaiting = isWaiting || errors.Is(err, filesystem.ErrExists)
		}
		isWaiting = isWaiting || member.isReplacedByDirectory() && r.directories.pendingIDs[member.last.DirectoryId]
	}
	return isWaiting
}

// revertGroups changes each group after the sources of its members, and returns those that wait for a directory.
func (r *reversion) revertGroups(groups []*revertedGroup) []*revertedGroup {
	for r.view.Ctx.Err() == nil {
		var ready, waiting []*revertedGroup
		for _, group := range groups {
			if r.mayWait() && r.waitsForDirectory(group) || group.findPendingSource() != nil {
				waiting = append(waiting, group)
			} else {
				ready = append(ready, group)
			}
		}
		if len(ready) > 0 {
			r.changeGroups(ready)
			groups = waiting
		} else if groups = mergeCycles(waiting); len(groups) == len(waiting) {
			break
		}
	}
	return groups
}

// changeGroups returns when the changes are durable.
func (r *reversion) changeGroups(groups []*revertedGroup) {
	var changes errgroup.Group
	changes.SetLimit(maxConcurrentReverts)
	for page := range slices.Chunk(groups, history.PageLength) {
		var inodes []*api.Inode
		for _, group := range page {
			for _, member := range group.members {
				if !r.isDryRun {
					inodes = append(inodes, member.getEarlier())
				}
			}
		}
		err := r.history.LoadDamages(inodes...)
		for index := 0; index < len(page) && r.view.Ctx.Err() == nil; index++ {
			if err != nil {
				r.recordOutcome(page[index].members, err)
			} else {
				r.startChange(&changes, page[index])
			}
		}
	}
	_ = changes.Wait() // each failure is in the response
	for _, group := range groups {
		for _, member := range group.members {
			member.group = nil
		}
	}
}

func (r *reversion) startChange(changes *errgroup.Group, group *revertedGroup) {
	if index := slices.IndexFunc(group.members, func(member *revertedName) bool {
		return slices.ContainsFunc(member.sources, func(source *revertedName) bool { return source.group != group && !source.isReverted })
	}); index >= 0 {
		r.keepMembers(group.members, group.members[index], reasonUnrestoredSource)
		return
	}
	if r.isDryRun {
		r.recordOutcome(group.members, nil)
		return
	}
	var members, limitedMembers []*revertedName
	replacements, err := r.listOpenMembers(group)
	for index := 0; index < len(group.members) && err == nil; index++ {
		member := group.members[index]
		var replacement *filesystem.Replacement
		if replacement, err = r.planChange(member); replacement != nil {
			members, replacements = append(members, member), append(replacements, *replacement)
			if replacement.Inode != nil && !access.HaveEqualPermissions(replacement.Inode, member.getEarlier()) {
				limitedMembers = append(limitedMembers, member)
			}
		}
	}
	if err != nil {
		r.recordOutcome(group.members, err)
		return
	}
	for _, member := range group.members {
		if !slices.Contains(members, member) {
			member.isReverted = true
			r.recordUnchanged()
		}
	}
	if len(members) == 0 {
		return
	}
	changes.Go(func() error {
		err := r.view.FileSystem.ReplaceFiles(r.view.FsCaller, replacements...)
		if err != nil && len(replacements) > 1 {
			err = fmt.Errorf("a file of its set cannot be changed: %w", err)
		}
		r.recordOutcome(members, err)
		for index := 0; index < len(limitedMembers) && err == nil; index++ {
			r.recordKept(limitedMembers[index].getPath(), "restored within the later restrictions of the file and its directories")
		}
		return nil
	})
}

// listOpenMembers returns the other members of the sets of group that this office may have open. They must be unused too.
func (r *reversion) listOpenMembers(group *revertedGroup) (replacements []filesystem.Replacement, err error) {
	isListed := map[*revertedSet]bool{}
	for _, member := range group.members {
		if isListed[member.set] {
			continue
		}
		isListed[member.set] = true
		for _, sharePath := range r.openPaths[member.set.key] {
			isMember := slices.ContainsFunc(group.members, func(other *revertedName) bool { return share.IsSamePath(other.getPath(), sharePath) })
			if name := namespace.FoldName(path.Base(sharePath)); isMember || namespace.IsJournalName(name) || namespace.IsSharedMemoryName(name) {
				continue
			}
			switch open, err := r.view.Locate(sharePath); {
			case err != nil && !errors.Is(err, filesystem.ErrNotDirectory):
				return nil, err
			case err == nil && open.Attributes != nil && open.Parent != nil:
				replacements = append(replacements, filesystem.Replacement{Parent: open.Parent.Attributes.Node, Name: open.Name, IsKept: true})
			}
		}
	}
	return replacements, nil
}

// planChange returns nil if an earlier revert has put member into a recreated directory.
func (r *reversion) planChange(member *revertedName) (*filesystem.Replacement, error) {
	directory, err := r.directories.openParent(member.last)
	if err != nil {
		return nil, err
	}
	defer r.view.ForgetSince(r.view.CountReferences())
	target, err := r.view.LocateChild(directory, member.last.Spelling)
	if err != nil {
		return nil, err
	}
	replacement := filesystem.Replacement{Parent: directory.Attributes.Node, Name: member.last.Spelling}
	switch earlier := member.getEarlier(); {
	case target.IsDirectory():
		return nil, filesystem.ErrChanged
	case earlier == nil:
	case directory.GetDirectoryID() != member.last.Key.DirectoryId && r.view.HasContent(target, earlier):
		return nil, nil
	default:
		limited, err := r.plan.limitEarlier(r.history, member, directory)
		if err == nil {
			replacement, err = restore.PlanReplacement(r.view, r.history, target, limited)
		}
		if err != nil {
			return nil, err
		}
		// Unlike a restore, a revert also undoes the changes of the spelling and the permissions.
		replacement.Name = earlier.Name
		access.CopyPermissions(replacement.Inode, limited)
	}
	if replacement.ExpectedVersionID = &member.last.Head.VersionId; member.isReplacedByDirectory() {
		replacement.ExpectedVersionID = new("")
	}
	return &replacement, nil
}

func (r *reversion) recordOutcome(members []*revertedName, err error) {
	for _, member := range members {
		switch {
		case !errors.Is(err, filesystem.ErrChanged):
			if r.recordStep(member.getPath(), member.getEarlier() == nil, err); err == nil {
				member.isReverted = true
				r.recordInterruption(member)
			}
		case member.isReplacedByDirectory():
			r.recordKept(member.getPath(), "a directory still has the name")
		default:
			r.recordKept(member.getPath(), "somebody else has used the name since")
		}
	}
}

func (r *reversion) recordInterruption(member *revertedName) {
	if other := member.set.otherChange; other != nil && member.isInterrupted() {
		r.recordKept(member.getPath(), "reverted only as far as the version of "+share.ConvertUser(other.User).String())
	}
}
