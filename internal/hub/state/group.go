package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// group is a commit group during its log entry. It is the data that the components of a groupApplier share.
type group struct {
	mutations []*mutation // without the skipped ones
	salvaged  bool
	// isReplay: the group is salvaged whole, on behalf of the lease session that it was made in.
	isReplay       bool
	isPart         bool // see verdictContested
	isWhole        bool // the group is rejected, and takes effect with its renames and deletions
	mustTakeEffect bool // see api.CommitRequest
	outcome        *api.OutcomeRecord
	revision       uint32            // see api.MutationRevision
	known          *api.KnownOutcome // nil unless the group is resent, trusted or not

	sharedSaves   []*api.Mutation // see api.CommitRequest
	requestedSets []*api.FileSet
	sets          []*fileSet // those of requestedSets that must be checked
}

func (g *group) reportCopy(key *api.Key) {
	if !slices.ContainsFunc(g.outcome.Copies, func(other *api.Key) bool { return namespace.DecodeKey(key) == namespace.DecodeKey(other) }) {
		g.outcome.Copies = append(g.outcome.Copies, key)
	}
}

// isReplacedLater keeps the deletion in a save by rename out of the history. Another user's file is no part of that save.
func (g *group) isReplacedLater(m *mutation) bool {
	laterMutations := g.mutations[slices.Index(g.mutations, m)+1:]
	index := slices.IndexFunc(laterMutations, func(later *mutation) bool {
		return later.key == m.key && later.Inode != nil && later.isCompanion == m.isCompanion && later.Fence == m.Fence && later.Mode == m.Mode
	})
	return index >= 0 && (g.revision < 5 || laterMutations[index].User.GetUid() == m.User.GetUid())
}

type mutation struct {
	*api.Mutation
	key              namespace.Key
	isFenceCurrent   bool
	isCompanion      bool   // never a directory, whose entries would be lost with it
	isSave           bool   // a file or symlink that must survive a rejection
	skippedVersionID string // see skipLostVersions

	replacesUnknownHead bool // of a companion
}

func (m *mutation) isNewDirectory(head *api.Inode) bool {
	return head.GetFileId() != m.GetInode().GetFileId() && namespace.IsDerivedDirectory(m.key, m.Inode, m.DirectoryGeneration)
}

// canReplace reports whether m keeps directories linked exactly once if it replaces head.
// Only RemoveDirectory and MoveDirectory unlink one; see also displaces.
func (m *mutation) canReplace(head *api.Inode) bool {
	if namespace.IsDirectory(head) {
		return namespace.IsDirectory(m.Inode) && m.Inode.FileId == head.FileId
	}
	return !namespace.IsDirectory(m.Inode) || m.isNewDirectory(head)
}

// isAuthorized reports whether m may replace head, whatever its base.
func (m *mutation) isAuthorized(head *api.Inode) bool {
	return m.isFenceCurrent && m.Mode != api.Mutation_RECOVERY && m.canReplace(head)
}

func (m *mutation) newVersion(fence uint64) *api.Entry {
	return &api.Entry{
		Inode: m.Inode, VersionId: m.VersionId, Fence: fence, SaveTime: m.SaveTime, User: m.User, Client: m.Client,
		RenamedTo: m.RenamedTo, RemovedPermissions: m.RemovedPermissions, Coauthors: m.Coauthors,
	}
}

// isMarkedContested reports whether the office knows of a change above the name of m that contests it.
func (m *mutation) isMarkedContested() bool {
	return m.FollowsRejectedRestriction || m.IsContestedDeletion
}
