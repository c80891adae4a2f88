package hub

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/profile"
	"leasefs/internal/hub/shard"
	"leasefs/internal/hub/state"
)

// Limits on a request.
const (
	maxRequestBytes  = 32 << 20
	maxProgressBytes = 256 << 10
	maxListItems     = 1 << 16 // leases to release, names to keep, open files, vetoes, directories to list
	maxUserNameBytes = 256
	maxFilterBytes   = 64 << 10 // with a path and a cursor
)

// prepareRequest validates request, and returns it with office in each User.
func prepareRequest(office string, request *api.HubRequest, shardCount uint32) (*api.HubRequest, *api.HubError) {
	v := &validator{shardCount: shardCount}
	v.checkRequest(office, request)
	if v.err != nil {
		return nil, state.NewError(api.HubError_INVALID, "%v", v.err)
	}
	if office == "" && !isRead(request) {
		return nil, state.NewError(api.HubError_FORBIDDEN, "only an office may send %T", request.Body)
	}
	isComplete := true
	for _, user := range listUsers(request) {
		named := (*user).GetOffice()
		if named != "" && named != office {
			return nil, state.NewError(api.HubError_FORBIDDEN, "office %q names a user of office %q", office, named)
		}
		if size := len((*user).GetName()); size > maxUserNameBytes {
			return nil, state.NewError(api.HubError_INVALID, "a user name of %d bytes exceeds the limit of %d", size, maxUserNameBytes)
		}
		isComplete = isComplete && named != ""
	}
	if !isComplete {
		request = proto.CloneOf(request)
		for _, user := range listUsers(request) {
			*user = &api.User{Office: office, Uid: (*user).GetUid(), Name: (*user).GetName()}
		}
	}
	return request, nil
}

func isRead(request *api.HubRequest) bool {
	switch request.Body.(type) {
	case *api.HubRequest_Describe, *api.HubRequest_Lookup, *api.HubRequest_List, *api.HubRequest_History,
		*api.HubRequest_ListLocks, *api.HubRequest_ListConflicts, *api.HubRequest_Inspect:
		return true
	}
	return false
}

// listUsers returns the fields of a valid request that name the acting user.
// Inode.author is not one: it stays when another office renames a file.
func listUsers(request *api.HubRequest) (users []**api.User) {
	switch body := request.Body.(type) {
	case *api.HubRequest_Heartbeat:
		for _, heartbeat := range body.Heartbeat.Shards {
			for _, open := range heartbeat.OpenFiles {
				users = append(users, &open.User)
			}
		}
	case *api.HubRequest_Acquire:
		if users = append(users, &body.Acquire.User); body.Acquire.Then != nil {
			users = append(users, &body.Acquire.Then.User)
		}
	case *api.HubRequest_AnswerRecall:
		if refusal := body.AnswerRecall.Refusal; refusal != nil {
			users = append(users, &refusal.User)
		}
	case *api.HubRequest_Commit:
		for _, mutation := range body.Commit.Mutations {
			users = append(users, &mutation.User)
			for index := range mutation.Coauthors {
				users = append(users, &mutation.Coauthors[index])
			}
		}
		for _, set := range body.Commit.FileSets {
			if set.GetTree().GetUser() != nil {
				users = append(users, &set.Tree.User)
			}
		}
	case *api.HubRequest_Watch:
		for _, veto := range body.Watch.Vetoes {
			users = append(users, &veto.Refusal.User)
		}
	case *api.HubRequest_RemoveDirectory:
		users = append(users, &body.RemoveDirectory.User)
	case *api.HubRequest_MoveDirectory:
		users = append(users, &body.MoveDirectory.User)
	}
	return users
}

// validator keeps the first error, so that checks need no branches.
type validator struct {
	shardCount uint32
	err        error
}

func (v *validator) keepError(err error) {
	if v.err == nil {
		v.err = err
	}
}

func (v *validator) require(condition bool, message string) {
	if !condition {
		v.keepError(errors.New(message))
	}
}

func (v *validator) checkCount(field string, count, minimum, maximum int) {
	if count < minimum || count > maximum {
		v.keepError(fmt.Errorf("%s is %d, not between %d and %d", field, count, minimum, maximum))
	}
}

func (v *validator) checkShard(index uint32) {
	v.checkCount("shard", int(index), 0, int(v.shardCount)-1)
}

func (v *validator) checkWait(wait int64) {
	if wait < 0 || time.Duration(wait) > maxWait {
		v.keepError(fmt.Errorf("wait is %s, not between 0 and %s", time.Duration(wait), maxWait))
	}
}

