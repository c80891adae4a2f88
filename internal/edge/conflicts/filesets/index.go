// Package filesets finds the members of file sets, and decides when a set gets a branch and when the branch ends.
//
// Invariant: a diverged branch lasts until the last edit session and the last record of its set have ended.
package filesets

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
)

// maxRecordedMembers bounds the edit sessions, and the records, from which a record takes its OtherMembers.
const maxRecordedMembers = 32

// maxProbedMembers bounds the entries that findOtherMembers reads.
const maxProbedMembers = 16

// Index says which set a name belongs to, and who edits that set.
type Index struct {
	config     *host.Config
	catalog    *catalog.Catalog
	log        *oplog.Log
	leaseTable *leaseclient.Table
	fileSets   *fileset.Table
	monitor    *monitor.Monitor
	nodes      *nodes.Table
	opens      *opens.Table
	hub        *hubsession.Sessions
	tree       *tree.Tree
	edits      *edits.Table
	leases     *leases.Manager

	memberReads *simplelru.LRU[opens.ClientDirectory, *memberReads]
}

// NewIndex returns an Index with its collaborators.
func NewIndex(
	config *host.Config, catalog *catalog.Catalog, log *oplog.Log, leaseTable *leaseclient.Table, fileSets *fileset.Table,
	monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table, hub *hubsession.Sessions, tree *tree.Tree, edits *edits.Table,
	leases *leases.Manager,
) *Index {
	i := &Index{
		config: config, catalog: catalog, log: log, leaseTable: leaseTable, fileSets: fileSets, monitor: monitor, nodes: nodes, opens: opens,
		hub: hub, tree: tree, edits: edits, leases: leases,
	}
	i.initMemberReads()
	return i
}

// memberProbe is the search for the other members of an edit session's file set.
type memberProbe struct {
	hasOtherMembers  atomic.Bool // the file set of the name has other files, or findOtherMembers is running
	needsMemberProbe bool
}

// DocumentID identifies a set with a stem, or all the sets of a document directory.
type DocumentID struct {
	Set  namespace.SetID
	Root namespace.Key
}

// MayBeBackup reports whether key can commit apart from the other files of its stem.
func (i *Index) MayBeBackup(key namespace.Key) bool {
	return !i.IsInSet(key) && !i.IsDependentMember(key) && !namespace.IsJournalName(key.Name)
}

// FindDocumentRoot returns the name of the document directory that an edited directory is, or is beneath. It may return nil.
func (i *Index) FindDocumentRoot(directoryID string) *api.Key {
	id := namespace.SetID{DirectoryID: directoryID}
	if directory := i.nodes.GetDirectoryByID(directoryID); directory != nil {
		return directory.FindDocumentRoot()
	}
	if own := i.FindDocumentDirectory(directoryID); namespace.IsDocumentDirectory(own.GetName()) {
		return own
	}
	if sessions := i.ListSetSessions(id); len(sessions) > 0 {
		_, root := sessions[0].FindDocumentKeys()
		return root
	}
	if records := i.log.ListRecentRecords(id, 1); len(records) > 0 {
		return records[0].Mutation.GetDocumentRoot()
	}
	return nil
}

// IsInSameDocument reports whether record and an edited directory are in one document directory.
func (i *Index) IsInSameDocument(record *oplog.Record, directoryID string) bool {
	root := record.Mutation.GetDocumentRoot()
	return root != nil && namespace.DecodeKey(root) == namespace.DecodeKey(i.FindDocumentRoot(directoryID))
}

// listEditedDirectories returns the sorted sets without a stem that have an edit session or a record.
func (i *Index) listEditedDirectories() []namespace.SetID {
	ids := slices.DeleteFunc(append(i.fileSets.ListEditedSets(), i.log.ListSets()...), func(id namespace.SetID) bool { return id.Stem != "" })
	slices.SortFunc(ids, compareSetIDs)
	return slices.Compact(ids)
}

