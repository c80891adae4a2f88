package observed

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/provenance"
)

// The records of this package are stored by path, and any user in any office can rename a document. So its inode lists its former
// names, and a user continues the record under a former name.

// MaxFormerNames bounds api.Inode.FormerNames.
const MaxFormerNames = 8

// GetDocumentID returns the ID that the successive files of a document share, or "" for nil.
func GetDocumentID(inode *api.Inode) string { return cmp.Or(inode.GetDocumentId(), inode.GetFileId()) }

// ContinueDocument makes inode, which gets the name at key, the successor of replaced. That may be nil.
func ContinueDocument(inode, replaced *api.Inode, key namespace.Key) {
	if replaced.GetKind() == api.Kind_KIND_FILE {
		inode.DocumentId = GetDocumentID(replaced)
	}
	isListed := map[namespace.Key]bool{key: true}
	var names []*api.FormerName
	for _, former := range slices.Concat(inode.GetFormerNames(), replaced.GetFormerNames()) {
		if formerKey := namespace.DecodeKey(former.GetKey()); !isListed[formerKey] && len(names) < MaxFormerNames {
			names, isListed[formerKey] = append(names, former), true
		}
	}
	inode.FormerNames = names
}

// FindDocument returns the inode of the file of keys. It returns nil for a named stream.
func (s *Store) FindDocument(keys ObservationKeys) *api.Inode {
	if strings.Contains(keys.Name, "/") {
		return nil
	}
	return s.tree.GetLiveInode(namespace.Key{DirectoryID: keys.DirectoryID, Name: keys.Name})
}

// SetDocument precedes an update of record for document, which may be nil.
func SetDocument(record provenance.Record, document *api.Inode) {
	if document != nil {
		record.SetDocument(GetDocumentID(document), getLastFormerName(document))
	}
}

func getLastFormerName(document *api.Inode) *api.FormerName {
	if names := document.GetFormerNames(); len(names) > 0 {
		return names[0]
	}
	return nil
}

// IsRenamedLikeBackup reports whether name looks like that of a backup of document, although no file has succeeded it under its last name.
// It is then still the document. document may be nil.
func (s *Store) IsRenamedLikeBackup(name string, document *api.Inode) bool {
	former := getLastFormerName(document)
	if former == nil || s.config.Patterns.IsTemporary(name) {
		return false
	}
	formerKey := namespace.DecodeKey(former.GetKey())
	return s.config.Patterns.IsBackup(name, formerKey.Name) && s.tree.GetLiveInode(formerKey) == nil
}

// findRenamedObservedVersions returns the record that a user without one under keys continues, which may be empty.
func (s *Store) findRenamedObservedVersions(keys ObservationKeys) provenance.Record {
	document := s.FindDocument(keys)
	for _, former := range document.GetFormerNames() {
		if record := s.followRename(keys, document, former); !record.IsEmpty() {
			return record
		}
	}
	return provenance.NewRecord(nil)
}

// mergeRenamedObservedVersions adds to record, which is stored under keys, that its user knew an older version of a document that
// has since been renamed to that name.
func (s *Store) mergeRenamedObservedVersions(keys ObservationKeys, record provenance.Record) (isMerged bool) {
	document := s.FindDocument(keys)
	former := getLastFormerName(document)
	if s.IsRenamedLikeBackup(keys.Name, document) &&
		record.KeepOutdatedRenamer(s.LoadFormerObservedVersions(keys.UID, former), nodes.GetContentID(document), former.GetEdited()) {
		return true
	}
	if former == nil || proto.Equal(former, record.GetLastFormerName()) || record.HasUsed(nodes.GetContentID(document)) {
		return false
	}
	followed := s.followRename(keys, document, former)
	if isMerged = !followed.IsEmpty() && !followed.HasUsed(nodes.GetContentID(document)); isMerged {
		record.Merge(followed)
	}
	return isMerged
}

// followRename returns what the user of keys knew of document under former, which may be an empty record.
func (s *Store) followRename(keys ObservationKeys, document *api.Inode, former *api.FormerName) provenance.Record {
	formerKey, record := namespace.DecodeKey(former.GetKey()), s.LoadFormerObservedVersions(keys.UID, former)
	if record.IsEmpty() || s.config.Patterns.IsBackup(keys.Name, formerKey.Name) && !s.IsRenamedLikeBackup(keys.Name, document) { // an editor saves to no backup
		return provenance.NewRecord(nil)
	}
	// The file is a backup too if the user has since used its successor under the former name.
	if successor := s.tree.GetLiveInode(formerKey); successor != nil && record.HasUsed(nodes.GetContentID(successor)) {
		return provenance.NewRecord(nil)
	}
	laterNames := document.GetFormerNames()[:slices.Index(document.GetFormerNames(), former)+1]
	return record.FollowRename(nodes.GetContentID(document), keys.DirectoryID, slices.ContainsFunc(laterNames, (*api.FormerName).GetEdited))
}

// LoadFormerObservedVersions returns the record of uid under former, unless it is of another document. It does not need the mutex.
func (s *Store) LoadFormerObservedVersions(uid uint32, former *api.FormerName) provenance.Record {
	key := namespace.DecodeKey(former.GetKey())
	keys := s.AddRecordedPaths(NewObservationKeys(uid, key))
	if key.DirectoryID == namespace.RootID {
		keys.Prefixes = []string{""}
	}
	for index := range keys.Prefixes {
		if _, record := s.LoadObservedVersions(keys.FormatKey(index)); record.GetDocumentId() == former.GetDocumentId() {
			return record
		} else if previous := record.GetPreviousDocument(); previous.GetDocumentId() == former.GetDocumentId() {
			return provenance.NewRecord(previous)
		}
	}
	return provenance.NewRecord(nil)
}
