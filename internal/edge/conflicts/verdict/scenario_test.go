package verdict_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*verdict.Judge).NoteRead, (*verdict.Judge).NoteWrite, (*verdict.Judge).NoteTruncation, (*verdict.Judge).CheckDeltaBase,
		edgetest.Commands{
			"JudgeSave": func(judge *verdict.Judge, writer *opens.Handle) any {
				return nameVerdict(judge.JudgeSave(writer.Node(), proto.CloneOf(writer.Node().Inode()), []*opens.Handle{writer}))
			},
			"verdict": func(record *oplog.Record) any { return nameVerdict(record.Mutation.GetReplaced()) },
		})
}

func nameVerdict(replaced *api.ReplacedVersion) any {
	if replaced == nil {
		return "history"
	}
	return replaced
}
