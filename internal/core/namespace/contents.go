package namespace

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/identifier"
)

// streamPrefix starts the extended attributes in which Samba stores named streams.
const streamPrefix = "user.DosStream."

// IsStreamName reports whether the extended attribute name holds a named stream.
func IsStreamName(name string) bool { return strings.HasPrefix(name, streamPrefix) }

// HasContents reports whether inode is a file or a symlink.
func HasContents(inode *api.Inode) bool { return inode != nil && !IsDirectory(inode) }

// HaveSameContents reports whether two files or symlinks have the bytes of one save, and equal named streams.
func HaveSameContents(first, second *api.Inode) bool {
	return HasContents(first) && HasContents(second) && HaveEqualStreams(first, second) &&
		cmp.Or(first.GetContentId(), first.GetFileId()) == cmp.Or(second.GetContentId(), second.GetFileId())
}

// HaveEqualStreams compares the named streams of two inodes.
func HaveEqualStreams(first, second *api.Inode) bool {
	return slices.EqualFunc(listStreams(first), listStreams(second), func(a, b *api.Xattr) bool {
		return a.GetName() == b.GetName() && bytes.Equal(a.GetValue(), b.GetValue())
	})
}

// ListChangedStreams returns the named streams of version that other lacks, or has with another value.
func ListChangedStreams(version, other *api.Inode) []*api.Xattr {
	return slices.DeleteFunc(listStreams(version), func(stream *api.Xattr) bool {
		return bytes.Equal(findStreamValue(other, stream.GetName()), stream.GetValue())
	})
}

// ListOverwrittenStreams returns the named streams of before whose bytes are not at the start of the same stream of after.
func ListOverwrittenStreams(before, after *api.Inode) []*api.Xattr {
	return slices.DeleteFunc(listStreams(before), func(stream *api.Xattr) bool {
		return bytes.HasPrefix(findStreamValue(after, stream.GetName()), getStreamBytes(stream))
	})
}

// HasStreamBytes reports whether inode has a named stream that is not empty.
func HasStreamBytes(inode *api.Inode) bool { return len(ListOverwrittenStreams(inode, nil)) > 0 }

// IsEmptyStream reports whether a named stream has no bytes.
func IsEmptyStream(stream *api.Xattr) bool { return len(getStreamBytes(stream)) == 0 }

// getStreamBytes omits the zero byte with which Samba ends each value.
func getStreamBytes(stream *api.Xattr) []byte { return bytes.TrimSuffix(stream.GetValue(), []byte{0}) }

func findStreamValue(inode *api.Inode, name string) []byte {
	if index := slices.IndexFunc(inode.GetXattrs(), func(xattr *api.Xattr) bool { return xattr.GetName() == name }); index >= 0 {
		return inode.GetXattrs()[index].GetValue()
	}
	return nil
}

func listStreams(inode *api.Inode) []*api.Xattr {
	return slices.DeleteFunc(slices.Clone(inode.GetXattrs()), func(xattr *api.Xattr) bool { return !IsStreamName(xattr.GetName()) })
}

// DeriveSplitFileID returns the ID that the file fileID gets at key if it also stays under its former name.
func DeriveSplitFileID(fileID string, key Key) string {
	return identifier.Derive("split", fileID, key.String())
}
