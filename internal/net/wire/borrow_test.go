package wire

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

func TestConsumeChunkEqualsUnmarshal(t *testing.T) {
	chunks := []*api.EncodedChunk{
		{Hash: []byte("hash"), Length: 7, Encoding: api.ChunkEncoding_CHUNK_ENCODING_DELTA, Bases: []*api.ChunkRef{{PackId: "pack"}}, Data: []byte("data")},
		{},
	}
	list, err := MarshalChunks(chunks)
	require.NoError(t, err)
	for length := range len(list) - 2 {
		_, rest, err := ConsumeChunk(list[:length])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.Len(t, rest, length)
	}
	for _, expected := range chunks {
		var actual *api.EncodedChunk
		actual, list, err = ConsumeChunk(list)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual))
	}
	require.Empty(t, list)
}

func TestConsumeChunkRefusesAnInvalidChunk(t *testing.T) {
	manyBases, err := MarshalChunks([]*api.EncodedChunk{{Bases: make([]*api.ChunkRef, maxMetadataBytes)}})
	require.NoError(t, err)
	truncatedData := []byte{1<<3 | 2, 2, 5<<3 | 2, 9}
	for _, list := range [][]byte{manyBases, truncatedData} {
		_, _, err := ConsumeChunk(list)
		require.Error(t, err)
		require.NotErrorIs(t, err, io.ErrUnexpectedEOF, "the caller would wait for more bytes")
	}
}
