// Package datagram carries a download's bytes from a hub node to a filer in UDP packets with Reed-Solomon parity.
//
// TCP delivers in order, so a packet that is lost near the end of a file costs its reader a round trip. Parity
// replaces it at once. The download's TLS stream still carries the request, the key, the grants that pace the packets,
// and any shard that the parity cannot replace. See journal/datagram-downloads.md.
//
// Invariants: a hub node sends shards only to an address that has received its token. A packet is encrypted and
// authenticated with a key of its transfer. A transfer completes even if every packet is lost.
package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/klauspost/reedsolomon"

	"leasefs/internal/core/chunk"
)

const (
	// ShardBytes make an IPv4 packet of 1,400 bytes, which fits in most tunnels. The code needs a multiple of 64.
	ShardBytes = 1344
	// A packet has a transfer ID, a shard index, its Layout, the encrypted shard and a tag. A probe has the ID 0.
	headerBytes = 12
	packetBytes = headerBytes + ShardBytes + 16
	keyBytes    = 16
	// A block has at most 256 shards, which keeps the code in GF(2^8).
	maxBlockDataCount = 224
	maxParityCount    = 32
	// MaxMessageBytes bounds a transfer.
	MaxMessageBytes = 2 * chunk.MaxPackSize
)

// Layout divides a message into blocks of data shards, each followed by its parity shards. A shard's index is its
// position in that order.
type Layout struct {
	MessageBytes int
	ParityCount  int // of each block
}

// newLayout adds enough parity that about 1 block in 300 needs a repair, if packets are lost independently.
func newLayout(messageBytes int, loss float64) Layout {
	layout := Layout{MessageBytes: messageBytes}
	if loss > 0 {
		meanCount := min(loss, 1) * float64(layout.getBlockDataCount())
		layout.ParityCount = min(maxParityCount, int(1+meanCount+3*math.Sqrt(meanCount)))
	}
	return layout
}

func (l Layout) validate() error {
	if l.MessageBytes < 1 || l.MessageBytes > MaxMessageBytes || l.ParityCount > maxParityCount {
		return fmt.Errorf("a transfer has %d bytes and %d parity shards in a block; the limits are %d and %d",
			l.MessageBytes, l.ParityCount, MaxMessageBytes, maxParityCount)
	}
	return nil
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (l Layout) getDataCount() int { return divideRoundingUp(l.MessageBytes, ShardBytes) }

func (l Layout) getBlockCount() int { return divideRoundingUp(l.getDataCount(), maxBlockDataCount) }

// getBlockDataCount applies to every block but the last, which may have fewer.
func (l Layout) getBlockDataCount() int { return divideRoundingUp(l.getDataCount(), l.getBlockCount()) }

// GetShardCount includes the parity.
func (l Layout) GetShardCount() int { return l.getDataCount() + l.getBlockCount()*l.ParityCount }

// block is the unit of the code.
type block struct {
	number     int
	start, end int // shard indexes
	dataCount  int
	offset     int // in the message
}

// findBlock returns the block of a valid shard index.
func (l Layout) findBlock(index int) block {
	fullCount := l.getBlockDataCount()
	number := index / (fullCount + l.ParityCount)
	start, dataCount := number*(fullCount+l.ParityCount), min(fullCount, l.getDataCount()-number*fullCount)
	return block{number: number, start: start, end: start + dataCount + l.ParityCount, dataCount: dataCount, offset: number * fullCount * ShardBytes}
}

// newCode returns the FFT-based code, which inverts no matrix.
func (l Layout) newCode(b block) (reedsolomon.Encoder, error) {
	return reedsolomon.New(b.dataCount, l.ParityCount, reedsolomon.WithLeopardGF(true), reedsolomon.WithWorkAllocator(&workBuffers))
}

// workBuffers serves all codes. By default each has a pool of its own, and so allocates up to 8 MiB for one block.
var workBuffers workAllocator

type workAllocator struct{ pool sync.Pool }

func (a *workAllocator) Get(count, size int) [][]byte {
	pooled, _ := a.pool.Get().(*[][]byte)
	if pooled == nil || cap(*pooled) < count || cap((*pooled)[0]) < size {
		return reedsolomon.AllocAligned(max(count, maxBlockDataCount+maxParityCount), size)[:count]
	}
	buffers := (*pooled)[:count]
	for index := range buffers {
		buffers[index] = buffers[index][:size]
	}
	return buffers
}

func (a *workAllocator) Put(buffers [][]byte) { a.pool.Put(&buffers) }

type header struct {
	transferID uint32
	index      int
	layout     Layout
}

func (h header) encode(packet []byte) {
	binary.BigEndian.PutUint32(packet, h.transferID)
	binary.BigEndian.PutUint16(packet[4:], uint16(h.index))
	binary.BigEndian.PutUint16(packet[6:], uint16(h.layout.ParityCount))
	binary.BigEndian.PutUint32(packet[8:], uint32(h.layout.MessageBytes))
}

func decodeHeader(packet []byte) header {
	return header{
		transferID: binary.BigEndian.Uint32(packet), index: int(binary.BigEndian.Uint16(packet[4:])),
		layout: Layout{ParityCount: int(binary.BigEndian.Uint16(packet[6:])), MessageBytes: int(binary.BigEndian.Uint32(packet[8:]))},
	}
}

// newCipher returns AES-GCM. The nonce is a packet's header, which is unique because no shard is sent twice.
func newCipher(key []byte) (cipher.AEAD, error) {
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(blockCipher)
}
