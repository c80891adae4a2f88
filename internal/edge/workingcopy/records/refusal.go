package records

import (
	"slices"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// A quota or a block refuses a call before it changes a byte. The working copy is then as good as it was, so the refusal
// belongs to the handle. It affects the file only if that has, or later gets, another part of the same save.
// The save may have begun through another handle of the user: with an emptying, or with another member of a file set.

// refusal has the refused calls of a handle. The zero value has none.
type refusal struct {
	cause      error
	start, end int64 // bound the refused writes
}

func getRefusal(h *opens.Handle) *refusal { return attachment.Get[refusal](h.Attachments()) }

// RefuseWrite follows the refusal of length bytes at offset, or of a change of the size with a length of 0.
// It fails the unfinished save of writer, which can still roll that back.
func (f *Flushes) RefuseWrite(writer *opens.Handle, offset int64, length int, cause error) {
	if f.joinEmptying(writer); f.hasUnfinishedSave(writer) {
		workingcopy.Get(writer.Node()).AddUnsavedWriter(writer)
		f.FailSave(writer.Node(), workingcopy.NewSaveFailure(cause).AllowRollback(writer))
	} else {
		f.noteRefusedWrite(writer, offset, length, cause)
	}
}

// RefuseBlockedUser is RefuseWrite for a user who cannot roll back. The name returns to its last version at once.
func (f *Flushes) RefuseBlockedUser(writer *opens.Handle, offset int64, length int) {
	if length > 0 {
		f.joinEmptying(writer)
	}
	if f.hasUnfinishedSave(writer) {
		*getRefusal(writer) = refusal{cause: filesystem.ErrPermission}
		f.AbandonHandle(writer)
	} else {
		f.noteRefusedWrite(writer, offset, length, filesystem.ErrPermission)
	}
}

// joinEmptying counts a refused write as the next step of a save with which its user has emptied the file.
func (f *Flushes) joinEmptying(writer *opens.Handle) {
	working := workingcopy.Get(writer.Node())
	if working.Failure() != nil || writer.IsAbandoned() {
		return // the emptied version has its copy already
	}
	if working.IsRewritten() && writer.Node().File().Size() == 0 && working.Editor().GetUid() == writer.UID() {
		working.AddUnsavedWriter(writer) // the emptying is not yet published
	}
	f.NoteWriteAfterEmptying(writer)
}

// hasUnfinishedSave reports whether the working copy has changes of writer that are useless without the rest.
func (f *Flushes) hasUnfinishedSave(writer *opens.Handle) bool {
	working, emptied := workingcopy.Get(writer.Node()), f.emptiedVersions[writer.Node()]
	if emptied != nil && slices.Contains(emptied.savers, writer) {
		return true
	} else if f.isAppender(writer) && (working.HasOnlyAppends() || f.isNewLog(writer.Node())) {
		return false
	}
	return writer.ActiveWriteCount() > 0 || slices.Contains(working.ListSavingWriters(), writer) || slices.Contains(working.FlushedWriters(), writer)
}

// isAppender reports whether each write of writer is complete by itself. Samba does not pass O_APPEND on,
// so an SMB client's writes at the end of a file may be one incremental save.
func (f *Flushes) isAppender(writer *opens.Handle) bool {
	return writer.IsAppend() && !f.isSetMember(writer.Node())
}

// isNewLog reports whether file replaces no bytes, and has only changes through handles with O_APPEND.
func (f *Flushes) isNewLog(file *nodes.Node) bool {
	working := workingcopy.Get(file)
	return working.Failure() == nil && !working.IsRewritten() && !f.HasVersionToProtect(file) &&
		!slices.ContainsFunc(slices.Concat(working.ListSavingWriters(), working.FlushedWriters()), func(writer *opens.Handle) bool { return !writer.IsAppend() })
}

func (f *Flushes) noteRefusedWrite(writer *opens.Handle, offset int64, length int, cause error) {
	if length == 0 || f.isAppender(writer) || CheckDiscardedSave(writer) != nil {
		return
	}
	refused := getRefusal(writer)
	if refused.cause == nil {
		*refused = refusal{cause: cause, start: offset}
	}
	refused.start, refused.end = min(refused.start, offset), max(refused.end, offset+int64(length))
	f.NoteIncompleteMember(writer)
}

// NoteChangeAfterRefusal precedes a write of length bytes at offset, or a truncation to offset with a length of 0.
// Unless that repeats the refused writes or empties the file, it begins a save that lacks them.
func (f *Flushes) NoteChangeAfterRefusal(writer *opens.Handle, offset int64, length int) {
	refused := *getRefusal(writer)
	if refused.cause == nil {
		return
	}
	*getRefusal(writer) = refusal{}
	isRepeated, isEmptied := offset <= refused.start && offset+int64(length) >= refused.end, offset == 0 && length == 0
	if !isRepeated && !isEmptied && workingcopy.Get(writer.Node()).Failure() == nil {
		f.FailSave(writer.Node(), workingcopy.NewRewritableFailure(refused.cause).RequireOffset(uint64(refused.start)).AllowRollback(writer))
	}
}

// CheckRefusedSave precedes a flush or an fsync through writer, and returns the error of the writes that its save lacks.
func CheckRefusedSave(writer *opens.Handle) error { return getRefusal(writer).cause }

// CheckDiscardedSave returns the error of a handle whose save a block has discarded. No later change can complete it.
func CheckDiscardedSave(writer *opens.Handle) error {
	if !writer.IsAbandoned() {
		return nil
	}
	return getRefusal(writer).cause
}
