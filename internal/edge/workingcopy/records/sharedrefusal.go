package records

import (
	"math"

	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// IsolateRefusals precedes a save through saver, whose own writes have all succeeded if it is not among the refused handles.
// Since the handles share the bytes, that save publishes half of theirs, and keeps the previous version as a recovery copy.
// They go on failing. A program that gives up closes all its handles, so a close does this only for other clients' refusals.
func (f *Flushes) IsolateRefusals(saver *opens.Handle, isClose bool) {
	saved := saver.Node()
	if !saver.IsWriter() || saved.Link() != nodes.LinkCurrent {
		return
	}
	refusedWriters, cause := workingcopy.Get(saved).EndOtherRefusals(saver, func(refused *opens.Handle) bool {
		// The release that discards a failed save follows its close, and the next open can overtake it.
		followsClose := refused.FlushTime() != 0 && uint64(saver.ID()) > refused.LastIDAtChange()
		return !followsClose && (!isClose || refused.Client() != saver.Client())
	})
	for _, refused := range refusedWriters {
		*getRefusal(refused) = refusal{cause: cause, end: math.MaxInt64}
	}
	if previous := f.tree.GetView(saved.Key()); refusedWriters != nil && previous.GetSize() > 0 {
		f.protectEmptiedVersion(saved, previous.GetDraft(), saver)
		f.keepEmptiedVersion(saved)
	}
}
