package blob

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/net/datagram"
)

const (
	// A shard is reported on the stream within reportDelay, so the filer notices a path that drops every packet.
	reportDelay = 100 * time.Millisecond
	// maxRepairCount exceeds the data shards of any message.
	maxRepairCount = datagram.MaxMessageBytes/datagram.ShardBytes + 2
)

// datagramStream serves a ReadChunks call whose DatagramOffer was accepted.
type datagramStream struct {
	stream   api.Blob_ReadChunksServer
	requests *receiver[api.ReadChunksRequest]
	sender   *datagram.Sender
	// acquireBytes is that of the egressLimiter.
	acquireBytes func(maxBytes int) (int, error)

	reportTimer <-chan time.Time // nil while all sent shards are reported
	repairCount int
}

// run returns when the filer ends the stream.
func (d *datagramStream) run(request *api.ReadChunksRequest) (err error) {
	if request.GrantedBytes < datagram.ShardBytes {
		err = d.sendReport(nil, nil) // it announces the size
	}
	for err == nil {
		if request == nil {
			err = d.sendReport(nil, nil)
		} else if err = d.sendRepairs(request.MissingShards); err == nil {
			err = d.sendGranted(request)
		}
		if err == nil {
			request, err = d.requests.receiveUntil(d.reportTimer)
		}
	}
	return err
}

func (d *datagramStream) sendGranted(request *api.ReadChunksRequest) (err error) {
	end := min(d.sender.GetShardCount(), int(request.GrantedBytes/datagram.ShardBytes))
	for acquiredBytes := 0; d.sender.SentCount < end && err == nil; acquiredBytes -= datagram.ShardBytes {
		if acquiredBytes <= 0 {
			byteCount, err := d.acquireBytes((end-d.sender.SentCount)*datagram.ShardBytes - acquiredBytes)
			if err != nil {
				return err
			}
			acquiredBytes += byteCount
		}
		if err := d.sender.SendNext(d.stream.Context(), request.DatagramRate); err != nil {
			return err
		}
		if d.reportTimer == nil {
			d.reportTimer = time.After(reportDelay)
		}
		select {
		case <-d.reportTimer:
			err = d.sendReport(nil, nil)
		default:
			if d.sender.SentCount == d.sender.GetShardCount() {
				err = d.sendReport(nil, nil)
			}
		}
	}
	return err
}

func (d *datagramStream) sendRepairs(missingShards []uint32) error {
	if d.repairCount += len(missingShards); d.repairCount > d.sender.SentCount {
		return fmt.Errorf("%w: %d shards are missing of %d that were sent", errInvalidRequest, d.repairCount, d.sender.SentCount)
	}
	for indexes := range slices.Chunk(missingShards, frameBytes/datagram.ShardBytes) {
		var frame []byte
		for _, index := range indexes {
			shard, err := d.sender.GetRepair(index)
			if err != nil {
				return fmt.Errorf("%w: %w", errInvalidRequest, err)
			}
			frame = append(frame, shard...)
		}
		if err := d.sendReport(indexes, frame); err != nil {
			return err
		}
	}
	return nil
}

func (d *datagramStream) sendReport(repairedShards []uint32, frame []byte) error {
	d.reportTimer = nil
	return d.stream.Send(&api.ReadChunksResponse{
		TotalBytes: uint32(d.sender.MessageBytes), Frame: frame,
		Datagrams: &api.DatagramReport{ParityCount: uint32(d.sender.ParityCount), SentCount: uint32(d.sender.SentCount), RepairedShards: repairedShards},
	})
}
