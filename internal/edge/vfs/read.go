package vfs

import (
	"errors"
	"io"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/provenance"
)

// Read implements filesystem.FileSystem.
func (fs *FileSystem) Read(id filesystem.HandleID, buffer []byte, offset int64) (count int, err error) {
	err = fs.runOnHandle(id, func(reader *handle) error {
		if err := fs.checkGuardedRead(reader, offset); err != nil {
			return err
		}
		file, contentID := reader.node.file, reader.node.inode.GetContentId()
		defer fs.noteReadEnd(reader)
		err := fs.runUnlocked(func() (err error) {
			count, err = file.ReadAt(buffer, offset)
			return err
		})
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if reader.node.inode.GetContentId() == contentID {
			fs.noteRead(reader, uint64(offset), uint64(offset)+uint64(count))
		} else {
			fs.noteOvertakenRead(reader, uint64(offset), uint64(offset)+uint64(count))
		}
		return nil
	})
	return count, err
}

// noteOvertakenRead records a read of the range [start, end) during which the file was saved, so that its version is unknown.
func (fs *FileSystem) noteOvertakenRead(reader *handle, start, end uint64) {
	read := reader.node
	if reader.access == nil || reader.isWriter() || read.file == nil || read.editorClient == reader.client {
		return
	}
	if middle := read.file.Size() / 2; start <= middle && middle < end {
		fs.updateKnowledge(reader.uid, read.parent, read.key.Name, func(record provenance.Record) { record.NoteForeignRead(uint64(reader.client)) })
	}
}
