package chunk

import (
	"bytes"
	"errors"
	"runtime"

	"github.com/klauspost/compress/zstd"
)

var (
	plainEncoders      = newEncoderPool(6, zstd.SpeedDefault, MaxSize)
	smallDeltaEncoders = newEncoderPool(4, zstd.SpeedDefault, deltaWindowSize)
	largeDeltaEncoders = newEncoderPool(4, zstd.SpeedBetterCompression, deltaWindowSize)
)

// encoderPool bounds the number of encoders, each of which retains several MB.
type encoderPool struct {
	slots   chan *zstd.Encoder // nil until the slot is used
	options []zstd.EOption
}

func newEncoderPool(maxCount int, level zstd.EncoderLevel, windowSize int) *encoderPool {
	pool := &encoderPool{slots: make(chan *zstd.Encoder, min(runtime.GOMAXPROCS(0), maxCount)), options: []zstd.EOption{
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderLevel(level), zstd.WithWindowSize(windowSize),
	}}
	for range cap(pool.slots) {
		pool.slots <- nil
	}
	return pool
}

// compress appends a frame to output. It avoids EncodeAll, whose channel would tie the encoder to one
// testing/synctest bubble.
func (p *encoderPool) compress(output, data []byte, options ...zstd.EOption) []byte {
	encoder := <-p.slots
	defer func() { p.slots <- encoder }()
	if encoder == nil {
		encoder = must(zstd.NewWriter(nil, p.options...))
	}
	buffer := bytes.NewBuffer(output)
	resetErr := encoder.ResetWithOptions(buffer, options...)
	_, writeErr := encoder.Write(data)
	return must(buffer, errors.Join(resetErr, writeErr, encoder.Close())).Bytes()
}

// ReleaseEncoders frees the memory of the encoders. Call it when the process is idle.
func ReleaseEncoders() {
	for _, pool := range []*encoderPool{plainEncoders, smallDeltaEncoders, largeDeltaEncoders} {
		for range cap(pool.slots) {
			<-pool.slots
			pool.slots <- nil
		}
	}
}
