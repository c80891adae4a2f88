package vfs

import (
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/oplog"
)

// runDispatcher starts the commits that are ready and runs the timers of leases.
func (fs *FileSystem) runDispatcher() {
	fs.reviewRecoveredBranches()
	timerTime, sweepTime := fs.now(), fs.now()
	for !fs.isClosed {
		if fs.now()-timerTime >= pollInterval {
			timerTime = fs.now()
			fs.returnIdleDirectoryLeases()
		}
		if fs.now()-sweepTime >= leaseSweepInterval {
			sweepTime = fs.now()
			fs.returnIdleLeases()
			fs.spawn(fs.sweepKnowledge)
		}
		timeout := leaseSweepInterval
		if len(fs.leases.ListDirectoryLeases()) > 0 || fs.log.Len() > 0 {
			timeout = pollInterval
		}
		fs.workDue.WaitTimeout(fs.dispatcher.Dispatch(fs.now(), timeout))
	}
}

// commitOffice implements committer.Office.
type commitOffice struct{ *FileSystem }

// IsShardReady is false in an outage, and while a restored hub grants nothing.
func (fs commitOffice) IsShardReady(index uint32) bool {
	shard := fs.shards[index]
	return (fs.isFresh(shard) || fs.now()-shard.contactTime <= heartbeatTimeout) && fs.isOpen(shard) && !shard.isRecovering() && shard.term.Duration != 0
}

func (fs commitOffice) IsDeferred(record *oplog.Record) bool {
	return fs.isCommitDeferred(record) || fs.isBehindEarlierSaves(record)
}

func (fs commitOffice) IsOpen(record *oplog.Record) bool {
	edited := fs.getSession(record.Key())
	return edited != nil && edited.HasFileOpen()
}

func (fs commitOffice) IsBehindEarlierSaves(record *oplog.Record) bool {
	return fs.isBehindEarlierSaves(record)
}

// CanDelayCommit leaves twice byteCount free for what is written during the upload.
func (fs commitOffice) CanDelayCommit(byteCount uint64) bool {
	_, freeBytes := fs.config.Content.GetUsage()
	return fs.drainCount == 0 && byteCount <= freeBytes/2
}

func (fs commitOffice) StartCommit(group *oplog.Group) {
	for _, record := range group.Records {
		if session := fs.getSession(record.Key()); session != nil && session.IsTemporary() && !record.IsDeletion() {
			fs.notifySession(session, editsession.Publish, 0) // it has lasted, and gets a lease like any other name
		}
	}
	fs.spawn(func() {
		fs.commitGroup(group)
		fs.dispatcher.Finish(group)
		fs.changed.Broadcast()
		fs.workDue.Broadcast()
	})
}

// prioritizeGroup records that a user waits for group.
func (fs *FileSystem) prioritizeGroup(group *oplog.Group) {
	if !group.Transfer.IsAwaited.Load() {
		fs.dispatcher.Prioritize(group)
		fs.workDue.Broadcast()
	}
}
