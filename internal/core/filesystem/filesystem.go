// Package filesystem is the contract between the file system of an edge and the adapters that expose it.
//
// Names are matched without regard to case or Unicode normalization. The adapter checks permissions and
// converts errors to errno values. Every method is safe for concurrent use and may block.
//
// Invariant: an adapter caches attributes and the names that exist for at most CacheLifetime, a file's bytes
// only as OpenResult allows, and no miss.
package filesystem

import (
	"time"

	"leasefs/api"
)

// NodeID identifies a file, directory or symlink until it is forgotten. IDs are never reused.
// A version from another office gets a new node, so that open handles keep their bytes.
type NodeID uint64

// Revision identifies a node with the permissions and extended attributes that it has from other offices.
// It is the node's ID until another office changes those, and a higher, unused number afterwards. 0 is for a computed node.
type Revision uint64

// RootNode is the root directory, which is never forgotten.
const RootNode NodeID = 1

// CacheLifetime is how long an adapter may reuse the result of a successful Lookup or GetAttributes.
// An Open or a change that comes by an outdated result returns ErrStale. A miss is never cached.
const CacheLifetime = 100 * time.Millisecond

// HandleID identifies an open file.
type HandleID uint64

// ClientID identifies one SMB connection or local process. IDs are not reused, on either machine of a pair.
// Zero is an unknown process: two calls with it may come from different ones.
type ClientID uint64

// Caller identifies the user and the client of an operation.
type Caller struct {
	UID, GID uint32
	// Client can serve several users, so a client is identified by it and UID together.
	// A handle belongs to the client that opened it.
	Client ClientID
	// IsRemote is set for an SMB client, which reopens its files unnoticed after a disconnect or a failover.
	IsRemote bool
	// ThreadID tells the second attempt of a system call, after ErrStale, from a concurrent call.
	ThreadID uint32
	// ReadGroups, if set, returns the supplementary groups of ThreadID.
	ReadGroups func(threadID uint32) []uint32
	// MaxWait, if positive, bounds the wait for a hand-off. After it the operation returns ErrPending
	// while the acquisition continues.
	MaxWait time.Duration
	// HasOtherWork, if set, is polled during the wait for a hand-off, and ends it as MaxWait does.
	HasOtherWork func() bool
	// IsInterrupted, if set, is polled during long waits. The operation then returns ErrInterrupted.
	IsInterrupted func() bool
	// IsNonblocking makes a change of names return ErrWouldBlock instead of waiting for a lease, a commit or a listing.
	IsNonblocking bool
	// IsDryRun makes such a change, or ReadDirectory, only wait. It returns ErrReady when it could proceed.
	IsDryRun bool
	// IsQuotaExempt admits a Rename beyond a quota, as for a revert.
	IsQuotaExempt bool
	// IsDeletionPending, if set for the dry run of an Unlink, keeps the file's name and path from other offices for as long as
	// it reports true. It is polled without locks. The file may be an empty directory, whose names are then kept too.
	IsDeletionPending func(inodeNumber uint64) bool
	// IsChecked, if set, reports whether the caller has checked the permissions of a revision. An open, removal, rename or
	// attribute change of any other returns ErrStale. It must neither block nor call the FileSystem.
	IsChecked func(Revision) bool
	// Symlinks are those that the thread has just read, oldest first. The path of a write-open may have led through them.
	Symlinks []NodeID
}

// Attributes describes a node.
type Attributes struct {
	Node  NodeID
	Inode *api.Inode // read-only; Inode.Name is the stored spelling, and Size overrides Inode.Content
	Size  uint64
	// Parent is the directory in which the node was last found, or 0.
	Parent NodeID
	// Revision is what Caller.IsChecked takes.
	Revision Revision
	// Generation changes when EndSession takes a file from its handles. An adapter presents each generation as
	// a different file, to which the share modes and locks of the former ones do not apply.
	Generation uint64
	// LockGeneration changes only with EndSession. Locks conflict only within one LockGeneration of a file.
	LockGeneration uint64
	// IsUncacheable forbids an adapter to reuse the result of a Lookup, which differs between callers.
	IsUncacheable bool
	// FormerParent and FormerName, in the result of a Lookup, are where the previous Lookup found a directory that has since changed its parent.
	FormerParent NodeID
	FormerName   string
}

// DirectoryEntry is one name of a listing.
type DirectoryEntry struct {
	Name       string
	Kind       api.Kind
	FileID     string
	Generation uint64
}

// Change selects the attributes to set.
type Change struct {
	Mode, UID, GID         *uint32
	Size                   *uint64
	AccessTime, ModifyTime *time.Time
}

// OpenFlags are the flags of open(2) that matter here.
type OpenFlags struct {
	Write, Truncate, Append, Exclusive bool
	WriteOnly                          bool // the handle cannot read
	// LockOnly, with Write, returns a handle that only keeps other offices from the name, even if the node is outdated.
	LockOnly bool
}

