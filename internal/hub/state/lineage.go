package state

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// A document is what a user takes for one file: the files that succeed each other under a name, also after a deletion,
// until one is renamed. It then continues under the new name. If that is the name of a backup, or if another file
// takes the old name in the same commit, the document continues under both. Package lineage joins the shards' parts.

const (
	// maxTraceLimits bounds the different permissions in one trace.
	maxTraceLimits = 256
	// maxTraceKeys bounds its branches, former names and copies.
	maxTraceKeys = 4096
	// maxBackupBranches is the number of a document's last backups that a trace follows, besides the first.
	maxBackupBranches = 16
)

// Tracer answers visits from one View. It keeps the history of the last name.
type Tracer struct {
	View
	last *nameHistory
}

func (t *Tracer) getHistory(key namespace.Key, first uint64) *nameHistory {
	if t.last == nil || t.last.key != key || t.last.first > first {
		t.last = t.History().loadNameHistory(key, first, 0)
	}
	return t.last
}

// TraceName returns the part of a lineage that is under the name of visit.
func (t *Tracer) TraceName(visit *api.NameVisit) *api.NameTrace {
	key := namespace.DecodeKey(visit.Key)
	if visit.IsBackward {
		return t.traceBackward(key)
	}
	switch h := t.getHistory(key, visit.VersionNumber); visit.Start {
	case api.NameVisit_DIRECTORY:
		return h.traceDirectory(visit.DirectoryId)
	case api.NameVisit_ARRIVAL:
		return h.traceArrival(visit.Move)
	case api.NameVisit_DEPARTURE:
		return h.traceDeparture(visit.Move)
	default:
		return t.traceVersion(h, visit)
	}
}

func (t *Tracer) traceVersion(h *nameHistory, visit *api.NameVisit) *api.NameTrace {
	if visit.VersionNumber == 0 {
		index := h.findLast(func(version *api.Entry) bool { return visit.VersionId != "" && version.VersionId == visit.VersionId })
		if index < 0 {
			index = h.findLast(func(version *api.Entry) bool { return version.CommitTime <= visit.Time })
		}
		trace := h.traceDocument(index+1, 0, false)
		if index >= 0 {
			trace.FileId = h.versions[index].Inode.GetFileId()
		}
		return trace
	}
	index, wasHead := h.findNumber(visit.VersionNumber)
	var version *api.Entry
	if wasHead {
		version, index = h.versions[index], index+1
	} else if version = getRecord[api.VersionRecord](t.View, formatVersionKey(h.key, visit.VersionNumber)).GetVersion(); isListedCopy(version) {
		trace := t.traceListedCopy(h.key, version)
		trace.IsListed = true
		return trace
	}
	if version.GetInode() == nil {
		return &api.NameTrace{IsIncomplete: true}
	}
	trace := h.traceDocument(index, 0, false)
	for _, limit := range h.listLastPermissions(max(index-1, 0), len(h.versions)) {
		trace.Limits = access.AppendLimit(trace.Limits, limit)
	}
	trace.StartTime, trace.IsIncomplete = version.CommitTime, trace.IsIncomplete || len(trace.Limits) > maxTraceLimits
	if index < len(h.versions) {
		trace.EndTime, trace.EndSaveTime = h.versions[index].CommitTime, h.versions[index].SaveTime
	}
	trace.StartSaveTime = version.SaveTime
	if namespace.IsDirectory(version.GetInode()) {
		trace.DirectoryId = version.Inode.FileId
	} else {
		trace.Sources, trace.VisibleCopy = t.listSources(h, index, version), t.findVisibleCopy(h, version)
	}
	return trace
}

// findVisibleCopy returns nil unless the name of h is an unresolved visible copy of a related file. An office may not know its head yet.
func (t *Tracer) findVisibleCopy(h *nameHistory, version *api.Entry) *api.CopyVisit {
	conflict := t.getConflict(t.getName(h.key).ConflictId)
	if conflict == nil || conflict.Resolved || conflict.Applied || conflict.Cause == api.Conflict_NAME_COLLISION {
		return nil
	}
	return t.Copies().describeCopy(conflict, version.Inode)
}

