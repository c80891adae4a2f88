package vfs

// After the restore of a backup an office resends only the commits on which its uncommitted work builds. This file finds them.

import (
	"maps"
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/replica"
)

// editedSets tells which file sets have uncommitted work. An edit in one directory of a document counts for all of them.
type editedSets struct {
	fs                  *FileSystem
	documentDirectories map[string]editedDirectory // by ID
}

// editedDirectory is a directory of an edited document.
type editedDirectory struct {
	key       *api.Key
	ancestors []*api.Inode      // it and those above it in the document
	edits     []namespace.SetID // the edited directories of the document
	limits    []*api.Inode      // the path limits of edits, which may commit before this directory is resent
}

// restoredEdits has the documents that count as edited until every shard has resynchronized. One shard can commit the edit,
// and reset its catalog with the path to a subdirectory, before another has resent that subdirectory's files.
type restoredEdits struct {
	editedAtRestore map[string]editedDirectory // by ID
	editRecordTime  time.Duration              // of the last recordEditedSets
}

// recordEditedSets is findEditedSets for a shard that must resynchronize. Unless backupRestorePosition is 0, it also surrenders
// the earlier leases outside those sets, in all shards: a new edit would build on members that the office does not resend.
func (fs *FileSystem) recordEditedSets(backupRestorePosition uint64) editedSets {
	edited := fs.findEditedSets()
	fs.restoredEdits = restoredEdits{edited.documentDirectories, fs.now()}
	if backupRestorePosition == 0 {
		return edited
	}
	var refs []leaseclient.Ref
	for _, held := range fs.leases.Select(func(held *leaseclient.Lease) bool {
		return held.Key.Name != "" && held.Fence < backupRestorePosition && fs.isNameIdle(held.Key) && !edited.containsSet(edited.getSetID(held.Key))
	}) {
		refs = append(refs, held.Ref)
	}
	for _, held := range fs.leases.ListDirectoryLeases() { // last, so that their releases keep none of those names
		if held.Fence < backupRestorePosition {
			refs = append(refs, held.Ref)
		}
	}
	fs.surrenderLeases(refs...)
	return edited
}

// expireRestoredEdits follows a renewal. Only one that was sent after recordEditedSets shows whether its shard was restored too.
func (fs *FileSystem) expireRestoredEdits() {
	if len(fs.editedAtRestore) > 0 && !slices.ContainsFunc(fs.shards, func(shard *shard) bool {
		return shard.mustResynchronize || shard.renewalSendTime <= fs.editRecordTime
	}) {
		fs.editedAtRestore = nil
	}
}

// getBackupRestorePosition returns 0 unless the last restore of s was that of a backup.
func (s *shard) getBackupRestorePosition() uint64 {
	if s.backupRestorePosition < s.restoredCursor {
		return 0
	}
	return s.backupRestorePosition
}

func (fs *FileSystem) findEditedSets() editedSets {
	directories := map[string]editedDirectory{}
	maps.Copy(directories, fs.editedAtRestore)
	for _, id := range fs.listEditedDirectories() {
		root := fs.findDocumentRoot(id.DirectoryID)
		if root == nil {
			continue
		}
		editLimits := newPathLimits(0, fs.listEditLimits(id)).GetDirectories()
		for _, shown := range fs.listDocumentDirectories(namespace.DecodeKey(root), true) { // the original of a rejected edit is resent too
			if known := directories[shown.id.DirectoryID]; !slices.Contains(known.edits, id) {
				ancestors := append(slices.Clone(directories[shown.key.DirectoryID].ancestors), fs.getView(shown.key).inode)
				limits := newPathLimits(0, slices.Concat(known.limits, editLimits)).GetDirectories()
				directories[shown.id.DirectoryID] = editedDirectory{shown.key.Encode(), ancestors, append(slices.Clone(known.edits), id), limits}
			}
		}
	}
	return editedSets{fs, directories}
}

func (e editedSets) getSetID(key namespace.Key) namespace.SetID {
	return namespace.NewSetID(key, e.documentDirectories[key.DirectoryID].edits != nil || e.fs.findDocumentDirectory(key.DirectoryID) != nil)
}

func (e editedSets) containsSet(id namespace.SetID) bool {
	return e.documentDirectories[id.DirectoryID].edits != nil || e.fs.isSetEdited(id)
}

func (e editedSets) containsKey(key *api.Key) bool {
	return e.containsSet(e.getSetID(namespace.DecodeKey(key)))
}

// keepBranch sends the later saves of the set or document of key to a copy.
func (e editedSets) keepBranch(key namespace.Key) {
	for _, id := range append([]namespace.SetID{e.getSetID(key)}, e.documentDirectories[key.DirectoryID].edits...) {
		e.fs.keepBranch(id)
	}
}

func (e editedSets) containsCommit(request *api.CommitRequest) bool {
	return slices.ContainsFunc(request.GetMutations(), func(mutation *api.Mutation) bool { return e.containsKey(mutation.GetKey()) })
}

// markNeededCommits blocks. It marks the unarchived commits of edited sets in all shards, and each commit that shares a name
// with a marked one, is another part of it, or has made its directory. The marks outlast the records from which they derive.
func (fs *FileSystem) markNeededCommits(edited editedSets) {
	var pending []*api.CommitRequest
	related := map[string][]*api.CommitRequest{} // by operation ID, key, and ID of a new directory
	for _, shard := range fs.shards {
		for _, record := range fs.listUnarchived(shard, math.MaxInt) {
			request := replica.Decode[api.CommitRequest](record)
			related[request.GetOperationId()] = append(related[request.GetOperationId()], request)
			for _, mutation := range request.GetMutations() {
				key := namespace.DecodeKey(mutation.GetKey()).String()
				related[key] = append(related[key], request)
				if inode := mutation.GetInode(); isDirectory(inode) {
					related[inode.GetFileId()] = append(related[inode.GetFileId()], request)
				}
			}
			if edited.containsCommit(request) {
				pending = append(pending, request)
			}
		}
	}
	enqueueRelated := func(id string) {
		pending = append(pending, related[id]...)
		delete(related, id)
	}
	for ; len(pending) > 0; pending = pending[1:] {
		enqueueRelated(pending[0].GetOperationId())
		for _, mutation := range pending[0].GetMutations() {
			key := namespace.DecodeKey(mutation.GetKey())
			enqueueRelated(key.String())
			enqueueRelated(key.DirectoryID)
			shard := fs.getShard(key.DirectoryID)
			if shard.neededOperations == nil {
				shard.neededOperations = map[string]bool{}
			}
			shard.neededOperations[pending[0].GetOperationId()] = true
		}
	}
}
