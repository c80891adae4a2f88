package smbd

import "leasefs/internal/core/filesystem"

// When Samba overwrites or deletes a file, it lists and reads the file's named streams, and then removes each.
// For that removal, 4.22 resolves the file's name in the share's root instead of its directory.
//
//	Purpose                    Requests of the thread, without another read of an extended attribute between them
//	An overwrite               A write-open, a truncation to 0 through its handle, and a listing
//	A client's stream removal  A read of the stream, and its removal from the same file
//	A misdirected removal      A read of a stream, and a removal from another file

const maxStreamStepCount = 4096

type streamStepKind uint8

const (
	stepWriteOpen streamStepKind = iota + 1
	stepOverwrite
	stepStreamRead
)

// streamStep is a thread's last request of those sequences.
type streamStep struct {
	kind   streamStepKind
	node   filesystem.NodeID
	handle uint64 // only for stepWriteOpen
}

// RecordWriteOpen follows a successful write-open of an existing file.
func (o *Observer) RecordWriteOpen(threadID uint32, node filesystem.NodeID, handle uint64) {
	o.streamSteps.Add(threadID, streamStep{stepWriteOpen, node, handle})
}

// RecordEmptying follows a successful truncation to 0 through handle.
func (o *Observer) RecordEmptying(threadID uint32, node filesystem.NodeID, handle uint64) {
	if last, _ := o.streamSteps.Peek(threadID); last == (streamStep{stepWriteOpen, node, handle}) {
		o.streamSteps.Add(threadID, streamStep{kind: stepOverwrite, node: node})
	}
}

// RecordStreamStep follows each read of an extended attribute that Samba itself makes.
func (o *Observer) RecordStreamStep(threadID uint32, node filesystem.NodeID, isStream bool) {
	if isStream {
		o.streamSteps.Add(threadID, streamStep{kind: stepStreamRead, node: node})
	} else if o.streamSteps.Contains(threadID) {
		o.streamSteps.Remove(threadID)
	}
}

// TakeOverwrite reports whether the thread lists the streams of node because it is overwriting that file.
func (o *Observer) TakeOverwrite(threadID uint32, node filesystem.NodeID) bool {
	last, _ := o.streamSteps.Peek(threadID)
	return last == streamStep{kind: stepOverwrite, node: node} && o.streamSteps.Remove(threadID)
}

// FindStreamOwner returns the file whose stream the thread has just read.
func (o *Observer) FindStreamOwner(threadID uint32) (node filesystem.NodeID, isFound bool) {
	last, _ := o.streamSteps.Peek(threadID)
	return last.node, last.kind == stepStreamRead
}
