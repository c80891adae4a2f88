package loadedsets

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// checkOutdatedSet refuses to create, empty, rename or delete key for a client with an outdated handle on another member.
// An open that loads the file is admitted, and RouteMemberChange judges its writes.
func (t *Table) checkOutdatedSet(op *call.Operation, key namespace.Key) error {
	if outdated := t.findOutdatedWriter(t.findLoadedSet(op.UID, op.Client, key), key); outdated != nil && !op.ReadsContent {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: outdated.User()}}
	}
	return nil
}

// FindDivertedWriter precedes a change through writer. If its client has an outdated handle, it returns the handle whose copy
// must get the change, or the error with which the change fails.
func (t *Table) FindDivertedWriter(writer *opens.Handle) (*opens.Handle, error) {
	writerMember := getLoadedHandle(writer)
	set := writerMember.loadedSet
	if set == nil || !set.hasLostName {
		return nil, nil
	}
	outdated, hasName := writer, t.findLostName(writer) == nil
	if hasName {
		if outdated = t.findOutdatedWriter(set, namespace.Key{}); outdated == nil && !writerMember.isRefused || !t.isCurrentMember(writer) {
			return nil, nil
		}
	} else if writerMember.successor, writerMember.isObsolete = nil, false; writerMember.isDiverted {
		return nil, nil
	}
	if set.isIncomplete || hasName && (writerMember.isRefused || set.formerMembers[writer.Node().Key()] != nil || !t.canOrphanMember(writer)) {
		return nil, fmt.Errorf("another program has replaced a member of the file set of %q; open the set again: %w",
			writer.Node().Inode().GetName(), filesystem.ErrStale)

	}
	return outdated, nil
}

// isCurrentMember reports whether the file of writer has a name in its loadedSet.
func (t *Table) isCurrentMember(writer *opens.Handle) bool {
	return writer.Node().Link() == nodes.LinkCurrent && writer.FormerName() == nil &&
		slices.Contains(t.listLoadedSets(writer.Node().Key()), getLoadedHandle(writer).loadedSet)
}

// canOrphanMember reports whether the file of writer can leave its name without taking another client's saves, or leaving the name absent.
func (t *Table) canOrphanMember(writer *opens.Handle) bool {
	edited := t.edits.GetSession(writer.Node().Key())
	return (edited == nil || !t.edits.IsDocumentMissing(edited)) &&
		!slices.ContainsFunc(opens.ListWriters(writer.Node()), func(other *opens.Handle) bool {
			return !getLoadedHandle(writer).loadedSet.belongsTo(other.UID(), other.Client())
		})
}

// BeginDiversion returns the copy of outdated, and the write handles of its client that may join it.
func (t *Table) BeginDiversion(outdated *opens.Handle) (copied *OrphanedSet, writers []*opens.Handle) {
	set := getLoadedHandle(outdated).loadedSet
	copied = cmp.Or(getOrphanState(t.findLostName(outdated)).orphanedSet, t.newOrphanedSet(set.document))
	if len(copied.isSaved) == 0 && set.wallTime != 0 && set.wallTime < copied.wallTime {
		copied.feedPositions, copied.wallTime = set.feedPositions, set.wallTime
	}
	return copied, set.writers
}

// SelectForDiversion reports whether the file of writer must leave its name. If it must and cannot, its later changes fail.
func (t *Table) SelectForDiversion(writer *opens.Handle) bool {
	member := getLoadedHandle(writer)
	if !t.isCurrentMember(writer) || member.loadedSet.formerMembers[writer.Node().Key()] != nil {
		return false
	}
	member.isRefused = member.isRefused || !t.canOrphanMember(writer)
	return !member.isRefused
}

// MarkDisplaced follows the orphaning of a file for a diversion.
func MarkDisplaced(file *nodes.Node) {
	for _, writer := range opens.ListWriters(file) {
		getLoadedHandle(writer).isDisplaced = true
	}
}

// AddToDiversion sends the saves through writer to copied, if it has lost its name and has no other copy.
func (t *Table) AddToDiversion(copied *OrphanedSet, writer *opens.Handle) {
	if lost, member := t.findLostName(writer), getLoadedHandle(writer); lost != nil {
		if FindOrphanedSetOf(lost) == nil {
			t.addOrphan(copied, lost)
		}
		member.isDiverted = member.isDiverted || FindOrphanedSetOf(lost) == copied
	}
}

// AddFormerMembers ends a diversion, and gives its copy the versions that the client of outdated has loaded.
func (s *OrphanedSet) AddFormerMembers(outdated *opens.Handle) {
	formerMembers := getLoadedHandle(outdated).loadedSet.formerMembers
	for _, key := range slices.SortedFunc(maps.Keys(formerMembers), func(a, b namespace.Key) int { return cmp.Compare(a.Name, b.Name) }) {
		if former := formerMembers[key]; s.membersByDirectory[key.DirectoryID] != nil && !s.isSaved[key] {
			s.noteVersion(key, former.versionID, former.inode)
		}
	}
}
