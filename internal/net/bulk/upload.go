package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/packstore"
	"leasefs/internal/net/wire"
)

// frameBytes bounds an upload frame. The hub acknowledges each frame.
const frameBytes = 64 << 10

// PutPack implements packstore.Client. A failed attempt restarts the pack, because another hub node
// has none of its frames.
func (c *Client) PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk, getPriority packstore.PriorityFunc) error {
	if len(chunks) == 0 {
		return fmt.Errorf("upload pack %s: it has no chunks", packID)
	}
	pack := &upload{packID: packID, chunks: chunks, size: proto.Size(&api.ChunkList{Chunks: chunks}), onSent: func() { packstore.RunSendHook(ctx) }}
	if err := c.runTransfer(ctx, c.uploads.addFlow(getPriority), pack); err != nil {
		return fmt.Errorf("upload pack %s: %w", packID, err)
	}
	return nil
}

type upload struct {
	packID string
	chunks []*api.EncodedChunk
	size   int // of their ChunkList
	onSent func()
}

func (u *upload) getSize() int { return u.size }

func (u *upload) getPackID() string { return u.packID }

func (u *upload) runAttempt(a *attempt) error {
	message, err := wire.MarshalChunks(u.chunks) // only while the pack is being sent
	if err != nil {
		return permanentError{err}
	}
	defer func() { bufferpool.Put(message) }()
	sentBytes := 0
	err = runStream(a, a.connection.blob.PutPack,
		func(stream api.Blob_PutPackClient, grantedBytes int) error {
			for grantedBytes = min(grantedBytes, u.size); sentBytes < grantedBytes; {
				request := &api.PutPackRequest{Frame: message[sentBytes:min(grantedBytes, sentBytes+frameBytes)], IsAwaited: a.flow.isAwaited()}
				if sentBytes == 0 {
					request.FormatVersion, request.PackId, request.TotalBytes = api.FormatVersion, u.packID, uint32(u.size)
				}
				if err := stream.Send(request); err != nil {
					return err
				}
				if sentBytes += len(request.Frame); sentBytes == u.size {
					bufferpool.Put(message)
					message = nil
					u.onSent()
				}
			}
			return nil
		},
		func(response *api.PutPackResponse) error {
			a.flow.recordProgress(int(response.ReceivedBytes), u.size)
			return nil
		})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
