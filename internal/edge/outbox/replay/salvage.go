package replay

import (
	"cmp"
	"errors"
	"strings"

	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// Salvage commits the saves among records; see committer.Salvage.
func Salvage(config host.Config, records []replica.Record) error {
	return committer.Salvage(config.NewCommitterConfig(), cmp.Or(config.Patterns, namepattern.NewDefaultPatterns()), records)
}

// RecoverLog implements pair.Config.Salvage.
func RecoverLog(config host.Config, records []replica.Record, abandonedSessionID string) error {
	for {
		err := recoverRecords(config, records, abandonedSessionID)
		renewal, isRenewed := errors.AsType[*committer.GenerationError](err)
		if !isRenewed {
			return err
		}
		records = renewDirectory(records, renewal) // the hub skips the records that it already has
	}
}

func recoverRecords(config host.Config, records []replica.Record, abandonedSessionID string) error {
	if abandonedSessionID == "" {
		return Salvage(config, records)
	}
	remaining, err := replayLog(config, records, abandonedSessionID)
	if err != nil {
		return err
	}
	return Salvage(config, remaining)
}

// GetSalvageUnit implements pair.Config.GetSalvageUnit.
func GetSalvageUnit(record replica.Record) string { return committer.GetSalvageUnit(record) }

// GetSaveID implements pair.Config.GetSaveID. Each machine of a split pair publishes a flush record under a key of its own.
func GetSaveID(stored replica.Record) string {
	if !oplog.IsRecordKey(stored.Key) && !strings.HasPrefix(stored.Key, workingcopy.FlushPrefix) {
		return ""
	}
	record, _ := oplog.DecodeRecord(stored)
	if record.Mutation.GetVersionId() == "" {
		return ""
	}
	return record.Mutation.GetVersionId() + "/" + record.Mutation.GetMode().String()
}
