package records

import (
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// A quota or a block refuses a call before it changes a byte. The working copy is then as good as it was, so the refusal
// belongs to the handle. It affects the file only if that has, or later gets, another part of the same save.

// refusal has the refused calls of a handle. The zero value has none.
type refusal struct {
	cause      error
	start, end int64 // bound the refused writes
	isAppend   bool  // an SMB client has tried to extend a saved file, whose earlier appends stay
}

func getRefusal(h *opens.Handle) *refusal { return attachment.Get[refusal](h.Attachments()) }

// RefuseWrite follows the refusal of length bytes at offset, or of a change of the size with a length of 0.
// It fails the unfinished save of writer, which can still roll that back.
func (f *Flushes) RefuseWrite(writer *opens.Handle, offset int64, length int, cause error) {
	if f.hasUnfinishedSave(writer) {
		workingcopy.Get(writer.Node()).AddUnsavedWriter(writer)
		f.FailSave(writer.Node(), workingcopy.NewSaveFailure(cause).AllowRollback(writer))
	} else {
		f.noteRefusedWrite(writer, offset, length, cause)
	}
}

// RefuseBlockedUser is RefuseWrite for a user who cannot roll back. The name returns to its last version at once.
func (f *Flushes) RefuseBlockedUser(writer *opens.Handle, offset int64, length int) {
	if f.hasUnfinishedSave(writer) {
		*getRefusal(writer) = refusal{cause: filesystem.ErrPermission}
		f.AbandonHandle(writer)
	} else {
		f.noteRefusedWrite(writer, offset, length, filesystem.ErrPermission)
	}
}

// hasUnfinishedSave reports whether the working copy has changes of writer that are useless without the rest.
func (f *Flushes) hasUnfinishedSave(writer *opens.Handle) bool {
	working, emptied := workingcopy.Get(writer.Node()), f.emptiedVersions[writer.Node()]
	if working.HasOnlyAppends() && f.isAppender(writer) {
		return false
	}
	return writer.ActiveWriteCount() > 0 || slices.Contains(working.ListSavingWriters(), writer) || slices.Contains(working.FlushedWriters(), writer) ||
		emptied != nil && slices.Contains(emptied.savers, writer)
}

// isAppender reports whether each write of writer at the end of its file is complete by itself. Samba does not pass O_APPEND on.
func (f *Flushes) isAppender(writer *opens.Handle) bool {
	return writer.IsAppend() || writer.IsRemote() && f.tree.GetView(writer.Node().Key()).GetSize() > 0
}

func (f *Flushes) noteRefusedWrite(writer *opens.Handle, offset int64, length int, cause error) {
	if length == 0 || writer.IsAppend() || CheckDiscardedSave(writer) != nil {
		return
	}
	refused := getRefusal(writer)
	if refused.cause == nil {
		*refused = refusal{cause: cause, start: offset, isAppend: f.isAppender(writer)}
	}
	refused.start, refused.end = min(refused.start, offset), max(refused.end, offset+int64(length))
	refused.isAppend = refused.isAppend && uint64(offset) >= writer.Node().File().Size()
}

// NoteChangeAfterRefusal precedes a write of length bytes at offset, or a truncation to offset with a length of 0.
// Unless that repeats the refused writes, appends or empties the file, it begins a save that lacks them.
func (f *Flushes) NoteChangeAfterRefusal(writer *opens.Handle, offset int64, length int) {
	refused := *getRefusal(writer)
	if refused.cause == nil || refused.isAppend && workingcopy.Get(writer.Node()).HasOnlyAppends() {
		return
	}
	*getRefusal(writer) = refusal{}
	isRepeated, isEmptied := offset <= refused.start && offset+int64(length) >= refused.end, offset == 0 && length == 0
	if !isRepeated && !isEmptied && workingcopy.Get(writer.Node()).Failure() == nil {
		f.FailSave(writer.Node(), workingcopy.NewRewritableFailure(refused.cause).RequireOffset(uint64(refused.start)).AllowRollback(writer))
	}
}

// CheckRefusedSave precedes a flush or an fsync through writer, and returns the error of the writes that its save lacks.
func CheckRefusedSave(writer *opens.Handle) error {
	refused := getRefusal(writer)
	if refused.isAppend {
		*refused = refusal{}
	}
	return refused.cause
}

// CheckDiscardedSave returns the error of a handle whose save a block has discarded. No later change can complete it.
func CheckDiscardedSave(writer *opens.Handle) error {
	if !writer.IsAbandoned() {
		return nil
	}
	return getRefusal(writer).cause
}
