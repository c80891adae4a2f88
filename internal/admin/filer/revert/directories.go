package revert

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

var errRemovedDirectory = errors.New("somebody else has removed its directory")

// revertedDirectory has the rows of one directory that the user has changed, newest first.
type revertedDirectory []*api.Activity

func (d revertedDirectory) getFirst() *api.Activity { return d[len(d)-1] }

func (d revertedDirectory) isNew() bool { return d.getFirst().Action == api.Activity_CREATE }

func (d revertedDirectory) isRemoved() bool { return d[0].Action == api.Activity_DELETE }

func (d revertedDirectory) findLast(action api.Activity_Action) *api.Activity {
	if index := slices.IndexFunc(d, func(row *api.Activity) bool { return row.Action == action }); index >= 0 {
		return d[index]
	}
	return nil
}

// getPresentPath returns the folded path that the user has left the directory with.
func (d revertedDirectory) getPresentPath() string {
	return foldPath(cmp.Or(d[0].DestinationPath, d[0].Path))
}

func (p *revertPlan) isRemovedDirectory(directoryID string) bool {
	rows := p.directories[directoryID]
	return rows != nil && rows.isRemoved()
}

// findOtherChange returns somebody else's last row with action of a directory, before end if that is set, or nil.
func (p *revertPlan) findOtherChange(directoryID string, action api.Activity_Action, end *api.Activity) (last *api.Activity) {
	for _, row := range p.otherDirectoryChanges[directoryID] {
		if row.Action == action && (end == nil || isAfter(end, row)) {
			last = selectLater(row, last)
		}
	}
	return last
}

// findSeriesStart returns the user's oldest row of the directory of last that no other user's row with action separates from last.
func (p *revertPlan) findSeriesStart(last *api.Activity, action api.Activity_Action) *api.Activity {
	other := p.findOtherChange(last.DirectoryId, action, last)
	for _, row := range slices.Backward(p.directories[last.DirectoryId]) {
		if isAfter(row, other) {
			return row
		}
	}
	return last
}

// selectPermissionRows returns the ends of the user's last series of changes of the permissions of a directory, or nil.
func (p *revertPlan) selectPermissionRows(directoryID string) (last, first *api.Activity) {
	if last = p.directories[directoryID].findLast(api.Activity_PERMISSIONS); last != nil {
		first = p.findSeriesStart(last, api.Activity_PERMISSIONS)
	}
	return last, first
}

// describeExposure returns "" unless somebody else has saved in the directory of row since, and after admits more users than before.
func (p *revertPlan) describeExposure(row *api.Activity, before, after []*api.Inode) string {
	save := p.lastOtherSaves[p.directories[row.DirectoryId].getPresentPath()]
	if save == nil || isAfter(row, save) || !access.WidensSearch(before, after) {
		return ""
	}
	return fmt.Sprintf("more users could read %q, which was %s", save.Spelling, describeChange(save))
}

// directoryReversion is the part of a reversion that finds, recreates, moves and removes directories.
type directoryReversion struct {
	reversion *reversion
	view      *share.View
	plan      *revertPlan
	opened    map[string]*share.Location // by the ID that a directory had
	// pendingIDs has the directories that are yet to be recreated, removed, moved back or given their permissions.
	pendingIDs map[string]bool
}

func newDirectoryReversion(parent *reversion, plan *revertPlan) *directoryReversion {
	d := &directoryReversion{reversion: parent, view: parent.view, plan: plan, opened: map[string]*share.Location{}, pendingIDs: map[string]bool{}}
	for directoryID, rows := range plan.directories {
		isChanged := rows.findLast(api.Activity_RENAME) != nil || rows.findLast(api.Activity_PERMISSIONS) != nil
		if rows.isNew() != rows.isRemoved() || isChanged && !rows.isRemoved() {
			d.pendingIDs[directoryID] = true
		}
	}
	return d
}

// openParent returns the directory of row, which it recreates if the user has removed it. The paths of the plan must still hold.
func (d *directoryReversion) openParent(row *api.Activity) (directory *share.Location, err error) {
	directoryID := row.Key.DirectoryId
	if directory = d.opened[directoryID]; directory != nil {
		return directory, nil
	}
	if rows := d.plan.directories[directoryID]; rows != nil && rows.isRemoved() {
		directory, err = d.recreateDirectory(rows)
	} else if directory, err = d.view.Locate(path.Dir(row.Path)); err == nil && (!directory.IsDirectory() || directory.GetDirectoryID() != directoryID) {
		err = errRemovedDirectory
	}
	if err != nil {
		return nil, err
	}
	d.opened[directoryID] = directory
	return directory, nil
}

