package workload

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
)

const (
	// The first headerBytes of a file are new in every version, so they identify it.
	headerBytes = 16
	// BlockBytes is the unit in which contents are generated, written and read.
	BlockBytes = 1 << 20
)

var (
	// ErrMismatch reports bytes that differ from their version.
	ErrMismatch = errors.New("content mismatch")
	blockPool   = sync.Pool{New: func() any { return new([BlockBytes]byte) }}
)

// generator produces the incompressible bytes of one file's versions: one AES-CTR stream per version.
type generator struct{ block cipher.Block }

func newGenerator(seed uint64, path string) generator {
	key := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(path), seed))
	block, _ := aes.NewCipher(key[:16]) // fails only for an invalid key length
	return generator{block}
}

// piece is a range of the stream of the version that introduced its bytes.
type piece struct {
	version        int
	offset, length int64
}

// Layout is the content of one version of a file.
type Layout []piece

// NewLayout returns the layout of version 0 of a file.
func NewLayout(size int64) Layout { return Layout{{0, 0, size}} }

// GetSize returns the length of the file.
func (l Layout) GetSize() int64 { return l.CountBytesAfter(-1) }

// CountBytesAfter returns the bytes that are new to a reader of version and of all earlier versions.
func (l Layout) CountBytesAfter(version int) (byteCount int64) {
	for _, p := range l {
		if p.version > version {
			byteCount += p.length
		}
	}
	return byteCount
}

func (l Layout) slice(start, end int64) (result Layout) {
	for _, p := range l {
		if low, high := max(start, 0), min(end, p.length); low < high {
			result = append(result, piece{p.version, p.offset + low, high - low})
		}
		start, end = start-p.length, end-p.length
	}
	return result
}

// Edit returns version, in which changedBytes differ from l. They are spread over the header and
// regionCount regions. With hasInsertions, every second region is inserted instead of overwritten.
func (l Layout) Edit(version int, changedBytes int64, regionCount int, hasInsertions bool, random *rand.Rand) Layout {
	size := l.GetSize()
	stride := (size - headerBytes) / int64(regionCount)
	length := max(1, min(stride/2, changedBytes/int64(regionCount)))
	result, position := Layout{{version, 0, headerBytes}}, int64(headerBytes)
	for index := range int64(regionCount) {
		start := headerBytes + index*stride + random.Int64N(stride-length)
		result = append(append(result, l.slice(position, start)...), piece{version, start, length})
		if position = start; !hasInsertions || index%2 == 1 {
			position += length
		}
	}
	return append(result, l.slice(position, size)...)
}

// fill sets buffer to the bytes of l at offset.
func (g generator) fill(buffer []byte, l Layout, offset int64) {
	clear(buffer)
	for _, p := range l.slice(offset, offset+int64(len(buffer))) {
		var counter, skipped [aes.BlockSize]byte
		binary.BigEndian.PutUint64(counter[:], uint64(p.version))
		binary.BigEndian.PutUint64(counter[8:], uint64(p.offset/aes.BlockSize))
		stream := cipher.NewCTR(g.block, counter[:])
		stream.XORKeyStream(skipped[:], skipped[:p.offset%aes.BlockSize])
		stream.XORKeyStream(buffer[:p.length], buffer[:p.length])
		buffer = buffer[p.length:]
	}
}

// write writes the bytes of l from start to end at their offsets in file.
func (g generator) write(file io.WriterAt, l Layout, start, end int64) error {
	block := blockPool.Get().(*[BlockBytes]byte)
	defer blockPool.Put(block)
	for offset := start; offset < end; offset += BlockBytes {
		buffer := block[:min(BlockBytes, end-offset)]
		g.fill(buffer, l, offset)
		if _, err := file.WriteAt(buffer, offset); err != nil {
			return err
		}
	}
	return nil
}

// Verify reads file to its end and returns the index of the one of getVersions() that it equals.
func (g generator) Verify(file io.Reader, getVersions func() []Layout) (int, error) {
	actual, expected := blockPool.Get().(*[BlockBytes]byte), blockPool.Get().(*[BlockBytes]byte)
	defer blockPool.Put(actual)
	defer blockPool.Put(expected)
	var content Layout
	for version, offset := -1, int64(0); ; offset += BlockBytes {
		byteCount, err := io.ReadFull(file, actual[:])
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return 0, err
		}
		if offset == 0 {
			versions := getVersions()
			for version = len(versions) - 1; version >= 0; version-- {
				if g.fill(expected[:headerBytes], versions[version], 0); bytes.HasPrefix(actual[:byteCount], expected[:headerBytes]) {
					break
				}
			}
			if version < 0 {
				return 0, fmt.Errorf("%w: the first %d bytes match no version", ErrMismatch, min(byteCount, headerBytes))
			}
			content = versions[version]
		}
		expectedCount := min(BlockBytes, content.GetSize()-offset)
		if g.fill(expected[:expectedCount], content, offset); !bytes.Equal(actual[:byteCount], expected[:expectedCount]) {
			return 0, fmt.Errorf("%w: %d bytes at offset %d differ from the %d of version %d", ErrMismatch, byteCount, offset, expectedCount, version)
		}
		if byteCount < BlockBytes {
			return version, nil
		}
	}
}

// MinFileBytes is the size of the smallest file that is edited.
const MinFileBytes = 50_000

// GenerateFileBytes returns incompressible bytes that are a function of its parameters.
func GenerateFileBytes(seed uint64, index, size int) []byte {
	var key [32]byte
	copy(key[:], fmt.Sprint(index, size, seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // never fails
	return data
}
