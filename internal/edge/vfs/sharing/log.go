package sharing

import (
	"errors"
	"fmt"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/workingcopy"
)

// A log handle is a read-only handle whose node follows later versions. Each change opens, saves and closes a write handle of its own.

const (
	// maxLogWait bounds the wait of a change for the lease. It is below the timeout of an SMB request.
	maxLogWait = participants.MaxHoldWait + 10*time.Second
	// logRetryInterval follows a refusal. A program expects none from a write, and would not repeat it.
	logRetryInterval = 250 * time.Millisecond
)

// openLog makes caller a participant. It needs no lease unless it truncates the log.
func (c *Calls) openLog(caller filesystem.Caller, id filesystem.NodeID, shouldTruncate bool) (result filesystem.OpenResult, err error) {
	if result, err = c.opener.Open(caller, id, filesystem.OpenFlags{}); err != nil {
		return result, err
	}
	var log *participants.Use
	err = c.runner.RunOnHandle(result.Handle, func(opened *opens.Handle) error {
		if opened.Node().Link() != nodes.LinkCurrent {
			return filesystem.ErrStale
		}
		leaseKey, _, _ := c.participants.FindSet(opened.Node().Key())
		c.participants.AddLogHandle(leaseKey, caller, result.Handle)
		log = c.participants.Get(result.Handle)
		log.NoteLogSize(opened.Node())
		if opened.Node().AddFollowers(1); c.nodes.ClientCaches() != nil {
			c.nodes.InvalidateNode(opened.Node())
		}
		return nil
	})
	if err == nil && shouldTruncate {
		err = c.resizeLog(log, result.Handle, 0)
	}
	if err != nil {
		c.Release(result.Handle)
	}
	return result, err
}

// reopenNewLog saves the empty log of creator, and replaces that handle by a log handle.
func (c *Calls) reopenNewLog(caller filesystem.Caller, id filesystem.NodeID, creator filesystem.HandleID) (filesystem.OpenResult, error) {
	defer c.HandleCalls.Release(creator)
	if err := c.HandleCalls.Fsync(creator); err != nil {
		return filesystem.OpenResult{}, err
	}
	caller.IsChecked = nil
	return c.openLog(caller, id, false)
}

// beginLogHold blocks like beginHold. participant has opened handle, and caller makes the call.
func (c *Calls) beginLogHold(participant, caller filesystem.Caller, handle filesystem.HandleID, isChange bool) (locked target, file *nodes.Node, err error) {
	caller.UID, caller.Client = participant.UID, participant.Client
	err = c.runner.RunChange(caller, func(op *call.Operation) (err error) {
		opened := c.opens.Get(handle)
		if opened == nil {
			return filesystem.ErrBadHandle
		}
		file, locked.key = opened.Node(), opened.Node().Key()
		if locked.hold, err = c.holder.beginHold(op, locked.key, isChange); err == nil && (locked.hold == nil || file.Link() != nodes.LinkCurrent) {
			return fmt.Errorf("the log %q has been moved, replaced or deleted; open it again", file.Inode().GetName())
		}
		return err
	})
	if err != nil {
		c.holder.endHold(locked.hold)
	}
	return locked, file, err
}

// logChange is a write handle on the latest version of a log, which no other handle changes meanwhile.
type logChange struct {
	caller     filesystem.Caller
	node       filesystem.NodeID
	writer     filesystem.HandleID
	size       uint64
	isLocal    bool // only this office has written the log, so it behaves like any file
	isReplaced bool // see participants.Use.HasLogBeenReplaced
	isResized  bool
}

// writeLog blocks. It puts data at the end of the log if that has any byte from another office or has been replaced, which offset may not allow for.
func (c *Calls) writeLog(log *participants.Use, handle filesystem.HandleID, data []byte, offset int64) (count int, err error) {
	err = c.changeLog(log, handle, func(change *logChange) (err error) {
		if !change.isLocal || change.isReplaced {
			offset = int64(change.size)
		}
		count, err = c.HandleCalls.Write(change.writer, data, offset)
		return err
	})
	if err != nil {
		return 0, err
	}
	return count, nil
}

