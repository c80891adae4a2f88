package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// preserver keeps the versions that a save replaces without proof.
type preserver struct {
	*change
	names   *nameTable
	copies  *copyWriter
	group   *group
	placer  *setPlacer
	streams *streamKeeper
}

// preserveVersions keeps the versions that m has replaced without proof that it derives from them.
func (p *preserver) preserveVersions(m *mutation) {
	p.preserveVersion(m, m.PreserveVersionId)
	isDeletionDeferred := m.ComparesWithHead && m.Inode == nil && !p.group.outcome.Rejected // see isReplacedLater
	if m.skippedVersionID != "" && (isDeletionDeferred || m.skippedVersionID != p.getName(m.key).Head.VersionId) {
		p.preserveVersion(m, m.skippedVersionID)
	}
	p.keepReplacedVersion(m)
}

// keepReplacedVersion acts on Mutation.replaced. A deletion only leaves it in the name's record, so that the next
// file under the name keeps the version even if the filer has lost its own record of the deletion.
// A version leaves that record only by becoming a listed copy.
func (p *preserver) keepReplacedVersion(m *mutation) {
	isDiscarded := p.group.revision > 0 && p.group.outcome.Rejected && p.names.findChange(m.key) == nil
	if m.Inode == nil {
		if m.Replaced != nil && (!isDiscarded || p.getName(m.key).RemovedVersionId == "") {
			if previousID := p.copies.swapRemovedVersion(m.key, m.Replaced.VersionId); p.group.revision > 0 && previousID != m.Replaced.VersionId {
				p.keepIfDifferent(m, previousID, false)
			}
		}
		return
	}
	p.keepIfDifferent(m, m.Replaced.GetVersionId(), m.Replaced.GetVisible())
	if m.BaseVersionId == "" && !isDiscarded {
		p.keepIfDifferent(m, p.copies.swapRemovedVersion(m.key, ""), false)
	}
}

func (w *copyWriter) swapRemovedVersion(key namespace.Key, versionID string) (previousID string) {
	record := w.getName(key)
	if previousID = record.RemovedVersionId; previousID != versionID && record.LastVersionNumber > 0 {
		record.RemovedVersionId = versionID
		w.putRecord(joinKey(prefixName, key), record)
	}
	return previousID
}

func (p *preserver) keepIfDifferent(m *mutation, versionID string, isVisible bool) {
	if versionID == "" {
		return
	}
	replaced := p.findReplacedVersion(m, versionID)
	// The filer takes the copy for granted when the rest of a partial save follows.
	isPartial := m.Replaced.GetPartial() && m.Replaced.VersionId == versionID
	losesStream := p.group.revision > 1 && namespace.HasContents(replaced.GetInode()) && len(namespace.ListOverwrittenStreams(replaced.Inode, m.Inode)) > 0
	switch {
	case !losesStream && (!hasBytes(replaced.GetInode()) || !isPartial && haveEqualBytes(replaced.Inode, m.Inode)):
	case isVisible:
		p.preserveVersion(m, versionID)
	case p.getConflict(deriveUnseenID(m.key, versionID)) == nil && !p.Copies().IsInPreservedSet(m.key, versionID):
		p.copies.listVersion(m.key, replaced, api.Conflict_UNSEEN_HEAD, p.findJournals(m, replaced)...)
	}
}

// findReplacedVersion returns a version from the history of the name of m, or the displaced version that m carries.
// That takes the number of the head, whose later permissions then apply to its listed copy.
func (p *preserver) findReplacedVersion(m *mutation, versionID string) *api.Entry {
	displaced := m.Replaced.GetDisplaced()
	if displaced.GetVersionId() != versionID {
		version := p.findVersion(m.key, versionID)
		if p.streams.copiesDirectoryStreams(m.Mutation) && namespace.IsDirectory(version.GetInode()) && versionID == m.Replaced.GetVersionId() {
			version = proto.CloneOf(version)
			version.Inode = NewStreamFile(version.Inode)
		}
		return version
	}
	number := p.getName(m.key).LastVersionNumber
	if number == 0 || !hasBytes(displaced.Inode) && (p.group.revision < 3 || !namespace.HasStreamBytes(displaced.Inode)) {
		return nil
	}
	return &api.Entry{Inode: displaced.Inode, VersionId: versionID, VersionNumber: number, SaveTime: displaced.SaveTime, User: displaced.Inode.Author}
}

