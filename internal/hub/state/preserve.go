package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
)

// preserveVersions keeps the versions that m has replaced without proof that it derives from them.
func (g *group) preserveVersions(m *mutation) {
	g.preserveVersion(m, m.PreserveVersionId)
	isDeletionDeferred := m.ComparesWithHead && m.Inode == nil && !g.outcome.Rejected // see isReplacedLater
	if m.skippedVersionID != "" && (isDeletionDeferred || m.skippedVersionID != g.getName(m.key).Head.VersionId) {
		g.preserveVersion(m, m.skippedVersionID)
	}
	g.keepReplacedVersion(m)
}

// keepReplacedVersion acts on Mutation.replaced. A deletion only leaves it in the name's record, so that the next
// file under the name keeps the version even if the filer has lost its own record of the deletion.
// A version leaves that record only by becoming a listed copy.
func (g *group) keepReplacedVersion(m *mutation) {
	isDiscarded := g.revision > 0 && g.outcome.Rejected && g.nameIndex[m.key] == nil
	if m.Inode == nil {
		if m.Replaced != nil && (!isDiscarded || g.getName(m.key).RemovedVersionId == "") {
			if previousID := g.swapRemovedVersion(m.key, m.Replaced.VersionId); g.revision > 0 && previousID != m.Replaced.VersionId {
				g.keepIfDifferent(m, previousID, false)
			}
		}
		return
	}
	g.keepIfDifferent(m, m.Replaced.GetVersionId(), m.Replaced.GetVisible())
	if m.BaseVersionId == "" && !isDiscarded {
		g.keepIfDifferent(m, g.swapRemovedVersion(m.key, ""), false)
	}
}

func (c *change) swapRemovedVersion(key namespace.Key, versionID string) (previousID string) {
	record := c.getName(key)
	if previousID = record.RemovedVersionId; previousID != versionID && record.LastVersionNumber > 0 {
		record.RemovedVersionId = versionID
		c.putRecord(joinKey(prefixName, key), record)
	}
	return previousID
}

func (g *group) keepIfDifferent(m *mutation, versionID string, isVisible bool) {
	if versionID == "" {
		return
	}
	replaced := g.findReplacedVersion(m, versionID)
	// The filer takes the copy for granted when the rest of a partial save follows.
	isPartial := m.Replaced.GetPartial() && m.Replaced.VersionId == versionID
	losesStream := g.revision > 1 && namespace.HasContents(replaced.GetInode()) && len(namespace.ListOverwrittenStreams(replaced.Inode, m.Inode)) > 0
	switch {
	case !losesStream && (!hasBytes(replaced.GetInode()) || !isPartial && haveEqualBytes(replaced.Inode, m.Inode)):
	case isVisible:
		g.preserveVersion(m, versionID)
	case g.getConflict(deriveUnseenID(m.key, versionID)) == nil && !g.IsInPreservedSet(m.key, versionID):
		g.listVersion(m.key, replaced, api.Conflict_UNSEEN_HEAD, findJournals(g, m, replaced)...)
	}
}

// findReplacedVersion returns a version from the history of the name of m, or the displaced version that m carries.
// That takes the number of the head, whose later permissions then apply to its listed copy.
func (g *group) findReplacedVersion(m *mutation, versionID string) *api.Entry {
	displaced := m.Replaced.GetDisplaced()
	if displaced.GetVersionId() != versionID {
		version := g.findVersion(m.key, versionID)
		if g.copiesDirectoryStreams(m.Mutation) && namespace.IsDirectory(version.GetInode()) && versionID == m.Replaced.GetVersionId() {
			version = proto.CloneOf(version)
			version.Inode = NewStreamFile(version.Inode)
		}
		return version
	}
	number := g.getName(m.key).LastVersionNumber
	if number == 0 || !hasBytes(displaced.Inode) && (g.revision < 3 || !namespace.HasStreamBytes(displaced.Inode)) {
		return nil
	}
	return &api.Entry{Inode: displaced.Inode, VersionId: versionID, VersionNumber: number, SaveTime: displaced.SaveTime, User: displaced.Inode.Author}
}

// carriesOnlyDisplacedVersion reports whether m is no change of its name, and only asks for a copy beside its head.
func (m *mutation) carriesOnlyDisplacedVersion() bool {
	return m.Mode == api.Mutation_RECOVERY && !m.IsSave && m.Replaced.GetDisplaced() != nil
}

// keepDisplacedVersion keeps the version that m carries, if the head of its name is another file.
func (g *group) keepDisplacedVersion(m *mutation) {
	if head := g.getName(m.key).Head.Inode; namespace.HasContents(head) {
		compared := proto.CloneOf(m.Mutation)
		compared.Inode = head
		g.keepIfDifferent(&mutation{Mutation: compared, key: m.key}, m.Replaced.VersionId, m.Replaced.Visible)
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
func (g *group) preserveVersion(m *mutation, versionID string) {
	if versionID == "" {
		return
	}
	conflictID := deriveUnseenID(m.key, versionID)
	unseen := g.findReplacedVersion(m, versionID)
	if unseen == nil || namespace.IsDirectory(unseen.Inode) || g.getConflict(conflictID) != nil || g.IsInPreservedSet(m.key, versionID) {
		return
	}
	if database, isJournal := namespace.GetDatabaseKey(m.key); isJournal && g.revision > 0 && g.getName(database).Head.Inode.GetKind() == api.Kind_KIND_FILE {
		g.listVersion(m.key, unseen, api.Conflict_UNSEEN_HEAD)
		return
	}
	if !g.copiesDirectoryStreams(m.Mutation) && g.preserveSet(m, unseen) {
		return
	}
	if g.revision > 0 && m.Inode != nil && m.key != namespace.DecodeKey(m.Key) { // the version is from the copy of a file set
		unseen = proto.CloneOf(unseen)
		unseen.Inode.Name = m.Inode.Name
	}
	g.reportCopy(g.writeUnseenCopy(m.Key, conflictID, unseen))
	if g.copiesDirectoryStreams(m.Mutation) && unseen.Inode.FileId == m.Inode.FileId {
		g.indexStreamCopy(m, conflictID)
	}
}

func (c *change) writeUnseenCopy(original *api.Key, conflictID string, unseen *api.Entry) *api.Key {
	author := getAuthor(unseen)
	return c.writeCopy(
		&api.Conflict{Id: conflictID, Original: original, User: author, SaveTime: unseen.SaveTime, Cause: api.Conflict_UNSEEN_HEAD},
		&api.Entry{Inode: unseen.Inode, VersionId: unseen.VersionId, SaveTime: unseen.SaveTime, User: author})
}
