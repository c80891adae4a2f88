package hubsession

import (
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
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

// NoteOpenFile follows a change of the edit session or of a lock on key. mayBeOpen is false once an edit session has ended.
func (h *Sessions) NoteOpenFile(key namespace.Key, mayBeOpen bool) {
	if report := &h.GetShard(key.DirectoryID).openFiles; mayBeOpen && report.files != nil || report.files[key] != nil {
		report.candidates[key] = true
	} else {
		delete(report.candidates, key)
	}
}

// OpenFileState is the present use of a name.
type OpenFileState struct {
	Key  namespace.Key
	File *api.OpenFile // nil unless the name is in use
	// isStable says that NoteOpenFile will announce the next change, so that no timer decides whether the name is in use.
	IsStable bool
}

// NeedsOpenFileList reports whether the next ReportOpenFiles must have every name that may be in use.
func (s *Shard) NeedsOpenFileList() bool { return s.openFiles.files == nil }

// ListChangedOpenFiles returns the names for the next ReportOpenFiles, in no fixed order, or nil while an update is in flight.
func (s *Shard) ListChangedOpenFiles() []namespace.Key {
	if s.openFiles.update != nil {
		return nil
	}
	return slices.Collect(maps.Keys(s.openFiles.candidates))
}

// NewShardHeartbeat returns the part of shard in a heartbeat. It repeats an update of the open files until the shard acknowledges it.
func (h *Sessions) NewShardHeartbeat(shard *Shard) *api.ShardHeartbeat {
	report := &shard.openFiles
	part := &api.ShardHeartbeat{
		Shard: shard.index, Generation: shard.generation, OpenFilesSerial: report.serial, HasOpenFiles: report.update.GetHasOpenFiles(),
		OpenFiles: report.update.GetOpenFiles(), ClosedFiles: report.update.GetClosedFiles(), ExtraTimeout: int64(h.GetExtraTimeout(shard)),
	}
	if shard.index == 0 && !shard.IsRecovering() {
		part.OfficeListHash = new(h.officeList.GetHash())
	}
	return part
}

// ReportOpenFiles puts the differences between states and the shard's list in the next heartbeats.
func (s *Shard) ReportOpenFiles(states []OpenFileState) {
	report, update := &s.openFiles, &api.ShardHeartbeat{HasOpenFiles: s.NeedsOpenFileList()}
	if update.HasOpenFiles {
		report.files, report.candidates, report.serial = map[namespace.Key]*api.OpenFile{}, map[namespace.Key]bool{}, s.config.Scheduler.Uint64()>>1+1
	}
	for _, state := range states {
		key, file, reported := state.Key, state.File, report.files[state.Key]
		switch report.candidates[key] = true; {
		case file == nil && reported == nil, file != nil && reported.GetUser() == file.GetUser() && reported.GetOpenTime() == file.GetOpenTime() &&
			reported.GetFileDirectoryId() == file.GetFileDirectoryId() && reported.GetFileSpelling() == file.GetFileSpelling():
		case file != nil && len(update.OpenFiles) < maxOpenFileChanges:
			report.files[key], update.OpenFiles = file, append(update.OpenFiles, file)
		case file == nil && len(update.ClosedFiles) < maxOpenFileChanges:
			delete(report.files, key)
			update.ClosedFiles = append(update.ClosedFiles, key.Encode())
		default:
			continue
		}
		if state.IsStable {
			delete(report.candidates, key)
		}
	}
	if update.HasOpenFiles || len(update.OpenFiles)+len(update.ClosedFiles) > 0 {
		report.update = update
		report.serial++
	}
}

// AcknowledgeOpenFiles takes the serial of a heartbeat, and the one that the shard has returned for it.
func (s *Shard) AcknowledgeOpenFiles(sentSerial, returnedSerial uint64) {
	if report := &s.openFiles; sentSerial == report.serial {
		if report.update = nil; returnedSerial != sentSerial {
			report.files = nil
		}
	}
}