func haveSameContentID(first, second *api.Entry) bool {
	return first.Inode != nil && first.Inode.ContentId == second.Inode.ContentId && first.Inode.FileId == second.Inode.FileId
}

func (h *nameHistory) hasPresentContents(version *api.Entry) bool {
	return len(h.versions) > 0 && haveSameContentID(h.versions[len(h.versions)-1], version)
}

// traceListedCopy gives a listed copy the lineage of the version that it keeps.
func (t *Tracer) traceListedCopy(key namespace.Key, listed *api.Entry) *api.NameTrace {
	conflict := getRecord[api.Conflict](t.View, formatListedKey(key, listed))
	h := t.getHistory(namespace.DecodeKey(conflict.GetOriginal()), listed.VersionNumber)
	if _, wasHead := h.findNumber(listed.VersionNumber); wasHead {
		return t.traceVersion(h, &api.NameVisit{VersionNumber: listed.VersionNumber})
	}
	index, _ := h.findNumber(listed.VersionNumber)
	trace := h.traceDocument(index, 0, false)
	for _, limit := range h.listLastPermissions(index, len(h.versions)) {
		trace.Limits = access.AppendLimit(trace.Limits, limit)
	}
	trace.StartTime, trace.EndTime, trace.Sources = listed.CommitTime, listed.CommitTime, t.listSources(h, index, listed)
	return trace
}

// listSources returns the documents of which version, which precedes the index end in h, is a conflict copy or a renamed previous
// version. Contents that the name still has are a file of their own, unless it is hidden.
func (t *Tracer) listSources(h *nameHistory, end int, version *api.Entry) (sources []*api.NameVisit) {
	if h.hasPresentContents(version) && !version.Hidden {
		return nil
	}
	conflict := cmp.Or(t.getConflict(version.Inode.FileId), t.getConflict(version.ConflictId))
	if conflict != nil && (conflict.Applied || conflict.Cause != api.Conflict_NAME_COLLISION) {
		sources = append(sources, t.Copies().describeCopy(conflict, version.Inode).Original)
	}
	hasArrival := false
	for index := end - 1; index >= 0 && haveSameContentID(h.versions[index], version); index-- {
		for _, move := range h.moves[index] {
			if move.IsArrival { // its source decides whether the rename has made a backup
				hasArrival = true
				sources = append(sources, &api.NameVisit{Key: move.Key, Start: api.NameVisit_DEPARTURE, Move: reverseMove(h.key, move)})
			}
		}
	}
	if version.Inode.Backup && !hasArrival {
		sources = append(sources, t.findDocumentsOfCompanion(h.key, version)...)
	}
	return sources
}

// findDocumentsOfCompanion searches the names with the stem of key for the file of backup, which has no arrival.
func (t *Tracer) findDocumentsOfCompanion(key namespace.Key, backup *api.Entry) (documents []*api.NameVisit) {
	stem := strings.TrimSuffix(key.Name, path.Ext(key.Name)) + "."
	t.ScanEntries(namespace.Key{DirectoryID: key.DirectoryID, Name: stem}, func(head *api.Entry) bool {
		hasStem := strings.HasPrefix(head.Key.Name, stem)
		if hasStem && head.Key.Name != key.Name {
			t.History().ScanWithExpired(namespace.DecodeKey(head.Key), 0, func(version *api.Entry, _ bool) bool {
				isMatch := version.Inode.GetFileId() == backup.Inode.FileId || version.Inode != nil && version.Inode.ContentId == backup.Inode.ContentId
				if isMatch {
					documents = append(documents, &api.NameVisit{Key: head.Key, VersionId: version.VersionId})
				}
				return !isMatch
			})
		}
		return hasStem
	})
	return documents
}

// reverseMove returns the other half of move, which is recorded with key.
func reverseMove(key namespace.Key, move *api.Move) *api.Move {
	return &api.Move{Key: key.Encode(), Id: move.Id, IsArrival: !move.IsArrival, IsBackup: move.IsBackup, Time: move.Time}
}

