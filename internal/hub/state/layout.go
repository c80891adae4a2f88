// Package state is the replicated state machine of one shard: names, versions, leases and the change feed.
//
// It reads no clock, and keeps nothing in memory between log entries.
//
// Invariant: one log entry checks the fences and bases of a commit group, then applies the whole group.
//
// Invariant: a name comes to exist only after its announcement has passed the barrier.
//
// Invariant: a directory has at most one link, and one without a link is empty or being restored.
package state

import (
	"encoding/binary"
	"strings"

	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

// The key layout. Each part ends with a NUL byte, except numbers, which are 8 bytes, big-endian.
// A key is (directory ID, folded name), and a holder is (office, lease session ID).
//
//	a ^commit time, key, version number    Activity
//	A                                see package archive
//	b office, branch ID              BranchRecord
//	b office, version ID             BranchRecord of a copy that ends with this save and lacks a member
//	B conflict ID of a save          Key of the copy in a file set that has received the save
//	B directory ID, stem             empty: the copy of a file set has this stem
//	c conflict ID                    Conflict
//	C ^commit time, conflict ID      Conflict of a listed copy
//	d directory ID                   DirectoryLink, if the directory's name is in this shard
//	e office, edit session ID, key   EditRecord
//	E key, version ID                Key of the visible copy that has received the rejected version
//	f position                       FeedRecord
//	g directory ID                   DirectoryRemoval
//	G directory ID                   empty: the removed directory is being restored
//	h holder, key                    empty: index of the leases by holder
//	I key, conflict ID               EditRecord with that ID: index of the copies by their original
//	k key                            empty: a prepared transaction locks the key
//	l key                            LeaseRecord
//	L key, version number            MoveList: the renames after that version
//	m                                ShardRecord
//	M                                TransactionDecision of the last move to another parent
//	n key                            NameRecord
//	o office                         OfficeRecord
//	O office                         OfficeRegistration
//	p office, operation ID           OutcomeRecord
//	Q office                         empty: the office has been closed
//	r holder, ordinal                LeaseRef of a revocation
//	R slot                           ReferenceList
//	s holder                         SessionRecord
//	S                                FirmSettings, in shard 0
//	t transaction ID                 PreparedRecord
//	T transaction ID                 TransactionDecision, in the coordinator
//	u key, content ID, set ID        MissingMember
//	U directory ID                   SpaceUsage of its files
//	U directory ID, directory ID     SpaceUsage that counts the heads and versions of a subdirectory
//	v key, ^version number           VersionRecord of a version other than the head
//	V key, ^version number           Entry of an expired version
//	w digest of the contents         RetainedRecord
//	x key                            empty: excluded from the directory lease
//	y office, machine                UsageRecord, in shard 0
//	z lease key                      StagedSave
//	Z lease key, index               CommitRequest: a part of that save
const (
	prefixActivity      = "a"
	prefixBranch        = "b"
	prefixCopied        = "B"
	prefixConflict      = "c"
	prefixListed        = "C"
	prefixLink          = "d"
	prefixEdit          = "e"
	prefixCopiedVersion = "E"
	prefixFeed          = "f"
	prefixRemoval       = "g"
	prefixRestoration   = "G"
	prefixHeld          = "h"
	prefixCopyIndex     = "I"
	prefixLock          = "k"
	prefixLease         = "l"
	prefixMoves         = "L"
	keyShard            = "m"
	keyLastMove         = "M"
	prefixName          = "n"
	prefixOffice        = "o"
	prefixRegistration  = "O"
	prefixOutcome       = "p"
	prefixClosure       = "Q"
	prefixRevocation    = "r"
	prefixReferences    = "R"
	prefixSession       = "s"
	keySettings         = "S"
	prefixPrepared      = "t"
	prefixDecision      = "T"
	prefixMissing       = "u"
	prefixSpace         = "U"
	prefixVersion       = "v"
	prefixExpired       = "V"
	prefixRetained      = "w"
	prefixExclusion     = "x"
	prefixUsage         = "y"
	prefixSave          = "z"
	prefixSavePart      = "Z"
)

// formatVersion is the version of the key layout, the records and the commands.
const formatVersion = 1

const terminator = "\x00"

func joinParts(prefix string, parts ...string) string {
	size := len(prefix) + len(parts)
	for _, part := range parts {
		size += len(part)
	}
	var key strings.Builder
	key.Grow(size)
	key.WriteString(prefix)
	for _, part := range parts {
		key.WriteString(part)
		key.WriteString(terminator)
	}
	return key.String()
}

func joinKey(prefix string, key namespace.Key) string {
	return joinParts(prefix, key.DirectoryID, key.Name)
}

func joinHolder(prefix string, holder lease.Holder) string {
	return joinParts(prefix, holder.Office, holder.SessionID)
}

func joinNumber(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

func formatVersionKey(key namespace.Key, versionNumber uint64) string {
	return joinNumber(joinKey(prefixVersion, key), ^versionNumber)
}

// splitKey returns the key that follows prefix in storedKey.
func splitKey(prefix, storedKey string) namespace.Key {
	directoryID, name, _ := strings.Cut(storedKey[len(prefix):len(storedKey)-1], terminator)
	return namespace.Key{DirectoryID: directoryID, Name: name}
}
