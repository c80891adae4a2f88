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
type multiplexed struct{ grpc.EmptyCallOption }

// batchQueue holds what one side has yet to send. Its users bound its length.
type batchQueue struct {
	mutex       sync.Mutex
	parts       []*api.CallPart
	readySignal chan struct{}
}

func newBatchQueue() *batchQueue { return &batchQueue{readySignal: make(chan struct{}, 1)} }

// push reports false if maxCallsPerConnection parts are already waiting.
func (q *batchQueue) push(part *api.CallPart) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.parts) >= maxCallsPerConnection {
		return false
	}
	q.parts = append(q.parts, part)
	channel.Notify(q.readySignal)
	return true
}

// takeBatch moves the remainder of a large payload to the end of the queue.
func (q *batchQueue) takeBatch() *api.CallBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := &api.CallBatch{}
	for byteCount := 0; len(q.parts) > 0 && byteCount < maxBatchBytes; {
		part := q.parts[0]
		q.parts[0], q.parts = nil, q.parts[1:]
		if payload := part.Payload; len(payload) > maxPartBytes {
			q.parts = append(q.parts, &api.CallPart{Id: part.Id, Payload: payload[maxPartBytes:]})
			part.Payload, part.HasMore = payload[:maxPartBytes], true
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
