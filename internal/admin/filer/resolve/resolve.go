// Package resolve lists conflicts and resolves them.
//
// Invariant: a resolution fails if the conflict has changed since the caller last listed it.
package resolve

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/restore"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

var (
	errConflictChanged = errors.New("the conflict has changed since it was shown, so nothing was done; look at it again")
	errNoConflict      = errors.New("no unresolved conflict; somebody may have resolved it already")
)

// Resolver lists and resolves conflicts for one request.
type Resolver struct {
	view    *share.View
	history *history.Reader
	shown   *ShownRevisions
}

// NewResolver returns a Resolver with the permissions of view.
func NewResolver(view *share.View, reader *history.Reader, shown *ShownRevisions) *Resolver {
	return &Resolver{view: view, history: reader, shown: shown}
}

// ResolveConflict implements admin.ResolveConflict. Every resolution locks and changes the copies, so of
// two concurrent ones only the first takes effect. Both sides are committed versions before either is replaced or
// removed, so the one that is not kept stays in the history of its name.
func (r *Resolver) ResolveConflict(request admin.ResolveRequest) (admin.ResolveResponse, error) {
	if !slices.Contains([]string{admin.KeepOriginal, admin.KeepCopy, admin.KeepBoth}, request.Keep) {
		return admin.ResolveResponse{}, fmt.Errorf("keep is %q, expected %q, %q or %q", request.Keep, admin.KeepOriginal, admin.KeepCopy, admin.KeepBoth)
	}
	if err := r.view.CatchUp(); err != nil {
		return admin.ResolveResponse{}, err
	}
	target, err := r.view.Locate(request.Path)
	if err != nil {
		return admin.ResolveResponse{}, err
	}
	members, index, err := r.findConflict(target.Path)
	if errors.Is(err, errNoConflict) && target.Attributes != nil {
		members, index, err = r.findConflictOfRenamed(target.Path)
	}
	if err != nil {
		return admin.ResolveResponse{}, target.WrapError(err)
	}
	isRecreated, err := r.followRecreatedOriginal(members)
	if err != nil {
		return admin.ResolveResponse{}, err
	}
	difference, err := r.compareTrees(members)
	if err != nil && request.Keep == admin.KeepCopy {
		return admin.ResolveResponse{}, err
	}
	conflicts := r.convertSet(members, difference)
	if request.Revision == "" {
		request.Revision, _ = r.shown.revisions.Get(shownConflict{r.view.Caller.UID, conflicts[index].ID})
	}
	for _, member := range conflicts { // the list may have shown an earlier conflict
		for _, originalPath := range listOriginalPaths(member) {
			if request.Revision == "" && share.IsSamePath(originalPath, target.Path) {
				request.Revision, _ = r.shown.revisions.Get(shownConflict{r.view.Caller.UID, originalPath})
			}
		}
	}
	if request.Revision != "" && request.Revision != conflicts[index].Revision {
		return admin.ResolveResponse{}, target.WrapError(errConflictChanged)
	}
	if request.Revision == "" && r.shown.mayHaveShownOtherRevision(members) {
		return admin.ResolveResponse{}, target.WrapError(errors.New("a side of the conflict has changed, and this filer has restarted since it may have shown it; list it again"))
	}
	plan := &resolution{Resolver: r, target: target, keep: request.Keep, isOriginalRecreated: isRecreated, difference: difference}
	if err := plan.resolveSet(members); err != nil {
		return admin.ResolveResponse{}, err
	}
	for index := range conflicts {
		conflicts[index].IsResolved = true
		for _, originalPath := range listOriginalPaths(conflicts[index]) {
			r.shown.revisions.Remove(shownConflict{r.view.Caller.UID, originalPath})
		}
	}
	response := admin.ResolveResponse{Conflict: conflicts[index]}
	response.OtherMembers = slices.Delete(conflicts, index, index+1)
	return response, nil
}