func (v *validator) checkID(field, id string) { v.keepError(namespace.ValidateID(field, id)) }

func (v *validator) checkOptionalID(field, id string) {
	if id != "" {
		v.checkID(field, id)
	}
}

func (v *validator) checkKey(key *api.Key) { v.keepError(namespace.DecodeKey(key).Validate()) }

func (v *validator) checkNameKey(key *api.Key) {
	v.checkKey(key)
	v.require(key.GetName() != "", "key.name is empty")
}

func (v *validator) checkNames(field, directoryID string, names []string, maximum int) {
	v.checkCount("the number of "+field, len(names), 0, maximum)
	for _, name := range names {
		v.checkNameKey(&api.Key{DirectoryId: directoryID, Name: name})
	}
}

func (v *validator) checkRequest(office string, request *api.HubRequest) {
	v.checkCount("format_version", int(request.GetFormatVersion()), 0, api.ControlVersion)
	v.checkCount("the request's size in bytes", proto.Size(request), 0, maxRequestBytes)
	v.checkOptionalID("office", office)
	v.checkOptionalID("lease_session_id", request.GetLeaseSessionId())
	switch body := request.GetBody().(type) {
	case *api.HubRequest_Describe:
	case *api.HubRequest_Registry:
		v.checkCount("the number of awaited_pack_ids", len(body.Registry.GetUpdate().GetAwaitedPackIds()), 0, maxAwaitedPackCount)
	case *api.HubRequest_OpenSession:
		v.checkID("lease_session_id", request.LeaseSessionId)
		v.checkShard(body.OpenSession.Shard)
	case *api.HubRequest_Heartbeat:
		v.checkHeartbeat(body.Heartbeat)
	case *api.HubRequest_Acquire:
		if then := body.Acquire.Then; then != nil {
			v.checkKey(then.Key)
			v.require(then.Key.GetName() == "" && then.Then == nil && then.SharedLockFileId == "" && then.OptionalNames == nil && then.Wait == 0,
				"then asks for more than a directory lease")
		}
		v.checkKey(body.Acquire.Key)
		v.checkWait(body.Acquire.Wait)
		v.checkOptionalID("shared_lock_file_id", body.Acquire.SharedLockFileId)
		v.checkNames("optional_names", body.Acquire.GetKey().GetDirectoryId(), body.Acquire.OptionalNames, namespace.MaxOptionalNames)
		v.require(!body.Acquire.IsAhead || body.Acquire.GetKey().GetName() == "", "key.name is not empty, although is_ahead is set")
	case *api.HubRequest_Release:
		v.checkRelease(body.Release.Leases)
	case *api.HubRequest_WaitRecalls:
		v.checkShard(body.WaitRecalls.Shard)
		v.checkWait(body.WaitRecalls.Wait)
	case *api.HubRequest_AnswerRecall:
		v.checkKey(body.AnswerRecall.GetLease().GetKey())
		v.checkCount("the answer's size in bytes", proto.Size(body.AnswerRecall), 0, maxProgressBytes)
	case *api.HubRequest_Commit:
		v.checkCommit(body.Commit)
	case *api.HubRequest_DecideSave:
		v.checkID("save_id", body.DecideSave.GetSaveId())
		v.checkNameKey(body.DecideSave.GetLease().GetKey())
		v.checkCount("the number of revocation_cursors", len(body.DecideSave.GetRevocationCursors()), int(v.shardCount), int(v.shardCount))
	case *api.HubRequest_Reclaim:
		v.checkReclaim(body.Reclaim)
	case *api.HubRequest_ConfirmArchive:
		v.checkShard(body.ConfirmArchive.Shard)
		v.checkCount("the number of offices", len(body.ConfirmArchive.Offices), 0, maxListItems)
		for _, office := range body.ConfirmArchive.Offices {
			v.checkID("offices", office)
		}
	case *api.HubRequest_Watch:
		v.checkWatch(body.Watch)
	case *api.HubRequest_Follow:
		v.checkCount("the number of cursors", len(body.Follow.Cursors), 0, int(v.shardCount))
		v.checkWait(body.Follow.Wait)
	case *api.HubRequest_Lookup:
		v.checkNameKey(body.Lookup.Key)
	case *api.HubRequest_ReadReferences:
		v.checkNameKey(body.ReadReferences)
	case *api.HubRequest_StoreReferences:
		v.checkNameKey(body.StoreReferences.GetDocument())
		v.keepError(namespace.ValidateReferenceList(body.StoreReferences))
	case *api.HubRequest_List:
		v.checkCount("the number of directories", len(body.List.Directories), 1, maxListItems)
		for _, start := range body.List.Directories {
			v.checkKey(start)
		}
	case *api.HubRequest_RemoveDirectory:
		v.checkDirectoryOperation(body.RemoveDirectory.OperationId, body.RemoveDirectory.DirectoryId, body.RemoveDirectory.Name)
		v.checkUnlinkedSet(body.RemoveDirectory)
	case *api.HubRequest_MoveDirectory:
		move := body.MoveDirectory
		v.checkDirectoryOperation(move.OperationId, move.DirectoryId, move.Source, move.Destination)
		v.keepError(namespace.ValidateSpelling(namespace.DecodeKey(move.GetDestination().GetKey()), move.DestinationSpelling))
	case *api.HubRequest_History:
		v.checkKey(body.History.Key)
		v.require(!strings.Contains(body.History.AfterName, "\x00"), "after_name contains a NUL byte")
	case *api.HubRequest_ListConflicts:
		v.checkFilter(body.ListConflicts.Filter)
	case *api.HubRequest_ListLocks:
		v.checkFilter(body.ListLocks.Filter)
		if body.ListLocks.Key != nil {
			v.checkKey(body.ListLocks.Key)
		}
	case *api.HubRequest_Inspect:
		v.checkInspect(body.Inspect)
	case *api.HubRequest_StoreSettings:
		v.checkCount("the settings' size in bytes", proto.Size(body.StoreSettings), 0, maxSettingsBytes)
		v.checkCount("the number of profiles", len(body.StoreSettings.GetProfiles()), 0, profile.MaxStoredCount)
		for _, quota := range body.StoreSettings.GetQuotas() {
			v.checkID("the directory_id of a quota", quota.GetDirectoryId())
			v.require(quota.GetLimitBytes() > 0, "the limit_bytes of a quota is not positive")
		}
	case *api.HubRequest_ReportUsage:
		v.checkID("machine", body.ReportUsage.Machine)
		v.checkCount("the number of bases", len(body.ReportUsage.Bases), 0, maxListItems)
	case *api.HubRequest_ResolveConflict:
		v.checkID("directory_id", body.ResolveConflict.DirectoryId)
		v.checkID("id", body.ResolveConflict.Id)
	default:
		v.require(false, "the request has no known body")
	}
}

