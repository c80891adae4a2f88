package observed

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
)

// The hub keeps a version that was deleted without proof for the next file of its name, but knows that name only by its
// directory's ID. A version is displaced if its path gets a file in another directory, so the filer also records it by path.
//
// Key layout, below PrefixDeletedPath:
//
//	<folded path>    api.DeletedVersion

const (
	// PrefixDeletedPath has an api.DeletedVersion for each folded path.
	PrefixDeletedPath = replica.PrefixUser + "deleted/"
	// DeletedPathRetentionHours is measured by the service clock.
	DeletedPathRetentionHours = 7 * 24
)

// PrefixMovedDirectory has an api.MovedDirectory for each directory ID.
const PrefixMovedDirectory = replica.PrefixUser + "moved/"

// PrefixMoveDestinations has an api.MovedDirectory for each directory ID, with the FormatMoveDestination of each of this office's moves.
const PrefixMoveDestinations = replica.PrefixUser + "move-destinations/"

// FormatMoveDestination returns the stored form of the name that a move has given to a directory.
func FormatMoveDestination(key namespace.Key) string { return key.DirectoryID + "/" + key.Name }

// FormatDeletedPathKey returns the key of the record of the version that was deleted at path.
func FormatDeletedPathKey(path string) string { return PrefixDeletedPath + namespace.FoldName(path) }

// RecordDeletedVersion precedes the deletion of name, or its rename to another, with the evidence for a replacement at path.
// It omits a version of the same user, unless there is a sign of a conflict or it has named streams, which anybody may have written.
func (s *Store) RecordDeletedVersion(uid uint32, name *call.Name, path string, evidence provenance.Evidence) {
	head, isOutdated := evidence.Head, evidence.Verdict == provenance.VisibleCopy
	inode := proto.CloneOf(s.tree.GetView(name.Key).Inode)
	if inode == nil || evidence.Verdict == provenance.History || head.IsOwn && !isOutdated && !namespace.HasStreamBytes(inode) ||
		s.config.Patterns.IsOwnerFile(name.Key.Name) {
		return
	}
	recordKey := FormatDeletedPathKey(path)
	if _, isPending := s.primaryTerm.Get(recordKey); isPending && head.IsOwn { // no copy has the recorded version yet
		return
	}
	inode.Content, inode.Origin = nil, nil
	for _, ancestor := range name.Directory.ListAncestors() { // the directories that get the copy may admit other readers
		access.RestrictByDirectory(inode, s.tree.GetCurrentInode(ancestor), inode.GetAuthor().GetUid())
	}
	s.lacksDeletedPaths = false
	s.primaryTerm.Apply(replica.NewRecord(recordKey, &api.DeletedVersion{
		Version: &api.Entry{Key: name.Key.Encode(), VersionId: head.ID, Inode: inode},
		Uid:     uid, Outdated: isOutdated && !head.IsOwn, ServiceHour: s.GetServiceHours(),
	}))
}

// AddDisplacedVersion completes replaced, the verdict on a save of uid that creates key in directory. It removes the record of
// that path, and returns the writes that restore it.
func (s *Store) AddDisplacedVersion(uid uint32, directory *nodes.Node, key namespace.Key, replaced *api.ReplacedVersion) (*api.ReplacedVersion, []replica.Record) {
	if s.tree.GetView(key).Inode != nil {
		return replaced, nil
	}
	stored, isFound := s.primaryTerm.Get(FormatDeletedPathKey(directory.JoinPath(key.Name)))
	if !isFound {
		return replaced, nil
	}
	s.primaryTerm.Apply(s.ListConsumingWrites(key, stored)...)
	switch deleted := replica.Decode[api.DeletedVersion](stored); {
	case namespace.DecodeKey(deleted.GetVersion().GetKey()) == key:
	case deleted.GetVersion().GetVersionId() == replaced.GetVersionId():
		replaced.Displaced = deleted.GetVersion()
	default: // the hub itself lists a version that was deleted under key
		replaced = EncodeDisplacedVersion(uid, deleted)
	}
	return replaced, []replica.Record{stored}
}

// EncodeDisplacedVersion returns the verdict on deleted when uid puts a file under its path.
func EncodeDisplacedVersion(uid uint32, deleted *api.DeletedVersion) *api.ReplacedVersion {
	version := deleted.GetVersion()
	return &api.ReplacedVersion{VersionId: version.GetVersionId(), Visible: deleted.GetOutdated() && deleted.GetUid() == uid, Displaced: version}
}

// IsStillStored reports whether the store has stored with the same value.
func (s *Store) IsStillStored(stored replica.Record) bool {
	current, isFound := s.primaryTerm.Get(stored.Key)
	return isFound && bytes.Equal(current.Value, stored.Value)
}

// ListConsumingWrites returns the deletion of stored, whose version a record of key is about to carry. In an outage it returns
// none for a new directory, so that a directory that replaces that one gets the version too.
func (s *Store) ListConsumingWrites(key namespace.Key, stored replica.Record) []replica.Record {
	if s.log.GetNewDirectory(key.DirectoryID) != nil && !s.hub.GetShard(key.DirectoryID).IsConnected() {
		return nil
	}
	return []replica.Record{replica.NewDeletion(stored.Key)}
}

// RecordDirectoryMove precedes the move of a directory from path, which ends with a slash, to destination.
func (s *Store) RecordDirectoryMove(directoryID, path string, destination namespace.Key) {
	s.primaryTerm.Apply(s.newPathRecord(PrefixMovedDirectory+directoryID, path),
		s.newPathRecord(PrefixMoveDestinations+directoryID, FormatMoveDestination(destination)))
}

// newPathRecord returns the api.MovedDirectory at key with path as its first element.
func (s *Store) newPathRecord(key, path string) replica.Record {
	former := replica.Load[api.MovedDirectory](s.primaryTerm, key).GetFormerPaths()
	return replica.NewRecord(key, &api.MovedDirectory{
		FormerPaths: slices.Insert(former[:min(len(former), maxFormerPaths)], 0, []byte(path)), ServiceHour: s.GetServiceHours(),
	})
}
