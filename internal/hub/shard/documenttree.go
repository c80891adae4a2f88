package shard

// An office describes only some directories of a document tree: its catalog may lack others, it bounds their number, and a
// failed filer knows only those of its saves. The leader adds the rest, in the state of the tree's feed positions.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

const (
	// maxCopiedDirectories bounds the directories of a tree whose copy is complete.
	maxCopiedDirectories = 1024
	// maxCheckedDirectories bounds those of a tree that can be found uncontested.
	maxCheckedDirectories = 4096
)

func hasTree(set *api.FileSet) bool { return len(set.Tree.GetFeedPositions()) > 0 }

// expandTrees returns request with a set for each directory of its trees.
func expandTrees(c *call, request *api.CommitRequest) (*api.CommitRequest, *api.HubError) {
	if !slices.ContainsFunc(request.FileSets, hasTree) {
		return request, nil
	}
	request = proto.CloneOf(request)
	isExpanded := map[string]bool{}
	for _, set := range slices.Clone(request.FileSets) {
		if hasTree(set) && !isExpanded[set.Tree.Id] {
			isExpanded[set.Tree.Id] = true
			if err := expandTree(c, request, set.Tree); err != nil {
				return nil, err
			}
		}
	}
	return request, nil
}

func expandTree(c *call, request *api.CommitRequest, tree *api.DocumentTree) *api.HubError {
	root, err := findTreeRoot(c, request, tree)
	if err != nil || root == nil {
		return err
	}
	setsByDirectory, isKept := map[string]*api.FileSet{}, false
	for _, set := range request.FileSets {
		if set.Stem == "" {
			setsByDirectory[set.DirectoryId], isKept = set, isKept || set.Kept && set.Tree.GetId() == tree.Id
		}
	}
	var sets []*api.FileSet
	var fileCount uint64
	err = traverseDocument(c, root, func(directory *api.Entry) *api.ForwardRequest {
		return newSubdirectoryRequest(c, &api.Key{DirectoryId: directory.Inode.FileId}, tree)
	}, func(directory *api.Entry, response *api.ForwardResponse) bool {
		id := directory.Inode.FileId
		if setsByDirectory[id] == nil {
			setsByDirectory[id] = &api.FileSet{
				DirectoryId: id, BranchId: namespace.DeriveTreeBranchID(tree.Id, id), FeedPosition: tree.FeedPositions[c.selectShard(id)], Kept: isKept, IsSparse: true,
				DocumentDirectory: &api.Entry{Key: directory.Key, Inode: directory.Inode},
				Tree:              &api.DocumentTree{Id: tree.Id, User: tree.User, SaveTime: tree.SaveTime, IsOrphaned: tree.IsOrphaned},
			}
			request.FileSets = append(request.FileSets, setsByDirectory[id])
		}
		sets, fileCount = append(sets, setsByDirectory[id]), fileCount+response.FileCount
		return len(sets) <= maxCheckedDirectories
	})
	for _, set := range request.FileSets {
		if set.Tree.GetId() != tree.Id {
			continue
		}
		if request.Salvaged && len(sets) == 1 && set == sets[0] && !tree.HasSubdirectory {
			set.Tree = nil
			continue
		}
		if revision := request.Mutations[0].Revision; revision >= 3 {
			set.Tree.Revision = revision
		}
		set.Kept = set.Kept || len(sets) > maxCheckedDirectories
		set.Tree.IsOversized, set.Tree.Ancestors = len(sets) > maxCopiedDirectories || fileCount > state.MaxCopiedMembers, nil
		for parent := setsByDirectory[set.DocumentDirectory.Key.DirectoryId]; parent.GetTree().GetId() == tree.Id && len(set.Tree.Ancestors) < len(setsByDirectory); {
			set.Tree.Ancestors, parent = append(set.Tree.Ancestors, parent.DocumentDirectory), setsByDirectory[parent.DocumentDirectory.Key.DirectoryId]
		}
	}
	return err
}

// findTreeRoot returns nil if the document directory of tree has never been committed.
func findTreeRoot(c *call, request *api.CommitRequest, tree *api.DocumentTree) (*api.Entry, *api.HubError) {
	for _, set := range request.FileSets {
		if set.Tree.GetId() == tree.Id && namespace.IsDocumentDirectory(set.DocumentDirectory.Key.Name) {
			return &api.Entry{Inode: &api.Inode{FileId: set.DirectoryId}}, nil
		}
	}
	if tree.Root == nil {
		return nil, nil
	}
	response, err := c.Router.Call(newSubdirectoryRequest(c, tree.Root, tree), c.getRemainingTime())
	if err != nil || len(response.Entries) == 0 {
		return nil, err
	}
	return response.Entries[0], nil
}

func newSubdirectoryRequest(c *call, key *api.Key, tree *api.DocumentTree) *api.ForwardRequest {
	shard := c.selectShard(key.DirectoryId)
	list := &api.ListSubdirectoriesRequest{Key: key, FeedPosition: tree.FeedPositions[shard], OrphanTime: state.GetOrphanTime(tree)}
	return &api.ForwardRequest{Group: shard, Requester: c.requester, Body: &api.ForwardRequest_ListSubdirectories{ListSubdirectories: list}}
}

func listSubdirectories(c *call, request *api.ListSubdirectoriesRequest, response *api.ForwardResponse) *api.HubError {
	return c.readConfirmed(func(view state.View) {
		known := state.OfficeState{Office: c.holder.Office, FeedPosition: request.FeedPosition, OrphanTime: request.OrphanTime}
		response.Entries, response.FileCount = view.History().ListKnownSubdirectories(namespace.DecodeKey(request.Key), known, maxCheckedDirectories)
	})
}
