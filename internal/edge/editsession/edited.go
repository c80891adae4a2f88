package editsession

// IsEdited reports whether EditedInShard selects the session.
func (s *Session) IsEdited() bool { return len(s.entries.byState) > 0 }
