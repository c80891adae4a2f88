package content

import (
	"context"

	"leasefs/api"
)

// Staging is what the pair needs to make a draft durable in two places. It is safe for concurrent use.
// Retain, Release, SetRole and Sweep do not block, and no method does for a draft without staged bytes.
type Staging interface {
	// Retain and Release are those of Store. Release a record's draft only when the batch that replaces the
	// record is durable on this machine and on the standby, because both then delete the staged bytes.
	Retain(draft *api.Draft)
	Release(draft *api.Draft)
	// Sync fsyncs a retained draft on this machine. It fails if any of the staged bytes are absent.
	Sync(draft *api.Draft) error
	// Replicate makes a retained draft present and fsynced on the partner. It is idempotent, resumes where
	// the partner's copy ends, may run concurrently with Sync, and fails when one call to the partner gets no
	// reply in a few seconds. The partner keeps the bytes until this machine deletes its own copy, or
	// the partner calls SetRole or restarts; by then it must have called Retain itself.
	// ErrCorrupt means that this machine's copy is damaged and the partner cannot repair it.
	Replicate(draft *api.Draft) error
	// Log moves the staged bytes of a retained draft into the pair's kv.Store if they are few, and reports whether
	// they are there. They are then durable on this machine whenever a batch that is applied later is.
	Log(draft *api.Draft) bool
	// ReadPayloads returns the verified bytes of a logged draft, for the partner's StorePayloads.
	ReadPayloads(draft *api.Draft) ([]*api.SegmentWrite, error)
	// StorePayloads logs bytes of the partner, and keeps them for as long as after the partner's Replicate.
	StorePayloads(payloads []*api.SegmentWrite) error
	// Push is Replicate into the partner's memory. It returns the last few blocks instead of sending them. Others may
	// still be on their way, or the partner may have lost them, which only its Receive shows.
	Push(draft *api.Draft) ([]*api.SegmentWrite, error)
	// Receive takes the result of the partner's Push, and reports whether this machine now has all bytes of the retained draft.
	// It waits briefly for blocks that are on their way, and for the disk only if that lags. The bytes are readable after Sync.
	Receive(draft *api.Draft, writes []*api.SegmentWrite) (isComplete bool, err error)
	// SetRole is called on every change of role or partner. Calls of Replicate in progress fail if it is RoleSolo.
	// Call it on the standby before the catch-up starts.
	SetRole(role Role)
	// Sweep deletes the segments that nothing retains. Call it once at start-up, after retaining the
	// drafts of all recovered records. Nothing is deleted before.
	Sweep()
}

// Role tells a Staging what to do in the background.
type Role int

// The roles of a machine.
const (
	RoleSolo    Role = iota // no partner; the initial role
	RolePrimary             // bytes stream to the partner as they are written
	RoleStandby
)

// Peer reaches the same interface of the partner's store.
type Peer interface {
	// CallSegment keeps no reference to the blocks of a write once it has succeeded. A store never keeps one.
	CallSegment(ctx context.Context, request *api.SegmentRequest) (*api.SegmentResponse, error)
}
