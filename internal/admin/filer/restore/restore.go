// Package restore gives a file or a tree the state of an earlier time.
//
// Invariant: it only adds versions, and restores a file set whole or not at all.
package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// restoration restores one tree. It only adds versions, so it can itself be undone.
type restoration struct {
	view     *share.View
	history  *history.Reader
	request  admin.RestoreRequest
	pages    pageReader
	response admin.RestoreResponse
	// firstErr is the error of the first failure.
	firstErr   error
	modelCheck modelCheck
}

// Run implements admin.Restore.
func Run(view *share.View, reader *history.Reader, request admin.RestoreRequest) (admin.RestoreResponse, error) {
	if request.Time.IsZero() != request.IsSet() {
		return admin.RestoreResponse{}, errors.New("give either a time or a version")
	}
	if !request.IsSet() && (request.Time.Unix() <= 0 || request.Time.After(time.Now().Add(time.Minute))) {
		return admin.RestoreResponse{}, fmt.Errorf("time %s is not between 1970 and now", request.Time.Format(time.RFC3339))
	}
	if err := view.CatchUp(); err != nil {
		return admin.RestoreResponse{}, err
	}
	target, err := view.Locate(request.Path)
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	var version *api.Entry
	wallTime := request.Time.UnixNano()
	if request.IsSet() {
		if version, err = reader.FindVersion(target, request.VersionSelector); err == nil {
			version, err = reader.SkipStreamRemovals(version)
		}
		wallTime = version.GetCommitTime()
	} else {
		version, err = reader.FindVersionAtTime(target, wallTime)
	}
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	view.IsRestoring = true
	r := &restoration{
		view: view, history: reader, request: request, response: admin.RestoreResponse{Failures: []admin.RestoreFailure{}},
		pages: pageReader{view: view, history: reader, time: wallTime, slots: make(chan struct{}, history.MaxConcurrentReads)},
	}
	names, err := r.pages.describeNames(version)
	if err == nil && !namespace.IsDirectory(version.GetInode()) {
		if _, err = r.checkModelChild(target.Parent, target.Name, wallTime); err != nil {
			err = target.WrapError(err)
		}
	}
	if err == nil {
		err = r.recreateAncestors(target)
	}
	if err == nil && namespace.IsDirectory(version.GetInode()) {
		err = r.restoreNamedDirectory(target, names[0])
	} else if err == nil {
		err = r.restoreFile(target, setMember{spelling: target.Name, past: names[0], expectedVersionID: request.CurrentVersionID}, request.IsSet())
	}
	if err != nil && r.response.RestoredCount > 0 {
		err = fmt.Errorf("stopped after it had restored %d names: %w", r.response.RestoredCount, err)
	}
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	return r.response, view.FileSystem.SyncMetadata()
}

// RecreateAncestors gives each missing ancestor of target the attributes of the last directory that had its path.
func RecreateAncestors(view *share.View, reader *history.Reader, target *share.Location) error {
	return (&restoration{view: view, history: reader}).recreateAncestors(target)
}

// MakeDirectoryLike recreates the ancestors of target, and makes target, if it is missing, with the attributes of source.
func MakeDirectoryLike(view *share.View, reader *history.Reader, target, source *share.Location) error {
	r := &restoration{view: view, history: reader}
	if err := r.recreateAncestors(target); err != nil {
		return err
	}
	return r.prepareDirectory(target, historicalName{version: &api.Entry{Key: source.GetKey(), Inode: source.GetInode()}})
}

func (r *restoration) recreateAncestors(target *share.Location) error {
	parent := target.Parent
	if parent == nil || parent.Attributes != nil {
		return nil
	}
	directories, err := r.history.ListDirectories(parent)
	if err != nil {
		return err
	}
	if err := r.recreateAncestors(parent); err != nil {
		return err
	}
	limits, err := r.history.ReadLimits(directories[0].Version)
	if err != nil {
		return parent.WrapError(err)
	}
	return r.recreateDirectory(parent, historicalName{version: directories[0].Version, limits: limits[0]})
}

