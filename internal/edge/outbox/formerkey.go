package outbox

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/oplog"
)

// Format 5 has folded some names to other keys. The hub moves each such name to its present key, while the log can still have
// records under the former one.

// followMigratedName may block. If the hub has moved the version that record builds on, it gives the records of that name the new key.
func (p *Preparer) followMigratedName(record *oplog.Record) error {
	key := record.Key()
	if !p.mayHaveFormerKey(record) {
		return nil
	}
	shard, now := p.hub.GetShard(key.DirectoryID), p.monitor.Now()
	if err := p.hubCalls.WaitUntil(&call.Operation{}, shard, p.monitor.Changed(), func() bool { return shard.CurrentTime() >= now }); err != nil {
		return err
	}
	entries, err := p.listings.ListDirectory(&call.Operation{}, key.DirectoryID)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(entries, func(entry filesystem.DirectoryEntry) bool {
		newKey := namespace.NewKey(key.DirectoryID, entry.Name)
		return newKey != key && namespace.FoldFormat5Name(entry.Name) == key.Name && p.log.GetLast(newKey) == nil &&
			p.catalog.Get(newKey).GetVersionId() == record.Mutation.GetBaseVersionId()
	})
	if index < 0 {
		return nil
	}
	var rewrites []oplog.Rewrite
	for _, moved := range p.log.GetQueue(key) {
		mutation := proto.CloneOf(moved.Mutation)
		mutation.Key, mutation.Fence = namespace.NewKey(key.DirectoryID, entries[index].Name).Encode(), 0
		if inode := mutation.GetInode(); inode != nil && namespace.FoldName(inode.GetName()) != mutation.GetKey().GetName() {
			inode.Name = entries[index].Name
		}
		rewrites = append(rewrites, oplog.Rewrite{
			Record: moved, Mutation: mutation, RemovedDirectoryID: moved.RemovedDirectoryID, DocumentDirectory: moved.DocumentDirectory, FeedPosition: moved.FeedPosition,
		})
	}
	p.appender.SetLastPosition(p.rewriter.ApplyRewrites(rewrites))
	return nil
}

// mayHaveFormerKey reports whether record is the first of an existing name whose spelling folds to another key.
// A deletion has no spelling, and the migration leaves an entry with only a generation.
func (p *Preparer) mayHaveFormerKey(record *oplog.Record) bool {
	key, queue := record.Key(), p.log.GetQueue(record.Key())
	if key == namespace.RootKey || record.Mutation.GetBaseVersionId() == "" || len(queue) == 0 || queue[0] != record {
		return false
	}
	inode := record.Mutation.GetInode()
	if inode == nil {
		head := p.catalog.Get(key)
		if inode = head.GetInode(); inode == nil {
			return head.GetDirectoryGeneration() > 0 && head.GetVersionNumber() == 0
		}
	}
	return namespace.FoldName(inode.GetName()) != key.Name
}
