package verdict

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/workingcopy"
)

// This file keeps the versions whose named streams another client overwrites. The open of a stream never reaches the mount,
// so it takes no lease.

// JudgeStreamChange precedes the record that gives inode to the last saved version of a node, and returns the verdict on that version.
// Samba reads a named stream before each write to it, so no read is a proof or a sign of an outdated buffer.
// The version is kept unless the client has itself written all that it overwrites, and visibly if that has changed since the open.
func (j *Judge) JudgeStreamChange(op *call.Operation, changed *nodes.Node, inode *api.Inode) (replaced *api.ReplacedVersion) {
	if changed == j.nodes.Root() { // no directory can hold its copy
		return nil
	}
	current, name, opened := j.tree.GetView(changed.Key()), call.NewOwnName(changed, call.IntentAttributes), changed.FindCheckedStreams(op.Caller)
	foreignNames := map[string]bool{} // of the changed streams that had bytes of another client
	for _, stream := range namespace.ListChangedStreams(current.Inode, inode) {
		foreignNames[stream.GetName()] = j.isForeignStream(op.Caller, name, stream)
	}
	for _, stream := range namespace.ListOverwrittenStreams(current.Inode, inode) {
		if foreignNames[stream.GetName()] {
			isOutdated := opened != nil && slices.Contains(namespace.ListChangedStreams(current.Inode, opened), stream)
			replaced = &api.ReplacedVersion{VersionId: current.VersionID, Visible: isOutdated || replaced.GetVisible()}
		}
	}
	for _, stream := range namespace.ListChangedStreams(inode, current.Inode) {
		if replaced != nil || !foreignNames[stream.GetName()] { // an append leaves another client's bytes without a copy
			j.noteOwnStream(op.Caller, name, stream)
		}
	}
	return replaced
}

// formatStreamRecordName contains a slash, so the record of a stream is no file's.
func formatStreamRecordName(name *call.Name, stream *api.Xattr) string {
	return name.Key.Name + "//" + stream.GetName()
}

func deriveStreamID(stream *api.Xattr) string { return identifier.Derive(string(stream.GetValue())) }

// isForeignStream reports whether a stream of name has bytes that the client of caller has not written.
func (j *Judge) isForeignStream(caller filesystem.Caller, name *call.Name, stream *api.Xattr) bool {
	_, record := j.observed.FindObservedVersions(observed.ListObservationKeys(caller.UID, name.Directory, formatStreamRecordName(name, stream)))
	return !namespace.IsEmptyStream(stream) && !record.IsPlacedBy(uint64(caller.Client), provenance.Version{ContentID: deriveStreamID(stream)})
}

func (j *Judge) noteOwnStream(caller filesystem.Caller, name *call.Name, stream *api.Xattr) {
	j.observed.UpdateObservedVersions(caller.UID, name.Directory, formatStreamRecordName(name, stream), func(record provenance.Record) {
		record.NotePlacement(uint64(caller.Client), deriveStreamID(stream))
	})
}

// discardsForeignStream reports whether the head of name has a stream of another client that replacement, which may be nil, lacks.
func (j *Judge) discardsForeignStream(caller filesystem.Caller, name *call.Name, replacement *api.Inode) bool {
	return slices.ContainsFunc(namespace.ListOverwrittenStreams(j.tree.GetView(name.Key).Inode, replacement), func(stream *api.Xattr) bool {
		return j.isForeignStream(caller, name, stream)
	})
}

// judgeDiscardedStreams completes evidence, whose proof covers only the bytes of the head of name.
func (j *Judge) judgeDiscardedStreams(caller filesystem.Caller, name *call.Name, replacement *api.Inode, evidence *provenance.Evidence) {
	if evidence.Verdict == provenance.History && j.discardsForeignStream(caller, name, replacement) {
		*evidence = provenance.Evidence{Verdict: provenance.ListedCopy, Head: j.observed.DescribeHead(caller.UID, name.Key)}
	}
}

// judgeRewrittenStreams is judgeDiscardedStreams for the save that publishes the changes that SelectSavedXattrs has deferred.
func (j *Judge) judgeRewrittenStreams(saved *nodes.Node, evidence *provenance.Evidence) {
	working := workingcopy.Get(saved)
	if !working.IsRewritten() {
		return
	}
	saver, name := filesystem.Caller{UID: working.Editor().GetUid(), Client: working.EditorClient()}, call.NewOwnName(saved, call.IntentOpen)
	j.judgeDiscardedStreams(saver, name, saved.Inode(), evidence)
	for _, stream := range namespace.ListChangedStreams(saved.Inode(), j.tree.GetView(saved.Key()).Inode) {
		j.noteOwnStream(saver, name, stream)
	}
}

// moveStreamRecords precedes the rename of inode. The streams that the client of caller has written stay its own.
func (j *Judge) moveStreamRecords(caller filesystem.Caller, source, destination *call.Name, inode *api.Inode) {
	for _, stream := range namespace.ListOverwrittenStreams(inode, nil) {
		if !j.isForeignStream(caller, source, stream) {
			j.noteOwnStream(caller, destination, stream)
		}
	}
}

// SelectSavedXattrs returns the extended attributes of saved, the last saved version of a file, when its working inode changes
// from before to after. Samba removes the streams of a file that it overwrites. If isRewriter is set, that removal and any later
// value of such a stream therefore belong to the unsaved bytes.
func SelectSavedXattrs(saved, before, after *api.Inode, isRewriter bool) (xattrs []*api.Xattr) {
	getXattr := func(inode *api.Inode, name string) *api.Xattr {
		if index, isFound := nodes.FindXattr(inode, name); isFound {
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
