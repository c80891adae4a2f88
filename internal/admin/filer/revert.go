package filer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// maxConcurrentReverts lets the round trips of the leases overlap.
const maxConcurrentReverts = 1024

// reversion undoes the changes of one user. It only adds versions, and compares each name with its earlier state, so it can be repeated and undone.
type reversion struct {
	client      *Client
	directories *directoryReversion
	isDryRun    bool

	mutex    sync.Mutex // guards the fields below
	response admin.RevertResponse
	// unrestoredIDs has the files that did not get their earlier names back, and so keep their present ones.
	unrestoredIDs map[string]bool
}

// Revert implements admin.Revert.
func (c *Client) Revert(request admin.RevertRequest) (admin.RevertResponse, error) {
	if request.User == "" || request.Since.IsZero() {
		return admin.RevertResponse{}, errors.New("give a user and a time")
	}
	if err := c.caller.RequireAdministrator(); err != nil {
		return admin.RevertResponse{}, err
	}
	if err := c.catchUp(); err != nil {
		return admin.RevertResponse{}, err
	}
	r := &reversion{client: c, unrestoredIDs: map[string]bool{}, isDryRun: request.IsDryRun, response: admin.RevertResponse{
		IsDryRun: request.IsDryRun, Kept: []admin.KeptName{}, Failures: []admin.RestoreFailure{}, User: fmt.Sprint(c.caller.UID), StartTime: time.Now(),
	}}
	reader, err := c.newActivityReader(request.Path, request.Since)
	if err == nil { // the log must have what this office has changed, also in an interrupted revert
		err = c.waitInSlices(hubTimeout, c.fileSystem.WaitCommitted)
	}
	if err != nil {
		return admin.RevertResponse{}, err
	}
	plan, err := reader.readPlan(request)
	if err == nil && len(plan.names)+len(plan.directories) == 0 {
		_, err = c.findUser(request.User)
	}
	if err != nil {
		return admin.RevertResponse{}, err
	}
	r.directories = &directoryReversion{reversion: r, client: c, plan: plan, opened: map[string]*location{}}
	r.directories.recreateDirectories()
	groups, blockedGroups := r.splitBlocked(r.selectGroups(plan.names))
	r.revertGroups(groups)
	r.directories.finishDirectories()
	r.revertGroups(blockedGroups)
	if c.ctx.Err() != nil || request.IsDryRun {
		return r.response, c.ctx.Err()
	}
	admin.ReportProgress(c.ctx, r.response.DescribeCounts()+" Waiting for the commits.")
	return r.response, c.waitInSlices(time.Hour, c.fileSystem.WaitCommitted)
}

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
	if r.isDryRun && err == nil {
		response.Planned = appendBounded(response.Planned, admin.RevertStep{Action: action, Path: sharePath})
	}
	admin.ReportProgress(r.client.ctx, response.DescribeCounts())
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
func (r *reversion) selectGroups(names []*revertedName) (groups [][]*revertedName) {
	var setIDs []namespace.SetID
	sets := map[namespace.SetID][]*revertedName{}
	for _, name := range names {
		setID := name.getSetID()
		if sets[setID] = append(sets[setID], name); len(sets[setID]) == 1 {
			setIDs = append(setIDs, setID)
		}
	}
	for _, setID := range setIDs {
		for _, members := range splitIndependent(sets[setID]) {
			if members = r.selectChanges(members); len(members) > 0 {
				groups = append(groups, members)
			}
		}
	}
	return groups
}

func isRemoval(group []*revertedName) bool {
	return !slices.ContainsFunc(group, func(member *revertedName) bool { return member.getEarlier() != nil })
}

