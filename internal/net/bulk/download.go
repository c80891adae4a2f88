package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/net/wire"
)

const (
	// chunkOverheadBytes bounds the encoded size of a chunk's metadata, without its bases.
	chunkOverheadBytes = 64
	// Until the hub announces the size, a delta is estimated at 1/deltaSizeDivisor of its chunk, and an index
	// chunk, whose reference has the length of the file bytes beneath it, at indexChunkBytes.
	deltaSizeDivisor = 8
	indexChunkBytes  = 8 << 10
	maxResponseBytes = 2 * chunk.MaxPackSize
)

// ReadChunks implements packstore.Client. A failed attempt resumes at the first undelivered chunk.
func (c *Client) ReadChunks(ctx context.Context, requests []*api.ChunkRequest, getPriority packstore.PriorityFunc,
	deliver func(index int, chunk *api.EncodedChunk) error,
) error {
	if c.measureOutage != nil && c.measureOutage() >= stallTimeout {
		return fmt.Errorf("download %d chunks: %w", len(requests), errStalled)
	}
	// The hub bounds the chunks and the bytes of one stream.
	for start, end := 0, 0; start < len(requests); start = end {
		for byteCount := 0; end < len(requests) && end-start < chunk.MaxPackChunkCount; end++ {
			if byteCount += getMaxLength(requests[end]); byteCount > chunk.MaxPackSize {
				break
			}
		}
		err := c.downloadWithCopy(ctx, requests[start:end], getPriority, func(index int, encoded *api.EncodedChunk) error {
			return deliver(start+index, encoded)
		})
		if err != nil {
			return fmt.Errorf("download %d chunks: %w", len(requests), err)
		}
	}
	return nil
}

func getMaxLength(request *api.ChunkRequest) int {
	return int(min(request.GetChunk().GetLength(), chunk.MaxSize))
}

func estimateSize(request *api.ChunkRequest) int {
	length := getMaxLength(request)
	if request.GetChunk().GetLength() > chunk.MaxSize {
		length = indexChunkBytes
	}
	if len(request.GetBases()) > 0 {
		length /= deltaSizeDivisor
	}
	return length + chunkOverheadBytes
}

type deliverFunc = func(index int, chunk *api.EncodedChunk) error

// download fetches requests[nextIndex:].
type download struct {
	requests    []*api.ChunkRequest
	nextIndex   int
	deliver     deliverFunc
	onLastGrant func(*attempt) // optional
}

func (d *download) getSize() int {
	size := 0
	for _, request := range d.requests[d.nextIndex:] {
		size += estimateSize(request)
	}
	return size
}

func (d *download) getPackID() string { return d.requests[d.nextIndex].GetChunk().GetPackId() }

func (d *download) runAttempt(a *attempt) error {
	request := &api.ReadChunksRequest{FormatVersion: api.FormatVersion, Chunks: d.requests[d.nextIndex:]}
	request.ContinuesPack, _ = a.client.recentPacks.ContainsOrAdd(d.getPackID(), struct{}{})
	buffer := bufferpool.Get(chunk.MaxSize + 2*frameBytes) // holds an incomplete chunk and the next frame
	defer bufferpool.Put(buffer)
	undecoded := buffer[:0]
	receivedBytes := 0
	err := runStream(a, a.connection.blob.ReadChunks,
		func(stream api.Blob_ReadChunksClient, grantedBytes int) error {
			request.GrantedBytes, request.IsBackground = uint32(grantedBytes), !a.flow.isAwaited()
			err := stream.Send(request)
			request = &api.ReadChunksRequest{}
			if grantedBytes == unlimitedGrant && d.onLastGrant != nil {
				d.onLastGrant(a)
			}
			return err
		},
		func(response *api.ReadChunksResponse) (err error) {
			defer bufferpool.Put(response.Frame)
			if response.TotalBytes == 0 {
				return nil
			}
			if receivedBytes += len(response.Frame); receivedBytes > int(response.TotalBytes) || response.TotalBytes > maxResponseBytes {
				return fmt.Errorf("received %d of total_bytes %d; the limit is %d", receivedBytes, response.TotalBytes, maxResponseBytes)
			}
			if response.WindowBytes > 0 {
				a.connection.recordHubWindow(response.WindowBytes)
				a.flow.updateWindow(a.connection)
			}
			a.flow.recordProgress(receivedBytes, int(response.TotalBytes))
			undecoded, err = d.deliverChunks(append(undecoded, response.Frame...))
			if err == nil && d.nextIndex == len(d.requests) {
				return io.EOF
			}
			return err
		})
	if d.nextIndex == len(d.requests) {
		return nil
	}
	return err
}

// deliverChunks delivers the complete chunks at the start of a partial ChunkList, and moves the rest to that start.
func (d *download) deliverChunks(undecoded []byte) ([]byte, error) {
	rest := undecoded
	for d.nextIndex < len(d.requests) {
		var encoded *api.EncodedChunk
		var err error
		if encoded, rest, err = wire.ConsumeChunk(rest); errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("decode chunk list: %w", err)
		}
		if encoded != nil {
			if err := d.deliver(d.nextIndex, encoded); err != nil {
				return nil, permanentError{err}
			}
			d.nextIndex++
		}
	}
	return append(undecoded[:0], rest...), nil
}
