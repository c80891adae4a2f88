package transport

// The entries of the change feed repeat directory IDs, users, ACLs and most bytes of their times. Each response is
// compressed by itself, because responses overtake each other and may be dropped. See journal/feed-cost.md.

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

const (
	// A response of less than minCompressedBytes has about one entry, and gains nothing.
	minCompressedBytes     = 512
	compressionWindowBytes = 128 << 10
)

var (
	responseEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, // fails only for an invalid option
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(compressionWindowBytes))
		return encoder
	}}
	responseDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxMessageBytes), zstd.WithDecodeAllCapLimit(true))
)

// compressResponse replaces the payload of response if that makes it shorter. It avoids EncodeAll, whose channel
// would tie the encoder to one testing/synctest bubble.
func compressResponse(response *api.CallPart) {
	length := len(response.Payload)
	if length < minCompressedBytes || length > MaxMessageBytes {
		return
	}
	encoder, frame := responseEncoders.Get().(*zstd.Encoder), &bytes.Buffer{}
	encoder.Reset(frame)
	_, err := encoder.Write(response.Payload)
	if errors.Join(err, encoder.Close()) == nil && frame.Len() < length {
		response.Payload, response.UncompressedLength = frame.Bytes(), uint32(length)
	}
	encoder.Reset(nil)
	responseEncoders.Put(encoder)
}

// decompressResponse returns the uncompressedLength bytes in frame, in a buffer of package bufferpool.
func decompressResponse(frame []byte, uncompressedLength uint32) ([]byte, error) {
	if uncompressedLength > MaxMessageBytes {
		return nil, fmt.Errorf("the uncompressed length %d exceeds the limit of %d bytes", uncompressedLength, MaxMessageBytes)
	}
	payload, err := responseDecoder.DecodeAll(frame, bufferpool.Get(int(uncompressedLength))[:0])
	if err == nil && len(payload) != int(uncompressedLength) {
		err = fmt.Errorf("the frame has %d bytes, expected %d", len(payload), uncompressedLength)
	}
	return payload, err
}
