package workload

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ClientFile is an open file of a client.
type ClientFile interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Sync() error
}

// Client is one user's access to an office's files, through the mount or through SMB. Paths are relative to
// the root. A refused write-open returns an error for which IsRefusal is true.
type Client interface {
	OpenFile(path string, flags int) (ClientFile, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	MakeDirectories(path string) error
	Stat(path string) (fs.FileInfo, error)
	// ReadDirectory also reads the attributes of each entry.
	ReadDirectory(path string) ([]fs.FileInfo, error)
	canRenameOpenFiles() bool
}

// MountClient is the path of a mount.
type MountClient string

func (m MountClient) join(path string) string { return filepath.Join(string(m), path) }

// OpenFile implements Client.
func (m MountClient) OpenFile(path string, flags int) (ClientFile, error) {
	file, err := os.OpenFile(m.join(path), flags, 0o666)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements Client.
func (m MountClient) Rename(oldPath, newPath string) error {
	return os.Rename(m.join(oldPath), m.join(newPath))
}

// Remove implements Client.
func (m MountClient) Remove(path string) error { return os.Remove(m.join(path)) }

// MakeDirectories implements Client.
func (m MountClient) MakeDirectories(path string) error { return os.MkdirAll(m.join(path), 0o777) }

// Stat implements Client.
func (m MountClient) Stat(path string) (fs.FileInfo, error) { return os.Stat(m.join(path)) }

// ReadDirectory implements Client.
func (m MountClient) ReadDirectory(path string) ([]fs.FileInfo, error) {
	entries, err := os.ReadDir(m.join(path))
	infos := make([]fs.FileInfo, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		infos[index], err = entries[index].Info()
	}
	return infos, err
}

func (MountClient) canRenameOpenFiles() bool { return true }

// GetClient returns the client of one of the office's users.
func (o *Office) GetClient(userIndex int) Client {
	if o.SMB == nil {
		return MountClient(o.Mount)
	}
	return o.SMB.GetClient(userIndex)
}

// IsRefusal reports whether err says that a file is in use, or read-only because of an outage.
func IsRefusal(err error) bool {
	return errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EROFS)
}
