package sharing

import (
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/opens/participants"
)

// findUse takes the mutex unless no set is in use. It returns nil for the handle of an ordinary file.
func (c *Calls) findUse(handle filesystem.HandleID) (use *participants.Use, isLost bool) {
	if c.participants.IsEmpty() {
		return nil, false
	}
	c.monitor.Lock()
	defer c.monitor.Unlock()
	use = c.participants.Get(handle)
	return use, use != nil && c.participants.IsLost(use)
}

// checkHandle precedes a call through handle, and returns its use if that is a log handle. The unsaved writes
// of a hold that has outlasted its lease become a recovery copy.
func (c *Calls) checkHandle(handle filesystem.HandleID) (log *participants.Use, err error) {
	use, err := c.checkUse(handle)
	if use != nil && use.IsLog() {
		return use, nil
	}
	return nil, err
}

// checkUse is checkHandle, but it also returns a hold.
func (c *Calls) checkUse(handle filesystem.HandleID) (*participants.Use, error) {
	use, isLost := c.findUse(handle)
	if isLost {
		c.Abandon(handle)
		return nil, ErrLeaseLost
	}
	return use, nil
}

// Read implements filesystem.FileSystem.
func (c *Calls) Read(handle filesystem.HandleID, buffer []byte, offset int64) (int, error) {
	use, err := c.checkUse(handle)
	if err != nil {
		return 0, err
	}
	byteCount, err := c.HandleCalls.Read(handle, buffer, offset)
	if use != nil && err == nil {
		use.NoteRead()
	}
	return byteCount, err
}

// Write implements filesystem.FileSystem.
func (c *Calls) Write(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	return c.writeData(c.HandleCalls.Write, handle, data, offset)
}

// WritePart implements filesystem.FileSystem.
func (c *Calls) WritePart(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	return c.writeData(c.HandleCalls.WritePart, handle, data, offset)
}

func (c *Calls) writeData(write func(filesystem.HandleID, []byte, int64) (int, error), handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	log, err := c.checkHandle(handle)
	if err != nil {
		return 0, err
	} else if log != nil {
		return c.writeLog(log, handle, data, offset)
	}
	return write(handle, data, offset)
}

// WriteMapped implements filesystem.FileSystem. The program sees a failure only when it flushes or closes the file.
func (c *Calls) WriteMapped(handle filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	log, _ := c.findUse(handle)
	if log == nil || !log.IsLog() {
		return c.writeData(c.HandleCalls.WriteMapped, handle, data, offset)
	}
	if err = c.overwriteLog(log, handle, func(writer filesystem.HandleID) (err error) {
		count, err = c.HandleCalls.Write(writer, data, offset)
		return err
	}); err != nil {
		log.NoteLostWrite(err)
		return 0, err
	}
	return count, nil
}

// ZeroRange implements filesystem.FileSystem.
func (c *Calls) ZeroRange(handle filesystem.HandleID, offset, length uint64) error {
	zeroRange := func(writer filesystem.HandleID) error { return c.HandleCalls.ZeroRange(writer, offset, length) }
	log, err := c.checkHandle(handle)
	if err != nil {
		return err
	} else if log != nil {
		return c.overwriteLog(log, handle, zeroRange)
	}
	return zeroRange(handle)
}

// SetAttributes implements filesystem.FileSystem.
func (c *Calls) SetAttributes(
	caller filesystem.Caller, id filesystem.NodeID, handle filesystem.HandleID, change filesystem.Change,
) (filesystem.Attributes, error) {
	log, err := c.checkHandle(handle)
	if log != nil && change.Size != nil {
		err, change.Size = c.resizeLog(log, handle, *change.Size), nil
	}
	if err != nil {
		return filesystem.Attributes{}, err
	}
	if change.Mode == nil && change.UID == nil && change.GID == nil && change.Size == nil && c.isLogOfSeveralOffices(caller, id) {
		// Samba sets the times 2 s after a write, which has set them already. That would move the lease again.
		return c.GetAttributes(id)
	}
	return c.AttributeCalls.SetAttributes(caller, id, handle, change)
}

// isLogOfSeveralOffices takes the mutex. It is false unless caller is a participant of the log's set.
func (c *Calls) isLogOfSeveralOffices(caller filesystem.Caller, id filesystem.NodeID) bool {
	if c.participants.IsEmpty() {
		return false
	}
	c.monitor.Lock()
	defer c.monitor.Unlock()
	file := c.nodes.Find(id)
	if file == nil || !file.Inode().GetIsLogOfSeveralOffices() {
		return false
	}
	leaseKey, isLog, _ := c.participants.FindSet(file.Key())
	return isLog && c.participants.FindLogHandle(leaseKey, caller) != nil
}

// Flush implements filesystem.FileSystem.
func (c *Calls) Flush(handle filesystem.HandleID) error {
	return c.saveChanges(handle, c.HandleCalls.Flush)
}

// FlushInherited implements filesystem.FileSystem.
func (c *Calls) FlushInherited(handle filesystem.HandleID, isHeldByOpener func() bool) error {
	return c.saveChanges(handle, func(handle filesystem.HandleID) error { return c.HandleCalls.FlushInherited(handle, isHeldByOpener) })
}

// Fsync implements filesystem.FileSystem.
func (c *Calls) Fsync(handle filesystem.HandleID) error {
	return c.saveChanges(handle, c.HandleCalls.Fsync)
}

// saveChanges calls save unless handle is a log handle, whose changes are saved as they are made.
func (c *Calls) saveChanges(handle filesystem.HandleID, save func(filesystem.HandleID) error) error {
	if log, err := c.checkHandle(handle); err != nil {
		return err
	} else if log != nil {
		return log.CheckLostWrite()
	}
	return save(handle)
}

// Release implements filesystem.FileSystem.
func (c *Calls) Release(handle filesystem.HandleID) {
	use, isLost := c.findUse(handle)
	if isLost {
		c.AbandonUnlessSaved(handle)
	}
	if use != nil && use.IsLog() {
		c.monitor.Lock()
		c.opens.Get(handle).Node().AddFollowers(-1)
		c.monitor.Unlock()
	}
	c.HandleCalls.Release(handle)
	use, _ = c.findUse(handle) // an open of the log may have made it a hold meanwhile
	c.holder.endHold(use)
}
