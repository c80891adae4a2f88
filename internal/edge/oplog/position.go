package oplog

// IsBegunBefore reports whether the group was begun before the record with sequence. Later records may have superseded its own.
func (g *Group) IsBegunBefore(sequence uint64) bool { return g.id < sequence }

// ListGroups returns the groups with a record for which isMatch is true.
func (l *Log) ListGroups(isMatch func(*Record) bool) (groups []*Group) {
	isListed := map[*Group]bool{}
	for record := range l.Records {
		if group := record.group; !isListed[group] && isMatch(record) {
			groups, isListed[group] = append(groups, group), true
		}
	}
	return groups
}

// HasGroup is false once group has left the log, or has been merged into another.
func (l *Log) HasGroup(group *Group) bool { return l.groups[group.id] == group }
