package transport

import (
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/net/wire"
)

// maxHeaderBytes limits the metadata of a request. gRPC's default is 16 MiB for each call.
const maxHeaderBytes = 16 << 10

// boundedCodec is gRPC's codec with a limit on the memory of a decoded message.
type boundedCodec struct{ encoding.CodecV2 }

var codec = boundedCodec{encoding.GetCodecV2(protocodec.Name)}

// gRPC clears a pooled buffer whole, and its default pool has no size between 32 KiB and 1 MiB.
func init() {
	experimental.SetDefaultBufferPool(mem.NewTieredBufferPool(256, 4<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20))
}

// Unmarshal puts the frame of a bulk transfer in a buffer of package bufferpool.
func (boundedCodec) Unmarshal(data mem.BufferSlice, message any) (err error) {
	switch message := message.(type) {
	case *api.PutPackRequest:
		message.Frame, err = unmarshalFrame(data, message)
	case *api.ReadChunksResponse:
		message.Frame, err = unmarshalFrame(data, message)
	default:
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		err = wire.Unmarshal(buffer.ReadOnlyData(), message.(proto.Message))
	}
	return err
}

func unmarshalFrame(data mem.BufferSlice, message proto.Message) (frame []byte, err error) {
	buffer := bufferpool.Get(data.Len())
	data.CopyTo(buffer)
	frame, err = wire.UnmarshalBorrowing(buffer, message, message.ProtoReflect().Descriptor().Fields().ByName("frame").Number())
	return append(buffer[:0], frame...), err
}

// unmarshalResponse puts the chunks from the partner's cache in buffers of package bufferpool.
func unmarshalResponse(encoded []byte, message proto.Message) (err error) {
	response, _ := message.(*api.SegmentResponse)
	if response == nil {
		return wire.Unmarshal(encoded, message)
	}
	response.Chunks, err = wire.UnmarshalPooling(encoded, response, response.ProtoReflect().Descriptor().Fields().ByName("chunks").Number(), chunk.MaxPackChunkCount)
	return err
}
