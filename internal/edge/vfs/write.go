package vfs

import (
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
)

// Write implements filesystem.FileSystem.
func (fs *FileSystem) Write(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = fs.runOnHandle(id, func(writer *handle) error {
		count, err = fs.writeData(writer, data, offset, true)
		return err
	})
	return count, err
}

// WritePart implements filesystem.FileSystem.
func (fs *FileSystem) WritePart(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = fs.runOnHandle(id, func(writer *handle) error {
		count, err = fs.writeData(writer, data, offset, false)
		return err
	})
	return count, err
}

// WriteMapped implements filesystem.FileSystem.
func (fs *FileSystem) WriteMapped(id filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = fs.runOnHandle(id, func(writer *handle) error {
		writer.hasMappedWrites = true
		count, err = fs.writeData(writer, data, offset, true)
		return err
	})
	return count, err
}

// ZeroRange implements filesystem.FileSystem.
func (fs *FileSystem) ZeroRange(id filesystem.HandleID, offset, length uint64) error {
	return fs.runOnHandle(id, func(writer *handle) error {
		size := writer.node.file.Size()
		if offset >= size || length == 0 {
			return nil
		}
		length = min(length, size-offset)
		_, err := fs.changeRange(writer, int64(offset), int(length), true, func(file content.File) (int, error) {
			file.ZeroRange(offset, offset+length)
			return int(length), nil
		})
		return err
	})
}

// writeData blocks.
func (fs *FileSystem) writeData(writer *handle, data []byte, offset int64, endsRequest bool) (count int, err error) {
	count, err = fs.changeRange(writer, offset, len(data), endsRequest, func(file content.File) (int, error) { return file.WriteAt(data, offset) })
	if err == nil && !writer.isRemote { // a remote client waits for its checkpoints
		fs.throttleWrites(writer.node, count)
	}
	return count, err
}

// changeRange blocks. change runs without the mutex, and returns how many of the length bytes at offset it has changed.
func (fs *FileSystem) changeRange(writer *handle, offset int64, length int, endsRequest bool, change func(content.File) (int, error)) (count int, err error) {
	if !writer.isWriter() {
		return 0, filesystem.ErrBadHandle
	}
	if err := fs.checkChange(writer, offset); err != nil {
		return 0, err
	}
	written := writer.node
	written.activeWriteCount++
	writer.activeWriteCount++
	count, err = fs.writeFile(writer, offset, length, change)
	written.activeWriteCount--
	writer.activeWriteCount--
	if count > 0 {
		fs.markWritten(writer)
		written.failure.recordWrite(uint64(offset), count)
	}
	if count > 0 && err == nil && endsRequest {
		err = fs.checkpointChange(writer)
	}
	// A database handles a failed write to its journal, whose earlier records are committed transactions.
	if err != nil && !namespace.IsJournalName(written.key.Name) {
		written.addUnsavedWriter(writer)
		fs.failSave(written, &saveFailure{cause: err})
	}
	return count, err
}

// writeFile blocks.
func (fs *FileSystem) writeFile(writer *handle, offset int64, length int, change func(content.File) (int, error)) (count int, err error) {
	file, position := writer.node.file, fs.beginChange(writer, offset)
	if offset < 0 || offset > namespace.MaxFileBytes-int64(length) {
		return 0, filesystem.ErrTooLarge
	}
	fs.noteRepetition(writer, offset, length)
	fs.noteWrite(writer, uint64(offset), uint64(offset)+uint64(length))
	err = fs.runUnlocked(func() (err error) {
		count, err = change(file)
		return err
	})
	if err == nil {
		err = fs.waitForMarker(writer, position)
	}
	return count, err
}

// checkChange precedes a write at offset, or a change of the size to more than 0 with an offset of 0.
func (fs *FileSystem) checkChange(writer *handle, offset int64) error {
	if err := fs.checkGuardedChange(writer, offset); err != nil {
		return err
	}
	if err := fs.checkDeltaBase(writer); err != nil {
		return err
	}
	return fs.routeMemberChange(writer)
}

// beginChange precedes a write at offset, or a truncation with an offset of -1, and returns the position of its marker. It publishes what
// another handle has flushed, which a failure of this handle's save must not withdraw.
func (fs *FileSystem) beginChange(writer *handle, offset int64) (markerPosition uint64) {
	written := writer.node
	if record := written.flushed; record != nil && !written.isSaving && !slices.Contains(written.flushedWriters, writer) && written.flushState != flushUnfinished &&
		(record.Draft.GetSize() > 0 || record.Mutation.GetUser().GetUid() != writer.uid) {
		fs.publishFlushed(written)
	}
	fs.noteWriteAfterEmptying(writer)
	fs.noteAppend(writer, offset)
	if slices.Contains(written.flushedWriters, writer) {
		fs.markFlushUnfinished(written)
	}
	return fs.storeWriteMarkerAt(writer, offset)
}

// resizeFile may block. It is truncateFile for a handle that may have a guard.
func (fs *FileSystem) resizeFile(writer *handle, size uint64) error {
	if size > 0 {
		if err := fs.checkChange(writer, 0); err != nil {
			return err
		}
	} else if err := fs.routeMemberChange(writer); err != nil {
		return err
	}
	fs.truncateFile(writer, size)
	err := fs.waitForMarker(writer, fs.storeWriteMarker(writer))
	if err == nil {
		err = fs.checkpointChange(writer)
	}
	if err != nil {
		fs.failSave(writer.node, &saveFailure{cause: err})
	}
	return err
}

func (fs *FileSystem) truncateFile(writer *handle, size uint64) {
	if flushed := writer.node.flushed; size == 0 && flushed != nil && flushed.Draft.GetSize() > 0 && !writer.node.isSaving && writer.node.flushState != flushUnfinished {
		fs.publishFlushed(writer.node) // a new save begins
	}
	if file := writer.node.file; file.Size() != size {
		writer.node.isRewritten = writer.node.isRewritten || size == 0
		fs.noteTruncation(writer, size)
		file.Truncate(size)
	}
	if size == 0 {
		writer.guard, writer.node.failure, writer.node.unsavedWriters = guardNone, nil, nil // no earlier write remains
	}
	fs.beginChange(writer, -1)
	fs.noteRepetition(writer, -1, 0)
	fs.markWritten(writer)
}

func (fs *FileSystem) markWritten(writer *handle) {
	written := writer.node
	written.changeSerial++
	writer.lastIDAtChange = fs.nextID
	written.addUnsavedWriter(writer)
	written.hasNewContent, written.writeTime, written.editor = true, fs.readWallTime(), writer.user
	if fs.isCompanion(written.key) && fs.isOwnerFileInUse(written.key) {
		fs.publishOwnerFileSoon(written)
	}
}
