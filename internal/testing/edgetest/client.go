package edgetest

import (
	"cmp"
	"errors"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

const (
	// maxTextLength bounds the result of ReadHandle, in bytes.
	maxTextLength = 256
	fileMode      = 0o644
)

// Client makes the calls that the kernel would make for a process. Paths are relative to the root.
type Client struct {
	Office *Office
	Caller filesystem.Caller
}

// ResolveParent looks up each directory of path, and returns the last one with the base name.
func (c Client) ResolveParent(path string) (parent filesystem.NodeID, name string, err error) {
	parent = filesystem.RootNode
	components := strings.Split(path, "/")
	for _, component := range components[:len(components)-1] {
		attributes, err := c.Office.FileSystem.Lookup(c.Caller, parent, component)
		if err != nil {
			return 0, "", err
		}
		parent = attributes.Node
	}
	return parent, components[len(components)-1], nil
}

// callInParent passes the result of ResolveParent to call.
func (c Client) callInParent(path string, call func(caller filesystem.Caller, parent filesystem.NodeID, name string) error) error {
	parent, name, err := c.ResolveParent(path)
	if err != nil {
		return err
	}
	return call(c.Caller, parent, name)
}

// Lookup returns the attributes of path. "" and "." are the root.
func (c Client) Lookup(path string) (attributes filesystem.Attributes, err error) {
	if path == "" || path == "." {
		return c.Office.FileSystem.GetAttributes(filesystem.RootNode)
	}
	err = c.callInParent(path, func(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
		attributes, err = c.Office.FileSystem.Lookup(caller, parent, name)
		return err
	})
	return attributes, err
}

// callOnNode passes the node of path to call, and walks the path again after ErrStale.
func (c Client) callOnNode(path string, call func(filesystem.NodeID) error) (err error) {
	for range 2 {
		var attributes filesystem.Attributes
		if attributes, err = c.Lookup(path); err == nil {
			err = call(attributes.Node)
		}
		if !errors.Is(err, filesystem.ErrStale) {
			break
		}
	}
	return err
}

// Open creates a missing file if flags.Write is set, and walks the path again after ErrStale.
func (c Client) Open(path string, flags filesystem.OpenFlags) (handle filesystem.HandleID, err error) {
	for range 2 {
		var attributes filesystem.Attributes
		var result filesystem.OpenResult
		if attributes, err = c.Lookup(path); err == nil {
			result, err = c.Office.FileSystem.Open(c.Caller, attributes.Node, flags)
		} else if errors.Is(err, filesystem.ErrNotFound) && flags.Write {
			err = c.callInParent(path, func(caller filesystem.Caller, parent filesystem.NodeID, name string) (err error) {
				_, result, err = c.Office.FileSystem.Create(caller, parent, name, fileMode, flags)
				return err
			})
		}
		if !errors.Is(err, filesystem.ErrStale) {
			return result.Handle, err
		}
	}
	return 0, err
}

// ReadHandle returns the start of the file.
func (o *Office) ReadHandle(handle filesystem.HandleID) (string, error) {
	buffer := make([]byte, maxTextLength)
	count, err := o.FileSystem.Read(handle, buffer, 0)
	return string(buffer[:count]), err
}

// CloseHandle flushes and releases handle, as close(2) does.
func (o *Office) CloseHandle(handle filesystem.HandleID) error {
	err := o.FileSystem.Flush(handle)
	o.FileSystem.Release(handle)
	return err
}

// ReadFile opens, reads and closes path.
func (c Client) ReadFile(path string) (string, error) {
	handle, err := c.Open(path, filesystem.OpenFlags{})
	if err != nil {
		return "", err
	}
	text, err := c.Office.ReadHandle(handle)
	return text, cmp.Or(err, c.Office.CloseHandle(handle))
}

// WriteFile creates or truncates path, writes text and closes it.
func (c Client) WriteFile(path, text string) error {
	handle, err := c.Open(path, filesystem.OpenFlags{Write: true, Truncate: true})
	if err != nil {
		return err
	}
	_, err = c.Office.FileSystem.Write(handle, []byte(text), 0)
	return cmp.Or(err, c.Office.CloseHandle(handle))
}

// Rename replaces newPath if it exists.
func (c Client) Rename(path, newPath string) error {
	return c.callInParent(path, func(_ filesystem.Caller, parent filesystem.NodeID, name string) error {
		return c.callInParent(newPath, func(caller filesystem.Caller, newParent filesystem.NodeID, newName string) error {
			return c.Office.FileSystem.Rename(caller, parent, name, newParent, newName, false)
		})
	})
}

// Unlink removes a file.
func (c Client) Unlink(path string) error { return c.callInParent(path, c.Office.FileSystem.Unlink) }

// MakeDirectory creates a directory with mode 0755.
func (c Client) MakeDirectory(path string) error {
	return c.callInParent(path, func(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
		_, err := c.Office.FileSystem.MakeDirectory(caller, parent, name, 0o755)
		return err
	})
}

// RemoveDirectory removes an empty directory.
func (c Client) RemoveDirectory(path string) error {
	return c.callInParent(path, c.Office.FileSystem.RemoveDirectory)
}

// WalkTree visits each name below directory, which is "" or ends in a slash.
func (c Client) WalkTree(directory string, visit func(path string, isDirectory bool)) error {
	node := filesystem.RootNode
	if directory != "" {
		attributes, err := c.Lookup(strings.TrimSuffix(directory, "/"))
		if node = attributes.Node; err != nil {
			return err
		}
	}
	entries, err := c.Office.FileSystem.ReadDirectory(c.Caller, node)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		isDirectory := entry.Kind == api.Kind_KIND_DIRECTORY
		if visit(directory+entry.Name, isDirectory); isDirectory {
			if err := c.WalkTree(directory+entry.Name+"/", visit); err != nil {
				return err
			}
		}
	}
	return nil
}
