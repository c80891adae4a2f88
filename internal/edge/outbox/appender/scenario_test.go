package appender_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*appender.Appender).FollowsDeletedDocument,
		edgetest.Commands{
			"permissions": func(c *edgetest.Command, record *oplog.Record) string {
				mutation := record.Mutation
				return edgetest.JoinWords(fmt.Sprintf("limits=%o follows=%s", listModes(mutation.GetPathLimits().GetDirectories()), c.Format(record.RestrictedAncestorIDs)),
					scenario.FormatIf(mutation.GetChangesPermissions(), "changes-permissions"), scenario.FormatIf(mutation.GetIsRestriction(), "restriction"),
					scenario.FormatIf(record.KeepsContents, "keeps-contents"), scenario.FormatIf(len(record.RevokingDirectoryIDs) > 0, "awaits-revocations"))
			},
			"origin": func(record *oplog.Record) *api.Origin { return record.Mutation.GetInode().GetOrigin() },
			// PairMoves prints the moves that the hub would get with the group of a name.
			"PairMoves": func(c *edgetest.Command, group *oplog.Group) {
				var mutations []*api.Mutation
				for _, record := range group.Records {
					mutations = append(mutations, proto.CloneOf(record.Mutation))
				}
				appender.PairMoves(mutations)
				for _, mutation := range mutations {
					c.Printf("%s: %s", c.Format(mutation.GetKey()), c.Format(mutation.GetMoves()))
				}
			},
		})
}

func listModes(inodes []*api.Inode) (modes []uint32) {
	for _, inode := range inodes {
		modes = append(modes, inode.GetMode())
	}
	return modes
}