// findConflict returns the file set of the unresolved conflict with a copy or an original at sharePath, and its index in it.
// The path of a document directory stands for its first member.
func (r *Resolver) findConflict(sharePath string) (members []*api.Conflict, index int, err error) {
	conflicts, page := r.view.ReadConflicts(admin.ConflictsRequest{Path: sharePath})
	if page.HubError != "" {
		return nil, 0, errors.New(page.HubError)
	}
	matchCount := 0
	for _, set := range groupBySet(conflicts) {
		if copyRoot, originalRoot := findTreeRoots(set); copyRoot != "" && share.IsSamePath(copyRoot, sharePath) {
			return set, 0, nil
		} else if copyRoot != "" && share.IsSamePath(originalRoot, sharePath) {
			members, index, matchCount = set, 0, matchCount+1
			continue
		}
		for memberIndex, member := range set {
			if share.IsSamePath(member.GetCopyPath(), sharePath) {
				return set, memberIndex, nil
			}
			if share.IsSamePath(member.GetOriginalPath(), sharePath) {
				members, index, matchCount = set, memberIndex, matchCount+1
			}
		}
	}
	switch {
	case page.IsTruncated:
		return nil, 0, errors.New("the hub has more conflicts than it can list; give the path of a copy that it lists")
	case matchCount == 0:
		return nil, 0, errNoConflict
	case matchCount > 1:
		return nil, 0, fmt.Errorf("has %d unresolved conflicts; give the path of one copy", matchCount)
	}
	return members, index, nil
}

// findConflictOfRenamed is findConflict for the present path of a renamed original, which the hub's list does not have.
func (r *Resolver) findConflictOfRenamed(sharePath string) (members []*api.Conflict, index int, err error) {
	conflicts, _ := r.view.ReadConflicts(admin.ConflictsRequest{}) // findConflict reports a failure of the hub
	var copyPaths []string
	for _, conflict := range conflicts {
		if isFollowed, err := r.followRenamedOriginal(conflict); err != nil {
			return nil, 0, err
		} else if isFollowed && share.IsSamePath(conflict.GetOriginalPath(), sharePath) {
			copyPaths = append(copyPaths, conflict.GetCopyPath())
		}
	}
	if len(copyPaths) > 1 {
		return nil, 0, fmt.Errorf("has %d unresolved conflicts; give the path of one copy", len(copyPaths))
	} else if len(copyPaths) == 1 {
		sharePath = copyPaths[0]
	}
	return r.findConflict(share.CleanPath(sharePath))
}

// resolution collects the changes that resolve the conflict of one file set.
type resolution struct {
	*Resolver
	target                       *share.Location // the path of the request
	keep                         string
	isOriginalRecreated          bool // the hub's record of the conflict names a removed directory or a former name
	originalChanges, copyChanges []filesystem.Replacement
	openOriginals                []filesystem.Replacement // they stay as they are, and are listed as in use
	copyDirectory                *share.Location          // set if the copies have a directory of their own
	isTree                       bool                     // copyDirectory has copies of subdirectories
	difference                   treeDifference
	replacedFiles                []string          // of the original, relative to its root; the copy has a directory in place of each
	missingDirectories           []*share.Location // of the original, each after its parent; those with attributes have been made
}

func (r *resolution) applySet(members []*api.Conflict) error {
	err := r.addSet(members)
	if err == nil {
		if err = r.applyChanges(); err == nil {
			return nil
		}
		err = r.target.WrapError(err)
	}
	if !errors.Is(err, filesystem.ErrUnconfirmed) && !errors.Is(err, filesystem.ErrIncomplete) {
		r.removeCreatedDirectories(members[0].GetCopyPath())
	}
	return err
}

// recordMissingDirectories precedes the creation of directory and its ancestors.
func (r *resolution) recordMissingDirectories(directory *share.Location) {
	if directory != nil && directory.Attributes == nil {
		r.recordMissingDirectories(directory.Parent)
		r.missingDirectories = append(r.missingDirectories, directory)
	}
}

// removeCreatedDirectories follows a refusal. It keeps them if the conflict at copyPath is gone, since a concurrent resolution may use them.
func (r *resolution) removeCreatedDirectories(copyPath string) {
	if len(r.missingDirectories) == 0 {
		return
	}
	if _, _, err := r.findConflict(copyPath); err != nil {
		return
	}
	for _, directory := range slices.Backward(r.missingDirectories) {
		if directory.Attributes != nil {
			r.removeEmptyDirectories(directory, false)
		}
	}
}

