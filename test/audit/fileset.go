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

// A file set is a shapefile or a file geodatabase. Its state is the content IDs of its members, separated by commas.
const (
	setDirectory = "sets"
	setCount     = 36
)

var (
	shapefileSuffixes   = []string{".shp", ".shx", ".dbf"}
	geodatabaseSuffixes = []string{".gdb/a00000001.gdbtable", ".gdb/a00000001.gdbtablx", ".gdb/a00000002.gdbtable"}
)

// getMemberSuffixes accepts the stem of a set or of its copy, or the path of a member.
func getMemberSuffixes(stem string) []string {
	if strings.HasPrefix(stem, setDirectory+"/parcels") {
		return geodatabaseSuffixes
	}
	return shapefileSuffixes
}

func getSetStem(index int) string {
	return fmt.Sprintf("%s/%s%d", setDirectory, []string{"roads", "roads", "parcels"}[index%3], index)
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

// checkFileSets requires that write-opens, the final members and the copies with one suffix show a state that a program
// has saved, and that every acknowledged save is an ancestor of a final state.
func (c *checker) checkFileSets(v *verdict) {
	saves := map[string]event{}
	for _, e := range c.getEvents(kindSetWrite, kindSetSave) {
		saves[e.Content] = e
	}
	findSave := func(state string) event {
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
// replaced head one member's version, so neither is a set.
func (c *checker) getFinalSets() (sets []event) {
	states := map[string][]string{}
	for _, entry := range c.getSuccesses(kindEntry) {
		suffixes := getMemberSuffixes(entry.Path)
		index := slices.IndexFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(entry.Path, suffix) })
		if index < 0 || slices.ContainsFunc(c.byKind[kindConflict], func(e event) bool {
			return e.Target == entry.Path && (e.Detail == causeRecovery || e.Detail == causeUnseenHead) && !e.InSet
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
