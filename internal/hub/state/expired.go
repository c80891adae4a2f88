package state

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// A version that retention removes leaves a record without its contents, unless its neighbors make that redundant.
// The records limit the permissions of older versions and copies, and tell an expired version from an absent one.

// retirementWindow is the range of later version numbers that is read with some expired versions.
const retirementWindow = 1024

func formatExpiredKey(key namespace.Key, versionNumber uint64) string {
	return joinNumber(joinKey(prefixExpired, key), ^versionNumber)
}

func (c *collector) putExpired(key namespace.Key, version *api.Entry) {
	expired := &api.Entry{
		VersionId: version.VersionId, VersionNumber: version.VersionNumber, CommitTime: version.CommitTime, SaveTime: version.SaveTime, RenamedTo: version.RenamedTo,
		ConflictId: version.ConflictId, Hidden: version.Hidden, Recovered: version.Recovered, Expired: true,
	}
	if inode := version.Inode; inode != nil {
		expired.Inode = access.ExtractPermissions(inode)
		expired.Inode.Name, expired.Inode.ContentId, expired.Inode.Origin, expired.Inode.Backup = inode.Name, inode.ContentId, inode.Origin, inode.Backup
		expired.Inode.SourceDirectoryId = inode.SourceDirectoryId
	}
	c.putRecord(formatExpiredKey(key, version.VersionNumber), expired)
}

// ScanWithExpired is ScanVersions with the records of the expired versions among the others.
func (v HistoryView) ScanWithExpired(key namespace.Key, before uint64, visit func(version *api.Entry, wasHead bool) bool) {
	prefix := joinKey(prefixExpired, key)
	expired, isRunning := listRecords[api.Entry](v.View, prefix, joinNumber(prefix, ^(before-1))), true
	visitExpiredAbove := func(versionNumber uint64) {
		for ; isRunning && len(expired) > 0 && expired[0].VersionNumber > versionNumber; expired = expired[1:] {
			expired[0].Key = key.Encode()
			isRunning = visit(expired[0], true)
		}
	}
	v.ScanVersions(key, before, func(version *api.Entry, wasHead bool) bool {
		visitExpiredAbove(version.VersionNumber)
		isRunning = isRunning && visit(version, wasHead)
		return isRunning
	})
	visitExpiredAbove(0)
}

// FindHeadAt returns the version that was the head of key at wallTime, which may have expired, or nil. Zero means now.
func (v HistoryView) FindHeadAt(key namespace.Key, wallTime int64) (found *api.Entry) {
	var oldest *api.Entry
	v.ScanWithExpired(key, 0, func(version *api.Entry, wasHead bool) bool {
		if oldest = version; wasHead && (wallTime == 0 || version.CommitTime <= wallTime) {
			found = version
		}
		return found == nil
	})
	if found != nil || oldest == nil || oldest.VersionNumber <= oldest.Inode.GetOrigin().GetVersionNumber()+1 || isListedCopy(oldest) {
		return found
	}
	// The first versions have expired without a record, so the name may have existed at any earlier time.
	inode := &api.Inode{Kind: api.Kind_KIND_FILE, Name: key.Name}
	if oldest.Inode != nil {
		if inode = access.ExtractPermissions(oldest.Inode); oldest.Inode.LinkTime > wallTime && oldest.Inode.Origin != nil {
			return nil
		}
		inode.Name = oldest.Inode.Name
	}
	return &api.Entry{Key: key.Encode(), Inode: inode, VersionNumber: oldest.VersionNumber, ConflictId: oldest.ConflictId, Hidden: oldest.Hidden, Expired: true}
}

// visitNames calls visit for each name of versions, which are sorted as FindExpiredVersions returns them, with the part of its
// history that surrounds them.
func (v RetentionView) visitNames(versions []*api.VersionRef, visit func(*nameHistory, []*api.VersionRef)) {
	for len(versions) > 0 {
		key, count := namespace.DecodeKey(versions[0].Key), 1
		for count < len(versions) && namespace.DecodeKey(versions[count].Key) == key {
			count++
		}
		visit(v.History().loadNameHistory(key, versions[count-1].VersionNumber, versions[0].VersionNumber+retirementWindow), versions[:count])
		versions = versions[count:]
	}
}

// SelectRenamed returns those of expired that may be among the newest minVersions of a file that has been renamed.
func (v RetentionView) SelectRenamed(expired []*api.VersionRef, minVersions uint32) (renamed []*api.VersionRef) {
	v.visitNames(expired, func(h *nameHistory, versions []*api.VersionRef) {
		isWhole := len(h.versions) > 0 && h.versions[len(h.versions)-1].VersionNumber == v.getName(h.key).Head.VersionNumber
		for _, version := range versions {
			index, _ := h.findNumber(version.VersionNumber + 1)
			count, hasDeparture := uint32(0), false
			for ; index < len(h.versions) && count <= minVersions && !hasDeparture; index++ {
				hasDeparture = slices.ContainsFunc(h.moves[index], func(move *api.Move) bool { return !move.IsArrival })
				if h.versions[index].Inode != nil && h.isSave(index) {
					count++
				}
			}
			if hasDeparture || count <= minVersions && !isWhole {
				renamed = append(renamed, version)
			}
		}
	})
	return renamed
}

// PlanRetirement returns those of expired that can be removed, and marks those that must leave a record.
func (v RetentionView) PlanRetirement(expired []*api.VersionRef) (planned []*api.VersionRef) {
	hasLineage := v.HasLineage()
	v.visitNames(expired, func(h *nameHistory, versions []*api.VersionRef) {
		// A replica of the previous release would leave no record, so such versions stay whole until none can be running.
		if hasLineage {
			h.markRecords(versions)
		}
		if hasLineage || h.isUniform() {
			planned = append(planned, versions...)
		}
	})
	return planned
}

// markRecords sets LeavesRecord in each of retired, except within a run of expired versions with equal permissions.
func (h *nameHistory) markRecords(retired []*api.VersionRef) {
	isGone := func(version *api.Entry) bool {
		return version.Expired || slices.ContainsFunc(retired, func(ref *api.VersionRef) bool { return ref.VersionNumber == version.VersionNumber })
	}
	for _, ref := range retired {
		index, isFound := h.findNumber(ref.VersionNumber)
		ref.LeavesRecord = isFound && (index == 0 || index+1 == len(h.versions) || !isGone(h.versions[index-1]) ||
			len(h.moves[index]) > 0 || len(h.moves[index+1]) > 0 ||
			!areAlike(h.versions[index-1].Inode, h.versions[index].Inode) || !areAlike(h.versions[index].Inode, h.versions[index+1].Inode))
	}
}

// areAlike reports whether first and second exist and limit other versions in the same way.
func areAlike(first, second *api.Inode) bool {
	return first != nil && first.Kind == second.GetKind() && access.HaveEqualPermissions(first, second) &&
		(!namespace.IsDirectory(first) || first.FileId == second.FileId)
}

// isUniform reports whether the name has had no rename, and only one set of permissions.
func (h *nameHistory) isUniform() bool {
	var limits []*api.Inode
	for index, version := range h.versions {
		if version.Inode != nil {
			limits = access.AppendLimit(limits, version.Inode)
		}
		if len(h.moves[index]) > 0 || len(limits) > 1 {
			return false
		}
	}
	return true
}
