package filer

import (
	"fmt"
	"path"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// unknownRevision equals no computed revision.
const unknownRevision = "unknown"

// computeSetRevision returns a digest of the present versions of the file set of the file at sharePath.
func (c *Client) computeSetRevision(sharePath string) (string, error) {
	defer c.forgetSince(len(c.references))
	target, err := c.locate(sharePath)
	if err != nil {
		return "", err
	}
	var versions []string
	if document := findDocumentDirectory(target); document != nil {
		versions, err = c.listMemberVersions(document, func(string) bool { return true }, true)
	} else if target.parent != nil && target.parent.isDirectory() {
		stem := target.parent.getStem(target.name)
		companions := c.companions.ListStemCompanions(stem)
		versions, err = c.listMemberVersions(target.parent, func(name string) bool {
			return target.parent.getStem(name) == stem && !slices.Contains(companions, name)
		}, false)
	}
	slices.Sort(versions)
	return identifier.Derive(versions...), err
}

// listMemberVersions returns the folded path and the version ID of each file in directory whose folded name isMember accepts.
func (c *Client) listMemberVersions(directory *location, isMember func(name string) bool, isRecursive bool) (versions []string, err error) {
	if !directory.isDirectory() {
		return nil, nil
	}
	entries, err := c.fileSystem.ReadDirectory(c.fsCaller, directory.attributes.Node)
	if err != nil {
		return nil, directory.wrapError(err)
	}
	for _, entry := range entries {
		name := namespace.FoldName(entry.Name)
		if !isMember(name) || entry.Kind == api.Kind_KIND_DIRECTORY && !isRecursive ||
			entry.Kind != api.Kind_KIND_DIRECTORY && (c.companions.IsLockFile(name) || namespace.IsSharedMemoryName(name)) {
			continue
		}
		child, err := c.locateChild(directory, entry.Name)
		if err != nil {
			return nil, err
		}
		if child.isDirectory() {
			nested, err := c.listMemberVersions(child, isMember, isRecursive)
			if err != nil {
				return nil, err
			}
			versions = append(versions, nested...)
		} else if child.attributes != nil {
			label, err := c.fileSystem.GetLabel(child.attributes.Node)
			if err != nil {
				return nil, child.wrapError(err)
			}
			versions = append(versions, path.Join(namespace.FoldName(child.path), label.VersionID))
		}
	}
	return versions, nil
}

// checkSetRevision fails if the request names a revision that its file set no longer has.
func (r *restoration) checkSetRevision() error {
	if r.request.SetRevision == "" {
		return nil
	}
	revision, err := r.computeSetRevision(r.request.Path)
	if err == nil && revision != r.request.SetRevision {
		err = fmt.Errorf("it or a file of its set %w", filesystem.ErrChanged)
	}
	return err
}
