package lineage

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access"
)

// LimitVersions returns the limits of each of versions.
func (w *Walker) LimitVersions(versions []*api.VersionRef) ([]*api.VersionLimits, *api.HubError) {
	return evaluateAll(w, versions, w.limitVersion)
}

func (w *Walker) limitVersion(version *api.VersionRef) *api.VersionLimits {
	limits, start := &api.VersionLimits{}, newVersionVisit(version)
	addKey := func(key *api.Key) {
		if !slices.ContainsFunc(limits.PresentKeys, func(other *api.Key) bool { return proto.Equal(key, other) }) {
			limits.PresentKeys = append(limits.PresentKeys, key)
		}
	}
	addAncestors := func(directoryID string) {
		states := w.listAncestors(directoryID, getPresentState)
		limits.Directories = appendDirectoryLimits(limits.Directories, states)
		for _, state := range states {
			addKey(state.Key)
		}
	}
	addKey(version.Key)
	addAncestors(version.Key.DirectoryId)
	own := w.getTrace(start)
	if own == nil {
		return nil
	}
	documents := append([]*api.NameVisit{start}, own.Sources...)
	for index := 0; index < len(documents); index++ {
		if len(documents) > maxVisits || !w.followDocument(documents[index], func(branch *api.Branch, trace *api.NameTrace) bool {
			for _, limit := range trace.Limits {
				limits.Files = access.AppendLimit(limits.Files, limit)
			}
			key := branch.Visit.Key
			if !trace.Exists && ((branch.Visit.Move.GetIsBackup() || trace.IsDiscarded) && branch.IsFork || len(trace.Limits) == 0) {
				return true
			}
			if addAncestors(key.DirectoryId); !trace.EndsHere {
				return true
			}
			addKey(key)
			for _, successorID := range w.listSuccessors(key.DirectoryId) { // a restore puts the document there
				next := &api.NameVisit{Key: &api.Key{DirectoryId: successorID, Name: key.Name}}
				if !slices.ContainsFunc(documents, func(other *api.NameVisit) bool { return proto.Equal(next, other) }) {
					documents = append(documents, next)
				}
			}
			return true
		}) {
			return &api.VersionLimits{Files: []*api.Inode{{Kind: api.Kind_KIND_FILE}, newClosedDirectory()}, Directories: []*api.Inode{newClosedDirectory()}}
		}
	}
	if own.DirectoryId != "" { // a directory continues by its ID
		if states := w.listAncestors(own.DirectoryId, getPresentState); len(states) > 0 {
			limits.Files = access.AppendLimit(limits.Files, states[0].Inode)
			addKey(states[0].Key)
			addAncestors(states[0].Key.DirectoryId)
		}
	}
	if own.VisibleCopy != nil {
		states, keys := w.locateOriginal(own.VisibleCopy)
		for _, shared := range w.listAncestors(version.Key.DirectoryId, getPresentState) {
			states = slices.DeleteFunc(states, func(state *api.Entry) bool { return proto.Equal(state.Key, shared.Key) })
		}
		limits.OriginalDirectories = slices.DeleteFunc(appendDirectoryLimits(nil, states), isClosedDirectory)
		for _, directory := range limits.OriginalDirectories {
			limits.Directories = access.AppendDirectoryLimit(limits.Directories, directory)
		}
		for _, key := range keys {
			addKey(key)
		}
	}
	if own.EndTime != 0 {
		limits.StartDirectories = w.listPastLimits(version.Key.DirectoryId, own.StartTime, own.StartSaveTime)
		limits.EndDirectories = w.listPastLimits(version.Key.DirectoryId, own.EndTime, own.EndSaveTime)
	}
	return limits
}

// locateOriginal returns the present states of the directories above the original of copied, and the keys of those and of the original.
// It omits an original that has been deleted, and the previous versions that saves have moved away.
func (w *Walker) locateOriginal(copied *api.CopyVisit) (states []*api.Entry, keys []*api.Key) {
	addDirectory := func(directoryID string) {
		if ancestors := w.listAncestors(directoryID, getPresentState); w.links[directoryID].GetRemovedDirectory() == nil {
			states = append(states, ancestors...)
		}
	}
	if copied.StreamDirectoryId != "" { // the copy's own permissions follow those of that directory
		addDirectory(copied.StreamDirectoryId)
		states = states[min(1, len(states)):]
	} else {
		if directoryID := copied.Original.Key.DirectoryId; directoryID != copied.Copy.DirectoryId { // the original may lack this member
			addDirectory(directoryID)
		}
		w.followDocument(copied.Original, func(branch *api.Branch, trace *api.NameTrace) bool {
			if branch.IsFork {
				return false
			}
			if trace.Exists {
				addDirectory(branch.Visit.Key.DirectoryId)
				keys = append(keys, branch.Visit.Key)
			}
			return true
		})
	}
	for _, state := range states {
		keys = append(keys, state.Key)
	}
	return states, keys
}
