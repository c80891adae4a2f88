package shard

// A leader copies a document directory for an outdated save in many idempotent steps, from the histories of its names.
// The office repeats its commit until they are done. The shard of the root orders the copies, so that the commits of one save share one.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

const (
	// pendingCopyPageLength bounds the pending copies that one log entry settles.
	pendingCopyPageLength = 32
	// maxConcurrentDirectories bounds the calls in progress while a document directory is traversed.
	maxConcurrentDirectories = 32
)

// documentCopier serves the steps of a copy that write to this shard.
type documentCopier struct {
	proposer *proposer
	restorer *restorer
}

// copyOutdatedDocuments follows a commit, and carries out the copies that it has left pending.
func copyOutdatedDocuments(c *call, request *api.CommitRequest) *api.HubError {
	var shards []uint32
	run := &api.DocumentCopyStep_RunPending{}
	for _, m := range request.Mutations {
		if state.MayCopyDocument(m) {
			shards = append(shards, c.selectShard(m.Key.DirectoryId))
			for _, directory := range m.PathLimits.GetDirectories() {
				run.PathLimits = access.AppendDirectoryLimit(run.PathLimits, directory)
			}
		}
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		if _, err := callCopyStep(c, shard, &api.DocumentCopyStep{Body: &api.DocumentCopyStep_RunPending_{RunPending: run}}); err != nil {
			return err
		}
	}
	return nil
}

// documentCopyVersion is the first control version with DocumentCopyStep. A higher one would stop the nodes of that version.
const documentCopyVersion = 4

// newCopyRequest names no office, because the committing one must also learn of the new names.
func newCopyRequest(shard uint32, step *api.DocumentCopyStep) *api.ForwardRequest {
	return &api.ForwardRequest{Group: shard, Requester: &api.Requester{ControlVersion: documentCopyVersion}, Body: &api.ForwardRequest_CopyDocument{CopyDocument: step}}
}

func callCopyStep(c *call, shard uint32, step *api.DocumentCopyStep) (*api.ForwardResponse, *api.HubError) {
	return c.Router.Call(newCopyRequest(shard, step), c.getRemainingTime())
}

func (d *documentCopier) serveCopyStep(c *call, step *api.DocumentCopyStep, response *api.ForwardResponse) (err *api.HubError) {
	switch body := step.Body.(type) {
	case *api.DocumentCopyStep_RunPending_:
		return d.runPendingCopies(c, body.RunPending.PathLimits)
	case *api.DocumentCopyStep_ReadRootId:
		return c.readConfirmed(func(view state.View) {
			response.DocumentCopy = view.Copies().GetLastDocumentCopy(body.ReadRootId)
			if removal := view.GetRemoval(body.ReadRootId); removal != nil {
				response.Entries = []*api.Entry{{Inode: removal.Directory}}
			}
		})
	case *api.DocumentCopyStep_FindCopied:
		return c.readConfirmed(func(view state.View) {
			if view.Copies().IsInPreservedSet(namespace.DecodeKey(body.FindCopied.Key), body.FindCopied.VersionId) {
				response.Entries = []*api.Entry{body.FindCopied}
			}
		})
	case *api.DocumentCopyStep_FindLinked:
		return c.readConfirmed(func(view state.View) {
			if view.History().HadDirectory(namespace.DecodeKey(body.FindLinked.Key), body.FindLinked.Inode.FileId) {
				response.Entries = []*api.Entry{body.FindLinked}
			}
		})
	case *api.DocumentCopyStep_ReadTimes:
		return c.readConfirmed(func(view state.View) {
			response.DocumentCopy, response.Entries = view.Copies().ReadCopyTimes(body.ReadTimes), listCopiedSubdirectories(view, body.ReadTimes)
		})
	case *api.DocumentCopyStep_Write:
		response.Entries, err = d.copyDirectory(c, step)
		return err
	default:
		return d.logCopyStep(c, step)
	}
}

// logCopyStep archives step before another shard builds on it.
func (d *documentCopier) logCopyStep(c *call, step *api.DocumentCopyStep) *api.HubError {
	if _, err := d.proposer.executeBehindBarrier(c, &api.ShardCommand{Body: &api.ShardCommand_CopyDocument{CopyDocument: step}}, 0); err != nil {
		return err
	}
	return c.archiveCommit()
}

func listCopiedSubdirectories(view state.View, part *api.DirectoryCopy) (subdirectories []*api.Entry) {
	view.Copies().ScanBeforeSave(part, func(version *api.Entry) bool {
		if namespace.IsDirectory(version.Inode) {
			subdirectories = append(subdirectories, version)
		}
		return true
	})
	return subdirectories
}

