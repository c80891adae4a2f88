package restore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// Files with one stem may be unrelated. They depend on each other if one save has changed them. A common commit is no proof
// of that, because an office commits its whole backlog of a stem together. Each version records its client, and a save has only one.

const (
	// maxMemberGap bounds the pause between two members of one save, without the time that it takes to write the second.
	maxMemberGap = 3 * time.Second
	// minWriteRate, in bytes per second, bounds that time.
	minWriteRate = 1 << 20
	// maxHoldTime is the longest time for which a connected office delays a member for the next one.
	maxHoldTime = 30 * time.Second
)

// loadChanges finds the versions after wallTime that created, deleted or saved member, under any of its names.
func (r *restoration) loadChanges(directory *share.Location, member *relative, wallTime int64) error {
	target, err := r.view.LocateChild(directory, member.spelling)
	if err != nil {
		return err
	}
	lineage, err := r.history.ReadLineage(target, history.MaxLength)
	if err != nil {
		return err
	}
	// A file that is renamed onto another is compared with that, and otherwise with its former name.
	var last *api.Entry
	lastByName := map[namespace.Key]*api.Entry{}
	for _, past := range slices.Backward(lineage) {
		version, key := past.Entry, namespace.DecodeKey(past.GetKey())
		if version.GetInode() == nil && version.GetRenamedTo() != nil {
			continue
		}
		previous := last
		if lastByName[key].GetInode() != nil {
			previous = lastByName[key]
		}
		if version.GetCommitTime() > wallTime && (version.GetInode() == nil || version.GetInode().GetContentId() != previous.GetInode().GetContentId()) {
			member.changes = append(member.changes, version)
		}
		last, lastByName[key] = version, version
	}
	if err := r.dropUndoneDeletions(member, lineage); err != nil {
		return err
	}
	if err := r.addDirectoryReplacements(directory, member, lineage, wallTime); err != nil {
		return err
	}
	if member.formerKey.Name == "" || member.formerKey == namespace.DecodeKey(target.GetKey()) {
		return nil
	}
	versions, err := r.history.ReadVersions(member.formerKey.Encode(), 0, history.MaxLength) // it may have been deleted before its set moved
	for _, version := range versions {
		if version.GetCommitTime() > wallTime && version.GetInode() == nil && version.GetRenamedTo() == nil {
			member.changes = append(member.changes, version)
		}
	}
	return err
}

// addDirectoryReplacements adds a change to member for each time after wallTime at which a directory has left the path of
// directory, if the member left with it or was waiting in a later one. That changes the path without a commit of the file.
func (r *restoration) addDirectoryReplacements(directory *share.Location, member *relative, lineage []history.HistoricalVersion, wallTime int64) error {
	directories, err := r.history.ListDirectories(directory)
	for index, former := range directories {
		hadFile := func(holder history.HistoricalDirectory) bool {
			last := slices.IndexFunc(lineage, func(past history.HistoricalVersion) bool {
				return past.GetCommitTime() <= former.EndTime && namespace.DecodeKey(past.GetKey()) == namespace.NewKey(holder.ID, member.spelling)
			})
			return last >= 0 && lineage[last].GetInode() != nil
		}
		if index > 0 && former.EndTime > wallTime && slices.ContainsFunc(directories[:index+1], hadFile) {
			member.changes = append(member.changes, &api.Entry{CommitTime: former.EndTime, SaveTime: former.EndTime})
		}
	}
	return err
}

// dropUndoneDeletions removes from the changes of member each deletion after which the same bytes were put back, and that
// creation. The deletion and the restoration of a directory's files thus link none of them.
func (r *restoration) dropUndoneDeletions(member *relative, lineage []history.HistoricalVersion) error {
	for index := 1; index+1 < len(lineage) && !namespace.HasMultiFileSuffix(namespace.FoldName(member.spelling)); index++ {
		creation, deletion, deleted := lineage[index-1].Entry, lineage[index].Entry, lineage[index+1].Entry
		if deletion.GetInode() != nil || !slices.Contains(member.changes, deletion) || creation.GetInode() == nil || deleted.GetInode() == nil ||
			creation.GetInode().GetContent().GetSize() != deleted.GetInode().GetContent().GetSize() {
			continue
		}
		var contents []*api.Content
		for _, version := range []*api.Entry{deleted, creation} {
			whole, err := r.history.ReadChunks(version)
			if err != nil {
				return err
			}
			contents = append(contents, whole.GetInode().GetContent())
		}
		if proto.Equal(contents[0], contents[1]) {
			member.changes = slices.DeleteFunc(member.changes, func(change *api.Entry) bool { return change == deletion || change == creation })
		}
	}
	return nil
}

// selectDependent returns start, and the names of relatives that a chain of common saves and journals links to it.
func selectDependent(relatives map[string]*relative, start string) []string {
	selected, candidates := []string{start}, slices.Sorted(maps.Keys(relatives))
	for index := 0; index < len(selected); index++ {
		name := selected[index]
		for _, other := range candidates {
			isDatabase := relatives[other].past != nil && slices.Contains(namespace.ListJournalNames(other), name)
			if !slices.Contains(selected, other) && (isDatabase || slices.Contains(namespace.ListJournalNames(name), other) ||
				haveCommonSave(relatives[name], relatives[other])) {
				selected = append(selected, other)
			}
		}
	}
	return selected
}

// haveCommonSave reports whether one save has changed both selected and other. If retention has removed the first changes
// of other, it reports whether they are one document that was edited while those were made.
func haveCommonSave(selected, other *relative) bool {
	isOneFormat := namespace.HasMultiFileSuffix(namespace.FoldName(selected.spelling)) && namespace.HasMultiFileSuffix(namespace.FoldName(other.spelling))
	if other.past.GetExpired() && len(selected.changes) > 0 && len(other.changes) > 0 && findFirstCommitTime(selected.changes) <= findFirstCommitTime(other.changes) &&
		(isOneFormat || other.past.GetCommitTime() == selected.past.GetCommitTime()) {
		return true
	}
	byCommitTime := map[int64][]*api.Entry{}
	for _, change := range selected.changes {
		byCommitTime[change.GetCommitTime()] = append(byCommitTime[change.GetCommitTime()], change)
	}
	return slices.ContainsFunc(other.changes, func(second *api.Entry) bool {
		return slices.ContainsFunc(byCommitTime[second.GetCommitTime()], func(first *api.Entry) bool {
			return first.GetUser().GetUid() == second.GetUser().GetUid() && (isOneFormat || first.GetClient() == second.GetClient() && areConsecutive(first, second))
		})
	})
}

func findFirstCommitTime(changes []*api.Entry) int64 {
	return slices.MinFunc(changes, func(first, second *api.Entry) int { return cmp.Compare(first.GetCommitTime(), second.GetCommitTime()) }).GetCommitTime()
}

// areConsecutive reports whether one of two versions of a commit was written right after the other, or the office has held back
// the first for the second, as it does while that is being written.
func areConsecutive(first, second *api.Entry) bool {
	if first.GetSaveTime() > second.GetSaveTime() {
		first, second = second, first
	}
	writeTime := time.Duration(second.GetInode().GetContent().GetSize()/minWriteRate) * time.Second
	gap, commitDelay := time.Duration(second.GetSaveTime()-first.GetSaveTime()), time.Duration(second.GetCommitTime()-second.GetSaveTime())
	return gap <= maxMemberGap+writeTime || gap <= maxHoldTime && commitDelay <= maxMemberGap+writeTime
}