func (r *resolution) addSet(members []*api.Conflict) error {
	hasOriginal := slices.ContainsFunc(members, func(member *api.Conflict) bool { return member.GetOriginalHead().GetInode() != nil })
	if r.keep == admin.KeepOriginal && !hasOriginal && !r.hasUnmatchedTreeFile(members) {
		return fmt.Errorf("%q has been deleted or renamed, so the copy is the only file; keep the copy, or delete it", members[0].GetOriginalPath())
	}
	if r.keep == admin.KeepCopy && slices.ContainsFunc(members, (*api.Conflict).GetIsSetIncomplete) {
		return errors.New("nothing was done, because the copy lacks some files of its set; complete the copy from a snapshot, and replace the original by hand")
	}
	if r.keep == admin.KeepCopy {
		if err := r.checkWholeModel(members); err != nil {
			return err
		}
		for _, relativePath := range r.difference.copyDirectories {
			if r.isInReplacingDirectory(path.Join(r.difference.copyRoot, relativePath)) {
				continue
			}
			if err := r.makeOriginalDirectory(relativePath); err != nil {
				return err
			}
		}
	}
	branches := slices.DeleteFunc(r.view.ListSessions(), func(session admin.Lock) bool { return !session.IsBranch })
	for _, member := range members {
		for _, branch := range branches {
			if share.IsSamePath(branch.Path, member.GetOriginalPath()) {
				return fmt.Errorf("%q is still being edited by %q", "/"+branch.Path, branch.Holder.Name)
			}
		}
		if err := r.addMember(member); err != nil {
			return err
		}
	}
	if r.keep != admin.KeepCopy {
		return nil
	}
	for _, group := range groupByDirectory(members) {
		if r.isInReplacingDirectory(group[0].GetCopyPath()) {
			continue
		}
		if err := r.addOtherFiles(group); err != nil {
			return err
		}
	}
	if err := r.addTreeDifference(); err != nil {
		return err
	}
	return r.addReplacingDirectories()
}

// addOtherFiles makes the original of members, which are in one directory, have the same names as their copy.
func (r *resolution) addOtherFiles(members []*api.Conflict) error {
	for _, head := range r.listUnmatchedOriginals(members) {
		if err := r.addRemoval(formatSiblingPath(members[0], head), head); err != nil {
			return err
		}
	}
	if members[0].GetSetId() != "" {
		if err := r.addNewMembers(members); err != nil {
			return err
		}
	}
	return r.addLaterCopies(members)
}

// addNewMembers requires the absence of each other name of the original set that this office shows or another has leased.
// Such a name may have a file that is not committed yet, which would otherwise stay beside the copy's members.
func (r *resolution) addNewMembers(members []*api.Conflict) error {
	directory, err := r.view.LocateExisting(path.Dir(members[0].GetOriginalPath()))
	if err != nil {
		return err
	}
	isKnown := map[string]bool{}
	for _, member := range members {
		isKnown[member.GetOriginal().GetName()] = true
		for _, head := range member.GetUnmatchedHeads() {
			isKnown[head.GetKey().GetName()] = true
		}
	}
	original := namespace.DecodeKey(members[0].GetOriginal())
	set := namespace.NewSetID(original, members[0].GetCopy().GetDirectoryId() != original.DirectoryID)
	return r.requireAbsence(directory, set, isKnown)
}

// requireAbsence is addNewMembers for the names of set, which is in directory, that are not in isKnown.
func (r *resolution) requireAbsence(directory *share.Location, set namespace.SetID, isKnown map[string]bool) error {
	names, err := r.listLeasedNames(directory)
	if err != nil {
		return err
	}
	entries, err := r.view.FileSystem.ReadDirectory(r.view.FsCaller, directory.Attributes.Node)
	if err != nil {
		return directory.WrapError(err)
	}
	for _, entry := range entries {
		name := namespace.FoldName(entry.Name)
		isKnown[name], names = isKnown[name] || entry.Kind == api.Kind_KIND_DIRECTORY, append(names, name)
	}
	for _, name := range names {
		key := namespace.Key{DirectoryID: set.DirectoryID, Name: name}
		if isKnown[name] || !set.Contains(key) || r.view.Companions.IsLockFile(name) || slices.Contains(r.view.Companions.ListStemCompanions(set.Stem), name) {
			continue
		}
		// A committed file that the list omits, as one that a renamed copy has replaced, is no news.
		response, err := r.view.CallHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode()}}})
		if err != nil {
			return err
		}
		if isKnown[name] = true; response.GetLookup().GetEntry().GetInode() == nil {
			r.originalChanges = append(r.originalChanges, filesystem.Replacement{Parent: directory.Attributes.Node, Name: name, IsKept: true, ExpectedVersionID: new("")})
		}
	}
	return nil
}

