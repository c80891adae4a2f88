package filesystem

// RangeLocker makes byte-range locks, which an adapter arbitrates within the office, bind the other offices.
type RangeLocker interface {
	// LockRange precedes each lock through handle. It blocks until the office has the lease of the file's set, or returns
	// a BusyError or ErrCutOff. It returns ErrStale if another office has replaced the handle's version.
	LockRange(caller Caller, handle HandleID) (RangeLock, error)
}

// RangeLock is the result of RangeLocker.LockRange.
type RangeLock struct {
	// Release ends the hold on the lease. It is nil if the lock needs none beyond that of its handle.
	Release func()
	// SupersededHandles are the client's handles on earlier versions of the file, which the lock does not protect.
	SupersededHandles []NodeHandle
}

// NodeHandle is a handle with its node.
type NodeHandle struct {
	Node   NodeID
	Handle HandleID
}
