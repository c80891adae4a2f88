package hub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestGrantCarriesSmallMembersAndTheEndOfLargeOnes(t *testing.T) {
	newEntry := func(depth uint32, lengths ...uint64) *api.Entry {
		root := &api.Content{Depth: depth}
		for _, length := range lengths {
			root.Size, root.Chunks = root.Size+length, append(root.Chunks, &api.ChunkRef{Hash: []byte{1}, Length: length})
		}
		return &api.Entry{Inode: &api.Inode{Content: root}}
	}
	hole := &api.Entry{Inode: &api.Inode{Content: &api.Content{Size: 5, Chunks: []*api.ChunkRef{{Length: 5}}}}}
	var lengths []uint64
	for _, ref := range selectCarriedChunks([]*api.Entry{
		newEntry(0, 1, 2), {}, hole, newEntry(0, maxCarriedFileBytes, 3), newEntry(1, 6), newEntry(0, maxCarriedBytes), newEntry(0, 4),
	}) {
		lengths = append(lengths, ref.Length)
	}
	require.Equal(t, []uint64{2, 1, 3, 4}, lengths)
}
