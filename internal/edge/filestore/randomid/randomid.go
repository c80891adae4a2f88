// Package randomid names segments, packs and lineages.
//
// Invariant: an ID depends on no seed, so no two processes generate the same one.
package randomid

import (
	"math/rand/v2"

	"leasefs/internal/core/identifier"
)

type systemSource struct{}

func (systemSource) Uint64() uint64 { return rand.Uint64() }

// Generate returns a new ID.
func Generate() string { return identifier.Generate(systemSource{}) }
