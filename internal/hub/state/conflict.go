package state

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// maxResentOrdinal bounds the search for the name that a conflict copy had before a restore.
const maxResentOrdinal = 256

func (g *group) reportCopy(key *api.Key) {
	if !slices.ContainsFunc(g.outcome.Copies, func(other *api.Key) bool { return namespace.DecodeKey(key) == namespace.DecodeKey(other) }) {
		g.outcome.Copies = append(g.outcome.Copies, key)
	}
}

// writeCopy records conflict and makes version the head of its copy, which it names if that is new.
func (c *change) writeCopy(conflict *api.Conflict, version *api.Entry) *api.Key {
	inode := proto.CloneOf(version.Inode)
	if conflict.Copy == nil {
		inode.Name = c.chooseConflictName(conflict, inode)
		conflict.Copy = c.newKey(conflict.Original.DirectoryId, inode.Name).Encode()
		conflict.OriginalPath, conflict.CopyPath = version.Inode.Name, inode.Name // completed by the reader
	} else {
		inode.Name = conflict.CopyPath
	}
	if !namespace.IsDirectory(inode) {
		inode.FileId = conflict.Id
	}
	c.restrictCopy(conflict, inode)
	version.Inode, version.ConflictId, version.Hidden = inode, conflict.Id, conflict.Applied
	key := namespace.DecodeKey(conflict.Copy)
	if c.isResent { // a new fence would exceed those that the lost hub granted on the copy
		version.Fence = c.getName(key).Head.Fence
	} else {
		version.Fence = c.AllocateFence()
	}
	c.writeHead(key, version)
	c.putConflict("conflict", conflict)
	return conflict.Copy
}

// isResentCopy reports whether a resent group wrote a conflict copy at key.
func (c *change) isResentCopy(key namespace.Key) bool {
	return c.isResent && slices.ContainsFunc(c.resentCopies, func(other *api.Key) bool { return namespace.DecodeKey(other) == key })
}

// isCopyNameLeased ignores a reclaimed lease that was granted after a resent group first wrote the copy.
func (c *change) isCopyNameLeased(key namespace.Key) bool {
	_, isHeld := c.GetLease(key)
	return isHeld && !c.isResentCopy(key)
}

func (c *change) isCopyNameFree(key namespace.Key) bool {
	return !c.isCopyNameLeased(key) && c.getName(key).Head.Inode == nil && !c.hasKey(joinKey(prefixLock, key))
}

func (c *change) chooseConflictName(conflict *api.Conflict, original *api.Inode) (spelling string) {
	return c.chooseEligibleConflictName(conflict, original, func(key namespace.Key) bool { return !c.hasKey(formatStemKey(key)) })
}

func (c *change) chooseEligibleConflictName(conflict *api.Conflict, original *api.Inode, isEligible func(namespace.Key) bool) (spelling string) {
	saveTime := time.Unix(0, cmp.Or(conflict.SaveTime, original.ModifyTime))
	findOrdinal(c.isResent, func(ordinal int, mustBeResent bool) bool {
		spelling = formatLoneName(c, namespace.FormatConflictName(original, conflict.User, saveTime, ordinal))
		key := c.newKey(conflict.Original.DirectoryId, spelling)
		return (!mustBeResent || c.isResentCopy(key)) && c.isCopyNameFree(key) && isEligible(key)
	})
	return spelling
}

// findOrdinal calls isUsable with rising ordinals until it returns true. A resent group first looks for its former name.
func findOrdinal(isResent bool, isUsable func(ordinal int, mustBeResent bool) bool) {
	for ordinal := 1; isResent && ordinal <= maxResentOrdinal; ordinal++ {
		if isUsable(ordinal, true) {
			return
		}
	}
	for ordinal := 1; !isUsable(ordinal, false); {
		ordinal++
	}
}

func (c *change) resolveConflict(conflictID string) (found bool) {
	conflict := c.getConflict(conflictID)
	if conflict != nil {
		conflict.Resolved = true
		c.putConflict("resolution", conflict)
	}
	return conflict != nil
}

func (c *change) putConflict(eventKind string, conflict *api.Conflict) {
	c.putRecord(joinParts(prefixConflict, conflict.Id), conflict)
	c.auditConflict(eventKind, conflict)
}

func (c *change) auditConflict(eventKind string, conflict *api.Conflict) {
	c.result.Events = append(c.result.Events, Event{
		Kind: eventKind, Key: namespace.DecodeKey(conflict.Original), Lease: lease.Lease{Holder: c.holder, User: conflict.User}, Conflict: conflict,
	})
}
