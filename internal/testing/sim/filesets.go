package sim

// After a lost lease, a file set is applied whole or kept whole.

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/dev/editor/program"
)

const fileSetStem = "roads"

// fileSet is a data set whose members depend on each other. Each save of a member derives from the whole set.
type fileSet struct {
	program.SetFormat
	stem string
}

// setState has the save in each member, or nil for an absent one.
type setState []*save

func (state setState) findNewest() (newest *save) {
	for _, member := range state {
		if newest == nil || member != nil && member.id > newest.id {
			newest = member
		}
	}
	return newest
}

// isMixed reports whether no program has ever had the members of state together.
func (set *fileSet) isMixed(state setState) bool {
	return !program.IsSameSet(set.SetFormat, state, state.findNewest().setState)
}

func (c *client) createFileSet(set *fileSet) error {
	state := make(setState, len(set.Extensions))
	for index, extension := range set.Extensions {
		if set.IsJournal(index) {
			continue
		}
		if err := c.saveMember(set, state, index, func(data []byte) error { return c.writeNewFile(set.stem+extension, data) }); err != nil {
			return err
		}
	}
	return nil
}

// saveMember updates state.
func (c *client) saveMember(set *fileSet, state setState, index int, write func([]byte) error) error {
	saved := c.beginSave(set.stem+set.Extensions[index], state.findNewest())
	saved.isNewJournal = set.IsJournal(index) && len(c.files) <= index
	state[index] = saved
	saved.setState = slices.Clone(state)
	err := write([]byte(saved.formatData()))
	if saved.hasFailed = err != nil; err == nil {
		c.simulation.acknowledgeSave(saved)
	}
	return err
}

func (c *client) editFileSet(set *fileSet) error {
	startTime := c.simulation.world.Now()
	opened, contents, err := program.OpenFileSet(c, set.stem, set.SetFormat)
	if err != nil {
		return err
	}
	state := make(setState, len(contents))
	for index, data := range contents {
		if data != nil {
			state[index] = c.checkIsWhole(set.stem+set.Extensions[index], string(data))
		}
	}
	if set.isMixed(state) {
		if c.office.getLeaseRiskTime() < startTime { // otherwise the lease of one member may have ended before the next was opened
			c.simulation.fail("mixed-set", "%s opened %s for writing and got %v, but the newest member was saved beside %v", c, set.stem, state, state.findNewest().setState)
		}
		return opened.Close()
	}
	if newest := state.findNewest(); newest.isContinued && c.office.getLeaseRiskTime() < startTime {
		c.simulation.fail("separated-set", "%s opened %s for writing and got %v, without the member that was saved together with the newest", c, set.stem, state)
	}
	for count := c.simulation.random.IntN(4); count > 0 && err == nil; count-- {
		if c.think(); !c.isDisconnected {
			var previous *save
			err = opened.Save(c.simulation.random, func(index int, write func([]byte) error) error {
				c.pause()
				err := c.saveMember(set, state, index, write)
				state[index].openTime = startTime
				if previous != nil {
					previous.isContinued = err == nil && previous.acknowledgeTime == state[index].startTime
				}
				previous = state[index]
				return err
			})
		}
	}
	return errors.Join(err, opened.Close())
}

// checkFileSet requires that the heads, and the copies with each suffix, are a set that a program has had.
// A hidden copy may also be a single file.
func (s *simulation) checkFileSet(final *finalState, set *fileSet) {
	stems, savesByName := []string{set.stem}, map[string]*save{}
	for _, conflict := range final.conflicts {
		name := strings.TrimPrefix(conflict.GetCopyPath(), "/")
		if !strings.HasPrefix(name, set.stem) || conflict.GetCause() == api.Conflict_RECOVERY {
			continue
		}
		if conflict.GetApplied() {
			latest, _ := final.getCopy(conflict)
			savesByName[name] = s.findSave(latest)
		}
		if !conflict.GetApplied() || conflict.GetSetId() != "" || isBesideDatabase(final, conflict) {
			stems = append(stems, strings.TrimSuffix(name, path.Ext(name)))
		}
	}
	for _, stem := range stems {
		state := make(setState, len(set.Extensions))
		for index, extension := range set.Extensions {
			state[index] = cmp.Or(savesByName[stem+extension], s.history.parseSave(final.files[stem+extension]))
		}
		if state.findNewest() == nil || set.isMixed(state) {
			s.fail(map[bool]string{true: "mixed-set", false: "incomplete-set-copy"}[stem == set.stem], "%s has the members %v, which no program has had together", stem, state)
		}
		if stem == set.stem && state.findNewest().isContinued {
			s.fail("separated-set", "%s has the members %v, without the member that was saved together with the newest", stem, state)
		}
	}
}