// ListDocumentSessions is ListSetSessions for id and the other directories of its document.
func (i *Index) ListDocumentSessions(id namespace.SetID) []*edits.Session {
	sessions := i.ListSetSessions(id)
	if id.Stem != "" {
		return sessions
	}
	root := i.FindDocumentRoot(id.DirectoryID)
	others := slices.DeleteFunc(i.fileSets.ListEditedSets(), func(other namespace.SetID) bool { return other.Stem != "" || other == id })
	slices.SortFunc(others, compareSetIDs)
	for _, other := range others {
		if root != nil && namespace.DecodeKey(i.FindDocumentRoot(other.DirectoryID)) == namespace.DecodeKey(root) {
			sessions = append(sessions, i.ListSetSessions(other)...)
		}
	}
	return sessions
}

// ListBranchSessions is ListSetSessions for all sets in the tree of branch.
func (i *Index) ListBranchSessions(branch *fileset.Branch) (sessions []*edits.Session) {
	for _, other := range branch.ListTree() {
		sessions = append(sessions, i.ListSetSessions(other.ID)...)
	}
	return sessions
}

// ListSessionsOfSameEdit returns edited, and the edit sessions that its users have on the other members of its file set.
// A program that kept one of them would go on changing the set that other users get.
func (i *Index) ListSessionsOfSameEdit(edited *edits.Session) []*edits.Session {
	sessions := []*edits.Session{edited}
	if edited.State().IsCompanion() {
		return sessions
	}
	for _, other := range i.ListDocumentSessions(namespace.NewSetID(edited.Key(), i.FindDocumentDirectory(edited.Key().DirectoryID) != nil)) {
		if other != edited && slices.ContainsFunc(edited.State().Members, func(member editsession.Member) bool { return other.State().HasMember(member.UID) }) {
			sessions = append(sessions, other)
		}
	}
	return sessions
}

func compareSetIDs(a, b namespace.SetID) int {
	return cmp.Or(cmp.Compare(a.DirectoryID, b.DirectoryID), cmp.Compare(a.Stem, b.Stem))
}

// FindDocumentDirectory returns the name of a directory if it is one document or lies beneath one, and otherwise nil.
func (i *Index) FindDocumentDirectory(directoryID string) *api.Key {
	if directory := i.nodes.GetDirectoryByID(directoryID); directory.FindDocumentRoot() != nil {
		return directory.Key().Encode()
	}
	return cmp.Or(i.fileSets.GetDocumentDirectory(directoryID), i.log.GetDocumentDirectory(directoryID))
}

// listEditedMembers returns the versions that the office shows of the members with an edit session or a record, except
// ownName. The hub may lack them, or have them only in a conflict copy, when it needs them as bases.
func (i *Index) listEditedMembers(id namespace.SetID, ownName string) (members []*api.FileSetMember) {
	editedNames := i.fileSets.ListEditedNames(id)
	names := slices.Clone(editedNames[:min(len(editedNames), maxRecordedMembers)])
	for _, record := range i.log.ListRecentRecords(id, maxRecordedMembers) {
		names = append(names, record.Key().Name)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		key := namespace.Key{DirectoryID: id.DirectoryID, Name: name}
		if edited := i.edits.GetSession(key); name == ownName || edited != nil && (edited.State().IsCompanion() || edited.State().IsTemporary() && !namespace.IsJournalName(name)) {
			continue
		}
		if shown := i.tree.GetView(key); (shown.Entry != nil || shown.IsUncommitted) && !namespace.IsDirectory(shown.Inode) {
			members = append(members, &api.FileSetMember{Name: name, VersionId: shown.VersionID, ContentId: shown.Inode.GetContentId()})
		}
	}
	return members
}

func (i *Index) isSetEdited(id namespace.SetID) bool {
	return i.log.HasSet(id) || slices.ContainsFunc(i.fileSets.ListEditedNames(id), func(name string) bool {
		return i.getMemberSession(id, name) != nil
	})
}

// CanBeMember reports whether entry is a visible file that can belong to a set.
func (i *Index) CanBeMember(entry *api.Entry) bool {
	return !namespace.IsDirectory(entry.GetInode()) && !entry.GetHidden() && !i.isOwnerFile(namespace.DecodeKey(entry.GetKey()))
}

func (i *Index) isOwnerFile(key namespace.Key) bool {
	return i.config.Patterns.IsOwnerFile(key.Name) && !i.hasJournal(key)
}

