package vfs

import (
	"cmp"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
)

// maxOpenFileChanges bounds the part of one shard in a heartbeat. The next heartbeats carry the rest.
const maxOpenFileChanges = 4096

// openFileReport keeps a shard's list of this office's open files current, with one update in flight.
type openFileReport struct {
	// files is the list that the shard has after update, under serial. It is nil if the shard needs a new list.
	files  map[namespace.Key]*api.OpenFile
	serial uint64
	update *api.ShardHeartbeat // nil once the shard has acknowledged it
	// candidates has the names at which the edit sessions may differ from files: those that have changed, and
	// closed or temporary ones, for which timers decide whether they count. A readerLock stays until it has ended.
	candidates map[namespace.Key]bool
}

// noteChange follows a change of the edit session or the file lock on key.
func (r *openFileReport) noteChange(key namespace.Key, hasSession bool) {
	if hasSession && r.files != nil || r.files[key] != nil {
		r.candidates[key] = true
	} else {
		delete(r.candidates, key)
	}
}

// newShardHeartbeat repeats an update of the open files until the shard acknowledges it.
func (fs *FileSystem) newShardHeartbeat(shard *shard) *api.ShardHeartbeat {
	report := &shard.openFiles
	if report.files == nil || report.update == nil && len(report.candidates) > 0 {
		fs.updateOpenFiles(shard.index, report)
	}
	return &api.ShardHeartbeat{
		Shard: shard.index, Generation: shard.generation, OpenFilesSerial: report.serial, HasOpenFiles: report.update.GetHasOpenFiles(),
		OpenFiles: report.update.GetOpenFiles(), ClosedFiles: report.update.GetClosedFiles(),
	}
}

func (fs *FileSystem) updateOpenFiles(shardIndex uint32, report *openFileReport) {
	update := &api.ShardHeartbeat{HasOpenFiles: report.files == nil}
	if update.HasOpenFiles {
		report.files, report.candidates, report.serial = map[namespace.Key]*api.OpenFile{}, map[namespace.Key]bool{}, fs.scheduler.Uint64()>>1+1
		for open := range fs.sessions.Select(editsession.EditedInShard(shardIndex)) {
			report.candidates[open.Key] = true
		}
		for key := range fs.fileLocks {
			if fs.getShard(key.DirectoryID).index == shardIndex {
				report.candidates[key] = true
			}
		}
		for file := range fs.rangeLockHolders {
			if fs.getShard(file.key.DirectoryID).index == shardIndex {
				report.candidates[file.key] = true
			}
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(report.candidates), namespace.Key.Compare) {
		open, reported := fs.getSession(key), report.files[key]
		refusal := fs.findRangeLockRefusal(key)
		var fileKey namespace.Key
		var fileSpelling string
		if holder := fs.findLockHolder(key); holder != nil {
			refusal, fileKey = holder.refusal, fs.findPresentKey(holder.file)
			fileSpelling = cmp.Or(fs.getLiveInode(fileKey), holder.file.inode).GetName()
		}
		if deletion := fs.findPendingDeletion(key); deletion != nil && deletion.isReported {
			refusal = deletion.refusal
		}
		if open != nil && open.IsEdited() && fs.isInUse(open) {
			refusal = open.newRefusal()
		}
		switch isInUse := refusal != nil; {
		case !isInUse && reported == nil, isInUse && reported.GetUser() == refusal.GetUser() && reported.GetOpenTime() == refusal.GetOpenTime() &&
			reported.GetFileDirectoryId() == fileKey.DirectoryID && reported.GetFileSpelling() == fileSpelling:
		case isInUse && len(update.OpenFiles) < maxOpenFileChanges:
			report.files[key] = &api.OpenFile{Key: key.Encode(), User: refusal.GetUser(), OpenTime: refusal.GetOpenTime(), FileDirectoryId: fileKey.DirectoryID, FileSpelling: fileSpelling}
			update.OpenFiles = append(update.OpenFiles, report.files[key])
		case !isInUse && len(update.ClosedFiles) < maxOpenFileChanges:
			delete(report.files, key)
			update.ClosedFiles = append(update.ClosedFiles, key.Encode())
		default:
			continue
		}
		if open == nil && refusal == nil || open != nil && open.HasFileOpen() && !open.IsTemporary() {
			delete(report.candidates, key)
		}
	}
	if update.HasOpenFiles || len(update.OpenFiles)+len(update.ClosedFiles) > 0 {
		report.update = update
		report.serial++
	}
}

// noteResponse takes the serial of a heartbeat, and the one that the shard has returned for it.
func (r *openFileReport) noteResponse(sentSerial, returnedSerial uint64) {
	if sentSerial != r.serial {
		return
	}
	if r.update = nil; returnedSerial != sentSerial {
		r.files = nil
	}
}
