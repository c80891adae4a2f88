package filer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// A file set is restored whole or not at all, because a mixture of two of its states is no valid document.

var errExpired = errors.New("its version of that time is no longer kept")

// setMember is one name of a file set, and the state that it is to get.
type setMember struct {
	spelling string
	past     pastName // without a version if the name is to be removed
	// expectedVersionID is as in filesystem.Replacement.
	expectedVersionID *string
	directory         *location // nil: that of the set
}

// memberError is the failure of one member, which keeps the others from being restored.
type memberError struct {
	spelling string
	err      error
}

// restoreSet restores members in one change, and records the outcome of each.
func (r *restoration) restoreSet(directory *location, members []setMember) {
	defer r.forgetSince(len(r.references))
	var replacements []filesystem.Replacement
	var changed []string // like the spellings of failures, relative to directory
	var failures []memberError
	for _, member := range members {
		parent := cmp.Or(member.directory, directory)
		relativePath := strings.TrimPrefix(path.Join(strings.TrimPrefix(parent.path, directory.path), member.spelling), "/")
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
			if err = r.fileSystem.ReplaceFiles(r.fsCaller, replacements...); err != nil && len(replacements) > 1 {
				err = fmt.Errorf("a file of its set cannot be changed: %w", err)
			}
		}
	}
	for _, failure := range failures {
		r.recordFailure(directory, failure.spelling, failure.err)
	}
	for _, spelling := range changed {
		if err != nil {
			r.recordFailure(directory, spelling, (&location{path: path.Join(directory.path, spelling)}).wrapError(err))
		} else {
			r.response.RestoredCount++
		}
	}
	admin.ReportProgress(r.ctx, r.response.DescribeCounts())
}

// planMember returns nil if the member is absent and stays so. A member that stays as it is must still be unused.
func (r *restoration) planMember(directory *location, member setMember) (*filesystem.Replacement, error) {
	target, err := r.locateChild(directory, member.spelling)
	if err != nil {
		return nil, err
	}
	if err := directory.getRefusal(member.spelling); err != nil {
		return nil, target.wrapError(err)
	}
	version, unchanged := member.past.version, &filesystem.Replacement{Parent: directory.attributes.Node, Name: target.name, IsKept: true}
	if target.attributes != nil {
		label, err := r.fileSystem.GetLabel(target.attributes.Node)
		if err != nil {
			return nil, target.wrapError(err)
		}
		unchanged.ExpectedVersionID = &label.VersionID
	}
	switch {
	case version == nil && (target.attributes == nil || target.isDirectory()):
		return nil, nil
	case version == nil:
		return &filesystem.Replacement{Parent: unchanged.Parent, Name: target.name}, r.checkLink(target)
	case version.GetExpired() && version.GetInode().GetContentId() != "" && version.GetInode().GetContentId() == target.getInode().GetContentId():
		return unchanged, nil
	case version.GetExpired():
		return nil, target.wrapError(errExpired)
	}
	inode, err := r.applyLimits(version, member.past.limits)
	if err == nil {
		err = r.checkAccess(inode, access.Read)
	}
	if err != nil {
		return nil, target.wrapError(err)
	}
	if r.hasContent(target, inode) {
		return unchanged, nil
	}
	replacement, err := r.planReplacement(target, inode)
	if err != nil {
		return nil, err
	}
	access.RestrictToDirectories(replacement.Inode, member.past.limits, directory.listInodes(), r.caller.UID)
	if replacement.ExpectedVersionID = member.expectedVersionID; r.request.SetRevision != "" { // no save may follow checkSetRevision
		replacement.ExpectedVersionID = cmp.Or(member.expectedVersionID, unchanged.ExpectedVersionID, new(""))
	}
	return &replacement, nil
}

// addRemovals adds to members the later files that would be read as part of their document: the journals of each
// member, and in a document directory all files but conflict copies.
func (r *restoration) addRemovals(directory *location, members []setMember, isInDocument bool) ([]setMember, error) {
	isMember := map[string]bool{}
	var candidates []string
	for _, member := range members {
		isMember[namespace.FoldName(member.spelling)] = true
	}
	if !isInDocument && len(members) == 0 {
		return nil, nil
	}
	present, err := r.listPresentFiles(directory)
	for _, member := range members {
		candidates = append(candidates, namespace.ListJournalNames(namespace.FoldName(member.spelling))...)
	}
	if isInDocument {
		candidates = slices.DeleteFunc(present.listNames(), func(name string) bool { return r.companions.IsLockFile(name) || namespace.IsConflictName(name) })
	}
	for _, name := range candidates {
		if spelling := present[name]; spelling != "" && !isMember[name] {
			members = append(members, setMember{spelling: spelling})
		}
	}
	return members, err
}

// presentFiles has the spellings of the files and symlinks in a directory, by folded name.
type presentFiles map[string]string

func (p presentFiles) listNames() []string { return slices.Sorted(maps.Keys(p)) }

// listPresentFiles reads directory once, and returns it as it was then.
func (c *Client) listPresentFiles(directory *location) (presentFiles, error) {
	if directory.files == nil {
		entries, err := c.fileSystem.ReadDirectory(c.fsCaller, directory.attributes.Node)
		if err != nil {
			return nil, directory.wrapError(err)
		}
		directory.files = presentFiles{}
		for _, entry := range entries {
			if entry.Kind != api.Kind_KIND_DIRECTORY {
				directory.files[namespace.FoldName(entry.Name)] = entry.Name
			}
		}
	}
	return directory.files, nil
}
