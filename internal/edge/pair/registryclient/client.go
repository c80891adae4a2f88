// Package registryclient makes one machine's calls to the hub's registry. It follows the locking rule of package monitor.
//
// Invariant: the caller never sees the response to a call during which the machine began to follow its partner.
package registryclient

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/pair/localstore"
	"leasefs/internal/edge/pair/monitor"
)

const (
	// CallTimeout applies to the first attempt of a call.
	CallTimeout = 3 * time.Second
	// RetryDelay follows a call that has failed.
	RetryDelay = 100 * time.Millisecond
	// HolderTimeout is how long the revision of an epoch's holder must stand still before its partner takes the epoch.
	HolderTimeout           = 4 * time.Second
	maxTimeoutDoublingCount = 6
)

// Client knows the outcome of the last call.
type Client struct {
	monitor *monitor.Monitor
	flusher *localstore.Flusher
	hub     control.Caller

	resetCount      uint64
	isUnreachable   bool
	isPackCollected bool
	// listFailureCount doubles the timeout for a page of stored records.
	listFailureCount int
}

// New returns a Client that has made no call.
func New(monitor *monitor.Monitor, flusher *localstore.Flusher, hub control.Caller) *Client {
	return &Client{monitor: monitor, flusher: flusher, hub: hub}
}

// Reset forgets the outcomes of earlier calls, and discards the responses to those in progress.
func (c *Client) Reset() {
	c.resetCount++
	c.isUnreachable, c.isPackCollected, c.listFailureCount = false, false, 0
}

// IsUnreachable reports whether the last call failed.
func (c *Client) IsUnreachable() bool { return c.isUnreachable }

// IsPackCollected reports whether the last call named a pack that garbage collection has condemned.
func (c *Client) IsPackCollected() bool { return c.isPackCollected }

// Call blocks for one call. It returns nil if the call fails, or if Reset was called or the disk hung meanwhile.
// The timeout doubles for each of failureCount, so that a call that is too large for the link ends at last.
func (c *Client) Call(request *api.RegistryRequest, failureCount int) *api.RegistryResponse {
	resetCount := c.resetCount
	var response *api.HubResponse
	var err error
	timeout := max(CallTimeout*c.monitor.RunClock().GetSlowdown(), CallTimeout<<min(failureCount, maxTimeoutDoublingCount))
	c.monitor.RunUnlocked(func() {
		response, err = control.Call(c.hub, &api.HubRequest{Body: &api.HubRequest_Registry{Registry: request}}, timeout)
	})
	if c.resetCount != resetCount || c.monitor.IsClosed() || c.flusher.IsHung() {
		return nil
	}
	if c.isPackCollected = control.GetCode(err) == api.HubError_UPLOAD_AGAIN; c.isPackCollected {
		return nil
	}
	if err != nil && !c.isUnreachable {
		c.monitor.Logger.Warn("cannot reach the registry", "error", err)
	}
	c.isUnreachable = err != nil
	return response.GetRegistry()
}

// ListRecords blocks to read the records of all sets at the hub, the oldest set first.
func (c *Client) ListRecords(epoch uint64) (stored []*api.PairRecord, isListed bool) {
	for list := (&api.RegistryList{Epoch: epoch}); ; {
		response := c.Call(&api.RegistryRequest{Body: &api.RegistryRequest_List{List: list}}, c.listFailureCount)
		if !response.GetIsAccepted() {
			c.listFailureCount++
			c.monitor.Sleep(RetryDelay)
			return nil, false
		}
		stored = append(stored, response.GetRecords()...)
		if len(response.GetCursor()) == 0 {
			return stored, true
		}
		list = &api.RegistryList{Epoch: epoch, Cursor: response.GetCursor()}
	}
}
