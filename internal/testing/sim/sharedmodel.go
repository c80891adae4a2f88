package sim

// The participants of a shared set see one server: a hold reads the latest changes, and no state has a change without those that it saw.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/dev/editor/program"
)

const (
	sharedModelActivity = "shared-model"
	modelStem, modelLog = "a/Tower", "_backup/Tower.slog"
)

// The members that a participant overwrites, as indexes of modelSuffixes.
const (
	modelPrimary = iota
	modelOwners
	modelHistory
)

var modelSuffixes = [...]string{".rvt", "_backup/eperms.dat", "_backup/history.dat"}

// modelState has the last change of each member.
type modelState [len(modelSuffixes)]*modelChange

// modelChange is one attempt to overwrite a member, or to add a line to the log.
type modelChange struct {
	id     int
	member int // -1 for the log
	office *office
	seen   modelState // under the hold of the change
	// successor is the change of the history that ends a synchronization, once all of that has been acknowledged.
	successor                  *modelChange
	startTime, acknowledgeTime time.Duration
}

func (m *modelChange) String() string { return strings.TrimSpace(m.formatData()) }

func (m *modelChange) formatData() string { return fmt.Sprintf("change%06d\n", m.id) }

// contains reports whether m is other or derives from it. Both are of one member, and may be nil.
func (m *modelChange) contains(other *modelChange) bool {
	for m != nil && m != other {
		m = m.seen[m.member]
	}
	return m == other
}

// mayBeCopied reports whether the office may have lost its lease, or a machine, before the change was committed.
func (m *modelChange) mayBeCopied() bool {
	return max(m.office.getLeaseRiskTime(), m.office.fenceReplacementTime) > max(m.startTime-maxLockLinger, 0)
}

func (c *client) beginModelChange(member int, seen modelState) *modelChange {
	s := c.simulation
	begun := &modelChange{id: len(s.history.modelChanges), member: member, office: c.office, seen: seen, startTime: s.world.Now()}
	s.history.modelChanges = append(s.history.modelChanges, begun)
	return begun
}

func (s *simulation) acknowledgeModelChange(change *modelChange) {
	change.acknowledgeTime = s.world.Now()
	s.counts["saves"]++
	s.tracef(change.office.name, "ACKNOWLEDGED %s of member %d, which saw %v", change, change.member, change.seen)
	s.faults.triggerFault(change.office)
}

// parseModelChange returns nil unless data is a whole change.
func (s *simulation) parseModelChange(data string) *modelChange {
	var id int
	if _, err := fmt.Sscanf(data, "change%d\n", &id); err != nil || id >= len(s.history.modelChanges) || s.history.modelChanges[id].formatData() != data {
		return nil
	}
	return s.history.modelChanges[id]
}

func (c *client) createSharedModel() error {
	err := errors.Join(c.MakeDirectory(modelStem+"_backup"), c.writeNewFile(modelStem+modelLog, []byte("log\n")))
	for member, suffix := range modelSuffixes {
		err = errors.Join(err, c.writeNewFile(modelStem+suffix, []byte(c.beginModelChange(member, modelState{}).formatData())))
	}
	return err
}

// workOnSharedModel is one participant, from the open of the log to its first error. Share modes make the users of one office take turns.
func (c *client) workOnSharedModel() {
	log, err := c.open(modelStem+modelLog, program.OpenFlags{Write: true})
	for count := 1 + c.simulation.random.IntN(8); count > 0 && err == nil && c.simulation.isLoadRunning && !c.isDisconnected; count-- {
		c.runExclusively(func() {
			if err = c.changeSharedModel(pick(c.simulation.random, modelPrimary, modelOwners, modelOwners)); err == nil {
				err = c.appendToModelLog(log)
			}
		}, modelStem)
		c.simulation.sleepUpTo(c.simulation.scenario.ThinkTime)
	}
}

// changeSharedModel borrows an element, or with modelPrimary synchronizes.
func (c *client) changeSharedModel(member int) error {
	startTime := c.simulation.world.Now()
	held, err := c.open(modelStem+modelSuffixes[member], program.OpenFlags{Write: true})
	if err != nil {
		return err
	}
	var state modelState
	for index, suffix := range modelSuffixes {
		if state[index], err = c.readModelMember(modelStem + suffix); err != nil {
			return errors.Join(err, held.Close())
		}
	}
	c.checkHeldState(state, startTime)
	change := c.beginModelChange(member, state)
	if err = held.Write([]byte(change.formatData()), 0); err == nil {
		err = held.Sync()
	}
	if err != nil {
		return errors.Join(err, held.Close())
	}
	if c.simulation.acknowledgeModelChange(change); member != modelPrimary {
		return held.Close()
	}
	state[member] = change
	successor, err := c.finishSynchronization(state)
	if err = errors.Join(err, held.Close()); err == nil {
		change.successor = successor
	}
	return err
}

// finishSynchronization adds a member and overwrites the history.
func (c *client) finishSynchronization(state modelState) (*modelChange, error) {
	c.pause()
	change := c.beginModelChange(modelHistory, state)
	if err := c.writeNewFile(fmt.Sprintf("%s_backup/%d.rws", modelStem, change.id), []byte("rws")); err != nil {
		return nil, err
	}
	history, err := c.open(modelStem+modelSuffixes[modelHistory], program.OpenFlags{Write: true})
	if err != nil {
		return nil, err
	}
	if err := errors.Join(history.Write([]byte(change.formatData()), 0), history.Close()); err != nil {
		return nil, err
	}
	c.simulation.acknowledgeModelChange(change)
	return change, nil
}

