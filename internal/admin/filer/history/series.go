package history

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// A copy or an import commits the members of a file set one after another, so the set may be incomplete at the commit of one
// of its versions. The restoration of that version takes the other members from the end of that series of commits.

const (
	// maxSeriesGap bounds the time between two commits of a series that replaces files.
	maxSeriesGap = time.Minute
	// A series that replaces files takes at most one in minLifetimeRatio of the time for which the version was the head.
	minLifetimeRatio = 10
)

// memberChange is a commit of a member of a file set.
type memberChange struct {
	commitTime int64
	isAddition bool // it creates a member that is no journal, or fills its first, empty version
}

// FindSeriesEnd returns the commit time of the last change in the series of version, which was then still the head.
// readMembers returns the files that its set had at a time.
func (h *Reader) FindSeriesEnd(version *api.Entry, readMembers func(wallTime int64) ([]*api.Entry, error)) (int64, error) {
	startTime, endTime := version.GetCommitTime(), time.Now().UnixNano()
	versions, err := h.ReadVersions(version.GetKey(), 0, MaxLength)
	if err != nil {
		return 0, err
	}
	for _, later := range versions {
		if later.GetVersionNumber() > version.GetVersionNumber() && !namespace.HaveSameContents(later.GetInode(), version.GetInode()) {
			endTime = later.GetCommitTime()
		}
	}
	if endTime <= startTime {
		return startTime, nil
	}
	key := namespace.DecodeKey(version.GetKey())
	members, err := readMembers(endTime - 1)
	if err != nil {
		return 0, err
	}
	var reads errgroup.Group
	reads.SetLimit(MaxConcurrentReads)
	changes := make([][]memberChange, len(members))
	for index, member := range members {
		if name := member.GetKey().GetName(); member.GetCommitTime() > startTime && namespace.DecodeKey(member.GetKey()) != key &&
			!h.view.IsCompanion(name, key.Name) && !namespace.IsSharedMemoryName(name) {
			reads.Go(func() (err error) {
				changes[index], err = h.listMemberChanges(member, startTime)
				return err
			})
		}
	}
	err = reads.Wait()
	return selectSeriesEnd(slices.Concat(changes...), startTime, endTime), err
}

// listMemberChanges returns the changes of contents that the name of last has had after startTime, up to last.
func (h *Reader) listMemberChanges(last *api.Entry, startTime int64) (changes []memberChange, err error) {
	versions, err := h.ReadVersions(last.GetKey(), last.GetVersionNumber()+1, MaxLength)
	var previous *api.Inode
	isEmpty := true // since its creation
	for _, version := range slices.Backward(versions) {
		inode := version.GetInode()
		if version.GetCommitTime() > startTime && !namespace.HaveSameContents(previous, inode) {
			changes = append(changes, memberChange{version.GetCommitTime(), isEmpty && inode != nil && !namespace.IsJournalName(last.GetKey().GetName())})
		}
		previous, isEmpty = inode, inode == nil || isEmpty && inode.GetContent().GetSize() == 0
	}
	return changes, err
}

// selectSeriesEnd returns the time of the last of changes that continues the series of a version, which was the head from startTime
// to endTime. A commit continues it if it only adds members, or if it follows the one before closely.
func selectSeriesEnd(changes []memberChange, startTime, endTime int64) int64 {
	slices.SortFunc(changes, func(first, second memberChange) int { return cmp.Compare(first.commitTime, second.commitTime) })
	previousTime, seriesEnd := startTime, startTime
	for _, change := range changes {
		if change.commitTime > seriesEnd {
			previousTime, seriesEnd = seriesEnd, change.commitTime
		}
		isClose := time.Duration(seriesEnd-previousTime) <= maxSeriesGap && seriesEnd-startTime <= (endTime-startTime)/minLifetimeRatio
		if !change.isAddition && !isClose {
			return previousTime
		}
	}
	return seriesEnd
}
