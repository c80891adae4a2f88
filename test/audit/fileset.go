package main

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// A file set is a shapefile, a file geodatabase or a shared model. Its state is the content IDs of its members, separated by commas.
const (
	setDirectory = "sets"
	setCount     = 48
)

var (
	shapefileSuffixes   = []string{".shp", ".shx", ".dbf"}
	geodatabaseSuffixes = []string{".gdb/a00000001.gdbtable", ".gdb/a00000001.gdbtablx", ".gdb/a00000002.gdbtable"}
	// The directories are in different shards, so the hub stages a save of several members.
	nestedSuffixes = []string{".gdb/a00000001.gdbtable", ".gdb/north/a00000002.gdbtable", ".gdb/south/a00000003.gdbtable"}
	modelSuffixes  = []string{".rvt", "_backup/eperms.dat", "_backup/history.dat"}
)

// getMemberSuffixes accepts the stem of a set or of its copy, or the path of a member.
func getMemberSuffixes(stem string) []string {
	switch {
	case strings.HasPrefix(stem, setDirectory+"/parcels"):
		return geodatabaseSuffixes
	case strings.HasPrefix(stem, setDirectory+"/survey"):
		return nestedSuffixes
	case strings.HasPrefix(stem, modelPrefix):
		return modelSuffixes
	}
	return shapefileSuffixes
}

func getSetStem(index int) string {
	return fmt.Sprintf("%s/%s%d", setDirectory, []string{"roads", "roads", "parcels", "survey"}[index%4], index)
}

func listSetStems() (stems []string) {
	for index := range setCount {
		stems = append(stems, getSetStem(index))
	}
	for index := range modelCount {
		stems = append(stems, getModelStem(index))
	}
	return stems
}

// editFileSet opens all members with flags, and saves saveCount times. A new set gets all members, any other a random subset.
func (s *session) editFileSet(flags, saveCount int, interval time.Duration) error {
	var handles []file
	suffixes := getMemberSuffixes(s.identity.Path)
	open, state := s.beginEvent(kindSetOpen), make([]string, len(suffixes))
	for _, suffix := range suffixes {
		handle, err := s.openFile(s.identity.Path+suffix, os.O_RDWR|flags)
		if err != nil {
			recordEvent(open, err)
			return err
		}
		defer handle.Close()
		handles = append(handles, handle)
	}
	isNew := flags&os.O_CREATE != 0
	for index, handle := range handles {
		data, err := io.ReadAll(handle)
		if err != nil {
			recordEvent(open, err)
			return err
		}
		var member event
		member.identifyContent(data)
		state[index] = getMemberID(member)
	}
	if open.Content = strings.Join(state, ","); !isNew {
		recordEvent(open, nil)
	}
	for range saveCount {
		time.Sleep(interval/2 + rand.N(interval+1))
		changedIndexes := rand.Perm(len(handles))
		if !isNew {
			changedIndexes = changedIndexes[:1+rand.N(len(handles))]
		}
		if err := s.saveMembers(handles, state, changedIndexes); err != nil {
			return err
		}
	}
	return nil
}

func getMemberID(member event) string {
	if member.Torn {
		return "torn"
	}
	return member.Content
}

// saveMembers overwrites the members at changedIndexes, and updates state.
func (s *session) saveMembers(handles []file, state []string, changedIndexes []int) (err error) {
	e := s.beginEvent(kindSetWrite)
	e.Parent = strings.Join(state, ",")
	for _, index := range changedIndexes {
		state[index] = generateID()
	}
	e.Content = strings.Join(state, ",")
	recordEvent(e, nil)
	for _, index := range changedIndexes {
		member := session{handle: handles[index]}
		data, _ := generateContent(state[index], e.Path+getMemberSuffixes(e.Path)[index], pickSize(s.largePercent))
		if err = member.overwriteFile(data); err != nil {
			break
		}
	}
	e.Kind = kindSetSave
	recordEvent(e, err)
	return err
}

// setChecker has the rules on file sets.
type setChecker struct{ *history }

