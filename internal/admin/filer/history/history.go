// Package history reads past versions, former directories and the activity log from the hub. It changes nothing.
//
// Invariant: it follows a name only into a directory that the caller may search.
package history

import (
	"leasefs/api"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// Reader reads the hub's history for one request, and caches it. It is not safe for concurrent use.
type Reader struct {
	view               *share.View
	directoryHistories map[namespace.Key][]*api.Entry
	damages            map[contentHash]string // empty for intact contents
}

// NewReader returns a Reader with the permissions of view.
func NewReader(view *share.View) *Reader {
	return &Reader{view: view, directoryHistories: map[namespace.Key][]*api.Entry{}}
}

// PageLength is the number of names of a past directory that one request reads.
const PageLength = 500