func (v *validator) checkFilter(filter proto.Message) {
	v.checkCount("the filter's size in bytes", proto.Size(filter), 0, maxFilterBytes)
}

func (v *validator) checkHeartbeat(request *api.HeartbeatRequest) {
	v.checkCount("the number of shards", len(request.Shards), 0, int(v.shardCount))
	v.checkWait(request.Wait)
	for _, heartbeat := range request.Shards {
		v.checkShard(heartbeat.Shard)
		v.checkCount("the number of open_files", len(heartbeat.OpenFiles), 0, maxListItems)
		for _, open := range heartbeat.OpenFiles {
			v.checkKey(open.Key)
			v.checkOptionalID("file_directory_id", open.FileDirectoryId)
			v.checkCount("the length of file_spelling", len(open.FileSpelling), 0, namespace.MaxNameBytes)
		}
		v.checkCount("the number of closed_files", len(heartbeat.ClosedFiles), 0, maxListItems)
		for _, closed := range heartbeat.ClosedFiles {
			v.checkKey(closed)
		}
	}
}

func (v *validator) checkRelease(leases []*api.LeaseRelease) {
	v.checkCount("the number of leases", len(leases), 1, maxListItems)
	for _, release := range leases {
		directoryID := release.GetKey().GetDirectoryId()
		v.checkKey(release.Key)
		v.checkCount("the number of commits in after", len(release.GetAfter()), 0, lease.MaxAwaitedCommits)
		for _, commit := range release.GetAfter() {
			v.checkID("operation_id", commit.GetOperationId())
			v.checkNameKey(commit.GetKey())
		}
		v.checkNames("keep_names", directoryID, release.KeepNames, maxListItems)
		v.require(namespace.SelectShard(directoryID, v.shardCount) == namespace.SelectShard(leases[0].GetKey().GetDirectoryId(), v.shardCount),
			"the leases belong to more than one shard")
	}
}

