// Package call has the values that describe one call to the file system. A call owns them, so their fields are exported.
//
// Invariant: no component keeps an Operation after its call has returned, except to read its Caller.
package call

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/nodes"
)

// Operation is the context of one call from an adapter, or of a background task.
type Operation struct {
	filesystem.Caller
	User             *api.User // nil for a background task, and for a call that changes nothing
	Start            time.Duration
	ReadsContent     bool           // the file is worth fetching while its lease is acquired
	TruncatesFile    bool           // the call is an open with O_TRUNC
	IsPartOfRecovery bool           // a recovering shard serves it
	EndsSessions     bool           // the call is no step of a save, and needs its names unused
	Names            []*Name        // those that the call has resolved
	Attachments      attachment.Set // what the call holds in each component
}

// Intent says why an operation locks a name.
type Intent int

// The intents.
const (
	IntentChange     Intent = iota // remove the name
	IntentMake                     // put anything but a regular file there; the name is neither temporary nor a companion
	IntentPlaceFile                // rename a regular file to the name
	IntentOpen                     // open or create a file for writing
	IntentAttributes               // Samba sets attributes as root on behalf of the session's user
)

// Name is a name that an operation may change until it releases the mutex for good.
type Name struct {
	Directory *nodes.Node
	Spelling  string
	Key       namespace.Key
	Intent    Intent
	Source    namespace.Key // of a file that is renamed to the name

	Fence      uint64 // 0 if the name is used without a lease
	Role       editsession.Role
	IsBackup   bool // admitted without a lease by MayChangeAsBackup
	IsFileLock bool // the operation is flock(2)
	WasAbsent  bool // see ExpectsAbsence
	IsGranted  bool // the hub has confirmed its lease during the call
	WasBranch  bool // the name had a branch when the operation was admitted
	// FollowsSaveStep stays set while the operation waits, since the client can take no other step meanwhile.
	FollowsSaveStep bool
	// isTermUnconfirmed says that the standby has not vouched for the lease, so this machine's clock may have been frozen.
	IsTermUnconfirmed bool
}

// IsRefusal reports whether err says that another user has the name in use.
func IsRefusal(err error) bool {
	_, isBusy := errors.AsType[*filesystem.BusyError](err)
	return isBusy
}

// EncodeLease returns the name with its fence.
func (n *Name) EncodeLease() *api.LeaseRef {
	return &api.LeaseRef{Key: n.Key.Encode(), Fence: n.Fence}
}

// ConvertReadError returns the error of a call that changes nothing, for which a cut is no refusal.
func ConvertReadError(err error) error {
	if errors.Is(err, filesystem.ErrCutOff) {
		return filesystem.ErrUnavailable
	}
	return err
}

// NewName returns the name spelling in directory.
func NewName(directory *nodes.Node, spelling string, purpose Intent) *Name {
	return &Name{Directory: directory, Spelling: spelling, Key: namespace.NewKey(directory.Inode().GetFileId(), spelling), Intent: purpose}
}

// HasLostDirectory reports whether this office has removed the name's directory, or given it a new ID.
func (n *Name) HasLostDirectory() bool {
	return n.Directory != nil && (n.Directory.Link() == nodes.LinkRemoved || n.Directory.Inode().GetFileId() != n.Key.DirectoryID)
}

// NewOwnName returns the name that leads to the node.
func NewOwnName(n *nodes.Node, purpose Intent) *Name {
	return &Name{Directory: n.Parent(), Spelling: n.Inode().GetName(), Key: n.Key(), Intent: purpose}
}
