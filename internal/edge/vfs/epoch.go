package vfs

// The restore of a backup starts a new epoch, and the hub keeps all earlier work as conflict copies. Each edit session
// and its mutations therefore carry the feed position of the tree in which the edit began.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

func (s *shard) precedesEpoch(position, fence uint64) bool {
	return position != 0 && position < s.epochStart || fence != 0 && fence < s.epochStart
}

func (fs *FileSystem) isFromPreviousEpoch(record *oplog.Record) bool {
	return record != nil && fs.getShard(record.Key().DirectoryID).precedesEpoch(record.Mutation.GetEpochPosition(), record.Mutation.GetFence())
}

// belongsWith reports whether two names of a set are parts of one document, unlike plan.dwg and plan.xlsx.
func belongsWith(id namespace.SetID, key, other namespace.Key) bool {
	return id.Stem == "" || namespace.GetLeaseKey(key, nil) == namespace.GetLeaseKey(other, nil)
}

// listPreviousEpochUsers returns the users whose earlier work the office shows under key, or in its file set.
func (fs *FileSystem) listPreviousEpochUsers(key namespace.Key) (uids []uint32) {
	if fs.getShard(key.DirectoryID).epochStart == 0 {
		return nil
	}
	id := namespace.NewSetID(key, fs.findDocumentDirectory(key.DirectoryID) != nil)
	sessions := fs.listDocumentSessions(id)
	if own := fs.getSession(key); own != nil {
		sessions = append(slices.Clip(sessions), own)
	}
	for _, edited := range sessions {
		if belongsWith(id, key, edited.Key) && fs.getShard(edited.Key.DirectoryID).precedesEpoch(edited.epochPosition, edited.Fence) {
			uids = append(uids, edited.user.GetUid())
			for _, member := range edited.Members {
				uids = append(uids, member.UID)
			}
		}
	}
	for _, record := range append(slices.Clip(fs.log.ListRecentRecords(id, maxRecordedMembers)), fs.log.GetLast(key)) {
		if fs.isFromPreviousEpoch(record) && belongsWith(id, key, record.Key()) {
			uids = append(uids, record.Mutation.GetUser().GetUid())
		}
	}
	return uids
}

// findEpochPosition returns the api.Mutation.EpochPosition of an edit of name that begins now.
func (fs *FileSystem) findEpochPosition(name *lockedName) uint64 {
	var creation *oplog.Record
	if name.directory != nil { // the root has none
		creation = fs.log.GetLast(name.directory.key)
	}
	if fs.listPreviousEpochUsers(name.key) != nil || fs.isFromPreviousEpoch(creation) && creation.IsNewDirectory() {
		return api.PreviousEpochPosition
	}
	return fs.getShard(name.key.DirectoryID).Cursor
}

// getEpochPosition returns the api.Mutation.EpochPosition of a change of key.
func (fs *FileSystem) getEpochPosition(key namespace.Key) uint64 {
	if edited := fs.getSession(key); edited != nil {
		return edited.epochPosition
	}
	return fs.getShard(key.DirectoryID).Cursor
}

// preparePreviousEpoch may block. If group has earlier work, it makes the hub treat all its mutations alike, and first
// sends the unchanged members of its sets, as the author has seen them.
func (fs *FileSystem) preparePreviousEpoch(group *oplog.Group, mutations []*api.Mutation) error {
	if !slices.ContainsFunc(group.Records, fs.isFromPreviousEpoch) {
		return nil
	}
	for _, mutation := range mutations {
		mutation.EpochPosition = api.PreviousEpochPosition
	}
	fs.branchBeforeCommit(group, mutations)
	for _, branch := range fs.listGroupBranches(group) {
		for _, name := range branch.ListNames() {
			member, key := branch.GetMember(name), namespace.Key{DirectoryID: branch.ID.DirectoryID, Name: name}
			index := slices.IndexFunc(mutations, func(save *api.Mutation) bool {
				return save.GetIsSave() && belongsWith(branch.ID, key, namespace.DecodeKey(save.GetKey()))
			})
			if index < 0 || !namespace.HasContents(member.GetInode()) {
				continue
			}
			if err := fs.sendEpochMember(key, member, mutations[index]); err != nil && !committer.IsPersistent(err) {
				return err
			}
		}
	}
	return nil
}

// sendEpochMember blocks. It returns content.ErrCorrupt if neither the backup nor the cache has the bytes of member.
func (fs *FileSystem) sendEpochMember(key namespace.Key, member *api.Entry, save *api.Mutation) error {
	inode := proto.CloneOf(member.GetInode())
	request := &api.HubRequest{Body: &api.HubRequest_Commit{Commit: &api.CommitRequest{
		OperationId: identifier.Derive("epoch", save.GetVersionId(), key.String(), member.GetVersionId()),
		Mutations: []*api.Mutation{{
			Key: key.Encode(), VersionId: member.GetVersionId(), Inode: inode, User: save.GetUser(), SaveTime: save.GetSaveTime(), MustBeKept: true,
			DocumentRoot: save.GetDocumentRoot(), Revision: api.MutationRevision, EpochPosition: api.PreviousEpochPosition,
		}},
	}}}
	_, err := fs.call(&operation{}, fs.getShard(key.DirectoryID), request, commitTimeout)
	if control.GetCode(err) != api.HubError_UPLOAD_AGAIN {
		return err
	}
	request = proto.CloneOf(request)
	if err := fs.runUnlocked(func() (err error) {
		request.GetCommit().Mutations[0].Inode.Content, err = fs.config.Content.Upload(content.NewDraft(inode.GetContent()), &content.Transfer{IgnoreStored: true})
		return err
	}); err != nil {
		return err
	}
	_, err = fs.call(&operation{}, fs.getShard(key.DirectoryID), request, commitTimeout)
	return err
}

// checkEpochAccess keeps earlier work from other users, since the backup may lack the restrictions of its directories.
func (fs *FileSystem) checkEpochAccess(op *operation, opened *node) error {
	if uids := fs.listPreviousEpochUsers(opened.key); uids != nil && opened.link != linkHistoric && op.UID != access.RootUID && !slices.Contains(uids, op.UID) {
		return filesystem.ErrPermission
	}
	return nil
}