// readCopyTimes advances document to the last changes by others in any of its directories, and reports whether one has its unseen version.
func readCopyTimes(c *call, document *api.DocumentCopy) (hasUnseen bool, err *api.HubError) {
	err = traverseDocument(c, document.Root, func(directory *api.Entry) *api.ForwardRequest {
		part := &api.DirectoryCopy{Document: proto.CloneOf(document), Directory: directory}
		return newCopyRequest(c.selectShard(directory.Inode.FileId), &api.DocumentCopyStep{Body: &api.DocumentCopyStep_ReadTimes{ReadTimes: part}})
	}, func(directory *api.Entry, response *api.ForwardResponse) bool {
		hasUnseen = hasUnseen || directory.Inode.FileId == document.Unseen.Key.DirectoryId
		document.LocalSaveTime = max(document.LocalSaveTime, response.DocumentCopy.LocalSaveTime)
		document.RemoteCommitTime = max(document.RemoteCommitTime, response.DocumentCopy.RemoteCommitTime)
		return true
	})
	return hasUnseen, err
}

// copyDirectory writes and links the copy of one directory, and returns the subdirectories that are to follow.
func (d *documentCopier) copyDirectory(c *call, step *api.DocumentCopyStep) (subdirectories []*api.Entry, err *api.HubError) {
	part, isWritten := step.GetWrite(), false
	copyID := state.DeriveDirectoryCopyID(part.Document, part.Directory.Inode.FileId, c.Machine.ShardCount)
	err = c.readConfirmed(func(view state.View) {
		isWritten = view.Copies().HasDirectoryCopy(copyID)
		subdirectories = listCopiedSubdirectories(view, part)
	})
	if err == nil && !isWritten {
		err = d.logCopyStep(c, step)
	}
	if err != nil {
		return nil, err
	}
	return subdirectories, d.restorer.restoreDirectories(c, []string{copyID})
}

func (d *documentCopier) runPendingCopies(c *call, pathLimits []*api.Inode) *api.HubError {
	for {
		var page []*api.DocumentCopy
		if err := c.readConfirmed(func(view state.View) { page = view.Copies().ListPendingCopies(pendingCopyPageLength) }); err != nil || page == nil {
			return err
		}
		settled := &api.DocumentCopyStep_Settle{}
		for _, pending := range page {
			isCopied, err := ensureDocumentCopy(c, pending, pathLimits)
			if err != nil {
				return err
			}
			if settled.Ids = append(settled.Ids, pending.Id); !isCopied {
				settled.UncopiedIds = append(settled.UncopiedIds, pending.Id)
			}
		}
		if err := d.logCopyStep(c, &api.DocumentCopyStep{Body: &api.DocumentCopyStep_Settle_{Settle: settled}}); err != nil {
			return err
		}
	}
}

// ensureDocumentCopy reports whether the unseen version of pending is in a complete copy of its document. It begins one if needed.
func ensureDocumentCopy(c *call, pending *api.DocumentCopy, pathLimits []*api.Inode) (isCopied bool, err *api.HubError) {
	source, present, err := findDocumentRoots(c, pending)
	if err != nil || source == nil {
		return false, err
	}
	for {
		root, err := callCopyStep(c, c.selectShard(source.DirectoryId), &api.DocumentCopyStep{Body: &api.DocumentCopyStep_ReadRootId{ReadRootId: source.DirectoryId}})
		if err != nil {
			return false, err
		}
		last := root.DocumentCopy
		if last != nil && !last.IsComplete {
			if err := completeDocumentCopy(c, last); err != nil {
				return false, err
			}
		}
		unseen := &api.Entry{Key: pending.Unseen.Key, VersionId: pending.Unseen.VersionId}
		copied, err := callCopyStep(c, c.selectShard(unseen.Key.DirectoryId), &api.DocumentCopyStep{Body: &api.DocumentCopyStep_FindCopied{FindCopied: unseen}})
		if isCopied = len(copied.GetEntries()) > 0; err != nil || isCopied || last.GetId() == pending.Id {
			return isCopied, err
		}
		if pending.Root, err = describeCopiedRoot(c, source, present, root.Entries, pathLimits); err != nil {
			return false, err
		}
		if hasUnseen, err := readCopyTimes(c, pending); err != nil || !hasUnseen {
			return false, err
		}
		pending.PresentRootId = present.DirectoryId
		if err := storeDocumentCopy(c, pending, last.GetId()); err != nil {
			return false, err
		}
	}
}

// findDocumentRoots returns the link of the document directory that the save has written, and the last link of the one that had the
// unseen version at that path. Both are nil outside a document directory.
func findDocumentRoots(c *call, pending *api.DocumentCopy) (source, present *api.DirectoryLink, err *api.HubError) {
	sourceID := pending.Unseen.Key.GetDirectoryId()
	links, err := c.Router.FindLastLinks([]string{pending.Key.DirectoryId, sourceID}, c.getRemainingTime())
	if err != nil {
		return nil, nil, err
	}
	sourceIDs, presentIDs := links.ListAncestors(sourceID), links.ListAncestors(pending.Key.DirectoryId)
	depth := slices.IndexFunc(presentIDs, func(id string) bool {
		return namespace.IsDocumentDirectory(namespace.FoldName(links[id].GetSpelling()))
	})
	if depth < 0 {
		return nil, nil, nil
	}
	// The save may have moved only a subdirectory away, so the ancestor at that depth can be any directory.
	source, present = links[sourceIDs[min(depth, len(sourceIDs)-1)]], links[presentIDs[depth]]
	if source == nil || source == present {
		return present, present, nil
	}
	key := namespace.NewKey(present.ParentId, present.Spelling)
	// The parent of a removed document may have been replaced too.
	if state.IsCopyOfBranch(pending) || source.RemovedDirectory != nil && namespace.FoldName(source.Spelling) == key.Name {
		return source, present, nil
	}
	hadPath, err := hadPath(c, links, source, present)
	if !hadPath {
		source = present
	}
	return source, present, err
}

