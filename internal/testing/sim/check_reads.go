package sim

// P3: a write-open sees every earlier commit, and a read-only open is labeled with its version.
// Also: other offices never see a document missing or half-written, and refusals have a cause.

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// maxSaveDuration is how long a save may keep its document missing before other offices may see that.
const maxSaveDuration = 20 * time.Second

// A lock outlasts its user's last call in the directory by a time between these two.
const (
	minLockLinger = 100 * time.Millisecond
	maxLockLinger = 3 * time.Second
)

// removalLinger is how long a deletion, or a rename to a backup, waits for the document's replacement.
const removalLinger = time.Second

func (c *client) checkIsWhole(name, data string) *save {
	content := c.simulation.history.parseSave(data)
	if content == nil {
		c.simulation.fail("torn", "%s read %q from %s, which is no whole save", c, data, name)
	}
	return content
}

func (c *client) observeOpenFailure(observation *openObservation, err error) {
	opened := observation.document
	busy, isBusy := errors.AsType[*filesystem.BusyError](err)
	switch {
	case errors.Is(err, filesystem.ErrNotFound):
		mayBeMissing := slices.ContainsFunc(opened.unfinishedSaves, func(unfinished *save) bool {
			return unfinished.office == c.office || unfinished.hasFailed || c.simulation.world.Now()-unfinished.startTime > maxSaveDuration ||
				unfinished.office.failoverTime > unfinished.startTime
		})
		isAlone := c.mount.primaryTerm.State().Mode == replica.ModeAlone // it may have stopped in the middle of an old save
		if opened.isPermanent && !mayBeMissing && !isAlone {
			c.simulation.fail("missing", "%s does not find %s", c, opened.path)
		}
		// While it is cut off, an office may miss a new name and create it provisionally.
		if observation.isWriter && !isAlone && c.mount.fs.GetStatus().IsConnected && c.office.getOutageTime() < observation.startTime-minDisconnectGap {
			c.simulation.history.opens = append(c.simulation.history.opens, observation)
		}
	case isBusy:
		c.simulation.counts["refusals"]++
		c.checkRefusalHasCause(observation, busy.Refusal)
	case errors.Is(err, filesystem.ErrSaveInterrupted) && observation.isWriter && c.takeAbandonedWrite(opened.path):
	case len(c.simulation.scenario.Faults) == 0 && opened.isPermanent:
		c.simulation.fail("refusal", "%s cannot open %s although nothing has failed: %v", c, opened.path, err)
	}
}

// observeRemoval runs a call that unlinks source, or renames it to destination, and sets the missingTime of its save.
func (c *client) observeRemoval(source, destination string, call func() error) error {
	linger := minLockLinger
	if destination == "" || path.Ext(destination) == ".bak" {
		linger = removalLinger
	}
	for _, saved := range slices.Backward(c.simulation.history.saves) {
		if c.isUncooperative && saved.path == source && saved.office == c.office {
			previousTime := saved.missingTime
			saved.missingTime = c.simulation.world.Now() + time.Duration(float64(linger)/c.mount.edge.clockRate) // other clients see the removal before it returns
			err := call()
			if err != nil {
				saved.missingTime = previousTime
			}
			return err
		}
	}
	return call()
}

// checkMayBeMissing requires, in a run without faults, that the document of the uncooperative editors is missing only because
// a save has removed it. In another office that save must also have failed, or have stalled until its edit session ended.
func (c *client) checkMayBeMissing(name string) {
	now := c.simulation.world.Now()
	if len(c.simulation.scenario.Faults) == 0 && !slices.ContainsFunc(c.simulation.history.saves, func(saved *save) bool {
		endTime := cmp.Or(saved.acknowledgeTime, now)
		visibleTime := endTime
		if saved.office != c.office && saved.office.slowUploadEndTime < endTime+maxLockLinger+maxTransferDelay {
			visibleTime = max(endTime, saved.office.slowUploadEndTime)
		}
		return saved.path == name && saved.missingTime != 0 && now-visibleTime < maxLockLinger && (saved.office == c.office || endTime > saved.missingTime)
	}) {
		c.simulation.fail("missing", "%s does not find %s", c, name)
	}
}

// checkPathIsCurrent requires that a write-open under a lease passes through no directory that had been moved away.
func (c *client) checkPathIsCurrent(observation *openObservation) {
	for _, link := range c.walk {
		move := c.simulation.history.moves[link.directoryID]
		if move != nil && move.source == link.key && move.finishTime != 0 && move.finishTime < observation.startTime && !observation.label.MayBeStale {
			c.simulation.fail("P3", "%s opened %s for writing at %s, but %s had been moved at %s", c, observation.document.path, observation.startTime, link.key, move.finishTime)
		}
	}
}

// checkRefusalHasCause requires, in a run without faults, that the user named in a refusal was at work on the file.
func (c *client) checkRefusalHasCause(observation *openObservation, refusal *api.Refusal) {
	endTime, isFound := c.simulation.history.useEndTimes[userDirectory{refusal.GetUser().GetUid(), path.Dir(observation.document.path)}]
	if len(c.simulation.scenario.Faults) == 0 && observation.document.isPermanent && (!isFound || endTime < observation.startTime-maxLockLinger) {
		c.simulation.fail("refusal", "%s was refused %s at %s by {%v}, who had finished at %s", c, observation.document.path, observation.startTime, refusal, endTime)
	}
}

