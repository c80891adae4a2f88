package lineage

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// PlanCopyRestrictions returns the commands that keep conflict copies within the later permissions of their documents.
// It covers the copies of each document whose permissions one of changes has set, also those under its former names,
// and of the others only those with a key in newCopies.
func (w *Walker) PlanCopyRestrictions(changes []*api.Mutation, newCopies []namespace.Key) ([]*api.RestrictCommand, *api.HubError) {
	plans, err := evaluateAll(w, changes, func(m *api.Mutation) (commands []*api.RestrictCommand) {
		keys := []namespace.Key{namespace.DecodeKey(m.Key)}
		for index := 0; index < min(len(keys), maxVisits); index++ {
			trace := w.getTrace(&api.NameVisit{Key: keys[index].Encode(), IsBackward: true})
			for _, copied := range trace.GetCopies() {
				if command := w.planCopyRestriction(m, copied, slices.Contains(newCopies, namespace.DecodeKey(copied.Copy))); command != nil {
					commands = append(commands, command)
				}
			}
			for _, former := range trace.GetFormerKeys() {
				if key := namespace.DecodeKey(former); m.ChangesPermissions && !slices.Contains(keys, key) {
					keys = append(keys, key)
				}
			}
		}
		return commands
	})
	return slices.Concat(plans...), err
}

func (w *Walker) planCopyRestriction(m *api.Mutation, copied *api.CopyVisit, isNew bool) *api.RestrictCommand {
	if !isNew && !m.ChangesPermissions || copied.CollisionOffice != "" && (isNew || copied.CollisionOffice != m.User.GetOffice()) {
		return nil
	}
	if isDirectory := namespace.IsDirectory(m.Inode); isDirectory || copied.StreamDirectoryId != "" {
		if !isDirectory || copied.StreamDirectoryId != m.Inode.FileId {
			return nil
		}
		return newCopyRestriction(m, copied, access.AppendLimit(nil, state.NewStreamFile(m.Inode)))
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
	if limits == nil {
		return nil
	}
	return newCopyRestriction(m, copied, limits)
}

func newCopyRestriction(m *api.Mutation, copied *api.CopyVisit, limits []*api.Inode) *api.RestrictCommand {
	return &api.RestrictCommand{
		Key: copied.Copy, Limits: limits, TrustedUid: copied.TrustedUid, FileId: copied.FileId, CauseId: m.VersionId, RemovesOnlyReaders: true,
	}
}
