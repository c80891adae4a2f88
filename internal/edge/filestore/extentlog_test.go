package filestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

func FuzzDecodeLogRecord(f *testing.F) {
	extents := newExtentMap()
	extents.put(extent{start: 5, end: 9, segmentID: "a", segmentOffset: 3}, nil)
	extents.put(extent{start: 9, end: 20}, nil)
	f.Add(encodeLogRecord(&api.Extent{SegmentId: "a", Length: 1}, extents))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, decoded, err := decodeLogRecord(data)
		if err != nil {
			require.ErrorIs(t, err, content.ErrCorrupt)
		}
		for index, next := range decoded {
			require.Less(t, next.start, next.end)
			require.True(t, index == 0 || decoded[index-1].end <= next.start)
		}
	})
}
