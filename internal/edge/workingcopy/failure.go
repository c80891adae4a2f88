package workingcopy

import (
	"errors"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"slices"

	"leasefs/internal/edge/opens"
)

// SaveFailure marks a working copy that may be half a save. Nothing saves it until a program has replaced all of it.
type SaveFailure struct {
	cause error
	// acceptsRewrite lets writes from offset 0 to the end replace the working copy, as a truncation to 0 always does.
	// It is false after a failed write, which a buffered stream repeats when the aborting program closes it.
	acceptsRewrite bool
	rewrittenBytes uint64
}

// Cause returns the error that has ended the save.
func (f *SaveFailure) Cause() error { return f.cause }

// NewSaveFailure returns a failure that only a truncation to 0 ends.
func NewSaveFailure(cause error) *SaveFailure { return &SaveFailure{cause: cause} }

// NewRewritableFailure returns a failure that writes from offset 0 to the end of the file also end.
func NewRewritableFailure(cause error) *SaveFailure {
	return &SaveFailure{cause: cause, acceptsRewrite: true}
}

// RecordWrite may be called on nil.
func (f *SaveFailure) RecordWrite(offset uint64, byteCount int) {
	if f != nil && f.acceptsRewrite && offset <= f.rewrittenBytes {
		f.rewrittenBytes = max(f.rewrittenBytes, offset+uint64(byteCount))
	}
}

// CheckComplete returns the error of a failed save, unless the working copy has been replaced since.
func (c *Copy) CheckComplete() error {
	if failure := c.failure; failure != nil && (failure.rewrittenBytes == 0 || failure.rewrittenBytes < c.node.File().Size()) {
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
