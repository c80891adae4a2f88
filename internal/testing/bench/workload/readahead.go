package workload

import (
	"io"
	"sync"
)

// ReadAheadCount is the number of outstanding reads of a sequential pass over SMB.
const ReadAheadCount = 4

// readAheadReader reads a file in blocks. After the first block it keeps ReadAheadCount requests outstanding, as an
// operating system's SMB client does, so that the server signs one response while the client verifies another.
type readAheadReader struct {
	file       io.ReaderAt
	nextOffset int64
	pending    []*blockRead // in the order of the file
	requests   sync.WaitGroup
}

// blockRead is one request. unread and err are set before done is closed.
type blockRead struct {
	block  *[BlockBytes]byte
	unread []byte
	err    error
	done   chan struct{}
}

func (r *readAheadReader) startRead() {
	read, offset := &blockRead{block: blockPool.Get().(*[BlockBytes]byte), done: make(chan struct{})}, r.nextOffset
	r.pending, r.nextOffset = append(r.pending, read), offset+BlockBytes
	r.requests.Go(func() {
		defer close(read.done)
		byteCount, err := r.file.ReadAt(read.block[:], offset)
		if err == nil && byteCount < BlockBytes { // go-smb2 reports the end only by a short count
			err = io.EOF
		}
		read.unread, read.err = read.block[:byteCount], err
	})
}

func (r *readAheadReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 || r.nextOffset > BlockBytes && len(r.pending) < ReadAheadCount {
		r.startRead()
	}
	read := r.pending[0]
	<-read.done
	byteCount := copy(buffer, read.unread)
	if read.unread = read.unread[byteCount:]; len(read.unread) > 0 {
		return byteCount, nil
	}
	if read.err == nil {
		blockPool.Put(read.block)
		r.pending = r.pending[1:]
	}
	return byteCount, read.err
}

// waitForRequests must precede the close of the file.
func (r *readAheadReader) waitForRequests() { r.requests.Wait() }
