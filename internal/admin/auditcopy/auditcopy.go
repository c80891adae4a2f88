// Package auditcopy keeps a copy of a hub node's audit log in the object store, for a node that loses its disk.
//
// The copy is a sequence of segments, audit/NODE/TIME. The last one is rewritten until it is full.
//
// Invariant: a segment only grows, and only the process that began it writes it.
package auditcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"leasefs/internal/core/chunk"
	"leasefs/internal/storage/objectstore"
)

const (
	segmentBytes = 1 << 20
	// maxSegmentCount is as much as a node keeps on its disk.
	maxSegmentCount = 10_000
	// maxPendingBytes bounds the memory during an outage of the store.
	maxPendingBytes = 64 << 20
)

// Copy is an io.Writer of whole lines. Write may be concurrent with the other methods, which have one caller.
type Copy struct {
	objects  objectstore.Store
	prefix   string
	firstKey string // sorts after the segments of earlier processes
	key      string // of the segment that starts with pending

	mutex        sync.Mutex
	pending      []byte
	storedBytes  int // of pending
	droppedCount int
}

// New returns a Copy that continues the segments of node.
func New(objects objectstore.Store, node string) *Copy {
	c := &Copy{objects: objects, prefix: "audit/" + node + "/"}
	c.firstKey = c.formatKey()
	c.key = c.firstKey
	return c
}

func (c *Copy) formatKey() string { return fmt.Sprintf("%s%020d", c.prefix, time.Now().UnixNano()) }

// Write never blocks. It drops lines beyond maxPendingBytes, which the next Upload reports.
func (c *Copy) Write(line []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending)+len(line) > maxPendingBytes {
		c.droppedCount++
	} else {
		c.pending = append(c.pending, line...)
	}
	return len(line), nil
}

// Upload stores the lines that have been written.
func (c *Copy) Upload(ctx context.Context) error {
	c.mutex.Lock()
	segment, isStored := c.pending, c.storedBytes == len(c.pending)
	c.mutex.Unlock()
	if isStored {
		return nil
	}
	if err := c.objects.Put(ctx, c.key, segment); err != nil {
		return err
	}
	c.mutex.Lock()
	droppedCount, isFull := c.droppedCount, len(segment) >= segmentBytes
	if c.storedBytes, c.droppedCount = len(segment), 0; isFull {
		c.key, c.pending, c.storedBytes = c.formatKey(), append([]byte(nil), c.pending[len(segment):]...), 0
	}
	c.mutex.Unlock()
	if droppedCount > 0 {
		return fmt.Errorf("%d events are only on this node's disk, because over %d bytes were waiting", droppedCount, maxPendingBytes)
	} else if !isFull {
		return nil
	}
	keys, err := c.listKeys(ctx)
	for ; err == nil && len(keys) > maxSegmentCount; keys = keys[1:] {
		err = c.objects.Delete(ctx, keys[0])
	}
	return err
}

func (c *Copy) listKeys(ctx context.Context) (keys []string, err error) {
	err = objectstore.ListPages(ctx, c.objects, c.prefix, func(page []objectstore.Object) error {
		for _, object := range page {
			keys = append(keys, object.Key)
		}
		return nil
	})
	return keys, err
}

// Download writes the lines of earlier processes to destination, oldest first. It skips the segments at damagedKeys.
func (c *Copy) Download(ctx context.Context, destination io.Writer) (damagedKeys []string, err error) {
	keys, err := c.listKeys(ctx)
	for ; err == nil && len(keys) > 0 && keys[0] < c.firstKey; keys = keys[1:] {
		var segment []byte
		if segment, err = c.objects.Get(ctx, keys[0], 0, maxPendingBytes); err == nil {
			_, err = destination.Write(segment)
		} else if errors.Is(err, chunk.ErrCorrupt) {
			damagedKeys, err = append(damagedKeys, keys[0]), nil
		}
	}
	return damagedKeys, err
}
