package filer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// restoration restores one tree. It only adds versions, so it can itself be undone.
type restoration struct {
	*Client
	request  admin.RestoreRequest
	pages    pageReader
	response admin.RestoreResponse
	// firstErr is the error of the first failure.
	firstErr error
}

// Restore implements admin.Restore.
func (c *Client) Restore(request admin.RestoreRequest) (admin.RestoreResponse, error) {
	if request.Time.IsZero() != request.IsSet() {
		return admin.RestoreResponse{}, errors.New("give either a time or a version")
	}
	if !request.IsSet() && (request.Time.Unix() <= 0 || request.Time.After(time.Now().Add(time.Minute))) {
		return admin.RestoreResponse{}, fmt.Errorf("time %s is not between 1970 and now", request.Time.Format(time.RFC3339))
	}
	if err := c.catchUp(); err != nil {
		return admin.RestoreResponse{}, err
	}
	target, err := c.locate(request.Path)
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	var version *api.Entry
	wallTime := request.Time.UnixNano()
	if request.IsSet() {
		if version, err = c.findVersion(target, request.VersionSelector); err == nil {
			version, err = c.skipStreamRemovals(version)
		}
		wallTime = version.GetCommitTime()
	} else {
		version, err = c.findVersionAtTime(target, wallTime)
	}
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	c.isRestoring = true
	r := &restoration{
		Client: c, request: request, response: admin.RestoreResponse{Failures: []admin.RestoreFailure{}},
		pages: pageReader{client: c, time: wallTime, slots: make(chan struct{}, maxConcurrentReads)},
	}
	names, err := r.pages.describeNames(version)
	if err == nil {
		err = r.recreateAncestors(target)
	}
	if err == nil && namespace.IsDirectory(version.GetInode()) {
		err = r.restoreNamedDirectory(target, names[0])
	} else if err == nil {
		err = r.restoreFile(target, setMember{spelling: target.name, past: names[0], expectedVersionID: request.CurrentVersionID}, request.IsSet())
	}
	if err != nil && r.response.RestoredCount > 0 {
		err = fmt.Errorf("stopped after it had restored %d names: %w", r.response.RestoredCount, err)
	}
	if err != nil {
		return admin.RestoreResponse{}, err
	}
	return r.response, c.fileSystem.SyncMetadata()
}

// recreateAncestors gives each missing ancestor of target the attributes of the last directory that had its path.
func (r *restoration) recreateAncestors(target *location) error {
	parent := target.parent
	if parent == nil || parent.attributes != nil {
		return nil
	}
	directories, err := r.listDirectories(parent)
	if err != nil {
		return err
	}
	if err := r.recreateAncestors(parent); err != nil {
		return err
	}
	limits, err := r.readLimits(directories[0].version)
	if err != nil {
		return parent.wrapError(err)
	}
	return r.recreateDirectory(parent, pastName{version: directories[0].version, limits: limits[0]})
}

// restoreFile restores the file that the request names, with its relatives. It fails if one of them does.
func (r *restoration) restoreFile(target *location, member setMember, isSelectedByVersion bool) error {
	if document := findDocumentDirectory(target); document != nil && document != target.parent {
		if isRestored, err := r.restoreNestedFile(document, target, member, isSelectedByVersion); isRestored || err != nil {
			return err
		}
	}
	if err := r.recallSets(target.parent, []string{target.name}); err != nil {
		return err
	}
	isInDocument, err := r.wasInDocument(target, member.past.version)
	var documentID string
	if isInDocument {
		documentID = member.past.version.GetKey().GetDirectoryId()
	}
	if err == nil && isSelectedByVersion {
		r.pages.time, err = r.findSeriesEnd(member.past.version, documentID)
	}
	if err != nil {
		return target.wrapError(err)
	}
	relatives, err := r.findRelatives(target, member.past.version, r.pages.time, isInDocument)
	if err != nil {
		return err
	}
	members, err := r.addRemovals(target.parent, append([]setMember{member}, relatives...), isInDocument)
	if err != nil {
		return err
	}
	if !isInDocument {
		target.parent.limitRefusals(members)
	} else if nested, err := r.listTreeMembers(target.parent, documentID, false, 0); err != nil {
		return err
	} else {
		members = append(members, nested...)
	}
	r.restoreSet(target.parent, members)
	return r.firstErr
}

