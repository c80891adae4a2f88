package nodes_test

import (
	"testing"

	"leasefs/api"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*nodes.Table).GetLinked, (*nodes.Table).PutLink, (*nodes.Table).AddHandleReference, (*nodes.Table).RemoveHandleReference,
		(*nodes.Table).RemoveReferences, (*nodes.Table).DropNodeIfUnused, (*nodes.Table).EndGeneration, (*nodes.Table).RenumberFile,
		(*nodes.Table).AdvanceDirectoryTime, (*nodes.Node).AddReference, (*nodes.Node).JoinPath, (*nodes.Node).FindDocumentRoot, (*nodes.Node).GetLastLinkTime,
		edgetest.Commands{
			"NewNode": func(table *nodes.Table, fileID string) *nodes.Node {
				created := table.NewNode(&api.Inode{Kind: api.Kind_KIND_FILE, FileId: fileID})
				created.OpenFile(edgetest.BlobStore{}.Open(nil))
				return created
			},
			"GetNode":      func(table *nodes.Table, node *nodes.Node) (*nodes.Node, error) { return table.GetNode(node.ID()) },
			"GetDirectory": func(table *nodes.Table, node *nodes.Node) (*nodes.Node, error) { return table.GetDirectory(node.ID()) },
			"is-open":      func(node *nodes.Node) bool { return node.File() != nil },
			"generations": func(c *edgetest.Command, node *nodes.Node) {
				c.Printf("%s lock-generation=%d", c.Alias("inode", node.GetInodeNumber()), node.GetAttributes().LockGeneration)
			},
			"revision": func(c *edgetest.Command, node *nodes.Node) string { return c.Alias("revision", node.Revision()) },
			"mtime": func(c *edgetest.Command, node *nodes.Node) string {
				return c.Alias("time", node.GetAttributes().Inode.GetModifyTime())
			},
		})
}
