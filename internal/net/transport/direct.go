package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"leasefs/internal/core/bufferpool"
)

// Within gRPC a call passes through four goroutines on each side, which on a LAN takes longer than the network.
// A direct connection carries unary calls as plain frames, which the caller and the handler write themselves.
// The TLS handshake selects it, so a peer that lacks it gets gRPC. A frame is, in big-endian order:
//
//	4 bytes   length of the body
//	8 bytes   call ID; probeCallID for a probe and its answer
//	1 byte    gRPC status code of a response
//	1 byte    length of the method name, which is empty in a response
//	4 bytes   length of the attachment
//	the method name; the body, which is a protobuf message or the text of an error; the attachment

const (
	directProtocol   = "leasefs-direct/1"
	frameHeaderBytes = 18
	probeCallID      = 0
	// maxDirectRequestBytes bounds the time for which a request delays the others, since frames do not interleave.
	maxDirectRequestBytes = 2 << 20
	// maxDirectCallCount bounds the handlers of one connection.
	maxDirectCallCount = 64
	writeBufferBytes   = 256 << 10
)

type frame struct {
	callID uint64
	code   codes.Code
	method string
	body   []byte // that of readFrame is a buffer of package bufferpool, like the result of encode
	// attachment is not part of the result of encode. That of readFrame is in one of attachmentBuffers.
	attachment []byte
}

// encode returns the frame with message, which may be nil, appended to its body.
func (f frame) encode(message proto.Message) ([]byte, error) {
	bodyBytes := len(f.body) + proto.Size(message)
	encoded := bufferpool.Get(frameHeaderBytes + len(f.method) + bodyBytes)[:0]
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, uint32(bodyBytes)), f.callID)
	encoded = binary.BigEndian.AppendUint32(append(encoded, byte(f.code), byte(len(f.method))), uint32(len(f.attachment)))
	encoded = append(append(encoded, f.method...), f.body...)
	return proto.MarshalOptions{}.MarshalAppend(encoded, message)
}

func readFrame(reader io.Reader, maxBodyBytes int) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	bodyBytes, methodBytes := int(binary.BigEndian.Uint32(header[:])), int(header[13])
	if bodyBytes > maxBodyBytes {
		return frame{}, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", bodyBytes, maxBodyBytes)
	}
	attachmentBytes := binary.BigEndian.Uint32(header[14:])
	if attachmentBytes > maxAttachmentBytes {
		return frame{}, fmt.Errorf("an attachment of %d bytes exceeds the limit of %d", attachmentBytes, maxAttachmentBytes)
	}
	method, body := make([]byte, methodBytes), bufferpool.Get(bodyBytes)
	_, err := io.ReadFull(reader, method)
	if err == nil {
		_, err = io.ReadFull(reader, body)
	}
	var attachment []byte
	if err == nil && attachmentBytes > 0 {
		attachment = attachmentBuffers.Get().(*attachmentBuffer)[:attachmentBytes]
		_, err = io.ReadFull(reader, attachment)
	}
	return frame{binary.BigEndian.Uint64(header[4:]), codes.Code(header[12]), string(method), body, attachment}, err
}

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// gatheringConn is beneath TLS, which would make a system call for each record of 16 KiB.
type gatheringConn struct {
	net.Conn
	mutex  sync.Mutex    // TLS also writes while it reads
	buffer *bufio.Writer // nil outside writeFrame
}

func (c *gatheringConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(data)
	}
	return c.Conn.Write(data)
}

// recordBytes is the most that TLS puts in one record.
const recordBytes = 16 << 10

// gatheredConn is a TLS connection above socket that makes one system call for each write.
type gatheredConn struct {
	net.Conn
	socket      *gatheringConn
	mirrored    *mirroredConn // beneath socket; it copies only writes of one record
	isGathering atomic.Bool
}

// Write must not be called concurrently with itself.
func (c *gatheredConn) Write(data []byte) (int, error) {
	if len(data) <= recordBytes || c.mirrored.hasMirrors() {
		return c.Conn.Write(data)
	}
	c.isGathering.Store(true)
	defer c.isGathering.Store(false)
	if err := c.socket.writeFrame(c.Conn, data, nil); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close interrupts a write in progress, as that of TLS does.
func (c *gatheredConn) Close() error {
	if c.isGathering.Load() {
		return c.socket.Close()
	}
	return c.Conn.Close()
}

// writeFrame sends encoded and attachment through tlsConn, which wraps c. The caller serializes the calls.
func (c *gatheringConn) writeFrame(tlsConn net.Conn, encoded, attachment []byte) error {
	buffer := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(buffer)
	buffer.Reset(c.Conn)
	c.mutex.Lock()
	c.buffer = buffer
	c.mutex.Unlock()
	_, err := tlsConn.Write(encoded)
	if err == nil && len(attachment) > 0 {
		_, err = tlsConn.Write(attachment)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = nil
	return errors.Join(err, buffer.Flush())
}
