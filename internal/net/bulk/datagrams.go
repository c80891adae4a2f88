package bulk

import (
	"time"

	"leasefs/internal/core/channel"
	"leasefs/internal/core/packstore"
	"leasefs/internal/net/datagram"
)

const (
	datagramProbeInterval = time.Second
	// A batch starts a round trip and preloadTime before its grants, and arrives a round trip after them. A repair takes
	// about repairRoundTrips more, with its own losses.
	repairRoundTrips = 2
	batchBytes       = 1 << 20
)

// probeDatagramPaths keeps a token of each hub node while the link loses packets.
func (c *Client) probeDatagramPaths() {
	select {
	case <-c.warmUpSignal:
	case <-c.lifetime.Done():
	}
	for channel.Sleep(c.lifetime, datagramProbeInterval) == nil {
		for _, candidate := range c.connections {
			if usage := candidate.GetUsage(); usage.IsLossy {
				c.datagrams.Probe(usage.Address)
			}
		}
	}
}

// needsParity reports whether a repair would delay a reader: at the end of its file, or while too little is requested to
// keep the link busy, since the read-ahead grows only with the bytes that are read.
func (f *flow) needsParity() bool {
	priority, s := f.getPriority(), f.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requestedBytes := 0
	for _, other := range s.flows {
		if other.priority.Class == packstore.ClassAwaited {
			requestedBytes += other.totalBytes - other.deliveredBytes
		}
	}
	leadBytes := s.pacer.capacity*((2+repairRoundTrips)*s.pacer.roundTrip+preloadTime).Seconds() + 2*batchBytes
	return priority.Class == packstore.ClassAwaited && float64(min(priority.RemainingBytes, uint64(requestedBytes))) < leadBytes
}

// datagramReader delivers the chunks of an attempt as its receiver assembles them, and then cancels the attempt.
type datagramReader struct {
	receiver *datagram.Receiver
	stop     chan struct{}
	result   chan error
}

// startDatagramReader returns nil if the attempt's hub node has answered no probe recently.
func (d *download) startDatagramReader(a *attempt) *datagramReader {
	receiver := a.client.datagrams.NewReceiver(a.connection.GetUsage().Address, a.flow.needsParity())
	if receiver == nil {
		return nil
	}
	a.flow.scheduler.update(func() { a.flow.slowStartBytes = 0 })
	r := &datagramReader{receiver: receiver, stop: make(chan struct{}), result: make(chan error, 1)}
	go func() { r.result <- r.run(d, a) }()
	return r
}

func (r *datagramReader) run(d *download, a *attempt) error {
	for decodedBytes := 0; ; {
		select {
		case <-r.receiver.Changed:
		case <-r.stop:
			return nil
		}
		progress := r.receiver.GetProgress()
		a.client.responseCount.Add(1)
		a.flow.recordProgress(progress.PassedBytes, progress.TotalBytes)
		rest, err := d.deliverChunks(progress.Prefix[decodedBytes:])
		if err != nil {
			a.cancel()
			return err
		}
		decodedBytes = len(progress.Prefix) - len(rest)
	}
}

// close returns the error that ended the deliveries, if any. r may be nil.
func (r *datagramReader) close() error {
	if r == nil {
		return nil
	}
	close(r.stop)
	defer r.receiver.Close()
	return <-r.result
}
