package filesystem

// RangeLock is the result of FileSystem.LockRange.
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
