package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// The methods of quotas. Only a mounted filer serves the first two.
var (
	SetQuota    = Method[QuotaRequest, QuotaChange]{"set-quota"}
	RemoveQuota = Method[QuotaRequest, QuotaChange]{"remove-quota"}
	ListQuotas  = Method[Empty, QuotasResponse]{"list-quotas"}
)

// QuotaRequest identifies a limited directory.
type QuotaRequest struct {
	Path string `json:"path"`
	Size string `json:"size,omitempty"` // such as "500GB"; only to set a quota
}

// Quota limits the current bytes beneath a directory.
type Quota struct {
	Path       string  `json:"path"`
	LimitBytes uint64  `json:"limit_bytes"`
	UsedBytes  *uint64 `json:"used_bytes"` // committed; nil if the hub has no sum
	// IsDirectoryRemoved means that the quota limits nothing.
	IsDirectoryRemoved bool `json:"directory_removed,omitempty"`
}

// FormatUsage returns the used bytes and their share of the limit.
func (q Quota) FormatUsage() string {
	switch {
	case q.IsDirectoryRemoved:
		return "directory deleted"
	case q.UsedBytes == nil:
		return "unknown"
	}
	return fmt.Sprintf("%s (%.0f%%)", humanize.Bytes(*q.UsedBytes), 100*float64(*q.UsedBytes)/float64(q.LimitBytes))
}

// QuotaChange is a quota that has been set or removed.
type QuotaChange struct {
	Quota
	IsRemoved bool `json:"removed"`
}

func (c QuotaChange) String() string {
	if c.IsRemoved {
		return fmt.Sprintf("Removed the quota of /%s.", c.Path)
	}
	return fmt.Sprintf("/%s is limited to %s. Used: %s.", c.Path, humanize.Bytes(c.LimitBytes), c.FormatUsage())
}

// QuotasResponse lists the quotas by path.
type QuotasResponse struct {
	Quotas []Quota `json:"quotas"`
	Page
}