// findMove returns the position of the move with the direction and ID of expected, or else of the one from or to its key
// that is closest in time. The index is -1 if there is none.
func (h *nameHistory) findMove(expected *api.Move) (index, offset int) {
	index, bestDistance := -1, int64(0)
	for candidateIndex := range len(h.versions) + 1 {
		for candidateOffset, move := range h.moves[candidateIndex] {
			distance := max(move.Time-expected.Time, expected.Time-move.Time)
			switch {
			case move.IsArrival != expected.IsArrival:
			case move.Id == expected.Id && move.Id != "":
				return candidateIndex, candidateOffset
			case proto.Equal(move.Key, expected.Key) && (index < 0 || distance < bestDistance):
				index, offset, bestDistance = candidateIndex, candidateOffset, distance
			}
		}
	}
	return index, offset
}

// findTime returns the index of the first version that was committed at or after wallTime.
func (h *nameHistory) findTime(wallTime int64) int {
	return h.findFirst(0, func(version *api.Entry) bool { return version.CommitTime >= wallTime })
}

// findFirst returns the first index from start on whose version matches, or the number of versions.
func (h *nameHistory) findFirst(start int, isMatch func(*api.Entry) bool) int {
	for start < len(h.versions) && !isMatch(h.versions[start]) {
		start++
	}
	return start
}

func (h *nameHistory) traceArrival(arrival *api.Move) *api.NameTrace {
	index, offset := h.findMove(arrival)
	if index < 0 {
		index, offset = h.findTime(arrival.Time), -1
	}
	trace := h.traceDocument(index, offset+1, arrival.IsBackup)
	trace.IsDiscarded = arrival.TemporaryDirectoryId != "" && offset >= 0 && h.isDeletedAtOnce(index)
	return trace
}

// isDeletedAtOnce reports whether the version at index is the name's last file, and was deleted there within access.MaxDiscardDelay.
func (h *nameHistory) isDeletedAtOnce(index int) bool {
	if index+2 != len(h.versions) || len(h.moves[index+1]) > 0 {
		return false
	}
	arrived, deletion := h.versions[index], h.versions[index+1]
	return arrived.Inode != nil && deletion.Inode == nil && time.Duration(deletion.SaveTime-arrived.SaveTime).Abs() <= access.MaxDiscardDelay
}

// traceDeparture follows the document that has stayed under the name when a backup left it.
func (h *nameHistory) traceDeparture(departure *api.Move) *api.NameTrace {
	index, offset := h.findMove(departure)
	if index < 0 || h.moves[index][offset].Id != departure.Id {
		index, offset = h.findLast(func(version *api.Entry) bool { return version.VersionId == departure.Id })+1, -1
	}
	if index == 0 && offset < 0 {
		index = h.findTime(departure.Time)
	}
	if !h.continuesAfter(index, departure.IsBackup) {
		return &api.NameTrace{}
	}
	return h.traceDocument(index, offset+1, false)
}

// continuesAfter reports whether a document stays under the name after a departure that precedes the version at index.
func (h *nameHistory) continuesAfter(index int, isBackup bool) bool {
	next := h.findFirst(index, func(version *api.Entry) bool { return version.Inode != nil })
	return next < len(h.versions) && (isBackup || next == index)
}

// isExchange reports whether departure, which precedes the version at index, went to the private directory that the next file has come from.
func (h *nameHistory) isExchange(index int, departure *api.Move) bool {
	if departure.TemporaryDirectoryId == "" {
		return false
	}
	next := h.findFirst(index, func(version *api.Entry) bool { return version.Inode != nil })
	return next < len(h.versions) && h.versions[next].Inode.SourceDirectoryId == departure.TemporaryDirectoryId
}

