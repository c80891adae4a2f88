package state

// The mkdir of a subdirectory in a rejected document makes only its copy, which has another ID. The office may still send
// files under the original ID, so that becomes a removed directory, which a later file links in the copy of its parent.

import (
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// checkNeverLinked returns an error unless no mkdir has linked the directory of request, which has UnlinkedSet.
func (v DirectoryView) checkNeverLinked(request *api.RemoveDirectoryRequest) *api.HubError {
	key := namespace.DecodeKey(request.Name.Key)
	if head := v.getName(key).Head; head.Inode.GetFileId() == request.DirectoryId || head.DirectoryGeneration > request.DirectoryGeneration {
		return NewError(api.HubError_NOT_FOUND, "%q has no unlinked directory %s", key, request.DirectoryId)
	}
	return nil
}

// recordUnlinkedDirectory is removeDirectory for a request with UnlinkedSet.
func (t *directoryTable) recordUnlinkedDirectory(request *api.RemoveDirectoryRequest, transactionID string) {
	if key := namespace.DecodeKey(request.Name.Key); t.containsDirectory(key.DirectoryID) { // no later mkdir may get the ID
		t.names.updateHead(key, func(record *api.NameRecord) { record.Head.DirectoryGeneration = request.DirectoryGeneration + 1 })
	}
	if set := request.UnlinkedSet; t.containsDirectory(request.DirectoryId) {
		removal := t.newDocumentCopy(transactionID, request.DirectoryId, set.DocumentDirectory, set.Tree, set.Tree.GetAncestors())
		removal.Directory, removal.IgnoresHiddenPuts = proto.CloneOf(set.DocumentDirectory.Inode), true
		t.putRecord(joinParts(prefixRemoval, request.DirectoryId), removal)
		if !t.IsEmpty(request.DirectoryId) {
			t.names.startRestoration(request.DirectoryId, request.User)
		}
	}
}
