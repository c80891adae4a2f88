package oplog

import (
	"slices"

	"leasefs/internal/core/invariants"
)

// maxCheckedRecords bounds the log in which checkAcyclic searches, because it may visit every dependency.
const maxCheckedRecords = 256

// checker verifies the invariants of a log, if package invariants is enabled.
type checker struct{ log *Log }

// checkCommitted precedes the removal of prefix. Only the hub's answer to a frozen group ends an acknowledged change.
func checkCommitted(prefix *Group) {
	if invariants.Enabled && prefix.Records[0].group.OperationID == "" {
		invariants.Failf("the record of %q leaves the log, but its group has no operation ID", prefix.Records[0].Key())
	}
}

// checkDroppable precedes rewrites. They may drop only an unsent directory with all its records, whose saves one user has made.
func (c checker) checkDroppable(rewrites []Rewrite) {
	if !invariants.Enabled {
		return
	}
	isDropped, authorUIDs := map[*Record]bool{}, map[uint32]bool{}
	for _, rewrite := range rewrites {
		if rewrite.Mutation == nil {
			isDropped[rewrite.Record] = true
		}
	}
	for record := range isDropped {
		fileID := record.Mutation.GetInode().GetFileId()
		if !isDropped[c.log.GetNewDirectory(record.Key().DirectoryID)] && !isDropped[c.log.GetNewDirectory(fileID)] {
			invariants.Failf("a rewrite drops the record of %q, which is neither that of a dropped directory nor in one", record.Key())
		}
		if slices.ContainsFunc(c.log.ListRecordsIn(fileID), func(inside *Record) bool { return !isDropped[inside] }) {
			invariants.Failf("a rewrite drops the directory %q, but not all records in it", record.Key())
		}
		if record.Draft != nil && !record.isDetached() {
			authorUIDs[record.Mutation.GetUser().GetUid()] = true
		}
	}
	if len(authorUIDs) > 1 {
		invariants.Failf("a rewrite drops the saves of %d users", len(authorUIDs))
	}
}

// checkAcyclic follows a change that may have added dependencies of changed, or on it.
func (c checker) checkAcyclic(changed *Group) {
	if !invariants.Enabled || c.log.Len() > maxCheckedRecords {
		return
	}
	isFinished := map[*Group]bool{} // false while the search is beneath the group
	var visit func(*Group)
	visit = func(group *Group) {
		if wasFinished, isVisited := isFinished[group]; isVisited && !wasFinished {
			invariants.Failf("the group of %q with sequence %d waits for itself", group.Records[0].Key(), group.Records[0].Mutation.GetSequence())
		} else if isVisited || group.IsClaimed() {
			return
		}
		isFinished[group] = false
		for _, predecessor := range c.log.ListPredecessors(group) {
			visit(predecessor)
		}
		isFinished[group] = true
	}
	visit(changed)
}
