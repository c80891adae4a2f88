package bulk

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
)

const (
	warmUpCheckInterval = time.Second
	warmUpTimeout       = 20 * time.Second
	// A window grows little during loss recovery, so a warm-up may have to be repeated.
	maxWarmUpCount = 3
	// minWarmUpInterval bounds the padding of a connection that is replaced often.
	minWarmUpInterval = 5 * time.Minute
	classPadding      = packstore.ClassPrefetch + 1
)

// StartWarmUps prepares the connections for downloads from now on. A standby has no need to call it.
func (c *Client) StartWarmUps() { c.warmUpOnce.Do(func() { close(c.warmUpSignal) }) }

// runWarmUps takes a connection through TCP's slow start whenever it is new. A reader would otherwise wait for
// that: seven round trips for 1 MiB. The padding also shows the pacer the capacity of the link.
func (c *Client) runWarmUps(cold *connection) {
	select {
	case <-c.warmUpSignal:
	case <-c.lifetime.Done():
	}
	for pause := warmUpCheckInterval; channel.Sleep(c.lifetime, pause) == nil; {
		pause = warmUpCheckInterval
		for range maxWarmUpCount {
			usage := cold.GetUsage()
			if c.downloads.estimateSlowStartWindow(cold, usage) == 0 {
				break
			}
			pause = minWarmUpInterval
			if err := c.downloadPadding(cold, c.downloads.computeWarmBytes(usage)*3/2); err != nil {
				c.logger.Debug("cannot warm up a bulk connection", "error", err)
			}
		}
	}
}

// downloadPadding makes one call for each grant.
func (c *Client) downloadPadding(cold *connection, totalBytes int) error {
	ctx, cancel := context.WithTimeout(c.lifetime, warmUpTimeout)
	defer cancel()
	f := c.downloads.addFlow(func() packstore.Priority {
		return packstore.Priority{Class: classPadding, RemainingBytes: uint64(cold.index)}
	})
	defer f.close()
	f.restart(totalBytes)
	defer f.restart(0)
	f.assignConnection(cold)
	channel.Notify(c.startSignal)
	var mutex sync.Mutex // guards receivedBytes
	receivedBytes := 0
	calls, callCtx := errgroup.WithContext(ctx)
	for requestedBytes := 0; requestedBytes < totalBytes; {
		grantedBytes, err := f.takeGrant(callCtx)
		if err != nil {
			return cmp.Or(calls.Wait(), err)
		}
		byteCount := min(grantedBytes, totalBytes) - requestedBytes
		requestedBytes += byteCount
		calls.Go(func() error {
			if _, err := cold.blob.ReadPadding(callCtx, &api.ReadPaddingRequest{ByteCount: uint32(byteCount)}); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			receivedBytes += byteCount
			f.recordProgress(receivedBytes, totalBytes)
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	response, err := cold.blob.ReadPadding(ctx, &api.ReadPaddingRequest{})
	cold.recordHubWindow(response.GetWindowBytes())
	return err
}
