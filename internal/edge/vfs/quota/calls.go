package quota

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/workingcopy"
)

// FileCalls are the calls on files that Calls wraps.
type FileCalls interface {
	filesystem.AttributeCalls
	filesystem.OpenCalls
	filesystem.HandleCalls
}

// NameCalls are the calls on names that Calls wraps.
type NameCalls interface {
	filesystem.NameCalls
	filesystem.Renamer
}

// Calls charges the calls that change a size or a name, and refuses those that exceed a quota.
type Calls struct {
	FileCalls
	NameCalls

	hub    *hubsession.Sessions
	edits  *edits.Table
	runner *runner.Runner
	saver  *saving.Saver
	ledger *Ledger
}

// NewCalls wraps fileCalls and nameCalls.
func NewCalls(
	hub *hubsession.Sessions, edits *edits.Table, runner *runner.Runner, saver *saving.Saver, ledger *Ledger, fileCalls FileCalls, nameCalls NameCalls,
) *Calls {
	return &Calls{FileCalls: fileCalls, NameCalls: nameCalls, hub: hub, edits: edits, runner: runner, saver: saver, ledger: ledger}
}

// charge is a change of the bytes beneath some limited directories.
type charge struct {
	accounts  []*account
	byteCount int64
}

func (c charge) exceedsLimit() bool {
	return slices.ContainsFunc(c.accounts, func(limited *account) bool { return c.byteCount > limited.getFreeBytes() })
}

func (c charge) addToAccounts() {
	for _, limited := range c.accounts {
		limited.addGrowth(c.byteCount)
	}
}

// settleCharges takes the mutex. It applies the charges of a call unless that has failed with err, and returns err.
func (c *Calls) settleCharges(err error, charges ...charge) error {
	if err == nil && slices.ContainsFunc(charges, func(due charge) bool { return len(due.accounts) > 0 && due.byteCount != 0 }) {
		c.ledger.monitor.Run(func() {
			for _, due := range charges {
				due.addToAccounts()
			}
		})
	}
	return err
}

// measureResize returns no charge for a file without a name, whose writes become a conflict copy or nothing.
func (c *Calls) measureResize(file *nodes.Node, size uint64) charge {
	if file == nil || file.Link() != nodes.LinkCurrent || size > namespace.MaxFileBytes {
		return charge{}
	}
	return charge{c.ledger.listAccounts(file.Parent()), int64(size) - int64(file.GetAttributes().Size)}
}

// Write implements filesystem.FileSystem.
func (c *Calls) Write(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	if err := c.chargeWrite(handle, len(data), offset); err != nil {
		return 0, err
	}
	return c.FileCalls.Write(handle, data, offset)
}

// WritePart implements filesystem.FileSystem.
func (c *Calls) WritePart(handle filesystem.HandleID, data []byte, offset int64) (int, error) {
	if err := c.chargeWrite(handle, len(data), offset); err != nil {
		return 0, err
	}
	return c.FileCalls.WritePart(handle, data, offset)
}

// chargeWrite takes the mutex. It charges before the write, so concurrent writers cannot share the last free bytes.
func (c *Calls) chargeWrite(handle filesystem.HandleID, length int, offset int64) error {
	if !c.ledger.hasQuotas.Load() || length == 0 || offset < 0 {
		return nil
	}
	return c.runner.RunOnHandle(handle, func(writer *opens.Handle) error {
		size := uint64(offset) + uint64(length)
		due := c.measureResize(writer.Node(), size)
		if !writer.IsWriter() || due.byteCount <= 0 {
			return nil
		} else if due.exceedsLimit() && !c.isExempt(writer.UID(), writer.Node(), size) {
			return c.saver.RefuseWrite(writer, offset, length, filesystem.ErrQuotaExceeded)
		}
		due.addToAccounts()
		return nil
	})
}

// SetAttributes implements filesystem.FileSystem.
func (c *Calls) SetAttributes(
	caller filesystem.Caller, id filesystem.NodeID, handle filesystem.HandleID, change filesystem.Change,
) (filesystem.Attributes, error) {
	if change.Size == nil || !c.ledger.hasQuotas.Load() {
		return c.FileCalls.SetAttributes(caller, id, handle, change)
	}
	var due charge
	if err := c.runner.Run(filesystem.Caller{}, func(*call.Operation) error {
		file := c.ledger.nodes.Find(id)
		if due = c.measureResize(file, *change.Size); !due.exceedsLimit() || c.isExempt(caller.UID, file, *change.Size) {
			return nil
		}
		if writer := c.ledger.opens.Get(handle); writer != nil && writer.IsWriter() {
			return c.saver.RefuseWrite(writer, int64(*change.Size), 0, filesystem.ErrQuotaExceeded)
		}
		return filesystem.ErrQuotaExceeded
	}); err != nil {
		return filesystem.Attributes{}, err
	}
	attributes, err := c.FileCalls.SetAttributes(caller, id, handle, change)
	return attributes, c.settleCharges(err, due)
}