// overwriteLog blocks. It is for the changes that cannot go to the end of the file, and so fails once their offsets may be outdated.
func (c *Calls) overwriteLog(log *participants.Use, handle filesystem.HandleID, overwrite func(writer filesystem.HandleID) error) error {
	return c.changeLog(log, handle, func(change *logChange) error {
		if !change.isLocal || change.isReplaced {
			return fmt.Errorf("%w: a change in place of a log that several offices write, which can only be emptied or appended to", filesystem.ErrInvalid)
		}
		return overwrite(change.writer)
	})
}

// resizeLog blocks.
func (c *Calls) resizeLog(log *participants.Use, handle filesystem.HandleID, size uint64) error {
	return c.changeLog(log, handle, func(change *logChange) error {
		if size == change.size {
			return nil
		} else if size > 0 && !change.isLocal {
			return fmt.Errorf("%w: size %d for a log of %d bytes that several offices write, which can only be emptied or appended to", filesystem.ErrInvalid, size, change.size)
		}
		change.isLocal, change.isResized = true, true
		_, err := c.AttributeCalls.SetAttributes(change.caller, change.node, change.writer, filesystem.Change{Size: &size})
		return err
	})
}

// changeLog blocks until apply has been called once and its change is durable, or for maxLogWait.
func (c *Calls) changeLog(log *participants.Use, handle filesystem.HandleID, apply func(*logChange) error) error {
	caller, deadline := log.Caller(), c.config.Scheduler.Now()+maxLogWait
	for {
		caller.MaxWait = max(deadline-c.config.Scheduler.Now(), time.Millisecond)
		isApplied := false
		err := c.tryChangeLog(caller, log, handle, func(change *logChange) error {
			isApplied = true
			return apply(change)
		})
		busy, isBusy := errors.AsType[*filesystem.BusyError](err)
		if isApplied || c.config.Scheduler.Now() >= deadline || !errors.Is(err, filesystem.ErrStale) && (!isBusy || busy.Refusal.GetUnreachable()) {
			return err
		}
		c.config.Scheduler.Sleep(logRetryInterval)
	}
}

func (c *Calls) tryChangeLog(caller filesystem.Caller, log *participants.Use, handle filesystem.HandleID, apply func(*logChange) error) error {
	locked, file, err := c.beginLogHold(caller, caller, handle, true)
	if err != nil {
		return err
	}
	defer c.holder.endHold(locked.hold)
	if err := c.runner.Run(caller, func(op *call.Operation) error {
		isLocked := false
		return c.hubCalls.WaitForHandOff(op, nil, c.monitor.Changed(), func() bool {
			isLocked = isLocked || c.participants.TryLockLogs(locked.hold)
			return isLocked
		})
	}); err != nil {
		return err
	}
	defer func() {
		c.monitor.Lock()
		defer c.monitor.Unlock()
		c.participants.UnlockLogs(locked.hold)
	}()
	opened, err := c.opener.Open(caller, file.ID(), filesystem.OpenFlags{Write: true, Append: true})
	if err != nil {
		return err
	}
	defer c.HandleCalls.Release(opened.Handle)
	if err := c.holder.confirmHold(caller, locked.hold, locked.key); err != nil {
		return err
	}
	change := &logChange{caller: caller, node: file.ID(), writer: opened.Handle}
	err = c.runner.RunOnHandle(opened.Handle, func(*opens.Handle) error {
		change.size, change.isReplaced = file.File().Size(), log.HasLogBeenReplaced(file)
		change.isLocal = change.size == 0 || file.Inode().GetAuthor().GetOffice() == c.config.Office && !file.Inode().GetIsLogOfSeveralOffices()
		return nil
	})
	if err == nil {
		err = apply(change)
	}
	if err == nil {
		err = c.runner.RunOnHandle(opened.Handle, func(*opens.Handle) error {
			if workingcopy.Get(file).HasUnpublishedChanges() {
				file.SetLogOfSeveralOffices(!change.isLocal)
			}
			if change.isResized {
				log.NoteLogSize(file)
			}
			return nil
		})
	}
	if err == nil {
		err = c.HandleCalls.Fsync(opened.Handle)
	}
	if err != nil {
		return err
	}
	return c.runner.RunOnHandle(opened.Handle, func(*opens.Handle) error {
		if c.participants.IsLost(locked.hold) {
			return ErrLeaseLost
		}
		return nil
	})
}
