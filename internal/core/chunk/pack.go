package chunk

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

// A pack starts with its index, so one ranged read locates every chunk. Integers are little-endian.
//
//	header: "LFSP", version uint32, chunk count uint32
//	entry:  hash [32]byte, length uint32, stored length uint32, encoding uint8
//	        CRC-32C of the header and the entries, uint32
//	data:   the encoded chunks, in entry order
const (
	// MaxPackSize bounds the total uncompressed length of a pack's chunks.
	MaxPackSize = 16 << 20
	// MaxPackChunkCount bounds the chunks of a pack.
	MaxPackChunkCount = 1024
	// MaxPackIndexSize is the length of a prefix that holds any pack's index.
	MaxPackIndexSize = packHeaderSize + MaxPackChunkCount*packEntrySize + crc32.Size

	packMagic      = "LFSP\x01\x00\x00\x00"
	packHeaderSize = len(packMagic) + 4
	packEntrySize  = sha256.Size + 9
	maxRefSize     = 72 // of an encoded ChunkRef without hints
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// PackEntry locates a chunk in a pack.
type PackEntry struct {
	Hash         Hash
	Length       uint32
	Offset       uint32 // from the start of the pack
	StoredLength uint32
	Encoding     api.ChunkEncoding
}

// NewChunk returns the entry's chunk, given the StoredLength bytes at Offset. Decode verifies it.
func (e PackEntry) NewChunk(stored []byte) *api.EncodedChunk {
	return &api.EncodedChunk{Hash: e.Hash[:], Length: e.Length, Encoding: e.Encoding, Data: stored}
}

// EncodePack returns the pack of chunks, none of which may be a delta, in a buffer of package bufferpool. It does not verify hashes.
func EncodePack(chunks []*api.EncodedChunk) ([]byte, error) {
	length, storedLength := 0, 0
	for _, encoded := range chunks {
		if len(encoded.GetHash()) != sha256.Size || !isStorable(encoded.Encoding) || len(encoded.Data) > MaxSize {
			return nil, fmt.Errorf("%w: chunk %x with encoding %s and %d bytes cannot be stored",
				ErrCorrupt, encoded.GetHash(), encoded.GetEncoding(), len(encoded.GetData()))
		}
		length += int(encoded.Length)
		storedLength += len(encoded.Data)
	}
	if len(chunks) > MaxPackChunkCount || length > MaxPackSize {
		return nil, fmt.Errorf("pack of %d chunks and %d bytes exceeds the limits %d and %d",
			len(chunks), length, MaxPackChunkCount, MaxPackSize)
	}
	pack := bufferpool.Get(packHeaderSize + len(chunks)*packEntrySize + crc32.Size + storedLength)[:0]
	pack = binary.LittleEndian.AppendUint32(append(pack, packMagic...), uint32(len(chunks)))
	for _, encoded := range chunks {
		pack = binary.LittleEndian.AppendUint32(append(pack, encoded.Hash...), encoded.Length)
		pack = append(binary.LittleEndian.AppendUint32(pack, uint32(len(encoded.Data))), byte(encoded.Encoding))
	}
	pack = binary.LittleEndian.AppendUint32(pack, crc32.Checksum(pack, castagnoli))
	for _, encoded := range chunks {
		pack = append(pack, encoded.Data...)
	}
	return pack, nil
}

// MeasurePackIndex returns the length of the index that a pack's header announces, which DecodePackIndex has yet to verify.
func MeasurePackIndex(prefix []byte) int {
	if len(prefix) < packHeaderSize {
		return 0
	}
	return packHeaderSize + int(min(binary.LittleEndian.Uint32(prefix[len(packMagic):]), MaxPackChunkCount))*packEntrySize + crc32.Size
}

// DecodePackIndex decodes a whole pack's index, or that of its first MaxPackIndexSize bytes.
func DecodePackIndex(prefix []byte) ([]PackEntry, error) {
	if len(prefix) < packHeaderSize || string(prefix[:len(packMagic)]) != packMagic {
		return nil, fmt.Errorf("%w: pack does not start with %q", ErrCorrupt, packMagic)
	}
	count := int(binary.LittleEndian.Uint32(prefix[len(packMagic):]))
	end := packHeaderSize + count*packEntrySize
	if count > MaxPackChunkCount || len(prefix) < end+crc32.Size ||
		crc32.Checksum(prefix[:end], castagnoli) != binary.LittleEndian.Uint32(prefix[end:]) {
		return nil, fmt.Errorf("%w: pack index of %d chunks is truncated or fails its checksum", ErrCorrupt, count)
	}
	entries := make([]PackEntry, count)
	offset := uint32(end + crc32.Size)
	for index := range entries {
		field := prefix[packHeaderSize+index*packEntrySize:]
		entry := PackEntry{
			Hash: Hash(field), Offset: offset,
			Length:       binary.LittleEndian.Uint32(field[sha256.Size:]),
			StoredLength: binary.LittleEndian.Uint32(field[sha256.Size+4:]),
			Encoding:     api.ChunkEncoding(field[sha256.Size+8]),
		}
		if entry.Length > MaxSize || entry.StoredLength > MaxSize || !isStorable(entry.Encoding) {
			return nil, fmt.Errorf("%w: pack entry %d is %+v", ErrCorrupt, index, entry)
		}
		entries[index] = entry
		offset += entry.StoredLength
	}
	return entries, nil
}

func isStorable(encoding api.ChunkEncoding) bool {
	return encoding == api.ChunkEncoding_CHUNK_ENCODING_RAW || encoding == api.ChunkEncoding_CHUNK_ENCODING_ZSTD
}