// hasJournal reports whether a journal of key exists, is edited or has a record. key is then a database, and a member of its set whatever its name.
func (i *Index) hasJournal(key namespace.Key) bool {
	return slices.ContainsFunc(edits.ListJournalKeys(key), func(journal namespace.Key) bool {
		return i.edits.GetSession(journal) != nil || i.log.GetLast(journal) != nil || i.catalog.Get(journal).GetInode() != nil
	})
}

func getMemberProbe(s *edits.Session) *memberProbe {
	return attachment.Get[memberProbe](s.Attachments())
}

// MayHaveOtherMembers reports whether the file set of an edit session has other files, or the search for them is running.
func MayHaveOtherMembers(edited *edits.Session) bool {
	return getMemberProbe(edited).hasOtherMembers.Load()
}

// NoteSessionBegin indexes a new or recovered edit session by its file set.
func (i *Index) NoteSessionBegin(begun *edits.Session) {

	documentDirectory := i.FindDocumentDirectory(begun.Key().DirectoryID)
	if documentDirectory == nil {
		documentDirectory, _ = begun.FindDocumentKeys()
	}
	i.fileSets.AddEditedName(begun.Key(), documentDirectory)
	getMemberProbe(begun).needsMemberProbe = begun.Head().GetInode().GetKind() == api.Kind_KIND_FILE && !begun.State().IsAuxiliary() && documentDirectory == nil
	if i.log.GetLast(begun.Key()) != nil {
		i.StartMemberProbe(begun)
	}
}

// StartMemberProbe precedes the commit of an edit session's first record, so a write-open without a save scans nothing.
func (i *Index) StartMemberProbe(edited *edits.Session) {
	probe := getMemberProbe(edited)
	if probe.needsMemberProbe {
		probe.needsMemberProbe = false
		probe.hasOtherMembers.Store(true)
		i.config.Scheduler.Go(func() { i.findOtherMembers(edited, probe) })
	}
}

// findOtherMembers is called without the mutex, and sets hasOtherMembers.
func (i *Index) findOtherMembers(edited *edits.Session, probe *memberProbe) {
	entries, _ := i.catalog.ListSetEntries(namespace.NewSetID(edited.Key(), false), maxProbedMembers)
	for _, name := range append(i.config.Patterns.ListLikelyCompanions(edited.Key().Name), edited.Key().Name) {
		delete(entries, name)
	}
	if len(entries) > 0 {
		i.monitor.Run(func() {
			maps.DeleteFunc(entries, func(_ string, entry *api.Entry) bool { return entry.GetInode() == nil || !i.CanBeMember(entry) })
		})
	}
	probe.hasOtherMembers.Store(len(entries) > 0)
}

// ListSetSessions returns the edit sessions on the members of a set, in name order.
func (i *Index) ListSetSessions(id namespace.SetID) (sessions []*edits.Session) {
	for _, name := range i.fileSets.ListEditedNames(id) {
		if edited := i.getMemberSession(id, name); edited != nil {
			sessions = append(sessions, edited)
		}
	}
	return sessions
}

// getMemberSession returns the edit session on a name of a set, or nil if it has none or is no member.
func (i *Index) getMemberSession(id namespace.SetID, name string) *edits.Session {
	edited := i.edits.GetSession(namespace.Key{DirectoryID: id.DirectoryID, Name: name})
	if edited == nil || edited.State().IsCompanion() || edited.State().Role == editsession.Directory || i.isOwnerFile(edited.Key()) {
		return nil
	}
	return edited
}

// FindDocumentID returns the document that key belongs to.
func (i *Index) FindDocumentID(key namespace.Key) DocumentID {
	if root := i.FindDocumentRoot(key.DirectoryID); root != nil {
		return DocumentID{Root: namespace.DecodeKey(root)}
	}
	return DocumentID{Set: namespace.NewSetID(key, false)}
}

// IsDependentMember reports whether the file at key is known to be useless without the rest of its set.
func (i *Index) IsDependentMember(key namespace.Key) bool {
	return namespace.IsDependentMember(key.Name, i.FindDocumentRoot(key.DirectoryID) != nil) && !i.edits.IsCompanion(key)
}
