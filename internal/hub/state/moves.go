package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// Each rename leaves a departure with its source and an arrival with its destination, which retention never removes.

// LineageVersion is the first control version whose commands record moves.
const LineageVersion = 4

const (
	// maxHistoryVersions bounds the versions that one trace reads.
	maxHistoryVersions = 200_000
	// historyMargin is the number of versions before its start that a trace examines for the arrival of its contents.
	historyMargin = 64
)

// recordMoves stores moves after the last version of key.
func (t *nameTable) recordMoves(key namespace.Key, moves ...*api.Move) {
	for _, move := range moves {
		move = proto.CloneOf(move)
		move.Time = t.command.Time
		t.putMove(key, t.getName(key).LastVersionNumber, move)
	}
}

func (t *nameTable) putMove(key namespace.Key, afterNumber uint64, move *api.Move) {
	storedKey := joinNumber(joinKey(prefixMoves, key), afterNumber)
	list := cmp.Or(getRecord[api.MoveList](t.View, storedKey), &api.MoveList{})
	if !slices.ContainsFunc(list.Moves, func(other *api.Move) bool { return other.Id == move.Id && other.IsArrival == move.IsArrival }) {
		list.Moves = append(list.Moves, move)
		t.putRecord(storedKey, list)
	}
}

// nameHistory has all that a shard knows of the files that one name has had.
type nameHistory struct {
	key         namespace.Key
	first       uint64              // see loadNameHistory
	isTruncated bool                // it lacks versions from first on
	versions    []*api.Entry        // each former head and the present one, oldest first, the expired ones included
	moves       map[int][]*api.Move // by the index of the version that they precede
	// unrecorded has the indexes of the versions whose arrival is known only from their origin.
	unrecorded []int
}

// loadNameHistory reads the versions of key whose numbers are from first to before, with a few older ones, and at most
// maxHistoryVersions. Zero is no bound.
func (v HistoryView) loadNameHistory(key namespace.Key, first, before uint64) *nameHistory {
	h, olderCount := &nameHistory{key: key, first: first, moves: map[int][]*api.Move{}}, 0
	v.ScanWithExpired(key, before, func(version *api.Entry, wasHead bool) bool {
		if !wasHead {
			return true
		}
		if version.Inode != nil {
			version.Inode.Content = nil
		}
		if h.versions = append(h.versions, version); version.VersionNumber < first {
			olderCount++
		}
		h.isTruncated = len(h.versions) == maxHistoryVersions
		return olderCount < historyMargin && !h.isTruncated
	})
	slices.Reverse(h.versions)
	prefix := joinKey(prefixMoves, key)
	start := prefix
	if olderCount == historyMargin || h.isTruncated {
		start = joinNumber(prefix, h.versions[0].VersionNumber-1)
	}
	scanRecords(v.View, prefix, start, func(storedKey string, list *api.MoveList) bool {
		afterNumber := binary.BigEndian.Uint64([]byte(storedKey[len(prefix):]))
		index, _ := h.findNumber(afterNumber + 1)
		h.moves[index] = append(h.moves[index], list.Moves...)
		return afterNumber < before-1
	})
	h.deriveMoves(v.View)
	return h
}

// deriveMoves adds the renames of the filers before revision 2, which left only a destination or an origin.
func (h *nameHistory) deriveMoves(v View) {
	var previous *api.Entry
	for index, version := range h.versions {
		hasMove := func(isArrival bool) bool {
			return slices.ContainsFunc(h.moves[index], func(move *api.Move) bool { return move.IsArrival == isArrival })
		}
		if destination := version.RenamedTo; destination != nil && !hasMove(false) {
			h.moves[index] = append(h.moves[index], &api.Move{
				Key: v.newKey(destination.DirectoryId, destination.Name).Encode(), Id: previous.GetVersionId(), Time: version.CommitTime,
			})
		}
		origin := version.Inode.GetOrigin()
		if origin != nil && !proto.Equal(origin, previous.GetInode().GetOrigin()) && version.ConflictId == "" && !hasMove(true) {
			h.moves[index] = append(h.moves[index], &api.Move{Key: origin.Key, Id: origin.VersionId, IsArrival: true, Time: version.CommitTime})
			h.unrecorded = append(h.unrecorded, index)
		}
		previous = version
	}
}

// findNumber returns the index of the first version whose number is at least versionNumber, and whether they are equal.
func (h *nameHistory) findNumber(versionNumber uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(h.versions, versionNumber, func(version *api.Entry, number uint64) int { return cmp.Compare(version.VersionNumber, number) })
}

// findLast returns the index of the last version that is no deletion and for which isMatch is true, or -1.
func (h *nameHistory) findLast(isMatch func(*api.Entry) bool) int {
	for index, version := range slices.Backward(h.versions) {
		if version.Inode != nil && isMatch(version) {
			return index
		}
	}
	return -1
}

// FindUnrecordedMoves returns a page of the arrivals that have no record. Their sources may lack the departure.
func (v RetentionView) FindUnrecordedMoves(cursor []byte) (arrivals []*api.NamedMove, next []byte) {
	var keys []namespace.Key
	prefix := prefixName
	if strings.HasPrefix(string(cursor), prefixVersion) {
		prefix = prefixVersion
	}
	next = v.scanPage(prefix, cursor, func(storedKey string, value []byte) bool {
		var version *api.Entry
		if prefix == prefixName {
			version = decodeRecord[api.NameRecord](storedKey, value).Head
		} else {
			version, storedKey = decodeRecord[api.VersionRecord](storedKey, value).Version, storedKey[:len(storedKey)-8]
		}
		if key := splitKey(prefix, storedKey); version.Inode.GetOrigin() != nil && (len(keys) == 0 || keys[len(keys)-1] != key) {
			keys = append(keys, key)
		}
		return len(keys) == maxPageChanges
	})
	for _, key := range keys {
		h := v.History().loadNameHistory(key, 0, 0)
		// The newest renames of a name matter most, and the next round continues with the others.
		for _, index := range h.unrecorded[max(0, len(h.unrecorded)-maxPageChanges/4):] {
			version, moves := h.versions[index], h.moves[index]
			arrivals = append(arrivals, &api.NamedMove{Key: key.Encode(), Move: moves[len(moves)-1], VersionNumber: version.VersionNumber, FileId: version.Inode.FileId})
		}
	}
	if next == nil && prefix == prefixName {
		next = []byte(prefixVersion)
	}
	return arrivals, next
}

// HasLineage reports whether every replica of the shard can apply the commands that record moves and restrictions.
func (v View) HasLineage() bool { return v.getShard().HasLineage }

// recordHistoricalMove stores one half of a rename that FindUnrecordedMoves has found.
func (t *nameTable) recordHistoricalMove(named *api.NamedMove) {
	key := namespace.DecodeKey(named.Key)
	if named.Move.IsArrival {
		t.putMove(key, named.VersionNumber-1, named.Move)
		return
	}
	h := t.History().loadNameHistory(key, 0, 0)
	index := h.findLast(func(version *api.Entry) bool { return version.VersionId == named.Move.Id })
	if index < 0 { // a later change of the name has superseded the renamed version in the office
		index = h.findLast(func(version *api.Entry) bool {
			return version.Inode.FileId == named.FileId && version.CommitTime <= named.Move.Time
		})
	}
	if index >= 0 && !slices.ContainsFunc(h.moves[index+1], func(move *api.Move) bool { return !move.IsArrival && proto.Equal(move.Key, named.Move.Key) }) {
		t.putMove(key, h.versions[index].VersionNumber, named.Move)
	}
}
