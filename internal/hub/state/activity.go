package state

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
)

const (
	// activityRetention is the least age at which a row leaves the activity log.
	activityRetention = 90 * 24 * time.Hour
	// One change of names in activityPruneInterval removes up to maxPrunedRows.
	activityPruneInterval = 256
	maxPrunedRows         = 4096
	// creationPeriod is how long the changes that follow a creation count as a part of it, as with a copy through a temporary name.
	creationPeriod = 10 * time.Second
)

// formatActivityKey sorts the newest rows first.
func formatActivityKey(commitTime int64) string {
	return joinNumber(prefixActivity, ^uint64(commitTime))
}

// activityLog records the changes of each log entry.
type activityLog struct {
	*change
	names *nameTable
}

// logActivity records what users have changed in this log entry.
func (l *activityLog) logActivity() {
	if !l.shard.HasNtfsFolding || len(l.names.listChanges()) == 0 { // a replica of format 5 may still apply this log
		return
	}
	for _, name := range l.names.listChanges() {
		for _, part := range l.splitByUser(name) {
			if row := l.describeChange(part); row != nil {
				l.putRecord(joinNumber(joinKey(formatActivityKey(row.CommitTime), name.key), ^row.VersionNumber), row)
			}
		}
	}
	if l.shard.FeedPosition%activityPruneInterval == 0 {
		var expiredKeys []string
		l.reader.Scan(formatActivityKey(max(0, l.command.Time-int64(activityRetention))), kv.ComputePrefixEnd(prefixActivity), func(key string, _ []byte) bool {
			expiredKeys = append(expiredKeys, key)
			return len(expiredKeys) < maxPrunedRows
		})
		for _, key := range expiredKeys {
			l.deleteKey(key)
		}
	}
}

// splitByUser returns the net effect of the consecutive changes of name that have the same user and coauthors, newest first.
func (l *activityLog) splitByUser(name *nameChange) []*nameChange {
	oldest := new(*name)
	parts := []*nameChange{oldest}
	if name.after.VersionNumber <= name.before.VersionNumber+1 {
		return parts
	}
	l.ScanVersions(name.key, name.after.VersionNumber, func(version *api.Entry, wasHead bool) bool {
		isInEntry := version.VersionNumber > name.before.VersionNumber
		hasSameUsers := version.User.GetUid() == oldest.after.User.GetUid() && namespace.HaveEqualUIDs(version.Coauthors, oldest.after.Coauthors)
		if isInEntry && wasHead && !hasSameUsers {
			oldest.before = version
			oldest = &nameChange{key: name.key, before: name.before, after: version}
			parts = append(parts, oldest)
		}
		return isInEntry
	})
	return parts
}

// describeChange returns nil unless a user has changed what the name shows.
func (l *activityLog) describeChange(name *nameChange) *api.Activity {
	before, after := name.before, name.after
	inode := cmp.Or(after.Inode, before.Inode)
	if inode == nil || after.VersionNumber == before.VersionNumber || after.CommitTime != l.command.Time || after.Hidden || before.Hidden ||
		after.User.GetOffice() == "" || after.User.GetOffice() == ImportOffice {
		return nil
	}
	row := &api.Activity{
		Key: after.Key, Spelling: inode.Name, Kind: inode.Kind, User: after.User, CommitTime: after.CommitTime, SaveTime: after.SaveTime,
		VersionNumber: after.VersionNumber, PreviousVersionNumber: before.VersionNumber, Coauthors: after.Coauthors,
	}
	if namespace.IsDirectory(inode) {
		row.DirectoryId = inode.FileId
	}
	switch destination := cmp.Or(name.directoryDestination, after.RenamedTo); {
	case after.Inode == nil && destination != nil:
		row.Action, row.Destination = api.Activity_RENAME, destination
	case after.Inode == nil:
		row.Action = api.Activity_DELETE
	case before.Inode == nil:
		row.Action = l.classifyCreation(name)
	case before.Inode.ContentId != inode.ContentId || !bytes.Equal(before.Inode.SymlinkTarget, inode.SymlinkTarget):
		row.Action = api.Activity_SAVE
	case before.Inode.Name != inode.Name && name.key != namespace.RootKey:
		row.Action, row.Spelling, row.Destination = api.Activity_RENAME, before.Inode.Name, &api.Key{DirectoryId: name.key.DirectoryID, Name: inode.Name}
	case !access.HaveEqualPermissions(before.Inode, inode):
		row.Action = api.Activity_PERMISSIONS
	default:
		row.Action = api.Activity_ATTRIBUTES
	}
	isNew := before.VersionNumber == 1 && proto.Equal(before.User, after.User) && after.SaveTime-before.SaveTime < int64(creationPeriod)
	row.IsDestructive = !isNew && before.Inode.GetContent().GetSize() > 0 && row.Action != api.Activity_PERMISSIONS && row.Action != api.Activity_ATTRIBUTES
	return row
}

