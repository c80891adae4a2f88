package admin

// The methods that concern pinned directories. Only a mounted filer serves them.
var (
	PinDirectory   = Method[PathRequest, PinsResponse]{"pin-directory"}
	UnpinDirectory = Method[PathRequest, PinsResponse]{"unpin-directory"}
	ListPins       = Method[PathRequest, PinsResponse]{"list-pins"} // those at or beneath the path
)

// PinsResponse lists pins by path.
type PinsResponse struct {
	Pins       []Pin  `json:"pins"`
	LimitBytes uint64 `json:"limit_bytes"` // for all pins of the office together
}

// Pin is a directory whose files the office keeps in its cache.
type Pin struct {
	Path        string `json:"path"` // when it was pinned
	FileCount   int    `json:"file_count"`
	TotalBytes  uint64 `json:"total_bytes"`
	CachedBytes uint64 `json:"cached_bytes"`
	State       string `json:"state"`
}

// The values of Pin.State.
const (
	PinListing   = "listing"
	PinFetching  = "fetching"
	PinComplete  = "complete"
	PinOverLimit = "over limit" // the pinned directories have grown, and some files are left out
	PinRemoved   = "unpinned"
)