// restoreNamedDirectory restores the directory that the request names, with the rest of the document directory that it is part of.
func (r *restoration) restoreNamedDirectory(target *location, past pastName) error {
	if document := findDocumentDirectory(target); document != nil && namespace.IsDocumentSubdirectory(namespace.FoldName(target.name)) {
		if isRestored, err := r.restoreNestedFile(document, target, setMember{spelling: target.name, past: past}, false); isRestored || err != nil {
			return err
		}
	}
	return r.restoreDirectory(target, past, 0)
}

// restoreDirectory gives target the state of past. It records the failures of the names beneath it and carries on, so
// that one file in use does not stop a whole tree.
func (r *restoration) restoreDirectory(target *location, past pastName, depth int) error {
	if depth > maxPathDepth {
		return target.wrapError(fmt.Errorf("is nested deeper than %d directories", maxPathDepth))
	}
	if err := r.prepareDirectory(target, past); err != nil {
		return err
	}
	if target.isDocumentDirectory() {
		members, err := r.listTreeMembers(target, past.version.GetInode().GetFileId(), true, depth)
		if err == nil && slices.ContainsFunc(members, func(member setMember) bool { return member.past.version != nil }) {
			r.restoreSet(target, members)
		}
		return err
	}
	sets := map[string][]setMember{} // by stem
	for readPage := past.readChildren; readPage != nil && r.ctx.Err() == nil; {
		page, err := readPage()
		if err == nil {
			err = r.preparePage(target, page)
		}
		if err != nil {
			return target.wrapError(err)
		}
		var lastName string
		for index := 0; index < len(page.names) && r.ctx.Err() == nil; index++ {
			r.pages.aheadCount.Add(-1)
			lastName = page.names[index].version.GetKey().GetName()
			r.visitChild(target, page.names[index], sets, depth+1)
		}
		// Each member of a set continues its stem with "-" or ".", so it sorts before the stem with "/".
		for _, stem := range slices.Sorted(maps.Keys(sets)) {
			if r.ctx.Err() == nil && (page.readNext == nil || stem+"/" < lastName) {
				if err := r.restoreStem(target, stem, sets[stem]); err != nil {
					return err
				}
				delete(sets, stem)
			}
		}
		readPage, *page = page.readNext, pastPage{} // the memoized page must not keep the restored names
	}
	return r.ctx.Err()
}

// prepareDirectory checks that the caller may list past, and recreates target if it is missing.
func (r *restoration) prepareDirectory(target *location, past pastName) error {
	inode, err := r.applyLimits(past.version, past.limits)
	if err == nil {
		err = r.checkAccess(inode, access.Read|access.Search)
	}
	if err != nil {
		return target.wrapError(err)
	}
	if target.attributes == nil {
		if err := r.recreateDirectory(target, past); err != nil {
			return err
		}
	} else if !target.isDirectory() {
		return target.wrapError(filesystem.ErrNotDirectory)
	}
	return nil
}

// preparePage recalls the leases of the files of page, and checks the contents that directory lacks in few requests.
func (r *restoration) preparePage(directory *location, page *pastPage) error {
	defer r.forgetSince(len(r.references))
	var spellings []string
	for _, past := range page.names {
		if !namespace.IsDirectory(past.version.GetInode()) && !r.isTransient(directory, past.version) {
			spellings = append(spellings, past.version.GetInode().GetName())
		}
	}
	if err := r.recallSets(directory, spellings); err != nil {
		return err
	}
	var inodes []*api.Inode
	for _, past := range page.names {
		if inode := past.version.GetInode(); inode.GetKind() == api.Kind_KIND_FILE {
			present, err := r.locateChild(directory, inode.GetName()) // planMember reports an error
			if err == nil && present.getInode().GetContentId() != inode.GetContentId() {
				inodes = append(inodes, inode)
			}
		}
	}
	return r.loadDamages(inodes...)
}

// visitChild restores a subdirectory, and adds a file to its set among sets.
func (r *restoration) visitChild(directory *location, past pastName, sets map[string][]setMember, depth int) {
	defer r.forgetSince(len(r.references))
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
		var child *location
		if child, err = r.locateChild(directory, spelling); err == nil {
			err = r.restoreDirectory(child, past, depth)
		}
	}
	if err != nil {
		r.recordFailure(directory, spelling, err)
	}
}

// isTransient reports whether version is a hidden copy, or only showed that a document in directory was open.
func (r *restoration) isTransient(directory *location, version *api.Entry) bool {
	name := version.GetKey().GetName()
	isLock := r.companions.HasOwnerPrefix(name) || namespace.IsSharedMemoryName(name) && strings.Contains(name, ".") ||
		directory.isDocumentDirectory() && r.companions.IsLockFile(name)
	return version.GetHidden() || isLock && version.GetInode().GetKind() == api.Kind_KIND_FILE
}

