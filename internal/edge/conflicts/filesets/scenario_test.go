package filesets_test

import (
	"slices"
	"testing"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*filesets.Index).FindLeaseKey, (*filesets.Index).IsInSet, (*filesets.Index).IsDependentMember, (*filesets.Index).FindDocumentRoot,
		(*filesets.Index).ListSetSessions, (*filesets.Index).ListDocumentSessions, (*filesets.Index).CheckMemberReads,
		(*filesets.Branches).BeginBranch, (*filesets.Branches).KeepBranch, (*filesets.Branches).ReviewBranch, (*filesets.Branches).IsEditedAcrossLoss,
		edgetest.Commands{"branch": printBranch})
}

// printBranch prints the branch of a set and the others of its tree, with the members that the office shows.
func printBranch(c *edgetest.Command, table *fileset.Table, id namespace.SetID) {
	if table.GetBranch(id) == nil {
		c.Printf("none")
	}
	var lines []string
	for _, branch := range table.GetBranch(id).ListTree() {
		var members []*api.Entry
		for _, name := range branch.ListNames() {
			members = append(members, branch.GetMember(name))
		}
		lines = append(lines, edgetest.JoinWords(c.Format(branch.ID), scenario.FormatIf(branch.IsDiverged(), "diverged"), c.Format(members)))
	}
	slices.Sort(lines)
	for _, line := range lines {
		c.Printf("%s", line)
	}
}