// recreateDirectory also accepts a directory that has the name already, as after an interrupted revert,
// unless this revert is yet to change it, or it admits more users. It then returns filesystem.ErrExists.
func (d *directoryReversion) recreateDirectory(rows revertedDirectory) (*share.Location, error) {
	row, permissions := d.plan.findSeriesStart(rows[0], api.Activity_RENAME), d.plan.findSeriesStart(rows[0], api.Activity_PERMISSIONS)
	if rows.isNew() { // another user has had a file in it
		row, permissions = rows[0], rows[0]
	}
	earlier := proto.CloneOf(row.Previous.GetInode())
	if earlier == nil || permissions.Previous.GetInode() == nil {
		return nil, history.ErrExpired
	}
	access.CopyPermissions(earlier, permissions.Previous.Inode)
	parent, err := d.openParent(row)
	if err != nil {
		return nil, err
	}
	directory, err := d.view.LocateChild(parent, row.Spelling)
	switch {
	case err != nil:
		return nil, err
	case directory.IsDirectory() && !d.pendingIDs[directory.GetDirectoryID()] && !access.WidensSearch([]*api.Inode{earlier}, []*api.Inode{directory.GetInode()}):
		d.reversion.recordUnchanged()
		return directory, nil
	case directory.Attributes != nil:
		return nil, directory.WrapError(filesystem.ErrExists)
	}
	attributes, err := d.view.FileSystem.RestoreDirectory(d.view.FsCaller, parent.Attributes.Node, earlier)
	if err != nil {
		return nil, directory.WrapError(err)
	}
	d.view.Attach(directory, attributes)
	d.reversion.recordStep(directory.Path, false, nil)
	return directory, nil
}

// recreateDirectories first runs before any move.
func (d *directoryReversion) recreateDirectories() {
	for _, directoryID := range slices.Backward(d.plan.directoryIDs) {
		rows := d.plan.directories[directoryID]
		if !d.pendingIDs[directoryID] || !rows.isRemoved() || d.view.Ctx.Err() != nil {
			continue
		}
		var err error
		if !d.reversion.isDryRun {
			_, err = d.openParent(&api.Activity{Key: &api.Key{DirectoryId: directoryID}})
		}
		if errors.Is(err, filesystem.ErrExists) && d.reversion.mayWait() {
			continue
		}
		if delete(d.pendingIDs, directoryID); err != nil || d.reversion.isDryRun {
			d.reversion.recordStep(share.CleanPath(rows.getFirst().Path), false, err)
		}
	}
}

// locatePresent returns nil if the directory has been removed.
func (d *directoryReversion) locatePresent(directoryID string) (*share.Location, error) {
	if rows := d.plan.directories[directoryID]; rows != nil && rows.isRemoved() {
		return d.openParent(&api.Activity{Key: &api.Key{DirectoryId: directoryID}})
	}
	d.view.ForgetDirectories()
	located, err := d.view.LocateDirectory(directoryID)
	if err != nil {
		return nil, err
	}
	directory, err := d.view.Locate(located.Path)
	if errors.Is(err, filesystem.ErrNotDirectory) { // a file has the name of a removed directory above
		return nil, nil
	}
	if err != nil || !directory.IsDirectory() || directory.GetDirectoryID() != directoryID {
		return nil, err
	}
	return directory, nil
}

// finishDirectories undoes the changes of the directories that exist, newest first, so that most find the names that they need free.
func (d *directoryReversion) finishDirectories() {
	for _, directoryID := range d.plan.directoryIDs {
		rows := d.plan.directories[directoryID]
		if !d.pendingIDs[directoryID] || rows.isRemoved() || d.view.Ctx.Err() != nil {
			continue
		}
		isFinished := true
		directory, err := d.locatePresent(directoryID)
		switch {
		case err != nil:
			d.reversion.recordStep(share.CleanPath(rows[0].Path), false, err)
		case directory == nil && rows.isNew():
			d.reversion.recordUnchanged()
		case directory == nil:
			d.reversion.recordKept(share.CleanPath(rows[0].Path), "removed by somebody else")
		case rows.isNew():
			isFinished = d.removeDirectory(directory)
		default:
			if isFinished = d.moveBack(directory, rows); isFinished {
				d.restorePermissions(directory, rows)
			}
		}
		if isFinished {
			delete(d.pendingIDs, directoryID)
		}
	}
}

// removeDirectory returns false if it waits for other steps to empty directory.
func (d *directoryReversion) removeDirectory(directory *share.Location) bool {
	var err error
	if !d.reversion.isDryRun {
		err = d.view.FileSystem.RemoveDirectory(d.view.FsCaller, directory.Parent.Attributes.Node, directory.Name)
	}
	switch {
	case !errors.Is(err, filesystem.ErrNotEmpty):
		d.reversion.recordStep(directory.Path, true, err)
	case d.reversion.stallCount == 0:
		return false
	default:
		d.reversion.recordKept(directory.Path, "is not empty")
	}
	return true
}

