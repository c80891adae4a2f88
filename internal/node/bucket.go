package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"leasefs/internal/bucket"
	"leasefs/internal/config"
)

const keyCheckTimeout = 2 * time.Second

// openBucket refuses a wrong key. An unreachable store does not stop the node, and is checked on first use.
func openBucket(hubConfig *config.Hub) (*bucket.Store, error) {
	objects, err := bucket.Open(hubConfig)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), keyCheckTimeout)
	defer cancel()
	if err := objects.CheckKey(ctx); errors.Is(err, bucket.ErrWrongKey) {
		return nil, fmt.Errorf("%s: %w", bucket.GetKeyPath(hubConfig.CredentialsDirectory), err)
	}
	return objects, nil
}
