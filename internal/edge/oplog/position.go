package oplog

// IsBegunBefore reports whether the group was begun before the record with sequence. Later records may have superseded its own.
func (g *Group) IsBegunBefore(sequence uint64) bool { return g.id < sequence }

// IsDropped reports whether the group has left the log, or has been merged into another.
func (g *Group) IsDropped() bool { return len(g.Records) == 0 || g.Records[0].group != g }
