package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writeUncached is writeBlocks for aligned blocks that this machine does not expect to read. It bypasses the page
// cache, where the file system allows that.
func (s *Segment) writeUncached(first uint64, blocks []byte) error {
	s.adoptSpare(first + uint64(len(blocks)/BlockSize))
	err := s.modifyFile(func(file vfs.File) error {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // affects only speed
		_, err := file.WriteAt(blocks, int64(first*BlockSize))
		return err
	})
	if errors.Is(err, unix.EINVAL) { // the device needs an alignment above BlockSize
		return s.writeBlocks(first, blocks)
	}
	return err
}
