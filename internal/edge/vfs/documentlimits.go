package vfs

// A conflict copy, a journal or a swap file has the contents of another file. Its limits are evaluated at each open and never
// stored, because a move into a private directory may be one step of a save, and an ACL may be widened again.

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

const (
	// copyLimitsTimeout bounds the delay of an open at the start of an outage.
	copyLimitsTimeout       = 3 * time.Second
	copyLimitsRetryInterval = 100 * time.Millisecond
	maxCachedCopyLimits     = 8192
)

// copyLimitCache has the last api.VersionLimits.original_directories of each copy, for use during an outage.
// Its keys have the head's version, because a resolution makes a new one and ends the limits.
type copyLimitCache = *simplelru.LRU[copyVersion, []*api.Inode]

type copyVersion struct {
	key    namespace.Key
	number uint64
}

// ReadDocumentLimits implements filesystem.Past.
func (fs *FileSystem) ReadDocumentLimits(uid uint32, id filesystem.NodeID) (limits *api.VersionLimits) {
	_ = fs.run(filesystem.Caller{UID: uid}, func(op *operation) error { // fails only after Close, as the request itself then does
		file := fs.nodes[id]
		if file == nil || file.inode.GetKind() != api.Kind_KIND_FILE {
			return nil
		}
		var documents, directories []*api.Inode
		if file.inode.GetUid() != uid {
			documents = fs.readSwapDocuments(op, file)
		}
		// The author has the contents anyway, and ReadLimits has the directories of an earlier version.
		if file.inode.GetAuthor().GetUid() != uid && file.link != linkHistoric {
			directories = fs.readOriginalDirectories(file)
		}
		if documents != nil || directories != nil {
			limits = &api.VersionLimits{Files: documents, Directories: directories}
		}
		return nil
	})
	return limits
}

// readSwapDocuments returns the permissions of the documents of file that have an ACL. It may block.
// A conflict copy has the documents of its original, unless it has one of its own, as the journal of a copied database does.
func (fs *FileSystem) readSwapDocuments(op *operation, file *node) []*api.Inode {
	key := file.key
	documents, hasDocument := fs.readDocumentPermissions(op, key)
	if originalName := namespace.RemoveConflictSuffixes(key.Name); !hasDocument && originalName != key.Name {
		documents, _ = fs.readDocumentPermissions(op, namespace.Key{DirectoryID: key.DirectoryID, Name: originalName})
	}
	return documents
}

// readDocumentPermissions is readSwapDocuments for exactly the name swapKey. hasDocument also counts a document without an ACL.
func (fs *FileSystem) readDocumentPermissions(op *operation, swapKey namespace.Key) (documents []*api.Inode, hasDocument bool) {
	for _, key := range namespace.ListSwapDocumentKeys(swapKey) {
		if fs.preloadName(key) == nil && fs.catalog.Get(key) == nil && fs.isConnected(fs.getShard(key.DirectoryID)) {
			_ = fs.fetchEntry(op, key) // after a failure the document is unknown, as during an outage
		}
		if document := fs.getLiveInode(key); document.GetKind() == api.Kind_KIND_FILE {
			if hasDocument = true; access.HasACL(document) {
				documents = append(documents, access.ExtractPermissions(document))
			}
		}
	}
	return documents, hasDocument
}

// readOriginalDirectories returns nil unless file is a visible conflict copy. It releases the mutex while it asks the hub.
func (fs *FileSystem) readOriginalDirectories(file *node) []*api.Inode {
	key, head := file.key, fs.catalog.Get(file.key)
	versionNumber, isDeleted := head.GetVersionNumber(), head.GetInode() == nil
	if isDeleted { // a descriptor can still open it
		versionNumber = file.versionNumber
	}
	if isDeleted && (file.link != linkRemoved || versionNumber == 0) || head.GetHidden() || head.GetConflictId() == "" && !namespace.IsConflictName(key.Name) {
		return nil
	}
	if fs.copyLimits == nil {
		fs.copyLimits, _ = simplelru.NewLRU[copyVersion, []*api.Inode](maxCachedCopyLimits, nil) // fails only for a size below 1
	}
	// A request fails at once while the connection moves to another hub node.
	for deadline := fs.now() + copyLimitsTimeout; !fs.isClosed && fs.now() < deadline && fs.isConnected(fs.getShard(key.DirectoryID)); fs.sleep(copyLimitsRetryInterval) {
		timeout := deadline - fs.now()
		var response []*api.VersionLimits
		err := fs.runUnlocked(func() (err error) {
			response, err = fs.fetchCommittedLimits([]*api.VersionRef{{Key: key.Encode(), VersionNumber: versionNumber}}, timeout)
			return err
		})
		if err == nil {
			limits := &api.VersionLimits{Directories: response[0].GetOriginalDirectories(), PresentKeys: response[0].GetPresentKeys()}
			if isDeleted { // it is an earlier version now
				limits.Directories = response[0].GetDirectories()
			}
			fs.copyLimits.Add(copyVersion{key, versionNumber}, slices.Clone(limits.GetDirectories()))
			fs.addUncommittedLimits(limits)
			return limits.GetDirectories()
		}
	}
	directories, _ := fs.copyLimits.Get(copyVersion{key, versionNumber})
	return directories
}
