package lineage

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// maxSuccessors bounds the later directories, the newest ones, that stand for a removed one.
const maxSuccessors = 64

// directory has the names and permissions that a directory has had, each in an entry with the time from which it had them.
type directory struct {
	states  []*api.Entry // oldest first
	present *api.Entry   // or the last one, if the directory has been removed
}

// newClosedDirectory returns permissions that admit only root.
func newClosedDirectory() *api.Inode { return &api.Inode{Kind: api.Kind_KIND_DIRECTORY} }

func (w *Walker) fetchLinks() *api.HubError {
	links, err := w.router.FindLastLinks(w.missingDirectoryIDs, w.deadline-w.scheduler.Now())
	if err != nil {
		return err
	}
	for _, directoryID := range w.missingDirectoryIDs {
		w.isLinkFetched[directoryID] = true
	}
	for directoryID, link := range links {
		w.links[directoryID], w.isLinkFetched[directoryID] = link, true
	}
	w.missingDirectoryIDs = nil
	return nil
}

// getDirectory returns nil if a part of the directory's past has yet to be fetched.
func (w *Walker) getDirectory(directoryID string) *directory {
	if known := w.directories[directoryID]; known != nil {
		return known
	}
	key, link := namespace.RootKey, w.links[directoryID]
	last := &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Mode: 0o777} // of a root that nobody has changed
	switch {
	case directoryID == namespace.RootID:
	case !w.isLinkFetched[directoryID]:
		w.missingDirectoryIDs, w.missCount = append(w.missingDirectoryIDs, directoryID), w.missCount+1
		return nil
	case link == nil:
		return &directory{present: &api.Entry{Key: key.Encode(), Inode: newClosedDirectory()}}
	default:
		key, last = namespace.NewKey(link.ParentId, link.Spelling), cmp.Or(link.RemovedDirectory, newClosedDirectory())
	}
	found, missCount := &directory{present: &api.Entry{Key: key.Encode(), Inode: last}}, w.missCount
	if directoryID == namespace.RootID {
		found.states = []*api.Entry{found.present}
	}
	for keys, index := []namespace.Key{key}, 0; index < min(len(keys), maxVisits); index++ {
		trace := w.getTrace(&api.NameVisit{Key: keys[index].Encode(), Start: api.NameVisit_DIRECTORY, DirectoryId: directoryID})
		if states := trace.GetStates(); index == 0 && len(states) > 0 {
			found.present = states[len(states)-1]
		}
		found.states = append(found.states, trace.GetStates()...)
		for _, former := range trace.GetFormerKeys() {
			if formerKey := namespace.DecodeKey(former); !slices.Contains(keys, formerKey) {
				keys = append(keys, formerKey)
			}
		}
	}
	if w.missCount != missCount {
		return nil
	}
	slices.SortStableFunc(found.states, func(first, second *api.Entry) int { return cmp.Compare(first.CommitTime, second.CommitTime) })
	w.directories[directoryID] = found
	return found
}

func getPresentState(d *directory) *api.Entry { return d.present }

// findState returns the last of the first states for which isEarlier is true, or the first known one if there is none.
func (d *directory) findState(isEarlier func(*api.Entry) bool) *api.Entry {
	if len(d.states) == 0 {
		return d.present
	}
	index := 0
	for index+1 < len(d.states) && isEarlier(d.states[index+1]) {
		index++
	}
	return d.states[index]
}

// listHistoricalStates returns the states of a directory and of its ancestors when a change in it was committed, and when that
// was saved. An office does not commit its changes in the order of their saves. A saveTime of 0 is unknown.
func (w *Walker) listHistoricalStates(directoryID string, commitTime, saveTime int64) (states []*api.Entry) {
	wasCommitted := func(state *api.Entry) bool { return state.CommitTime <= commitTime }
	wasSaved := func(state *api.Entry) bool {
		return wasCommitted(state) && (saveTime == 0 || state.SaveTime <= saveTime)
	}
	for _, isEarlier := range []func(*api.Entry) bool{wasCommitted, wasSaved} {
		states = append(states, w.listAncestors(directoryID, func(d *directory) *api.Entry { return d.findState(isEarlier) })...)
	}
	return states
}

// listAncestors returns the selected states of a directory and of its ancestors, up to the root.
func (w *Walker) listAncestors(directoryID string, selectState func(*directory) *api.Entry) (states []*api.Entry) {
	// The names of directories that were read during their moves can form a cycle that never existed.
	for isSeen := map[string]bool{namespace.RootKey.DirectoryID: true}; !isSeen[directoryID]; {
		isSeen[directoryID] = true
		found := w.getDirectory(directoryID)
		if found != nil {
			states = append(states, selectState(found))
			directoryID = states[len(states)-1].Key.DirectoryId
		} else if link := w.links[directoryID]; link != nil { // the parent is probably needed, and can be fetched in the same round
			directoryID = link.ParentId
		}
	}
	return states
}

// listSuccessors returns the directories that have had the path of a removed directory since.
func (w *Walker) listSuccessors(directoryID string) (successorIDs []string) {
	ancestorIDs := w.links.ListAncestors(directoryID)
	for _, ancestorID := range slices.Backward(ancestorIDs) {
		link, parentIDs := w.links[ancestorID], successorIDs
		if successorIDs = nil; link.GetRemovedDirectory() == nil {
			continue
		}
		for _, parentID := range append(parentIDs, link.ParentId) {
			visit := &api.NameVisit{Key: namespace.NewKey(parentID, link.Spelling).Encode(), Start: api.NameVisit_DIRECTORY, DirectoryId: ancestorID}
			successorIDs = append(successorIDs, w.getTrace(visit).GetLaterDirectoryIds()...)
		}
		successorIDs = successorIDs[max(0, len(successorIDs)-maxSuccessors):]
	}
	return successorIDs
}

func appendDirectoryLimits(limits []*api.Inode, states []*api.Entry) []*api.Inode {
	for _, state := range states {
		limits = access.AppendDirectoryLimit(limits, state.Inode)
	}
	return limits
}

// ReadPermissions returns the present permissions of each directory, or the last ones of a removed directory.
func (w *Walker) ReadPermissions(directoryIDs []string) ([]*api.Inode, *api.HubError) {
	return evaluateAll(w, directoryIDs, func(directoryID string) *api.Inode {
		if found := w.getDirectory(directoryID); found != nil {
			return access.ExtractPermissions(found.present.Inode)
		}
		return nil
	})
}

// ReadPathLimits returns the present limits of a directory and of its ancestors.
func (w *Walker) ReadPathLimits(directoryID string) ([]*api.Inode, *api.HubError) {
	limits, err := evaluateAll(w, []string{directoryID}, func(directoryID string) []*api.Inode {
		return appendDirectoryLimits(nil, w.listAncestors(directoryID, getPresentState))
	})
	return slices.Concat(limits...), err
}

// ReadEnforcedLimits is ReadPathLimits without the limit that stands for a directory with no link yet, which may get any permissions.
func (w *Walker) ReadEnforcedLimits(directoryID string) ([]*api.Inode, *api.HubError) {
	limits, err := w.ReadPathLimits(directoryID)
	return slices.DeleteFunc(limits, isClosedDirectory), err
}

func isClosedDirectory(limit *api.Inode) bool {
	return access.HaveEqualPermissions(limit, newClosedDirectory())
}
