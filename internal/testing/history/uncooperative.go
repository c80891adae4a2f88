package history

import (
	"cmp"
	"path"
	"slices"
	"strings"
)

// hasUncooperativeCause reports whether a copy of save has a cause in a document of the uncooperative editors.
func (d *document) hasUncooperativeCause(conflictCopy Copy, save *Save) bool {
	if conflictCopy.IsRecovery {
		return !save.IsAcknowledged || d.hasLostItsFile(save) || d.mayBeWithdrawn(save) || conflictCopy.IsApplied && d.wasMovedAsideByOtherUser(save)
	}
	return d.mayBeRejected(save) || slices.ContainsFunc(d.steps, func(step *Step) bool {
		// A later save may have moved the version aside and had it put back on a branch, or taken it into the copy of a file set.
		later := d.history.Saves[step.Save]
		return later != nil && step.End > save.Start && strings.Contains(conflictCopy.Name, " "+step.Office+",") &&
			(!later.IsAcknowledged && d.removesDocument(step) || d.addsSetMember(step)) && d.mayBeRejected(later)
	})
}

// wasMovedAsideByOtherUser reports whether another user has moved the document into a directory after save began. If that directory
// is removed before the hub has it, the version that was deleted in it becomes a listed recovery copy.
func (d *document) wasMovedAsideByOtherUser(save *Save) bool {
	return slices.ContainsFunc(d.steps, func(step *Step) bool {
		return step.Operation == OperationRename && step.Name == path.Base(d.name) && path.Dir(step.NewName) != "." && step.End > save.Start &&
			!d.isSavedBy(save, step.Client)
	})
}

// addsSetMember reports whether step writes another file with the document's stem, or renames a file to such a name.
func (d *document) addsSetMember(step *Step) bool {
	name := path.Join(path.Dir(d.name), cmp.Or(step.NewName, step.Name))
	return (step.Operation == OperationWrite || step.Operation == OperationRename) && name != d.name &&
		strings.TrimSuffix(name, path.Ext(name)) == strings.TrimSuffix(d.name, path.Ext(d.name))
}

// mayBeRejected reports whether the office of save lost its lease or a machine between the start of the edit session and the commit.
func (d *document) mayBeRejected(save *Save) bool {
	office := d.getOffice(save.ID)
	hasLostMachine, hasLostLease := d.findLossesSince(save, d.findEditStart(office, save.Start))
	return hasLostMachine || hasLostLease
}

// findEditStart returns the earliest start of an edit session that an office may have had on the document at editTime.
func (d *document) findEditStart(office string, editTime Time) Time {
	for _, step := range slices.Backward(d.steps) {
		start, end := step.Start, step.End
		if step.Office != office || start >= editTime || step.Save == "" && !step.IsWriter {
			continue
		}
		if step.Operation == OperationOpen && step.IsWriter && step.Error == "" {
			end = d.findCloseTime(step)
		}
		if d.mayContinue(office, interval{start, end}, editTime) {
			editTime = start
		}
	}
	return editTime
}

// findCloseTime returns when the handle of open was closed.
func (d *document) findCloseTime(open *Step) Time {
	for _, step := range d.stepsByProcess[open.Process] {
		if step.Operation == OperationExit || step.Operation == OperationClose && step.OpenTime == open.OpenTime {
			return step.End
		}
	}
	return never
}

// removesDocument reports whether step may have taken a file from the document's name.
func (d *document) removesDocument(step *Step) bool {
	name := path.Base(d.name)
	return (step.Operation == OperationRemove || step.Operation == OperationRename) && (step.Name == name || step.NewName == name)
}

// findLastWrite returns the last write of save, or nil.
func (d *document) findLastWrite(save *Save) *Step {
	for _, step := range slices.Backward(d.steps) {
		if step.Save == save.ID && step.Operation == OperationWrite {
			return step
		}
	}
	return nil
}

// hasLostItsFile reports whether a client of the same office removed or replaced the document while the handle of save had it open.
func (d *document) hasLostItsFile(save *Save) bool {
	write := d.findLastWrite(save)
	return write != nil && write.Name == path.Base(d.name) && slices.ContainsFunc(d.steps, func(step *Step) bool {
		return step.Office == write.Office && d.removesDocument(step) && step.End > write.OpenTime && step.Start < save.End
	})
}

// mayBeWithdrawn reports whether the next save through the handle of save has failed. A flush need not end a save, so that failure withdraws it.
func (d *document) mayBeWithdrawn(save *Save) bool {
	write := d.findLastWrite(save)
	return write != nil && slices.ContainsFunc(d.stepsByProcess[write.Process], func(step *Step) bool {
		next := d.history.Saves[step.Save]
		return step.OpenTime == write.OpenTime && step.Error != "" && next != nil && next.Parent == save.ID
	})
}