// traceDocument follows a document from the move at offset among those that precede the version at start.
// A backup ends with its deletion or with the next backup, because programs use one name for the backups of many documents.
func (h *nameHistory) traceDocument(start, offset int, isBackup bool) *api.NameTrace {
	if h.isTruncated && start == 0 {
		return &api.NameTrace{IsIncomplete: true}
	}
	trace := &api.NameTrace{EndsHere: true}
	var backups []*api.Branch
	end, hasEnded, hasDeletion := start, false, false
	for ; end <= len(h.versions); end, offset = end+1, 0 {
		for _, move := range h.moves[end][min(offset, len(h.moves[end])):] {
			if hasEnded = hasEnded || move.IsArrival && move.IsBackup && isBackup; hasEnded || move.IsArrival {
				continue
			}
			isExchange := h.isExchange(end, move)
			arrival, continues := reverseMove(h.key, move), !isBackup && h.continuesAfter(end, move.IsBackup || isExchange)
			if isExchange {
				arrival.TemporaryDirectoryId = move.TemporaryDirectoryId
			}
			arrival.IsBackup = move.IsBackup && (continues || isBackup)
			branch := &api.Branch{Visit: &api.NameVisit{Key: move.Key, Start: api.NameVisit_ARRIVAL, Move: arrival}, VersionCount: trace.VersionCount, IsFork: continues}
			if branch.FollowsDeletion = hasDeletion; arrival.IsBackup {
				backups = append(backups, branch)
			} else {
				trace.Branches = append(trace.Branches, branch)
			}
			hasEnded, trace.EndsHere = !continues, continues
		}
		if hasEnded = hasEnded || end < len(h.versions) && isBackup && h.versions[end].Inode == nil; hasEnded || end == len(h.versions) {
			break
		}
		if h.versions[end].Inode == nil {
			hasDeletion = hasDeletion || !slices.ContainsFunc(h.moves[end], func(move *api.Move) bool { return move.IsBackup || h.isExchange(end, move) })
		} else if h.isSave(end) {
			trace.VersionCount++
		}
	}
	if end == start && start > 0 && !hasEnded { // the start is the head
		start--
	}
	if trace.Exists = !hasEnded && len(h.versions) > 0 && h.versions[len(h.versions)-1].Inode != nil; trace.Exists {
		trace.PresentFileId = h.versions[len(h.versions)-1].Inode.FileId
	}
	trace.EndsHere = trace.EndsHere && (trace.Exists || !isBackup)
	trace.Limits, trace.Branches = h.listLastPermissions(start, end), append(trace.Branches, thinBackups(backups)...)
	if len(trace.Limits) > maxTraceLimits || len(trace.Branches) > maxTraceKeys {
		return &api.NameTrace{IsIncomplete: true}
	}
	return trace
}

// isSave reports whether the version at index has new contents. One that a rename to a free name made repeats its origin.
func (h *nameHistory) isSave(index int) bool {
	if index == 0 || h.versions[index-1].Inode == nil {
		return !slices.ContainsFunc(h.moves[index], (*api.Move).GetIsArrival)
	}
	contentID := h.versions[index].Inode.ContentId
	return contentID == "" || contentID != h.versions[index-1].Inode.ContentId
}

// thinBackups keeps the first of backups, and the last one under each of the last maxBackupBranches names.
func thinBackups(backups []*api.Branch) (kept []*api.Branch) {
	for index, backup := range slices.Backward(backups) {
		if index == 0 || len(kept) < maxBackupBranches && !slices.ContainsFunc(kept, func(other *api.Branch) bool { return proto.Equal(other.Visit.Key, backup.Visit.Key) }) {
			kept = append(kept, backup)
		}
	}
	return kept
}

// listLastPermissions returns the last permissions of each file among the versions from start to before end, oldest first.
// So nobody lifts a restriction by deleting a file or by putting another under its name.
func (h *nameHistory) listLastPermissions(start, end int) (limits []*api.Inode) {
	for index := start; index < end && len(limits) <= maxTraceLimits; index++ {
		if inode := h.versions[index].Inode; inode != nil && (index+1 == end || h.versions[index+1].Inode.GetFileId() != inode.FileId) {
			limits = access.AppendLimit(limits, inode)
		}
	}
	return limits
}

