package notifier

import (
	"slices"

	"leasefs/api"
)

// nameChange is the change of a name from before to after. nil is an absent file.
type nameChange struct {
	directoryID   string
	before, after *api.Inode
	formerName    string // see filesystem.RemoteChange
}

// joinRenames replaces the deletion and the creation of one file in one directory by a rename, and a change of spelling too.
// Windows reports a move between directories as a deletion and a creation.
func joinRenames(changes []nameChange) []nameChange {
	type fileKey struct{ directoryID, fileID string }
	creations := map[fileKey]*nameChange{}
	for index, change := range changes {
		if change.before == nil && change.after != nil {
			creations[fileKey{change.directoryID, change.after.GetFileId()}] = &changes[index]
		}
	}
	for index, change := range changes {
		creation := creations[fileKey{change.directoryID, change.before.GetFileId()}]
		switch {
		case change.before == nil:
		case change.after == nil && creation != nil && creation.formerName == "" && creation.after.GetName() != change.before.GetName():
			creation.formerName, changes[index].before = change.before.GetName(), nil
		case change.after.GetFileId() == change.before.GetFileId() && change.after.GetName() != change.before.GetName():
			changes[index].formerName, changes[index].before = change.before.GetName(), nil
		}
	}
	return slices.DeleteFunc(changes, func(change nameChange) bool { return change.before == nil && change.after == nil })
}
