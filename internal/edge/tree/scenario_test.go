package tree_test

import (
	"testing"

	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/tree"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*tree.Tree).GetView, (*tree.Tree).GetBaseEntry, (*tree.Tree).GetLiveInode, (*tree.Tree).GetLinkedNode, (*tree.Tree).RefreshNode, (*tree.Tree).IsOutdated,
		(*tree.Tree).IsProvisional, (*tree.Tree).IsOnlyLocal, (*tree.Tree).IsInsideUnsentDirectory, (*tree.Tree).IsOnBranch, (*tree.Tree).CheckRename,
		(*tree.Tree).FindPresentKey, (*tree.Tree).AddClaim, (*tree.Tree).ReleaseClaim,
		edgetest.Commands{
			"inode-number": func(c *edgetest.Command, node *nodes.Node) string { return c.Alias("inode", node.GetInodeNumber()) },
		})
}