// OpenResult describes a new handle.
type OpenResult struct {
	Handle HandleID
	// IsOutdated, after LockOnly, reports that another office has changed the file since the node's version.
	IsOutdated bool
	// NeedsDirectIO asks the adapter to pass on each read of a read-only handle, without a cache or read-ahead.
	// The user knows another version, and only those reads show whether this one is loaded.
	NeedsDirectIO bool
}

// FileLock is a lock of flock(2) as other offices see it.
type FileLock struct {
	Unlock func()
	// IsConfirmed is false if an outage has kept the office from asking the others.
	IsConfirmed bool
}

// Label says which version a node holds.
type Label struct {
	VersionID     string
	VersionNumber uint64 // of the last committed version that the node derives from; 0 if there is none
	IsUncommitted bool   // it has changes that the hub has not accepted
	MayBeStale    bool   // a newer version may have been committed
	IsBranch      bool   // its edit session has lost the lease, and saves go to a conflict copy
}

// XattrMode is the flags argument of setxattr(2).
type XattrMode int

// The modes of SetXattr.
const (
	XattrSet XattrMode = iota
	XattrCreate
	XattrReplace
)

// FileSystem is the tree as one office sees it. A method that returns Attributes for a name adds one
// reference to the node, which Forget removes.
type FileSystem interface {
	NameCalls
	Renamer
	AttributeCalls
	OpenCalls
	HandleCalls
	FileLocker
	StatusCalls
	SpaceReader
	AdministrationCalls
	ChangeSource
	History
}

// NameCalls look up and change names.
type NameCalls interface {
	Lookup(caller Caller, parent NodeID, name string) (Attributes, error)
	Forget(node NodeID, referenceCount uint64)
	// ReadDirectory returns the whole listing, sorted by folded name.
	ReadDirectory(caller Caller, node NodeID) ([]DirectoryEntry, error)
	MakeDirectory(caller Caller, parent NodeID, name string, mode uint32) (Attributes, error)
	MakeSymlink(caller Caller, parent NodeID, name, target string) (Attributes, error)
	Unlink(caller Caller, parent NodeID, name string) error
	RemoveDirectory(caller Caller, parent NodeID, name string) error
}

// Renamer moves files and directories.
type Renamer interface {
	Rename(caller Caller, parent NodeID, name string, newParent NodeID, newName string, noReplace bool) error
}

// AttributeCalls read and change the attributes of a node.
type AttributeCalls interface {
	GetAttributes(node NodeID) (Attributes, error)
	// SetAttributes takes the handle of ftruncate(2), or 0.
	SetAttributes(caller Caller, node NodeID, handle HandleID, change Change) (Attributes, error)
	SetXattr(caller Caller, node NodeID, name string, value []byte, mode XattrMode) error
	RemoveXattr(caller Caller, node NodeID, name string) error
}

// OpenCalls take the lease for a handle or for its byte-range locks.
type OpenCalls interface {
	// Create opens no existing file, because the adapter has not checked its permissions. It returns
	// ErrExists if flags.Exclusive is set, and otherwise ErrStale.
	Create(caller Caller, parent NodeID, name string, mode uint32, flags OpenFlags) (Attributes, OpenResult, error)
	// Open returns ErrStale if the name now leads to another node or revision; a new Lookup and Open then succeed.
	Open(caller Caller, node NodeID, flags OpenFlags) (OpenResult, error)
	// NoteRefusedOpen follows an open that the adapter has refused with cause, although the caller has permission. After any such
	// failure of a database's open, read or lock, the caller's deletion or truncation of it returns ErrPermission until it has read it.
	NoteRefusedOpen(caller Caller, node NodeID, flags OpenFlags, cause error)
	// LockRange precedes each byte-range lock through handle, which the adapter arbitrates within the office. It blocks until the office has
	// the lease of the file's set, or returns a BusyError or ErrCutOff. It returns ErrStale if another office has replaced the handle's version.
	LockRange(caller Caller, handle HandleID) (RangeLock, error)
}