// listLeasedNames returns the folded names in directory that any office has leased. It waits for the return of another office's
// directory lease, which does not say which of its names are in use.
func (r *resolution) listLeasedNames(directory *share.Location) (names []string, err error) {
	office := r.view.FileSystem.GetSummary().Office
	for after, deadline := "", time.Now().Add(share.HubTimeout); ; {
		list, err := r.view.ReadLocks(&api.ListLocksRequest{IncludeIdle: true, Limit: admin.MaxPageLength, Filter: &api.ListFilter{Within: directory.Path, After: after}})
		for _, lock := range list.GetLocks() {
			if after = lock.GetPath(); lock.GetKey().GetDirectoryId() == directory.GetDirectoryID() &&
				(lock.GetKey().GetName() != "" || lock.GetUser().GetOffice() != office) {
				names = append(names, lock.GetKey().GetName())
			}
		}
		switch isDirectoryLeased := slices.Contains(names, ""); {
		case isDirectoryLeased && time.Now().After(deadline):
			return nil, directory.WrapError(errors.New("nothing was done, because an office is creating files here, which may belong to the set"))
		case isDirectoryLeased && err == nil:
			if err := r.view.RecallDirectoryLease(directory); err != nil {
				return nil, err
			}
			names, after = nil, ""
			time.Sleep(share.RetryInterval)
		case !list.GetMore():
			return names, err
		}
	}
}

func (r *resolution) addRemoval(originalPath string, head *api.Entry) error {
	original, err := r.view.LocateExisting(originalPath)
	if err != nil {
		return err
	}
	r.originalChanges = append(r.originalChanges, newRemoval(original, head))
	return r.view.CheckLink(original)
}

func newRemoval(target *share.Location, head *api.Entry) filesystem.Replacement {
	return filesystem.Replacement{Parent: target.Parent.Attributes.Node, Name: target.Name, ExpectedVersionID: new(head.GetVersionId())}
}

func (r *resolution) addMember(member *api.Conflict) error {
	conflictCopy, err := r.view.Locate(member.GetCopyPath())
	if err != nil {
		return err
	}
	if conflictCopy.Attributes == nil {
		return conflictCopy.WrapError(errConflictChanged)
	}
	if err := r.view.CheckLink(conflictCopy); err != nil {
		return err
	}
	if r.keep != admin.KeepOriginal {
		if err := r.history.CheckCopyLimits(conflictCopy); err != nil {
			return err
		}
	}
	change := newRemoval(conflictCopy, member.GetCopyHead())
	change.IsKept = r.keep == admin.KeepBoth
	change.Resolution = &api.Resolution{ConflictId: member.GetId()}
	if r.keep != admin.KeepCopy && !r.isOriginalRecreated {
		change.Resolution.OriginalVersionId = new(member.GetOriginalHead().GetVersionId())
	}
	r.copyChanges = append(r.copyChanges, change)
	if change.IsKept {
		// The original is locked too, so that a save that has outdated the list is noticed.
		original, err := r.view.Locate(member.GetOriginalPath())
		if err != nil || original.Parent == nil || original.Parent.Attributes == nil || original.IsDirectory() || conflictCopy.IsDirectory() {
			return err
		}
		return r.addOriginal(original, conflictCopy, member.GetOriginalHead())
	}
	if conflictCopy.IsDirectory() {
		return conflictCopy.WrapError(fmt.Errorf("%w; move its files and remove it, or keep %s", filesystem.ErrIsDirectory, admin.KeepBoth))
	}
	if member.GetCopy().GetDirectoryId() != member.GetOriginal().GetDirectoryId() {
		r.copyDirectory, r.isTree = conflictCopy.Parent, member.GetTreeId() != ""
		for ancestor := conflictCopy.Parent; r.isTree && ancestor != nil; ancestor = ancestor.Parent {
			if namespace.IsConflictName(ancestor.Name) {
				r.copyDirectory = ancestor
				break
			}
		}
	}
	if r.isInReplacingDirectory(member.GetCopyPath()) {
		return nil
	}
	original, err := r.view.Locate(member.GetOriginalPath())
	if err != nil {
		return err
	}
	if r.keep == admin.KeepCopy && member.GetCopy().GetDirectoryId() != member.GetOriginal().GetDirectoryId() {
		r.recordMissingDirectories(original.Parent)
		if err := restore.RecreateAncestors(r.view, r.history, original); err != nil {
			return err
		}
	}
	if original.Parent == nil || original.Parent.Attributes == nil {
		if r.keep == admin.KeepOriginal && member.GetTreeId() != "" { // the original has lost this subdirectory
			return nil
		}
		return original.WrapError(filesystem.ErrNotFound)
	}
	if r.keep == admin.KeepCopy && original.IsDirectory() && isStreamCopy(member, conflictCopy) {
		return r.copyStreams(original, conflictCopy)
	}
	return r.addOriginal(original, conflictCopy, member.GetOriginalHead())
}

