package lineage

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// PlanOriginalRestrictions returns the commands that give effect to rejected restrictions of files, under the names that
// their documents have now.
func (w *Walker) PlanOriginalRestrictions(rejected []*api.Mutation) ([]*api.RestrictCommand, *api.HubError) {
	plans, err := evaluateAll(w, rejected, func(m *api.Mutation) (commands []*api.RestrictCommand) {
		addPresentNames := func(start *api.NameVisit, fileID string) {
			w.followDocument(start, func(branch *api.Branch, trace *api.NameTrace) bool {
				if trace.Exists {
					commands = append(commands, &api.RestrictCommand{
						Key: branch.Visit.Key, Limits: []*api.Inode{access.ExtractPermissions(m.Inode)}, FileId: fileID, CauseId: m.VersionId,
					})
				}
				return true
			})
		}
		isCollision := slices.ContainsFunc(w.getTrace(&api.NameVisit{Key: m.Key, IsBackward: true}).GetCopies(), func(copied *api.CopyVisit) bool {
			return copied.CollisionOffice == m.User.GetOffice()
		})
		if m.BaseVersionId != "" && !isCollision {
			addPresentNames(&api.NameVisit{Key: m.Key, VersionId: m.BaseVersionId, Time: m.SaveTime}, "")
		}
		if origin := m.Inode.Origin; origin != nil { // the rename to the name of m may have been rejected too
			addPresentNames(&api.NameVisit{Key: origin.Key, VersionId: origin.VersionId, Time: m.SaveTime}, m.Inode.FileId)
		}
		return commands
	})
	return slices.Concat(plans...), err
}

// ListForeignArrivals returns the moves that have brought a file to the name of m from another directory.
func ListForeignArrivals(m *api.Mutation) []*api.Move {
	return slices.DeleteFunc(slices.Clone(m.Moves), func(move *api.Move) bool {
		return m.Revision < 3 || !move.IsArrival || move.Key.GetDirectoryId() == m.Key.DirectoryId
	})
}

