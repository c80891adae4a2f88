package transport

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestCompressionRestoresPayloadsAndRefusesWrongLengths(t *testing.T) {
	for _, length := range []int{minCompressedBytes, maxPartBytes, 3 * compressionWindowBytes} {
		payload := bytes.Repeat([]byte(rand.Text()), length)[:length]
		part := &api.CallPart{Payload: payload}
		compressResponse(part)
		require.Less(t, len(part.Payload), length/4)
		actual, err := decompressResponse(part.Payload, part.UncompressedLength)
		require.NoError(t, err)
		require.Equal(t, payload, actual)
		for _, wrongLength := range []uint32{1, part.UncompressedLength - 1, part.UncompressedLength + 1, MaxMessageBytes + 1} {
			_, err = decompressResponse(part.Payload, wrongLength)
			require.Error(t, err, "length %d instead of %d", wrongLength, length)
		}
		_, err = decompressResponse(part.Payload[:len(part.Payload)-1], part.UncompressedLength)
		require.Error(t, err)
	}
}

func TestIncompressibleResponseIsUnchanged(t *testing.T) {
	payload := make([]byte, maxPartBytes)
	rand.Read(payload)
	part := &api.CallPart{Payload: payload}
	compressResponse(part)
	require.Zero(t, part.UncompressedLength)
	require.Equal(t, payload, part.Payload)
}
