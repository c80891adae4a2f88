package vfs

import (
	"cmp"
	"strings"

	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/savehint"
)

// Salvage commits the saves among records; see committer.Salvage.
func Salvage(config Config, records []replica.Record) error {
	return committer.Salvage(config.newCommitterConfig(), cmp.Or(config.Patterns, savehint.NewDefaultPatterns()), records)
}

// ReplayAndSalvage implements pair.Config.Salvage.
func ReplayAndSalvage(config Config, records []replica.Record, abandonedSessionID string) error {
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
	if !oplog.IsRecordKey(stored.Key) && !strings.HasPrefix(stored.Key, flushPrefix) {
		return ""
	}
	record, _ := oplog.DecodeRecord(stored)
	if record.Mutation.GetVersionId() == "" {
		return ""
	}
	return record.Mutation.GetVersionId() + "/" + record.Mutation.GetMode().String()
}
