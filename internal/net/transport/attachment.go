package transport

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// On a direct connection, the blocks of a segment write follow the request as an attachment. They go from the caller's
// buffer to TLS, and from TLS to a pooled buffer, whereas protobuf would allocate and copy them on both sides.

const maxAttachmentBytes = 1 << 20

type attachmentBuffer = [maxAttachmentBytes]byte

var attachmentBuffers = sync.Pool{New: func() any { return new(attachmentBuffer) }}

// detachBlocks does not modify request.
func detachBlocks(request proto.Message) (rest proto.Message, attachment []byte) {
	original, _ := request.(*api.SegmentRequest)
	write := original.GetWrite()
	if len(write.GetBlocks()) == 0 || len(write.Blocks) > maxAttachmentBytes {
		return request, nil
	}
	detached, detachedWrite := copyFields(original), copyFields(write)
	detached.Operation, detachedWrite.Blocks = &api.SegmentRequest_Write{Write: detachedWrite}, nil
	return detached, write.Blocks
}

// copyFields returns a shallow copy of message.
func copyFields[Message proto.Message](message Message) Message {
	result := message.ProtoReflect().New()
	for field, value := range message.ProtoReflect().Range {
		result.Set(field, value)
	}
	return result.Interface().(Message)
}

// attachBlocks reverses detachBlocks.
func attachBlocks(request proto.Message, attachment []byte) error {
	if len(attachment) == 0 {
		return nil
	}
	segmentRequest, _ := request.(*api.SegmentRequest)
	if segmentRequest.GetWrite() == nil {
		return fmt.Errorf("a request that is no segment write has an attachment of %d bytes", len(attachment))
	}
	segmentRequest.GetWrite().Blocks = attachment
	return nil
}
