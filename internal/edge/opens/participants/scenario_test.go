package participants_test

import (
	"strings"
	"testing"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/profile"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*participants.Table).FindSet, (*participants.Table).AddHold, (*participants.Table).ConfirmHold, (*participants.Table).Remove,
		(*participants.Table).DelaysRecall, (*participants.Table).MustYield, (*participants.Table).NoteRejection, (*participants.Table).IsLost,
		(*participants.Table).IsEmpty, (*participants.Table).DescribeSet, (*participants.Table).TryLockLogs, (*participants.Table).UnlockLogs,
		(*leases.Manager).BeginRecall,
		edgetest.Commands{
			"share": func(office *edgetest.Office) error {
				added, err := profile.Read("added.toml", strings.NewReader("[[sets]]\nprimary = '.job'\nmembers = ['.pts', '.trace']\nlogs = ['.trace']"))
				if err == nil {
					office.Patterns.SetProfiles(append(profile.ListBuiltIn(), added))
				}
				return err
			},
			"is-participant": func(table *participants.Table, leaseKey namespace.Key, caller filesystem.Caller) bool {
				return table.FindLogHandle(leaseKey, caller) != nil
			},
			"FindLogHandle": (*participants.Table).FindLogHandle,
		})
}
