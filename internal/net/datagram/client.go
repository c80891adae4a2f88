package datagram

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"leasefs/api"
)

const (
	// A token is renewed after refreshInterval, which also keeps a NAT's mapping, and is used until maxTokenAge.
	refreshInterval = 10 * time.Second
	maxTokenAge     = 25 * time.Second
	// The pause after an unanswered probe doubles up to maxProbePause.
	minProbePause, maxProbePause = time.Second, 5 * time.Minute

	// The loss is averaged over about lossSampleCount packets.
	initialLoss, minLoss = 0.01, 0.001
	lossSampleCount      = 4000
	// The pacer reacts only to delay. A loss above maxLoss suggests a policer or a filter, so TCP takes over for suspensionTime.
	maxLoss        = 0.1
	suspensionTime = time.Minute
)

// Client receives a filer's transfers on one UDP port.
type Client struct {
	conn net.PacketConn

	mutex      sync.Mutex
	paths      map[netip.AddrPort]*path
	receivers  map[uint32]*Receiver
	loss       float64
	resumeTime time.Time // the end of a suspension
}

// path leads to one hub node.
type path struct {
	nonce                    []byte
	token                    []byte
	tokenTime, nextProbeTime time.Time
	probePause               time.Duration
}

// NewClient returns a Client that uses conn.
func NewClient(conn net.PacketConn) *Client {
	return &Client{conn: conn, paths: map[netip.AddrPort]*path{}, receivers: map[uint32]*Receiver{}, loss: initialLoss}
}

// Serve returns when its connection is closed.
func (c *Client) Serve() {
	readPackets(c.conn, func(packet []byte, _ net.Addr) {
		transferID := decodeHeader(packet).transferID
		c.mutex.Lock()
		receiver := c.receivers[transferID]
		if transferID == 0 && packet[kindOffset] == kindReply {
			c.recordReplyLocked(packet)
		}
		c.mutex.Unlock()
		if receiver != nil {
			receiver.addPacket(packet)
		}
	})
}

// Probe asks the hub node at address for a token, if one is due. It should be called every second.
func (c *Client) Probe(address netip.AddrPort) {
	c.mutex.Lock()
	p, now := c.paths[address], time.Now()
	if p == nil {
		p = &path{probePause: minProbePause}
		c.paths[address] = p
	}
	if now.Before(p.nextProbeTime) {
		c.mutex.Unlock()
		return
	}
	p.nonce, p.nextProbeTime, p.probePause = generateBytes(tokenOffset-nonceOffset), now.Add(p.probePause), min(2*p.probePause, maxProbePause)
	packet := make([]byte, packetBytes)
	packet[kindOffset] = kindProbe
	copy(packet[nonceOffset:], p.nonce)
	c.mutex.Unlock()
	_, _ = c.conn.WriteTo(packet, net.UDPAddrFromAddrPort(address)) // a failure is an unanswered probe
}

func generateBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data) // never fails
	return data
}

func (c *Client) recordReplyLocked(packet []byte) {
	for _, p := range c.paths {
		if bytes.Equal(p.nonce, packet[nonceOffset:tokenOffset]) {
			now := time.Now()
			*p = path{token: bytes.Clone(packet[tokenOffset+1:][:packet[tokenOffset]]), tokenTime: now, nextProbeTime: now.Add(refreshInterval), probePause: minProbePause}
		}
	}
}

// NewReceiver returns nil unless the hub node at address has recently answered a probe. c may be nil. The caller closes the Receiver.
func (c *Client) NewReceiver(address netip.AddrPort, needsParity bool) *Receiver {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.paths[address]
	if p == nil || time.Since(p.tokenTime) >= maxTokenAge || time.Now().Before(c.resumeTime) {
		return nil
	}
	offer := &api.DatagramOffer{AddressToken: p.token, Key: generateBytes(keyBytes)}
	for offer.TransferId == 0 || c.receivers[offer.TransferId] != nil {
		offer.TransferId = binary.BigEndian.Uint32(generateBytes(4))
	}
	if needsParity {
		offer.Loss = float32(max(minLoss, c.loss))
	}
	aead, _ := newCipher(offer.Key) // fails only for another key size
	r := &Receiver{Offer: offer, Changed: make(chan struct{}, 1), client: c, aead: aead, arrived: make(chan struct{}, 1)}
	c.receivers[offer.TransferId] = r
	return r
}

func (c *Client) removeReceiver(transferID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.receivers, transferID)
}

func (c *Client) recordLoss(sentCount, lostCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loss += (float64(lostCount) - c.loss*float64(sentCount)) / float64(max(lossSampleCount, sentCount)); c.loss > maxLoss {
		c.loss, c.resumeTime = initialLoss, time.Now().Add(suspensionTime)
	}
}
