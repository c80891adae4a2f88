package datagram

import (
	"context"
	"crypto/cipher"
	"fmt"
	"slices"
	"sync"
	"time"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/channel"
)

const (
	// reorderTime is how much later than the stream's report of it a packet may arrive.
	reorderTime = 20 * time.Millisecond
	// Changed is signaled for every signalShardCount-th shard, and for each complete block.
	signalShardCount = 16
)

// Receiver assembles one message from packets, parity and repairs.
type Receiver struct {
	// Offer belongs in the first request of the stream.
	Offer *api.DatagramOffer
	// Changed is signaled when GetProgress has more to report.
	Changed chan struct{}

	client  *Client
	aead    cipher.AEAD
	arrived chan struct{}

	mutex        sync.Mutex
	isClosed     bool
	layout       Layout // zero until the first packet or report
	data         []byte
	shards       [][]byte // by index; nil while missing
	missingCount []int    // by block, until it can be decoded
	prefixCount  int      // the index of the first missing data shard
	prefixBytes  int
	passedCount  int // shards that have arrived or are lost
	packetCount  int
	checkedCount int // shards of the blocks whose repairs have been requested
}

// Progress counts link bytes, which include parity.
type Progress struct {
	// Prefix is the complete start of the message. It is valid until Close.
	Prefix                  []byte
	PassedBytes, TotalBytes int
}

// GetProgress returns zeros before the first packet or report.
func (r *Receiver) GetProgress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Progress{Prefix: r.data[:min(r.prefixBytes, r.layout.MessageBytes)], PassedBytes: r.passedCount * ShardBytes, TotalBytes: len(r.shards) * ShardBytes}
}

// Close frees the message.
func (r *Receiver) Close() {
	r.client.removeReceiver(r.Offer.TransferId)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.client.recordLoss(r.passedCount, r.passedCount-r.packetCount)
	bufferpool.Put(r.data)
}

func (r *Receiver) setLayoutLocked(layout Layout) error {
	if r.shards != nil && layout != r.layout {
		return fmt.Errorf("a transfer's layout has changed from %+v to %+v", r.layout, layout)
	}
	if err := layout.validate(); err != nil || r.shards != nil {
		return err
	}
	r.layout, r.data, r.shards = layout, bufferpool.Get(layout.getDataCount()*ShardBytes), make([][]byte, layout.GetShardCount())
	for index := 0; index < len(r.shards); index = layout.findBlock(index).end {
		r.missingCount = append(r.missingCount, layout.findBlock(index).dataCount)
	}
	return nil
}

// addPacket ignores a packet that is not authentic or cannot be used. The stream repairs what is then missing.
func (r *Receiver) addPacket(packet []byte) {
	shard, err := r.aead.Open(packet[headerBytes:headerBytes], packet[:headerBytes], packet[headerBytes:], nil)
	h := decodeHeader(packet)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || r.isClosed || r.setLayoutLocked(h.layout) != nil || r.addShardLocked(h.index, shard) != nil {
		return
	}
	r.passedCount = max(r.passedCount, h.index+1)
	r.packetCount = min(r.passedCount, r.packetCount+1)
	if channel.Notify(r.arrived); h.index%signalShardCount == 0 {
		channel.Notify(r.Changed)
	}
}

func (r *Receiver) addShardLocked(index int, shard []byte) error {
	if index >= len(r.shards) || len(shard) != ShardBytes {
		return fmt.Errorf("shard %d of %d has %d bytes", index, len(r.shards), len(shard))
	}
	b := r.layout.findBlock(index)
	if r.shards[index] != nil || r.missingCount[b.number] == 0 {
		return nil
	}
	r.shards[index] = append(r.getBufferLocked(b, index), shard...)
	if r.missingCount[b.number]--; r.missingCount[b.number] == 0 {
		if err := r.decodeLocked(b); err != nil {
			return err
		}
		channel.Notify(r.Changed)
	}
	for r.prefixCount < len(r.shards) && r.shards[r.prefixCount] != nil {
		r.prefixBytes += ShardBytes
		current := r.layout.findBlock(r.prefixCount)
		if r.prefixCount++; r.prefixCount == current.start+current.dataCount {
			r.prefixCount = current.end
		}
	}
	return nil
}

// getBufferLocked returns an empty slice of the message for a data shard, and nil for parity.
func (r *Receiver) getBufferLocked(b block, index int) []byte {
	if index-b.start >= b.dataCount {
		return nil
	}
	offset := b.offset + (index-b.start)*ShardBytes
	return r.data[offset : offset : offset+ShardBytes]
}

func (r *Receiver) decodeLocked(b block) error {
	missing := r.listMissingLocked(b)
	if len(missing) == 0 {
		return nil
	}
	code, err := r.layout.newCode(b)
	if err != nil {
		return err
	}
	shards := slices.Clone(r.shards[b.start:b.end])
	if err := code.ReconstructData(shards); err != nil {
		return err
	}
	for _, index := range missing {
		r.shards[index] = append(r.getBufferLocked(b, int(index)), shards[int(index)-b.start]...)
	}
	return nil
}

// listMissingLocked returns the indexes of the data shards that b lacks.
func (r *Receiver) listMissingLocked(b block) (indexes []uint32) {
	for index := b.start; index < b.start+b.dataCount; index++ {
		if r.shards[index] == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// AddReport applies a response of the stream, and returns the shards to ask for. It has one caller at a time.
func (r *Receiver) AddReport(ctx context.Context, response *api.ReadChunksResponse) (missingShards []uint32, err error) {
	report := response.Datagrams
	if err := r.addRepairs(Layout{MessageBytes: int(response.TotalBytes), ParityCount: int(report.ParityCount)}, report.RepairedShards, response.Frame); err != nil {
		return nil, err
	}
	defer channel.Notify(r.Changed)
	sentCount := min(int(report.SentCount), r.layout.GetShardCount())
	for deadline, isLate := time.After(reorderTime), false; ; {
		if missingShards, isSettled := r.passShards(sentCount, isLate); isSettled {
			return missingShards, nil
		}
		select {
		case <-r.arrived:
		case <-deadline:
			isLate = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *Receiver) addRepairs(layout Layout, indexes []uint32, frame []byte) error {
	if len(frame) != len(indexes)*ShardBytes {
		return fmt.Errorf("a frame of %d bytes does not hold %d shards", len(frame), len(indexes))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.setLayoutLocked(layout)
	for position := 0; position < len(indexes) && err == nil; position++ {
		err = r.addShardLocked(int(indexes[position]), frame[position*ShardBytes:][:ShardBytes])
	}
	return err
}

// passShards counts the missing shards below sentCount as lost, once the last of them has arrived or is late. It returns
// as many of each finished block's as its parity cannot replace.
func (r *Receiver) passShards(sentCount int, isLate bool) (missingShards []uint32, isSettled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.passedCount < sentCount && !isLate {
		return nil, false
	}
	r.passedCount = max(r.passedCount, sentCount)
	for r.checkedCount < len(r.shards) && r.layout.findBlock(r.checkedCount).end <= r.passedCount {
		b := r.layout.findBlock(r.checkedCount)
		missingShards, r.checkedCount = append(missingShards, r.listMissingLocked(b)[:r.missingCount[b.number]]...), b.end
	}
	return missingShards, true
}
