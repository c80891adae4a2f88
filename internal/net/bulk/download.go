package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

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
		if err := c.runTransfer(ctx, c.downloads.addFlow(getPriority), &download{requests: requests[:end], nextIndex: start, deliver: deliver}); err != nil {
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

// download fetches requests[nextIndex:].
type download struct {
	requests  []*api.ChunkRequest
	nextIndex int
	deliver   func(index int, chunk *api.EncodedChunk) error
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
	requests := &requestSender{flow: a.flow, next: &api.ReadChunksRequest{FormatVersion: api.FormatVersion, Chunks: d.requests[d.nextIndex:]}}
	requests.next.ContinuesPack, _ = a.client.recentPacks.ContainsOrAdd(d.getPackID(), struct{}{})
	frames := &frameReader{download: d, attempt: a}
	defer frames.close()
	datagrams := d.startDatagramReader(a)
	if datagrams != nil {
		requests.next.Datagrams = datagrams.receiver.Offer
	}
	err := runStream(a, a.connection.blob.ReadChunks,
		requests.sendGrant,
		func(response *api.ReadChunksResponse) error {
			defer bufferpool.Put(response.Frame)
			switch {
			case response.TotalBytes == 0:
				requests.handleHeartbeat()
				return nil
			case response.Datagrams != nil && datagrams != nil:
				missingShards, err := datagrams.receiver.AddReport(a.ctx, response)
				requests.sendMissing(missingShards)
				return err
			}
			// The hub node has not accepted the offer.
			err := datagrams.close()
			if datagrams = nil; err != nil {
				return err
			}
			return frames.addResponse(response)
		})
	if err = cmp.Or(datagrams.close(), err); d.nextIndex == len(d.requests) {
		return nil
	}
	return err
}

// requestSender serializes the requests of one stream.
type requestSender struct {
	flow *flow

	mutex        sync.Mutex
	stream       api.Blob_ReadChunksClient
	next         *api.ReadChunksRequest
	isBackground bool // as the hub was last told
}

func (r *requestSender) sendGrant(stream api.Blob_ReadChunksClient, grantedBytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream, r.next.GrantedBytes = stream, uint32(grantedBytes)
	return r.sendLocked()
}

// sendMissing follows a grant. A failure aborts the stream, whose Recv returns the cause.
func (r *requestSender) sendMissing(shards []uint32) {
	if len(shards) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.next.MissingShards = shards
		_ = r.sendLocked()
	}
}

// handleHeartbeat keeps a download that the hub has not loaded yet from delaying a reader. No grant may follow that would carry its new priority.
func (r *requestSender) handleHeartbeat() {
	isAwaited := r.flow.isAwaited()
	r.flow.scheduler.update(func() { r.flow.isDeferred = !isAwaited })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAwaited && r.isBackground {
		_ = r.sendLocked() // as in sendMissing
	}
}

func (r *requestSender) sendLocked() error {
	request := r.next
	request.IsBackground, request.DatagramRate = !r.flow.isAwaited(), uint32(maxGain*float64(r.flow.scheduler.publishedCapacity.Load()))
	r.next, r.isBackground = &api.ReadChunksRequest{GrantedBytes: request.GrantedBytes}, request.IsBackground
	return r.stream.Send(request)
}

// frameReader delivers the chunks in a stream's frames.
type frameReader struct {
	download      *download
	attempt       *attempt
	undecoded     []byte // an incomplete chunk, with room for the next frame
	receivedBytes int
}

// addResponse returns io.EOF after the last chunk.
func (r *frameReader) addResponse(response *api.ReadChunksResponse) error {
	if r.receivedBytes += len(response.Frame); r.receivedBytes > int(response.TotalBytes) || response.TotalBytes > maxResponseBytes {
		return fmt.Errorf("received %d of total_bytes %d; the limit is %d", r.receivedBytes, response.TotalBytes, maxResponseBytes)
	}
	a := r.attempt
	if response.WindowBytes > 0 {
		a.connection.recordHubWindow(response.WindowBytes)
		a.flow.updateWindow(a.connection)
	}
	a.flow.recordProgress(r.receivedBytes, int(response.TotalBytes))
	if r.undecoded == nil {
		r.undecoded = bufferpool.Get(chunk.MaxSize + 2*frameBytes)[:0]
	}
	r.undecoded = append(r.undecoded, response.Frame...)
	rest, err := r.download.deliverChunks(r.undecoded)
	r.undecoded = append(r.undecoded[:0], rest...)
	return err
}

func (r *frameReader) close() { bufferpool.Put(r.undecoded) }

// deliverChunks delivers the complete chunks at the start of a partial ChunkList, and returns the rest. It returns
// io.EOF after the last chunk.
func (d *download) deliverChunks(rest []byte) ([]byte, error) {
	for d.nextIndex < len(d.requests) {
		var encoded *api.EncodedChunk
		var err error
		if encoded, rest, err = wire.ConsumeChunk(rest); errors.Is(err, io.ErrUnexpectedEOF) {
			return rest, nil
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
	return rest, io.EOF
}