// splitBlocked separates the groups that need a name which the user has given to a directory, or that have the present name of such a file.
func (r *reversion) splitBlocked(groups [][]*revertedName) (free, blocked [][]*revertedName) {
	blockedIDs := map[string]bool{}
	for _, group := range groups {
		if slices.ContainsFunc(group, (*revertedName).isReplacedByDirectory) {
			for _, member := range group {
				blockedIDs[member.getEarlier().GetFileId()] = member.getEarlier() != nil
			}
		}
	}
	isBlocked := func(member *revertedName) bool {
		return blockedIDs[member.getEarlier().GetFileId()] || blockedIDs[member.getPresent().GetFileId()]
	}
	for _, group := range groups {
		if !slices.ContainsFunc(group, isBlocked) {
			free = append(free, group)
			continue
		}
		if blocked = append(blocked, group); !r.isDryRun {
			_, _ = r.directories.openParent(group[0].last) // while its path holds; startChange reports a failure
		}
	}
	return free, blocked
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
		if isSelected(group) && r.client.ctx.Err() == nil {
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

// splitIndependent separates the names of one stem that belong to no format of several files, such as plan.dwg and plan.pdf.
func splitIndependent(names []*revertedName) (groups [][]*revertedName) {
	var members []*revertedName
	for _, name := range names {
		key := namespace.DecodeKey(name.last.Key)
		hasJournal := slices.ContainsFunc(names, func(other *revertedName) bool {
			return slices.Contains(namespace.ListJournalNames(key.Name), other.last.Key.Name) || slices.Contains(namespace.ListJournalNames(other.last.Key.Name), key.Name)
		})
		if name.getSetID().Stem == "" || namespace.HasMultiFileSuffix(key.Name) || hasJournal {
			members = append(members, name)
		} else {
			groups = append(groups, []*revertedName{name})
		}
	}
	return append(groups, members)
}

// selectChanges returns the members that need a change, or none if somebody else has changed one.
func (r *reversion) selectChanges(members []*revertedName) (changes []*revertedName) {
	changedIndex := slices.IndexFunc(members, func(member *revertedName) bool { return member.describeLaterChange() != "" })
	expiredIndex := slices.IndexFunc(members, (*revertedName).isExpired)
	for _, member := range members {
		switch {
		case member.isUnchanged() || member.getPresent() == nil && r.client.companions.HasOwnerPrefix(member.last.Key.Name):
			r.recordUnchanged()
			continue
		case member.describeLaterChange() != "":
			r.recordKept(member.getPath(), member.describeLaterChange())
		case changedIndex >= 0:
			r.recordKept(member.getPath(), fmt.Sprintf("belongs with %q, which was %s", members[changedIndex].last.Spelling, members[changedIndex].describeLaterChange()))
		case expiredIndex >= 0:
			r.recordStep(member.getPath(), false, fmt.Errorf("%q: %w", members[expiredIndex].last.Spelling, errExpired))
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
			r.recordKept(member.getPath(), "somebody else has used the name since")
			continue
		}
		if r.recordStep(member.getPath(), member.getEarlier() == nil, err); member.isInterrupted && err == nil {
			r.recordKept(member.getPath(), "reverted only as far as the version of "+convertUser(member.first.Previous.GetUser()).String())
		}
	}
}

func (r *reversion) startChange(changes *errgroup.Group, group []*revertedName) {
	c := r.client
	var directory *location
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
		replacements[index].Parent = directory.attributes.Node
	}
	changes.Go(func() error {
		r.recordOutcome(members, c.fileSystem.ReplaceFiles(c.fsCaller, replacements...))
		return nil
	})
}

// isRestoredElsewhere reports whether an earlier revert has put member into a recreated directory.
func (r *reversion) isRestoredElsewhere(directory *location, member *revertedName) bool {
	if directory.getDirectoryID() == member.last.Key.DirectoryId || member.getEarlier() == nil {
		return false
	}
	defer r.client.forgetSince(len(r.client.references))
	present, err := r.client.locateChild(directory, member.getEarlier().Name)
	return err == nil && r.client.hasContent(present, member.getEarlier())
}
