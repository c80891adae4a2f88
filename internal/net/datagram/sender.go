package datagram

import (
	"context"
	"crypto/cipher"
	"fmt"
	"net"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/channel"
)

const (
	// A Sender runs at most maxBurstTime ahead of its rate, and catches up at most that much after a pause.
	maxBurstTime = 4 * time.Millisecond
	minRate      = 64_000 // bytes per second
)

// Sender sends one message. It is not safe for concurrent use.
type Sender struct {
	Layout
	// SentCount shards have been sent, in order.
	SentCount int

	conn       net.PacketConn
	address    net.Addr
	transferID uint32
	aead       cipher.AEAD
	message    []byte
	parity     [][]byte // of the current block
	dueTime    time.Time
	packet     [packetBytes]byte
}

// NewSender returns nil unless offer is valid and has a token of this Server. s and offer may be nil.
func (s *Server) NewSender(offer *api.DatagramOffer, message []byte) *Sender {
	if s == nil || offer == nil {
		return nil
	}
	address, isValid := s.verifyToken(offer.AddressToken)
	aead, err := newCipher(offer.Key)
	if !isValid || err != nil || (Layout{MessageBytes: len(message)}).validate() != nil {
		return nil
	}
	return &Sender{
		Layout: newLayout(len(message), float64(offer.Loss)),
		conn:   s.conn, address: net.UDPAddrFromAddrPort(address), transferID: offer.TransferId, aead: aead, message: message,
	}
}

// SendNext sends shard SentCount when it is due at bytesPerSecond.
func (s *Sender) SendNext(ctx context.Context, bytesPerSecond uint32) error {
	now := time.Now()
	if earliest := now.Add(-maxBurstTime); s.dueTime.Before(earliest) {
		s.dueTime = earliest
	}
	if lead := s.dueTime.Sub(now); lead > maxBurstTime {
		if err := channel.Sleep(ctx, lead); err != nil {
			return err
		}
	}
	s.dueTime = s.dueTime.Add(ShardBytes * time.Second / time.Duration(max(minRate, bytesPerSecond)))
	shard, err := s.getNextShard()
	if err != nil {
		return err
	}
	header{transferID: s.transferID, index: s.SentCount, layout: s.Layout}.encode(s.packet[:])
	s.aead.Seal(s.packet[:headerBytes], s.packet[:headerBytes], shard, nil)
	_, _ = s.conn.WriteTo(s.packet[:], s.address) // a packet that the kernel refuses is one more lost packet
	s.SentCount++
	return nil
}

func (s *Sender) getNextShard() ([]byte, error) {
	b := s.findBlock(s.SentCount)
	position := s.SentCount - b.start
	if position < b.dataCount {
		return s.getData(b, position), nil
	}
	if position == b.dataCount {
		code, err := s.newCode(b)
		if err != nil {
			return nil, err
		}
		shards := make([][]byte, b.dataCount)
		for index := range shards {
			shards[index] = s.getData(b, index)
		}
		s.parity = slices.Collect(slices.Chunk(make([]byte, s.ParityCount*ShardBytes), ShardBytes))
		if err := code.Encode(append(shards, s.parity...)); err != nil {
			return nil, err
		}
	}
	return s.parity[position-b.dataCount], nil
}

// getData pads the last shard of the message with zeros.
func (s *Sender) getData(b block, position int) []byte {
	rest := s.message[b.offset+position*ShardBytes:]
	if len(rest) < ShardBytes {
		return slices.Concat(rest, make([]byte, ShardBytes-len(rest)))
	}
	return rest[:ShardBytes]
}

// GetRepair returns a data shard that has been sent, for delivery on the stream.
func (s *Sender) GetRepair(index uint32) ([]byte, error) {
	if int(index) < s.SentCount {
		if b := s.findBlock(int(index)); int(index)-b.start < b.dataCount {
			return s.getData(b, int(index)-b.start), nil
		}
	}
	return nil, fmt.Errorf("shard %d is not one of the data shards among the %d that were sent", index, s.SentCount)
}