// Open implements filesystem.FileSystem.
func (c *Calls) Open(caller filesystem.Caller, id filesystem.NodeID, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if !flags.Truncate || !c.ledger.hasQuotas.Load() {
		return c.FileCalls.Open(caller, id, flags)
	}
	var due charge
	c.ledger.monitor.Run(func() { due = c.measureResize(c.ledger.nodes.Find(id), 0) })
	result, err := c.FileCalls.Open(caller, id, flags)
	return result, c.settleCharges(err, due)
}

// Release implements filesystem.FileSystem. It refunds a refused save whose copy is only listed.
func (c *Calls) Release(handle filesystem.HandleID) {
	if c.ledger.hasQuotas.Load() {
		c.ledger.monitor.Run(func() {
			if writer := c.ledger.opens.Get(handle); writer != nil && slices.Equal(opens.ListWriters(writer.Node()), []*opens.Handle{writer}) {
				if current := c.ledger.tree.GetView(writer.Node().Key()); workingcopy.IsRefusedByQuota(writer.Node(), current) {
					c.measureResize(writer.Node(), current.GetSize()).addToAccounts()
				}
			}
		})
	}
	c.FileCalls.Release(handle)
}

// namedFile is what a name holds before a call.
type namedFile struct {
	accounts  []*account // of its directory
	inode     *api.Inode
	byteCount int64
}

func (c *Calls) findNamedFile(parent filesystem.NodeID, name string) namedFile {
	directory := c.ledger.nodes.Find(parent)
	if directory == nil {
		return namedFile{}
	}
	key := namespace.NewKey(directory.Inode().GetFileId(), name)
	size := c.ledger.tree.GetView(key).GetSize()
	if linked := c.ledger.nodes.GetLinked(key); linked != nil && workingcopy.Get(linked).HasUnpublishedChanges() {
		size = linked.GetAttributes().Size
	}
	return namedFile{c.ledger.listAccounts(directory), c.ledger.tree.GetLiveInode(key), int64(size)}
}

// Unlink implements filesystem.FileSystem.
func (c *Calls) Unlink(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
	if caller.IsDryRun || !c.ledger.hasQuotas.Load() {
		return c.NameCalls.Unlink(caller, parent, name)
	}
	var removed namedFile
	c.ledger.monitor.Run(func() { removed = c.findNamedFile(parent, name) })
	return c.settleCharges(c.NameCalls.Unlink(caller, parent, name), charge{removed.accounts, -removed.byteCount})
}

// Rename implements filesystem.FileSystem.
func (c *Calls) Rename(caller filesystem.Caller, parent filesystem.NodeID, name string, newParent filesystem.NodeID, newName string, noReplace bool) error {
	if caller.IsDryRun || caller.IsQuotaExempt || !c.ledger.hasQuotas.Load() {
		return c.NameCalls.Rename(caller, parent, name, newParent, newName, noReplace)
	}
	var charges []charge
	if err := c.runner.Run(filesystem.Caller{}, func(*call.Operation) (err error) {
		charges, err = c.measureMove(caller.UID, c.findNamedFile(parent, name), c.findNamedFile(newParent, newName), newParent)
		return err
	}); err != nil {
		return err
	}
	return c.settleCharges(c.NameCalls.Rename(caller, parent, name, newParent, newName, noReplace), charges...)
}

// measureMove may block.
func (c *Calls) measureMove(uid uint32, moved, replaced namedFile, newParent filesystem.NodeID) ([]charge, error) {
	if moved.inode == nil || moved.inode.GetFileId() == replaced.inode.GetFileId() {
		return nil, nil
	}
	left, entered := subtractAccounts(moved.accounts, replaced.accounts), subtractAccounts(replaced.accounts, moved.accounts)
	if namespace.IsDirectory(moved.inode) && len(left)+len(entered) > 0 {
		// Without the hub's answer, the next sum finds these bytes.
		response, _ := c.ledger.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_SubtreeUsage{
			SubtreeUsage: &api.SubtreeUsageRequest{DirectoryId: moved.inode.GetFileId(), Limit: 1},
		}})
		moved.byteCount = response.GetSubtreeUsage().GetTotal().GetCurrentBytes()
	}
	if (charge{entered, moved.byteCount - replaced.byteCount}).exceedsLimit() {
		isSave := !namespace.IsDirectory(moved.inode) && (replaced.inode != nil || c.isEditingBeneath(uid, c.ledger.nodes.Find(newParent)))
		if !isSave || !c.isCutOff() {
			return nil, filesystem.ErrQuotaExceeded
		}
	}
	return []charge{{left, -moved.byteCount}, {entered, moved.byteCount}, {replaced.accounts, -replaced.byteCount}}, nil
}

func subtractAccounts(accounts, excluded []*account) []*account {
	return slices.DeleteFunc(slices.Clone(accounts), func(limited *account) bool { return slices.Contains(excluded, limited) })
}
