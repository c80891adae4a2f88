package saving

import (
	"errors"
	"io"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/opens"
)

// Read implements filesystem.FileSystem.
func (s *Saver) Read(id filesystem.HandleID, buffer []byte, offset int64) (count int, err error) {
	err = s.runner.RunOnHandle(id, func(reader *opens.Handle) error {
		if err := s.flushes.CheckGuardedRead(reader, offset); err != nil {
			return err
		}
		file, contentID := reader.Node().File(), reader.Node().Inode().GetContentId()
		defer s.prefetcher.NoteReadEnd(reader)
		err := s.monitor.RunUnlocked(func() (err error) {
			count, err = file.ReadAt(buffer, offset)
			return err
		})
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