func (h *nameHistory) traceDirectory(directoryID string) *api.NameTrace {
	trace := &api.NameTrace{}
	var previous *api.Inode
	for index, version := range h.versions {
		inode := version.Inode
		if inode.GetFileId() != directoryID && h.key != namespace.RootKey {
			if namespace.IsDirectory(inode) && !slices.Contains(trace.LaterDirectoryIds, inode.FileId) && len(trace.LaterDirectoryIds) < maxTraceLimits {
				trace.LaterDirectoryIds = append(trace.LaterDirectoryIds, inode.FileId)
			}
			inode = nil
		} else {
			trace.LaterDirectoryIds = nil
		}
		if inode != nil && !areAlike(inode, previous) {
			trace.States = append(trace.States, &api.Entry{Key: h.key.Encode(), CommitTime: version.CommitTime, SaveTime: version.SaveTime, Inode: access.ExtractPermissions(inode)})
		}
		for _, move := range h.moves[index] {
			if move.IsArrival && move.Id == directoryID {
				trace.FormerKeys = append(trace.FormerKeys, move.Key)
			}
		}
		previous = inode
	}
	trace.States = trace.States[max(0, len(trace.States)-maxTraceLimits):]
	trace.FormerKeys = trace.FormerKeys[max(0, len(trace.FormerKeys)-maxTraceKeys):]
	return trace
}

// traceBackward returns the names from which files have arrived, newest first, and the conflict copies of key.
func (t *Tracer) traceBackward(key namespace.Key) *api.NameTrace {
	trace, isListed := &api.NameTrace{}, map[namespace.Key]bool{}
	addFormerKey := func(former *api.Key) {
		if former != nil && !isListed[namespace.DecodeKey(former)] && len(trace.FormerKeys) < maxTraceKeys {
			trace.FormerKeys, isListed[namespace.DecodeKey(former)] = append(trace.FormerKeys, former), true
		}
	}
	addFormerKey(t.getName(key).Head.Inode.GetOrigin().GetKey()) // its arrival may have no record yet
	prefix := joinKey(prefixMoves, key)
	for _, list := range slices.Backward(listRecords[api.MoveList](t.View, prefix, prefix)) {
		for _, move := range list.Moves {
			if move.IsArrival {
				addFormerKey(move.Key)
			}
		}
	}
	prefix = joinKey(prefixCopyIndex, key)
	scanRecords(t.View, prefix, prefix, func(_ string, record *api.EditRecord) bool {
		conflict := t.getConflict(record.ConflictId)
		if head := t.getName(namespace.DecodeKey(conflict.GetCopy())).Head; t.Copies().isCopy(conflict, head) {
			trace.Copies = append(trace.Copies, t.Copies().describeCopy(conflict, head.Inode))
		}
		return len(trace.Copies) < maxTraceKeys
	})
	return trace
}

// isCopy reports whether head, which is under the name of the copy of conflict, is that copy or a later version of it.
func (v CopyView) isCopy(conflict *api.Conflict, head *api.Entry) bool {
	return head.Inode.GetKind() == api.Kind_KIND_FILE && (head.Inode.FileId == conflict.Id || v.getName(namespace.DecodeKey(conflict.Copy)).ConflictId == conflict.Id)
}

func (v CopyView) describeCopy(conflict *api.Conflict, copied *api.Inode) *api.CopyVisit {
	record := getRecord[api.EditRecord](v.View, formatCopyIndexKey(conflict))
	return &api.CopyVisit{
		ConflictId: conflict.Id, Copy: conflict.Copy, FileId: copied.FileId, TrustedUid: selectTrustedUID(conflict, copied),
		Original:        &api.NameVisit{Key: conflict.Original, VersionId: record.GetOriginalVersionId(), Time: cmp.Or(conflict.SaveTime, copied.ModifyTime)},
		CollisionOffice: selectCollisionOffice(conflict), StreamDirectoryId: record.GetStreamDirectoryId(),
	}
}

// selectCollisionOffice returns the office that made the copy of conflict if the original is an unrelated file, or "".
func selectCollisionOffice(conflict *api.Conflict) string {
	if conflict.Cause == api.Conflict_NAME_COLLISION {
		return conflict.User.GetOffice()
	}
	return ""
}