func (c *client) readModelMember(name string) (*modelChange, error) {
	file, err := c.open(name, program.OpenFlags{})
	if err != nil {
		return nil, err
	}
	data, err := file.Read(program.WholeFile)
	change := c.simulation.parseModelChange(string(data))
	if err == nil && change == nil {
		c.simulation.fail("torn", "%s read %q from %s", c, data, name)
	}
	return change, errors.Join(err, file.Close())
}

// appendToModelLog takes its offset from before the lease has moved.
func (c *client) appendToModelLog(log *openFile) error {
	attributes, err := c.mount.fs.GetAttributes(log.node)
	if c.pause(); err != nil {
		return err
	}
	line := c.beginModelChange(-1, modelState{})
	if err = log.Write([]byte(line.formatData()), int(attributes.Size)); err == nil {
		c.simulation.acknowledgeModelChange(line)
	}
	return err
}

// checkHeldState follows the reads under a hold that began at startTime.
func (c *client) checkHeldState(state modelState, startTime time.Duration) {
	s := c.simulation
	s.counts["holds of a shared model"]++
	if c.mount.hasEnded() || c.office.frozenEdge != nil {
		return
	}
	for _, change := range s.history.modelChanges {
		if change.member >= 0 && change.acknowledgeTime != 0 && change.acknowledgeTime < startTime && !change.mayBeCopied() && !state[change.member].contains(change) &&
			c.office.getLeaseRiskTime() < startTime {
			s.fail("P3", "%s has held the model since %s and read %v, without %s", c, startTime, state, change)
		}
	}
	s.checkModelState("mixed-set", c.String()+" has read a model that", state)
}

// checkModelState requires that each change in state comes with those that it has seen, and with the rest of its synchronization.
func (s *simulation) checkModelState(check, subject string, state modelState) {
	if slices.Contains(state[:], nil) {
		s.fail(check, "%s lacks a member: %v", subject, state)
		return
	}
	for _, change := range state {
		for member, seen := range change.seen {
			if !state[member].contains(seen) {
				s.fail(check, "%s has %v, although %s saw %v", subject, state, change, change.seen)
			}
		}
	}
	if successor := state[modelPrimary].successor; successor != nil && !state[modelHistory].contains(successor) {
		s.fail(check, "%s has %v, without %s of the same synchronization", subject, state, successor)
	}
}

// checkSharedModel requires that the model and each whole copy are states that existed, and that they have every acknowledged change.
func (s *simulation) checkSharedModel(final *finalState) {
	readState := func(stem string) (state modelState) {
		for member, suffix := range modelSuffixes {
			state[member] = s.parseModelChange(final.files[stem+suffix])
		}
		return state
	}
	head, log := readState(modelStem), final.files[modelStem+modelLog]
	s.checkModelState("mixed-set", "the model", head)
	var copies []string
	for _, conflict := range final.conflicts {
		latest, _ := final.getCopy(conflict)
		copies = append(copies, string(s.universe.GetBytes(latest.GetInode().GetContent())))
		if stem, isPrimary := strings.CutSuffix(conflict.GetCopyPath()[1:], modelSuffixes[modelPrimary]); isPrimary && conflict.GetTreeId() != "" && !conflict.GetIsSetIncomplete() {
			s.counts["whole copies of a shared model"]++
			s.checkModelState("incomplete-set-copy", stem, readState(stem))
		}
		if conflict.GetCause() == api.Conflict_UNSEEN_HEAD && !conflict.GetApplied() && strings.HasPrefix(conflict.GetOriginalPath(), "/"+modelStem) {
			s.fail("needless-copy", "a participant's version became the copy %s", conflict.GetCopyPath())
		}
	}
	for _, change := range s.history.modelChanges {
		isIn := func(data string) bool {
			if change.member < 0 {
				return strings.Contains(data, change.formatData())
			}
			return s.parseModelChange(data).contains(change)
		}
		switch isApplied := change.member < 0 && isIn(log) || change.member >= 0 && head[change.member].contains(change); {
		case strings.Count(log, change.formatData()) > 1:
			s.fail("torn", "the log has %s twice", change)
		case change.acknowledgeTime == 0 || isApplied:
		case !slices.ContainsFunc(copies, isIn):
			s.fail("P1", "%s was acknowledged at %s and is in no file and no conflict copy", change, change.acknowledgeTime)
		case !change.mayBeCopied():
			s.fail("causeless-conflict", "%s is only in a conflict copy", change)
		}
	}
}

// checkSharedModelProgress requires that each office can take part again.
func (s *simulation) checkSharedModelProgress() {
	for _, o := range s.offices {
		s.runOnHealthyOffice(o, "synchronizing the shared model", func(c *client) error {
			if _, err := c.open(modelStem+modelLog, program.OpenFlags{Write: true}); err != nil {
				return err
			}
			return c.changeSharedModel(modelPrimary)
		})
	}
}