func (d *directoryReversion) restorePermissions(directory *share.Location, rows revertedDirectory) {
	last, first := d.plan.selectPermissionRows(directory.GetDirectoryID())
	if last == nil {
		return
	}
	earlier, other := first.Previous.GetInode(), d.plan.findOtherChange(last.DirectoryId, api.Activity_PERMISSIONS, nil)
	if head := last.Head; head.GetInode().GetFileId() == last.DirectoryId && head.User.GetUid() != last.User.GetUid() && rows.findLast(api.Activity_RENAME) == nil {
		other = selectLater(convertVersion(head, last), other) // an import has no row
	}
	exposure := d.plan.describeExposure(first, directory.ListInodes(), append(directory.Parent.ListInodes(), earlier))
	if isAfter(last, other) && slices.ContainsFunc(rows, func(row *api.Activity) bool { return row.Action == api.Activity_PERMISSIONS && !isAfter(row, other) }) {
		d.reversion.recordKept(directory.Path, "its permissions are reverted only as far as those of "+share.ConvertUser(other.User).String())
	}
	switch {
	case earlier == nil:
		d.reversion.recordStep(directory.Path, false, history.ErrExpired)
	case access.HaveEqualPermissions(earlier, directory.GetInode()):
		d.reversion.recordUnchanged()
	case !isAfter(last, other):
		d.reversion.recordKept(directory.Path, describeChange(other))
	case exposure != "":
		d.reversion.recordKept(directory.Path, "with its earlier permissions, "+exposure)
	case d.reversion.isDryRun:
		d.reversion.recordStep(directory.Path, false, nil)
	default:
		node := directory.Attributes.Node
		_, err := d.view.FileSystem.SetAttributes(d.view.FsCaller, node, 0, filesystem.Change{Mode: &earlier.Mode, UID: &earlier.Uid, GID: &earlier.Gid})
		if err == nil && access.HasACL(earlier) {
			err = d.view.FileSystem.SetXattr(d.view.FsCaller, node, ntacl.XattrName, access.GetACL(earlier), filesystem.XattrSet)
		} else if err == nil && access.HasACL(directory.GetInode()) {
			err = d.view.FileSystem.RemoveXattr(d.view.FsCaller, node, ntacl.XattrName)
		}
		d.reversion.recordStep(directory.Path, false, err)
	}
}

// moveBack returns false if it waits for other steps to provide the destination.
func (d *directoryReversion) moveBack(directory *share.Location, rows revertedDirectory) bool {
	last := rows.findLast(api.Activity_RENAME)
	if last == nil {
		return true
	}
	first := d.plan.findSeriesStart(last, api.Activity_RENAME)
	var parent *share.Location
	var err error
	key := namespace.DecodeKey(directory.GetKey())
	if !d.reversion.isDryRun {
		if parent, err = d.locatePresent(first.Key.DirectoryId); parent == nil && err == nil {
			err = errRemovedDirectory
		}
	}
	var exposure string
	if parent != nil {
		exposure = d.plan.describeExposure(first, directory.ListInodes(), append(parent.ListInodes(), directory.GetInode()))
	}
	mustWait := func(err error) bool {
		return d.reversion.mayWait() && (errors.Is(err, filesystem.ErrExists) || errors.Is(err, filesystem.ErrInvalid))
	}
	switch {
	case mustWait(err):
		return false
	case err != nil:
		d.reversion.recordStep(directory.Path, false, err)
	case directory.Name == first.Spelling && (key.DirectoryID == first.Key.DirectoryId || parent != nil && key.DirectoryID == parent.GetDirectoryID()):
		d.reversion.recordUnchanged()
	case key != namespace.NewKey(last.Destination.DirectoryId, last.Destination.Name):
		d.reversion.recordKept(directory.Path, "moved by somebody else")
	case exposure != "":
		d.reversion.recordKept(directory.Path, "under its former name, "+exposure)
	case d.reversion.isDryRun:
		d.reversion.recordStep(share.CleanPath(first.Path), false, nil)
	default:
		caller, isRespelled := d.view.FsCaller, key == namespace.DecodeKey(first.Key)
		caller.IsQuotaExempt = true
		err = d.view.FileSystem.Rename(caller, directory.Parent.Attributes.Node, directory.Name, parent.Attributes.Node, first.Spelling, !isRespelled)
		if mustWait(err) {
			return false
		}
		d.reversion.recordStep(path.Join(parent.Path, first.Spelling), false, err)
		if other := d.plan.findOtherChange(last.DirectoryId, api.Activity_RENAME, last); err == nil && !isAfter(rows.getFirst(), other) {
			d.reversion.recordKept(path.Join(parent.Path, first.Spelling), "moved back only as far as the name that it got from "+share.ConvertUser(other.User).String())
		}
	}
	return true
}
