package locking

import (
	"errors"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/vfs/hubcall"
)

// Another office can move a directory whose node an adapter keeps, for example as a working directory. This file
// takes that node, and the kernel's entry for it, to the new path.

// FormerEntry is where the adapter last found a directory that has since changed its parent.
type FormerEntry struct {
	Parent   filesystem.NodeID
	ParentID string
	Spelling string
}

// relocation is the state of a directory that another office may have moved.
type relocation struct {
	formerEntry *FormerEntry // may be nil
}

func getRelocation(n *nodes.Node) *relocation { return attachment.Get[relocation](n.Attachments()) }

// noteFormerEntry precedes the linking of key in directory. It returns the node of the directory that key holds, or nil.
func (r *Resolver) noteFormerEntry(directory *nodes.Node, key namespace.Key) *nodes.Node {
	moved := r.nodes.GetDirectoryByID(r.tree.GetView(key).Inode.GetFileId())
	if moved != nil && getRelocation(moved).formerEntry == nil && moved.Parent() != nil && moved.Parent() != directory &&
		!slices.Contains(directory.ListAncestors(), moved) {
		getRelocation(moved).formerEntry = &FormerEntry{Parent: moved.Parent().ID(), ParentID: moved.Key().DirectoryID, Spelling: moved.Inode().GetName()}
	}
	return moved
}

// AwaitFormerEntry may block. It precedes the reply to a lookup of name, and returns the zero value unless that is a moved directory.
// The kernel moves an entry that is in use only if it can lock the former parent, and all renames between directories, without waiting.
func (r *Resolver) AwaitFormerEntry(op *call.Operation, name *call.Name) (former FormerEntry) {
	moved := r.noteFormerEntry(name.Directory, name.Key)
	if moved == nil || getRelocation(moved).formerEntry == nil {
		return former
	}
	defer func() { getRelocation(moved).formerEntry = nil }()
	if former = *getRelocation(moved).formerEntry; former.Parent == name.Directory.ID() { // it has been moved back
		return FormerEntry{}
	}
	r.nameLocks.CountLockedWait(op, 1)
	defer r.nameLocks.CountLockedWait(op, -1)
	areLocksFree := func() bool {
		// Two such lookups can each hold the lock that the other waits for.
		return r.nameLocks.RenameCount() == 0 && (r.nameLocks.CountLockedWaits(former.ParentID) == 0 || r.monitor.Now()-op.Start > apppolicy.MaxRecallStall)
	}
	// After a signal, the kernel may return ESTALE.
	if !areLocksFree() && r.hubCalls.WaitUntil(op, nil, r.monitor.Changed(), areLocksFree) == nil {
		r.monitor.Sleep(nodes.CacheTimeout) // the kernel keeps the locks of that call until it has processed the reply
		_ = r.hubCalls.WaitUntil(op, nil, r.monitor.Changed(), areLocksFree)
	}
	return former
}

// fetchPath blocks. It returns the names from the root to the directory of key, or none if the hub does not link that.
func (r *Resolver) fetchPath(op *call.Operation, key namespace.Key) ([]*api.Key, error) {
	request := &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode(), IncludePath: true}}}
	response, err := r.hubCalls.Call(op, r.hub.GetShard(key.DirectoryID), request, hubcall.CallTimeout)
	return response.GetLookup().GetPath(), err
}

// expectPathRetry may block. It is kernelcompat.Retries.ExpectPathRetry, but a second attempt whose directory has been removed is no conflict with another user.
func (r *Resolver) expectPathRetry(op *call.Operation, name *call.Name) error {
	retryErr := r.retries.ExpectPathRetry(op, name)
	if directoryID := name.Key.DirectoryID; call.IsRefusal(retryErr) && directoryID != namespace.RootID && r.log.GetNewDirectory(directoryID) == nil {
		if path, err := r.fetchPath(op, name.Key); err == nil && len(path) == 0 {
			return filesystem.ErrNotFound
		}
	}
	return retryErr
}

// relocateDirectory may block. It precedes a change in directory, whose ancestor unlinked has lost its name, and links the nodes
// of its present path. An edit session takes from them which directories no other office may move.
func (r *Resolver) relocateDirectory(op *call.Operation, directory, unlinked *nodes.Node) error {
	if op.User == nil || unlinked.Link() != nodes.LinkSuperseded {
		return nil
	}
	// The hub may not know directory yet. Any name serves to ask for the path.
	key := namespace.Key{DirectoryID: unlinked.Inode().GetFileId(), Name: directory.Key().Name}
	path, err := r.fetchPath(op, key)
	for index := 0; index < len(path) && err == nil; index++ {
		err = r.listings.FetchEntry(op, namespace.DecodeKey(path[index]))
	}
	if errors.Is(err, filesystem.ErrCutOff) {
		return nil // the hub refuses moves above the leases of an unreachable office
	} else if err != nil {
		return err
	}
	// A save restores a removed directory, but the hub has no record of one that a restored backup lacks.
	if len(path) == 0 && r.hub.GetShard(key.DirectoryID).EpochStart() != 0 && r.log.GetNewDirectory(key.DirectoryID) == nil && !r.tree.IsOnBranch(unlinked.Key()) {
		return filesystem.ErrNotFound
	}
	parent := r.nodes.Root()
	for _, encoded := range path {
		if key = namespace.DecodeKey(encoded); parent.Inode().GetFileId() != key.DirectoryID || !namespace.IsDirectory(r.tree.GetView(key).Inode) {
			break // it has moved again
		}
		r.noteFormerEntry(parent, key)
		parent = r.tree.GetLinkedNode(parent, key)
	}
	return nil
}
