// Package revert undoes the changes of one user.
//
// Invariant: it only adds versions, so it can be repeated and undone.
package revert

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
)

// maxConcurrentReverts lets the round trips of the leases overlap.
const maxConcurrentReverts = 1024

// reversion undoes the changes of one user. It only adds versions, and compares each name with its earlier state, so it can be repeated and undone.
type reversion struct {
	view        *share.View
	history     *history.Reader
	directories *directoryReversion
	isDryRun    bool
	// stallCount is the number of passes of runSteps in which every remaining step has waited for another.
	stallCount int

	mutex    sync.Mutex // guards the fields below
	response admin.RevertResponse
	// unrestoredIDs has the files that did not get their earlier names back, and so keep their present ones.
	unrestoredIDs map[string]bool
	// changedRoots has the path of the request, and then those of the steps outside it, such as the former name of a moved file.
	changedRoots []string
}

// Run implements admin.Revert.
func Run(view *share.View, reader *history.Reader, findUser func(text string) (admin.User, error), request admin.RevertRequest) (admin.RevertResponse, error) {
	if request.User == "" || request.Since.IsZero() {
		return admin.RevertResponse{}, errors.New("give a user and a time")
	}
	if err := view.Caller.RequireAdministrator(); err != nil {
		return admin.RevertResponse{}, err
	}
	if err := view.CatchUp(); err != nil {
		return admin.RevertResponse{}, err
	}
	r := &reversion{view: view, history: reader, unrestoredIDs: map[string]bool{}, isDryRun: request.IsDryRun, response: admin.RevertResponse{
		IsDryRun: request.IsDryRun, Kept: []admin.KeptName{}, Failures: []admin.RestoreFailure{}, User: fmt.Sprint(view.Caller.UID), StartTime: time.Now(),
	}}
	var earlierSetAside []filesystem.QuarantinedSave
	activity, err := reader.NewActivityReader(request.Path, request.Since)
	if err == nil { // the log must have what this office has changed, also in an interrupted revert
		earlierSetAside, err = view.WaitCommitted(activity.Target, share.CommitTimeout)
	}
	if err != nil {
		return admin.RevertResponse{}, err
	}
	plan, err := readPlan(activity, request)
	if err == nil && len(plan.names)+len(plan.directories) == 0 {
		_, err = findUser(request.User)
	}
	if err != nil {
		return admin.RevertResponse{}, err
	}
	r.changedRoots = []string{activity.Target.Path}
	for _, save := range earlierSetAside {
		r.recordKept(save.Path, "a save is set aside in this office: "+save.Cause)
	}
	r.directories = newDirectoryReversion(r, plan)
	r.runSteps(r.selectGroups(plan))
	if view.Ctx.Err() != nil || request.IsDryRun {
		return r.response, view.Ctx.Err()
	}
	admin.ReportProgress(view.Ctx, r.response.DescribeCounts()+" Waiting for the commits.")
	err = r.waitForCommits(earlierSetAside)
	return r.response, err
}

