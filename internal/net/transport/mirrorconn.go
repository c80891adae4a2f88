package transport

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"leasefs/api"
)

const (
	// Writes are copied while their rate, with packetOverheadBytes each, stays within this token bucket.
	mirrorBytesPerSecond = 96 << 10
	mirrorBurstBytes     = 32 << 10
	packetOverheadBytes  = 100
	// maxQueuedSegments bounds the copies that wait for one mirror, and those that wait for Read.
	maxQueuedSegments = 128
	// maxMirrorCount leaves room for mirrors that the client has abandoned.
	maxMirrorCount = 4 * mirrorCount
	// maxSegmentBytes covers the largest TLS record.
	maxSegmentBytes = 17 << 10
	// maxBulkSegmentBytes covers the requests, grants and acknowledgements of bulk transfers, but not their frames.
	maxBulkSegmentBytes = 2 << 10
)

// mirroredConn is a TCP connection, beneath TLS, whose writes are also sent through mirrors. Read returns
// each byte from the socket or from a mirror, whichever has it first.
//
// Invariant: the socket carries every byte, so a mirror may omit segments, stall or fail at any time.
// While it has mirrors, a mirroredConn does not support read deadlines.
type mirroredConn struct {
	net.Conn

	mutex         sync.Mutex // guards the fields below; never held across a read or write
	writeOffset   uint64
	maxCopyBytes  int
	tokenBytes    float64
	tokenTime     time.Duration
	mirrorQueues  []chan *api.MirrorSegment
	socketOffset  uint64               // bytes read from the socket
	readOffset    uint64               // bytes returned by Read; at least socketOffset
	copies        []*api.MirrorSegment // received; ascending by offset
	isInterrupted bool                 // the read deadline is in the past, to wake Read
}

func (c *mirroredConn) getOffsets() (writeOffset, readOffset uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeOffset, c.readOffset
}

// Write must not be called concurrently with itself.
func (c *mirroredConn) Write(data []byte) (int, error) {
	c.queueCopies(data)
	return c.Conn.Write(data)
}

func (c *mirroredConn) hasMirrors() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.mirrorQueues) > 0
}

func (c *mirroredConn) queueCopies(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offset := c.writeOffset
	if c.writeOffset += uint64(len(data)); len(c.mirrorQueues) == 0 || len(data) > c.maxCopyBytes {
		return
	}
	now := readClock()
	c.tokenBytes, c.tokenTime = min(mirrorBurstBytes, c.tokenBytes+mirrorBytesPerSecond*(now-c.tokenTime).Seconds()), now
	costBytes := float64(len(data) + packetOverheadBytes)
	if c.tokenBytes < costBytes {
		return
	}
	c.tokenBytes -= costBytes
	segment := &api.MirrorSegment{Offset: offset, Data: bytes.Clone(data)}
	for _, queue := range c.mirrorQueues {
		select {
		case queue <- segment:
		default:
		}
	}
}

// Read must not be called concurrently with itself.
func (c *mirroredConn) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if byteCount := c.readCopies(buffer); byteCount > 0 {
			return byteCount, nil
		}
		byteCount, err := c.Conn.Read(buffer)
		c.mutex.Lock()
		duplicateCount := int(min(uint64(byteCount), c.readOffset-c.socketOffset))
		c.socketOffset += uint64(byteCount)
		c.readOffset = max(c.readOffset, c.socketOffset)
		if c.isInterrupted && errors.Is(err, os.ErrDeadlineExceeded) {
			c.isInterrupted, err = false, nil
			_ = c.SetReadDeadline(time.Time{}) // the next read reports a closed socket
		}
		c.mutex.Unlock()
		if duplicateCount > 0 {
			byteCount = copy(buffer, buffer[duplicateCount:byteCount])
		}
		if byteCount > 0 || err != nil {
			return byteCount, err
		}
	}
	return 0, nil
}

func (c *mirroredConn) readCopies(buffer []byte) (byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for byteCount < len(buffer) && len(c.copies) > 0 && c.copies[0].Offset <= c.readOffset {
		segment := c.copies[0]
		if start := c.readOffset - segment.Offset; start < uint64(len(segment.Data)) {
			copiedCount := copy(buffer[byteCount:], segment.Data[start:])
			byteCount, c.readOffset = byteCount+copiedCount, c.readOffset+uint64(copiedCount)
		} else {
			c.copies = slices.Delete(c.copies, 0, 1)
		}
	}
	return byteCount
}

// addCopy offers Read a segment that a mirror has received.
func (c *mirroredConn) addCopy(segment *api.MirrorSegment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isDuplicate := slices.BinarySearchFunc(c.copies, segment.Offset, func(queued *api.MirrorSegment, offset uint64) int {
		return cmp.Compare(queued.Offset, offset)
	})
	isRead := segment.Offset+uint64(len(segment.Data)) <= c.readOffset
	if isDuplicate || isRead || len(segment.Data) > maxSegmentBytes {
		return
	}
	c.copies = slices.Insert(c.copies, index, &api.MirrorSegment{Offset: segment.Offset, Data: segment.Data})
	c.copies = slices.Delete(c.copies, min(len(c.copies), maxQueuedSegments), len(c.copies))
	if segment.Offset <= c.readOffset && !c.isInterrupted {
		c.isInterrupted = true
		_ = c.SetReadDeadline(time.Unix(1, 0)) // Read reports a closed socket
	}
}

// mirrorStream is either side of a CopySegments call.
type mirrorStream interface {
	Send(*api.MirrorSegment) error
	Recv() (*api.MirrorSegment, error)
}

// exchangeCopies uses stream as a mirror until it fails. The caller must then end the stream.
func (c *mirroredConn) exchangeCopies(stream mirrorStream, maxCopyBytes uint32) error {
	queue, receiveErr := make(chan *api.MirrorSegment, maxQueuedSegments), make(chan error, 1)
	c.mutex.Lock()
	if len(c.mirrorQueues) == maxMirrorCount {
		c.mutex.Unlock()
		return fmt.Errorf("the connection already has %d mirrors", maxMirrorCount)
	}
	c.mirrorQueues, c.maxCopyBytes = append(c.mirrorQueues, queue), int(min(maxCopyBytes, maxSegmentBytes))
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.mirrorQueues = slices.DeleteFunc(c.mirrorQueues, func(other chan *api.MirrorSegment) bool { return other == queue })
	}()
	go func() { // ends with the stream
		for {
			segment, err := stream.Recv()
			if err != nil {
				receiveErr <- err
				return
			}
			c.addCopy(segment)
		}
	}()
	for {
		select {
		case segment := <-queue:
			_ = stream.Send(segment) // Recv reports a broken stream
		case err := <-receiveErr:
			return err
		}
	}
}
