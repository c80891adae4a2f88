package apppolicy_test

import (
	"testing"

	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*apppolicy.Policy).AdviseMember, (*apppolicy.Policy).IsInUse, (*apppolicy.Policy).FindRefusingSession, (*apppolicy.Policy).ComputeHandOffDelay,
		(*apppolicy.Policy).IsRemovalFinished, (*apppolicy.Policy).IsPublicationOverdue, (*apppolicy.Policy).IsEmptyingDeferred, (*apppolicy.Policy).FindStalledSave,
		(*apppolicy.Policy).BeginDrain, (*apppolicy.Policy).EndDrain, (*apppolicy.Policy).IsOwnTemporary, (*apppolicy.Policy).FollowsSaveStep,
		(*edits.Table).MarkLost,
		edgetest.Commands{
			"MayChangeAsBackup": func(policy *apppolicy.Policy, op *call.Operation, name *call.Name) bool {
				name.Intent = call.IntentChange
				return policy.MayChangeAsBackup(op, name)
			},
		})
}
