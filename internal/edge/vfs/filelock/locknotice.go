package filelock

import (
	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/hubcall"
)

// In an outage, only the office that has the lease of a file's name can grant a flock on it.
//
// Invariant: that office counts its exclusive lock as contested while another may have a shared one. It asks the hub about the
// shared locks from before its lease, and gets a notice of each later one before that is granted.

// sendLockNotice blocks until no other office takes the lease of the file's name for proof that lock does not exist.
func (l *Locks) sendLockNotice(op *call.Operation, lock *fileLock) error {
	shard := l.hub.GetShard(lock.fileKey.DirectoryID)
	for !l.leases.IsLeaseValid(lock.fileKey) {
		request := &api.AcquireRequest{Key: lock.fileKey.Encode(), User: op.User, Wait: int64(acquire.AcquireWait), SharedLockFileId: lock.fileID}
		response, err := l.hubCalls.Call(op, shard, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}},
			acquire.AcquireWait+hubsession.HeartbeatTimeout)
		if !response.GetAcquire().GetPending() {
			return hubcall.ConvertHubError(err)
		} else if op.MaxWait > 0 && l.monitor.Now()-op.Start >= op.MaxWait {
			return filesystem.ErrPending
		}
	}
	return nil
}

// AnswerLockNotice may block. It refuses the notice for a lock from an outage that has no lease yet.
func (l *Locks) AnswerLockNotice(notice *api.LockNotice) {
	ref := leaseclient.DecodeRef(notice.GetLease())
	if l.hubCalls.PreloadName(ref.Key) != nil {
		return
	}
	target := lockTarget{notice.GetFileId(), ref.Key}
	if !l.hasLockedFileName(target) {
		for record := range l.log.Records {
			if record.Mutation.GetInode().GetFileId() == target.fileID {
				target.fileKey = record.Key() // of an uncommitted rename
			}
		}
	}
	lock := l.getFileLock(target, true)
	lock.isContested, lock.noticeCount = true, lock.noticeCount+1
	answer := &api.AnswerRecallRequest{LockNoticeId: notice.GetId(), Refusal: l.readerLocks.FindFileLockRefusal(lock.key)}
	if user := l.FindUnorderedUser(target.fileID); user != nil && answer.Refusal == nil {
		answer.Refusal = &api.Refusal{User: user}
	}
	l.hubCalls.AnswerRecall(ref, answer)
}

// SuspectForeignLocks follows the first write-open under the lease of a file's name.
func (l *Locks) SuspectForeignLocks(file *nodes.Node) {
	if file.VersionNumber() == 0 {
		return
	}
	if lock := l.getFileLock(l.describeLockTarget(file), true); !l.isFileLockConfirmed(lock) {
		lock.isContested = true
	}
}

// probeForeignLocks blocks. It clears lock.isContested if no other office has a lease for a shared lock on the file,
// and this one has the saves of the earlier holders.
func (l *Locks) probeForeignLocks(lock *fileLock) {
	noticeCount, held := lock.noticeCount, l.leaseTable.Get(lock.fileKey)
	keys, err := l.listForeignLockKeys(&call.Operation{}, lock.key.DirectoryID, sharedLockPrefix)
	if err == nil && len(keys) == 0 {
		err = l.hubCalls.WaitUntil(&call.Operation{}, l.hub.GetShard(lock.key.DirectoryID), l.monitor.Changed(), func() bool {
			return l.hub.HasCommitsBefore(held.GrantTime) || l.monitor.Now()-held.GrantTime > hubsession.DisconnectTimeout
		})
	}
	if err == nil && len(keys) == 0 && noticeCount == lock.noticeCount && held == l.leaseTable.Get(lock.fileKey) && l.hub.HasCommitsBefore(held.GrantTime) {
		lock.isContested = false
	}
}
