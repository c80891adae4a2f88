package appender

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
)

// SetOrigin records in the placement of a rename where the file's history continues, and gives each record its half of the
// move. A name that the hub never sees leaves the earlier origin in effect, and a backup starts no history of its document.
func (a *Appender) SetOrigin(removal, placement *oplog.Record) {
	inode, source, destination := placement.Mutation.GetInode(), removal.Key(), placement.Key()
	movedID, versionNumber := removal.Mutation.GetBaseVersionId(), a.tree.GetView(source).Entry.GetVersionNumber()
	for _, queued := range a.log.GetQueue(source) { // the hub will number them in the same way
		versionNumber = max(versionNumber, queued.Mutation.GetInode().GetOrigin().GetVersionNumber()) + 1
	}
	switch {
	case placement.Mutation.GetCompanion():
		inode.Origin = nil
	case !removal.DiscardsPrevious:
		inode.Origin = &api.Origin{Key: source.Encode(), VersionId: movedID, VersionNumber: versionNumber}
	}
	patterns := a.config.Patterns
	directory := a.nodes.GetDirectoryByID(destination.DirectoryID)
	isBackup := !patterns.IsTemporary(source.Name) && (placement.Mutation.GetCompanion() || patterns.IsBackup(destination.Name, source.Name) ||
		directory != nil && destination.DirectoryID != source.DirectoryID && patterns.IsBackup(directory.Key().Name, source.Name))
	removal.Mutation.Moves = []*api.Move{{Key: destination.Encode(), Id: movedID, IsBackup: isBackup}}
	placement.Mutation.Moves = []*api.Move{{Key: source.Encode(), Id: movedID, IsBackup: isBackup, IsArrival: true}}
}

// MarkPrivateDirectories follows SetOrigin, and records the private directories that the rename of the file moved leaves and
// enters. A save may have made one for both the new and the previous version, and then it is no restriction of the document.
func (a *Appender) MarkPrivateDirectories(removal, placement *oplog.Record, source, destination *nodes.Node, moved *api.Inode) {
	placement.Mutation.Inode.SourceDirectoryId = a.findPrivateAncestor(source, destination).GetFileId()
	if entered := a.findPrivateAncestor(destination, source); entered != nil && entered.GetBirthTime() > moved.GetChangeTime() {
		removal.Mutation.Moves[0].TemporaryDirectoryId = entered.GetFileId()
	}
}

// findPrivateAncestor returns the outermost directory at or above directory that excludes a user and does not contain other, or nil.
func (a *Appender) findPrivateAncestor(directory, other *nodes.Node) (outermost *api.Inode) {
	if directory == other {
		return nil
	}
	common := other.ListAncestors()
	for _, ancestor := range directory.ListAncestors() {
		if inode := a.tree.GetCurrentInode(ancestor); !slices.Contains(common, ancestor) && access.AppendDirectoryLimit(nil, inode) != nil {
			outermost = inode
		}
	}
	return outermost
}

// PairMoves leaves in mutations the moves whose other half is among them, and makes each half name the key of the other.
// Of several equal halves, the last counts: the others are at names that the file has only passed through.
func PairMoves(mutations []*api.Mutation) {
	sources, destinations := map[string]*api.Key{}, map[string]*api.Key{}
	for _, mutation := range mutations {
		for _, move := range mutation.GetMoves() {
			if move.GetIsArrival() {
				destinations[move.GetId()] = mutation.GetKey()
			} else {
				sources[move.GetId()] = mutation.GetKey()
			}
		}
	}
	for _, mutation := range mutations {
		var paired []*api.Move
		for _, move := range mutation.GetMoves() {
			own, other := sources[move.GetId()], destinations[move.GetId()]
			if move.GetIsArrival() {
				own, other = other, own
			}
			if other != nil && namespace.DecodeKey(own) == namespace.DecodeKey(mutation.GetKey()) {
				move = proto.CloneOf(move)
				move.Key, paired = other, append(paired, move)
			}
		}
		mutation.Moves = paired
	}
}

// FollowsDeletedDocument reports whether the uncommitted file at key continues a document that was deleted there, or left for a backup's name.
// The hub must then see the file under this name, or its later permissions would not limit that document's versions.
func (a *Appender) FollowsDeletedDocument(key namespace.Key) bool {
	for _, record := range slices.Backward(a.log.GetQueue(key)) {
		if record.IsDeletion() {
			return !slices.ContainsFunc(record.Mutation.GetMoves(), func(move *api.Move) bool { return !move.GetIsArrival() && !move.GetIsBackup() })
		}
	}
	removal := a.tree.GetView(key).Entry
	return removal.GetVersionNumber() > 0 &&
		(removal.GetRenamedTo() == nil || a.config.Patterns.IsBackup(namespace.FoldName(removal.GetRenamedTo().GetName()), key.Name))
}
