package saving

import (
	"errors"
	"io"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// Read implements filesystem.FileSystem.
func (s *Saver) Read(id filesystem.HandleID, buffer []byte, offset int64) (count int, err error) {
	err = s.runner.RunOnHandle(id, func(reader *opens.Handle) (err error) {
		defer func() { s.markers.NoteReadResult(reader, offset, count, err) }()
		if err := s.flushes.CheckGuardedRead(reader, offset); err != nil {
			return err
		}
		if reader.Node().IsFollowed() {
			s.tree.RefreshNode(reader.Node())
		}
		contentID := reader.Node().Inode().GetContentId()
		defer func() { s.prefetcher.NoteReadEnd(reader, count) }()
		count, err = s.readFile(reader.Node(), buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			s.judge.NoteFailedRead(reader)
			return err
		}
		if reader.Node().Inode().GetContentId() == contentID {
			s.judge.NoteRead(reader, uint64(offset), uint64(offset)+uint64(count))
		} else {
			s.judge.NoteOvertakenRead(reader, uint64(offset), uint64(offset)+uint64(count))
		}
		return nil
	})
	return count, err
}

// readFile blocks. It repeats a read that has failed because the node has taken a later version.
func (s *Saver) readFile(opened *nodes.Node, buffer []byte, offset int64) (count int, err error) {
	for {
		file := opened.File()
		err = s.monitor.RunUnlocked(func() (err error) {
			count, err = file.ReadAt(buffer, offset)
			return err
		})
		if err == nil || !opened.IsFollowed() || opened.File() == file || opened.File() == nil {
			return count, err
		}
	}
}
