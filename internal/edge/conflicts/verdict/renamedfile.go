package verdict

import (
	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/workingcopy"
)

// A program can edit a document under another name: it renames the file, and then reads it or renames it back.
// This file connects those calls to the document's name, so that the result is not taken for a plot.

// maxRenameSources bounds observationTable.renameSources.
const maxRenameSources = 16384

type userFile struct {
	uid    uint32
	fileID string
}

// renameSource is where a user has last renamed a file from.
type renameSource struct {
	key       namespace.Key
	contentID string
	isBlind   bool
}

// recordRenameSource precedes the rename of inode by uid, and reports whether it returns to its former name and is no plot.
func (j *Judge) recordRenameSource(uid uint32, inode *api.Inode, source, destination namespace.Key) (returnsAsEdit bool) {
	file := userFile{uid, inode.GetFileId()}
	former, isFound := j.renameSources.Peek(file)
	j.renameSources.Add(file, renameSource{source, nodes.GetContentID(inode), inode.GetBlind()})
	return isFound && former.key == destination && (!former.isBlind || !inode.GetBlind())
}

// findRenameSource returns the name that the user of reader has renamed its contents from, while that name has no version.
func (j *Judge) findRenameSource(reader *opens.Handle) (directory *nodes.Node, key namespace.Key) {
	inode := reader.Node().Inode()
	source, isFound := j.renameSources.Peek(userFile{reader.UID(), inode.GetFileId()})
	if !isFound || source.contentID != nodes.GetContentID(inode) || j.observed.DescribeHead(reader.UID(), source.key).ContentID != "" ||
		j.nodes.IsAuthor(reader.UID(), inode) && j.config.Patterns.IsTemporary(source.key.Name) {
		return nil, key
	}
	return j.nodes.GetDirectoryByID(source.key.DirectoryID), source.key
}

// noteRenamedRead follows the first read of reader, and the one with which it has read more than half.
func (j *Judge) noteRenamedRead(reader *opens.Handle, version provenance.Version, isLearned bool) {
	directory, key := j.findRenameSource(reader)
	if directory == nil {
		return
	}
	j.observed.UpdateObservedVersions(reader.UID(), directory, key.Name, func(record provenance.Record) {
		record.NoteRenamedRead(uint64(reader.Client()), version, isLearned, GetTrackedHandle(reader).access.GetFirstRead())
	})
	// A filter creates its output before it reads, so its save begins again.
	if created := j.nodes.GetLinked(key); created != nil && created.File() != nil && created.File().Size() == 0 && workingcopy.Get(created).ActiveWriteCount() == 0 {
		for _, writer := range opens.ListWriters(created) {
			if writer.IsCreator() && writer.UID() == reader.UID() && writer.Client() == reader.Client() {
				*GetTrackedHandle(writer).access = provenance.Access{}
				j.NoteTruncation(writer, 0)
			}
		}
	}
}
