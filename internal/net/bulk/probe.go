package bulk

import (
	"context"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/channel"
)

const (
	probeInterval = 20 * time.Millisecond
	// Probes continue for probeLinger after the last transfer, so that the next one finds the base delay known.
	probeLinger, lingerInterval = time.Second, 100 * time.Millisecond
)

// runProber measures the link's queues while there are transfers. Without replies the pacers keep their rates.
func (c *Client) runProber(blob api.BlobClient) {
	for {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.startSignal:
		}
		if err := c.probeUntilIdle(blob); err != nil {
			if !c.isIdle() {
				channel.Notify(c.startSignal)
			}
			_ = channel.Sleep(c.lifetime, retryDelay) // the loop sees the end of the lifetime
		}
	}
}

func (c *Client) isIdle() bool { return c.uploads.isIdle() && c.downloads.isIdle() }

func (c *Client) probeUntilIdle(blob api.BlobClient) error {
	ctx, cancel := context.WithCancelCause(c.lifetime)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer cancel(nil)
	stream, err := blob.MeasureDelay(ctx)
	if err != nil {
		return err
	}
	c.uploads.resetDelays()
	c.downloads.resetDelays()
	receiver.Go(func() {
		for {
			probe, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			now, sendTime, hubTime := time.Since(c.startTime), time.Duration(probe.FilerTime), time.Duration(probe.HubTime)
			c.uploads.addSample(delaySample{sendTime, now, hubTime - sendTime, probe.UploadBytes})
			c.downloads.addSample(delaySample{sendTime, now, now - hubTime, probe.DownloadBytes})
		}
	})
	for busyTime := time.Since(c.startTime); time.Since(c.startTime)-busyTime < probeLinger; {
		probe := &api.DelayProbe{UploadBytes: c.uploads.updateRate(), DownloadBytes: c.downloads.updateRate(), FilerTime: int64(time.Since(c.startTime))}
		if err := stream.Send(probe); err != nil {
			return err
		}
		if err := channel.Sleep(ctx, probeInterval); err != nil {
			return err
		}
		if c.isIdle() {
			select {
			case <-c.startSignal:
			case <-time.After(lingerInterval - probeInterval):
				continue
			}
		}
		busyTime = time.Since(c.startTime)
	}
	return nil
}