// restoreStem restores the files of directory that have stem. Their companions are in no set.
func (r *restoration) restoreStem(directory *location, stem string, files []setMember) error {
	var members []setMember
	var versions []*api.Entry
	companions := r.companions.ListStemCompanions(stem)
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
	if err == nil {
		r.restoreSet(directory, members)
	}
	return err
}

func (r *restoration) recordFailure(directory *location, spelling string, err error) {
	r.firstErr = cmp.Or(r.firstErr, err)
	if r.response.FailedCount++; len(r.response.Failures) < admin.MaxPageLength {
		r.response.Failures = append(r.response.Failures, admin.RestoreFailure{Path: path.Join(directory.path, spelling), Error: err.Error()})
	}
}

// planReplacement checks that the caller may give target the content of a committed file or symlink.
func (c *Client) planReplacement(target *location, source *api.Inode) (filesystem.Replacement, error) {
	err := c.checkAccess(source, access.Read)
	switch current := target.getInode(); {
	case err != nil:
	case target.isDirectory():
		err = filesystem.ErrIsDirectory
	case current.GetKind() == api.Kind_KIND_FILE && source.GetKind() == api.Kind_KIND_FILE:
		err = c.checkAccess(current, access.Write)
	case !c.caller.IsAdministrator() && source.GetUid() != c.caller.UID && access.HasACL(source):
		err = errPermission
	default:
		if err := c.checkLink(target); err != nil {
			return filesystem.Replacement{}, err
		}
	}
	if err == nil {
		err = c.checkIntact(source)
	}
	if err != nil {
		return filesystem.Replacement{}, target.wrapError(err)
	}
	restored := access.MakeRestored(source, target.getInode(), c.caller.UID)
	if !c.caller.IsAdministrator() {
		restored.Mode &^= unix.S_ISUID | unix.S_ISGID
	}
	return filesystem.Replacement{Parent: target.parent.attributes.Node, Name: target.name, Inode: restored}, nil
}

// hasContent reports whether target is known to have the bytes of inode already.
func (c *Client) hasContent(target *location, inode *api.Inode) bool {
	if current := target.getInode(); current.GetKind() != api.Kind_KIND_FILE || inode.GetKind() != api.Kind_KIND_FILE {
		return current.GetKind() == inode.GetKind() && bytes.Equal(current.GetSymlinkTarget(), inode.GetSymlinkTarget())
	}
	label, err := c.fileSystem.GetLabel(target.attributes.Node)
	if err != nil || label.IsUncommitted || target.attributes.Size != inode.GetContent().GetSize() || !namespace.HaveEqualStreams(target.getInode(), inode) {
		return false
	}
	if inode.GetContentId() != "" && target.attributes.Inode.GetContentId() == inode.GetContentId() {
		return true
	}
	// An earlier restore made a new content ID for the same manifest.
	if committed := target.attributes.Inode.GetContent(); committed != nil {
		return proto.Equal(committed, inode.GetContent())
	}
	head, err := c.readHead(target)
	return err == nil && proto.Equal(head.GetContent(), inode.GetContent())
}

// readHead returns the hub's version of target.
func (c *Client) readHead(target *location) (*api.Inode, error) {
	response, err := c.callHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: target.getKey()}}})
	inode := response.GetLookup().GetEntry().GetInode()
	if err == nil && inode == nil {
		err = target.wrapError(filesystem.ErrNotFound)
	}
	return inode, err
}

// recreateDirectory makes target, which does not exist, with its final permissions.
func (r *restoration) recreateDirectory(target *location, past pastName) error {
	inode, err := r.applyLimits(past.version, past.limits)
	if err != nil {
		return target.wrapError(err)
	}
	if err := r.checkLink(target); err != nil {
		return err
	}
	access.RestrictToDirectories(inode, past.limits, target.parent.listInodes(), r.caller.UID)
	if !isSamePath(inode.GetName(), target.name) { // the directory had another name then
		inode.Name = target.name
	}
	attributes, err := r.fileSystem.RestoreDirectory(r.fsCaller, target.parent.attributes.Node, inode)
	if err != nil {
		return target.wrapError(err)
	}
	r.attach(target, attributes)
	target.locks = map[string][]string{} // no other office has used it
	return nil
}
