package oplog

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// maxInheritedMoves bounds the moves that a record takes over from those that it supersedes.
const maxInheritedMoves = 32

// maxVacatedNames bounds the renames between the two steps of a save.
const maxVacatedNames = 64

// inheritLineage keeps the renames of previous, which record supersedes, except those whose other half has left the group.
func inheritLineage(record, previous *Record) {
	newer, older := record.Mutation, previous.Mutation
	inherited := slices.DeleteFunc(slices.Clone(older.GetMoves()), func(move *api.Move) bool {
		return !slices.ContainsFunc(previous.group.Records, func(other *Record) bool {
			return slices.ContainsFunc(other.Mutation.GetMoves(), func(half *api.Move) bool {
				return half.GetId() == move.GetId() && half.GetIsArrival() != move.GetIsArrival()
			})
		})
	})
	newer.Moves = slices.Concat(inherited, newer.GetMoves())
	if record.IsDeletion() {
		return
	}
	if record.RestrictedAncestorIDs == nil {
		record.RestrictedAncestorIDs = previous.RestrictedAncestorIDs
	}
	newer.IsRestriction = newer.GetIsRestriction() || older.GetIsRestriction()
	// A save by rename has replaced a document that has just got this name, and continues its history.
	if origin := older.GetInode().GetOrigin(); newer.GetInode().GetOrigin() == nil && hasArrivalFrom(inherited, origin) {
		newer.Inode.Origin = origin
	}
}

func hasArrivalFrom(moves []*api.Move, origin *api.Origin) bool {
	return origin != nil && slices.ContainsFunc(moves, func(move *api.Move) bool { return move.GetIsArrival() && move.GetId() == origin.GetVersionId() })
}

// FindDeparture returns the other half of move, if that is an arrival of the record, and the name that has this half.
func (r *Record) FindDeparture(move *api.Move) (source namespace.Key, departure *api.Move) {
	for _, other := range r.group.Records {
		for _, half := range other.Mutation.GetMoves() {
			if move.GetIsArrival() && !half.GetIsArrival() && half.GetId() == move.GetId() {
				return other.Key(), half
			}
		}
	}
	return source, nil
}

// keepsLineageOf reports whether the hub can follow the document of previous if record supersedes it. It cannot if the last
// permissions of a file with a history would be lost with that file, the name where it was deleted, or its former name.
func keepsLineageOf(record, previous *Record) bool {
	older := previous.Mutation
	hasHistory := older.GetBaseVersionId() != "" || len(older.GetMoves()) > 0
	losesRestriction := older.GetIsRestriction() && hasHistory && older.GetInode().GetFileId() != record.Mutation.GetInode().GetFileId()
	losesDeletion := previous.IsDeletion() && len(older.GetMoves()) == 0 && previous.previous != nil &&
		slices.ContainsFunc(previous.previous.Mutation.GetMoves(), func(move *api.Move) bool { return move.GetIsArrival() && !move.GetIsBackup() })
	olderOrigin, newerOrigin := older.GetInode().GetOrigin(), record.Mutation.GetInode().GetOrigin()
	losesOrigin := hasArrivalFrom(older.GetMoves(), olderOrigin) && newerOrigin != nil && newerOrigin.GetVersionId() != olderOrigin.GetVersionId()
	return !losesRestriction && !losesDeletion && !losesOrigin && len(older.GetMoves()) < maxInheritedMoves
}

// vacatedName is a name whose only file has been renamed within its directory before the hub saw it, so that it has no record.
type vacatedName struct {
	key, destination namespace.Key
	moves            []*api.Move // of the discarded deletion; the last is its departure
}

// noteVacated follows the discarding of removal, the first of records. If that is half of a rename, the other half takes
// over the earlier moves of the file. The rename may also have been the first step of a save.
func (l *Log) noteVacated(removal *Record, records []*Record) {
	moves, placement := removal.Mutation.GetMoves(), records[len(records)-1]
	if len(moves) == 0 || placement.IsDeletion() {
		return
	}
	placement.Mutation.Moves = slices.Concat(moves[:len(moves)-1], placement.Mutation.GetMoves())
	if removal.IsTemporary || placement.Key().DirectoryID != removal.Key().DirectoryID {
		return
	}
	l.vacated = append(l.vacated[max(0, len(l.vacated)+1-maxVacatedNames):], vacatedName{removal.Key(), placement.Key(), removal.Mutation.GetMoves()})
}

// addVacatingGroups gives each of records that refills a vacated name the moves of that name, and adds to groups the open
// group with their other halves. The hub then sees a save that has kept a backup.
func (l *Log) addVacatingGroups(groups []*Group, records []*Record) []*Group {
	for _, record := range records {
		index := slices.IndexFunc(l.vacated, func(vacated vacatedName) bool { return vacated.key == record.Key() })
		if index < 0 || record.IsDeletion() || record.isDetached() {
			continue
		}
		vacated := l.vacated[index]
		l.vacated = slices.Delete(l.vacated, index, index+1)
		isArrival := func(move *api.Move) bool { return move.GetId() == vacated.moves[len(vacated.moves)-1].GetId() }
		for _, other := range l.GetQueue(vacated.destination) {
			// A rename onto another file has ended a save. A group spans at most two shards.
			if !slices.ContainsFunc(other.Mutation.GetMoves(), isArrival) || other.Mutation.GetBaseVersionId() != "" || other.group.IsSealed ||
				countDirectories(slices.Concat(groups, []*Group{other.group, {Records: records}})) > 2 {
				continue
			}
			if record.Mutation.Moves = slices.Concat(vacated.moves, record.Mutation.GetMoves()); !slices.Contains(groups, other.group) {
				groups = append(groups, other.group)
			}
			break
		}
	}
	return groups
}