// restoreFile restores the file that the request names, with its relatives. It fails if one of them does.
func (r *restoration) restoreFile(target *share.Location, member setMember, isSelectedByVersion bool) error {
	if document := share.FindDocumentDirectory(target); document != nil && document != target.Parent {
		if isRestored, err := r.restoreNestedFile(document, target, member, isSelectedByVersion); isRestored || err != nil {
			return err
		}
	}
	if err := r.view.RecallSets(target.Parent, []string{target.Name}); err != nil {
		return err
	}
	isInDocument, err := r.wasInDocument(target, member.past.version)
	var documentID string
	if isInDocument {
		documentID = member.past.version.GetKey().GetDirectoryId()
	}
	if err == nil && isSelectedByVersion {
		r.pages.time, err = r.findSeriesEnd(target, member.past.version, documentID)
	}
	if err != nil {
		return target.WrapError(err)
	}
	relatives, err := r.findRelatives(target, member.past.version, r.pages.time, isInDocument)
	if err != nil {
		return err
	}
	members, err := r.addRemovals(target.Parent, append([]setMember{member}, relatives...), isInDocument)
	if err != nil {
		return err
	}
	if !isInDocument {
		if members, err = r.addModelMembers(target.Parent, members); err != nil {
			return err
		}
		var spellings []string
		for _, member := range members {
			spellings = append(spellings, member.spelling)
		}
		target.Parent.LimitRefusals(spellings)
	} else if nested, err := r.listTreeMembers(target.Parent, documentID, false, 0); err != nil {
		return err
	} else {
		members = append(members, nested...)
	}
	r.restoreSet(target.Parent, members)
	return r.firstErr
}

// findSeriesEnd is history.Reader.FindSeriesEnd for a version of target. documentID is the ID of its document directory, or empty.
func (r *restoration) findSeriesEnd(target *share.Location, version *api.Entry, documentID string) (int64, error) {
	return r.history.FindSeriesEnd(version, func(wallTime int64) (members []*api.Entry, err error) {
		if documentID != "" {
			members, _, err = r.history.ReadTreeAtTime(documentID, wallTime)
			return members, err
		}
		members, err = r.history.ReadSetAtTime(namespace.NewSetID(namespace.DecodeKey(version.GetKey()), false), wallTime)
		if model := r.view.FindModel(target.Parent, target.Name); model != nil && err == nil {
			children, err := r.readModelChildren(model, version, wallTime)
			return append(members, children...), err
		}
		return members, err
	})
}

// restoreNamedDirectory restores the directory that the request names, with the rest of the document directory that it is part of.
func (r *restoration) restoreNamedDirectory(target *share.Location, past historicalName) error {
	if document := share.FindDocumentDirectory(target); document != nil && namespace.IsDocumentSubdirectory(namespace.FoldName(target.Name)) {
		if isRestored, err := r.restoreNestedFile(document, target, setMember{spelling: target.Name, past: past}, false); isRestored || err != nil {
			return err
		}
	}
	return r.restoreDirectory(target, past, 0)
}

// restoreDirectory gives target the state of past. It records the failures of the names beneath it and carries on, so
// that one file in use does not stop a whole tree.
func (r *restoration) restoreDirectory(target *share.Location, past historicalName, depth int) error {
	if depth > share.MaxPathDepth {
		return target.WrapError(fmt.Errorf("is nested deeper than %d directories", share.MaxPathDepth))
	}
	if err := r.prepareDirectory(target, past); err != nil {
		return err
	}
	if target.IsDocumentDirectory() {
		members, err := r.listTreeMembers(target, past.version.GetInode().GetFileId(), true, depth)
		if err == nil && slices.ContainsFunc(members, func(member setMember) bool { return member.past.version != nil }) {
			r.restoreSet(target, members)
		}
		return err
	}
	sets := map[string][]setMember{} // by stem
	for readPage := past.readChildren; readPage != nil && r.view.Ctx.Err() == nil; {
		page, err := readPage()
		if err == nil {
			err = r.preparePage(target, page)
		}
		if err != nil {
			return target.WrapError(err)
		}
		var lastName string
		for index := 0; index < len(page.names) && r.view.Ctx.Err() == nil; index++ {
			r.pages.aheadCount.Add(-1)
			lastName = page.names[index].version.GetKey().GetName()
			r.visitChild(target, page.names[index], sets, depth+1)
		}
		// Each member of a set continues its stem with "-" or ".", so it sorts before the stem with "/".
		for _, stem := range slices.Sorted(maps.Keys(sets)) {
			if r.view.Ctx.Err() == nil && (page.readNext == nil || stem+"/" < lastName) {
				if err := r.restoreStem(target, stem, r.omitModelChildren(target, sets[stem], depth > 0)); err != nil {
					return err
				}
				delete(sets, stem)
			}
		}
		readPage, *page = page.readNext, historicalPage{} // the memoized page must not keep the restored names
	}
	return r.view.Ctx.Err()
}

