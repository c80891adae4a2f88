package state

import (
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/storage/kv"
)

const (
	maxPageBytes = 1 << 20
	// maxPageChanges keeps a log entry of the collector short, because commits wait behind it.
	maxPageChanges = 128
)

// contentPrefixes are scanned in this order, which is the order in which contents move between them.
// A scan of several pages therefore finds all contents that exist throughout it.
const contentPrefixes = prefixPrepared + prefixName + prefixVersion + prefixRetained + prefixUsage

// scanPage visits the keys under prefix from cursor on, until visit returns true or the page is full.
// It returns the next cursor, which is nil at the end.
func (v View) scanPage(prefix string, cursor []byte, visit func(key string, value []byte) (isFull bool)) (next []byte) {
	byteCount, isFull := 0, false
	v.reader.Scan(max(prefix, string(cursor)), kv.ComputePrefixEnd(prefix), func(key string, value []byte) bool {
		if isFull || byteCount >= maxPageBytes {
			next = []byte(key)
			return false
		}
		byteCount += len(key) + len(value)
		isFull = visit(key, value)
		return true
	})
	return next
}

// ScanContents returns a page of the manifests that must stay readable.
func (v RetentionView) ScanContents(cursor []byte, afterPosition uint64) *api.CollectionResponse {
	page := &api.CollectionResponse{FeedPosition: v.GetFeedPosition()}
	prefix := contentPrefixes[:1]
	if len(cursor) > 0 {
		prefix = string(cursor[:1])
	}
	addVersion := func(version *api.Entry) {
		if afterPosition == 0 || version.Position > afterPosition {
			page.Contents = AppendContent(page.Contents, version.Inode.GetContent())
		}
	}
	page.Cursor = v.scanPage(prefix, cursor, func(key string, value []byte) bool {
		switch prefix {
		case prefixPrepared:
			page.Contents = append(page.Contents, ListContents(decodeRecord[api.PreparedRecord](key, value).Part.GetCommit())...)
		case prefixName:
			addVersion(decodeRecord[api.NameRecord](key, value).Head)
		case prefixVersion:
			addVersion(decodeRecord[api.VersionRecord](key, value).Version)
		case prefixRetained:
			page.Contents = append(page.Contents, decodeRecord[api.RetainedRecord](key, value).Content)
		case prefixUsage:
			page.UsedBases = append(page.UsedBases, decodeRecord[api.UsageRecord](key, value).Bases...)
		}
		return false
	})
	if index := strings.Index(contentPrefixes, prefix) + 1; page.Cursor == nil && index < len(contentPrefixes) {
		page.Cursor = []byte{contentPrefixes[index]}
	}
	return page
}

// FindExpiredVersions returns a page of the versions that policy no longer keeps. A head is never among them.
// Nor is a version that a cut-off office still has as the head, because the copy of its file set would need it.
func (v RetentionView) FindExpiredVersions(cursor []byte, policy *api.RetentionPolicy, now int64) (expired []*api.VersionRef, next []byte) {
	var name namespace.Key
	var firstExpiredNumber uint64
	var keptNumbers []uint64
	var replaceTime int64 // of the newest expired version, and so an upper bound for the others
	next = v.scanPage(prefixVersion, cursor, func(key string, value []byte) bool {
		if scanned := splitKey(prefixVersion, key[:len(key)-8]); scanned != name {
			name = scanned
			firstExpiredNumber, replaceTime = v.findNewestExpired(scanned, policy, now)
			if keptNumbers = nil; firstExpiredNumber > 0 {
				keptNumbers = v.listEarlierContents(scanned, int(policy.MinVersions))
			}
		}
		version := decodeRecord[api.VersionRecord](key, value).Version
		if version.VersionNumber <= firstExpiredNumber && !slices.Contains(keptNumbers, version.VersionNumber) &&
			(!isListedCopy(version) || version.CommitTime+int64(listedRetention) < now) &&
			!mayBeInUse(policy.Usage, version.CommitTime, replaceTime) && !v.isAwaitingReplacement(name, version, now) {
			expired = append(expired, &api.VersionRef{Key: name.Encode(), VersionNumber: version.VersionNumber})
		}
		return len(expired) == maxPageChanges
	})
	return expired, next
}

// removalRetention is the least time for which the next file under a name can keep a version that was removed without proof.
const removalRetention = 24 * time.Hour

func (v RetentionView) isAwaitingReplacement(key namespace.Key, version *api.Entry, now int64) bool {
	record := v.getName(key)
	return version.Inode != nil && record.RemovedVersionId == version.VersionId && now < record.Head.CommitTime+int64(removalRetention)
}

// findNewestExpired returns the number of the newest version of key that has expired with all before it, or 0,
// and when it was replaced.
func (v RetentionView) findNewestExpired(key namespace.Key, policy *api.RetentionPolicy, now int64) (number uint64, replaceTime int64) {
	head := v.getName(key).Head
	keepCount := int(policy.MinVersions)
	if head.Inode == nil {
		keepCount = 0
	}
	replaceTime = head.CommitTime
	v.ScanVersions(key, 0, func(version *api.Entry, wasHead bool) bool {
		if version.VersionNumber == head.VersionNumber {
			return true
		}
		if keepCount <= 0 && max(replaceTime, version.CommitTime)+policy.Retention < now {
			number = version.VersionNumber
			return false
		}
		if version.Inode != nil && wasHead {
			keepCount--
		}
		if wasHead {
			replaceTime = version.CommitTime
		}
		return true
	})
	return number, replaceTime
}

// listEarlierContents returns the number of the last version of each of the newest count contents that the file at key had
// before its present ones. The changes of attributes between them may expire.
func (v RetentionView) listEarlierContents(key namespace.Key, count int) (numbers []uint64) {
	later := v.getName(key).Head.Inode
	if later.GetKind() != api.Kind_KIND_FILE || count == 0 {
		return nil
	}
	v.ScanVersions(key, 0, func(version *api.Entry, wasHead bool) bool {
		if wasHead && version.Inode != nil {
			if version.Inode.ContentId != later.ContentId {
				numbers = append(numbers, version.VersionNumber)
			}
			later = version.Inode
		}
		return len(numbers) < count
	})
	return numbers
}

// FindReleasable returns a page of the retained contents that no machine can need, or that lack a retire time.
func (v RetentionView) FindReleasable(cursor []byte, usage *api.UsageHorizons, now int64) (records []*api.RetainedRecord, next []byte) {
	next = v.scanPage(prefixRetained, cursor, func(key string, value []byte) bool {
		if record := decodeRecord[api.RetainedRecord](key, value); record.RetireTime == 0 || isReleasable(record, usage, now) {
			records = append(records, record)
		}
		return len(records) == maxPageChanges
	})
	return records, next
}