func (v *validator) checkReclaim(request *api.ReclaimRequest) {
	v.checkCount("the number of leases", len(request.Leases), 1, maxListItems)
	for _, reclaimed := range request.Leases {
		v.checkNameKey(reclaimed.GetKey())
		v.checkOptionalID("head_version_id", reclaimed.GetHeadVersionId())
		v.require(namespace.SelectShard(reclaimed.GetKey().GetDirectoryId(), v.shardCount) == request.Shard, "a lease belongs to another shard")
	}
}

func (v *validator) checkWatch(request *api.WatchRequest) {
	v.checkShard(request.Shard)
	v.checkWait(request.Wait)
	v.checkCount("the number of vetoes", len(request.Vetoes), 0, maxListItems)
	for _, veto := range request.Vetoes {
		v.checkNameKey(veto.Key)
		v.require(veto.Refusal != nil && veto.Position != 0, "a veto lacks its refusal or position")
	}
}

func (v *validator) checkCommit(request *api.CommitRequest) {
	v.checkID("operation_id", request.OperationId)
	v.checkCount("the number of awaited_pack_ids", len(request.AwaitedPackIds), 0, maxAwaitedPackCount)
	maxMutations, maxShards := namespace.MaxGroupMutations, 2
	if len(request.Mutations) > 0 && request.Mutations[0].GetRevision() >= 2 {
		maxMutations, maxShards = namespace.MaxDocumentMutations, 2*namespace.MaxDocumentDirectories
	}
	v.checkCount("the number of mutations", len(request.Mutations), 1, maxMutations)
	for _, mutation := range request.Mutations {
		v.keepError(namespace.ValidateMutation(mutation))
		v.checkOrigin(mutation.GetInode().GetOrigin())
		v.checkMoves(mutation.GetMoves())
		v.checkSharedSet(mutation.GetSharedSet())
		v.checkCount("the number of coauthors", len(mutation.GetCoauthors()), 0, namespace.MaxCoauthors)
		v.checkCount("the number of path_limits", len(mutation.GetPathLimits().GetDirectories()), 0, access.MaxPathLimits)
		v.checkCount("the bytes of removed_permissions", proto.Size(mutation.GetRemovedPermissions()), 0, 2*namespace.MaxXattrValueBytes)
		v.require(mutation.RenamedTo == nil, "renamed_to is set, which only the hub may do")
		first := request.Mutations[0]
		v.checkCount("revision", int(mutation.GetRevision()), 0, api.MutationRevision)
		v.require(mutation.GetRevision() == first.GetRevision(), "the mutations of the group differ in revision")
		v.require(mutation.GetCachedCommitPosition() == 0, "cached_commit_position is set, which only earlier log entries have")
	}
	if part := request.Part; part != nil {
		v.checkID("save_id", part.SaveId)
		v.checkNameKey(part.Lease.GetKey())
		v.require(!request.Salvaged, "a salvaged group is the part of a save")
	}
	v.require(!request.IsStaged && !request.MustTakeEffect, "is_staged or must_take_effect is set, which only the hub may do")
	v.require(request.CommitTime == 0, "commit_time is set, which only the hub may do")
	v.require(len(request.CopyLimits) == 0, "copy_limits is set, which only the hub may do")
	v.require(len(request.SharedSaves) == 0, "shared_saves is set, which only the hub may do")
	v.checkCount("the number of file_sets", len(request.FileSets), 0, maxMutations)
	for _, set := range request.FileSets {
		v.checkFileSet(set)
		v.require(set.GetTree() == nil || maxShards > 2, "a file set has a tree, but the revision of the mutations is below 2")
	}
	v.require(!request.Resent && request.Outcome == nil, "resent or outcome is set, which only earlier log entries have")
	if v.err == nil {
		shardCount := len(shard.ListCommitShards(request, v.shardCount))
		v.checkCount("the number of shards in the group", shardCount, 1, maxShards)
	}
}

func (v *validator) checkSharedSet(set *api.SharedSet) {
	if set.GetCopyId() == "" {
		return
	}
	v.checkNameKey(set.Key)
	v.checkID("a shared set's copy_id", set.CopyId)
	v.checkOptionalID("a shared set's directory_id", set.DirectoryId)
	v.checkCount("the number of a shared set's feed_positions", len(set.FeedPositions), int(v.shardCount), int(v.shardCount))
	v.checkCount("the number of a shared set's suffixes", len(set.Suffixes), 1, namespace.MaxSetMembers)
	v.require((set.DirectoryId == "") == (set.DirectorySuffix == ""), "a shared set has only one of directory_id and directory_suffix")
	stem := namespace.FormatSharedStem(set.Stem, nil, time.Time{}, 1)
	for _, suffix := range append([]string{set.DirectorySuffix}, set.Suffixes...) {
		v.checkCount("the length of a shared set's suffix", len(suffix), 0, namespace.MaxSuffixBytes)
		v.keepError(namespace.ValidateName(stem + suffix))
	}
}

