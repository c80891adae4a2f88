package oplog

// ListGroupsBefore returns the groups that were begun before the record with sequence, and have a record for which isMatch is true.
// A later record that supersedes one of theirs stays in such a group.
func (l *Log) ListGroupsBefore(sequence uint64, isMatch func(*Record) bool) (groups []*Group) {
	isListed := map[*Group]bool{}
	for record := range l.Records {
		if group := record.group; group.id < sequence && !isListed[group] && isMatch(record) {
			groups, isListed[group] = append(groups, group), true
		}
	}
	return groups
}

// HasGroup is false once group has left the log, or has been merged into another.
func (l *Log) HasGroup(group *Group) bool { return l.groups[group.id] == group }
