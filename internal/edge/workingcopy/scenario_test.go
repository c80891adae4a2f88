package workingcopy_test

import (
	"errors"
	"fmt"
	"testing"

	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

// save has the results of BeginSave.
type save struct {
	serial        uint64
	hasNewContent bool
	writers       []*opens.Handle
}

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*workingcopy.Copy).NoteChange, (*workingcopy.Copy).BeginWrite, (*workingcopy.Copy).EndWrite, (*workingcopy.Copy).EndSave,
		(*workingcopy.Copy).MarkRetracted, (*workingcopy.Copy).DiscardChanges, (*workingcopy.Copy).IsUnchangedSince, (*workingcopy.Copy).IsTorn,
		(*workingcopy.Copy).HasAbandonedWrites, (*workingcopy.Copy).HasFinishedFlush, (*workingcopy.Copy).CheckComplete,
		(*workingcopy.Copy).ForgetEarlierWrites, (*opens.Handle).MarkAbandoned,
		edgetest.Commands{
			"BeginSave": func(working *workingcopy.Copy) (begun save) {
				begun.serial, begun.hasNewContent, begun.writers = working.BeginSave()
				return begun
			},
			"AcknowledgeSave": func(working *workingcopy.Copy, begun save) { working.AcknowledgeSave(begun.serial) },
			"AbortSave":       func(working *workingcopy.Copy, begun save) { working.AbortSave(begun.hasNewContent, begun.writers) },
			"NewSaveFailure": func(working *workingcopy.Copy) {
				working.SetFailure(workingcopy.NewSaveFailure(errors.New("write failed")))
			},
			"NewRewritableFailure": func(working *workingcopy.Copy) {
				working.SetFailure(workingcopy.NewRewritableFailure(errors.New("save interrupted")))
			},
			"RecordWrite": func(working *workingcopy.Copy, offset uint64, byteCount int) {
				working.Failure().RecordWrite(offset, byteCount)
			},
			"EncodeFlushRecord": func(working *workingcopy.Copy) any {
				stored := working.EncodeFlushRecord()
				if stored.Delete {
					return "deletion"
				}
				record, _ := oplog.DecodeRecord(stored)
				return record
			},
			"state": printState,
		})
}

func printState(c *edgetest.Command, working *workingcopy.Copy) {
	c.Printf("%s", edgetest.JoinWords(fmt.Sprintf("changes=%d saved=%d unsaved=%s", working.ChangeSerial(), working.SavedSerial(), c.Format(working.UnsavedWriters())),
		scenario.FormatIf(working.HasNewContent(), "new-content"), scenario.FormatIf(working.IsSaving(), "saving"), scenario.FormatIf(working.IsAheadOfLog(), "ahead-of-log")))
	if working.FlushRecord() != nil {
		c.Printf("%s flush: %s by %s", []string{"tentative", "final", "unfinished"}[working.FlushState()], c.Format(working.FlushRecord()), c.Format(working.FlushedWriters()))
	}
	if working.WithdrawnRecord() != nil {
		c.Printf("withdrawn: %s", c.Format(working.WithdrawnRecord()))
	}
}
