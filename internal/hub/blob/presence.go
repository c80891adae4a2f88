package blob

import (
	"context"
	"errors"

	"leasefs/internal/storage/objectstore"
)

// HasPack reports whether store has a pack with packID.
func HasPack(ctx context.Context, store objectstore.Store, packID string) (bool, error) {
	err := validatePackID(packID)
	if err == nil {
		_, err = store.Get(ctx, GetPackKey(packID), 0, 1)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
