package admin

// ReadUsage returns the committed space beneath a directory. Only a mounted filer serves it.
var ReadUsage = Method[UsageRequest, UsageResponse]{"read-usage"}

// UsageRequest selects a directory.
type UsageRequest struct {
	Path  string `json:"path"`
	Limit int    `json:"limit,omitempty"` // of the subdirectories; 0 means MaxPageLength
}

// Usage has sizes before deduplication and compression.
type Usage struct {
	Path            string `json:"path"`
	FileCount       uint64 `json:"file_count"`
	CurrentBytes    uint64 `json:"current_bytes"`
	VersionCount    uint64 `json:"version_count"` // earlier contents, also of deleted files
	HistoricalBytes uint64 `json:"historical_bytes"`
}

// UsageResponse divides the space beneath a directory.
type UsageResponse struct {
	Total          Usage   `json:"total"`
	Own            Usage   `json:"own"`            // the directory's files, and its deleted subdirectories
	Subdirectories []Usage `json:"subdirectories"` // the largest first
	OmittedCount   int     `json:"omitted_count"`  // of the subdirectories beyond the limit, which Total includes
}
