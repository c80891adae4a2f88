package catalog

import (
	"google.golang.org/protobuf/types/known/wrapperspb"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

// The hub announces all marks of a save before its first part, so a catalog that is fresh in all shards has them before any part.
// Otherwise it can have the end of the save in one directory, and not even its beginning in another. Such an end is unordered.

// NoteUnorderedMarks makes IsMarkUnordered true for the save marks of shard from position on. It precedes their Store.
func (c *Catalog) NoteUnorderedMarks(shard uint32, position uint64) {
	prefix := c.shardPrefixes[shard]
	if first, isNoted := c.unorderedPositions[prefix]; !isNoted || position < first {
		c.unorderedPositions[prefix] = position
		c.store.Apply(replica.NewRecord(prefix+"unordered", wrapperspb.UInt64(position+1)))
	}
}

// ForgetUnorderedMarks requires that the catalog be fresh in all shards.
func (c *Catalog) ForgetUnorderedMarks() {
	for _, prefix := range c.shardPrefixes {
		if _, isNoted := c.unorderedPositions[prefix]; isNoted {
			delete(c.unorderedPositions, prefix)
			c.store.Apply(replica.NewDeletion(prefix + "unordered"))
		}
	}
}

// HasUnorderedMarks reports whether ForgetUnorderedMarks would change anything.
func (c *Catalog) HasUnorderedMarks() bool { return len(c.unorderedPositions) > 0 }

// IsMarkUnordered reports whether another directory may lack the save that mark has ended.
func (c *Catalog) IsMarkUnordered(mark *api.Entry) bool {
	first, isNoted := c.unorderedPositions[c.getShardPrefix(mark.GetKey().GetDirectoryId())]
	return mark != nil && isNoted && mark.GetPosition() >= first
}
