package heartbeat

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/hubsession"
)

// updateOpenFiles precedes a heartbeat of shard.
func (r *Renewer) updateOpenFiles(shard *hubsession.Shard) {
	keys := shard.ListChangedOpenFiles()
	if shard.NeedsOpenFileList() {
		keys = slices.DeleteFunc(r.readerLocks.ListLockedKeys(), func(key namespace.Key) bool { return r.hub.GetShard(key.DirectoryID) != shard })
		for open := range r.edits.SelectSessions(editsession.EditedInShard(shard.Index())) {
			keys = append(keys, open.Key())
		}
	}
	slices.SortFunc(keys, namespace.Key.Compare)
	var states []hubsession.OpenFileState
	for _, key := range slices.Compact(keys) {
		states = append(states, r.describeOpenFile(key))
	}
	shard.ReportOpenFiles(states)
}

func (r *Renewer) describeOpenFile(key namespace.Key) hubsession.OpenFileState {
	open, refusal := r.edits.GetSession(key), r.readerLocks.FindRangeLockRefusal(key)
	var fileKey namespace.Key
	var fileSpelling string
	if holder := r.readerLocks.FindLockHolder(key); holder != nil {
		refusal, fileKey = holder.Refusal(), r.tree.FindPresentKey(holder.File())
		fileSpelling = cmp.Or(r.tree.GetLiveInode(fileKey), holder.File().Inode()).GetName()
	}
	if deletion := r.readerLocks.FindPendingDeletion(key); deletion != nil && deletion.IsReported() {
		refusal = deletion.Refusal()
	}
	if open != nil && open.IsEdited() && r.policy.IsInUse(open) {
		refusal = open.NewRefusal()
	}
	state := hubsession.OpenFileState{Key: key, IsStable: open == nil && refusal == nil || open != nil && open.State().HasFileOpen() && !open.State().IsTemporary()}
	if refusal != nil {
		state.File = &api.OpenFile{Key: key.Encode(), User: refusal.GetUser(), OpenTime: refusal.GetOpenTime(), FileDirectoryId: fileKey.DirectoryID,
			FileSpelling: fileSpelling}
	}
	return state
}