// classifyCreation tells a new file from one that a rename has brought.
func (l *activityLog) classifyCreation(name *nameChange) api.Activity_Action {
	origin := name.after.Inode.GetOrigin()
	source := l.names.findChange(namespace.DecodeKey(origin.GetKey()))
	if source != nil {
		parts := l.splitByUser(source)
		if index := slices.IndexFunc(parts, func(part *nameChange) bool { return part.before.VersionId == origin.GetVersionId() }); index >= 0 {
			source = parts[index]
		}
	}
	switch {
	case name.isDirectoryArrival:
		return api.Activity_ARRIVAL
	case origin.GetVersionId() == "" || name.after.ConflictId != "":
		return api.Activity_CREATE
	case source != nil && source.before.Inode == nil: // its first name was never committed
		return api.Activity_CREATE
	case source != nil && source.before.Inode.ContentId != name.after.Inode.ContentId:
		return api.Activity_SAVE
	}
	return api.Activity_ARRIVAL
}

// matchesUser reports whether text is the name of user in any case, or its decimal UID.
func matchesUser(user *api.User, text string) bool {
	return strings.EqualFold(user.GetName(), text) || strconv.FormatUint(uint64(user.GetUid()), 10) == text
}

// selectUser reports whether text matches the user of row or a coauthor, which it then exchanges with that user.
func selectUser(row *api.Activity, text string) bool {
	if matchesUser(row.User, text) {
		return true
	}
	index := slices.IndexFunc(row.Coauthors, func(coauthor *api.User) bool { return matchesUser(coauthor, text) })
	if index >= 0 {
		row.User, row.Coauthors[index] = row.Coauthors[index], row.User
	}
	return index >= 0
}

// ReadActivity returns a page of this shard's rows. The caller applies the filters that need paths.
func (v HistoryView) ReadActivity(request *api.ActivityRequest) *api.ActivityPage {
	page, rowBytes, isHistorical := &api.ActivityPage{}, 0, false
	var last string
	more := v.scanPage(prefixActivity, []byte(prefixActivity+string(request.After)+terminator), func(key string, value []byte) bool {
		row := decodeRecord[api.Activity](key, value)
		if last, isHistorical = key[len(prefixActivity):], row.CommitTime < request.StartTime; isHistorical {
			return true
		}
		isListed := row.Action != api.Activity_ARRIVAL && row.Action != api.Activity_ATTRIBUTES
		hasAction := request.Action == api.Activity_ACTION_UNSPECIFIED || request.Action == row.Action
		if (isListed || request.IncludesVersions) && hasAction && (request.User == "" || selectUser(row, request.User)) {
			if row.Cursor = []byte(last); request.IncludesVersions {
				v.addVersions(row)
			}
			page.Rows, rowBytes = append(page.Rows, row), rowBytes+proto.Size(row)
		}
		return rowBytes >= maxPageBytes
	})
	if more != nil && !isHistorical {
		page.Next = []byte(last)
	}
	return page
}

func (v HistoryView) addVersions(row *api.Activity) {
	key := namespace.DecodeKey(row.Key)
	row.Head = v.GetEntry(key)
	row.Previous = getRecord[api.VersionRecord](v.View, formatVersionKey(key, row.PreviousVersionNumber)).GetVersion()
}