// prepareDirectory checks that the caller may list past, and recreates target if it is missing.
func (r *restoration) prepareDirectory(target *share.Location, past historicalName) error {
	inode, err := r.history.ApplyLimits(past.version, past.limits)
	if err == nil {
		err = r.view.CheckAccess(inode, access.Read|access.Search)
	}
	if err != nil {
		return target.WrapError(err)
	}
	if target.Attributes == nil {
		if err := r.recreateDirectory(target, past); err != nil {
			return err
		}
	} else if !target.IsDirectory() {
		return target.WrapError(filesystem.ErrNotDirectory)
	}
	return nil
}

// preparePage recalls the leases of the files of page, and checks the contents that directory lacks in few requests.
func (r *restoration) preparePage(directory *share.Location, page *historicalPage) error {
	defer r.view.ForgetSince(r.view.CountReferences())
	var spellings []string
	for _, past := range page.names {
		if !namespace.IsDirectory(past.version.GetInode()) && !r.isTransient(directory, past.version) {
			spellings = append(spellings, past.version.GetInode().GetName())
		}
	}
	if err := r.view.RecallSets(directory, spellings); err != nil {
		return err
	}
	var inodes []*api.Inode
	for _, past := range page.names {
		if inode := past.version.GetInode(); inode.GetKind() == api.Kind_KIND_FILE {
			present, err := r.view.LocateChild(directory, inode.GetName()) // planMember reports an error
			if err == nil && present.GetInode().GetContentId() != inode.GetContentId() {
				inodes = append(inodes, inode)
			}
		}
	}
	return r.history.LoadDamages(inodes...)
}

// visitChild restores a subdirectory, and adds a file to its set among sets.
func (r *restoration) visitChild(directory *share.Location, past historicalName, sets map[string][]setMember, depth int) {
	defer r.view.ForgetSince(r.view.CountReferences())
	key, spelling := namespace.DecodeKey(past.version.GetKey()), past.version.GetInode().GetName()
	if r.isTransient(directory, past.version) {
		return
	}
	if !namespace.IsDirectory(past.version.GetInode()) {
		stem := namespace.NewSetID(key, false).Stem
		sets[stem] = append(sets[stem], setMember{spelling: spelling, past: past})
		return
	}
	isDiscarded, err := r.isDiscardedCopy(directory, past.version)
	if err == nil && !isDiscarded {
		var child *share.Location
		if child, err = r.view.LocateChild(directory, spelling); err == nil {
			err = r.restoreDirectory(child, past, depth)
		}
	}
	if err != nil {
		r.recordFailure(directory, spelling, err)
	}
}

// isTransient reports whether version is a hidden copy, or only showed that a document in directory was open.
func (r *restoration) isTransient(directory *share.Location, version *api.Entry) bool {
	name := version.GetKey().GetName()
	isLock := r.view.Companions.HasOwnerPrefix(name) || namespace.IsSharedMemoryName(name) && strings.Contains(name, ".") ||
		directory.IsDocumentDirectory() && r.view.Companions.IsLockFile(name)
	return version.GetHidden() || isLock && version.GetInode().GetKind() == api.Kind_KIND_FILE
}

