package datagram

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	// A probe and its reply have the size of a shard's packet, so they test the path for that size, and a forged probe is
	// not amplified. After the ID 0 come a kind and the filer's nonce. A reply then has the length and bytes of a token.
	kindOffset, nonceOffset, tokenOffset = 4, 5, 21
	kindProbe, kindReply                 = 1, 2

	tokenLifetime = time.Minute
	// socketBufferBytes holds 30 ms of packets at 1 Gbit/s.
	socketBufferBytes = 4 << 20
)

// Server answers probes and sends transfers from a hub node's UDP port. It keeps no state for a filer.
type Server struct {
	conn      net.PacketConn
	secret    []byte
	startTime time.Time
}

// NewServer returns a Server that uses conn.
func NewServer(conn net.PacketConn) *Server {
	return &Server{conn: conn, secret: []byte(rand.Text()), startTime: time.Now()}
}

// Serve returns when its connection is closed.
func (s *Server) Serve() {
	readPackets(s.conn, func(packet []byte, source net.Addr) {
		if address, isUDP := source.(*net.UDPAddr); isUDP && decodeHeader(packet).transferID == 0 && packet[kindOffset] == kindProbe {
			token := s.issueToken(address.AddrPort())
			packet[kindOffset], packet[tokenOffset] = kindReply, byte(len(token))
			copy(packet[tokenOffset+1:], token)
			_, _ = s.conn.WriteTo(packet, source) // the filer repeats its probe
		}
	})
}

// readPackets calls handle for each packet of packetBytes until conn is closed.
func readPackets(conn net.PacketConn, handle func(packet []byte, source net.Addr)) {
	buffer := make([]byte, packetBytes+1)
	for {
		length, source, err := conn.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && length == packetBytes {
			handle(buffer[:length], source)
		}
	}
}

func (s *Server) signToken(body []byte) []byte {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write(body)
	return mac.Sum(nil)
}

// issueToken returns a signature, the time and address.
func (s *Server) issueToken(address netip.AddrPort) []byte {
	body, _ := address.AppendBinary(binary.BigEndian.AppendUint64(nil, uint64(time.Since(s.startTime)))) // never fails
	return append(s.signToken(body), body...)
}

// verifyToken returns the address to which this Server has recently sent token.
func (s *Server) verifyToken(token []byte) (address netip.AddrPort, isValid bool) {
	if len(token) < sha256.Size || !hmac.Equal(token[:sha256.Size], s.signToken(token[sha256.Size:])) {
		return address, false
	}
	body := token[sha256.Size:]
	age := time.Since(s.startTime) - time.Duration(binary.BigEndian.Uint64(body))
	return address, address.UnmarshalBinary(body[8:]) == nil && age < tokenLifetime
}
