package history

// Operation names the system call of a Step.
type Operation string

// The operations.
const (
	OperationConnect       Operation = "connect"
	OperationOpen          Operation = "open"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationChmod         Operation = "chmod"
	OperationMakeDirectory Operation = "mkdir"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationFlush         Operation = "flush"
	OperationSync          Operation = "fsync"
	OperationClose         Operation = "close"
	OperationExit          Operation = "exit" // closes all handles of the process
)

// Step is one system call of an uncooperative editor, or of an editor of a file set.
type Step struct {
	Client
	Call
	Process   string // identifies the client process
	Operation Operation
	// Name is relative to the document's directory. For a call on a handle it is the name that was opened.
	Name    string `json:",omitempty"`
	NewName string `json:",omitempty"` // of a rename
	// OpenTime is the Start of the open that returned the handle. With Process it identifies that handle.
	OpenTime Time   `json:",omitempty"`
	IsWriter bool   `json:",omitempty"` // the handle is open for writing
	Save     string `json:",omitempty"` // the editor's save in progress
}

// Leftover is a file that the final tree has under a name that is no document and no conflict copy.
// It preserves no save, and only helps to trace a violation.
type Leftover struct {
	Path    string
	Content Content
}
