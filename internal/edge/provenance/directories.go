package provenance

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// A directory can be moved aside for another, whose files then have the same paths. A Record continues across that change,
// because a buffer may be saved to either file. It also keeps its earlier state, by which the moved file is judged.

// maxEarlierDirectories bounds api.ObservedVersions.Earlier.
const maxEarlierDirectories = 4

// SetDirectory precedes an update for the file that has the record's path in directoryID.
func (r Record) SetDirectory(directoryID string) {
	if r.GetDirectoryId() != directoryID && !r.IsEmpty() {
		earlier := r.GetEarlier()
		r.Earlier = nil
		r.Earlier = slices.Insert(earlier[:min(len(earlier), maxEarlierDirectories-1)], 0, proto.CloneOf(r.ObservedVersions))
	}
	r.DirectoryId = directoryID
}

// SelectMoved returns the state of the record that applies to a file in directoryID, which has left the record's path.
// That is its state in that directory, or else the last one outside successorID, which is there now and may be "".
func (r Record) SelectMoved(directoryID, successorID string) Record {
	states := append([]*api.ObservedVersions{r.ObservedVersions}, r.GetEarlier()...)
	index := slices.IndexFunc(states, func(state *api.ObservedVersions) bool { return state.GetDirectoryId() == directoryID })
	if index < 0 {
		index = slices.IndexFunc(states, func(state *api.ObservedVersions) bool {
			return successorID == "" || state.GetDirectoryId() != successorID
		})
	}
	if index < 0 {
		return NewRecord(nil)
	}
	selected := proto.CloneOf(states[index])
	selected.DirectoryId, selected.Earlier = directoryID, nil
	return Record{selected}
}

// mergeDirectories makes the merged knowledge apply to every directory, unless both machines have recorded the same ones.
func (r Record) mergeDirectories(other Record) {
	isEqual := func(a, b *api.ObservedVersions) bool { return proto.Equal(a, b) }
	if r.GetDirectoryId() != other.GetDirectoryId() || !slices.EqualFunc(r.GetEarlier(), other.GetEarlier(), isEqual) {
		r.DirectoryId, r.Earlier = "", nil
	}
}
