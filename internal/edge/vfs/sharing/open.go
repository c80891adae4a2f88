package sharing

import (
	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens/participants"
)

// target is the file of an open or a lock.
type target struct {
	key   namespace.Key
	isLog bool
	hold  *participants.Use // nil unless a participant opens another member than a log, or locks a log
}

// beginOpen may block, and precedes an open of key.
func (c *Calls) beginOpen(op *call.Operation, key namespace.Key) (opened target, err error) {
	_, isLog, isShared := c.participants.FindSet(key)
	if opened = (target{key: key, isLog: isLog}); isShared && !isLog {
		opened.hold, err = c.holder.beginHold(op, key, false)
	}
	return opened, err
}

// finishOpen may block. It attaches the hold of opened, if any, to handle. It ends both after an error, which may be openErr.
func (c *Calls) finishOpen(caller filesystem.Caller, opened target, handle filesystem.HandleID, openErr error) error {
	if opened.hold == nil || openErr != nil {
		c.holder.endHold(opened.hold)
		return openErr
	}
	if err := c.holder.confirmHold(caller, opened.hold, opened.key); err != nil {
		c.Abandon(handle)
		c.HandleCalls.Release(handle)
		c.holder.endHold(opened.hold)
		return err
	}
	c.monitor.Lock()
	defer c.monitor.Unlock()
	c.participants.AttachHandle(opened.hold, handle)
	return nil
}

// mayBeShared takes the mutex.
func (c *Calls) mayBeShared(id filesystem.NodeID) bool {
	var name string
	c.monitor.Run(func() {
		if file := c.nodes.Find(id); file != nil {
			name = file.Key().Name
		}
	})
	return name != "" && c.config.Patterns.GetSetRules().MayBeShared(name)
}

// Open implements filesystem.FileSystem.
func (c *Calls) Open(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags) (result filesystem.OpenResult, err error) {
	if flags.LockOnly || !c.mayBeShared(id) {
		return c.opener.Open(caller, id, flags)
	}
	var opened target
	isWriting := flags.Write || flags.Truncate
	err = c.runner.RunChange(caller, func(op *call.Operation) (err error) {
		file := c.nodes.Find(id)
		if file == nil || file.Link() == nodes.LinkHistoric || file.Inode().GetKind() != api.Kind_KIND_FILE {
			return nil
		}
		if opened, err = c.beginOpen(op, file.Key()); opened.hold != nil && !isWriting {
			return c.holder.lockForReading(op, opened.hold, id)
		}
		return err
	})
	if err == nil && opened.isLog && isWriting {
		return c.openLog(caller, id, flags.Truncate)
	}
	if err == nil {
		result, err = c.opener.Open(caller, id, flags)
	}
	result.NeedsDirectIO = result.NeedsDirectIO || opened.isLog || opened.hold != nil // a log follows later versions, and a hold's reads count
	return result, c.finishOpen(caller, opened, result.Handle, err)
}

// Create implements filesystem.FileSystem.
func (c *Calls) Create(
	caller filesystem.Caller, parent filesystem.NodeID, spelling string, mode uint32, flags filesystem.OpenFlags,
) (attributes filesystem.Attributes, result filesystem.OpenResult, err error) {
	if !c.config.Patterns.GetSetRules().MayBeShared(namespace.FoldName(spelling)) {
		return c.opener.Create(caller, parent, spelling, mode, flags)
	}
	var created target
	err = c.runner.RunChange(caller, func(op *call.Operation) error {
		directory, err := c.nodes.GetDirectory(parent)
		if err == nil {
			created, err = c.beginOpen(op, namespace.NewKey(directory.Inode().GetFileId(), spelling))
		}
		return err
	})
	if err == nil {
		attributes, result, err = c.opener.Create(caller, parent, spelling, mode, flags)
	}
	if err == nil && created.isLog {
		result, err = c.reopenNewLog(caller, attributes.Node, result.Handle)
	}
	if err = c.finishOpen(caller, created, result.Handle, err); err != nil && attributes.Node != 0 {
		c.forgetNode(attributes.Node)
	}
	return attributes, result, err
}

// forgetNode ends the reference of a creation that the adapter will not learn of.
func (c *Calls) forgetNode(id filesystem.NodeID) {
	c.monitor.Lock()
	defer c.monitor.Unlock()
	if created := c.nodes.Find(id); created != nil {
		c.nodes.RemoveReferences(created, 1)
	}
}

// NoteRefusedOpen implements filesystem.FileSystem.
func (c *Calls) NoteRefusedOpen(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags, cause error) {
	c.opener.NoteRefusedOpen(caller, id, flags, cause)
}

// LockRange implements filesystem.FileSystem. A lock on a log is a hold. Any other handle of a participant has one already.
func (c *Calls) LockRange(caller filesystem.Caller, handle filesystem.HandleID) (filesystem.RangeLock, error) {
	log, err := c.checkHandle(handle)
	if err != nil {
		return filesystem.RangeLock{}, err
	} else if log == nil {
		return c.opener.LockRange(caller, handle)
	}
	locked, _, err := c.beginLogHold(log.Caller(), caller, handle, false)
	if err != nil {
		return filesystem.RangeLock{}, err
	}
	lock, err := c.opener.LockRange(caller, handle)
	release := func() {
		if lock.Release != nil {
			lock.Release()
		}
		c.holder.endHold(locked.hold)
	}
	if err == nil {
		err = c.holder.confirmHold(caller, locked.hold, locked.key)
	}
	if err != nil {
		release()
		return filesystem.RangeLock{}, err
	}
	return filesystem.RangeLock{Release: release, SupersededHandles: lock.SupersededHandles}, nil
}
