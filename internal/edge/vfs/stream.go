package vfs

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/provenance"
)

// This file keeps the versions whose named streams another client overwrites. The open of a stream never reaches the mount,
// so it takes no lease.

// maxStreamRevisions bounds node.streamRevisions. A write through an older handle is refused.
const maxStreamRevisions = 4

// streamRevision is a former revision of a node that differs from the present one only in its named streams.
type streamRevision struct {
	revision filesystem.Revision
	inode    *api.Inode
}

// keepStreamRevision precedes a new revision of the node, which has the attributes of next.
func (n *node) keepStreamRevision(next *api.Inode) {
	listOthers := func(inode *api.Inode) []*api.Xattr {
		return slices.DeleteFunc(slices.Clone(inode.GetXattrs()), func(xattr *api.Xattr) bool { return namespace.IsStreamName(xattr.GetName()) })
	}
	if !access.HaveEqualPermissions(n.inode, next) || !slices.EqualFunc(listOthers(n.inode), listOthers(next), func(a, b *api.Xattr) bool { return proto.Equal(a, b) }) {
		n.streamRevisions = nil
		return
	}
	n.streamRevisions = append(n.streamRevisions[max(len(n.streamRevisions)+1-maxStreamRevisions, 0):], streamRevision{n.revision, n.inode})
}

// findCheckedStreams returns the inode with which caller has opened the node, if only its named streams have changed since.
func (n *node) findCheckedStreams(caller filesystem.Caller) *api.Inode {
	for _, former := range slices.Backward(n.streamRevisions) {
		if caller.IsChecked != nil && !caller.IsChecked(n.revision) && caller.IsChecked(former.revision) {
			return former.inode
		}
	}
	return nil
}

// judgeStreamChange precedes the record that gives inode to the last saved version of a node, and returns the verdict on that version.
// Samba reads a named stream before each write to it, so no read is a proof or a sign of an outdated buffer.
// The version is kept unless the client has itself written all that it overwrites, and visibly if that has changed since the open.
func (fs *FileSystem) judgeStreamChange(op *operation, changed *node, inode *api.Inode) (replaced *api.ReplacedVersion) {
	if changed == fs.root { // no directory can hold its copy
		return nil
	}
	current, name, opened := fs.getView(changed.key), changed.newOwnName(intentAttributes), changed.findCheckedStreams(op.Caller)
	foreignNames := map[string]bool{} // of the changed streams that had bytes of another client
	for _, stream := range namespace.ListChangedStreams(current.inode, inode) {
		foreignNames[stream.GetName()] = fs.isForeignStream(op.Caller, name, stream)
	}
	for _, stream := range namespace.ListOverwrittenStreams(current.inode, inode) {
		if foreignNames[stream.GetName()] {
			isOutdated := opened != nil && slices.Contains(namespace.ListChangedStreams(current.inode, opened), stream)
			replaced = &api.ReplacedVersion{VersionId: current.versionID, Visible: isOutdated || replaced.GetVisible()}
		}
	}
	for _, stream := range namespace.ListChangedStreams(inode, current.inode) {
		if replaced != nil || !foreignNames[stream.GetName()] { // an append leaves another client's bytes without a copy
			fs.noteOwnStream(op.Caller, name, stream)
		}
	}
	return replaced
}

// formatStreamRecordName contains a slash, so the record of a stream is no file's.
func formatStreamRecordName(name *lockedName, stream *api.Xattr) string {
	return name.key.Name + "//" + stream.GetName()
}

func deriveStreamID(stream *api.Xattr) string { return identifier.Derive(string(stream.GetValue())) }

// isForeignStream reports whether a stream of name has bytes that the client of caller has not written.
func (fs *FileSystem) isForeignStream(caller filesystem.Caller, name *lockedName, stream *api.Xattr) bool {
	_, record := fs.findKnowledge(listKnowledgeKeys(caller.UID, name.directory, formatStreamRecordName(name, stream)))
	return !namespace.IsEmptyStream(stream) && !record.IsPlacedBy(uint64(caller.Client), provenance.Version{ContentID: deriveStreamID(stream)})
}

func (fs *FileSystem) noteOwnStream(caller filesystem.Caller, name *lockedName, stream *api.Xattr) {
	fs.updateKnowledge(caller.UID, name.directory, formatStreamRecordName(name, stream), func(record provenance.Record) {
		record.NotePlacement(uint64(caller.Client), deriveStreamID(stream))
	})
}

