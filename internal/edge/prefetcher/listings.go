package prefetcher

import (
	"time"

	"leasefs/internal/edge/prefetch"
)

// listingLifetime bounds for how long a plan misses a change that is not another office's change in a project.
const listingLifetime = time.Minute

// listingCache spares each plan decoding the entries that the previous ones have read.
type listingCache struct {
	listings   map[string]prefetch.Listing // by directory ID; only the sweep uses it, also without the mutex
	staleIDs   map[string]bool             // nil while listings is
	expiryTime time.Duration
}

// refresh returns the listings that are still valid, to which the sweep adds.
func (c *listingCache) refresh(now time.Duration) map[string]prefetch.Listing {
	if c.expire(now) == 0 {
		*c = listingCache{map[string]prefetch.Listing{}, map[string]bool{}, now + listingLifetime}
	}
	for directoryID := range c.staleIDs {
		delete(c.listings, directoryID)
	}
	clear(c.staleIDs)
	return c.listings
}

// expire frees the listings when their time is over, and returns their remaining time.
func (c *listingCache) expire(now time.Duration) time.Duration {
	if now >= c.expiryTime {
		*c = listingCache{}
	}
	return max(c.expiryTime-now, 0)
}

func (c *listingCache) invalidate(directoryID string) {
	if c.staleIDs != nil {
		c.staleIDs[directoryID] = true
	}
}
