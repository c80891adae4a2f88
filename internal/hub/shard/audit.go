package shard

import (
	"log/slog"
	"time"

	"leasefs/internal/hub/state"
)

// writeAudit runs on every replica, so that the loss of a node loses no event. The replicas write equal
// records, and (shard, index, ordinal) identifies one.
func (s *Shard) writeAudit(index uint64, result *state.Result) {
	for ordinal, event := range result.Events {
		record := slog.NewRecord(time.Unix(0, result.Time).UTC(), slog.LevelInfo, event.Kind, 0)
		record.Add("office", event.Lease.Holder.Office, "directory_id", event.Key.DirectoryID, "name", event.Key.Name)
		if user := event.Lease.User; user != nil {
			record.Add("user", user.Name, "uid", user.Uid)
		}
		if conflict := event.Conflict; conflict != nil {
			record.Add("user_office", conflict.User.GetOffice(), "conflict_id", conflict.Id, "copy", conflict.CopyPath,
				"cause", conflict.Cause.String(), "applied", conflict.Applied)
		} else {
			record.Add("fence", event.Lease.Fence, "lease_session_id", event.Lease.Holder.SessionID)
		}
		record.Add("shard", s.config.Machine.Shard, "index", index, "ordinal", ordinal)
		if err := s.config.Audit(record); err != nil {
			s.config.Logger.Error("cannot write the audit log", "shard", s.config.Machine.Shard, "index", index, "error", err)
			return
		}
	}
}
