package stream

import (
	"time"

	"leasefs/internal/edge/pair/drafttable"
	"leasefs/internal/edge/replica"
)

const minRepairRetryInterval, maxRepairRetryInterval = time.Second, 30 * time.Second

// retryRepairs blocks until s ends or no draft is damaged.
func (s *Sender) retryRepairs() {
	for interval := minRepairRetryInterval; s.config.Drafts.HasDamaged(); interval = min(2*interval, maxRepairRetryInterval) {
		if s.config.Monitor.WaitUntil(s.config.Monitor.RoleChanged, interval, s.hasEnded) {
			return
		}
		s.config.Drafts.RepairDamaged(s.hasEnded)
	}
}

// adoptUploadedCopy gives the records of a damaged draft its uploaded form, if it has one, because pairing deletes the
// hub's records. It then returns true, and s has ended.
func (s *Sender) adoptUploadedCopy(damaged *drafttable.Entry) (isAdopted bool) {
	var copies []replica.Record
	records := s.config.Store.Records()
	for _, key := range records.ListDraftKeys() {
		if records.GetEntry(key) == damaged && damaged.Uploaded() != nil {
			copies = append(copies, replica.Record{Key: key, Value: records.ReadRecord(key).GetValue(), Draft: damaged.Uploaded()})
		}
	}
	if len(copies) == 0 {
		return false
	}
	s.hooks.ReplaceDamagedDrafts(copies)
	return true
}
