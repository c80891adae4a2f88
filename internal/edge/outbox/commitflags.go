package outbox

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/oplog"
)

// This file sets the flags of a mutation that depend on the rest of its commit group.

// demoteUnleasedTemporaries treats a temporary name whose lease was refused as a companion, if a leased save has only
// passed through it. The hub would otherwise reject that save.
func (p *Preparer) demoteUnleasedTemporaries(records []*oplog.Record, mutations []*api.Mutation) {
	isDemoted, lacksProof, hasLeasedSave := map[namespace.Key]bool{}, map[namespace.Key]bool{}, false
	for index, mutation := range mutations {
		key := namespace.DecodeKey(mutation.GetKey())
		lacksProof[key] = lacksProof[key] || mutation.GetReplaced() != nil
		// The deletion of a backup may follow in a later group, while this one waits for the lease.
		last := p.log.GetLast(key)
		isDeleted := mutation.GetInode() == nil || !mutation.GetIsSave() && last != nil && last.IsDeletion()
		isDemoted[key] = isDeleted && mutation.GetFence() == 0 && !lacksProof[key] && (records[index].IsTemporary || p.config.Patterns.IsTemporary(key.Name))
		if namespace.IsJournalName(key.Name) { // its database is not valid without it, unless the group creates and deletes it
			first := mutations[slices.IndexFunc(records, func(record *oplog.Record) bool { return record.Key() == key })]
			isDemoted[key] = mutation.GetFence() == 0 && mutation.GetInode() == nil && first.GetBaseVersionId() == ""
		}
		hasLeasedSave = hasLeasedSave || mutation.GetIsSave() && mutation.GetFence() != 0 && p.leaseTable.CanCommitWith(leaseclient.Ref{Key: key, Fence: mutation.GetFence()})
	}
	for _, mutation := range mutations {
		mutation.Companion = mutation.GetCompanion() || hasLeasedSave && isDemoted[namespace.DecodeKey(mutation.GetKey())]
	}
}

// promoteFalseBackups treats the name of a backup as an ordinary one if it ends with a file that was not renamed from its
// document. A conflict on any other name of the group would otherwise leave that file only in a listed copy.
func (p *Preparer) promoteFalseBackups(mutations []*api.Mutation) {
	isPromoted := map[namespace.Key]bool{}
	for _, mutation := range mutations {
		if key := namespace.DecodeKey(mutation.GetKey()); mutation.GetCompanion() && mutation.GetMode() != api.Mutation_RECOVERY {
			isPromoted[key] = committer.IsFalseBackup(mutation, p.config.Patterns)
		}
	}
	for _, mutation := range mutations {
		mutation.Companion = mutation.GetCompanion() && !isPromoted[namespace.DecodeKey(mutation.GetKey())]
	}
}

// markUnfinishedSaves makes the next file under a name keep the version that mutations rename away, unless the same user
// replaces it with a save. The rename may be the first step of a save that has failed, whatever the new name is.
func (p *Preparer) markUnfinishedSaves(mutations []*api.Mutation) {
	for index, removal := range mutations {
		if removal.GetInode() != nil || removal.GetReplaced() != nil || !p.isRenamedAside(mutations, index) {
			continue
		}
		later := listLaterMutations(mutations, index)
		if len(later) == 0 || !later[0].GetIsSave() || later[0].GetCompanion() || later[0].GetUser().GetUid() != removal.GetUser().GetUid() {
			removal.Replaced = &api.ReplacedVersion{VersionId: removal.GetBaseVersionId()}
		}
	}
}

// isRenamedAside reports whether the deletion at index is a rename to a free name or to a backup.
// A rename onto any other file is the last step of a save.
func (p *Preparer) isRenamedAside(mutations []*api.Mutation, index int) bool {
	source := namespace.DecodeKey(mutations[index].GetKey())
	for offset, placement := range mutations[index+1:] {
		destination := namespace.DecodeKey(placement.GetKey())
		if offset == 0 && placement.GetInode() != nil && (placement.GetCompanion() || p.config.Patterns.IsBackup(destination.Name, source.Name)) {
			return true
		}
		if origin := placement.GetInode().GetOrigin(); origin != nil && namespace.DecodeKey(origin.GetKey()) == source {
			first := slices.IndexFunc(mutations, func(other *api.Mutation) bool { return namespace.DecodeKey(other.GetKey()) == destination })
			return mutations[first].GetBaseVersionId() == ""
		}
	}
	return false
}

// followSplitFileIDs gives a renamed file a new ID if the hub has given it one under a former name, after its rename was
// logged. Another file has the ID that its records have; see namespace.DeriveSplitFileID.
func (p *Preparer) followSplitFileIDs(mutations []*api.Mutation) {
	isSplit := map[string]bool{}
	for _, mutation := range mutations {
		if origin := mutation.GetInode().GetOrigin(); origin != nil {
			id, source := mutation.GetInode().GetFileId(), namespace.DecodeKey(origin.GetKey())
			isSplit[id] = isSplit[id] || p.catalog.Get(source).GetInode().GetFileId() == namespace.DeriveSplitFileID(id, source)
		}
	}
	for _, mutation := range mutations {
		if id := mutation.GetInode().GetFileId(); isSplit[id] {
			mutation.Inode.FileId = namespace.DeriveSplitFileID(id, namespace.DecodeKey(mutation.GetKey()))
		}
	}
}
