package sharing

import (
	"cmp"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

// NameCalls fails the renames and deletions of a participant like its opens. They need no hold, because each is one call.
type NameCalls struct {
	filesystem.NameCalls

	renamer filesystem.Renamer
	nodes   *nodes.Table
	holder  *Holder
}

// NewNameCalls returns the calls that are made of those for ordinary files.
func NewNameCalls(nodes *nodes.Table, nameCalls filesystem.NameCalls, renamer filesystem.Renamer, holder *Holder) *NameCalls {
	return &NameCalls{NameCalls: nameCalls, renamer: renamer, nodes: nodes, holder: holder}
}

// Unlink implements filesystem.FileSystem.
func (c *NameCalls) Unlink(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
	if err := c.checkName(caller, parent, name); err != nil {
		return err
	}
	return c.NameCalls.Unlink(caller, parent, name)
}

// Rename implements filesystem.FileSystem.
func (c *NameCalls) Rename(caller filesystem.Caller, parent filesystem.NodeID, name string, newParent filesystem.NodeID, newName string, noReplace bool) error {
	if err := cmp.Or(c.checkName(caller, parent, name), c.checkName(caller, newParent, newName)); err != nil {
		return err
	}
	return c.renamer.Rename(caller, parent, name, newParent, newName, noReplace)
}

func (c *NameCalls) checkName(caller filesystem.Caller, parent filesystem.NodeID, name string) error {
	if c.holder.participants.IsEmpty() {
		return nil
	}
	return c.holder.runner.Run(caller, func(*call.Operation) error {
		directory, err := c.nodes.GetDirectory(parent)
		if err != nil {
			return err
		}
		return c.holder.checkAccess(caller, namespace.NewKey(directory.Inode().GetFileId(), name))
	})
}
