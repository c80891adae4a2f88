package clientcache

import (
	"slices"

	"leasefs/internal/core/filesystem"
)

// Samba's table does not show FILE_DELETE_ON_CLOSE. Only with that option does Samba list a directory after it has recorded
// a handle, and before it reads the DOS attributes for its reply to the open. The IDs of a process's handles increase.

const maxDeletingHandles = 4096

type handleKey struct{ inode, processID, openID uint64 }

// takeNewHandle returns the newest handle that the process of client has on inode, and whether it is newer than all earlier results.
func (b *Breaker) takeNewHandle(client filesystem.ClientID, threadID uint32, inode uint64) (handle handleKey, isNew bool) {
	opener := b.getConnection(Open{Client: client, ThreadID: threadID})
	grants, err := b.server.ListGrants(inode)
	b.logError(err)
	for _, grant := range grants {
		if grant.ProcessID == opener.processID && grant.OpenID > opener.lastDirectoryOpenID.Load() {
			opener.lastDirectoryOpenID.Store(grant.OpenID)
			handle, isNew = handleKey{inode, grant.ProcessID, grant.OpenID}, true
		}
	}
	return handle, isNew
}

// RecordDirectoryReply follows each read of a directory's DOS attributes by the main thread of the process of client.
func (b *Breaker) RecordDirectoryReply(client filesystem.ClientID, threadID uint32, inode uint64) {
	if b.server.AllowsCaching() {
		b.takeNewHandle(client, threadID, inode)
	}
}

// RecordDirectoryListing precedes a listing for which MayRequestDeletion is true. The process has handleCount handles on inode.
func (b *Breaker) RecordDirectoryListing(client filesystem.ClientID, threadID uint32, inode uint64, handleCount int) {
	if b.directoryDeleters.Remove(inode); handleCount == 1 {
		b.directoryDeleters.Add(inode, client)
	}
	if handle, isNew := b.takeNewHandle(client, threadID, inode); isNew {
		b.deletingHandles.Add(handle, struct{}{})
	}
}

// hasDeleteOnClose reports whether one of processIDs has a directory open with that option.
func (b *Breaker) hasDeleteOnClose(inode uint64, processIDs []uint64) bool {
	grants, err := b.server.ListGrants(inode)
	b.logError(err)
	return slices.ContainsFunc(grants, func(grant Grant) bool {
		return slices.Contains(processIDs, grant.ProcessID) && b.deletingHandles.Contains(handleKey{inode, grant.ProcessID, grant.OpenID})
	})
}

// MayCloseDeletingHandle is called while the process of client deletes inode as uid, in the close of its last handle.
// It reports whether that can be the handle which has asked for the deletion.
func (b *Breaker) MayCloseDeletingHandle(client filesystem.ClientID, threadID, uid uint32, inode uint64) bool {
	closer := b.getConnection(Open{Client: client, ThreadID: threadID})
	grants, err := b.server.ListGrants(inode)
	if b.logError(err); len(grants) == 0 { // Samba 4.17 drops the record of a directory before it deletes it
		deleter, _ := b.directoryDeleters.Peek(inode)
		return deleter == client
	}
	return slices.ContainsFunc(grants, func(grant Grant) bool {
		return grant.ProcessID == closer.processID && grant.UID == uid && grant.MayDelete
	})
}
