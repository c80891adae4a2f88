package filesets

import (
	"maps"
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
)

// FindLeaseKey returns the name whose lease covers the set of key, which is in a directory that has a node.
func (i *Index) FindLeaseKey(key namespace.Key) namespace.Key {
	var ancestors []namespace.Key
	for _, directory := range i.nodes.GetDirectoryByID(key.DirectoryID).ListAncestors() {
		ancestors = append(ancestors, directory.Key())
	}
	return i.config.Patterns.GetSetRules().GetLeaseKey(key, ancestors)
}

// IsInSet reports whether a change of key needs any other lease than its own.
func (i *Index) IsInSet(key namespace.Key) bool {
	rules := i.config.Patterns.GetSetRules()
	set, _, _ := rules.FindSetProfile(key)
	return i.FindLeaseKey(key) != key || set.IsAdded || i.IsSharedModel(key) || len(rules.ListSiblingMembers(key)) > 0
}

// NoteSetStep counts a call in the edit session on member as a use of the lease of its set.
func (i *Index) NoteSetStep(member namespace.Key) {
	leaseKey := i.FindLeaseKey(member)
	if leaseKey == member {
		return
	}
	i.leases.CountRecallStep(leaseKey)
	if held, own := i.leaseTable.Get(leaseKey), i.leaseTable.Get(member); held != nil {
		held.UseTime, held.ReservedUntil, held.IsShared = i.monitor.Now(), 0, held.IsShared || own != nil && own.IsShared
	}
}

// ListSetKeys returns key, and the other names whose use or uncommitted changes keep its lease in this office.
// A member on a branch does not, because its saves go to a copy.
func (i *Index) ListSetKeys(key namespace.Key) []namespace.Key {
	return append([]namespace.Key{key}, slices.DeleteFunc(i.listOtherMembers(key), i.edits.HasBranch)...)
}

// ListChangedMembers returns, in no fixed order, at least the names with uncommitted records in the set of leaseKey.
// It takes no time for the members that are only leased.
func (i *Index) ListChangedMembers(leaseKey namespace.Key) []namespace.Key {
	keys := append(i.listOtherSiblings(leaseKey, leaseKey), leaseKey)
	profile, directoryIDs := i.listMemberDirectories(leaseKey)
	for _, directoryID := range directoryIDs {
		for name := range i.log.AllNames(directoryID) {
			if profile.ContainsChild(name, 0) {
				keys = append(keys, namespace.Key{DirectoryID: directoryID, Name: name})
			}
		}
	}
	return keys
}

// listOtherSiblings returns the names in the directory of key that belong to its set, except key.
func (i *Index) listOtherSiblings(key, leaseKey namespace.Key) []namespace.Key {
	keys := edits.ListJournalKeys(key)
	if siblings := i.config.Patterns.GetSetRules().ListSiblingMembers(leaseKey); len(siblings) > 0 {
		keys = append(keys, slices.DeleteFunc(append(siblings, leaseKey), func(member namespace.Key) bool { return member == key })...)
	}
	return keys
}

// listOtherMembers returns the names in the set of key, except key. Of a directory it returns only those that the office has leased or changed.
func (i *Index) listOtherMembers(key namespace.Key) []namespace.Key {
	leaseKey := i.config.Patterns.GetSetRules().GetLeaseKey(key, nil)
	keys := i.listOtherSiblings(key, leaseKey)
	profile, directoryIDs := i.listMemberDirectories(leaseKey)
	for _, directoryID := range directoryIDs {
		names := map[string]bool{}
		for name := range i.log.AllNames(directoryID) {
			names[name] = true
		}
		for edited := range i.edits.SelectSessions(editsession.InDirectory(directoryID)) {
			names[edited.Key().Name] = true
		}
		for held := range i.leaseTable.AllNameLeases(directoryID) {
			names[held.Key.Name] = true
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			if profile.ContainsChild(name, 0) {
				keys = append(keys, namespace.Key{DirectoryID: directoryID, Name: name})
			}
		}
	}
	return keys
}

// listMemberDirectories returns the profile of leaseKey, and the directories of its members: the one that the profile names,
// and those beneath it in which the office has a lease, an edit session or a record.
func (i *Index) listMemberDirectories(leaseKey namespace.Key) (profile namespace.SetProfile, directoryIDs []string) {
	profile, stem, _ := i.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	if profile.DirectorySuffix == "" {
		return profile, nil
	}
	root := namespace.Key{DirectoryID: leaseKey.DirectoryID, Name: stem + profile.DirectorySuffix}
	if directoryID := i.findSetDirectoryID(leaseKey, root); directoryID != "" {
		directoryIDs = append(directoryIDs, directoryID)
	}
	if len(profile.ChildSuffixes) > 0 {
		return profile, directoryIDs
	}
	for _, id := range i.listEditedDirectories() {
		if namespace.DecodeKey(i.FindDocumentRoot(id.DirectoryID)) == root {
			directoryIDs = append(directoryIDs, id.DirectoryID)
		}
	}
	for directoryID := range i.leaseTable.LeasedDirectories {
		if namespace.DecodeKey(i.nodes.GetDirectoryByID(directoryID).FindDocumentRoot()) == root {
			directoryIDs = append(directoryIDs, directoryID)
		}
	}
	slices.Sort(directoryIDs)
	return profile, slices.Compact(directoryIDs)
}

// findSetDirectoryID returns the ID of the directory of a set, which has the name root, or "". After a reset the catalog lacks that
// name, although members may be open or uncommitted.
func (i *Index) findSetDirectoryID(leaseKey, root namespace.Key) string {
	inode := i.tree.GetLiveInode(root)
	if inode == nil && i.catalog.Get(root) == nil {
		if linked := i.nodes.GetLinked(root); linked != nil {
			inode = linked.Inode()
		} else {
			return i.log.GetOldestSharedSet(leaseKey).GetDirectoryId()
		}
	}
	if !namespace.IsDirectory(inode) {
		return ""
	}
	return inode.GetFileId()
}

// lacksDocumentLease reports whether edited is on a member of a document directory whose lease the office does not have.
// Another office can have taken that lease in an outage without the member's own.
func (i *Index) lacksDocumentLease(edited *edits.Session) bool {
	if i.fileSets.GetDocumentDirectory(edited.Key().DirectoryID) == nil || namespace.HasMutexExtension(edited.Key().Name) {
		return false
	}
	_, root := edited.FindDocumentKeys()
	return root != nil && i.leaseTable.Get(namespace.DecodeKey(root)) == nil
}

// FindBranch returns the branch of the set that has key, or nil.
func (i *Index) FindBranch(key namespace.Key) *fileset.Branch { return i.fileSets.FindBranch(key) }