// discardsForeignStream reports whether the head of name has a stream of another client that replacement, which may be nil, lacks.
func (fs *FileSystem) discardsForeignStream(caller filesystem.Caller, name *lockedName, replacement *api.Inode) bool {
	return slices.ContainsFunc(namespace.ListOverwrittenStreams(fs.getView(name.key).inode, replacement), func(stream *api.Xattr) bool {
		return fs.isForeignStream(caller, name, stream)
	})
}

// judgeDiscardedStreams completes evidence, whose proof covers only the bytes of the head of name.
func (fs *FileSystem) judgeDiscardedStreams(caller filesystem.Caller, name *lockedName, replacement *api.Inode, evidence *provenance.Evidence) {
	if evidence.Verdict == provenance.History && fs.discardsForeignStream(caller, name, replacement) {
		*evidence = provenance.Evidence{Verdict: provenance.ListedCopy, Head: fs.describeHead(caller.UID, name.key)}
	}
}

// judgeRewrittenStreams is judgeDiscardedStreams for the save that publishes the changes that selectSavedXattrs has deferred.
func (fs *FileSystem) judgeRewrittenStreams(saved *node, evidence *provenance.Evidence) {
	if !saved.isRewritten {
		return
	}
	saver, name := filesystem.Caller{UID: saved.editor.GetUid(), Client: saved.editorClient}, saved.newOwnName(intentOpen)
	fs.judgeDiscardedStreams(saver, name, saved.inode, evidence)
	for _, stream := range namespace.ListChangedStreams(saved.inode, fs.getView(saved.key).inode) {
		fs.noteOwnStream(saver, name, stream)
	}
}

// moveStreamRecords precedes the rename of inode. The streams that the client of caller has written stay its own.
func (fs *FileSystem) moveStreamRecords(caller filesystem.Caller, source, destination *lockedName, inode *api.Inode) {
	for _, stream := range namespace.ListOverwrittenStreams(inode, nil) {
		if !fs.isForeignStream(caller, source, stream) {
			fs.noteOwnStream(caller, destination, stream)
		}
	}
}

// listUnsavedStreams returns the streams of an overwritten file whose values selectSavedXattrs has deferred.
func (fs *FileSystem) listUnsavedStreams(written *node) []*api.Xattr {
	if !written.isRewritten || !written.hasNewContent || written.flushed != nil || written.link != linkCurrent {
		return nil
	}
	return namespace.ListOverwrittenStreams(written.inode, fs.getView(written.key).inode)
}

// keepUnsavedStreams precedes the change of a node to inode. It makes a recovery copy if that overwrites another client's unsaved stream.
func (fs *FileSystem) keepUnsavedStreams(op *operation, changed *node, inode *api.Inode) {
	overwritten := namespace.ListOverwrittenStreams(changed.inode, inode)
	if (op.UID != changed.editor.GetUid() || op.Client != changed.editorClient) &&
		slices.ContainsFunc(fs.listUnsavedStreams(changed), func(stream *api.Xattr) bool { return slices.Contains(overwritten, stream) }) {
		record := fs.newCheckpointRecord(changed.key, changed.inode, changed.editor, content.NewDraft(nil))
		record.AppendTime = fs.now()
		fs.appendRecords([]*oplog.Record{record}, true)
	}
}

// selectSavedXattrs returns the extended attributes of saved, the last saved version of a file, when its working inode changes
// from before to after. Samba removes the streams of a file that it overwrites. If isRewriter is set, that removal and any later
// value of such a stream therefore belong to the unsaved bytes.
func selectSavedXattrs(saved, before, after *api.Inode, isRewriter bool) (xattrs []*api.Xattr) {
	getXattr := func(inode *api.Inode, name string) *api.Xattr {
		if index, isFound := findXattr(inode, name); isFound {
			return inode.GetXattrs()[index]
		}
		return nil
	}
	keepsSavedValue := func(name string) bool {
		previous, next := getXattr(before, name), getXattr(after, name)
		return namespace.IsStreamName(name) && (proto.Equal(previous, next) || isRewriter && (next == nil || !proto.Equal(previous, getXattr(saved, name))))
	}
	xattrs = slices.Concat(
		slices.DeleteFunc(slices.Clone(after.GetXattrs()), func(xattr *api.Xattr) bool { return keepsSavedValue(xattr.GetName()) }),
		slices.DeleteFunc(slices.Clone(saved.GetXattrs()), func(xattr *api.Xattr) bool { return !keepsSavedValue(xattr.GetName()) }))
	slices.SortFunc(xattrs, func(a, b *api.Xattr) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return xattrs
}
