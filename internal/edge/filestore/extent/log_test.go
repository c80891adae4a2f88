package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

func FuzzDecodeLogRecord(f *testing.F) {
	extents := NewMap()
	extents.Put(Extent{Start: 5, End: 9, SegmentID: "a", SegmentOffset: 3}, nil)
	extents.Put(Extent{Start: 9, End: 20}, nil)
	f.Add(EncodeLogRecord(&api.Extent{SegmentId: "a", Length: 1}, extents))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, decoded, err := decodeLogRecord(data)
		if err != nil {
			require.ErrorIs(t, err, content.ErrCorrupt)
		}
		for index, next := range decoded {
			require.Less(t, next.Start, next.End)
			require.True(t, index == 0 || decoded[index-1].End <= next.Start)
		}
	})
}