// isStreamCopy reports whether conflictCopy, whose original is a directory, has only named streams of that directory.
func isStreamCopy(member *api.Conflict, conflictCopy *share.Location) bool {
	return member.GetCause() != api.Conflict_NAME_COLLISION && conflictCopy.Attributes.Size == 0 && namespace.HasStreamBytes(conflictCopy.GetInode())
}

// copyStreams writes the named streams of conflictCopy to directory, as a save does. The hub keeps those that it overwrites.
func (r *resolution) copyStreams(directory, conflictCopy *share.Location) error {
	if err := r.view.CheckAccess(conflictCopy.GetInode(), access.Read); err != nil {
		return conflictCopy.WrapError(err)
	}
	if err := r.view.CheckAccess(directory.GetInode(), access.Write); err != nil {
		return directory.WrapError(err)
	}
	for _, stream := range namespace.ListChangedStreams(conflictCopy.GetInode(), directory.GetInode()) {
		if err := r.view.FileSystem.SetXattr(r.view.FsCaller, directory.Attributes.Node, stream.GetName(), stream.GetValue(), filesystem.XattrSet); err != nil {
			return directory.WrapError(err)
		}
	}
	return nil
}

// addOriginal locks even an original that stays as it is, so that another office first commits what it has done
// to it. An exception is a file that somebody has open, which therefore exists; see applyChanges.
func (r *resolution) addOriginal(original, conflictCopy *share.Location, head *api.Entry) error {
	change := newRemoval(original, head)
	change.IsKept = true
	if r.keep == admin.KeepCopy {
		source, err := r.view.ReadHead(conflictCopy)
		if errors.Is(err, filesystem.ErrNotFound) {
			return conflictCopy.WrapError(errConflictChanged)
		} else if err != nil {
			return err
		}
		replacement, err := r.planFile(original, source)
		if err != nil {
			return err
		}
		if !r.view.HasContent(original, source) || !access.HaveEqualPermissions(replacement.Inode, original.GetInode()) {
			change.Inode, change.DisplacesDirectory, change.IsKept = replacement.Inode, replacement.DisplacesDirectory, false
		}
	} else if original.Attributes != nil && slices.ContainsFunc(r.view.ListFileLocks(original).Locks, func(lock admin.Lock) bool { return lock.IsInUse && !lock.IsUnreachable }) {
		r.openOriginals = append(r.openOriginals, change)
		return nil
	}
	r.originalChanges = append(r.originalChanges, change)
	return nil
}

func (r *resolution) applyChanges() error {
	// The list of locks lags, so a file in it may have been saved and closed.
	err := r.view.FileSystem.ReplaceFiles(r.view.FsCaller, slices.Concat(r.originalChanges, r.openOriginals, r.copyChanges)...)
	if _, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && len(r.openOriginals) > 0 {
		err = r.view.FileSystem.ReplaceFiles(r.view.FsCaller, slices.Concat(r.originalChanges, r.copyChanges)...)
	}
	switch {
	case errors.Is(err, filesystem.ErrUnconfirmed), errors.Is(err, filesystem.ErrIncomplete):
		return err
	case errors.Is(err, filesystem.ErrChanged):
		return errConflictChanged
	case err != nil:
		return fmt.Errorf("nothing was done, because a file of the conflict cannot be changed: %w", err)
	}
	r.removeUnmatchedDirectories()
	if r.copyDirectory != nil {
		r.removeEmptyDirectories(r.copyDirectory, r.isTree)
	}
	return nil
}

// removeEmptyDirectories ignores errors. The conflict is resolved either way, and a directory that somebody has put other files in stays.
func (r *resolution) removeEmptyDirectories(directory *share.Location, isRecursive bool) {
	if isRecursive {
		entries, _ := r.view.FileSystem.ReadDirectory(r.view.FsCaller, directory.Attributes.Node)
		for _, entry := range entries {
			if child, err := r.view.LocateChild(directory, entry.Name); err == nil && child.IsDirectory() {
				r.removeEmptyDirectories(child, true)
			}
		}
	}
	_ = r.view.FileSystem.RemoveDirectory(r.view.FsCaller, directory.Parent.Attributes.Node, directory.Name)
}
