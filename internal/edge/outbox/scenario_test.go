package outbox_test

import (
	"testing"

	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	// Only a task has the office's Scheduler. It has no state of its own, so a scenario creates another.
	edgetest.RunScenarios(t, outbox.NewScheduler, (*outbox.Scheduler).IsDeferred, (*outbox.Scheduler).IsOpen,
		edgetest.Commands{
			"IsShardReady": func(scheduler *outbox.Scheduler, shard *hubsession.Shard) bool {
				return scheduler.IsShardReady(shard.Index())
			},
			"GetSetActivity": func(scheduler *outbox.Scheduler, record *oplog.Record) string {
				return map[committer.SetActivity]string{0: "idle", committer.SetEdited: "edited", committer.SetWritten: "written",
					committer.SetUnfinished: "unfinished"}[scheduler.GetSetActivity(record)]
			},
			"ListQuarantined":    edgetest.Blocking{Function: (*outbox.Outcomes).ListQuarantined},
			"DiscardQuarantined": edgetest.Blocking{Function: (*outbox.Outcomes).DiscardQuarantined},
			"operation-id":       func(group *oplog.Group) string { return group.OperationID },
			// From damage-uploads on, no file with the contents edgetest.DamagedText can be uploaded.
			"damage-uploads": edgetest.Blocking{Function: func(cluster *edgetest.Cluster, office *edgetest.Office) {
				office.Content = &edgetest.DamagedStore{Store: cluster.Blobs}
				office.Restart(office)
			}},
		})
}
