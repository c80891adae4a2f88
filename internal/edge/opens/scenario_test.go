package opens_test

import (
	"testing"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		opens.ListWriters, opens.CountReleasingWriters, (*opens.Handle).AddWriter, (*opens.Handle).BeginRelease, (*opens.Handle).RemoveWriter,
		(*opens.Table).RemoveHandle, (*opens.Table).CloseFiles,
		edgetest.Commands{
			"AddHandle": func(table *opens.Table, op *call.Operation, flags filesystem.OpenFlags, opened *nodes.Node) *opens.Handle {
				if !flags.Write {
					return table.AddHandle(op, opened, nil)
				}
				return table.AddHandle(op, opened, &flags)
			},
			"HasOpenMember": func(table *opens.Table, caller filesystem.Caller, directoryID string) bool {
				return table.HasOpenMember(opens.ClientDirectory{UID: caller.UID, Client: caller.Client, DirectoryID: directoryID})
			},
			"handles": func(c *edgetest.Command, table *opens.Table) {
				for _, open := range table.ListHandles(func(*opens.Handle) bool { return true }) {
					c.Printf("%s: %s", c.Format(open), edgetest.JoinWords(c.Format(open.Node()), "writer="+c.Format(open.User()),
						scenario.FormatIf(open.IsAppend(), "append"), scenario.FormatIf(open.IsRemote(), "remote")))
				}
			},
			"references": func(c *edgetest.Command, node *nodes.Node) {
				c.Printf("handles=%d open=%t", node.HandleCount(), node.File() != nil)
			},
		})
}
