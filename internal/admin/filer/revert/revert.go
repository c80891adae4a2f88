// Package revert undoes the changes of one user.
//
// Invariant: it only adds versions, so it can be repeated and undone. It changes a name that holds a renamed file only after that
// file has its former name back.
package revert

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// maxPlanCount bounds the plans of one request, each of which follows changes that the user has made during the previous one.
const maxPlanCount = 3

// reversion carries out one plan. It compares each name with its earlier state, so it can be repeated.
type reversion struct {
	view        *share.View
	history     *history.Reader
	plan        *revertPlan
	directories *directoryReversion
	isDryRun    bool
	// stallCount is the number of passes of runSteps in which every remaining step has waited for another.
	stallCount int
	// openPaths has the names with an edit session in this office, by the keys of their sets.
	openPaths map[namespace.Key][]string
	// setAside has the changes that cannot be committed, as far as they are in response.
	setAside []filesystem.QuarantinedSave

	mutex    sync.Mutex // guards the fields below
	response admin.RevertResponse
	// changedPaths has the scope, and the paths of the steps outside it, such as the former name of a moved file.
	changedPaths scope
}

// Run implements admin.Revert. It plans again for as long as the hub has a change of the user that the last plan lacked.
func Run(view *share.View, reader *history.Reader, findUser func(text string) (admin.User, error), request admin.RevertRequest) (admin.RevertResponse, error) {
	if request.User == "" || request.Since.IsZero() {
		return admin.RevertResponse{}, errors.New("give a user and a time")
	}
	if err := view.Caller.RequireAdministrator(); err != nil {
		return admin.RevertResponse{}, err
	}
	response := admin.RevertResponse{IsDryRun: request.IsDryRun, User: fmt.Sprint(view.Caller.UID), StartTime: time.Now()}
	for planCount := 1; ; planCount++ {
		// Each plan finds the names that are kept or fail again, and counts the earlier plans' steps as unchanged.
		response.UnchangedCount, response.KeptCount, response.FailedCount = -response.RestoredCount-response.RemovedCount, 0, 0
		response.Kept, response.Failures = []admin.KeptName{}, []admin.RestoreFailure{}
		r := &reversion{view: view, history: reader, isDryRun: request.IsDryRun, response: response}
		newChange, err := r.runPlan(request)
		if err == nil && len(r.plan.isPlanned) == 0 && newChange == nil {
			_, err = findUser(request.User)
		}
		if newChange != nil && planCount == maxPlanCount {
			r.recordStep(share.CleanPath(newChange.Path), false, fmt.Errorf("user %q is still making changes; block that user, and repeat the command", request.User))
		}
		response = r.response
		if response.UnchangedCount = max(0, response.UnchangedCount); err != nil || newChange == nil || planCount == maxPlanCount {
			return response, err
		}
	}
}

// runPlan returns a change that the user has committed since it read the plan, or nil.
func (r *reversion) runPlan(request admin.RevertRequest) (*api.Activity, error) {
	defer r.view.ForgetSince(r.view.CountReferences())
	recall, err := r.preparePlan(request)
	if err != nil {
		return nil, err
	}
	for _, row := range r.plan.earlyRows {
		r.recordKept(share.CleanPath(row.Path), "has a save at "+admin.FormatTime(share.ConvertTime(row.SaveTime))+", which committed later; an earlier start time undoes it too")
	}
	r.directories = newDirectoryReversion(r, r.plan)
	groups := r.selectGroups()
	if !r.isDryRun {
		if err := r.plan.loadLimits(r.history, groups); err != nil {
			return nil, err
		}
	}
	r.openPaths = map[namespace.Key][]string{}
	for _, session := range r.view.ListSessions() {
		key := findSetKey(r.view.Companions.GetSetRules(), session.Path)
		r.openPaths[key] = append(r.openPaths[key], session.Path)
	}
	r.runSteps(groups)
	if r.view.Ctx.Err() != nil || r.isDryRun {
		return nil, r.view.Ctx.Err()
	}
	r.recordRefusals(recall, request)
	admin.ReportProgress(r.view.Ctx, r.response.DescribeCounts()+" Waiting for the commits.")
	if err := r.waitForCommits(r.changedPaths, time.Hour, func(save filesystem.QuarantinedSave) {
		r.recordStep(save.Path, false, errors.New("the change is set aside: "+save.Cause))
	}); err != nil {
		return nil, err
	}
	return r.plan.findNewChange()
}

