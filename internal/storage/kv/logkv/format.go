package logkv

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"leasefs/internal/storage/kv"
)

// A log file is a sequence of entries, each padded to pageBytes. An entry is a header and one batch. A write of the
// batch is a byte that is 1 for a deletion, then its key, end and value, each preceded by its length as a varint.
const (
	pageBytes   = 4096
	headerBytes = 44
	// fileSuffix and positionKey carry the format version.
	fileSuffix = ".log1"
	// positionKey holds the position of the next entry in the underlying store. It is above all keys of the users.
	positionKey = "\xff\xfflog1"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// position identifies an entry, so that none is mistaken for it in a recycled file or inside a payload.
type position struct {
	LogID                        uint64 // random
	FileNumber, Offset, Sequence uint64
}

type header struct {
	Position  position
	Length    uint32 // of the encoded batch
	Checksums checksums
}

// checksums are CRC-32Cs of the two parts of an encoded batch. They are separate because the other filer can repair a payload.
type checksums struct{ Records, Payloads uint32 }

func isPayload(write kv.Write) bool {
	return !write.Delete && strings.HasPrefix(write.Key, kv.PayloadPrefix)
}

// computeChecksums requires that body is the encoding of batch.
func computeChecksums(body []byte, batch []kv.Write) (result checksums) {
	for _, write := range batch {
		encoded := body[:computeEncodedSize(write)]
		if body = body[len(encoded):]; isPayload(write) {
			result.Payloads, encoded = crc32.Update(result.Payloads, castagnoli, write.Value), encoded[:len(encoded)-len(write.Value)]
		}
		result.Records = crc32.Update(result.Records, castagnoli, encoded)
	}
	return result
}

// location is where a payload is in the log.
type location struct{ FileNumber, Offset, Length uint64 }

func appendFixed[T position | header | location](buffer []byte, value T) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, value) // these types have a fixed size
	return buffer
}

func decodeFixed[T position | header | location](data []byte) (value T, isValid bool) {
	_, err := binary.Decode(data, binary.LittleEndian, &value)
	return value, err == nil
}

func computeEncodedSize(write kv.Write) uint64 {
	return uint64(1 + protowire.SizeBytes(len(write.Key)) + protowire.SizeBytes(len(write.End)) + protowire.SizeBytes(len(write.Value)))
}

func roundUpToPage(length int) int { return (length + pageBytes - 1) / pageBytes * pageBytes }

// appendEntry requires an empty buffer.
func appendEntry(buffer []byte, entryPosition position, batch []kv.Write) []byte {
	byteCount := headerBytes
	for _, write := range batch {
		byteCount += int(computeEncodedSize(write))
	}
	buffer = slices.Grow(buffer, roundUpToPage(byteCount))[:headerBytes]
	for _, write := range batch {
		buffer = append(buffer, byte(protowire.EncodeBool(write.Delete)))
		buffer = protowire.AppendBytes(protowire.AppendString(protowire.AppendString(buffer, write.Key), write.End), write.Value)
	}
	body := buffer[headerBytes:]
	appendFixed(buffer[:0], header{entryPosition, uint32(len(body)), computeChecksums(body, batch)})
	return append(buffer, make([]byte, roundUpToPage(len(buffer))-len(buffer))...)
}

type entry struct {
	position          position
	batch             []kv.Write
	encoded           []byte // with the padding
	hasDamagedPayload bool
}

// decodeEntry returns false unless data starts with an entry whose records are intact.
func decodeEntry(data []byte, logID uint64) (decoded entry, isValid bool) {
	start, isValid := decodeFixed[header](data)
	size := roundUpToPage(headerBytes + int(start.Length))
	if !isValid || start.Position.LogID != logID || size > len(data) {
		return entry{}, false
	}
	body := data[headerBytes:][:start.Length]
	decoded = entry{position: start.Position, encoded: data[:size]}
	for len(body) > 0 {
		isDeletion := body[0] == 1
		body = body[1:]
		var fields [3][]byte
		for index := range fields {
			field, length := protowire.ConsumeBytes(body)
			if length < 0 {
				return entry{}, false
			}
			fields[index], body = field, body[length:]
		}
		decoded.batch = append(decoded.batch, kv.Write{Delete: isDeletion, Key: string(fields[0]), End: string(fields[1]), Value: fields[2]})
	}
	actual := computeChecksums(data[headerBytes:], decoded.batch)
	decoded.hasDamagedPayload = actual.Payloads != start.Checksums.Payloads
	return decoded, actual.Records == start.Checksums.Records
}