// hadPath reports whether source has left the path of present by its own move, or by that of an ancestor.
func hadPath(c *call, links map[string]*api.DirectoryLink, source, present *api.DirectoryLink) (bool, *api.HubError) {
	for range len(links) { // the links of several shards can form a cycle during a move
		if source == nil || present == nil || source == present {
			break
		}
		key := namespace.NewKey(present.ParentId, present.Spelling)
		directory := &api.Entry{Key: key.Encode(), Inode: &api.Inode{FileId: source.DirectoryId}}
		linked, err := callCopyStep(c, c.selectShard(key.DirectoryID), &api.DocumentCopyStep{Body: &api.DocumentCopyStep_FindLinked{FindLinked: directory}})
		if isLinked := len(linked.GetEntries()) > 0; err != nil || isLinked || namespace.FoldName(source.Spelling) != key.Name {
			return isLinked, err
		}
		source, present = links[source.ParentId], links[present.ParentId]
	}
	return false, nil
}

// describeCopiedRoot returns DocumentCopy.Root. entries has the inode of source if that has been removed.
func describeCopiedRoot(c *call, source, present *api.DirectoryLink, entries []*api.Entry, pathLimits []*api.Inode) (root *api.Entry, err *api.HubError) {
	if entries == nil {
		if entries, err = collectEntries(c, "", []namespace.Key{namespace.NewKey(source.ParentId, source.Spelling)}); err != nil {
			return nil, err
		}
	}
	inode := proto.CloneOf(entries[0].Inode)
	if inode.GetFileId() != source.DirectoryId {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "directory %s was moved as its conflict copy began", source.DirectoryId)
	}
	walker := c.newWalker()
	formerAncestors, err := walker.ReadPathLimits(source.ParentId)
	if err != nil {
		return nil, err
	}
	ancestors, err := walker.ReadPathLimits(present.ParentId)
	if err != nil {
		return nil, err
	}
	access.RestrictToDirectories(inode, &api.VersionLimits{Directories: slices.Concat(formerAncestors, pathLimits)}, ancestors, access.RootUID)
	inode.Name = present.Spelling
	return &api.Entry{Key: namespace.NewKey(present.ParentId, present.Spelling).Encode(), Inode: inode}, nil
}

func storeDocumentCopy(c *call, document *api.DocumentCopy, previousID string) *api.HubError {
	store := &api.DocumentCopyStep_Store{Document: document, PreviousId: previousID}
	_, err := callCopyStep(c, c.selectShard(document.Root.Inode.FileId), &api.DocumentCopyStep{Body: &api.DocumentCopyStep_Store_{Store: store}})
	return err
}

func completeDocumentCopy(c *call, document *api.DocumentCopy) *api.HubError {
	var shards []uint32
	err := traverseDocument(c, document.Root, func(directory *api.Entry) *api.ForwardRequest {
		shard := c.selectShard(directory.Inode.FileId)
		if !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
		return newCopyRequest(shard, &api.DocumentCopyStep{Body: &api.DocumentCopyStep_Write{Write: &api.DirectoryCopy{Document: document, Directory: directory}}})
	}, func(*api.Entry, *api.ForwardResponse) bool { return true })
	for _, shard := range shards {
		if err == nil {
			_, err = callCopyStep(c, shard, &api.DocumentCopyStep{Body: &api.DocumentCopyStep_CompleteId{CompleteId: document.Id}})
		}
	}
	if err != nil {
		return err
	}
	document.IsComplete = true
	return storeDocumentCopy(c, document, document.Id)
}

// traverseDocument sends a request for root, and then for each directory in the entries of a response, until visit returns false.
func traverseDocument(
	c *call,
	root *api.Entry, newRequest func(directory *api.Entry) *api.ForwardRequest, visit func(directory *api.Entry, response *api.ForwardResponse) bool,
) *api.HubError {
	isFound := map[string]bool{root.Inode.FileId: true}
	for pending := []*api.Entry{root}; len(pending) > 0; {
		var requests []*api.ForwardRequest
		for _, directory := range pending[:min(len(pending), maxConcurrentDirectories)] {
			requests = append(requests, newRequest(directory))
		}
		responses, err := c.Router.CallAll(requests, c.getRemainingTime())
		if err != nil {
			return err
		}
		for index, response := range responses {
			if !visit(pending[index], response) {
				return nil
			}
			for _, child := range response.Entries {
				if !isFound[child.Inode.FileId] {
					isFound[child.Inode.FileId], pending = true, append(pending, child)
				}
			}
		}
		pending = pending[len(responses):]
	}
	return nil
}
