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
	for _, source := range own.Sources {
		if source.Start != api.NameVisit_VERSION || source.Key.DirectoryId == version.Key.DirectoryId {
			continue
		}
		// The original of a deleted member of a copy may have no later version whose trace would name its directory.
		for _, directoryID := range w.listDirectoryAndSuccessors(source.Key.DirectoryId) {
			states := w.listAncestors(directoryID, getPresentState)
			for _, directory := range slices.DeleteFunc(appendDirectoryLimits(nil, states), isClosedDirectory) {
				limits.Directories = access.AppendDirectoryLimit(limits.Directories, directory)
			}
			for _, state := range states {
				addKey(state.Key)
			}
			if directoryID != source.Key.DirectoryId {
				documents = append(documents, &api.NameVisit{Key: &api.Key{DirectoryId: directoryID, Name: source.Key.Name}})
			}
		}
	}
	for index := 0; index < len(documents); index++ {
		if len(documents) > maxVisits || !w.followDocument(documents[index], func(branch *api.Branch, trace *api.NameTrace) bool {
			for _, limit := range trace.Limits {
				limits.Files = access.AppendLimit(limits.Files, limit)
			}
			key := branch.Visit.Key
			if isTransient(branch, trace) {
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
			return &api.VersionLimits{
				Files: []*api.Inode{{Kind: api.Kind_KIND_FILE}, newClosedDirectory()}, Directories: []*api.Inode{newClosedDirectory()},
				PresentKeys: limits.PresentKeys,
			}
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
		files, states, keys := w.locateOriginal(own.VisibleCopy)
		limits.OriginalFiles = files
		for _, file := range files {
			limits.Files = access.AppendLimit(limits.Files, file)
		}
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
		startStates := w.listHistoricalStates(version.Key.DirectoryId, own.StartTime, own.StartSaveTime)
		endStates := w.listHistoricalStates(version.Key.DirectoryId, own.EndTime, own.EndSaveTime)
		limits.StartDirectories, limits.EndDirectories = appendDirectoryLimits(nil, startStates), appendDirectoryLimits(nil, endStates)
		// A former ancestor contained the version at its start and at its end. An office applies the exclusions of shares to it.
		for _, state := range startStates {
			isInParent := func(key *api.Key) bool { return key.DirectoryId == state.Key.DirectoryId }
			if !slices.ContainsFunc(limits.PresentKeys, isInParent) && slices.ContainsFunc(endStates, func(end *api.Entry) bool { return isInParent(end.Key) }) {
				addKey(&api.Key{DirectoryId: state.Key.DirectoryId})
			}
		}
	}
	return limits
}

// listDirectoryAndSuccessors returns directoryID, and the directories that have had its path since its removal.
func (w *Walker) listDirectoryAndSuccessors(directoryID string) []string {
	w.listAncestors(directoryID, getPresentState) // fetches the links that listSuccessors reads
	return append([]string{directoryID}, w.listSuccessors(directoryID)...)
}

// isTransient reports whether a document has only passed through the name of trace, or a save has deleted its previous version there.
func isTransient(branch *api.Branch, trace *api.NameTrace) bool {
	return !trace.Exists && ((branch.Visit.Move.GetIsBackup() || trace.IsDiscarded) && branch.IsFork || len(trace.Limits) == 0)
}

// locateOriginal returns the last permissions of the original of copied and of the later files under its name, the present states
// of the directories above them, and the keys of all these. A deleted file keeps its last directory. Once the original is deleted,
// as by a save, the later files stand for it wherever they have moved.
func (w *Walker) locateOriginal(copied *api.CopyVisit) (files []*api.Inode, states []*api.Entry, keys []*api.Key) {
	addDirectory := func(directoryID string) { states = append(states, w.listAncestors(directoryID, getPresentState)...) }
	if copied.StreamDirectoryId != "" { // the copy's own permissions follow those of that directory
		addDirectory(copied.StreamDirectoryId)
		states = states[min(1, len(states)):]
	} else {
		key, documents := copied.Original.Key, []*api.NameVisit{copied.Original}
		if key.DirectoryId != copied.Copy.DirectoryId { // the original may lack this member, and a save may replace its directory
			for _, directoryID := range w.listDirectoryAndSuccessors(key.DirectoryId) {
				if addDirectory(directoryID); directoryID != key.DirectoryId {
					documents = append(documents, &api.NameVisit{Key: &api.Key{DirectoryId: directoryID, Name: key.Name}})
				}
			}
		}
		fileID := w.getTrace(copied.Original).GetFileId()
		isOriginal := func(file *api.Inode) bool { return fileID == "" || file.FileId == fileID }
		isPresent := w.containsFile(copied.Original, fileID)
		addLimits := func(branch *api.Branch, trace *api.NameTrace) bool {
			if isPresent && branch.IsFork && !slices.ContainsFunc(trace.Limits, isOriginal) { // another file has left the name, where the document stays
				return true
			}
			for _, limit := range trace.Limits {
				if limit.Kind == api.Kind_KIND_FILE {
					files = access.AppendLimit(files, limit)
				}
			}
			if !isTransient(branch, trace) && (trace.EndsHere || len(trace.Branches) == 0) {
				addDirectory(branch.Visit.Key.DirectoryId)
				keys = append(keys, branch.Visit.Key)
			}
			return true
		}
		if slices.ContainsFunc(documents, func(document *api.NameVisit) bool { return !w.followDocument(document, addLimits) }) {
			files = append(files, &api.Inode{Kind: api.Kind_KIND_FILE})
		}
	}
	for _, state := range states {
		keys = append(keys, state.Key)
	}
	return files, states, keys
}

// containsFile reports whether the file with fileID exists under one of the names that the document of start has reached.
func (w *Walker) containsFile(start *api.NameVisit, fileID string) (isPresent bool) {
	w.followDocument(start, func(_ *api.Branch, trace *api.NameTrace) bool {
		isPresent = isPresent || trace.Exists && trace.PresentFileId == fileID
		return true
	})
	return isPresent
}
