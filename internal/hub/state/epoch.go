package state

// The restore of a backup starts a new epoch. Earlier work builds on versions, directories and permissions that the backup
// may lack, so it changes no head. Its files go to a directory that only their author can enter.

import (
	"slices"
	"strconv"
	"time"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// GetEpochStart returns the first feed position and fence after the last restore of a backup, or 0.
func (v OfficeView) GetEpochStart() uint64 { return v.getShard().EpochStart }

// PrecedesEpoch reports whether m, a mutation of this shard, was made before the last restore of a backup.
func (v OfficeView) PrecedesEpoch(m *api.Mutation) bool {
	start := v.GetEpochStart()
	return m.EpochPosition != 0 && m.EpochPosition < start || m.Fence != 0 && m.Fence < start
}

// epochCopier keeps the work that precedes the restore of a backup.
type epochCopier struct {
	*change
	names       *nameTable
	copies      *copyWriter
	directories *directoryTable
}

// keepPreviousEpoch copies the saves of command, and discards all else. The copies have the names of their originals, so
// the members of a set fit together. The hub adds no member of the backup.
func (e *epochCopier) keepPreviousEpoch(command *api.CommitCommand) *api.OutcomeRecord {
	g, mutations := &group{outcome: &api.OutcomeRecord{Rejected: true}}, command.Request.Mutations
	e.stems = selectStemRule(mutations)
	for index, m := range mutations {
		key := namespace.DecodeKey(m.Key)
		isLast := !slices.ContainsFunc(mutations[index+1:], func(later *api.Mutation) bool { return namespace.DecodeKey(later.Key) == key })
		if m.Companion && !m.MayBeDocument || namespace.IsDirectory(m.Inode) || !isLast && !m.IsSave {
			continue
		}
		directory := e.newEpochDirectory(m, command.PreviousEpoch.DirectorySpellings[key.DirectoryID])
		copyKey := namespace.Key{DirectoryID: directory.Directory.FileId, Name: key.Name}
		switch head := e.getName(copyKey).Head; {
		case m.Inode == nil:
			if e.isEpochCopyWritable(copyKey) && head.Inode != nil {
				e.names.writeHead(copyKey, &api.Entry{Fence: e.AllocateFence(), SaveTime: m.SaveTime, User: m.User})
				g.reportCopy(copyKey.Encode())
			}
		case e.findVersion(copyKey, m.VersionId) != nil:
		case m.IsSave && e.findVersion(key, m.VersionId) != nil: // the partner has sent it before the backup
		case m.IsSave || m.MustBeKept || head.Inode != nil:
			e.directories.createTreeCopy(directory, m.User)
			g.reportCopy(e.writeEpochCopy(m, copyKey))
		}
	}
	return g.outcome
}

// isEpochCopyWritable is false once a user has changed or leased the name.
func (e *epochCopier) isEpochCopyWritable(key namespace.Key) bool {
	head := e.getName(key).Head
	return (head.Inode == nil || head.ConflictId != "") && !e.copies.isCopyNameLeased(key) && !e.isLocked(key)
}

func (e *epochCopier) writeEpochCopy(m *api.Mutation, copyKey namespace.Key) *api.Key {
	key, spelling := namespace.DecodeKey(m.Key), m.Inode.Name
	for ordinal := 1; !e.isEpochCopyWritable(copyKey); ordinal++ {
		spelling = namespace.FormatConflictName(m.Inode, m.User, time.Unix(0, m.SaveTime), ordinal)
		copyKey = e.newKey(copyKey.DirectoryID, spelling)
	}
	conflict := &api.Conflict{
		Id: identifier.Derive("epoch", copyKey.String()), Original: m.Key, Copy: copyKey.Encode(), OriginalPath: m.Inode.Name, CopyPath: spelling,
		User: m.User, SaveTime: m.SaveTime, Cause: api.Conflict_RESTORED_BACKUP,
	}
	if isInDocument := m.DocumentRoot != nil; namespace.IsDependentMember(key.Name, isInDocument) || namespace.IsJournalName(key.Name) {
		conflict.SetId, conflict.IsSetIncomplete = identifier.Derive("epoch", copyKey.DirectoryID, e.stems.NewSetID(key, isInDocument).Stem), true
	}
	return e.copies.writeCopy(conflict, (&mutation{Mutation: m}).newVersion(0))
}

// newEpochDirectory describes the directory for the copies that the user of m has from the directory of m. It lies in one
// that the user has in the root, and belongs to this shard. spelling is empty if the backup lacks the original.
func (e *epochCopier) newEpochDirectory(m *api.Mutation, spelling string) *api.DirectoryRemoval {
	newDirectory := func(directoryID, parentID, name string) *api.DirectoryRemoval {
		return &api.DirectoryRemoval{
			TransactionId: directoryID, Key: e.newKey(parentID, name).Encode(), IsDocumentCopy: true,
			Directory: &api.Inode{
				Kind: api.Kind_KIND_DIRECTORY, FileId: directoryID, Name: name, Mode: 0o700, Uid: m.User.GetUid(),
				BirthTime: e.command.Time, ModifyTime: e.command.Time, ChangeTime: e.command.Time,
			},
		}
	}
	// Every shard has the same ID of the backup's restore.
	userID := identifier.Derive("epoch", strconv.FormatUint(e.shard.EpochId, 10), e.holder.Office, strconv.FormatUint(uint64(m.User.GetUid()), 10))
	if m.Key.DirectoryId == namespace.RootID {
		spelling = "share"
	} else if spelling == "" {
		spelling = "lost directory " + identifier.Derive("epoch", m.Key.DirectoryId)[:6]
	}
	name := namespace.FormatConflictName(&api.Inode{Name: spelling}, m.User, time.Unix(0, m.SaveTime), 1)
	directory := newDirectory(e.deriveLocalDirectoryID(identifier.Derive(userID, m.Key.DirectoryId)), userID, name)
	directory.ParentCopy = newDirectory(userID, namespace.RootID, "recovered")
	return directory
}
