package restore

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// setMember is one name of a file set, and the state that it is to get.
type setMember struct {
	spelling string
	past     historicalName // without a version if the name is to be removed
	// expectedVersionID is as in filesystem.Replacement.
	expectedVersionID *string
	directory         *share.Location // nil: that of the set
}

// memberError is the failure of one member, which keeps the others from being restored.
type memberError struct {
	spelling string
	err      error
}

// restoreSet restores members in one change, and records the outcome of each.
func (r *restoration) restoreSet(directory *share.Location, members []setMember) {
	defer r.view.ForgetSince(r.view.CountReferences())
	var replacements []filesystem.Replacement
	var changed []string // like the spellings of failures, relative to directory
	var failures []memberError
	for _, member := range members {
		parent := cmp.Or(member.directory, directory)
		relativePath := strings.TrimPrefix(path.Join(strings.TrimPrefix(parent.Path, directory.Path), member.spelling), "/")
		switch replacement, err := r.planMember(parent, member); {
		case err != nil:
			failures = append(failures, memberError{relativePath, err})
		case replacement == nil:
		case replacement.IsKept:
			replacements = append(replacements, *replacement)
			r.response.UnchangedCount++
		default:
			replacements = append(replacements, *replacement)
			if !namespace.IsSharedMemoryName(namespace.FoldName(member.spelling)) || replacement.Inode != nil {
				changed = append(changed, relativePath)
			}
		}
	}
	var err error
	if len(failures) > 0 {
		err = fmt.Errorf("belongs with %q, which cannot be restored", failures[0].spelling)
	} else if len(changed) > 0 {
		if err = r.checkSetRevision(); err == nil {
			if err = r.view.FileSystem.ReplaceFiles(r.view.FsCaller, replacements...); err != nil && len(replacements) > 1 {
				err = fmt.Errorf("a file of its set cannot be changed: %w", err)
			}
		}
	}
	for _, failure := range failures {
		r.recordFailure(directory, failure.spelling, failure.err)
	}
	for _, spelling := range changed {
		if err != nil {
			r.recordFailure(directory, spelling, (&share.Location{Path: path.Join(directory.Path, spelling)}).WrapError(err))
		} else {
			r.response.RestoredCount++
		}
	}
	admin.ReportProgress(r.view.Ctx, r.response.DescribeCounts())
}

// planMember returns nil if the member is absent and stays so. A member that stays as it is must still be unused.
func (r *restoration) planMember(directory *share.Location, member setMember) (*filesystem.Replacement, error) {
	target, err := r.view.LocateChild(directory, member.spelling)
	if err != nil {
		return nil, err
	}
	if err := directory.GetRefusal(member.spelling); err != nil {
		return nil, target.WrapError(err)
	}
	version, unchanged := member.past.version, &filesystem.Replacement{Parent: directory.Attributes.Node, Name: target.Name, IsKept: true}
	if target.Attributes != nil {
		label, err := r.view.FileSystem.GetLabel(target.Attributes.Node)
		if err != nil {
			return nil, target.WrapError(err)
		}
		unchanged.ExpectedVersionID = &label.VersionID
	}
	switch {
	case version == nil && (target.Attributes == nil || target.IsDirectory()):
		return nil, nil
	case version == nil:
		return &filesystem.Replacement{Parent: unchanged.Parent, Name: target.Name}, r.view.CheckLink(target)
	case version.GetExpired() && version.GetInode().GetContentId() != "" && version.GetInode().GetContentId() == target.GetInode().GetContentId():
		return unchanged, nil
	case version.GetExpired():
		return nil, target.WrapError(history.ErrExpired)
	}
	inode, err := r.history.ApplyLimits(version, member.past.limits)
	if err == nil {
		err = r.view.CheckAccess(inode, access.Read)
	}
	if err != nil {
		return nil, target.WrapError(err)
	}
	if r.view.HasContent(target, inode) {
		return unchanged, nil
	}
	replacement, err := PlanReplacement(r.view, r.history, target, inode)
	if err != nil {
		return nil, err
	}
	access.RestrictToDirectories(replacement.Inode, member.past.limits, directory.ListInodes(), r.view.Caller.UID)
	if replacement.ExpectedVersionID = member.expectedVersionID; r.request.SetRevision != "" { // no save may follow checkSetRevision
		replacement.ExpectedVersionID = cmp.Or(member.expectedVersionID, unchanged.ExpectedVersionID, new(""))
	}
	return &replacement, nil
}

// addRemovals adds to members the later files that would be read as part of their document: the journals of each
// member, and in a document directory all files but conflict copies.
func (r *restoration) addRemovals(directory *share.Location, members []setMember, isInDocument bool) ([]setMember, error) {
	isMember := map[string]bool{}
	var candidates []string
	for _, member := range members {
		isMember[namespace.FoldName(member.spelling)] = true
	}
	if !isInDocument && len(members) == 0 {
		return nil, nil
	}
	present, err := r.view.ListPresentFiles(directory)
	for _, member := range members {
		candidates = append(candidates, namespace.ListJournalNames(namespace.FoldName(member.spelling))...)
	}
	if isInDocument {
		candidates = slices.DeleteFunc(present.ListNames(), func(name string) bool { return r.view.Companions.IsLockFile(name) || namespace.IsConflictName(name) })
	}
	for _, name := range candidates {
		if spelling := present[name]; spelling != "" && !isMember[name] {
			members = append(members, setMember{spelling: spelling})
		}
	}
	return members, err
}