// waitForCommits waits for the steps. Each change beneath their paths that is set aside, and is not in reported, is a failure.
func (r *reversion) waitForCommits(reported []filesystem.QuarantinedSave) error {
	for _, sharePath := range r.changedRoots {
		setAside, err := r.view.WaitCommittedAt(sharePath, time.Hour)
		for _, save := range setAside {
			if !slices.ContainsFunc(reported, func(other filesystem.QuarantinedSave) bool {
				return other.Path == save.Path && other.SaveTime.Equal(save.SaveTime)
			}) {
				reported = append(reported, save)
				r.recordStep(save.Path, false, errors.New("the change is set aside: "+save.Cause))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runSteps repeats the steps that wait for another, because any of them may need a name or a directory that another provides.
// After the first stall, the directories that are not empty are kept. After the second, nothing waits.
func (r *reversion) runSteps(groups [][]*revertedName) {
	countSteps := func() int { return len(groups) + len(r.directories.pendingIDs) }
	for stepCount := countSteps(); stepCount > 0 && r.view.Ctx.Err() == nil; stepCount = countSteps() {
		r.directories.recreateDirectories()
		var free [][]*revertedName
		free, groups = r.splitBlocked(groups)
		r.revertGroups(free)
		r.directories.finishDirectories()
		if countSteps() == stepCount {
			r.stallCount++
		}
	}
}

func (r *reversion) mayWait() bool { return r.stallCount < 2 }

// recordStep counts a change, which has failed unless err is nil.
func (r *reversion) recordStep(sharePath string, isRemoved bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	response, action := &r.response, "restore"
	switch {
	case err != nil:
		response.FailedCount++
		response.Failures = appendBounded(response.Failures, admin.RestoreFailure{Path: sharePath, Error: fmt.Sprintf("%q: %v", "/"+sharePath, err)})
	case isRemoved:
		action, response.RemovedCount = "remove", response.RemovedCount+1
	default:
		response.RestoredCount++
	}
	if root := r.changedRoots[0]; err == nil && root != "" && !strings.HasPrefix(sharePath+"/", root+"/") {
		r.changedRoots = append(r.changedRoots, sharePath)
	}
	if r.isDryRun && err == nil {
		response.Planned = appendBounded(response.Planned, admin.RevertStep{Action: action, Path: sharePath})
	}
	admin.ReportProgress(r.view.Ctx, response.DescribeCounts())
}

func (r *reversion) recordKept(sharePath, reason string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.response.KeptCount++
	r.response.Kept = appendBounded(r.response.Kept, admin.KeptName{Path: sharePath, Reason: reason})
}

func (r *reversion) recordUnchanged() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.response.UnchangedCount++
}

func appendBounded[Row any](rows []Row, row Row) []Row {
	if len(rows) == admin.MaxPageLength {
		return rows
	}
	return append(rows, row)
}

// selectGroups returns the names that need a change. Those of a group are in one directory, and change in one commit.
func (r *reversion) selectGroups(plan revertPlan) (groups [][]*revertedName) {
	for _, set := range plan.sets {
		indexes := map[string]int{}
		for _, member := range r.selectChanges(set) {
			index, isKnown := indexes[member.last.Key.DirectoryId]
			if !isKnown {
				index, groups = len(groups), append(groups, nil)
				indexes[member.last.Key.DirectoryId] = index
			}
			groups[index] = append(groups[index], member)
		}
	}
	return groups
}

func isRemoval(group []*revertedName) bool {
	return !slices.ContainsFunc(group, func(member *revertedName) bool { return member.getEarlier() != nil })
}

// waitsForDirectory reports whether group needs a directory that cannot be recreated yet, or a name that a directory has yet to leave.
func (r *reversion) waitsForDirectory(group []*revertedName) bool {
	if !r.isDryRun {
		// The first pass opens every parent while its path holds. startChange reports any other error.
		if _, err := r.directories.openParent(group[0].last); errors.Is(err, filesystem.ErrExists) {
			return true
		}
	}
	return slices.ContainsFunc(group, func(member *revertedName) bool {
		return member.isReplacedByDirectory() && r.directories.pendingIDs[member.last.DirectoryId]
	})
}

// splitBlocked separates the groups that wait for a directory, and those that have the present name of a file which waits.
func (r *reversion) splitBlocked(groups [][]*revertedName) (free, blocked [][]*revertedName) {
	if !r.mayWait() {
		return groups, nil
	}
	blockedIDs, isBlocked := map[string]bool{}, r.waitsForDirectory
	for free = groups; ; {
		blockedCount := len(blocked)
		free = slices.DeleteFunc(free, func(group []*revertedName) bool {
			if !isBlocked(group) {
				return false
			}
			for _, member := range group {
				blockedIDs[member.getEarlier().GetFileId()] = member.getEarlier() != nil
			}
			blocked = append(blocked, group)
			return true
		})
		if len(blocked) == blockedCount {
			return free, blocked
		}
		isBlocked = func(group []*revertedName) bool {
			return slices.ContainsFunc(group, func(member *revertedName) bool { return blockedIDs[member.getPresent().GetFileId()] })
		}
	}
}

// revertGroups removes a renamed file only after its former name has been restored.
func (r *reversion) revertGroups(groups [][]*revertedName) {
	r.changeGroups(groups, func(group []*revertedName) bool { return !isRemoval(group) })
	r.changeGroups(groups, isRemoval)
}

// changeGroups returns when the selected groups are durable.
func (r *reversion) changeGroups(groups [][]*revertedName, isSelected func([]*revertedName) bool) {
	var changes errgroup.Group
	changes.SetLimit(maxConcurrentReverts)
	for _, group := range groups {
		if isSelected(group) && r.view.Ctx.Err() == nil {
			r.startChange(&changes, group)
		}
	}
	_ = changes.Wait() // each failure is in the response
}

func (r *reversion) markUnrestored(name *revertedName) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if earlier := name.getEarlier(); earlier != nil {
		r.unrestoredIDs[earlier.FileId] = true
	}
}

// isLastName reports whether removing name would leave an earlier file without any name.
func (r *reversion) isLastName(name *revertedName) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return name.getEarlier() == nil && r.unrestoredIDs[name.getPresent().GetFileId()]
}

// selectChanges returns the members that need a change, or none if somebody else has changed one.
func (r *reversion) selectChanges(set *revertedSet) (changes []*revertedName) {
	members := set.members
	changedIndex := slices.IndexFunc(members, func(member *revertedName) bool { return member.describeLaterChange() != "" })
	expiredIndex := slices.IndexFunc(members, (*revertedName).isExpired)
	for _, member := range members {
		switch {
		case member.isUnchanged() || member.getPresent() == nil && r.view.Companions.HasOwnerPrefix(member.last.Key.Name):
			r.recordUnchanged()
			continue
		case member.describeLaterChange() != "":
			r.recordKept(member.getPath(), member.describeLaterChange())
		case member.isEarlierCopy:
			r.recordKept(member.getPath(), "is a conflict copy of a save at "+admin.FormatTime(share.ConvertTime(member.first.SaveTime)))
		case changedIndex >= 0:
			r.recordKept(member.getPath(), fmt.Sprintf("belongs with %q, which was %s", members[changedIndex].last.Spelling, members[changedIndex].describeLaterChange()))
		case set.laterChange != nil:
			r.recordKept(member.getPath(), fmt.Sprintf("belongs with %q, which was %s", set.laterChange.Spelling,
				describeChange(&api.Entry{User: set.laterChange.User, CommitTime: set.laterChange.CommitTime})))
		case expiredIndex >= 0:
			r.recordStep(member.getPath(), false, fmt.Errorf("%q: %w", members[expiredIndex].last.Spelling, history.ErrExpired))
		default:
			changes = append(changes, member)
			continue
		}
		r.markUnrestored(member)
	}
	return changes
}

func (r *reversion) recordOutcome(members []*revertedName, err error) {
	for _, member := range members {
		if err != nil {
			r.markUnrestored(member)
		}
		if errors.Is(err, filesystem.ErrChanged) {
			reason := "somebody else has used the name since"
			if member.isReplacedByDirectory() {
				reason = "a directory still has the name"
			}
			r.recordKept(member.getPath(), reason)
			continue
		}
		if r.recordStep(member.getPath(), member.getEarlier() == nil, err); member.isInterrupted && err == nil {
			r.recordKept(member.getPath(), "reverted only as far as the version of "+share.ConvertUser(member.first.Previous.GetUser()).String())
		}
	}
}

func (r *reversion) startChange(changes *errgroup.Group, group []*revertedName) {
	var directory *share.Location
	if !r.isDryRun {
		var err error
		if directory, err = r.directories.openParent(group[0].last); err != nil {
			r.recordOutcome(group, err)
			return
		}
	}
	var members []*revertedName
	var replacements []filesystem.Replacement
	for _, member := range group {
		replacement := filesystem.Replacement{Name: member.last.Spelling, ExpectedVersionID: &member.last.Head.VersionId, Inode: member.getEarlier()}
		if replacement.Inode != nil {
			replacement.Name = replacement.Inode.Name
		}
		if member.isReplacedByDirectory() {
			replacement.ExpectedVersionID = new("")
		}
		switch {
		case r.isLastName(member):
			r.recordKept(member.getPath(), "was renamed from a name that could not be restored")
		case directory != nil && r.isRestoredElsewhere(directory, member):
			r.recordUnchanged()
		default:
			members, replacements = append(members, member), append(replacements, replacement)
		}
	}
	if r.isDryRun || len(members) == 0 {
		r.recordOutcome(members, nil)
		return
	}
	for index := range replacements {
		replacements[index].Parent = directory.Attributes.Node
	}
	changes.Go(func() error {
		r.recordOutcome(members, r.view.FileSystem.ReplaceFiles(r.view.FsCaller, replacements...))
		return nil
	})
}

// isRestoredElsewhere reports whether an earlier revert has put member into a recreated directory.
func (r *reversion) isRestoredElsewhere(directory *share.Location, member *revertedName) bool {
	if directory.GetDirectoryID() == member.last.Key.DirectoryId || member.getEarlier() == nil {
		return false
	}
	defer r.view.ForgetSince(r.view.CountReferences())
	present, err := r.view.LocateChild(directory, member.getEarlier().Name)
	return err == nil && r.view.HasContent(present, member.getEarlier())
}
