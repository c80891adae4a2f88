package records_test

import (
	"errors"
	"slices"
	"testing"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/edge/workingcopy/records"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*records.Flushes).MarkFlushUnfinished, (*records.Flushes).WatchRelease, (*records.Flushes).AbandonHandle,
		(*records.Checkpoints).PublishRecoveredCheckpoints,
		edgetest.Commands{
			"PublishFlushed": func(flushes *records.Flushes, saved *nodes.Node) (mustWait bool) {
				return flushes.PublishFlushed(saved) != 0
			},
			"FailSave": func(flushes *records.Flushes, failed *nodes.Node) {
				flushes.FailSave(failed, workingcopy.NewSaveFailure(errors.New("write failed")))
			},
			"SelectResumeGuard": func(markers *records.Markers, op *call.Operation, flags filesystem.OpenFlags, key namespace.Key) (string, error) {
				guard, err := markers.SelectResumeGuard(op, key, flags)
				return []string{"none", "blind-write", "all-access"}[guard], err
			},
			"stored": printStored,
		})
}

// printStored prints what a failover would find besides the log.
func printStored(c *edgetest.Command, office *edgetest.Office) (lines []string) {
	replica.ScanPrefix(office, workingcopy.FlushPrefix, func(stored replica.Record) {
		record, _ := oplog.DecodeRecord(stored)
		kind := "checkpoint"
		if stored.Key == workingcopy.FormatFlushKey(record) {
			kind = "flush"
		}
		lines = append(lines, kind+": "+c.Format(record))
	})
	for _, held := range office.ListHolds() {
		record, _ := oplog.DecodeRecord(held)
		lines = append(lines, "hold: "+c.Format(record))
	}
	replica.ScanPrefix(office, replica.PrefixWriteMarker, func(stored replica.Record) {
		lines = append(lines, "marker: "+c.Format(replica.Decode[api.WriteMarker](stored).GetKey()))
	})
	slices.Sort(lines)
	return lines
}
