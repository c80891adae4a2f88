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
	firstLogLine        = "log\n"
	modelStem, modelLog = "a/Tower", "_backup/Tower.slog"
)

// The members that a participant overwrites, as indexes of modelSuffixes.
const (
	modelPrimary = iota
	modelOwners
	modelHistory
)

var modelSuffixes = [...]string{".rvt", "_backup/eperms.dat", "_backup/history.dat"}

// sharedModel has the changes of all participants, by ID.
type sharedModel struct {
	simulation *simulation
	changes    []*modelChange
}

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

func (c *modelChange) String() string { return strings.TrimSpace(c.formatData()) }

func (c *modelChange) formatData() string { return fmt.Sprintf("change%06d\n", c.id) }

// contains reports whether c is other or derives from it. Both are of one member, and may be nil.
func (c *modelChange) contains(other *modelChange) bool {
	for c != nil && c != other {
		c = c.seen[c.member]
	}
	return c == other
}

// mayBeCopied reports whether the office may have lost its lease, or a machine, before the change was committed.
func (c *modelChange) mayBeCopied() bool {
	return max(c.office.getLeaseRiskTime(), c.office.fenceReplacementTime) > max(c.startTime-maxLockLinger, 0)
}

func (c *client) beginModelChange(member int, seen modelState) *modelChange {
	s, m := c.simulation, c.simulation.history.model
	begun := &modelChange{id: len(m.changes), member: member, office: c.office, seen: seen, startTime: s.world.Now()}
	m.changes = append(m.changes, begun)
	return begun
}

func (m *sharedModel) acknowledgeChange(change *modelChange) {
	s := m.simulation
	change.acknowledgeTime = s.world.Now()
	s.counts["saves"]++
	s.tracef(change.office.name, "ACKNOWLEDGED %s of member %d, which saw %v", change, change.member, change.seen)
	s.faults.triggerFault(change.office)
}

// parseChange returns nil unless data is a whole change.
func (m *sharedModel) parseChange(data string) *modelChange {
	var id int
	if _, err := fmt.Sscanf(data, "change%d\n", &id); err != nil || id >= len(m.changes) || m.changes[id].formatData() != data {
		return nil
	}
	return m.changes[id]
}

func (c *client) createSharedModel() error {
	err := errors.Join(c.MakeDirectory(modelStem+"_backup"), c.writeNewFile(modelStem+modelLog, []byte(firstLogLine)))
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
	if c.simulation.history.model.acknowledgeChange(change); member != modelPrimary {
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
	c.simulation.history.model.acknowledgeChange(change)
	return change, nil
}

func (c *client) readModelMember(name string) (*modelChange, error) {
	file, err := c.open(name, program.OpenFlags{})
	if err != nil {
		return nil, err
	}
	data, err := file.Read(program.WholeFile)
	change := c.simulation.history.model.parseChange(string(data))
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
		c.simulation.history.model.acknowledgeChange(line)
	}
	return err
}

// checkHeldState follows the reads under a hold that began at startTime.
func (c *client) checkHeldState(state modelState, startTime time.Duration) {
	s, m := c.simulation, c.simulation.history.model
	s.counts["holds of a shared model"]++
	if c.mount.hasEnded() || c.office.frozenEdge != nil {
		return
	}
	for _, change := range m.changes {
		if change.member >= 0 && change.acknowledgeTime != 0 && change.acknowledgeTime < startTime && !change.mayBeCopied() && !state[change.member].contains(change) &&
			c.office.getLeaseRiskTime() < startTime {
			s.fail("P3", "%s has held the model since %s and read %v, without %s", c, startTime, state, change)
		}
	}
	m.checkState("mixed-set", c.String()+" has read a model that", state)
}

// checkState requires that each change in state comes with those that it has seen, and with the rest of its synchronization.
func (m *sharedModel) checkState(check, subject string, state modelState) {
	s := m.simulation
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

// checkOutcome requires that the model and each whole copy are states that existed, and that they have every acknowledged change.
func (m *sharedModel) checkOutcome(final *finalState) {
	s := m.simulation
	readState := func(stem string) (state modelState) {
		for member, suffix := range modelSuffixes {
			state[member] = m.parseChange(final.files[stem+suffix])
		}
		return state
	}
	head, log := readState(modelStem), final.files[modelStem+modelLog]
	m.checkState("mixed-set", "the model", head)
	for line := range strings.Lines(strings.TrimPrefix(log, firstLogLine)) {
		if m.parseChange(line) == nil {
			s.fail("torn", "the log has the line %q", line)
		}
	}
	var copies []string
	for _, conflict := range final.conflicts {
		latest, _ := final.getCopy(conflict)
		copies = append(copies, string(s.universe.GetBytes(latest.GetInode().GetContent())))
		if stem, isPrimary := strings.CutSuffix(conflict.GetCopyPath()[1:], modelSuffixes[modelPrimary]); isPrimary && conflict.GetTreeId() != "" && !conflict.GetIsSetIncomplete() {
			s.counts["whole copies of a shared model"]++
			m.checkState("incomplete-set-copy", stem, readState(stem))
		}
		if conflict.GetCause() == api.Conflict_UNSEEN_HEAD && !conflict.GetApplied() && strings.HasPrefix(conflict.GetOriginalPath(), "/"+modelStem) {
			s.fail("needless-copy", "a participant's version became the copy %s", conflict.GetCopyPath())
		}
	}
	for _, change := range m.changes {
		isIn := func(data string) bool {
			if change.member < 0 {
				return strings.Contains(data, change.formatData())
			}
			copied := m.parseChange(data)
			return copied != nil && copied.member == change.member && copied.contains(change)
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

// checkProgress requires that each office can take part again.
func (m *sharedModel) checkProgress() {
	s := m.simulation
	for _, o := range s.offices {
		s.runOnHealthyOffice(o, "synchronizing the shared model", func(c *client) error {
			if _, err := c.open(modelStem+modelLog, program.OpenFlags{Write: true}); err != nil {
				return err
			}
			return c.changeSharedModel(modelPrimary)
		})
	}
}
