package chunk

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// BenchmarkIncompressibleChunk times the steps that each saved or downloaded byte passes through.
func BenchmarkIncompressibleChunk(b *testing.B) {
	data := make([]byte, MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	data = data[:FindBoundary(data)]
	for name, step := range map[string]func(){
		"boundary": func() { FindBoundary(data) },
		"hash":     func() { sha256.Sum256(data) },
		"sketch":   func() { ComputeSketch(data) },
		"encode":   func() { Encode(Hash{}, data) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(len(data))); b.Loop(); {
				step()
			}
		})
	}
}
