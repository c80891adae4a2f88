// Package chunk defines the formats of file content: chunks, their encodings, packs and manifests.
//
// It performs no I/O and reads no clock.
//
// Invariant: Decode returns only bytes whose SHA-256 is the chunk's hash.
package chunk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

// Limits of the formats.
const (
	// MaxSize bounds the uncompressed and the encoded size of a chunk.
	MaxSize = 256 << 10
	// MaxBaseCount bounds the bases of a delta.
	MaxBaseCount = 4

	deltaWindowSize = 2 << 20 // covers MaxBaseCount bases and the chunk
	dictionaryID    = 1
)

// ErrCorrupt reports bytes that violate a format or fail verification.
var ErrCorrupt = errors.New("corrupt content")

// Hash is the SHA-256 of an uncompressed chunk.
type Hash = [sha256.Size]byte

var sharedDecoder = newDecoder(zstd.WithDecoderConcurrency(min(runtime.GOMAXPROCS(0), 4)))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newDecoder(options ...zstd.DOption) *zstd.Decoder {
	return must(zstd.NewReader(nil, append(options,
		zstd.WithDecoderMaxMemory(deltaWindowSize), zstd.WithDecodeAllCapLimit(true))...))
}

// Encode compresses a copy of data, whose SHA-256 is hash. Incompressible data stays raw. Data is a buffer of package bufferpool.
func Encode(hash Hash, data []byte) *api.EncodedChunk {
	encoded := &api.EncodedChunk{Hash: hash[:], Length: uint32(len(data))}
	compressed := plainEncoders.compress(bufferpool.Get(len(data) + 32)[:0], data)
	defer bufferpool.Put(compressed)
	if len(compressed) < len(data)-len(data)/32 {
		encoded.Encoding, data = api.ChunkEncoding_CHUNK_ENCODING_ZSTD, compressed
	}
	encoded.Data = bufferpool.Clone(data)
	return encoded
}

// EncodeDelta returns data as a delta against bases, whose bytes are baseData, or Encode's result if the
// delta saves little.
func EncodeDelta(hash Hash, data []byte, bases []*api.ChunkRef, baseData [][]byte) *api.EncodedChunk {
	full := Encode(hash, data)
	dictionary := slices.Concat(baseData...)
	if len(bases) > MaxBaseCount || len(dictionary) == 0 {
		return full
	}
	encoders := smallDeltaEncoders
	if len(dictionary) > MaxSize {
		encoders = largeDeltaEncoders // the default level's hash table loses matches in more
	}
	delta := encoders.compress(nil, data, zstd.WithEncoderDictRaw(dictionaryID, dictionary))
	if len(delta)+len(bases)*maxRefSize > len(full.Data)-len(full.Data)/16 {
		return full
	}
	bufferpool.Put(full.Data)
	full.Encoding, full.Data, full.Bases = api.ChunkEncoding_CHUNK_ENCODING_DELTA, delta, bases
	return full
}

// Decode returns the verified bytes of encoded, in a buffer of package bufferpool. For a delta, baseData holds
// the bytes of encoded.Bases.
func Decode(encoded *api.EncodedChunk, baseData [][]byte) ([]byte, error) {
	data, err := decode(encoded, baseData)
	if err == nil && encoded.Encoding == api.ChunkEncoding_CHUNK_ENCODING_RAW {
		data = bufferpool.Clone(data)
	}
	return data, err
}

// Verify returns the error of Decode for a chunk without bases.
func Verify(encoded *api.EncodedChunk) error {
	data, err := decode(encoded, nil)
	if encoded.GetEncoding() != api.ChunkEncoding_CHUNK_ENCODING_RAW {
		bufferpool.Put(data)
	}
	return err
}

// decode returns encoded.Data itself for a raw chunk.
func decode(encoded *api.EncodedChunk, baseData [][]byte) ([]byte, error) {
	length := int(encoded.GetLength())
	if length == 0 || length > MaxSize || len(encoded.GetData()) > MaxSize || len(encoded.GetBases()) > MaxBaseCount {
		return nil, fmt.Errorf("%w: chunk has length %d, %d encoded bytes and %d bases",
			ErrCorrupt, length, len(encoded.GetData()), len(encoded.GetBases()))
	}
	data := encoded.Data
	var err error
	switch encoded.Encoding {
	case api.ChunkEncoding_CHUNK_ENCODING_RAW:
	case api.ChunkEncoding_CHUNK_ENCODING_ZSTD:
		data, err = sharedDecoder.DecodeAll(data, bufferpool.Get(length)[:0])
	case api.ChunkEncoding_CHUNK_ENCODING_DELTA:
		decoder := newDecoder(zstd.WithDecoderConcurrency(1), zstd.WithDecoderDictRaw(dictionaryID, slices.Concat(baseData...)))
		data, err = decoder.DecodeAll(data, bufferpool.Get(length)[:0])
		decoder.Close()
	default:
		err = fmt.Errorf("unknown encoding %d", encoded.Encoding)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decode chunk %x: %w", ErrCorrupt, encoded.Hash, err)
	}
	if hash := sha256.Sum256(data); len(data) != length || !bytes.Equal(hash[:], encoded.Hash) {
		return nil, fmt.Errorf("%w: chunk %x of length %d decodes to %d bytes with hash %x",
			ErrCorrupt, encoded.Hash, length, len(data), hash)
	}
	return data, nil
}
