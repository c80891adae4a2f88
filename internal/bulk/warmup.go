package bulk

import (
	"context"
	"time"

	"leasefs/api"
)

const (
	warmUpCheckInterval = time.Second
	warmUpTimeout       = 20 * time.Second
	// minWarmUpInterval bounds the padding of a connection that is replaced often.
	minWarmUpInterval = 5 * time.Minute
)

// runWarmUps takes each new connection through TCP's slow start while no download needs the link. A reader
// would otherwise wait for it: seven round trips for 1 MiB. Padding is not scheduled, because the pacer
// would take slow start for a slow link.
func (c *Client) runWarmUps() {
	select {
	case <-c.useSignal:
	case <-c.lifetime.Done():
	}
	warmUpTimes := make([]time.Time, len(c.connections))
	for sleep(c.lifetime, warmUpCheckInterval) == nil {
		for index, cold := range c.connections {
			usage := cold.GetUsage()
			targetBytes := min(warmBytes, uint64(c.downloads.getCapacity()*usage.MinRoundTrip.Seconds()))
			if 2*(initialWindowBytes+usage.ReceivedBytes) < targetBytes && time.Since(warmUpTimes[index]) > minWarmUpInterval && c.downloads.isIdle() {
				warmUpTimes[index] = time.Now()
				c.downloadPadding(cold.blob, uint32(targetBytes))
			}
		}
	}
}

// downloadPadding ignores errors, since they affect only speed.
func (c *Client) downloadPadding(blob api.BlobClient, byteCount uint32) {
	ctx, cancel := context.WithTimeout(c.lifetime, warmUpTimeout)
	defer cancel()
	if _, err := blob.ReadPadding(ctx, &api.ReadPaddingRequest{ByteCount: byteCount}); err != nil {
		c.logger.Debug("cannot warm up a bulk connection", "error", err)
	}
}