func (v *validator) checkFileSet(set *api.FileSet) {
	v.checkKey(&api.Key{DirectoryId: set.GetDirectoryId(), Name: set.GetStem()})
	v.checkID("branch_id", set.GetBranchId())
	v.checkCount("the number of ignored_names", len(set.GetIgnoredNames()), 0, namespace.MaxSetMembers)
	checkName := func(name string) {
		if !strings.Contains(name, namespace.SaveMarkPrefix) { // a filer of format 5 takes a mark for an absent member, which has companions
			v.checkNameKey(&api.Key{DirectoryId: set.DirectoryId, Name: name})
		}
	}
	for _, name := range set.GetIgnoredNames() {
		checkName(name)
	}
	v.checkCount("the number of members", len(set.GetMembers()), 0, namespace.MaxSetMembers)
	for _, member := range set.GetMembers() {
		checkName(member.GetName())
		v.checkOptionalID("a member's version_id", member.GetVersionId())
		v.checkOptionalID("a member's content_id", member.GetContentId())
	}
	if set.GetStem() == "" {
		v.checkDocumentDirectory(set.GetDocumentDirectory(), set.GetBranchId())
	}
	v.require(set.GetSubdirectories() == nil || set.GetStem() == "", "a file set with a stem has subdirectories")
	v.checkCount("the number of subdirectories", len(set.GetSubdirectories().GetLinks()), 0, namespace.MaxSetMembers)
	for _, link := range set.GetSubdirectories().GetLinks() {
		v.checkID("a subdirectory's directory_id", link.GetDirectoryId())
		v.require(namespace.ValidateName(link.GetSpelling()) == nil, "a subdirectory's spelling is not a valid name")
	}
	if tree := set.GetTree(); tree != nil {
		v.checkID("a tree's id", tree.Id)
		v.require(len(tree.FeedPositions) == 0 || len(tree.FeedPositions) == int(v.shardCount), "a tree's feed_positions do not have one element for each shard")
		if tree.Root != nil {
			v.checkNameKey(tree.Root)
		}
		v.require(set.GetStem() == "", "a file set with a stem has a tree")
		v.checkCount("the number of ancestors", len(tree.Ancestors), 0, namespace.MaxDocumentDirectories)
		for _, ancestor := range tree.Ancestors {
			v.checkDocumentDirectory(ancestor, set.GetBranchId())
		}
	}
}

func (v *validator) checkDocumentDirectory(directory *api.Entry, branchID string) {
	v.require(namespace.IsDirectory(directory.GetInode()), "a file set without a stem lacks its document_directory")
	if placeholder := (&api.Inode{Kind: api.Kind_KIND_DIRECTORY, Name: directory.GetKey().GetName(), FileId: directory.GetKey().GetDirectoryId()}); proto.Equal(directory.GetInode(), placeholder) {
		v.checkNameKey(directory.GetKey()) // the office lacks the inode, and a folded name can exceed the limit of a spelling
	} else {
		v.keepError(namespace.ValidateMutation(&api.Mutation{Key: directory.GetKey(), Inode: directory.GetInode(), BaseVersionId: branchID, VersionId: branchID}))
	}
	v.require(directory.GetKey().GetDirectoryId() != namespace.RootKey.DirectoryID, "the root is no document directory")
}

func (v *validator) checkUnlinkedSet(request *api.RemoveDirectoryRequest) {
	if set := request.UnlinkedSet; set != nil {
		v.checkFileSet(set)
		key, directory := namespace.DecodeKey(request.GetName().GetKey()), set.GetDocumentDirectory()
		v.require(set.Stem == "" && namespace.DecodeKey(directory.GetKey()) == key && directory.GetInode().GetFileId() == request.DirectoryId &&
			namespace.IsDerivedDirectory(key, directory.GetInode(), request.DirectoryGeneration),
			"unlinked_set is not that of the directory that name and directory_generation derive")
	}
}

func (v *validator) checkDirectoryOperation(operationID, directoryID string, names ...*api.LeaseRef) {
	v.checkID("operation_id", operationID)
	v.checkID("directory_id", directoryID)
	for _, name := range names {
		v.checkNameKey(name.GetKey())
		v.require(name.GetKey().GetDirectoryId() != namespace.RootKey.DirectoryID, "the root cannot be moved, replaced or removed")
	}
}