// PlanCopyRestrictions returns the commands that keep conflict copies within the later permissions of their documents, and them and backups within
// their directories. It covers the copies of each document that one of changes has moved or given permissions, also those
// under its former names, and of the others only those with a key in newCopies.
func (w *Walker) PlanCopyRestrictions(changes []*api.Mutation, newCopies []namespace.Key) ([]*api.RestrictCommand, *api.HubError) {
	plans, err := evaluateAll(w, changes, func(m *api.Mutation) (commands []*api.RestrictCommand) {
		var keys []namespace.Key
		addKey := func(encoded *api.Key) {
			if key := namespace.DecodeKey(encoded); !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		if m.ChangesPermissions || newCopies != nil {
			addKey(m.Key)
		}
		arrivals := ListForeignArrivals(m)
		for _, arrival := range arrivals {
			addKey(arrival.Key)
			commands = append(commands, w.planMovedCopyRestriction(m, arrival)...)
		}
		coversAll := m.ChangesPermissions || len(arrivals) > 0
		for index := 0; index < min(len(keys), maxVisits); index++ {
			trace := w.getTrace(&api.NameVisit{Key: keys[index].Encode(), IsBackward: true})
			if len(arrivals) > 0 {
				for _, backup := range w.listBackups(keys[index], trace.GetBackups()) {
					commands = append(commands, w.planDirectoryLimits(backup, m.VersionId)...)
				}
			}
			for _, copied := range trace.GetCopies() {
				if isNew := slices.Contains(newCopies, namespace.DecodeKey(copied.Copy)); isNew || coversAll {
					commands = append(commands, w.planCopyRestriction(m, copied, isNew)...)
				}
			}
			for _, former := range trace.GetFormerKeys() {
				if coversAll {
					addKey(former)
				}
			}
		}
		return commands
	})
	return slices.Concat(plans...), err
}

// planMovedCopyRestriction repeats under the name of m the restriction of a copy that its office had not seen at the time of arrival.
func (w *Walker) planMovedCopyRestriction(m *api.Mutation, arrival *api.Move) []*api.RestrictCommand {
	imposed := w.getTrace(&api.NameVisit{Key: arrival.Key, IsBackward: true}).GetImposed()
	if m.Inode == nil || !imposed.GetAllowsRename() || !state.PrecedesRestriction(arrival.Id, imposed) {
		return nil
	}
	return []*api.RestrictCommand{{
		Key: m.Key, Limits: imposed.Limits, TrustedUid: m.User.GetUid(), FileId: m.Inode.FileId, CauseId: imposed.VersionId, RemovesOnlyReaders: true,
		Copy: &api.SeparatedCopy{},
	}}
}

// listBackups returns the existing files that departures from key have made. A backup remains one if it moves under the
// same name or to a backup's name.
func (w *Walker) listBackups(key namespace.Key, departures []*api.Move) (backups []*api.CopyVisit) {
	for _, departure := range departures {
		arrival := &api.NameVisit{Key: departure.Key, Start: api.NameVisit_ARRIVAL, Move: state.ReverseMove(key, departure)}
		w.followDocument(arrival, func(branch *api.Branch, trace *api.NameTrace) bool {
			visit := branch.Visit
			isBackup := visit.Move.IsBackup || visit.Move.Key.Name == visit.Key.Name
			if isBackup && trace.Exists && len(trace.Limits) > 0 {
				backups = append(backups, &api.CopyVisit{
					Copy: visit.Key, FileId: trace.Limits[0].FileId, TrustedUid: trace.Limits[0].Uid,
					Original: &api.NameVisit{Key: key.Encode(), Start: api.NameVisit_DEPARTURE, Move: departure},
				})
			}
			return isBackup
		})
	}
	return backups
}

func (w *Walker) planCopyRestriction(m *api.Mutation, copied *api.CopyVisit, isNew bool) (commands []*api.RestrictCommand) {
	if copied.CollisionOffice != "" && (isNew || copied.CollisionOffice != m.User.GetOffice()) {
		return nil
	}
	var limits []*api.Inode
	isOfDocument := proto.Equal(copied.Original.Key, m.Key)
	w.followDocument(copied.Original, func(branch *api.Branch, trace *api.NameTrace) bool {
		key := branch.Visit.Key
		isOfDocument = isOfDocument || proto.Equal(key, m.Key)
		if isNew && !proto.Equal(key, copied.Original.Key) { // the shard has applied those of the original's own name
			for _, limit := range trace.Limits {
				limits = access.AppendLimit(limits, limit)
			}
		}
		return true
	})
	if isOfDocument && m.ChangesPermissions && m.Inode.GetKind() == api.Kind_KIND_FILE {
		limits = access.AppendLimit(limits, m.Inode)
	}
	if limits != nil {
		if commands = append(commands, newCopyRestriction(copied, limits, m.VersionId)); m.Revision < 3 {
			commands[0].Copy = nil
		}
	}
	if copied.CollisionOffice == "" && (m.Revision >= 3 && isNew || len(ListForeignArrivals(m)) > 0) {
		commands = append(commands, w.planDirectoryLimits(copied, m.VersionId)...)
	}
	return commands
}

// isPreviousVersion reports whether a save has moved the document to the name of branch, and has replaced it.
func isPreviousVersion(branch *api.Branch) bool {
	return branch.IsFork && (branch.Visit.Move.GetIsBackup() || branch.Visit.Move.GetTemporaryDirectoryId() != "")
}

func newCopyRestriction(copied *api.CopyVisit, limits []*api.Inode, causeID string, documentDirectoryIDs ...string) *api.RestrictCommand {
	command := &api.RestrictCommand{Key: copied.Copy, Limits: limits, TrustedUid: copied.TrustedUid, FileId: copied.FileId, CauseId: causeID, RemovesOnlyReaders: true}
	if !copied.IsTreeMember { // a shard lists those without the index, and so also before all its replicas know this field
		command.Copy = &api.SeparatedCopy{Copy: copied, DocumentDirectoryIds: documentDirectoryIDs}
	}
	return command
}
