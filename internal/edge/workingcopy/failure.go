package workingcopy

import (
	"errors"
	"slices"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
)

// SaveFailure marks a working copy that may be half a save. Nothing saves it until a program has replaced all of it, or has rolled it back.
type SaveFailure struct {
	cause error
	// acceptsRewrite lets writes of every byte, in any order, replace the working copy, as a truncation to 0 always does.
	// It is false after a failed write, which a buffered stream repeats when the aborting program closes it.
	acceptsRewrite bool
	rewritten      provenance.Coverage
	requiredOffset uint64 // a rewrite includes the byte at this offset

	refusedWriter *opens.Handle // nil unless the failure is the refusal of a write through it
	isRolledBack  bool          // the last change of the size has restored the saved one
}

// Cause returns the error that has ended the save.
func (f *SaveFailure) Cause() error { return f.cause }

// NewSaveFailure returns a failure that only a truncation to 0 ends.
func NewSaveFailure(cause error) *SaveFailure { return &SaveFailure{cause: cause} }

// NewRewritableFailure returns a failure that writes of every byte of the file also end.
func NewRewritableFailure(cause error) *SaveFailure {
	return &SaveFailure{cause: cause, acceptsRewrite: true}
}

// RequireOffset makes a rewrite count only if it includes the byte at offset. It returns f.
func (f *SaveFailure) RequireOffset(offset uint64) *SaveFailure {
	f.requiredOffset = offset
	return f
}

// AllowRollback lets refusedWriter end the failure as a database does: by a truncation to the saved size, and an fsync. It returns f.
func (f *SaveFailure) AllowRollback(refusedWriter *opens.Handle) *SaveFailure {
	f.refusedWriter = refusedWriter
	return f
}

// RecordWrite may be called on nil.
func (f *SaveFailure) RecordWrite(offset uint64, byteCount int) {
	if f != nil && f.acceptsRewrite {
		f.rewritten.AddWrite(offset, uint64(byteCount))
	}
}

// RecordResize follows a change of the size through writer. It may be called on nil.
func (f *SaveFailure) RecordResize(writer *opens.Handle, isSavedSize bool) {
	if f != nil {
		f.isRolledBack = isSavedSize && writer == f.refusedWriter
	}
}

// FinishRollback precedes an fsync through synced, and ends a failure that it has rolled back. An emptied file has no bytes to return to.
func (c *Copy) FinishRollback(synced *opens.Handle) {
	if c.failure != nil && c.failure.isRolledBack && c.failure.refusedWriter == synced && !c.isRewritten {
		c.failure = nil
	}
}

// CheckComplete returns the error of a failed save, unless the working copy has been replaced since.
func (c *Copy) CheckComplete() error {
	if failure := c.failure; failure != nil && !failure.rewritten.CoversFile(max(c.node.File().Size(), failure.requiredOffset+1)) {
		return failure.cause
	}
	c.failure = nil
	return nil
}

// AddUnsavedWriter counts writer among those whose changes are unsaved.
func (c *Copy) AddUnsavedWriter(writer *opens.Handle) {
	if !slices.Contains(c.unsavedWriters, writer) {
		c.unsavedWriters = append(c.unsavedWriters, writer)
	}
}

// IsRefusedByQuota reports whether a quota has failed a save that has not only appended. A visible copy would be
// no valid document, and would use up the quota. current is the view of the file's name.
func IsRefusedByQuota(file *nodes.Node, current nodes.View) bool {
	working := Get(file)
	return working.failure != nil && errors.Is(working.failure.cause, filesystem.ErrQuotaExceeded) &&
		(!working.IsOnlyAppended() || current.GetSize() == 0)
}
