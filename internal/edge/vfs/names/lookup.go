package names

import (
	"cmp"
	"errors"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
)

// Lookup implements filesystem.FileSystem.
func (o *Operations) Lookup(caller filesystem.Caller, parent filesystem.NodeID, spelling string) (attributes filesystem.Attributes, err error) {
	err = o.runner.Run(caller, func(op *call.Operation) error {
		repeatedOpen := o.retries.GetStaleRead(op) // it may expire during the wait
		name, err := o.resolver.ResolveName(op, parent, spelling, call.IntentChange)
		if errors.Is(err, namespace.ErrInvalidName) {
			return filesystem.ErrNotFound
		} else if err != nil {
			return err
		}
		former := o.resolver.AwaitFormerEntry(op, name)
		found := o.tree.GetLinkedNode(name.Directory, name.Key)
		if found == nil {
			o.retries.EndStaleRead(op)
			return filesystem.ErrNotFound
		}
		o.retries.NoteRepeatedLookup(op, repeatedOpen, found)
		o.judge.EndDepartures(found)
		found.AddReference()
		o.nodes.NoteCachedEntry(found)
		attributes = o.nodes.ExportAttributes(found)
		attributes.IsUncacheable, attributes.FormerParent, attributes.FormerName = found.Link() != nodes.LinkCurrent, former.Parent, former.Spelling
		return nil
	})
	return attributes, err
}

// ReadDirectory implements filesystem.FileSystem.
func (o *Operations) ReadDirectory(caller filesystem.Caller, id filesystem.NodeID) (entries []filesystem.DirectoryEntry, err error) {
	err = o.runner.Run(caller, func(op *call.Operation) error {
		directory, err := o.nodes.GetDirectory(id)
		if err == nil {
			err = o.resolver.CheckExclusion(op, id)
		}
		if err == nil && op.IsDryRun {
			err = cmp.Or(o.listings.LoadDirectory(op, directory.Inode().GetFileId()), filesystem.ErrReady)
		} else if err == nil {
			entries, err = o.listings.ListDirectory(op, directory.Inode().GetFileId())
		}
		return err
	})
	return entries, err
}
