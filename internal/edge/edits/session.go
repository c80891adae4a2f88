package edits

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/opens"
)

// Session is an edit session, with the versions and handles that belong to it. Only ApplySessionEvent changes its State.
type Session struct {
	base        editsession.Session
	start       sessionStart
	ids         sessionIDs
	user        *api.User
	encodedHead headEncoding
	// replaced is the document that this edit session last removed from the name.
	replaced *api.Inode
	// rejectedRestrictions are the directories above the name, as a user had restricted them before the hub rejected that.
	rejectedRestrictions []*api.Inode
	// unconfirmedUIDs are the members whose write-open may not have returned before a failover. They keep the lock,
	// but need a valid lease to open the file.
	unconfirmedUIDs []uint32
	writers         []*opens.Handle
	attachments     attachment.Set
}

// State returns the present state of the state machine.
func (s *Session) State() editsession.State { return s.base.State }

// Key returns the name that is being edited.
func (s *Session) Key() namespace.Key { return s.base.Key }

// Path returns the path of that name.
func (s *Session) Path() string { return s.base.Path }

// AncestorIDs returns the directories above the name. The caller must not change the slice.
func (s *Session) AncestorIDs() []string { return s.base.AncestorIDs }

// Companions returns the names of the document's lock and backup files. The caller must not change the slice.
func (s *Session) Companions() []string { return s.base.Companions }

// Replacements returns the files that an unfinished save may still rename onto the name. The caller must not change the slice.
func (s *Session) Replacements() []namespace.Key { return s.base.Replacements }

// Head returns what the name holds for this edit session, apart from uncommitted records.
func (s *Session) Head() *api.Entry { return s.base.Head }

// HasSaved reports whether the edit session has published a save.
func (s *Session) HasSaved() bool { return s.base.HasSaved }

// IsEdited is editsession.Session.IsEdited.
func (s *Session) IsEdited() bool { return s.base.IsEdited() }

// IsPlaceholder is editsession.Session.IsPlaceholder.
func (s *Session) IsPlaceholder() bool { return s.base.IsPlaceholder() }

// User returns who has the file open, or else who last had.
func (s *Session) User() *api.User { return s.user }

// Replaced returns the document that this edit session last removed from the name, or nil.
func (s *Session) Replaced() *api.Inode { return s.replaced }

// SetReplaced precedes such a removal, or follows its withdrawal.
func (s *Session) SetReplaced(replaced *api.Inode) { s.replaced = replaced }

// RejectedRestrictions returns the directories above the name, as a user had restricted them before the hub rejected that.
func (s *Session) RejectedRestrictions() []*api.Inode { return s.rejectedRestrictions }

// Writers returns the handles that keep the edit session in use. The caller must not change the slice.
func (s *Session) Writers() []*opens.Handle { return s.writers }

// Attachments returns the state that other packages keep with the edit session.
func (s *Session) Attachments() *attachment.Set { return &s.attachments }

// OpenTime returns the Unix time of the beginning, in nanoseconds.
func (s *Session) OpenTime() int64 { return s.start.openTime }

// BeginTime returns when the edit session began or was recovered in this primary term.
func (s *Session) BeginTime() time.Duration { return s.start.beginTime }

// EpochPosition returns the api.Mutation.EpochPosition of its records.
func (s *Session) EpochPosition() uint64 { return s.start.epochPosition }

// ID returns the ID of the next record.
func (s *Session) ID() string { return s.ids.id }

// sessionStart describes the beginning of an edit session.
type sessionStart struct {
	openTime  int64
	beginTime time.Duration // in this primary term
	// beganAbsent says that the name had no file when the edit session began. It is not stored.
	beganAbsent bool
	wasDocument bool // in the previous primary term
	// epochPosition is the api.Mutation.EpochPosition of its records.
	epochPosition uint64
}

// sessionIDs has the IDs under which the hub knows the saves of an edit session.
type sessionIDs struct {
	// id is new in each primary term. The hub orders an edit session's saves by sequence number, and two machines
	// that continued the same ID could each make the other's saves look like duplicates.
	id string
	// idsBySaver holds the ID under which each user has last saved, by UID.
	idsBySaver map[uint32]saverID
}

// HasOnlyNewFile reports whether the edit session has neither found a file under its name nor replaced one.
func (s *Session) HasOnlyNewFile() bool {
	return s.replaced == nil && (s.start.beganAbsent || s.base.Head.GetInode() == nil)
}

// HasWriterOf reports whether client has a write handle in the edit session.
func (s *Session) HasWriterOf(client filesystem.ClientID) bool {
	return slices.ContainsFunc(s.writers, func(writer *opens.Handle) bool { return writer.Client() == client })
}

// NewRefusal returns the answer to another user who needs the name.
func (s *Session) NewRefusal() *api.Refusal {
	return &api.Refusal{User: s.user, OpenTime: s.start.openTime}
}

// BeginAsBranch makes an edit session that is in no table yet a branch from head.
func (s *Session) BeginAsBranch(head *api.Entry) {
	s.base.Lease, s.base.Head = editsession.Branched, head
}

// IsUnconfirmed reports whether the write-open of uid may not have returned before a failover.
func (s *Session) IsUnconfirmed(uid uint32) bool { return slices.Contains(s.unconfirmedUIDs, uid) }

// AddRejectedRestriction makes the later saves keep the permissions of directory, which the hub has not applied.
func (s *Session) AddRejectedRestriction(directory *api.Inode) {
	s.rejectedRestrictions = append(s.rejectedRestrictions, directory)
}

// SelectAuthor returns the user to whom a change of attributes by op is credited. Samba makes some of an editor's calls as root.
func (s *Session) SelectAuthor(op *call.Operation) *api.User {
	if op.UID == access.RootUID && op.IsRemote {
		return s.user
	}
	return op.User
}

// FindDocumentKeys returns the names of the session's directory and of the nearest document directory at or above it,
// or nil for both. It needs no node, which a recovered edit session lacks.
func (s *Session) FindDocumentKeys() (directory, root *api.Key) {
	names := strings.Split(namespace.FoldName(s.base.Path), "/")
	for depth := range len(names) - 1 {
		root = &api.Key{DirectoryId: namespace.RootID, Name: names[len(names)-2-depth]}
		if depth+1 < len(s.base.AncestorIDs) {
			root.DirectoryId = s.base.AncestorIDs[depth+1]
		}
		if directory = cmp.Or(directory, root); namespace.IsDocumentDirectory(root.GetName()) {
			return directory, root
		}
	}
	return nil, nil
}
