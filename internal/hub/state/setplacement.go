package state

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// setPlacer chooses the stem or the directory for the copy of a file set.
type setPlacer struct {
	*change
	names         *nameTable
	copies        *copyWriter
	directories   *directoryTable
	group         *group
	sessionCopies *sessionCopier
	sets          *setChecker
}

// placeSetCopy chooses the stem or directory of a new copy, so that the names of all inodes are free.
func (p *setPlacer) placeSetCopy(set *fileSet, save *mutation, inodes []*api.Inode) *setCopy {
	placed := &setCopy{&api.BranchRecord{SetId: identifier.Derive("set", p.sessionCopies.deriveConflictID(save)), CopyDirectoryId: set.DirectoryId}, map[string]namespace.Key{}}
	if set.Stem == "" {
		if set.Tree != nil && !p.hasKey(p.sets.formatBranchKey(set)) {
			placed.SetId = p.sets.deriveTreeSetID(set.Tree, set.DirectoryId)
		}
		placed.CopyDirectoryId = p.createDocumentCopy(set, placed.SetId, save.User)
		return placed
	}
	var spellings []string
	for _, inode := range inodes {
		spellings = append(spellings, inode.Name)
	}
	findOrdinal(p.isResent, func(ordinal int, mustBeResent bool) bool {
		placed.CopyStem = p.copies.adaptName(set.DirectoryId, save == set.appliedSave, p.stems.FormatConflictStem(spellings, save.User, time.Unix(0, save.SaveTime), ordinal))
		return (!mustBeResent || p.copies.isResentCopy(placed.getKey(p.View, save.Inode))) && p.Copies().isStemUnused(placed.getKey(p.View, save.Inode)) &&
			!slices.ContainsFunc(inodes, func(inode *api.Inode) bool { return !p.copies.isCopyNameFree(placed.getKey(p.View, inode)) })
	})
	p.setValue(p.formatStemKey(placed.getKey(p.View, save.Inode)), nil)
	return placed
}

// formatStemKey returns the key that reserves the stem of key for the copy of one set. Any other copy with
// that stem would be taken for a member.
func (v View) formatStemKey(key namespace.Key) string {
	return joinParts(prefixCopied, key.DirectoryID, v.stems.NewSetID(key, false).Stem)
}

func (v CopyView) isStemUnused(key namespace.Key) bool {
	return !v.hasKey(v.formatStemKey(key)) &&
		!slices.ContainsFunc(v.listSetKeys(prefixName, newStemSet(v.stems, key)), func(other namespace.Key) bool { return v.getName(other).Head.Inode != nil })
}

// createDocumentCopy returns the ID of a new directory in this shard, so that this log entry can fill it. Its parent may
// be in another shard. It is therefore recorded as removed, and its first entry makes the leader link it.
func (p *setPlacer) createDocumentCopy(set *fileSet, setID string, user *api.User) (directoryID string) {
	removal := p.newDocumentCopy(setID, set.DirectoryId, set.DocumentDirectory, set.Tree, set.Tree.GetAncestors())
	if set.Tree != nil {
		p.directories.createTreeCopy(removal, user)
	} else {
		p.putRecord(joinParts(prefixRemoval, removal.Directory.FileId), removal)
		if p.group.revision >= 2 { // its first entry may be another user's
			p.names.startRestoration(removal.Directory.FileId, user)
		}
	}
	return removal.Directory.FileId
}

// nameDocumentCopy returns the key and inode under which the directory of createDocumentCopy is linked.
func (t *directoryTable) nameDocumentCopy(removal *api.DirectoryRemoval) (namespace.Key, *api.Inode) {
	directory := proto.CloneOf(removal.Directory)
	switch current := t.getName(namespace.DecodeKey(removal.Key)).Head.Inode; {
	case namespace.IsDirectory(current) && directory.Mode == 0: // the office did not know the inode
		directory = proto.CloneOf(current)
		directory.FileId = removal.Directory.FileId
	case namespace.IsDirectory(current):
		access.Restrict(directory, current, removal.RestoringUser.GetUid())
	case directory.Mode == 0:
		directory.Mode, directory.Uid = 0o700, removal.RestoringUser.GetUid()
	}
	key := namespace.Key{DirectoryID: cmp.Or(removal.ParentCopy.GetDirectory().GetFileId(), removal.Key.DirectoryId), Name: removal.Key.Name}
	if save := removal.SharedSave; save != nil {
		directory.Name = t.copies.reserveSharedStem(save) + save.SharedSet.DirectorySuffix
		key = t.newKey(key.DirectoryID, directory.Name)
	}
	if removal.ParentCopy == nil && removal.SharedSave == nil || !t.copies.isCopyNameFree(key) || namespace.ValidateName(directory.Name) != nil {
		// The name is chosen as for a file, so that it keeps its extension.
		directory.Name = t.copies.chooseConflictName(
			&api.Conflict{Original: key.Encode(), User: removal.RestoringUser, SaveTime: removal.RestoreTime}, &api.Inode{Name: directory.Name})
	}
	return t.newKey(key.DirectoryID, directory.Name), directory
}
