package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
)

const (
	// maxMetadataBytes bounds the fields of a message beside its borrowed one.
	maxMetadataBytes = 1 << 10

	listChunksField, chunkDataField protowire.Number = 1, 5
)

// UnmarshalBorrowing is Unmarshal, except that it does not set the bytes field with number, and returns its value within encoded.
func UnmarshalBorrowing(encoded []byte, message proto.Message, number protowire.Number) (value []byte, err error) {
	metadata := make([]byte, 0, 64)
	for len(encoded) > 0 {
		fieldValue, fieldLength, err := consumeBytesField(encoded, number)
		switch {
		case err != nil:
			return nil, err
		case fieldValue != nil:
			value = fieldValue
		case len(metadata)+fieldLength > maxMetadataBytes:
			return nil, fmt.Errorf("the other fields than number %d of %T exceed %d bytes", number, message, maxMetadataBytes)
		default:
			metadata = append(metadata, encoded[:fieldLength]...)
		}
		encoded = encoded[fieldLength:]
	}
	return value, proto.Unmarshal(metadata, message)
}

// consumeBytesField returns the length of the first field of encoded, and its value if it is a bytes field with number.
func consumeBytesField(encoded []byte, number protowire.Number) (value []byte, fieldLength int, err error) {
	foundNumber, wireType, fieldLength := protowire.ConsumeField(encoded)
	if foundNumber == number && wireType == protowire.BytesType {
		_, _, tagLength := protowire.ConsumeTag(encoded)
		value, _ = protowire.ConsumeBytes(encoded[tagLength:])
	}
	return value[:len(value):len(value)], fieldLength, protowire.ParseError(fieldLength)
}

// ConsumeChunk decodes the first field of an encoded api.ChunkList. The chunk is nil for an unknown field, and its Data is
// within list. The error is io.ErrUnexpectedEOF only if list ends within that field.
func ConsumeChunk(list []byte) (chunk *api.EncodedChunk, rest []byte, err error) {
	value, fieldLength, err := consumeBytesField(list, listChunksField)
	if err != nil {
		return nil, list, err
	}
	if value != nil {
		chunk = &api.EncodedChunk{}
		if chunk.Data, err = UnmarshalBorrowing(value, chunk, chunkDataField); err != nil {
			return nil, list, fmt.Errorf("decode a chunk of %d bytes: %s", len(value), err.Error())
		}
	}
	return chunk, list[fieldLength:], nil
}

// MarshalChunks returns an encoded api.ChunkList in a buffer of package bufferpool.
func MarshalChunks(chunks []*api.EncodedChunk) ([]byte, error) {
	list := &api.ChunkList{Chunks: chunks}
	return proto.MarshalOptions{}.MarshalAppend(bufferpool.Get(proto.Size(list))[:0], list)
}

// UnmarshalPooling is Unmarshal, except that it does not set the repeated bytes field with number, and returns its values
// in buffers of package bufferpool.
func UnmarshalPooling(encoded []byte, message proto.Message, number protowire.Number, maxCount int) (values [][]byte, err error) {
	var otherFields []byte
	for len(encoded) > 0 {
		value, fieldLength, err := consumeBytesField(encoded, number)
		switch {
		case err != nil:
			return nil, err
		case value != nil && len(values) < maxCount:
			values = append(values, bufferpool.Clone(value))
		case value != nil:
			return nil, fmt.Errorf("field %d of %T has more than %d values", number, message, maxCount)
		default:
			otherFields = append(otherFields, encoded[:fieldLength]...)
		}
		encoded = encoded[fieldLength:]
	}
	return values, Unmarshal(otherFields, message)
}
