package filer

import (
	"errors"
	"io"

	"leasefs/api"
	"leasefs/internal/admin"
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
	target, err := c.locate(request.Path)
	if err != nil {
		return err
	}
	file := target.attributes
	if file == nil || request.IsSet() {
		version, err := c.findVersion(target, request.VersionSelector)
		if err != nil {
			return err
		}
		if version.Inode, err = c.limitVersion(version); err != nil {
			return target.wrapError(err)
		}
		file = new(c.fileSystem.OpenVersion(version))
		c.references = append(c.references, file.Node)
	} else if version := c.fileSystem.FindAppliedCopy(file.Node); version != nil && !c.caller.IsAdministrator() {
		if _, err := c.limitVersion(version); err != nil {
			return target.wrapError(err)
		}
	}
	if err := c.checkCopyLimits(&location{path: target.path, attributes: file}); err != nil {
		return err
	}
	if file.Inode.GetKind() != api.Kind_KIND_FILE {
		return target.wrapError(errors.New("not a regular file"))
	}
	if err := c.checkAccess(file.Inode, access.Read); err != nil {
		return target.wrapError(err)
	}
	opened, err := c.fileSystem.Open(c.fsCaller, file.Node, filesystem.OpenFlags{})
	if err != nil {
		return target.wrapError(err)
	}
	defer c.fileSystem.Release(opened.Handle)
	attributes, err := c.fileSystem.GetAttributes(file.Node)
	if err == nil { // the open may have brought a newer version
		err = c.checkAccess(attributes.Inode, access.Read)
	}
	if err != nil {
		return target.wrapError(err)
	}
	reader := io.NewSectionReader(handleReader{c.fileSystem, opened.Handle}, 0, int64(attributes.Size))
	// Once bytes have been sent, a failure can only show as a short response.
	if _, err := reader.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return target.wrapError(err)
	}
	send(attributes.Inode.GetName(), reader)
	return nil
}
