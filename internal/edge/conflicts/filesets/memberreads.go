package filesets

import (
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// A program reads the index of a document directory, such as a geodatabase, without a lease, and then changes the members
// that it selects from it. If a grant shows that it has read an outdated member, its change would corrupt the document.

const (
	maxDocumentReaders = 4096
	// memberReadGap is the pause after which a client's next read begins a new load of the document.
	// It also ends the load of a client that has no member open.
	memberReadGap = time.Minute
)

// memberReads is one client's load of one document directory.
type memberReads struct {
	contentIDs map[string]string // by folded name
	readTime   time.Duration
	isRefused  bool
}

func (i *Index) initMemberReads() {
	i.memberReads, _ = simplelru.NewLRU[opens.ClientDirectory, *memberReads](maxDocumentReaders, nil) // fails only for a size below 1
}

// NoteMemberRead follows a read-only open.
func (i *Index) NoteMemberRead(op *call.Operation, opened *nodes.Node) {
	if opened.Parent() == nil || !namespace.IsDocumentDirectory(opened.Parent().Key().Name) {
		return
	}
	reader := opens.ClientDirectory{UID: op.UID, Client: op.Client, DirectoryID: opened.Key().DirectoryID}
	load, _ := i.memberReads.Get(reader)
	if load == nil || load.isRefused || i.monitor.Now()-load.readTime > memberReadGap {
		load = &memberReads{contentIDs: map[string]string{}}
		i.memberReads.Add(reader, load)
	}
	load.contentIDs[opened.Key().Name], load.readTime = opened.Inode().GetContentId(), i.monitor.Now()
}

// CheckMemberReads refuses a write-open of key, which op has locked, if its client has read a member that another
// office has changed since. The client must load the document again, unless its load has ended.
func (i *Index) CheckMemberReads(op *call.Operation, key namespace.Key) error {
	reader := opens.ClientDirectory{UID: op.UID, Client: op.Client, DirectoryID: key.DirectoryID}
	load, _ := i.memberReads.Peek(reader)
	if load == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(load.contentIDs)) {
		current := i.tree.GetView(namespace.Key{DirectoryID: key.DirectoryID, Name: name})
		if current.Inode != nil && !current.IsUncommitted && !i.nodes.IsOwnChange(current.Entry) && current.Inode.GetContentId() != load.contentIDs[name] {
			if i.monitor.Now()-load.readTime > memberReadGap && !i.opens.HasOpenMember(reader) {
				i.memberReads.Remove(reader)
				return nil
			}
			load.isRefused = true
			return &filesystem.BusyError{Refusal: &api.Refusal{User: current.Entry.GetUser()}}
		}
	}
	return nil
}
