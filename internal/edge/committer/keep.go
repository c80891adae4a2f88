package committer

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// MarkContentsToKeep is the one place that decides which contents survive a rejection besides the saves. It sets
// MustBeKept, whatever the name or its role, on what each name holds at the end of records, and on each version that
// is due to become a conflict copy. mutations are those of records, in their order.
func MarkContentsToKeep(records []*oplog.Record, mutations []*api.Mutation) {
	if slices.ContainsFunc(mutations, func(mutation *api.Mutation) bool { return mutation.GetResolution() != nil }) {
		return // a rejected resolution changes nothing, and its contents are still in the conflict copies
	}
	hasNewContents, lastIndexes, indexesByVersion := map[namespace.Key]bool{}, map[namespace.Key]int{}, map[string]int{}
	for index, record := range records {
		if mutations[index].GetMode() != api.Mutation_RECOVERY {
			hasNewContents[record.Key()], lastIndexes[record.Key()] = hasNewContents[record.Key()] || !record.KeepsContents, index
		}
	}
	isContentKept := map[string]bool{}
	for key, index := range lastIndexes {
		inode := mutations[index].GetInode()
		if mutations[index].MustBeKept = hasNewContents[key] && namespace.HasContents(inode); mutations[index].GetMustBeKept() {
			isContentKept[inode.GetContentId()] = inode.GetContentId() != ""
		}
	}
	for index, mutation := range mutations {
		if replacedIndex, isFound := indexesByVersion[mutation.GetReplaced().GetVersionId()]; isFound {
			replaced := mutations[replacedIndex]
			isRenamed := mutation.GetInode() == nil && isContentKept[replaced.GetInode().GetContentId()]
			replaced.MustBeKept = replaced.GetMustBeKept() || !isRenamed
		}
		if namespace.HasContents(mutation.GetInode()) {
			indexesByVersion[mutation.GetVersionId()] = index
		}
	}
}

// MarkDeletionsToReport sets MustBeReported on the last of the mutations of each name, if that removes a file from before them.
// Owner files and the indexes of write-ahead logs hold no work.
func MarkDeletionsToReport(mutations []*api.Mutation, patterns *namepattern.Patterns) {
	for index, deletion := range mutations {
		key := namespace.DecodeKey(deletion.GetKey())
		if deletion.GetInode() != nil || patterns.IsOwnerFile(key.Name) || namespace.IsSharedMemoryName(key.Name) {
			continue
		}
		hasKey := func(other *api.Mutation) bool { return namespace.DecodeKey(other.GetKey()) == key }
		deletion.MustBeReported = !slices.ContainsFunc(mutations[index+1:], hasKey) && mutations[slices.IndexFunc(mutations, hasKey)].GetBaseVersionId() != ""
	}
}

// IsFalseBackup reports whether the mutation of a companion puts a file that is neither an owner file nor renamed from its document.
func IsFalseBackup(mutation *api.Mutation, patterns *namepattern.Patterns) bool {
	return mutation.GetInode() != nil && !mutation.GetInode().GetBackup() && !patterns.IsOwnerFile(mutation.GetKey().GetName())
}
