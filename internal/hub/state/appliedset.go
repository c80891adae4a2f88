package state

// A rejected group that takes effect keeps its saves as applied copies. For a file set that is one copy of all its heads after the
// group, because copies of single members would combine different states under one suffix.
//
// Key layout, below prefixCopied:
//
//	applied <set ID>                      api.BranchRecord of the copy
//	applied <office> <edit session ID>    api.BranchRecord with only the set ID of the last copy that the edit session has written

import (
	"maps"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

func formatAppliedKey(parts ...string) string {
	return joinParts(prefixCopied, append([]string{"applied"}, parts...)...)
}

// findAppliedSet returns the set whose applied copy stands for that of m, or nil. A document that the group deletes
// or renames is not in that copy, and a document directory has no name for a hidden one.
func (g *group) findAppliedSet(m *mutation) *fileSet {
	for _, set := range g.sets {
		if mutations := set.mutations[m.key.Name]; g.revision >= 4 && set.Stem != "" && !set.isSingleFile() && slices.Contains(mutations, m) &&
			(namespace.IsJournalName(m.key.Name) || mutations[len(mutations)-1].isSave) {
			return set
		}
	}
	return nil
}

// copyAppliedSets follows the application of a rejected group.
func (s *setCopier) copyAppliedSets() {
	for _, set := range s.group.sets {
		mutations := slices.DeleteFunc(slices.Clone(s.group.mutations), func(m *mutation) bool { return !slices.Contains(set.mutations[m.key.Name], m) })
		if !slices.ContainsFunc(mutations, func(m *mutation) bool { return s.group.findAppliedSet(m) != nil }) {
			continue
		}
		heads, inodes := map[string]*api.Entry{}, []*api.Inode{}
		for _, name := range set.names {
			if head := s.getName(set.getKey(name)).Head; namespace.HasContents(head.Inode) && !head.Hidden {
				heads[name], inodes = head, append(inodes, head.Inode)
			}
		}
		target := s.loadAppliedCopy(mutations)
		if !s.canUpdateCopy(target, inodes) {
			if set.appliedSave == nil || len(heads) == 0 {
				continue
			}
			target = s.placer.placeSetCopy(set, set.appliedSave, inodes)
		}
		s.writeAppliedCopy(set, target, heads, mutations[len(mutations)-1])
		s.putRecord(formatAppliedKey(target.SetId), target.encode())
		for _, m := range mutations {
			s.putRecord(formatAppliedKey(s.holder.Office, m.EditSessionId), &api.BranchRecord{SetId: target.SetId})
		}
	}
}

// loadAppliedCopy returns the copy that an edit session of mutations has written, if they derive from all its documents.
// Otherwise the result has no set ID.
func (s *setCopier) loadAppliedCopy(mutations []*mutation) *setCopy {
	var record *api.BranchRecord
	for _, m := range mutations {
		if !namespace.IsJournalName(m.key.Name) && (m.Replaced != nil || s.group.findAppliedSet(m) == nil) {
			return newSetCopy(nil)
		}
		if last := getRecord[api.BranchRecord](s.View, formatAppliedKey(s.holder.Office, m.EditSessionId)); last != nil && m.EditSessionId != "" {
			record = getRecord[api.BranchRecord](s.View, formatAppliedKey(last.SetId))
		}
	}
	return newSetCopy(record)
}

// writeAppliedCopy makes target equal heads, the members of set by name. last is the set's last mutation.
func (s *setCopier) writeAppliedCopy(set *fileSet, target *setCopy, heads map[string]*api.Entry, last *mutation) {
	for _, name := range slices.Sorted(maps.Keys(target.keys)) {
		if key := target.keys[name]; heads[name] == nil && s.getName(key).Head.Inode != nil {
			s.names.writeHead(key, &api.Entry{Fence: s.getName(key).Head.Fence, SaveTime: last.SaveTime, User: last.User}) // see isDeletedByBranch
			s.group.reportCopy(key.Encode())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		head := heads[name]
		if target.keys[name] = target.getKey(s.View, head.Inode); s.getName(target.keys[name]).Head.VersionId == head.VersionId {
			continue
		}
		s.group.reportCopy(s.copies.writeCopy(&api.Conflict{
			Id: identifier.Derive(target.SetId, name), SetId: target.SetId, Original: set.getKey(name).Encode(), Copy: target.keys[name].Encode(),
			OriginalPath: head.Inode.Name, CopyPath: target.formatName(s.View, head.Inode), User: last.User, SaveTime: last.SaveTime,
			Cause: api.Conflict_LEASE_LOST, Applied: true, IsSetIncomplete: set.isIncomplete,
		}, &api.Entry{Inode: head.Inode, VersionId: head.VersionId, SaveTime: head.SaveTime, User: last.User}))
	}
}