// carriesOnlyDisplacedVersion reports whether m is no change of its name, and only asks for a copy beside its head.
func (m *mutation) carriesOnlyDisplacedVersion() bool {
	return m.Mode == api.Mutation_RECOVERY && !m.IsSave && m.Replaced.GetDisplaced() != nil
}

// keepDisplacedVersion keeps the version that m carries, if the head of its name is another file.
func (p *preserver) keepDisplacedVersion(m *mutation) {
	if head := p.getName(m.key).Head.Inode; namespace.HasContents(head) {
		compared := proto.CloneOf(m.Mutation)
		compared.Inode = head
		p.keepIfDifferent(&mutation{Mutation: compared, key: m.key}, m.Replaced.VersionId, m.Replaced.Visible)
	}
}

func hasBytes(inode *api.Inode) bool {
	return inode.GetContent().GetSize() > 0 || len(inode.GetSymlinkTarget()) > 0
}

// haveEqualBytes reports whether a and b are files or symlinks whose contents are known to be equal.
func haveEqualBytes(a, b *api.Inode) bool {
	if a == nil || a.Kind != b.GetKind() || namespace.IsDirectory(a) || !bytes.Equal(a.SymlinkTarget, b.SymlinkTarget) ||
		a.Content.GetSize() != b.Content.GetSize() {
		return false
	}
	if len(a.Content.GetDigest()) > 0 && bytes.Equal(a.Content.Digest, b.Content.GetDigest()) {
		return true
	}
	return a.Content.GetDepth() == b.Content.GetDepth() && slices.EqualFunc(a.Content.GetChunks(), b.Content.GetChunks(), func(first, second *api.ChunkRef) bool {
		return first.Length == second.Length && bytes.Equal(first.Hash, second.Hash)
	})
}

func deriveUnseenID(key namespace.Key, versionID string) string {
	return identifier.Derive("unseen", key.String(), versionID)
}

// preserveVersion keeps a version of the name of m as a visible copy under its author's name.
// A journal is listed instead, because no program can open it without its database.
func (p *preserver) preserveVersion(m *mutation, versionID string) {
	if versionID == "" {
		return
	}
	conflictID := deriveUnseenID(m.key, versionID)
	unseen := p.findReplacedVersion(m, versionID)
	if unseen == nil || namespace.IsDirectory(unseen.Inode) || p.getConflict(conflictID) != nil || p.Copies().IsInPreservedSet(m.key, versionID) {
		return
	}
	if database, isJournal := namespace.GetDatabaseKey(m.key); isJournal && p.group.revision > 0 && p.getName(database).Head.Inode.GetKind() == api.Kind_KIND_FILE {
		p.copies.listVersion(m.key, unseen, api.Conflict_UNSEEN_HEAD)
		return
	}
	if !p.streams.copiesDirectoryStreams(m.Mutation) && p.preserveSet(m, unseen) {
		return
	}
	if p.group.revision > 0 && m.Inode != nil && m.key != namespace.DecodeKey(m.Key) { // the version is from the copy of a file set
		unseen = proto.CloneOf(unseen)
		unseen.Inode.Name = m.Inode.Name
	}
	p.group.reportCopy(p.copies.writeUnseenCopy(m.Key, conflictID, unseen))
	if p.streams.copiesDirectoryStreams(m.Mutation) && unseen.Inode.FileId == m.Inode.FileId {
		p.streams.indexStreamCopy(m, conflictID)
	}
}

func (w *copyWriter) writeUnseenCopy(original *api.Key, conflictID string, unseen *api.Entry) *api.Key {
	author := getAuthor(unseen)
	return w.writeCopy(
		&api.Conflict{Id: conflictID, Original: original, User: author, SaveTime: unseen.SaveTime, Cause: api.Conflict_UNSEEN_HEAD},
		&api.Entry{Inode: unseen.Inode, VersionId: unseen.VersionId, SaveTime: unseen.SaveTime, User: author})
}
