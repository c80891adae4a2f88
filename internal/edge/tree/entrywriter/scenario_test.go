package entrywriter_test

import (
	"testing"

	"leasefs/api"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*catalog.Catalog).Get, (*tree.Tree).GetView, (*tree.Tree).IsOnBranch,
		edgetest.Commands{
			"Put": func(writer *entrywriter.Writer, entry *api.Entry) (changeCount int) { return len(writer.Put(entry)) },
			"PutPage": func(writer *entrywriter.Writer, entry *api.Entry) {
				writer.PutPage(&api.ListPage{Start: entry.GetKey(), Entries: []*api.Entry{entry}})
			},
		})
}