// indexSetSaves returns a function that finds the save of a state, which may be a part of a save that has failed.
func (c setChecker) indexSetSaves() func(state string) event {
	saves := map[string]event{}
	for _, e := range c.getEvents(kindSetWrite, kindSetSave) {
		saves[e.Content] = e
	}
	return func(state string) event {
		if save, isFound := saves[state]; isFound {
			return save
		}
		for _, save := range saves {
			if (save.Kind == kindSetWrite || save.Error != "") && isPartOfSave(state, save) {
				return save
			}
		}
		return event{}
	}
}

// checkFileSets requires that write-opens, the final members and the copies with one suffix show a state that a program
// has saved, and that every acknowledged save is an ancestor of a final state.
func (c setChecker) checkFileSets(v *verdict) {
	findSave := c.indexSetSaves()
	finalSets, kept := c.getFinalSets(), map[string]bool{}
	for _, e := range slices.Concat(c.getSuccesses(kindSetOpen), finalSets) {
		v.require(findSave(e.Content).Content != "", "a file set has members that no program had together", e)
	}
	for _, e := range finalSets {
		for state := e.Content; state != "" && !kept[state]; state = findSave(state).Parent {
			kept[state] = true
		}
	}
	for _, save := range c.getSuccesses(kindSetSave) {
		v.require(kept[save.Content], "an acknowledged save of a file set is in no set and no copy of a set", save)
	}
}

// checkSetOpens requires that a write-open sees each earlier save of the final set, unless it can continue its office's branch.
func (c setChecker) checkSetOpens(v *verdict) {
	findSave, opens, saves := c.indexSetSaves(), c.getSuccesses(kindSetOpen), c.getEvents(kindSetSave)
	for _, final := range c.getFinalSets() {
		var lineage []event // From the last save to the first.
		indexes := map[string]int{}
		for state := final.Content; state != ""; state = findSave(state).Parent {
			indexes[state], lineage = len(lineage), append(lineage, findSave(state))
		}
		for _, open := range opens {
			if open.Path != final.Path {
				continue
			}
			state := open.Content
			for _, isShared := indexes[state]; !isShared && state != ""; _, isShared = indexes[state] {
				state = findSave(state).Parent
			}
			var missed event
			for _, save := range lineage[:indexes[state]] {
				if save.Kind == kindSetSave && save.Error == "" && save.End < open.Start && !c.faults.mayBePending(save, open) {
					missed = save
				}
			}
			v.require(missed.Content == "" || slices.ContainsFunc(saves, func(own event) bool {
				return own.Path == open.Path && isSameUser(own, open) && own.overlaps(open.Start-c.term, open.Start) && c.faults.mayHaveLostLease(own)
			}), "a write-open of a file set missed an earlier save", open, missed)
		}
	}
}

// isPartOfSave reports whether state has some of the members that save changed, and the others as they were before.
func isPartOfSave(state string, save event) bool {
	before, after := strings.Split(save.Parent, ","), strings.Split(save.Content, ",")
	for index, id := range strings.Split(state, ",") {
		if id != before[index] && id != after[index] {
			return false
		}
	}
	return state != save.Parent
}

// getFinalSets returns the state of each stem in the final tree. A recovery copy holds one member's failed save, and the copy of a
// replaced head one member's version, so neither is a set. Nor is the save of a shared model that only a failed filer had.
func (c setChecker) getFinalSets() (sets []event) {
	states := map[string][]string{}
	for _, entry := range c.getSuccesses(kindEntry) {
		suffixes := getMemberSuffixes(entry.Path)
		index := slices.IndexFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(entry.Path, suffix) })
		if index < 0 || slices.ContainsFunc(c.byKind[kindConflict], func(e event) bool {
			isSalvaged := strings.HasPrefix(e.Path, modelPrefix) && c.faults.hasFault(e.Office, e.Start, e.End, faultFiler)
			return e.Target == entry.Path && (e.Detail == causeRecovery || e.Detail == causeUnseenHead || isSalvaged) && !e.InSet
		}) {
			continue
		}
		stem := strings.TrimSuffix(entry.Path, suffixes[index])
		if states[stem] == nil {
			states[stem] = make([]string, len(suffixes))
		}
		states[stem][index] = cmp.Or(states[stem][index], getMemberID(entry))
	}
	for stem, state := range states {
		sets = append(sets, event{Kind: kindEntry, Path: stem, Content: strings.Join(state, ",")})
	}
	return sets
}
