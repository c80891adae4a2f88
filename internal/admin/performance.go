package admin

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
)

// The methods of the offices' speed and bandwidth.
var (
	ListPerformance      = Method[Empty, PerformanceResponse]{"list-performance"}
	SetBandwidthLimit    = Method[BandwidthLimit, BandwidthChange]{"set-bandwidth-limit"}
	RemoveBandwidthLimit = Method[BandwidthLimit, BandwidthChange]{"remove-bandwidth-limit"}
	ListBandwidthLimits  = Method[Empty, BandwidthResponse]{"list-bandwidth-limits"}
)

// OfficePerformance summarizes an office's reports of the last 15 minutes.
type OfficePerformance struct {
	Office           string  `json:"office"`
	ReportAgeSeconds float64 `json:"report_age_seconds"`
	// The highest 95th percentile of any report, rounded up to a power of two; 0 without calls.
	WriteOpenMilliseconds uint32 `json:"write_open_p95_milliseconds"`
	SaveMilliseconds      uint32 `json:"save_p95_milliseconds"`

	CacheHitRatio            *float64 `json:"cache_hit_ratio"`      // nil without reads
	PrefetchWasteRatio       *float64 `json:"prefetch_waste_ratio"` // nil without guesses
	UploadBytesPerSecond     float64  `json:"upload_bytes_per_second"`
	DownloadBytesPerSecond   float64  `json:"download_bytes_per_second"` // without prefetch
	PrefetchBytesPerSecond   float64  `json:"prefetch_bytes_per_second"`
	OldestUncommittedSeconds float64  `json:"oldest_uncommitted_seconds"` // the highest of any report
}

// PerformanceResponse has the offices that have reported, by name.
type PerformanceResponse struct {
	Offices []OfficePerformance `json:"offices"`
	Page
}

// FormatLatency returns "-" for 0, which stands for no calls.
func FormatLatency(milliseconds uint32) string {
	if milliseconds == 0 {
		return "-"
	}
	return (time.Duration(milliseconds) * time.Millisecond).String()
}

// FormatRatio returns "-" for nil.
func FormatRatio(ratio *float64) string {
	if ratio == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100**ratio)
}

// FormatRate returns bits per second.
func FormatRate(bytesPerSecond float64) string {
	return humanize.SIWithDigits(8*float64(uint64(bytesPerSecond)), 1, "bit/s")
}

// BandwidthLimit bounds an office's transfers at some times of the week. All fields but Rate identify it.
type BandwidthLimit struct {
	Office    string `json:"office"`
	Direction string `json:"direction"` // "up", "down" or "both", which is the default
	Days      string `json:"days"`      // such as "mon-fri" or "sat,sun"; all by default
	Hours     string `json:"hours"`     // such as "08:00-18:00" in the office's time; all by default
	Rate      string `json:"rate"`      // such as "20Mbit"
}

// BandwidthChange is a limit that has been set or removed.
type BandwidthChange struct {
	BandwidthLimit
	IsRemoved bool `json:"removed"`
}

func (c BandwidthChange) String() string {
	text := fmt.Sprintf("limit of %s in %s: direction %s, %s, %s.", c.Rate, c.Office, c.Direction, c.Days, c.Hours)
	if c.IsRemoved {
		return "Removed the " + text
	}
	return "Set a " + text
}

// BandwidthResponse lists the limits by office.
type BandwidthResponse struct {
	Limits []BandwidthLimit `json:"limits"`
	Page
}