// HandleCalls read, write and save through a handle.
type HandleCalls interface {
	// Read returns a short count and no error at the end of the file.
	Read(handle HandleID, buffer []byte, offset int64) (int, error)
	// After a Write, Flush or Fsync has failed, Flush and Fsync fail until the file's content has been replaced.
	Write(handle HandleID, data []byte, offset int64) (int, error)
	// WritePart is Write for a part of a remote client's request. The Write of the last part makes all parts durable.
	WritePart(handle HandleID, data []byte, offset int64) (int, error)
	// WriteMapped is Write for the pages of a mapping, which the kernel writes back through any handle of the file.
	WriteMapped(handle HandleID, data []byte, offset int64) (int, error)
	// ZeroRange is a Write of zeros that takes no space and does not extend the file.
	ZeroRange(handle HandleID, offset, length uint64) error
	// Flush makes the handle's writes durable without publishing a version.
	Flush(handle HandleID) error
	// FlushInherited is Flush for a close by a process other than the one that opened the file. If the save replaces a version,
	// it calls isHeldByOpener, which reports whether that one still has a descriptor of the handle.
	FlushInherited(handle HandleID, isHeldByOpener func() bool) error
	// FinishClose follows a local process's Flush or FlushInherited. If that save would not yet survive a failover
	// as a version, it calls isLastClose, which reports whether the opener, and for an empty file the processes that inherit from it too,
	// have no descriptor of the handle left. It also follows Samba's Flush, which is always the last, so that no failover restores that handle's lock.
	FinishClose(handle HandleID, isLastClose func() bool) error
	// Fsync makes the writes durable and publishes a version.
	Fsync(handle HandleID) error
	// Abandon marks a handle whose client disconnected. What it wrote after its last Fsync becomes
	// a recovery copy instead of the head. Call it before the Release of the cleanup.
	Abandon(handle HandleID)
	// AbandonUnlessSaved is Abandon for a handle whose release may have been lost. It has no effect if the handle's
	// last Flush has all its writes and would survive a failover as a version.
	AbandonUnlessSaved(handle HandleID)
	// RefuseBlockedUser follows the refusal of a blocked user's write of length bytes at offset, or of any other call with a length of 0.
	// An unfinished save through handle becomes a recovery copy, and the handle's later changes and saves then fail with ErrPermission.
	RefuseBlockedUser(handle HandleID, offset int64, length int)
	// Release closes the handle. It publishes what the handle has flushed, and the last writer's publishes everything.
	Release(handle HandleID)
	// SyncMetadata waits until the metadata changes made so far are durable.
	SyncMetadata() error
}

// FileLocker arbitrates flock(2) between offices.
type FileLocker interface {
	// LockFile keeps other offices from a conflicting LockFile of the node's file, or returns a BusyError. The adapter
	// arbitrates within the office. An exclusive lock follows an Open for writing, or with LockOnly.
	LockFile(caller Caller, node NodeID, isExclusive bool) (FileLock, error)
}

// StatusCalls describe a node or the office, and wait for the hub.
type StatusCalls interface {
	GetLabel(node NodeID) (Label, error)
	// GetKey returns the name of node, for requests to the hub.
	GetKey(node NodeID) (*api.Key, error)
	GetStatus() Status
	// GetSummary is GetStatus in constant time, without OpenFiles, UncommittedBytes and OldestUncommittedTime.
	GetSummary() Status
	// WaitCommitted waits until the office has no uncommitted saves, apart from the renames and deletions
	// of files that are still open, which commit with their replacement or on close.
	WaitCommitted(timeout time.Duration) error
	// WaitCurrent waits until the catalog has every commit made before the call.
	WaitCurrent(timeout time.Duration) error
}

// AdministrationCalls serve the commands that restore files and end edit sessions.
type AdministrationCalls interface {
	// OpenVersion returns a read-only node, with one reference, for a file or symlink from a name's history.
	OpenVersion(version *api.Entry) Attributes
	// ReplaceFiles makes all of replacements or none. Their names must be unused, and in at most two directories.
	// If one has a Resolution, it also waits for the hub to accept them.
	ReplaceFiles(caller Caller, replacements ...Replacement) error
	// EndSession ends the edit session on key, which need not have a file. Later saves through its handles become a conflict copy.
	// A save that has removed the document and not yet replaced it is undone.
	EndSession(key *api.Key) error
}

// ChangeSource reports the changes that the adapter has not made.
type ChangeSource interface {
	// Subscribe sets the function that learns of changes by other offices and local programs, with paths relative to the root.
	// It is called without locks, one change at a time; changes are dropped if it falls behind.
	Subscribe(notify Subscriber)
}

// Subscriber receives the changes of a ChangeSource.
type Subscriber func(RemoteChange)

// RemoteChange is a change that no SMB client of this office has made.
type RemoteChange struct {
	Path                 string
	IsCreated, IsDeleted bool
	FormerName           string // with IsCreated: the name in the same directory that the file was renamed from
	IsPrivate            bool   // a watch may learn that something has changed, but no part of Path
}

// Status summarizes an office.
type Status struct {
	Office                string
	IsConnected           bool          // every shard has answered recently
	SinceContact          time.Duration // since the last renewal of the least recently renewed shard
	AwaitedOffice         string        // an office that a restored hub waits for, or ""
	LeaseRemaining        time.Duration // until the first shard's term ends
	LeaseCount            int
	OpenFiles             []OpenFile
	UncommittedCount      int
	UncommittedBytes      uint64
	OldestUncommittedTime time.Time
	// BlockingCallCount counts the hub requests that a file operation has waited for.
	BlockingCallCount uint64
}

// OpenFile is an edit session of this office.
type OpenFile struct {
	Key      *api.Key
	Path     string // at the open, if another office has moved the directory since
	User     *api.User
	OpenTime time.Time
	Fence    uint64
	IsBranch bool
}

// QuarantinedSave is an acknowledged change that cannot be committed, because its bytes are damaged or the hub refuses it.
type QuarantinedSave struct {
	Path     string // only the name, if the directory is not in memory
	SaveTime time.Time
	Cause    string
}