// observeSaveFailure requires that an open edit session keeps saving while its office has a second party.
func (e *editor) observeSaveFailure(err error) {
	e.current.hasFailed = true
	e.simulation.counts["failed saves"]++
	// Another office may win the file between a finished save and the reopen.
	key := e.simulation.history.keysByPath[e.document.path]
	grants := e.simulation.history.leases.grants[key]
	isHandedOff := e.current.acknowledgeTime != 0 &&
		(e.simulation.history.leases.recallTimes[key] > e.current.startTime || len(grants) > 0 && grants[len(grants)-1].office != e.office)
	_, isBusy := errors.AsType[*filesystem.BusyError](err)
	isExcused := isHandedOff || isBusy && e.current.acknowledgeTime != 0 && e.office.getLeaseRiskTime() > e.openTime || errors.Is(err, replica.ErrNoQuorum) || e.mount.hasEnded() || !e.document.application.HoldsHandle() ||
		e.office.clockStepTime > e.openTime || e.mount.edge.pauseTime > e.openTime || e.current.parent.isBlind
	if !isExcused {
		e.simulation.fail("save-refused", "%s cannot finish %s: %v", e.client, e.current, err)
	}
}

func (s *simulation) checkOpens(final *finalState) {
	for _, observation := range s.history.opens {
		if observation.heads == nil {
			continue
		}
		if observation.isWriter {
			s.checkWriteOpenIsCurrent(observation, final.getHistory(observation.key))
		}
		s.checkLabel(observation, final.getHistory(observation.key))
	}
}

// listCurrentVersions returns the newest version that was committed before an open, or nil, and all that are no older.
func (s *simulation) listCurrentVersions(observation *openObservation, versions []*api.Entry) (newest *api.Entry, current []*api.Entry) {
	for _, head := range observation.heads {
		index := slices.IndexFunc(versions, head.isVersion)
		if index < 0 {
			s.fail("P3", "the history of %s lacks %s, which was committed at %s", observation.document.path, s.findSave(head.entry), head.time)
		}
		if newest == nil || index+1 < len(current) {
			newest, current = versions[index], slices.Clone(versions[:index+1])
		}
	}
	return newest, current
}

func (s *simulation) checkWriteOpenIsCurrent(observation *openObservation, versions []*api.Entry) {
	newest, current := s.listCurrentVersions(observation, versions)
	content, committed := observation.content, s.findSave(newest)
	if newest == nil {
		return
	}
	isUncommitted := content != nil && content.office == observation.office && observation.label.IsUncommitted
	for _, version := range current {
		if candidate := s.findSave(version); candidate == content || (isUncommitted || observation.label.IsBranch && candidate != nil) && content.contains(candidate) {
			return
		}
	}
	switch {
	case content == nil && (!observation.document.isPermanent && s.hasLocalRemoval(observation) || len(observation.document.unfinishedSaves) > 0):
	case isUncommitted && (committed == nil || content.findAncestor(func(ancestor *save) bool { return ancestor.isBlind }) != nil):
	case observation.label.IsUncommitted && (s.hasLocalRemoval(observation) || s.isProvisional(content) && !committed.contains(content.findCreation())):
	default:
		s.fail("P3", "%s opened %s for writing at %s and got %s with label %+v, after the commit of version %d, %s",
			observation.client, observation.document.path, observation.startTime, content, observation.label, newest.GetVersionNumber(), committed)
	}
}

// hasLocalRemoval reports whether the observer's own office had deleted or moved the name, perhaps without a commit yet.
func (s *simulation) hasLocalRemoval(observation *openObservation) bool {
	if slices.ContainsFunc(observation.document.unfinishedSaves, func(unfinished *save) bool {
		return unfinished.office == observation.office && unfinished.startTime < observation.startTime && !observation.document.application.IsInPlace()
	}) {
		return true // a save by rename stopped half-way
	}
	firstTime, isFound := s.history.removals[officePath{observation.office, observation.document.path}]
	return isFound && firstTime <= observation.startTime
}

// isProvisional reports whether content descends from a file that its office created without a lease: around an outage, or under a temporary name.
func (s *simulation) isProvisional(content *save) bool {
	first := content.findCreation()
	return first.office == content.office && (first.office.getOutageTime() > first.startTime-minDisconnectGap || first.hasTemporaryName)
}

func (s *simulation) checkLabel(observation *openObservation, versions []*api.Entry) {
	label := observation.label
	if observation.content == nil || label.IsUncommitted || label.IsBranch {
		return
	}
	index := slices.IndexFunc(versions, func(version *api.Entry) bool { return version.GetVersionId() == label.VersionID })
	if index < 0 && !label.MayBeStale || index >= 0 && s.findSave(versions[index]) != observation.content {
		s.fail("P3", "%s read %s from %s at %s, which is not the version in its label %+v",
			observation.client, observation.content, observation.document.path, observation.startTime, label)
	}
}
