package outbox

import (
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

const (
	// minEarlyUploadBytes leaves smaller files to their commit, which sends them together in one round trip.
	minEarlyUploadBytes = 64 << 10
	// maxQueuedUploads bounds earlyUploads.records. The commit uploads whatever is left out.
	maxQueuedUploads = 4096
)

// earlyUploads has the records whose bytes are uploaded, one at a time, while their file sets wait for further members.
// The store remembers each upload, so the commit then sends only what has changed since.
type earlyUploads struct {
	records   []*oplog.Record
	isRunning bool
}

// StartUpload implements committer.Office.
func (s *Scheduler) StartUpload(record *oplog.Record) {
	uploads := &s.earlyUploads
	if record.Draft.GetSize() < minEarlyUploadBytes || record.Draft.GetLineageId() == "" || len(uploads.records) >= maxQueuedUploads {
		return
	}
	if uploads.records = append(uploads.records, record); !uploads.isRunning {
		uploads.isRunning = true
		s.monitor.Spawn(s.runEarlyUploads)
	}
}

func (s *Scheduler) runEarlyUploads() {
	uploads := &s.earlyUploads
	for len(uploads.records) > 0 && !s.monitor.IsClosed() {
		record := uploads.records[0]
		if uploads.records = uploads.records[1:]; s.log.GetLast(record.Key()) != record || record.Group().IsClaimed() {
			continue
		}
		draft := record.Draft
		s.config.Content.Retain(draft)
		s.monitor.ReleaseMutexDuring(func() {
			defer s.config.Content.Release(draft)
			_, _ = s.config.Content.Upload(draft, &content.Transfer{}) // the commit repeats it, and handles its errors
		})
	}
	*uploads = earlyUploads{}
}
