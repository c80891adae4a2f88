package filesystem

import (
	"errors"

	"leasefs/api"
)

// ErrQuotaExceeded refuses a write, a change of size or a move.
var ErrQuotaExceeded = errors.New("the quota of a directory is used up")

// SpaceReader serves statfs(2).
type SpaceReader interface {
	// GetSpace returns the smallest total and free bytes of the disk and of the quotas above node.
	GetSpace(node NodeID) (totalBytes, freeBytes uint64)
}

// QuotaControl keeps the quotas of a FileSystem current.
type QuotaControl interface {
	// SetQuotas puts those of settings in force. It does not wait for the hub.
	SetQuotas(settings *api.FirmSettings)
	// RefreshQuotas corrects the estimates of their usage by the hub's sums.
	RefreshQuotas() error
}
