package loadedsets

import (
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/editsession"
)

// checkMovedSet refuses the change of key if its client has a member of the set at that path open in a directory that another
// office has since moved. The rest of the save goes through that handle, so the set at key would get only a part.
func (t *Table) checkMovedSet(op *call.Operation, key namespace.Key) error {
	directory := t.nodes.GetDirectoryByID(key.DirectoryID)
	if directory == nil || op.Client == 0 || !t.sets.IsDependentMember(key) {
		return nil
	}
	setDirectoryID, lastRevival := key.DirectoryID, time.Duration(0)
	for _, ancestor := range directory.ListAncestors() {
		if namespace.IsDocumentDirectory(ancestor.Key().Name) {
			setDirectoryID = ancestor.Inode().GetFileId()
			break
		}
	}
	for _, shard := range t.hub.Shards() {
		lastRevival = max(lastRevival, shard.RevivalTime())
	}
	for edited := range t.edits.SelectSessions(editsession.All()) {
		if edited.BeginTime() >= lastRevival {
			break // no directory moves above a valid lease that is in use
		}
		isInSetDirectory := edited.Key().DirectoryID == setDirectoryID || slices.Contains(edited.AncestorIDs(), setDirectoryID) // the root is no ancestor
		if isInSetDirectory || !edited.HasWriterOf(op.Client) || !t.sets.IsDependentMember(edited.Key()) {
			continue
		}
		if formatSetPath(edited.Path()) == formatSetPath(directory.JoinPath(key.Name)) {
			return &filesystem.BusyError{Refusal: edited.NewRefusal()}
		}
	}
	return nil
}

// formatSetPath returns the folded path of the document directory above filePath, or else that of its stem.
func formatSetPath(filePath string) string {
	names := strings.Split(namespace.FoldName(filePath), "/")
	for index := len(names) - 2; index >= 0; index-- {
		if namespace.IsDocumentDirectory(names[index]) {
			return strings.Join(names[:index+1], "/") + "/"
		}
	}
	names[len(names)-1], _ = namespace.SplitSetName(names[len(names)-1])
	return strings.Join(names, "/")
}
