package filer

import (
	"errors"
	"io"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
)

// handleReader is the io.ReaderAt of an open file.
type handleReader struct {
	fileSystem filesystem.FileSystem
	handle     filesystem.HandleID
}

func (r handleReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.fileSystem.Read(r.handle, buffer, offset)
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// DownloadFile implements admin.DownloadFile. The file is open during the call of send.
func (c *Client) DownloadFile(request admin.DownloadRequest, send func(name string, file *io.SectionReader)) error {
	target, err := c.view.Locate(request.Path)
	if err != nil {
		return err
	}
	file := target.Attributes
	if file == nil || request.IsSet() {
		version, err := c.history.FindVersion(target, request.VersionSelector)
		if err != nil {
			return err
		}
		if version.Inode, err = c.history.LimitVersion(version); err != nil {
			return target.WrapError(err)
		}
		file = new(c.view.FileSystem.OpenVersion(version))
		c.view.AddReference(file.Node)
	} else if version := c.view.FileSystem.FindAppliedCopy(file.Node); version != nil && !c.view.Caller.IsAdministrator() {
		if _, err := c.history.LimitVersion(version); err != nil {
			return target.WrapError(err)
		}
	}
	if err := c.history.CheckCopyLimits(&share.Location{Path: target.Path, Attributes: file}); err != nil {
		return err
	}
	if file.Inode.GetKind() != api.Kind_KIND_FILE {
		return target.WrapError(errors.New("not a regular file"))
	}
	if err := c.view.CheckAccess(file.Inode, access.Read); err != nil {
		return target.WrapError(err)
	}
	opened, err := c.view.FileSystem.Open(c.view.FsCaller, file.Node, filesystem.OpenFlags{})
	if err != nil {
		return target.WrapError(err)
	}
	defer c.view.FileSystem.Release(opened.Handle)
	attributes, err := c.view.FileSystem.GetAttributes(file.Node)
	if err == nil { // the open may have brought a newer version
		err = c.view.CheckAccess(attributes.Inode, access.Read)
	}
	if err != nil {
		return target.WrapError(err)
	}
	reader := io.NewSectionReader(handleReader{c.view.FileSystem, opened.Handle}, 0, int64(attributes.Size))
	// Once bytes have been sent, a failure can only show as a short response.
	if _, err := reader.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return target.WrapError(err)
	}
	send(attributes.Inode.GetName(), reader)
	return nil
}
