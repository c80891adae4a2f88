package readerlocks_test

import (
	"testing"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*readerlocks.Table).AddFileLockHolder, (*readerlocks.Table).RemoveFileLockHolder, (*readerlocks.Table).FindFileLockRefusal,
		(*readerlocks.Table).HasFileLockHolders, (*readerlocks.Table).RemoveRangeLockHolder, (*readerlocks.Table).DescribeReaderLocks,
		(*readerlocks.Table).EndReaderLocks, (*nodes.Table).EndGeneration,
		edgetest.Commands{
			"file-id": func(inode *api.Inode) string { return inode.GetFileId() },
			"AddRangeLockHolder": func(table *readerlocks.Table, user *api.User, file *nodes.Node) *readerlocks.RangeLockHolder {
				return table.AddRangeLockHolder(file, &api.Refusal{User: user}, 0)
			},
			"BeginPendingDeletion": func(table *readerlocks.Table, op *call.Operation, name *call.Name) (end func()) {
				isPending := true
				op.IsDeletionPending = func(uint64) bool { return isPending }
				table.BeginPendingDeletion(op, name)
				return func() { isPending = false }
			},
			"deletes":         func(table *readerlocks.Table, key namespace.Key) bool { return table.FindPendingDeletion(key) != nil },
			"deletes-beneath": func(table *readerlocks.Table, id string) bool { return table.FindPendingDeletionBeneath(id) != nil },
		})
}
