package blob

import (
	"context"

	"leasefs/api"
	"leasefs/internal/hub/admission"
	"leasefs/internal/storage/objectstore"
)

// Local gives a program on a hub machine the blob service's verified access to packs, without a network.
type Local struct {
	packs *packRepository
}

// NewLocal returns the packs in store.
func NewLocal(store objectstore.Store) *Local { return &Local{packs: newPackRepository(store)} }

// PutPack returns once chunks are verified and durable under packID.
func (l *Local) PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk) error {
	return l.packs.put(ctx, packID, chunks, admission.NewBudget(budgetBytes).NewReservation(""))
}

// ReadChunks returns the verified chunk of each reference.
func (l *Local) ReadChunks(ctx context.Context, refs []*api.ChunkRef) ([]*api.EncodedChunk, error) {
	return l.packs.loadChunks(ctx, refs, nil)
}