// preparePlan sets r.plan, after every office that it can reach has committed its earlier changes in the scope.
func (r *reversion) preparePlan(request admin.RevertRequest) (recall share.TreeRecall, err error) {
	if err := r.view.CatchUp(); err != nil {
		return recall, err
	}
	activity, err := r.history.NewActivityReader(request.Path, request.Since)
	if err != nil {
		return recall, err
	}
	var moves []*api.Activity
	startTime, s := share.ConvertStartTime(request.Since), scope{foldPath(activity.Target.Path): true}
	for rootCount := 0; rootCount < len(s); { // a commit may move a directory out of the scope
		rootCount = len(s)
		err = r.waitForCommits(s, share.CommitTimeout, func(save filesystem.QuarantinedSave) {
			r.recordKept(save.Path, "a save is set aside in this office: "+save.Cause)
		})
		if err == nil && !r.isDryRun {
			recall, err = r.recallScope(s)
		}
		if err == nil {
			moves, err = readDirectoryChanges(r.view, api.Activity_RENAME, startTime)
		}
		if err == nil {
			s, err = readScope(r.view, history.NewReader(r.view), activity.Target, moves, startTime)
		}
		if err != nil {
			return recall, err
		}
	}
	permissionChanges, err := readDirectoryChanges(r.view, api.Activity_PERMISSIONS, startTime)
	if err == nil {
		r.plan, err = readPlan(r.view, r.history, request, s, slices.Concat(moves, permissionChanges))
	}
	r.changedPaths = maps.Clone(s)
	return recall, err
}

// recallScope takes the other offices' leases in s, and those of the sets and directories that its roots are in.
func (r *reversion) recallScope(s scope) (share.TreeRecall, error) {
	rules, ancestor, isEnclosing := r.view.Companions.GetSetRules(), s.findAncestor(), map[namespace.Key]bool{}
	for root := range s {
		key := findSetKey(rules, root)
		ancestor, isEnclosing[key], isEnclosing[namespace.Key{DirectoryID: key.DirectoryID}] = findCommonAncestor(ancestor, key.DirectoryID), true, true
	}
	admin.ReportProgress(r.view.Ctx, "Waiting for the other offices' saves.")
	return r.view.RecallTree(share.CleanPath(ancestor), func(lock *api.Lock) bool {
		key := findSetKey(rules, lock.GetPath())
		if lock.GetKey().GetName() == "" {
			key = namespace.Key{DirectoryID: foldPath(lock.GetPath())}
		}
		return isEnclosing[key] || s.containsPath(lock.GetPath())
	})
}

// recordRefusals reports the leases under which another office may have changes of the user that the hub lacks.
func (r *reversion) recordRefusals(recall share.TreeRecall, request admin.RevertRequest) {
	isReported, isListedOffice, isUserOffice := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, failure := range r.response.Failures {
		isReported[failure.Path] = true
	}
	for user := range r.plan.users {
		isUserOffice[user.office] = true
	}
	for _, sharePath := range slices.Sorted(maps.Keys(recall.Refusals)) {
		err := recall.Refusals[sharePath]
		busy, isBusy := errors.AsType[*filesystem.BusyError](err)
		var refusal *api.Refusal
		if isBusy {
			refusal = busy.Refusal
		}
		holder, isStalled := refusal.GetUser(), refusal.GetUnreachable() || refusal.GetIsCommitFailing()
		isUser := strings.EqualFold(holder.GetName(), request.User) || holder.GetName() != "" && strconv.FormatUint(uint64(holder.GetUid()), 10) == request.User
		switch {
		case isReported[sharePath]:
		case !isBusy || isUser || isStalled && isUserOffice[holder.GetOffice()]:
			r.recordStep(sharePath, false, fmt.Errorf("may have uncommitted changes: %w", err))
		case isStalled && !isListedOffice[holder.GetOffice()]:
			isListedOffice[holder.GetOffice()] = true
			r.recordKept(sharePath, fmt.Sprintf("may have uncommitted changes: %v", err))
		}
	}
	if recall.IsIncomplete {
		r.recordKept(share.CleanPath(request.Path), "the hub has too many leases to list, so another office may have uncommitted changes; run 'leasefs wait-committed' there")
	}
}

// waitForCommits waits for this office's changes in s, and calls report once for each that is set aside.
func (r *reversion) waitForCommits(s scope, timeout time.Duration, report func(filesystem.QuarantinedSave)) error {
	for _, root := range s.listRoots() {
		setAside, err := r.view.WaitCommittedAt(root, timeout)
		for _, save := range setAside {
			if !slices.ContainsFunc(r.setAside, func(other filesystem.QuarantinedSave) bool {
				return other.Path == save.Path && other.SaveTime.Equal(save.SaveTime)
			}) {
				r.setAside = append(r.setAside, save)
				report(save)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runSteps repeats the steps that wait for another, because any of them may need a name or a directory that another provides.
// After the first stall, the directories that are not empty are kept. After the second, nothing waits for a directory.
func (r *reversion) runSteps(groups []*revertedGroup) {
	countSteps := func() int { return len(groups) + len(r.directories.pendingIDs) }
	for stepCount := countSteps(); stepCount > 0 && r.view.Ctx.Err() == nil; stepCount = countSteps() {
		r.directories.recreateDirectories()
		groups = r.revertGroups(groups)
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
		prefix := fmt.Sprintf("%q: ", "/"+sharePath)
		response.FailedCount++
		response.Failures = appendBounded(response.Failures, admin.RestoreFailure{Path: sharePath, Error: prefix + strings.TrimPrefix(err.Error(), prefix)})
	case isRemoved:
		action, response.RemovedCount = "remove", response.RemovedCount+1
	default:
		response.RestoredCount++
	}
	if err == nil {
		r.changedPaths.addPath(sharePath)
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
