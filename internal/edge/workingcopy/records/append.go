package records

import (
	"leasefs/api"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
)

// promoteCheckpoint turns the record of a checkpoint that has only appends into a version of the node's name.
func (c *Checkpoints) promoteCheckpoint(written *nodes.Node, record *oplog.Record) {
	working := workingcopy.Get(written)
	edited, mutation := c.edits.GetSession(written.Key()), record.Mutation
	if edited == nil || edited.State().Role != editsession.Document || !working.HasOnlyAppends() || working.FlushRecord() != nil || working.IsSaving() {
		return
	}
	mutation.Mode, mutation.Fence, mutation.BaseVersionId = api.Mutation_NORMAL, edited.State().Fence, c.tree.GetView(written.Key()).VersionID
	if edited.State().IsBranch() {
		mutation.Mode = api.Mutation_BRANCH
	}
	mutation.Client, mutation.Inode.Backup, record.SessionOpenTime = uint64(working.EditorClient()), false, edited.OpenTime()
	c.branches.MarkSetMembers(record)
}
