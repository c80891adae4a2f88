package edits_test

import (
	"fmt"
	"testing"

	"leasefs/api"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*edits.Table).MarkLost, (*edits.Table).UpdateLoss, (*edits.Table).NoteGrant, (*edits.Table).RemoveOpening, (*edits.Table).IsDocumentMissing,
		(*edits.Table).IsMidSave, (*edits.Table).IsTemporaryName, (*edits.Table).IsCompanion, (*edits.Table).FindLastDocument, (*edits.Table).IsBeingClosed,
		(*edits.Session).NewRefusal, (*edits.Session).IsUnconfirmed, (*leaseclient.Table).Revoke,
		edgetest.Commands{
			"AddOpening": func(table *edits.Table, op *call.Operation, name *call.Name) {
				table.AddOpening(op, table.NewDetachedSession(op, name, 0))
			},
			"save-id": func(record *oplog.Record) string { return record.Mutation.GetEditSessionId() },
			"stored": func(office *edgetest.Office) (lines []string) {
				replica.ScanPrefix(office, edits.SessionPrefix, func(record replica.Record) {
					stored := replica.Decode[api.EditSession](record)
					lines = append(lines, fmt.Sprintf("%s: members=%d handles=%d remote=%d%s", stored.GetPath(), stored.GetMemberUids(), stored.GetHandleUids(), stored.GetRemoteUids(),
						scenario.FormatIf(stored.GetLost(), " lost")))
				})
				return lines
			},
		})
}
