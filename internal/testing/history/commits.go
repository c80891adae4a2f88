package history

import (
	"cmp"
	"slices"
)

// commit says that a save was the committed head at or before a time.
type commit struct {
	save string
	time Time
	// leaves are those of the commits up to this one from which no other of them derives.
	leaves []commit
}

// indexCommits keeps the first observation of each commit, and sets its leaves. The commits must be sorted by time.
func (d *document) indexCommits() {
	observations := d.commits
	d.commits, d.commitTimes = nil, make(map[string]Time)
	var leaves []commit
	for _, next := range observations {
		if _, isKnown := d.commitTimes[next.save]; isKnown {
			continue
		}
		if !slices.ContainsFunc(leaves, func(leaf commit) bool { return d.includes(leaf.save, next.save) }) {
			leaves = append(slices.DeleteFunc(slices.Clone(leaves), func(leaf commit) bool { return d.includes(next.save, leaf.save) }), next)
		}
		next.leaves, d.commitTimes[next.save] = leaves, next.time
		d.commits = append(d.commits, next)
	}
}

// mayHaveReplaced reports whether the lineage of saveID has a save without a lock from which otherID does not derive.
// Only such a save may replace a head that it lacks.
func (d *document) mayHaveReplaced(saveID, otherID string) bool {
	save := d.history.Saves[saveID]
	for depth := d.depths[saveID]; depth > 0 && save != nil && !d.includes(otherID, save.ID); depth, save = depth-1, d.history.Saves[save.Parent] {
		if d.isUnlocked(save) {
			return true
		}
	}
	return false
}

// checkCommitOrder verifies that each committed head derives from the ones before it. A commit under a
// stale fence would start a second line of descent.
func (d *document) checkCommitOrder() {
	for index := 1; index < len(d.commits); index++ {
		next := d.commits[index].save
		for _, leaf := range d.commits[index-1].leaves {
			d.verify(RuleP2, d.includes(next, leaf.save) || d.includes(leaf.save, next) || d.mayHaveReplaced(next, leaf.save) || d.mayHaveReplaced(leaf.save, next),
				"saves %s and %s were both committed, and neither derives from the other", next, leaf.save)
		}
	}
}

// findMissedCommit returns a save that was committed before deadline, and that saveID neither includes nor can have replaced.
func (d *document) findMissedCommit(saveID string, deadline Time) (missed commit, isFound bool) {
	count, _ := slices.BinarySearchFunc(d.commits, deadline, func(observed commit, limit Time) int { return cmp.Compare(observed.time, limit) })
	if count == 0 {
		return commit{}, false
	}
	commitTime, isCommitted := d.commitTimes[saveID]
	for _, leaf := range slices.Backward(d.commits[count-1].leaves) {
		isLater := isCommitted && d.history.Saves[leaf.save].Start > commitTime
		if !d.includes(saveID, leaf.save) && (isLater || !d.mayHaveReplaced(saveID, leaf.save)) {
			return leaf, true
		}
	}
	return commit{}, false
}