// restoreStem restores the files of directory that have stem. Their companions are in no set.
func (r *restoration) restoreStem(directory *share.Location, stem string, files []setMember) error {
	defer r.view.ForgetSince(r.view.CountReferences())
	var members []setMember
	var versions []*api.Entry
	companions := r.view.Companions.ListStemCompanions(stem)
	for _, file := range files {
		if slices.Contains(companions, file.past.version.GetKey().GetName()) {
			r.restoreSet(directory, []setMember{file})
		} else {
			members, versions = append(members, file), append(versions, file.past.version)
		}
	}
	if isDiscarded, err := r.isDiscardedCopy(directory, versions...); isDiscarded || err != nil {
		return err
	}
	members, err := r.addRemovals(directory, members, false)
	if err != nil {
		return err
	}
	if whole, err := r.addModelMembers(directory, members); err != nil {
		r.recordFailure(directory, members[0].spelling, err)
	} else {
		r.restoreSet(directory, whole)
	}
	return nil
}

func (r *restoration) recordFailure(directory *share.Location, spelling string, err error) {
	r.firstErr = cmp.Or(r.firstErr, err)
	if r.response.FailedCount++; len(r.response.Failures) < admin.MaxPageLength {
		r.response.Failures = append(r.response.Failures, admin.RestoreFailure{Path: path.Join(directory.Path, spelling), Error: err.Error()})
	}
}

// PlanReplacement checks that the caller may give target the content of a committed file or symlink.
func PlanReplacement(view *share.View, reader *history.Reader, target *share.Location, source *api.Inode) (filesystem.Replacement, error) {
	err := view.CheckAccess(source, access.Read)
	switch current := target.GetInode(); {
	case err != nil:
	case target.IsDirectory():
		err = filesystem.ErrIsDirectory
	case current.GetKind() == api.Kind_KIND_FILE && source.GetKind() == api.Kind_KIND_FILE:
		err = view.CheckAccess(current, access.Write)
	case !view.Caller.IsAdministrator() && source.GetUid() != view.Caller.UID && access.HasACL(source):
		err = filesystem.ErrPermission
	default:
		if err := view.CheckLink(target); err != nil {
			return filesystem.Replacement{}, err
		}
	}
	if err == nil {
		err = reader.CheckIntact(source)
	}
	if err != nil {
		return filesystem.Replacement{}, target.WrapError(err)
	}
	restored := access.MakeRestored(source, target.GetInode(), view.Caller.UID)
	if !view.Caller.IsAdministrator() {
		restored.Mode &^= unix.S_ISUID | unix.S_ISGID
	}
	return filesystem.Replacement{Parent: target.Parent.Attributes.Node, Name: target.Name, Inode: restored}, nil
}

// recreateDirectory makes target, which does not exist, with its final permissions.
func (r *restoration) recreateDirectory(target *share.Location, past historicalName) error {
	inode, err := r.history.ApplyLimits(past.version, past.limits)
	if err != nil {
		return target.WrapError(err)
	}
	if err := r.view.CheckLink(target); err != nil {
		return err
	}
	access.RestrictToDirectories(inode, past.limits, target.Parent.ListInodes(), r.view.Caller.UID)
	if !share.IsSamePath(inode.GetName(), target.Name) { // the directory had another name then
		inode.Name = target.Name
	}
	attributes, err := r.view.FileSystem.RestoreDirectory(r.view.FsCaller, target.Parent.Attributes.Node, inode)
	if err != nil {
		return target.WrapError(err)
	}
	r.view.Attach(target, attributes)
	target.MarkUnused()
	return nil
}

// checkSetRevision fails if the request names a revision that its file set no longer has.
func (r *restoration) checkSetRevision() error {
	if r.request.SetRevision == "" {
		return nil
	}
	revision, err := r.view.ComputeSetRevision(r.request.Path)
	if err == nil && revision != r.request.SetRevision {
		err = fmt.Errorf("it or a file of its set %w", filesystem.ErrChanged)
	}
	return err
}
