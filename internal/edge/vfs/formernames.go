package vfs

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/provenance"
)

// The records of knowledge.go are stored by path, and any user in any office can rename a document. So its inode lists its former
// names, and a user continues the record under a former name.

// maxFormerNames bounds api.Inode.FormerNames.
const maxFormerNames = 8

// getDocumentID returns the ID that the successive files of a document share, or "" for nil.
func getDocumentID(inode *api.Inode) string { return cmp.Or(inode.GetDocumentId(), inode.GetFileId()) }

// continueDocument makes inode, which gets the name at key, the successor of replaced. That may be nil.
func continueDocument(inode, replaced *api.Inode, key namespace.Key) {
	if replaced.GetKind() == api.Kind_KIND_FILE {
		inode.DocumentId = getDocumentID(replaced)
	}
	isListed := map[namespace.Key]bool{key: true}
	var names []*api.FormerName
	for _, former := range slices.Concat(inode.GetFormerNames(), replaced.GetFormerNames()) {
		if formerKey := namespace.DecodeKey(former.GetKey()); !isListed[formerKey] && len(names) < maxFormerNames {
			names, isListed[formerKey] = append(names, former), true
		}
	}
	inode.FormerNames = names
}

// mayHaveEditors reports whether source, which op renames to destination, is more than the temporary file of a save.
func (fs *FileSystem) mayHaveEditors(op *operation, source, destination *lockedName) bool {
	if fs.getView(source.key).entry.GetInode() != nil {
		return true
	}
	return !fs.getSession(source.key).IsTemporary() && (fs.getSession(destination.key).replaced == nil || !fs.isOwnNewFile(op, source))
}

// findDocument returns the inode of the file of keys. It returns nil for a named stream.
func (fs *FileSystem) findDocument(keys knowledgeKeys) *api.Inode {
	if strings.Contains(keys.name, "/") {
		return nil
	}
	return fs.getLiveInode(namespace.Key{DirectoryID: keys.directoryID, Name: keys.name})
}

// setDocument precedes an update of record for document, which may be nil.
func setDocument(record provenance.Record, document *api.Inode) {
	if document != nil {
		record.SetDocument(getDocumentID(document), getLastFormerName(document))
	}
}

func getLastFormerName(document *api.Inode) *api.FormerName {
	if names := document.GetFormerNames(); len(names) > 0 {
		return names[0]
	}
	return nil
}

// isRenamedLikeBackup reports whether name looks like that of a backup of document, although no file has succeeded it under its last name.
// It is then still the document. document may be nil.
func (fs *FileSystem) isRenamedLikeBackup(name string, document *api.Inode) bool {
	former := getLastFormerName(document)
	if former == nil || fs.config.Patterns.IsTemporary(name) {
		return false
	}
	formerKey := namespace.DecodeKey(former.GetKey())
	return fs.config.Patterns.IsBackup(name, formerKey.Name) && fs.getLiveInode(formerKey) == nil
}

// findRenamedKnowledge returns the record that a user without one under keys continues, which may be empty.
func (fs *FileSystem) findRenamedKnowledge(keys knowledgeKeys) provenance.Record {
	document := fs.findDocument(keys)
	for _, former := range document.GetFormerNames() {
		if record := fs.followRename(keys, document, former); !record.IsEmpty() {
			return record
		}
	}
	return provenance.NewRecord(nil)
}

// mergeRenamedKnowledge adds to record, which is stored under keys, that its user knew an older version of a document that
// has since been renamed to that name.
func (fs *FileSystem) mergeRenamedKnowledge(keys knowledgeKeys, record provenance.Record) (isMerged bool) {
	document := fs.findDocument(keys)
	former := getLastFormerName(document)
	if fs.isRenamedLikeBackup(keys.name, document) && record.KeepOutdatedRenamer(fs.loadFormerKnowledge(keys.uid, former), getContentID(document), former.GetEdited()) {
		return true
	}
	if former == nil || proto.Equal(former, record.GetLastFormerName()) || record.HasUsed(getContentID(document)) {
		return false
	}
	followed := fs.followRename(keys, document, former)
	if isMerged = !followed.IsEmpty() && !followed.HasUsed(getContentID(document)); isMerged {
		record.Merge(followed)
	}
	return isMerged
}

// followRename returns what the user of keys knew of document under former, which may be an empty record.
func (fs *FileSystem) followRename(keys knowledgeKeys, document *api.Inode, former *api.FormerName) provenance.Record {
	formerKey, record := namespace.DecodeKey(former.GetKey()), fs.loadFormerKnowledge(keys.uid, former)
	if record.IsEmpty() || fs.config.Patterns.IsBackup(keys.name, formerKey.Name) && !fs.isRenamedLikeBackup(keys.name, document) { // an editor saves to no backup
		return provenance.NewRecord(nil)
	}
	// The file is a backup too if the user has since used its successor under the former name.
	if successor := fs.getLiveInode(formerKey); successor != nil && record.HasUsed(getContentID(successor)) {
		return provenance.NewRecord(nil)
	}
	laterNames := document.GetFormerNames()[:slices.Index(document.GetFormerNames(), former)+1]
	return record.FollowRename(getContentID(document), keys.directoryID, slices.ContainsFunc(laterNames, (*api.FormerName).GetEdited))
}

// loadFormerKnowledge returns the record of uid under former, unless it is of another document. It does not need the mutex.
func (fs *FileSystem) loadFormerKnowledge(uid uint32, former *api.FormerName) provenance.Record {
	key := namespace.DecodeKey(former.GetKey())
	keys := fs.addRecordedPaths(newKnowledgeKeys(uid, key))
	if key.DirectoryID == namespace.RootID {
		keys.prefixes = []string{""}
	}
	for index := range keys.prefixes {
		if _, record := fs.loadKnowledge(keys.formatKey(index)); record.GetDocumentId() == former.GetDocumentId() {
			return record
		} else if previous := record.GetPreviousDocument(); previous.GetDocumentId() == former.GetDocumentId() {
			return provenance.NewRecord(previous)
		}
	}
	return provenance.NewRecord(nil)
}
