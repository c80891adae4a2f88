package transport

// A unary gRPC call costs a stream, three frames with headers, and usually a system call on each side.
// The multiplexer sends the calls that are ready together, as one message of a lasting stream.

import (
	"sync"

	"google.golang.org/grpc"

	"leasefs/api"
	"leasefs/internal/core/channel"
)

const (
	// maxPartBytes is the largest multiplexed request. A larger response is sent in parts, between which other calls pass.
	maxPartBytes  = 16 << 10
	maxBatchBytes = 32 << 10 // a batch may exceed it by one part
)

// multiplexed marks a call that may share a stream. Its handler sees neither its deadline nor its cancellation.
type multiplexed struct {
	grpc.EmptyCallOption
	lane               api.CallPart_Lane
	acceptsCompression bool
}

// findMultiplexed returns the multiplexed among options.
func findMultiplexed(options []grpc.CallOption) (found multiplexed, isFound bool) {
	for _, option := range options {
		if found, isFound = option.(multiplexed); isFound {
			break
		}
	}
	return found, isFound
}

const laneCount = api.CallPart_BACKGROUND + 1

// batchQueue holds what one side has yet to send. Its users bound its length.
type batchQueue struct {
	mutex sync.Mutex
	lanes [laneCount][]*api.CallPart
	// remainders has the unsent part of each call, which is in one of lanes.
	remainders map[uint64]*api.CallPart
	// ordinaryLeadBytes is what the ordinary lane has sent more than the background lane while both had parts.
	ordinaryLeadBytes int
	readySignal       chan struct{}
}

func newBatchQueue() *batchQueue {
	return &batchQueue{remainders: map[uint64]*api.CallPart{}, readySignal: make(chan struct{}, 1)}
}

// push reports false if maxCallsPerConnection parts are already waiting.
func (q *batchQueue) push(part *api.CallPart) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.remainders) >= maxCallsPerConnection {
		return false
	}
	if part.Lane < 0 || part.Lane >= laneCount {
		part.Lane = api.CallPart_ORDINARY
	}
	q.lanes[part.Lane], q.remainders[part.Id] = append(q.lanes[part.Lane], part), part
	channel.Notify(q.readySignal)
	return true
}

// abandonCall reports whether call id has an unsent part. It empties that part, and sets its IsAbandoned.
func (q *batchQueue) abandonCall(id uint64) (droppedBytes int, isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	part := q.remainders[id]
	if part == nil {
		return 0, false
	}
	droppedBytes = len(part.Payload)
	part.Method, part.Payload, part.IsAbandoned = "", nil, true
	return droppedBytes, true
}

// selectLaneLocked returns the lane of the next part. It is empty if all are.
func (q *batchQueue) selectLaneLocked() api.CallPart_Lane {
	hasOrdinary, hasBackground := len(q.lanes[api.CallPart_ORDINARY]) > 0, len(q.lanes[api.CallPart_BACKGROUND]) > 0
	if !hasOrdinary || !hasBackground {
		q.ordinaryLeadBytes = 0
	}
	switch {
	case len(q.lanes[api.CallPart_URGENT]) > 0:
		return api.CallPart_URGENT
	case hasOrdinary && q.ordinaryLeadBytes <= 0:
		return api.CallPart_ORDINARY
	}
	return api.CallPart_BACKGROUND
}

// takeBatch moves the remainder of a large payload to the end of its lane.
func (q *batchQueue) takeBatch() *api.CallBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &api.CallBatch{}
	for byteCount := 0; byteCount < maxBatchBytes; {
		lane := q.selectLaneLocked()
		parts := &q.lanes[lane]
		if len(*parts) == 0 {
			break
		}
		part := (*parts)[0]
		(*parts)[0], *parts = nil, (*parts)[1:]
		if payload := part.Payload; len(payload) > maxPartBytes {
			q.remainders[part.Id] = &api.CallPart{Id: part.Id, Lane: lane, Payload: payload[maxPartBytes:]}
			*parts, part.Payload, part.HasMore = append(*parts, q.remainders[part.Id]), payload[:maxPartBytes], true
		} else {
			delete(q.remainders, part.Id)
		}
		switch lane {
		case api.CallPart_ORDINARY:
			q.ordinaryLeadBytes += len(part.Payload)
		case api.CallPart_BACKGROUND:
			q.ordinaryLeadBytes -= len(part.Payload)
		}
		batch.Parts, byteCount = append(batch.Parts, part), byteCount+len(part.Payload)
	}
	return batch
}

// sendBatches returns when done is closed or send fails.
func (q *batchQueue) sendBatches(done <-chan struct{}, send func(*api.CallBatch) error) {
	for {
		select {
		case <-q.readySignal:
		case <-done:
			return
		}
		for batch := q.takeBatch(); len(batch.Parts) > 0; batch = q.takeBatch() {
			if send(batch) != nil {
				return
			}
		}
	}
}
