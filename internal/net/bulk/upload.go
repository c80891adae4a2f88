package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"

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
	message, err := wire.MarshalChunks(chunks)
	defer bufferpool.Put(message)
	if err == nil {
		err = c.runTransfer(ctx, c.uploads.addFlow(getPriority), &upload{packID: packID, message: message, onSent: func() { packstore.RunSendHook(ctx) }})
	}
	if err != nil {
		return fmt.Errorf("upload pack %s: %w", packID, err)
	}
	return nil
}

type upload struct {
	packID  string
	message []byte // an encoded ChunkList
	onSent  func()
}

func (u *upload) getSize() int { return len(u.message) }

func (u *upload) runAttempt(a *attempt) error {
	sentBytes := 0
	err := runStream(a, a.connection.blob.PutPack,
		func(stream api.Blob_PutPackClient, grantedBytes int) error {
			for grantedBytes = min(grantedBytes, len(u.message)); sentBytes < grantedBytes; {
				request := &api.PutPackRequest{Frame: u.message[sentBytes:min(grantedBytes, sentBytes+frameBytes)], IsAwaited: a.flow.isAwaited()}
				if sentBytes == 0 {
					request.FormatVersion, request.PackId, request.TotalBytes = api.FormatVersion, u.packID, uint32(len(u.message))
				}
				if err := stream.Send(request); err != nil {
					return err
				}
				if sentBytes += len(request.Frame); sentBytes == len(u.message) {
					u.onSent()
				}
			}
			return nil
		},
		func(response *api.PutPackResponse) error {
			a.flow.recordProgress(int(response.ReceivedBytes), len(u.message))
			return nil
		})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
