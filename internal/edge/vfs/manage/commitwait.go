package manage

import (
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/workingcopy"
)

// maxReportedSaves bounds the result of WaitCommittedBeneath.
const maxReportedSaves = 100

// WaitCommitted implements filesystem.FileSystem.
func (s *StatusReader) WaitCommitted(timeout time.Duration) error {
	return s.runner.Run(filesystem.Caller{}, func(op *call.Operation) error {
		s.checkpoints.PublishRecoveredCheckpoints()
		s.policy.BeginDrain()
		defer s.policy.EndDrain()
		isCommitted := func() bool { return !s.hasCommitsDue() && len(s.opens.ListHandles(s.isReleaseDue)) == 0 }
		if err := s.hubCalls.WaitUntil(op, nil, s.monitor.Changed(), func() bool { return isCommitted() || s.monitor.Now()-op.Start > timeout }); err != nil {
			return err
		}
		if !isCommitted() {
			return fmt.Errorf("%d changes are still uncommitted after %s", s.log.Len(), timeout)
		}
		return nil
	})
}

// isReleaseDue reports whether the release that publishes a closed file has yet to arrive. It follows the return of close(2).
func (s *StatusReader) isReleaseDue(open *opens.Handle) bool {
	return workingcopy.Get(open.Node()).HasUnpublishedChanges() && open.Node().Link() == nodes.LinkCurrent &&
		(opens.CountReleasingWriters(open.Node()) > 0 || open.FlushTime() > 0 && s.monitor.Now()-open.FlushTime() < idletime.Linger)
}

// hasCommitsDue reports whether the log has more than the steps of saves that open applications have yet to finish.
func (s *StatusReader) hasCommitsDue() bool {
	for group := range s.log.Waiting {
		if !s.isAwaitingApplication(group) {
			return true
		}
	}
	return s.dispatcher.IsCommitting()
}

func (s *StatusReader) isAwaitingApplication(group *oplog.Group) bool {
	return !group.IsSealed && slices.ContainsFunc(group.Records, s.policy.IsAwaitingApplication)
}

// listGroupsBefore returns the groups that may have a change in scope from before the record with sequence, which is at wallTime.
func listGroupsBefore(log *oplog.Log, scope *apppolicy.Scope, sequence uint64, wallTime int64) (groups []*oplog.Group) {
	isListed := map[*oplog.Group]bool{}
	for record := range log.Records {
		isEarlierCopy := record.Mutation.GetMode() == api.Mutation_RECOVERY && record.Mutation.GetSaveTime() <= wallTime // of a save that is set aside
		if group := record.Group(); !isListed[group] && (group.IsBegunBefore(sequence) || isEarlierCopy) && scope.MayContain(record.Key()) {
			groups, isListed[group] = append(groups, group), true
		}
	}
	return groups
}

// WaitCommittedBeneath waits for the commits of the changes that precede the call, beneath directory or, if name is not empty,
// in the file set of that entry. It ends no delay elsewhere, and none of a file set, whose save may continue.
// It returns the changes for which findQuarantined has a result, and does not wait for them.
func (s *StatusReader) WaitCommittedBeneath(
	caller filesystem.Caller, directory filesystem.NodeID, name string, timeout time.Duration, findQuarantined func(*oplog.Group) *filesystem.QuarantinedSave,
) (quarantined []filesystem.QuarantinedSave, err error) {
	err = s.runner.Run(caller, func(op *call.Operation) error {
		target, err := s.nodes.GetNode(directory)
		if err != nil {
			return err
		}
		scope := apppolicy.NewScope(s.nodes, target, name)
		s.checkpoints.PublishRecoveredCheckpoints()
		s.policy.BeginPartialDrain(scope)
		defer s.policy.EndPartialDrain(scope)
		waitUntil := func(isDone func() bool) error {
			return s.hubCalls.WaitUntil(op, nil, s.monitor.Changed(), func() bool { return isDone() || s.monitor.Now()-op.Start > timeout })
		}
		closed := s.opens.ListHandles(func(open *opens.Handle) bool { return s.isReleaseDue(open) && scope.Contains(open.Node().Key()) })
		if err := waitUntil(func() bool {
			closed = slices.DeleteFunc(closed, func(open *opens.Handle) bool { return !s.isReleaseDue(open) })
			return len(closed) == 0 || s.monitor.Now()-op.Start > idletime.Linger && !slices.ContainsFunc(closed, isBeingReleased)
		}); err != nil {
			return err
		}
		sequence, wallTime := s.log.GetNextSequence(), s.monitor.ReadWallTime()
		listAwaited := func() []*oplog.Group { return listGroupsBefore(s.log, scope, sequence, wallTime) }
		isSettled := func(group *oplog.Group) bool {
			return group.IsDropped() || findQuarantined(group) != nil || s.isAwaitingApplication(group)
		}
		// The log is scanned again only when the listed groups have settled, since their records may have moved to others.
		var pending []*oplog.Group
		if err := waitUntil(func() bool {
			for len(pending) > 0 && isSettled(pending[0]) {
				pending = pending[1:]
			}
			if len(pending) == 0 {
				pending = slices.DeleteFunc(listAwaited(), isSettled)
			}
			return len(pending) == 0
		}); err != nil {
			return err
		}
		for _, group := range listAwaited() {
			if save := findQuarantined(group); save != nil && len(quarantined) < maxReportedSaves {
				quarantined = append(quarantined, *save)
			}
		}
		if pending = slices.DeleteFunc(pending, isSettled); len(pending) > 0 {
			return fmt.Errorf("the save of %q and %d more are still uncommitted after %s", pending[0].Records[0].Key().Name, len(pending)-1, timeout)
		}
		return nil
	})
	return quarantined, err
}

func isBeingReleased(open *opens.Handle) bool { return opens.CountReleasingWriters(open.Node()) > 0 }
