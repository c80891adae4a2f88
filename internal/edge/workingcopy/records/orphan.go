package records

import (
	"slices"

	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// OrphanCurrentFile orphans a node whose name keeps its last acknowledged version.
func (f *Flushes) OrphanCurrentFile(file *nodes.Node) {
	f.settleFlushed(file)
	f.tree.OrphanNode(file)
	f.nodes.EndGeneration(file.Inode().GetFileId())
}

// DivertLostSaves follows the orphaning or the rename of a file by op.
func (f *Flushes) DivertLostSaves(op *call.Operation, file *nodes.Node) {
	for _, writer := range opens.ListWriters(file) {
		if f.loadedSets.NoteLostName(op, writer) {
			f.divertSave(writer)
		}
	}
}

// RouteMemberChange precedes a change through writer. If its client has an outdated handle, the change goes to the copy of the set or fails.
func (f *Flushes) RouteMemberChange(writer *opens.Handle) error {
	outdated, err := f.loadedSets.FindDivertedWriter(writer)
	if outdated != nil {
		f.divertSave(outdated)
	} else if err != nil && slices.Contains(workingcopy.Get(writer.Node()).ListSavingWriters(), writer) {
		f.FailSave(writer.Node(), workingcopy.NewSaveFailure(err))
	}
	return err
}

// divertSave makes the members that the client of outdated has open for writing share the copy of that handle.
func (f *Flushes) divertSave(outdated *opens.Handle) {
	copied, writers := f.loadedSets.BeginDiversion(outdated)
	for _, writer := range writers {
		if f.loadedSets.SelectForDiversion(writer) {
			f.OrphanCurrentFile(writer.Node())
			loadedsets.MarkDisplaced(writer.Node())
		}
		f.loadedSets.AddToDiversion(copied, writer)
	}
	copied.AddFormerMembers(outdated)
}
