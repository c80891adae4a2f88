package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// isWitnessed reports whether restoreCachedHeads has written version. The rest of its group is then still missing.
func isWitnessed(version *api.Entry) bool { return version.FirstPosition != 0 && version.User == nil }

// cachedCommitRestorer applies the witnessed heads in log entries of format 5 and earlier.
type cachedCommitRestorer struct {
	*change
	names       *nameTable
	copies      *copyWriter
	directories *directoryTable
	group       *group
	writer      *mutationWriter
	preserver   *preserver
}

// restoreCachedHeads applies the mutations with a CachedCommitPosition that are newer than the heads.
// A witness has no proof, so each replaced head is kept. As in skipLostVersions, the copy of another file is visible.
// After the wait it only adds them to the history, from which the copy of the witness's file set takes them.
func (w *cachedCommitRestorer) restoreCachedHeads() {
	mutations := slices.Concat(w.groupMutations, w.listCachedAbsences())
	for _, set := range w.group.requestedSets {
		w.restoreSubdirectories(set)
	}
	w.group.requestedSets = nil // they do not select the members of a copy
	for _, witnessed := range mutations {
		m := &mutation{Mutation: proto.CloneOf(witnessed), key: namespace.DecodeKey(witnessed.Key)}
		m.User = nil // the witness's office has not made it
		if m.HasCachedMove {
			w.restoreCachedMove(m)
			continue
		}
		if !w.isResent && w.group.revision >= 3 && namespace.HasContents(m.Inode) && w.findVersion(m.key, m.VersionId) == nil {
			version := m.newVersion(w.getName(m.key).Head.Fence) // the fences in a history never fall
			version.FirstPosition = m.CachedCommitPosition
			w.names.appendHistory(m.key, version)
		}
		head := w.getName(m.key).Head
		isNewer := cmp.Or(cmp.Compare(m.Fence, head.Fence), cmp.Compare(m.CachedCommitPosition, getFirstPosition(head))) > 0
		if !w.isResent || !isNewer || !m.canReplace(head.Inode) || w.findVersion(m.key, m.VersionId) != nil || w.canAuthorRepeat(m) {
			continue
		}
		w.group.mutations = []*mutation{m}
		w.writer.applyMutation(m, m.Fence)
		w.preserver.keepIfDifferent(m, head.VersionId, head.Inode.GetFileId() != m.Inode.GetFileId())
	}
}

// listCachedAbsences returns a deletion for each file that a set of the group lacks, although its feed position is later.
func (w *cachedCommitRestorer) listCachedAbsences() (deletions []*api.Mutation) {
	if w.group.revision < 3 {
		return nil
	}
	for _, message := range w.group.requestedSets {
		isKnown := map[string]bool{}
		for _, member := range message.Members {
			isKnown[member.Name] = true
		}
		for _, key := range w.listSetKeys(prefixName, newFileSet(w.stems, message)) {
			if head := w.getName(key).Head; !isKnown[key.Name] && namespace.HasContents(head.Inode) && head.ConflictId == "" && w.precedesRestore(getFirstPosition(head)) {
				deletions = append(deletions, &api.Mutation{Key: key.Encode(), Fence: head.Fence, CachedCommitPosition: message.FeedPosition})
			}
		}
	}
	return deletions
}

// canAuthorRepeat reports whether the office that made m has resent its commits without m, and still has the lease.
// It has then had no response from the lost hub, and commits m again. A backup also lacks commits that the author has forgotten.
func (w *cachedCommitRestorer) canAuthorRepeat(m *mutation) bool {
	if w.group.revision >= 3 && w.Offices().GetBackupRestorePosition() != 0 {
		return false
	}
	held, isHeld := lease.Find(w, m.key)
	return isHeld && held.Fence == m.Fence && !w.Offices().MustResynchronize(held.Holder.Office) && !w.hasKey(formatCopiedVersionKey(m))
}

// restoreCachedMove applies a mutation with HasCachedMove. The leader has looked for a link in the other shards.
func (w *cachedCommitRestorer) restoreCachedMove(m *mutation) {
	if w.getName(m.key).Head.DirectoryGeneration < m.DirectoryGeneration {
		w.writer.setDirectoryGeneration(m.key, m.DirectoryGeneration)
	}
	if namespace.IsDirectory(m.Inode) && w.GetLink(m.Inode.FileId) == nil {
		w.isResent = false // no conflict copy is repeated
		removal := &api.DirectoryRemoval{Key: m.Key, Directory: m.Inode, RestoringUser: &api.User{Office: w.holder.Office}, RestoreTime: m.SaveTime}
		w.directories.writeRestoredLink(m.key, removal, m.VersionId)
	}
}
