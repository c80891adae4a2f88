package ordering_test

import (
	"testing"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*ordering.Order).IsBehindEarlierSaves, (*ordering.Order).BeginLeaseWait, (*ordering.Order).EndLeaseWait, (*ordering.Order).NewStallProbe,
		edgetest.Commands{
			"GuardSaves": func(waitLoop *monitor.Monitor, held *leaseclient.Lease, uids []uint32) {
				held.GuardSaves(uids, waitLoop.Now())
			},
			"GuardsUncommittedSaves": func(order *ordering.Order, log *oplog.Log, held *leaseclient.Lease) bool {
				return order.GuardsUncommittedSaves(held, log.GetNextSequence())
			},
			"fail-commit": func(order *ordering.Order, group *oplog.Group) {
				order.NoteCommitAttempt(group, filesystem.ErrUnavailable)
			},
			"DetectStall": func(order *ordering.Order, probe *ordering.StallProbe) *filesystem.BusyError {
				order.DetectStall(probe)
				return probe.Refusal()
			},
		})
}
