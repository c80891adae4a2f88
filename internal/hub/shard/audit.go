package shard

import (
	"encoding/json"
	"strconv"
	"time"

	"leasefs/internal/hub/state"
)

// maxAuditBufferBytes is the size at which the records of a batch of entries are written before its end.
const maxAuditBufferBytes = 64 << 10

// auditBuffer holds the records of the entries that Raft applies together, so that they share one write.
// Only Apply and ObserveApplied use it.
type auditBuffer struct {
	lines           jsonLines
	unobservedCount int // entries between Apply and ObserveApplied
}

// writeAudit runs on every replica, so that the loss of a node loses no event. The replicas write equal
// records, and (shard, index, ordinal) identifies one.
func (s *Shard) writeAudit(index uint64, result *state.Result) {
	lines := &s.audit.lines
	for ordinal, event := range result.Events {
		lines.beginRecord(time.Unix(0, result.Time).UTC())
		lines.addString("level", "INFO")
		lines.addString("msg", event.Kind)
		lines.addString("office", event.Lease.Holder.Office)
		lines.addString("directory_id", event.Key.DirectoryID)
		lines.addString("name", event.Key.Name)
		if user := event.Lease.User; user != nil {
			lines.addString("user", user.Name)
			lines.addNumber("uid", uint64(user.Uid))
		}
		if conflict := event.Conflict; conflict != nil {
			lines.addString("user_office", conflict.User.GetOffice())
			lines.addString("conflict_id", conflict.Id)
			lines.addString("copy", conflict.CopyPath)
			lines.addString("cause", conflict.Cause.String())
			lines.addBool("applied", conflict.Applied)
		} else {
			lines.addNumber("fence", event.Lease.Fence)
			lines.addString("lease_session_id", event.Lease.Holder.SessionID)
		}
		lines.addNumber("shard", uint64(s.config.Machine.Shard))
		lines.addNumber("index", index)
		lines.addNumber("ordinal", uint64(ordinal))
		if lines.endRecord(); len(*lines) >= maxAuditBufferBytes {
			s.flushAudit(index)
		}
	}
	if s.audit.unobservedCount == 0 && len(*lines) > 0 {
		s.flushAudit(index)
	}
}

func (s *Shard) flushAudit(index uint64) {
	if _, err := s.config.Audit.Write(s.audit.lines); err != nil {
		s.config.Logger.Error("cannot write the audit log", "shard", s.config.Machine.Shard, "index", index, "error", err)
	}
	s.audit.lines = s.audit.lines[:0]
}

// jsonLines is a series of flat JSON objects, built without reflection or allocation.
type jsonLines []byte

func (l *jsonLines) beginRecord(recordTime time.Time) {
	*l = append(recordTime.AppendFormat(append(*l, `{"time":"`...), time.RFC3339Nano), '"')
}

func (l *jsonLines) endRecord() { *l = append(*l, "}\n"...) }

func (l *jsonLines) appendKey(key string) []byte {
	return append(append(append(*l, `,"`...), key...), `":`...)
}

func (l *jsonLines) addNumber(key string, value uint64) {
	*l = strconv.AppendUint(l.appendKey(key), value, 10)
}

func (l *jsonLines) addBool(key string, value bool) { *l = strconv.AppendBool(l.appendKey(key), value) }

func (l *jsonLines) addString(key, value string) {
	for _, character := range []byte(value) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			escaped, _ := json.Marshal(value) // never fails for a string
			*l = append(l.appendKey(key), escaped...)
			return
		}
	}
	*l = append(append(append(l.appendKey(key), '"'), value...), '"')
}
