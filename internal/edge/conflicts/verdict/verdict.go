// Package verdict decides whether the version that a change replaces goes to the history, to a listed copy or to a visible copy. It passes
// the file operations to package provenance, and its verdicts to the mutations.
//
// Invariant: a replaced version goes only to the history if its replacement has proof that it derives from it.
package verdict

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy/records"
)

const maxLastTemporaries = 16384

// Judge follows each client's handles, and judges its changes.
type Judge struct {
	config       *host.Config
	primaryTerm  replica.PrimaryTerm
	catalog      *catalog.Catalog
	log          *oplog.Log
	leaseTable   *leaseclient.Table
	monitor      *monitor.Monitor
	nodes        *nodes.Table
	hub          *hubsession.Sessions
	tree         *tree.Tree
	edits        *edits.Table
	prefetcher   *prefetcher.Prefetcher
	sets         *filesets.Index
	observed     *observed.Store
	policy       *apppolicy.Policy
	loadedSets   *loadedsets.Table
	participants *participants.Table
	flushes      *records.Flushes

	clientHandles   map[clientPath][]*opens.Handle
	lastTemporaries *simplelru.LRU[opens.ClientDirectory, namespace.Key]
	renameSources   *simplelru.LRU[userFile, renameSource]
}

// New returns a Judge with its collaborators.
func New(
	config *host.Config, primaryTerm replica.PrimaryTerm, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table,
	monitor *monitor.Monitor, nodes *nodes.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table,
	prefetcher *prefetcher.Prefetcher, sets *filesets.Index, observed *observed.Store, policy *apppolicy.Policy,
	loadedSets *loadedsets.Table, participants *participants.Table, flushes *records.Flushes,
) *Judge {
	j := &Judge{
		config: config, primaryTerm: primaryTerm, catalog: catalog, log: log, leaseTable: leaseTable, monitor: monitor, nodes: nodes, hub: hub,
		tree: tree, edits: edits, prefetcher: prefetcher, sets: sets, observed: observed, policy: policy, loadedSets: loadedSets,
		participants: participants, flushes: flushes, clientHandles: map[clientPath][]*opens.Handle{},
	}
	j.initRecentNames()
	return j
}

// clientPath identifies one client's use of one path.
type clientPath struct {
	recordKey string
	client    filesystem.ClientID
}

// trackedSession is an edit session's part in the verdicts.
type trackedSession struct {
	wasLocal bool // see provenance.Save
}

func (j *Judge) initRecentNames() {
	// NewLRU fails only for a size below 1.
	j.lastTemporaries, _ = simplelru.NewLRU[opens.ClientDirectory, namespace.Key](maxLastTemporaries, nil)
	j.renameSources, _ = simplelru.NewLRU[userFile, renameSource](maxRenameSources, nil)
}

func getTrackedSession(s *edits.Session) *trackedSession {
	return attachment.Get[trackedSession](s.Attachments())
}

func (j *Judge) describeSave(saver filesystem.Caller, name *call.Name, start *api.Stamp) provenance.Save {
	uid, client := saver.UID, saver.Client
	save := provenance.Save{
		Client: uint64(client), IsRemote: saver.IsRemote, Head: j.observed.DescribeHead(uid, name.Key), Start: start, Term: j.observed.StampTerm(),
		MayLackRecords: j.observed.MayLackRecordOf(name.Key), ServiceHour: j.observed.GetServiceHours(),
	}
	session := j.edits.GetSession(name.Key)
	save.Fence, save.IsBranch = j.getSessionFence(name.Key), session != nil && session.State().IsBranch()
	save.WasLocal = session != nil && getTrackedSession(session).wasLocal
	for _, open := range j.clientHandles[clientPath{observed.FormatObservationKey(uid, name.Directory.JoinPath(name.Key.Name)), client}] {
		if former := open.Node(); former.Link() != nodes.LinkCurrent && former.Key() == GetTrackedHandle(open).openedKey && former.File().Size() > 0 {
			save.OpenVersions = append(save.OpenVersions, j.observed.DescribeVersion(uid, former.Inode(), former.File().Size()))
		}
	}
	return save
}

// getSessionFence gives a file that exists only in this office provenance.LocalFence, and sets wasLocal.
func (j *Judge) getSessionFence(key namespace.Key) uint64 {
	session := j.edits.GetSession(key)
	switch {
	case session == nil:
		return 0
	case session.State().Fence == 0 && j.tree.GetView(key).Entry.GetInode() == nil,
		session.State().Lease == editsession.Provisional && !session.State().IsCompanion() && j.log.GetLast(key) != nil:
		getTrackedSession(session).wasLocal = !session.State().IsCompanion()
		return provenance.LocalFence
	case session.State().Lease == editsession.Provisional && session.State().Role == editsession.Document:
		return j.leaseTable.GetFence(key) // the name was committed under a lease that the office already had
	}
	return session.State().Fence
}

// encodeVerdict makes no visible copy of an owner file, a backup or a temporary file that the hub has never had.
func (j *Judge) encodeVerdict(key namespace.Key, evidence provenance.Evidence) *api.ReplacedVersion {
	session := j.edits.GetSession(key)
	if session != nil && (session.State().IsCompanion() || session.State().IsTemporary() && j.catalog.Get(key).GetInode() == nil) &&
		!j.observed.IsRenamedLikeBackup(key.Name, j.tree.GetView(key).Inode) {
		evidence.LimitToListedCopy()
	}
	replaced := evidence.Encode()
	if replaced != nil {
		j.ensureJournalCommits(key)
		replaced.JournalVersionIds = j.selectJournalVersionIDs(key, evidence.JournalVersionIDs)
	}
	// A database, or a program that locks its document with an owner file, has loaded what it read for writing, so its user means to undo an edit.
	if replaced.GetOlderContentId() != "" && evidence.IsReadByWriter() && session != nil &&
		(j.edits.HasOwnerFile(session, session.User().GetUid()) || j.edits.IsOpenDatabase(key)) {
		replaced.OlderContentId = ""
	}
	return replaced
}
